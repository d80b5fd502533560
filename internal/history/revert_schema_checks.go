package history

import (
	"bytes"
	"slices"
	"strings"

	"meshdb/internal/changeset"
	"meshdb/internal/commit"
	"meshdb/internal/derive"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// This file finds the later edits that the inverse of a retype or of a copy migration would undo.

// keepKeyType returns change without its widening of a primary key column, which no inverse can narrow again.
func keepKeyType(catalog *schema.Catalog, change schema.Change) schema.Change {
	if table := catalog.Tables[change.Table]; change.Kind == schema.KindModifyColumn && table != nil &&
		slices.Contains(table.Primary.Positions, table.GetPosition(change.Column)) && !change.Expected.Column.Type.Contains(change.NewColumn.Type) {
		change.Expected.Column = new(*change.Expected.Column)
		change.Expected.Column.Type = change.NewColumn.Type
	}
	return change
}

// adaptRetype returns inverse, unless that gives a column a type which a value of another commit does not fit. The revert of a merge
// with rows then keeps the current type if the restored values and default fit that, or else leaves the later value to a conflict.
// Any other revert fails with ErrRefused, as does one after which the value would only look different.
func (c dropCheck) adaptRetype(before *schema.Catalog, inverse schema.Change, mergesRows bool) (schema.Change, error) {
	if inverse.Kind != schema.KindModifyColumn {
		return inverse, nil
	}
	table := before.Tables[inverse.Table]
	column, priorType := merge.FindColumn(table, inverse.Column), inverse.NewColumn.Type
	if column == nil || c.view.GetCatalog().Tables[table.ID] == nil || priorType.Contains(column.Type) {
		return inverse, nil
	}
	needsCurrentType, mayKeepType, changesSilently := false, mergesRows && (!inverse.NewColumn.Default.IsSet() || column.Type.Contains(priorType)), false
	err := c.scanRevertedRows(table, func(row *merge.Row) error {
		shown := row.FindShown(table, column)
		switch {
		case !row.IsShown() || shown == nil:
		case shown.Dot.Epoch == 0 || c.isTarget[shown.Dot]: // the first is a write of this revert
			mayKeepType = mayKeepType && survivesRetype(shown.Value, priorType, column.Type)
		case !survivesRetype(shown.Value, column.Type, priorType):
			_, fits := priorType.Coerce(shown.Value)
			needsCurrentType, changesSilently = true, changesSilently || fits
		}
		return nil
	})
	if err != nil || !needsCurrentType || mergesRows && !mayKeepType && !changesSilently {
		return inverse, err
	} else if !mayKeepType {
		return inverse, NewError(ErrRefused, "the revert would make column %s.%s %s, which a value of another commit does not fit; "+
			"change that value, or revert its commit too", table.Name, column.Name, priorType)
	}
	inverse.NewColumn = new(*inverse.NewColumn)
	inverse.NewColumn.Type = column.Type
	return inverse, nil
}

// survivesRetype reports whether target shows all that source shows of stored.
func survivesRetype(stored value.Value, source, target *value.Type) bool {
	shown, fitsSource := source.Coerce(stored)
	converted, fitsTarget := target.Coerce(stored)
	returned, _ := source.Coerce(converted)
	return !fitsSource || fitsTarget && bytes.Equal(returned, shown)
}

// checkCopyDeletions returns ErrRefused if after restores a table that the targets had copied, and another commit has deleted one
// of the copied rows. createdTables has the tables that the targets created.
func (c dropCheck) checkCopyDeletions(after *schema.Catalog, createdTables []commit.TableID) error {
	before := c.view.GetCatalog()
	restored := slices.DeleteFunc(derive.ListTables(before), func(table *schema.Table) bool { return table.Drop == nil || after.Tables[table.ID].Drop != nil })
	for _, chunk := range c.chunks {
		copied := before.Tables[chunk.Table]
		index := slices.IndexFunc(restored, func(source *schema.Table) bool { return hasMostColumnsOf(copied, source) })
		if index < 0 || !slices.Contains(createdTables, copied.ID) {
			continue
		}
		if isDeleted, err := c.hasLaterDeletion(chunk); err != nil {
			return err
		} else if isDeleted {
			return NewError(ErrRefused, "the revert would restore table %s with a row that another commit has deleted from its copy %s; "+
				"revert that commit too, and then delete the row again", restored[index].Name, copied.Name)
		}
	}
	return nil
}

// hasMostColumnsOf compares names, whichever keys the tables have.
func hasMostColumnsOf(table, source *schema.Table) bool {
	sharedCount := 0
	for _, column := range source.Columns {
		if slices.ContainsFunc(table.Columns, func(other *schema.Column) bool { return strings.EqualFold(other.Name, column.Name) }) {
			sharedCount++
		}
	}
	return 2*sharedCount > len(source.Columns)
}

// hasLaterDeletion reports whether another commit has deleted a row of chunk. A key update does not count.
func (c dropCheck) hasLaterDeletion(chunk changeset.Chunk) (bool, error) {
	rows := c.view.NewRowReader(chunk.Table)
	defer rows.Close()
	for _, written := range chunk.Rows {
		row, err := rows.GetRow(written.Key)
		if err != nil {
			return false, err
		} else if row.IsDeleted() && slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool {
			return version.IsDeletion() && version.GetMove() == nil && !c.isTarget[version.Dot] && version.Kind != commit.KindRevert
		}) {
			return true, nil
		}
	}
	return false, nil
}
