package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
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
			insert.Writes = slices.Insert(insert.Writes, index, commit.Write{Column: version.Column, Priority: commit.Direct, Value: version.Value})
		} else if bytes.Equal(insert.Writes[index].Value, coerce(table.Columns[position], version.Value)) {
			insert.Writes[index].Value = version.Value
		}
	}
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
