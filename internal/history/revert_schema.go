package history

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/changeset"
	"meshdb/internal/commit"
	"meshdb/internal/derive"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// revertSchema adds the inverses of the targets' schema changes to transaction.
//
// The inverse of a creation is a drop, which would hide the data that was written since. If there is such
// data, a schema commit is refused; a commit that also changed rows is reverted without that drop.
func revertSchema(transaction *store.Transaction, targets []commit.Commit, chunks []changeset.Chunk) error {
	isTarget := map[causal.Dot]bool{}
	for index := range targets {
		isTarget[targets[index].Dot] = true
	}
	for index, target := range targets {
		changes, err := changeset.ListSchemaChanges(targets[index : index+1])
		if err != nil {
			return err
		}
		inverses, err := transaction.GetCatalog().Invert(changes)
		if err != nil {
			return NewError(ErrRefused, "commit %s: %w", target.Dot, err)
		}
		for _, inverse := range inverses {
			before, savepoint := transaction.GetCatalog(), transaction.CreateSavepoint()
			if err := transaction.RevertSchemaChange(inverse, &target.Header); err != nil {
				return NewError(ErrRefused, "commit %s cannot be reverted: %w", target.Dot, err)
			}
			err := checkDrops(transaction.GetView(), before, transaction.GetCatalog(), &target.Header, isTarget)
			if err == nil {
				err = acceptOwnDrops(transaction, transaction.GetLastChange(), chunks)
			}
			if errors.Is(err, ErrRefused) && target.OperationCount > 0 {
				transaction.RollbackTo(savepoint)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// acceptOwnDrops makes what applied drops, if anything, cover the revert's own changes to the rows in chunks.
func acceptOwnDrops(transaction *store.Transaction, applied schema.Change, chunks []changeset.Chunk) error {
	for _, table := range slices.Sorted(maps.Keys(applied.Seen)) {
		if slices.ContainsFunc(chunks, func(chunk changeset.Chunk) bool { return chunk.Table == table }) {
			if err := transaction.ChangeSchema(schema.AcceptDrop(table, applied.Column)); err != nil {
				return err
			}
		}
	}
	return nil
}

// listDroppedColumns returns the columns that are live in before and dropped in after.
func listDroppedColumns(before, after *schema.Table) []*schema.Column {
	return slices.DeleteFunc(slices.Clone(before.Columns), func(column *schema.Column) bool { return after.GetPosition(column.ID) >= 0 })
}

// checkDrops returns ErrRefused if after drops a table or column that shows data written since target
// created or restored it. What the other targets and reverts wrote does not count.
func checkDrops(view *store.View, before, after *schema.Catalog, target *commit.Header, isTarget map[causal.Dot]bool) error {
	for _, table := range derive.ListTables(before) {
		isDropped, columns := after.Tables[table.ID].Drop != nil, listDroppedColumns(table, after.Tables[table.ID])
		if table.Drop != nil || !isDropped && len(columns) == 0 {
			continue
		}
		// Older data in a created object comes from the same migration on another node, and counts too.
		var droppedColumn commit.ColumnID
		if !isDropped {
			droppedColumn = columns[0].ID
		}
		isRestored := view.GetCatalog().FindUndoneDrop(target.Dot, table.ID, droppedColumn) != nil
		isLater := func(version merge.Version) bool {
			return !isTarget[version.Dot] && version.Kind != commit.KindRevert && (!isRestored || version.Clock > target.Clock)
		}
		err := view.ScanRows(table.ID, func(_ []byte, row *merge.Row) error {
			if !row.IsShown() {
				return nil
			}
			if isDropped && slices.ContainsFunc(row.Versions, isLater) {
				return NewError(ErrRefused,
					"the revert would drop table %s, which holds rows of other commits; revert those with it, or use DROP TABLE", table.Name)
			}
			for _, column := range columns {
				// An insert writes every column, so a value that old rows show as well is no data.
				if slices.ContainsFunc(row.GetRegister(column.ID), func(version merge.Version) bool {
					return isLater(version) && !bytes.Equal(version.Value, column.Fill)
				}) {
					return NewError(ErrRefused,
						"the revert would drop column %s.%s, which holds values of other commits; revert those with it, or use DROP COLUMN", table.Name, column.Name)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
