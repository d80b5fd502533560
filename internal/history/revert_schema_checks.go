package history

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file finds the later edits that the inverse of a retype would undo.

// keepKeyTypes removes from changes, which are oldest first, the widening of each primary key column, which no inverse can narrow
// again, and of the columns that refer to such a column.
func keepKeyTypes(catalog *schema.Catalog, changes []schema.Change) {
	// widened has the last type of each modified column, or nil if the changes have narrowed or converted one outside a primary key.
	widened, kept := map[keptObject]*value.Type{}, keptObjects{}
	for _, change := range changes {
		if table := catalog.Tables[change.Table]; change.Kind == schema.KindModifyColumn && table != nil {
			column, priorType := keptObject{change.Table, change.Column}, change.Expected.Column.Type
			if slices.Contains(table.Primary.Positions, table.GetPosition(change.Column)) {
				widened[column], kept[column] = change.NewColumn.Type, kept[column] || !priorType.Contains(change.NewColumn.Type)
			} else if last, isListed := widened[column]; (last != nil || !isListed) && change.NewColumn.Type.Contains(priorType) {
				widened[column] = change.NewColumn.Type
			} else {
				widened[column] = nil
			}
		}
	}
	for isGrowing := true; isGrowing; {
		isGrowing = false
		for column, lastType := range widened {
			if !kept[column] && lastType != nil && kept.hasParentOf(catalog.Tables[column.table], column.column) {
				kept[column], isGrowing = true, true
			}
		}
	}
	for index := range changes {
		change := &changes[index]
		if column := (keptObject{change.Table, change.Column}); change.Kind == schema.KindModifyColumn && kept[column] {
			change.Expected.Column, change.NewColumn = new(*change.Expected.Column), new(*change.NewColumn)
			change.Expected.Column.Type, change.NewColumn.Type = widened[column], widened[column]
		}
	}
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
	err := c.scanRevertedRows(table, func(_ []byte, row *merge.Row) error {
		shown := row.FindShown(table, column)
		if terms := row.GetTerms(column); len(terms) > 0 {
			shown = &merge.Version{Stamp: terms[0].Stamp, Value: row.GetTotal(column, cmp.Or(shown, &merge.Version{Value: column.WrittenFill}))}
		}
		switch {
		case !row.IsShown() || shown == nil:
		case shown.Dot.Epoch == 0 || c.targets.contains(shown.Dot): // the first is a write of this revert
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
