package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// KeepHiddenValues makes insert, which replaces r in a node-local table, an update of r. It keeps the values of dropped
// columns, and the stored value of each unchanged cell, which differs from the shown one if it does not fit the column's type.
func (r *Record) KeepHiddenValues(insert *commit.Operation, table *schema.Table) {
	for _, version := range r.Versions {
		position := table.GetPosition(version.Column)
		if version.Column == commit.PresenceColumn || position >= 0 && !table.Columns[position].MayHoldOtherTypes {
			continue
		}
		index, isWritten := slices.BinarySearchFunc(insert.Writes, version.Column, func(write commit.Write, id commit.ColumnID) int { return cmp.Compare(write.Column, id) })
		if !isWritten {
			insert.Writes = slices.Insert(insert.Writes, index, commit.Write{Column: version.Column, Priority: commit.Direct, Value: version.ConvertLocalValue(table)})
		} else if stored := version.getLocalValue(table.Columns[position]); bytes.Equal(insert.Writes[index].Value, coerce(table.Columns[position], stored)) {
			insert.Writes[index].Value = stored
		}
	}
}

// ConvertLocalValue returns the value that a copy of v, of the node-local table, needs under a later clock.
func (v *Version) ConvertLocalValue(table *schema.Table) value.Value {
	if column := FindColumn(table, v.Column); column != nil {
		return v.getLocalValue(column)
	}
	return v.Value
}

// getLocalValue returns v.Value after the later retypes of column. It is v.Value in a replicated table.
func (v *Version) getLocalValue(column *schema.Column) value.Value {
	return column.ApplyLocalRetypes(v.Value, v.Clock)
}

// HasUncopiedValue reports whether r, a row of a node-local table, has a value in the dropped column id and none in the columns that replace
// it, or whether the table was copied and dropped. A migration copies only the rows of its own node.
func (r *Row) HasUncopiedValue(table *schema.Table, id commit.ColumnID) bool {
	hasValue := func(column *schema.Column) bool {
		register := r.GetRegister(column.ID)
		return len(register) > 0 && !register[0].Value.IsNull() && !bytes.Equal(register[0].Value, column.Fill)
	}
	if table.Drop != nil {
		return len(table.Drop.Successors) > 0
	}
	column := FindColumn(table, id)
	return column != nil && len(column.Drop.Successors) > 0 && hasValue(column) &&
		!slices.ContainsFunc(column.Drop.Successors, func(successor commit.ColumnID) bool { return hasValue(FindColumn(table, successor)) })
}
