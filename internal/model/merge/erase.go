package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// EraseRow adds a step that deletes a row of a dropped table with all of its values, unless it has none or a
// schema conflict holds it.
func (d *Draft) EraseRow() {
	hasContent := d.row.IsShown() || len(d.row.Versions) > len(d.row.GetPresence())
	if hasContent && !d.row.hasTableDropConflict(d.table) {
		d.Discard()
	}
}

// EraseColumn adds a step that replaces the values of a dropped column with NULL. It returns false, and
// changes nothing, if the column has no value or a schema conflict holds one.
func (d *Draft) EraseColumn(column *schema.Column) bool {
	register := slices.Concat(d.row.GetRegister(column.ID), d.row.GetTerms(column))
	if d.stored.hasColumnDropConflict(column) ||
		!slices.ContainsFunc(register, func(version Version) bool { return !version.Value.IsNull() }) {
		return false
	}
	d.beginStep()
	d.supersede(func(version *Version) bool { return version.Column.GetOwner() == column.ID })
	d.write(column.ID, commit.Derived, value.Null)
	return true
}
