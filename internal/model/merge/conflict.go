package merge

import (
	"context"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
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
	// Subject is a column ID (update; check, for NOT NULL or a generated value; schema), a constraint's or
	// index's ID (foreign_key, unique, check), or zero (delete; schema, for a dropped table).
	Subject uint64
}

// AppendConflicts appends the conflicts that depend on this row alone, which is all but foreign_key
// and unique. values is the row's projection, and nil if the row is not shown.
func (r *Row) AppendConflicts(conflicts []Conflict, table *schema.Table, values []value.Value) []Conflict {
	return r.AppendConflictsContext(context.Background(), conflicts, table, values)
}

// AppendConflictsContext is AppendConflicts, but returns early with a meaningless result if ctx ends.
func (r *Row) AppendConflictsContext(ctx context.Context, conflicts []Conflict, table *schema.Table, values []value.Value) []Conflict {
	// A scoped node can have the edits of a row that it lacks.
	if len(r.Versions) == 0 || r.Versions[0].Column != commit.PresenceColumn || r.Verdicts != nil && r.HasVerdict(VerdictOutside) {
		return conflicts
	} else if r.Verdicts != nil && r.HasVerdict(VerdictPartial) {
		return r.appendVerdictConflicts(conflicts, table, values != nil)
	}
	if table.Drop != nil {
		if r.WithStrays().hasTableDropConflict(table) {
			conflicts = append(conflicts, Conflict{Kind: ConflictSchema})
		}
		if r.HasDeletedCopy() {
			conflicts = append(conflicts, Conflict{Kind: ConflictDelete})
		}
		return conflicts
	}
	if r.IsSuppressed || r.hasDeleteConflict(table) || len(r.GetPresence()) > 1 && (r.ReadMoves().HasEqualArrivals() || r.HasDeletedCopy() || r.hasDeletedArrival()) ||
		values == nil && len(r.Strays)+len(r.ListUndeletedTags()) > 0 {
		conflicts = append(conflicts, Conflict{Kind: ConflictDelete})
	}
	for _, column := range table.DroppedColumns {
		if r.WithStrays().hasColumnDropConflict(column) {
			conflicts = append(conflicts, Conflict{ConflictSchema, uint64(column.ID)})
		}
	}
	if values == nil {
		return conflicts
	}
	conflicts = r.appendUpdateConflicts(conflicts, table)
	for position, column := range table.Columns {
		if r.hasImplicitConflict(table, column) {
			conflicts = append(conflicts, Conflict{ConflictUpdate, uint64(column.ID)})
		}
		if (column.MayHoldOtherTypes || column.HasFillConflict) && (r.hasUnfitValue(table, column) || IsUnfitKey(column, values[position])) {
			conflicts = append(conflicts, Conflict{ConflictSchema, uint64(column.ID)})
		} else if values[position].IsNull() && (column.NotNull || column.FailsToGenerateContext(ctx, values)) || column.MayHaveTerms && r.FindTotalOutOfRange(table, column) != nil {
			conflicts = append(conflicts, Conflict{ConflictCheck, uint64(column.ID)})
		}
	}
	for _, check := range table.Checks {
		if !check.IsSatisfiedContext(ctx, values) {
			conflicts = append(conflicts, Conflict{ConflictCheck, uint64(check.ID)})
		}
	}
	return r.appendSeparationConflicts(conflicts, table)
}

func (r *Row) appendUpdateConflicts(conflicts []Conflict, table *schema.Table) []Conflict {
	generation := r.GetGeneration()
	for start, end := 0, 0; start < len(r.Versions); start = end {
		column, isOfPreviousRow := r.Versions[start].Column, r.Versions[start].Generation < generation
		if end = r.findRegisterEnd(start+1, column); end == start+1 && !isOfPreviousRow {
			continue
		}
		if position := table.GetPosition(column); position >= 0 && r.isUpdateConflict(table.Columns[position], r.Versions[start:end]) {
			conflicts = append(conflicts, Conflict{ConflictUpdate, uint64(column)})
		}
	}
	return conflicts
}

// hasImplicitConflict reports whether column has an update conflict that its register alone does not show.
func (r *Row) hasImplicitConflict(table *schema.Table, column *schema.Column) bool {
	if !column.IsStored {
		return (len(r.GetPresence()) > 1 || r.HasKeyVersion()) && hasCompetingValues(column, r.listKeyColumnVersions(table, column))
	}
	implied, _ := r.findImpliedVersion(column)
	return (implied != nil || column.MayHaveTerms && len(r.listDoubts(table, column)) > 0) && !r.isUpdateConflict(column, r.GetRegister(column.ID))
}

// isUpdateConflict reports whether register, of a shown row, has a value that competes with the shown one.
func (r *Row) isUpdateConflict(column *schema.Column, register []Version) bool {
	return len(register) > 0 && register[0].Generation < r.GetGeneration() || hasCompetingValues(column, register)
}

// hasCompetingValues reports whether the versions of a register conflict with each other.
func hasCompetingValues(column *schema.Column, register []Version) bool {
	if len(register) < 2 {
		return false
	}
	shown := &register[0]
	if column.Policy == schema.PolicyMax {
		shown = findGreatest(column, selectGeneration(register, shown.Generation))
	}
	for index := range register {
		if &register[index] != shown && register[index].competesWith(column, shown) {
			return true
		}
	}
	return false
}

func (r *Row) hasDeleteConflict(table *schema.Table) bool {
	presence, isDeleted := r.GetPresence(), r.IsDeleted()
	for index := range presence {
		// A deleted row with a live version, or a shown row with a pending deletion.
		if presence[index].IsDeletion() != isDeleted && !presence[index].isEffectiveDeletion() {
			return true
		}
	}
	return len(presence) > 1 && (r.HasCompetingMoves() || r.HasDisplacedAffirmation()) || isDeleted && slices.ContainsFunc(r.Versions[len(presence):], func(version Version) bool {
		return table.GetPosition(version.Column.GetOwner()) >= 0 && (version.Priority != commit.Pending || !version.Column.IsTermRegister()) ||
			version.Column == commit.KeyColumn
	})
}
