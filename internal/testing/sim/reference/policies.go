package reference

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file holds the policies latest and max.

const cascadeSubject, undoneSubject, replacedSubject = 1<<32 - 32, 1<<32 - 31, 1<<32 - 30

const mergedSubject, rankingTimeSubject = 1<<32 - 24, 1<<32 - 18

// ranksByWriteTime reports whether v is a SQL write that ranks by the wall time in its marks.
func (v Version) ranksByWriteTime() bool {
	return v.Writer.Kind == commit.KindWrite && v.Origin.IsZero() && len(listIdentities(v, rankingTimeSubject)) > 0
}

func (v Version) getOrigin() causal.Dot { return cmp.Or(v.Origin, v.ID.Dot) }

func (v Version) hashOrigin() uint32 { return hashMark(causal.AppendDot(nil, v.getOrigin()), "") }

// getWriteClock returns the clock of the original if v records it, and else that of its commit.
func (v Version) getWriteClock() (clock causal.Clock, isRecorded bool) {
	if halves := listIdentities(v, contentSubject); len(halves) == 2 {
		return causal.Clock(halves[0])<<32 | causal.Clock(halves[1]), true
	}
	return v.Writer.Clock, false
}

func (v Version) isOutcome() bool {
	return v.Writer.Kind == commit.KindResolution && v.Priority == commit.Direct
}

func (v Version) ignoresPolicy() bool {
	return len(listIdentities(v, keyGroupSubject)) > 0 || len(listIdentities(v, contestedSubject)) > 0 && v.Priority == commit.Pending
}

// UndoesWrite reports whether the revert of the write that other repeats wrote v.
func (v Version) UndoesWrite(other Version) bool {
	return slices.Contains(listIdentities(v, undoneSubject), other.hashOrigin())
}

func hasReplaced(later, earlier Version) bool {
	replaced := listIdentities(later, replacedSubject)
	return slices.Contains(replaced, earlier.hashOrigin()) || later.getOrigin() != earlier.getOrigin() && haveCommonTag(replaced, listIdentities(earlier, undoneSubject))
}

func compareValues(column *schema.Column, left, right value.Value) int {
	return slices.Compare(column.Type.AppendKey(nil, column.Type.CoerceForDisplay(left)), column.Type.AppendKey(nil, column.Type.CoerceForDisplay(right)))
}

// findGreatest returns what a column with the policy max shows.
func findGreatest(column *schema.Column, register []Version) *Version {
	highest := register[0]
	candidates := slices.DeleteFunc(slices.Clone(register), func(version Version) bool {
		kind := version.Writer.Kind
		clock, isRecorded := version.getWriteClock()
		isBelowEdit := version.Priority < highest.Priority || version.IsPriorValue && highest.Writer.Kind == commit.KindMerge
		isPrior := kind == commit.KindSchema || kind == commit.KindRevert && isBelowEdit && len(listIdentities(version, greatestSubject)) == 0
		if !isRecorded && (isPrior && isBelowEdit || version.Origin.IsZero()) {
			return isPrior && isBelowEdit
		}
		return slices.ContainsFunc(register, func(other Version) bool {
			otherClock, _ := other.getWriteClock()
			if other.isOutcome() {
				otherClock = other.Writer.Clock
			}
			isLater := otherClock > clock
			if merged := listIdentities(version, mergedSubject); !isRecorded && kind == commit.KindMerge {
				isLater = len(merged) > 0 && slices.Compare(listIdentities(other, mergedSubject), merged) >= 0
			}
			isLater = isLater && other.getOrigin() != version.getOrigin() && !slices.Contains(listIdentities(version, greatestSubject), other.hashOrigin())
			hasLowered := slices.ContainsFunc(listIdentities(other, replacedSubject), func(identity uint32) bool {
				return !slices.Contains(listIdentities(version, replacedSubject), identity)
			})
			return hasReplaced(other, version) || isLater && (isPrior && (other.Writer.Kind != commit.KindMerge || !isPending(other)) || hasLowered)
		})
	})
	if len(candidates) == 0 {
		return &highest
	}
	return new(slices.MaxFunc(candidates, func(left, right Version) int { return compareValues(column, left.Value, right.Value) }))
}

// escapesPolicy reports whether hidden is a conflict although its column has the policy latest or max.
func escapesPolicy(column *schema.Column, hidden, shown Version) bool {
	if column.HasUpdateConflicts() || column.OnUpdate.IsSet() || haveSameValue(column, hidden.Value, shown.Value) {
		return false
	}
	if hidden.UndoesWrite(shown) || hidden.isOutcome() && shown.isOutcome() ||
		len(listIdentities(shown, cascadeSubject)) > 0 || shown.ignoresPolicy() || hidden.ignoresPolicy() {
		return true
	}
	hiddenClock, isRecorded := hidden.getWriteClock()
	shownClock, _ := shown.getWriteClock()
	isUnmarkedPrior := hidden.Writer.Kind == commit.KindRevert && !isRecorded
	if column.Policy == schema.PolicyMax {
		return !isUnmarkedPrior && hidden.Writer.Kind != commit.KindSchema && compareValues(column, hidden.Value, shown.Value) > 0 && !hasReplaced(shown, hidden) ||
			!isUnmarkedPrior && shown.isOutcome() && hasReplaced(hidden, shown)
	}
	isMergeBelowSQL := hidden.Writer.Kind == commit.KindMerge && shown.Writer.Kind == commit.KindWrite && shown.Origin.IsZero()
	return hiddenClock > shownClock && !isMergeBelowSQL && !isUnmarkedPrior
}
