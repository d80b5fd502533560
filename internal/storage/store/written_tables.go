package store

import (
	"maps"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// ListWrittenTables returns, in ascending order, the tables whose rows or definitions the transaction changes.
func (t *Transaction) ListWrittenTables() (tables []commit.TableID) {
	for _, change := range t.pending.changes {
		if tables = slices.AppendSeq(tables, maps.Keys(change.Seen)); t.pending.catalog.Tables[change.Table] != nil {
			tables = append(tables, change.Table)
		}
	}
	for operation, err := range commit.ReadOperations(t.pending.operations) {
		// The commit reports an operation that does not decode.
		if err == nil && (len(tables) == 0 || tables[len(tables)-1] != operation.Table) {
			tables = append(tables, operation.Table)
		}
	}
	if t.pending.spilled != nil {
		tables = append(tables, t.pending.spilled.Tables...)
	}
	for _, target := range t.pending.writes.ListSpaces(kv.KindRow) {
		tables = append(tables, commit.TableID(target.ID))
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}
