package store

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// markDetachments applies merge.MarkDetachment to the operation, which changes a row from before to after, if it is an update that clears a
// reference and the transaction also writes the parent's table.
func (b *operationBuilder) markDetachments(before, after []value.Value) {
	if before == nil || after == nil || b.operation.Writes[0].Column == commit.PresenceColumn {
		return
	}
	for _, key := range b.table.ForeignKeys {
		positions := key.ChildIndex.Positions[:key.ColumnCount]
		if key.Parent == nil || !slices.ContainsFunc(positions, func(position int) bool { return after[position].IsNull() && !before[position].IsNull() }) ||
			!slices.Contains(b.transaction.pending.writes.ListSpaces(kv.KindRow), kv.GetRowSpace(key.Parent.ID)) {
			continue
		}
		reference := cascade.EncodeReference(key, before)
		for index := range b.operation.Writes {
			if write := &b.operation.Writes[index]; reference != "" && write.Priority == commit.Direct && write.Value.IsNull() && holdsReference(key, write.Column) {
				merge.MarkDetachment(write, key, []byte(reference))
			}
		}
	}
}
