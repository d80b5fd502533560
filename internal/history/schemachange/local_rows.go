package schemachange

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// A migration copies only its own node's rows of a node-local table. Its record lets the drop make the other nodes list theirs.

// LocalCopy describes a statement that fills a newer table or column from a node-local table.
type LocalCopy struct {
	Source, Target commit.TableID
	// SourceColumns lists, in ascending order, the columns whose values the statement uses.
	SourceColumns []commit.ColumnID
	// TargetColumn is zero if the statement inserts rows.
	TargetColumn commit.ColumnID `json:",omitzero"`

	// writer and clock are those of the record's commit.
	writer causal.Dot
	clock  causal.Clock
}

func formatCopyPrefix(source commit.TableID) string {
	return fmt.Sprintf("%s%x/", store.CopyKeyPrefix, source)
}

// RecordLocalCopy adds a replicated setting for the node's first such statement to the commit of transaction. A scoped node cannot migrate.
func RecordLocalCopy(transaction *store.Transaction, statement LocalCopy) error {
	view := transaction.GetView()
	key := fmt.Sprintf("%s%x/%x/%x/%s", formatCopyPrefix(statement.Source), statement.Target, statement.TargetColumn,
		xxhash.Sum64(fmt.Append(nil, statement.SourceColumns)), view.Store.GetOptions().Node)
	if isRecorded, err := transaction.HasSetting(key); isRecorded || err != nil || view.GetState().IsScoped {
		return err
	}
	encoded, err := json.Marshal(statement)
	transaction.SetSetting(commit.Setting{Key: key, Value: encoded})
	return err
}

// ListCopySettings returns the last value in commits of each setting with store.CopyKeyPrefix, for the merge of a branch.
func ListCopySettings(commits []commit.Commit) (settings []commit.Setting) {
	for index := range commits {
		for _, setting := range commits[index].Settings {
			if strings.HasPrefix(setting.Key, store.CopyKeyPrefix) {
				settings = append(slices.DeleteFunc(settings, func(earlier commit.Setting) bool { return earlier.Key == setting.Key }), setting)
			}
		}
	}
	return settings
}

// loadCopyRecords returns the records of the copies of source, except those of a reverted commit.
func loadCopyRecords(view *store.View, source commit.TableID) (records []LocalCopy, err error) {
	scanErr := view.ScanSettings(formatCopyPrefix(source), func(key string, version store.SettingVersion) {
		record := LocalCopy{writer: version.Dot, clock: version.Clock}
		if decodeErr := json.Unmarshal(version.Value, &record); decodeErr != nil {
			err = fmt.Errorf("setting %s is malformed: %w", key, decodeErr)
		}
		revertKey := store.RevertKeyPrefix + version.Dot.String()
		reverts, revertErr := view.ListSettings(revertKey)
		if err = cmp.Or(err, revertErr); reverts[revertKey] == nil && record.Source != 0 {
			records = append(records, record)
		}
	})
	return records, cmp.Or(scanErr, err)
}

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
