package conflict

import (
	"cmp"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// resolveSchemaConflict applies keep or restore to a conflict of kind schema.
func (r *resolution) resolveSchemaConflict(open *openConflict) error {
	if open.change != nil {
		return r.changeSchema(schema.DismissConflict(open.change.ID))
	}
	row, err := r.loadConflictRow(open)
	if err != nil {
		return err
	}
	switch column := open.getColumn(); {
	case r.request.Action == ActionRestore:
		row.selectDraft().Affirm()
		return r.undoDrop(open)
	case open.Table.Drop != nil:
		row.selectDraft().DiscardStrays(nil)
		row.selectDraft().AcceptDrop(nil)
		return cmp.Or(r.deleteSuppressedCopies(row), r.acceptDrop(open.Table.Drop, schema.ConfirmDrop(open.Table.ID, 0)))
	case column.Drop != nil:
		row.selectDraft().DiscardStrays(column)
		row.selectDraft().AcceptDrop(column)
		row.selectDraft().Affirm()
		return r.acceptDrop(column.Drop, schema.ConfirmDrop(open.Table.ID, column.ID))
	default:
		return row.replaceUnfitValue(column)
	}
}

// acceptDrop adds change, which accepts drop, unless an earlier conflict has done so.
func (r *resolution) acceptDrop(drop *schema.Drop, change schema.Change) error {
	if err := history.RefuseOnBranch(r.view.Store, "accepting a drop"); err != nil {
		return err
	}
	if slices.Contains(r.acceptedDrops, drop) {
		return nil
	}
	r.acceptedDrops = append(r.acceptedDrops, drop)
	return r.changeSchema(change)
}

func (r *resolution) changeSchema(change schema.Change) error {
	if r.request.IsLimitedToOwn {
		return newOwnershipError("this decides a change of the schema")
	}
	if err := r.transaction.ChangeSchema(change); err != nil {
		return history.NewError(history.ErrRefused, "%w", err)
	}
	return nil
}

// undoDrop restores the dropped table or column of a conflict, unless an earlier conflict has done so.
func (r *resolution) undoDrop(open *openConflict) error {
	// The data returns as it is, whatever has changed around it meanwhile.
	r.allowedConflicts = store.AllConstraintConflicts
	table, column := r.transaction.GetCatalog().Tables[open.Table.ID], open.getColumn()
	var changes []schema.Change
	switch {
	case table.Drop != nil:
		changes = r.transaction.GetCatalog().UndoDrop(table.ID, 0)
	case column != nil && table.GetPosition(column.ID) < 0:
		changes = r.transaction.GetCatalog().UndoDrop(table.ID, column.ID)
	}
	for _, change := range changes {
		if err := r.changeSchema(change); err != nil {
			return err
		}
	}
	return nil
}

// replaceUnfitValue stores what a cell shows in place of a value that does not fit its column's type.
func (d *draftRow) replaceUnfitValue(column *schema.Column) error {
	after, err := d.getValues()
	if err != nil {
		return err
	}
	position, before := d.table.GetPosition(column.ID), slices.Clone(after)
	if column.NotNull && after[position].IsNull() {
		return d.refuse("cannot keep NULL in the NOT NULL column " + column.Name + "; set a value with UPDATE")
	}
	before[position] = nil // it differs from every value, so the cell counts as assigned
	d.selectDraft().Update(merge.Intent{ReplacesUnfitValues: true}, before, after)
	return nil
}
