package branch

import (
	"maps"
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// Any node can undo a drop, or have undone it already. So a merge delivers the branch's writes to a table or column that the branch
// then dropped, and that drop covers the merge, which keeps them out of a conflict. A concurrent drop has not seen them.

// droppedObject is a column, or a table if Column is zero.
type droppedObject struct {
	Table  commit.TableID  `json:"table"`
	Column commit.ColumnID `json:"column,omitzero"`
}

// listDroppedColumns returns the IDs of the dropped columns of table, and zero if table itself is dropped.
func listDroppedColumns(table *schema.Table) (ids []commit.ColumnID) {
	if table.Drop != nil {
		ids = append(ids, 0)
	}
	for _, column := range table.DroppedColumns {
		ids = append(ids, column.ID)
	}
	return ids
}

// getDrop returns the drop of the column id, or of table if id is zero. It is nil for a live or unknown one.
func getDrop(table *schema.Table, id commit.ColumnID) *schema.Drop {
	if id == 0 {
		return table.Drop
	} else if column := merge.FindColumn(table, id); column != nil {
		return column.Drop
	}
	return nil
}

// coverOwnWrites makes each drop in changes cover the merge, unless the branch wrote to its object afterwards.
func (w *unmergedWork) coverOwnWrites(changes []schema.Change) error {
	for index := range changes {
		drop := &changes[index]
		drop.SeesOwnCommit = nil // a refresh can have set it
		for _, id := range slices.Sorted(maps.Keys(drop.Seen)) {
			table := w.view.GetCatalog().Tables[id]
			if getDrop(table, drop.Column) == nil {
				continue
			}
			if hasLaterWrite, err := w.hasWriteAfterDrop(table, drop.Column); err != nil {
				return err
			} else if !hasLaterWrite {
				drop.SeesOwnCommit = append(drop.SeesOwnCommit, id)
			}
		}
	}
	return nil
}

// selectDroppedWork returns the branch's dropped objects to which the merge delivers the writes in chunks: those that changes, the
// unmerged ones, drop, and those that are live in transaction. It adds to transaction an acceptance of each drop that
// netChanges lacks because it only cancels a restore.
func (w *unmergedWork) selectDroppedWork(
	transaction *store.Transaction, changes, netChanges []schema.Change, chunks []changeset.Chunk,
) (delivered []droppedObject, _ error) {
	branch := w.view.GetCatalog()
	for _, chunk := range slices.CompactFunc(slices.Clone(chunks), func(left, right changeset.Chunk) bool { return left.Table == right.Table }) {
		for _, id := range listDroppedColumns(branch.Tables[chunk.Table]) {
			target := transaction.GetCatalog()
			isLive := getDrop(target.Tables[chunk.Table], id) == nil
			isDrop := func(change schema.Change) bool { return change.Drops(chunk.Table, id) }
			isDroppedByBranch := slices.ContainsFunc(changes, isDrop) || slices.Contains(w.repeatedDrops, droppedObject{chunk.Table, id})
			if !isLive && !isDroppedByBranch || !target.SharesDrop(branch, chunk.Table, id) {
				continue
			}
			if delivered = append(delivered, droppedObject{chunk.Table, id}); isLive || slices.ContainsFunc(netChanges, isDrop) {
				continue
			}
			hasLaterWrite, err := w.hasWriteAfterDrop(branch.Tables[chunk.Table], id)
			if err == nil && !hasLaterWrite {
				err = transaction.ChangeSchema(target.AcceptSeenDrops(chunk.Table, id))
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return delivered, nil
}

// hasWriteAfterDrop reports whether a schema conflict of the branch holds an unmerged write, such as a revert's, that the drop of
// the column id or of table does not cover. Covering the merge would hide that conflict on the node.
func (w *unmergedWork) hasWriteAfterDrop(table *schema.Table, id commit.ColumnID) (isFound bool, _ error) {
	rows := w.view.NewRowReaders()
	defer rows.Close()
	err := w.view.ScanConflicts(table, func(open store.Conflict) error {
		if isFound || open.Kind != merge.ConflictSchema || open.Subject != uint64(id) {
			return nil
		}
		row, err := rows.GetRow(table.ID, open.RowKey)
		isFound = err == nil && slices.ContainsFunc(row.Versions, func(version merge.Version) bool {
			return (id == 0 || version.Column.GetOwner() == id) && w.state.IsUnmerged(version.Dot) && !getDrop(table, id).Seen.Covers(version.Dot)
		})
		return err
	})
	return isFound, err
}
