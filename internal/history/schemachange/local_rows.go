package schemachange

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// listSuccessors returns the Change.Successors for the drop of a node-local table, or of its column unless that is zero.
func listSuccessors(view *store.View, table *schema.Table, column commit.ColumnID) (successors []commit.ColumnID, _ error) {
	records, err := loadCopyRecords(view, table.ID)
	for _, record := range records {
		if column == 0 && record.Target != table.ID && view.GetCatalog().Tables[record.Target] != nil && view.GetCatalog().Tables[record.Target].Drop == nil {
			return []commit.ColumnID{commit.PresenceColumn}, err
		} else if record.Target == table.ID && findLiveColumn(table, record.TargetColumn) != nil && slices.Contains(record.SourceColumns, column) {
			successors = append(successors, record.TargetColumn)
		}
	}
	return successors, err
}

// FindLocalCopyClock returns the clock at which this node has last recorded a copy of a node-local table, or zero.
func FindLocalCopyClock(view *store.View, table commit.TableID) (clock causal.Clock, _ error) {
	records, err := loadCopyRecords(view, table)
	for _, record := range records {
		if record.Target != table && view.GetNodeName(record.writer) == view.Store.GetOptions().Node {
			clock = max(clock, record.clock)
		}
	}
	return clock, err
}
