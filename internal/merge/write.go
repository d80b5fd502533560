package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// BuildWrite sets the references and writes of operation to the net effect of a SQL transaction on row.
// before is the row's projection and after is what the transaction left; nil means no row. It returns
// false if nothing changed.
func BuildWrite(operation *commit.Operation, table *schema.Table, row *Row, before, after []value.Value) bool {
	operation.Supersedes, operation.Writes = operation.Supersedes[:0], operation.Writes[:0]
	switch {
	case before == nil && after == nil:
	case after == nil:
		addDeletion(operation, table, row, before, commit.Direct)
	default:
		buildUpsert(operation, table, row, before, after)
	}
	sortWrites(operation)
	return len(operation.Writes) > 0
}

func buildUpsert(operation *commit.Operation, table *schema.Table, row *Row, before, after []value.Value) {
	// An update writes presence only to respell a key that is equal under its collation.
	if presence := encodePresence(table, after, false); before == nil || !bytes.Equal(presence, encodePresence(table, before, false)) {
		supersedeAll(operation, row.GetPresence())
		operation.Writes = append(operation.Writes, commit.Write{Column: commit.PresenceColumn, Priority: commit.Direct, Value: presence})
	}
	for position, column := range table.Columns {
		if !column.IsStored || before != nil && !isChanged(table, position, before, after) {
			continue
		}
		if before != nil || column.MergesByMax {
			supersedeShown(operation, table, row, column)
		}
		operation.Writes = append(operation.Writes, commit.Write{Column: column.ID, Priority: commit.Direct, Value: after[position]})
	}
}

// isChanged reports whether the column at position, or another column of its group, changed.
func isChanged(table *schema.Table, position int, before, after []value.Value) bool {
	group := table.Columns[position].Group
	if group == "" {
		return !bytes.Equal(before[position], after[position])
	}
	for member, column := range table.Columns {
		if column.Group == group && !bytes.Equal(before[member], after[member]) {
			return true
		}
	}
	return false
}

// addDeletion adds to operation the deletion of a shown row whose projection is values.
func addDeletion(operation *commit.Operation, table *schema.Table, row *Row, values []value.Value, priority commit.Priority) {
	supersedeAll(operation, row.GetPresence())
	for _, column := range table.Columns {
		supersedeShown(operation, table, row, column)
	}
	for _, column := range table.DroppedColumns {
		for _, version := range row.GetRegister(column.ID) {
			if !row.IsUnseenByDrop(column, &version) {
				operation.Supersedes = append(operation.Supersedes, version.GetReference())
			}
		}
	}
	operation.Writes = append(operation.Writes, commit.Write{
		Column: commit.PresenceColumn, Priority: priority, Value: encodePresence(table, values, true),
	})
}

// supersedeAll adds references to versions.
func supersedeAll(operation *commit.Operation, versions []Version) {
	for index := range versions {
		operation.Supersedes = append(operation.Supersedes, versions[index].GetReference())
	}
}

// supersedeShown adds references to the versions of column whose value the author sees. A losing
// version stays, so that only a resolution closes its conflict. A column that merges by maximum has no
// conflicts, and a version left in it could outrank the new value.
func supersedeShown(operation *commit.Operation, table *schema.Table, row *Row, column *schema.Column) {
	register := row.GetRegister(column.ID)
	for index := range register {
		version := &register[index]
		if index == 0 || column.MergesByMax ||
			HaveSameValue(column, version.Value, register[0].Value) && !losesInGroup(table, row, column.Group, version.GetID()) {
			operation.Supersedes = append(operation.Supersedes, version.GetReference())
		}
	}
}

// losesInGroup reports whether the write id holds a losing value in any column of group. Such a write
// stays whole, so that a resolution can choose it for all of the group's columns.
func losesInGroup(table *schema.Table, row *Row, group string, id commit.VersionID) bool {
	return group != "" && slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
		register := row.GetRegister(column.ID)
		return column.Group == group && slices.ContainsFunc(register, func(version Version) bool {
			return version.GetID() == id && !HaveSameValue(column, version.Value, register[0].Value)
		})
	})
}

// sortWrites puts the writes of operation in the order that its encoding requires.
func sortWrites(operation *commit.Operation) {
	slices.SortStableFunc(operation.Writes, func(left, right commit.Write) int { return cmp.Compare(left.Column, right.Column) })
}
