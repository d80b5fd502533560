package cascade

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// CandidateFilter tells, without a scan, which records a Restoration cannot pass to its Visitor.
type CandidateFilter struct {
	// referringColumns has, by table, the columns of its present and former foreign keys.
	referringColumns map[commit.TableID][]commit.ColumnID
}

// NewCandidateFilter returns the filter for the restorations under catalog.
func NewCandidateFilter(catalog *schema.Catalog) CandidateFilter {
	columns := map[commit.TableID][]commit.ColumnID{}
	for _, parent := range catalog.Tables {
		for _, key := range slices.Concat(parent.ReferencedBy, catalog.ListFormerReferences(parent)) {
			for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
				columns[key.Child.ID] = append(columns[key.Child.ID], key.Child.Columns[position].ID)
			}
		}
	}
	return CandidateFilter{columns}
}

// MayVisit reports whether record has a deleted row, a reused key, or a NULL that a parent's deletion can have written.
// It admits every record that indexChildren lists.
func (f CandidateFilter) MayVisit(table commit.TableID, record *merge.Record) bool {
	if record.GetGeneration() > 0 || record.HasDeletion() {
		return true
	}
	for _, column := range f.referringColumns[table] {
		for _, version := range record.GetRegister(column) {
			if version.Value.IsNull() && (!version.Marks.IsEmpty() || !record.HasPresenceFrom(version.GetNullOrigin())) {
				return true
			}
		}
	}
	return false
}
