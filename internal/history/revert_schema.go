package history

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// revertSchema adds the inverses of the targets' schema changes to transaction.
//
// The inverse of a creation is a drop, which would hide the data that was written since. If there is such
// data, a schema commit is refused; a commit that also changed rows is reverted without that drop. The table or column
// then keeps its constraints, and the tables that those refer to. A merge likewise keeps a wider type that is still needed.
//
// It returns the result of findCopySources.
func revertSchema(transaction *store.Transaction, targets []commit.Commit, check dropCheck) (map[commit.TableID]*schema.Table, error) {
	for kept := (keptObjects{}); ; {
		savepoint, keptCount := transaction.CreateSavepoint(), len(kept)
		var createdTables []commit.TableID
		if err := addInverses(transaction, targets, check, kept, &createdTables); err != nil {
			return nil, err
		} else if len(kept) > keptCount {
			transaction.RollbackTo(savepoint) // an earlier inverse can have dropped a constraint of a newly kept object
			continue
		}
		sources, err := check.findCopySources(transaction.GetCatalog(), createdTables)
		if err != nil {
			return nil, err
		}
		return sources, check.checkCopyDeletions(sources)
	}
}

// addInverses is one attempt of revertSchema. It adds to kept the objects whose drops it skips, and to createdTables those of the targets.
func addInverses(transaction *store.Transaction, targets []commit.Commit, check dropCheck, kept keptObjects, createdTables *[]commit.TableID) error {
	for index, target := range targets {
		changes, err := changeset.ListSchemaChanges(targets[index : index+1])
		if err != nil {
			return err
		}
		// A merge's changes were planned on its branch, so the node's own can have preceded them.
		if target.Kind == commit.KindMerge && len(changes) > 0 {
			changes = transaction.GetCatalog().ListEffectiveChanges(target.Dot)
		}
		mergesRows := target.Kind == commit.KindMerge && target.OperationCount > 0
		if mergesRows {
			keepKeyTypes(transaction.GetCatalog(), changes)
		}
		inverses, err := transaction.GetCatalog().Invert(changes)
		if err != nil {
			return NewError(ErrRefused, "commit %s: %w", target.Dot, err)
		}
		for _, change := range changes {
			if change.Kind == schema.KindCreateTable {
				*createdTables = append(*createdTables, change.Table)
			}
		}
		for _, inverse := range inverses {
			before, savepoint := transaction.GetCatalog(), transaction.CreateSavepoint()
			if inverse, err = check.adaptRetype(before, inverse, mergesRows); err != nil {
				return err
			}
			if len(kept) > 0 {
				inverse = omitTakenName(before, inverse)
			}
			if err := transaction.RevertSchemaChange(inverse, &target.Header); err != nil {
				// The constraints of kept objects refuse the drop of what they need.
				if len(kept) > 0 && target.OperationCount > 0 &&
					slices.Contains([]schema.Kind{schema.KindDropTable, schema.KindDropColumn, schema.KindDropIndex}, inverse.Kind) {
					transaction.RollbackTo(savepoint)
					continue
				}
				return NewError(ErrRefused, "commit %s cannot be reverted: %w", target.Dot, err)
			}
			err := cmp.Or(check.checkDrops(before, transaction.GetCatalog(), &target.Header), kept.checkConstraints(before, transaction.GetCatalog()))
			if err == nil {
				err = check.acceptOwnDrops(transaction, transaction.GetLastChange())
			}
			if errors.Is(err, ErrRefused) && target.OperationCount > 0 {
				kept.addDropped(before, transaction.GetCatalog())
				transaction.RollbackTo(savepoint)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// acceptOwnDrops makes what applied drops, if anything, cover the revert's own changes to its rows, unless it is contested.
func (c dropCheck) acceptOwnDrops(transaction *store.Transaction, applied schema.Change) error {
	for _, table := range slices.Sorted(maps.Keys(applied.Seen)) {
		if !c.contested[keptObject{table, applied.Column}] && slices.ContainsFunc(c.chunks, func(chunk changeset.Chunk) bool { return chunk.Table == table }) {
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

// isUpdateOf reports whether an UPDATE of a client assigned version. The write of a group can repeat a value instead.
func isUpdateOf(row *merge.Row, column *schema.Column, version merge.Version) bool {
	return version.Kind == commit.KindWrite && column.Group == "" &&
		!slices.ContainsFunc(row.GetPresence(), func(presence merge.Version) bool { return presence.Dot == version.Dot })
}

// dropCheck finds the data that the drops of a revert would hide.
type dropCheck struct {
	view    *store.View
	targets targetSet
	chunks  []changeset.Chunk
	// contested holds the objects that the revert drops again while it puts back a write which their first drop had not seen. A schema
	// conflict holds that write, as it did before the target.
	contested map[keptObject]bool
}

// scanRevertedRows calls visit with each row of table as the revert of its changes leaves it.
func (c dropCheck) scanRevertedRows(table *schema.Table, visit func(key []byte, row *merge.Row) error) error {
	var changed []changeset.Row
	for _, chunk := range c.chunks {
		if chunk.Table == table.ID {
			changed = append(changed, chunk.Rows...)
		}
	}
	rows, editor := c.view.NewRowReader(table.ID), newRevertEditor(table, table, c)
	defer rows.Close()
	var planner merge.Planner
	visitRows := func(key []byte, record *merge.Record) (err error) {
		for _, generation := range record.ListGenerations() {
			err = cmp.Or(err, visit(key, record.SelectRow(generation)))
		}
		return err
	}
	return c.view.ScanRows(table.ID, func(key []byte, row *merge.Record) error {
		index, isChanged := slices.BinarySearchFunc(changed, key, func(row changeset.Row, key []byte) int { return bytes.Compare(row.Key, key) })
		if !isChanged {
			return visitRows(key, row)
		}
		planner.Reset(table, key, row, commit.KindRevert, nil)
		if err := editor.EditRecord(&planner, &changed[index], row, rows); err != nil {
			return err
		}
		return visitRows(key, planner.GetRecord())
	})
}

// checkDrops returns ErrRefused if after drops a table or column that would show data written since target
// created or restored it. What the targets wrote does not count, and a value that a revert put back counts by its origin.
func (c dropCheck) checkDrops(before, after *schema.Catalog, target *commit.Header) error {
	contested := map[keptObject]bool{}
	for _, table := range derive.ListTables(before) {
		isDropped, columns := after.Tables[table.ID].Drop != nil, listDroppedColumns(table, after.Tables[table.ID])
		if table.Drop != nil || !isDropped && len(columns) == 0 {
			continue
		}
		if current := c.view.GetCatalog().Tables[table.ID]; table.IsLocal && current != nil && current.Drop == nil &&
			(isDropped || len(listDroppedColumns(current, after.Tables[table.ID])) > 0) {
			return NewError(ErrRefused,
				"the revert would drop the node-local table %s or a column of it, which can hold data on any node; use DROP TABLE or DROP COLUMN", table.Name)
		}
		// Older data in a created object comes from the same migration on another node, and counts too.
		var droppedColumn commit.ColumnID
		if !isDropped {
			droppedColumn = columns[0].ID
		}
		hasTargetRows := slices.ContainsFunc(c.chunks, func(chunk changeset.Chunk) bool { return chunk.Table == table.ID })
		undoneDrop := c.view.GetCatalog().FindUndoneDrop(target.Dot, table.ID, droppedColumn)
		isLater := func(version merge.Version) bool {
			switch {
			case c.targets.contains(version.Dot) || undoneDrop != nil && version.Clock <= target.Clock:
				return false
			case version.Kind != commit.KindRevert:
				return true
			case version.Origin.IsZero() && version.Dot.Epoch == 0 && version.Column.IsTermRegister(): // this revert's inverse of a target's term
				return false
			case version.Origin.IsZero(): // a pending deletion, a column's Fill, or any write of format 1
				column := merge.FindColumn(table, version.Column)
				return version.Priority != commit.Pending && (column == nil || !bytes.Equal(version.Value, column.Fill))
			}
			isUnseen := !c.targets.contains(version.Origin) && (undoneDrop == nil || !undoneDrop.Seen.Covers(version.Origin))
			if isUnseen && undoneDrop != nil && version.Dot.Epoch == 0 && len(c.targets) == 1 {
				contested[keptObject{table.ID, droppedColumn}] = true
				return false
			}
			return isUnseen
		}
		err := c.scanRevertedRows(table, func(_ []byte, row *merge.Row) error {
			if !row.IsShown() {
				return nil
			}
			if isDropped && slices.ContainsFunc(row.Versions, isLater) {
				return NewError(ErrRefused,
					"the revert would drop table %s, which holds rows of other commits; revert those with it, or use DROP TABLE", table.Name)
			}
			for _, column := range columns {
				// An insert writes every column, so a value that old rows show as well is data only if an update assigned it over what a target may have copied.
				if slices.ContainsFunc(slices.Concat(row.GetRegister(column.ID), row.GetTerms(column)), func(version merge.Version) bool {
					return isLater(version) && (!bytes.Equal(version.Value, column.Fill) || hasTargetRows && isUpdateOf(row, column, version))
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
	maps.Copy(c.contested, contested)
	return nil
}
