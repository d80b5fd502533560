package merge

import (
	"slices"

	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// ConflictKind classifies a conflict. The numbers are part of the disk format and of conflict IDs.
type ConflictKind uint8

// The conflict kinds.
const (
	ConflictUpdate ConflictKind = iota
	ConflictDelete
	ConflictForeignKey
	ConflictUnique
	ConflictCheck
	ConflictSchema
	ConflictKindCount
)

// String returns the name shown in mesh_conflicts.
func (k ConflictKind) String() string {
	return [ConflictKindCount]string{"update", "delete", "foreign_key", "unique", "check", "schema"}[k]
}

// Conflict identifies one conflict of a row.
type Conflict struct {
	Kind ConflictKind
	// Subject is a column ID (update; check, for NOT NULL; schema), a constraint's or index's ID
	// (foreign_key, unique, check), or zero (delete; schema, for a dropped table).
	Subject uint64
}

// AppendConflicts appends the conflicts that depend on this row alone, which is all but foreign_key
// and unique. values is the row's projection, and nil if the row is not shown.
func (r *Row) AppendConflicts(conflicts []Conflict, table *schema.Table, values []value.Value) []Conflict {
	if table.Drop != nil {
		if r.hasTableDropConflict(table) {
			conflicts = append(conflicts, Conflict{Kind: ConflictSchema})
		}
		return conflicts
	}
	if r.hasDeleteConflict(table) {
		conflicts = append(conflicts, Conflict{Kind: ConflictDelete})
	}
	for _, column := range table.DroppedColumns {
		if r.hasColumnDropConflict(column) {
			conflicts = append(conflicts, Conflict{ConflictSchema, uint64(column.ID)})
		}
	}
	if values == nil {
		return conflicts
	}
	for index := 1; index < len(r.Versions); index++ {
		if column := r.Versions[index].Column; column == r.Versions[index-1].Column {
			end := r.findRegisterEnd(index, column)
			if position := table.GetPosition(column); position >= 0 && hasCompetingValues(table.Columns[position], r.Versions[index-1:end]) {
				conflicts = append(conflicts, Conflict{ConflictUpdate, uint64(column)})
			}
			index = end
		}
	}
	for position, column := range table.Columns {
		if column.MayHoldOtherTypes && !fitsType(column, r.GetRegister(column.ID)) {
			conflicts = append(conflicts, Conflict{ConflictSchema, uint64(column.ID)})
		} else if column.NotNull && values[position].IsNull() {
			conflicts = append(conflicts, Conflict{ConflictCheck, uint64(column.ID)})
		}
	}
	for _, check := range table.Checks {
		if !check.IsSatisfied(values) {
			conflicts = append(conflicts, Conflict{ConflictCheck, uint64(check.ID)})
		}
	}
	return conflicts
}

// hasCompetingValues reports whether a register of a shown row is an update conflict.
func hasCompetingValues(column *schema.Column, register []Version) bool {
	return !column.MergesByMax && slices.ContainsFunc(register, func(version Version) bool {
		return !HaveSameValue(column, version.Value, register[0].Value)
	})
}

func (r *Row) hasDeleteConflict(table *schema.Table) bool {
	presence, isDeleted := r.GetPresence(), r.IsDeleted()
	for index := range presence {
		// A deleted row with a live version, or a shown row with a pending deletion.
		if presence[index].IsDeletion() != isDeleted {
			return true
		}
	}
	return isDeleted && slices.ContainsFunc(r.Versions[len(presence):], func(version Version) bool {
		return table.GetPosition(version.Column) >= 0
	})
}

func fitsType(column *schema.Column, register []Version) bool {
	if len(register) == 0 {
		return true
	}
	_, fits := column.Type.Coerce(register[0].Value)
	return fits
}
