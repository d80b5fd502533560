package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// FindShown returns the version whose value column shows, or nil if it shows its Fill.
func (r *Row) FindShown(table *schema.Table, column *schema.Column) *Version {
	return r.findShownIn(table, column, r.GetRegister(column.ID))
}

func (r *Row) findShownIn(table *schema.Table, column *schema.Column, register []Version) *Version {
	register = selectGeneration(register, r.GetGeneration())
	switch _, showsImplied := r.findImpliedVersion(column); {
	case len(register) == 0 || showsImplied:
		return nil
	case len(register) == 1:
	case column.Policy == schema.PolicyMax:
		return findGreatest(column, register)
	case column.Group != "":
		if split := r.findSplitWrite(column); split != nil {
			return &register[max(0, findWrite(register, split.GetID()))]
		}
	}
	return &register[0]
}

// selectGeneration returns register without the edits of rows that held the key before the given generation.
func selectGeneration(register []Version, generation uint32) []Version {
	for len(register) > 0 && register[len(register)-1].Generation < generation {
		register = register[:len(register)-1]
	}
	return register
}

func findWrite(register []Version, id commit.VersionID) int {
	return slices.IndexFunc(register, func(version Version) bool { return version.GetID() == id })
}

// findSplitWrite returns a version of the highest write that ranks first in one column of the group of column and not in another,
// or nil. A node that has not received the group's comment writes single columns, which can outrank part of a write.
// The group then shows that write whole, because nobody wrote the combination of the highest versions.
func (r *Row) findSplitWrite(column *schema.Column) (split *Version) {
	for _, member := range column.GroupMembers {
		register := r.getCurrentRegister(member)
		if len(register) == 0 || split != nil && compareRanks(&register[0], split) >= 0 ||
			!slices.ContainsFunc(column.GroupMembers, func(other *schema.Column) bool {
				return findWrite(r.getCurrentRegister(other), register[0].GetID()) > 0
			}) {
			continue
		}
		if _, isOutranked := r.findOmittingGroupWrite(member); !isOutranked {
			split = &register[0]
		}
	}
	return split
}

// IsLosing reports whether version competes with what its column shows.
func (r *Row) IsLosing(table *schema.Table, column *schema.Column, version *Version) bool {
	shown := r.FindShown(table, column)
	if shown == nil {
		return r.findVersion(version.GetReference()) >= 0 // a spelling or an implied version is not stored
	}
	return version.competesWith(column, shown)
}

// competesWith reports whether v and other, which column shows or ranks higher, are a conflict. Equal values are one if they belong to
// different rows, or if one was computed from the cell's previous value: two decrements must not count once.
func (v *Version) competesWith(column *schema.Column, other *Version) bool {
	if v.isReserveCopy() && !other.isOutcome() || column.HasUpdateConflicts() && v.isConversionReplacedBy(other) {
		return false
	} else if !column.HasUpdateConflicts() && v.Generation == other.Generation {
		return !HaveSameValue(column, v.Value, other.Value) && (v.isOfOtherRow() != other.isOfOtherRow() || v.isUnsettledByPolicy(column, other))
	}
	return v.Generation != other.Generation || column.MayHaveTerms && v.getSeenAmount().Subtract(other.getSeenAmount()).GetSign() != 0 ||
		!HaveSameValue(column, v.Value, other.Value) || (v.IsComputed || other.IsComputed) && v.GetOrigin() != other.GetOrigin()
}

// isOfOtherRow reports whether v, a column's version, belongs to a branch's row whose merge left the key to the node's row.
func (v *Version) isOfOtherRow() bool {
	return v.Priority == commit.Pending && !v.Marks.IsEmpty() && len(v.getMarks().SelectSubject(ownSubject)) > 0
}
