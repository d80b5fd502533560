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
			insert.Writes = slices.Insert(insert.Writes, index, commit.Write{Column: version.Column, Priority: commit.Direct, Value: version.Value})
			insert.Writes[index].Marks = version.GetConversionMarks()
		} else if stored := version.getLocalValue(table.Columns[position]); bytes.Equal(insert.Writes[index].Value, coerce(table.Columns[position], stored)) {
			insert.Writes[index].Value = stored
		}
	}
}

// MarkLocalRetypes adds the marks of conversionSubject to insert, which writes a row of the node-local table.
func MarkLocalRetypes(insert *commit.Operation, table *schema.Table) {
	for index := range insert.Writes {
		write := &insert.Writes[index]
		if position := table.GetPosition(write.Column); position >= 0 && len(table.Columns[position].LocalRetypes) > 0 {
			retypes := table.Columns[position].LocalRetypes
			write.Marks = commit.NewMarks(ReferenceMarks(write.Marks.GetList()).ReplaceSubject(conversionSubject, commit.Mark{Subject: conversionSubject, Identity: retypes[len(retypes)-1].Mark}))
		}
	}
}

// GetConversionMarks returns the marks that a copy of v, of a node-local table, needs to show the same value.
func (v *Version) GetConversionMarks() commit.Marks {
	return commit.NewMarks(v.getMarks().SelectSubject(conversionSubject))
}

// getLocalValue returns v.Value after the retypes of column that its writer lacked. It is v.Value in a replicated table.
func (v *Version) getLocalValue(column *schema.Column) value.Value {
	if len(column.LocalRetypes) == 0 {
		return v.Value
	} else if marks := v.getMarks().SelectSubject(conversionSubject); len(marks) > 0 {
		return column.ApplyLocalRetypes(v.Value, marks[0].Identity)
	}
	return column.ApplyLocalRetypes(v.Value, 0)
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
