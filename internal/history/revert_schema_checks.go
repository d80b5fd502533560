package history

import (
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/derive"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// This file finds the later edits that the inverse of a retype or of a copy migration would undo.

// widensKey reports whether change gave a primary key column a type that cannot be narrowed again.
func widensKey(catalog *schema.Catalog, change schema.Change) bool {
	table := catalog.Tables[change.Table]
	return change.Kind == schema.KindModifyColumn && table != nil && slices.Contains(table.Primary.Positions, table.GetPosition(change.Column)) &&
		!change.Expected.Column.Type.Contains(change.NewColumn.Type)
}

// checkRetype returns ErrRefused if inverse gives a column a type that a value of another commit does not fit.
func (c dropCheck) checkRetype(before *schema.Catalog, inverse schema.Change) error {
	if inverse.Kind != schema.KindModifyColumn {
		return nil
	}
	table := before.Tables[inverse.Table]
	column, narrowType := merge.FindColumn(table, inverse.Column), inverse.NewColumn.Type
	if column == nil || c.view.GetCatalog().Tables[table.ID] == nil || narrowType.Contains(column.Type) {
		return nil
	}
	return c.scanRevertedRows(table, func(row *merge.Row) error {
		if shown := row.FindShown(table, column); row.IsShown() && shown != nil && !c.isTarget[shown.Dot] {
			_, fitsNow := column.Type.Coerce(shown.Value)
			if _, fitsLater := narrowType.Coerce(shown.Value); fitsNow && !fitsLater {
				return NewError(ErrRefused, "the revert would make column %s.%s %s, which a value of another commit does not fit; "+
					"change that value, or revert its commit too", table.Name, column.Name, narrowType)
			}
		}
		return nil
	})
}

// checkCopyDeletions returns ErrRefused if after restores a table and drops its copy, in which another commit has deleted a row.
func (c dropCheck) checkCopyDeletions(after *schema.Catalog) error {
	before := c.view.GetCatalog()
	for _, table := range derive.ListTables(before) {
		if table.Drop != nil || after.Tables[table.ID].Drop == nil {
			continue
		}
		for _, source := range before.ListCopySources(table) {
			if after.Tables[source].Drop == nil {
				if err := c.checkReturningRows(after.Tables[source], table); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c dropCheck) checkReturningRows(source, copied *schema.Table) error {
	sourceRows := c.view.NewRowReader(source.ID)
	defer sourceRows.Close()
	return c.view.ScanRows(copied.ID, func(key []byte, row *merge.Row) error {
		if !row.IsDeleted() || !slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool {
			return !c.isTarget[version.Dot] && version.Kind != commit.KindRevert
		}) {
			return nil
		}
		original, err := sourceRows.GetRow(key)
		if err == nil && original.IsShown() {
			return NewError(ErrRefused, "the revert would restore table %s with a row that another commit has deleted from its copy %s; "+
				"revert that commit too, and then delete the row again", source.Name, copied.Name)
		}
		return err
	})
}
