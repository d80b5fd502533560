package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// The policies latest and max decide between concurrent SQL writes. A revert, merge, resolution or repair writes a copy of a value, which is
// concurrent even with the writes that replaced its original, and can rank below older ones. So a copy records the clock of its original, and
// what a write has replaced is recorded where the values do not imply it. A hidden version that these do not account for is a conflict.

// maxReplacedMarkCount bounds the marks of replacedSubject, and of undoneSubject, on one version. The latest are kept.
const maxReplacedMarkCount = 8

// CascadeMark is on a reference that a referential action wrote to a column with the policy latest or max.
var CascadeMark = commit.Mark{Subject: cascadeSubject}

// getWriteClock returns the clock of the write that v repeats. For a copy without marks of rankSubject, that of its own commit is an upper bound.
func (v *Version) getWriteClock() causal.Clock {
	if clock, isMarked := v.readClockMarks(); isMarked {
		return clock
	}
	return v.Clock
}

func (v *Version) hasClockMarks() bool {
	_, isMarked := v.readClockMarks()
	return isMarked
}

// getMergedClock returns the clock of the latest write of a branch that v, of a column with the policy max, repeats or descends from, or zero.
// A node that was restored from a backup can merge that write, or an earlier one, again.
func (v *Version) getMergedClock() causal.Clock {
	clock, _ := v.getMarks().readClock(mergedSubject)
	return clock
}

// isOutcome reports whether a resolution chose v.
func (v *Version) isOutcome() bool {
	return v.Kind == commit.KindResolution && v.Priority == commit.Direct
}

// isLaterThan reports whether the author of v can have seen the original of other. An outcome is as late as its resolution.
func (v *Version) isLaterThan(other *Version) bool {
	clock := v.getWriteClock()
	if v.isOutcome() {
		clock = v.Clock
	}
	return clock > other.getWriteClock() && v.GetOrigin() != other.GetOrigin()
}

func (v *Version) hasSubject(subject uint32) bool {
	return slices.ContainsFunc(v.getMarks(), func(mark commit.Mark) bool { return mark.Subject == subject })
}

func (v *Version) markOrigin(subject uint32) commit.Mark {
	return commit.Mark{Subject: subject, Identity: getCommitMark(v.GetOrigin()).Identity}
}

// namesOrigin reports whether v has the mark with subject of the origin of other.
func (v *Version) namesOrigin(subject uint32, other *Version) bool {
	return v.hasSubject(subject) && slices.Contains(v.getMarks(), other.markOrigin(subject))
}

// hasReplaced reports whether the marks prove that v descends from the original of other: it replaced that, or a write that other undoes.
func (v *Version) hasReplaced(other *Version) bool {
	return v.namesOrigin(replacedSubject, other) || v.GetOrigin() != other.GetOrigin() && slices.ContainsFunc(other.getMarks(), func(mark commit.Mark) bool {
		return mark.Subject == undoneSubject && slices.Contains(v.getMarks(), commit.Mark{Subject: replacedSubject, Identity: mark.Identity})
	})
}

// mayHaveLoweredSince reports whether v has a mark of replacedSubject that other lacks. A mark that both have inherited is older than other.
func (v *Version) mayHaveLoweredSince(other *Version) bool {
	return slices.ContainsFunc(v.getMarks(), func(mark commit.Mark) bool {
		return mark.Subject == replacedSubject && !slices.Contains(other.getMarks(), mark)
	})
}

func isPolicyMark(mark commit.Mark) bool {
	return mark.Subject == rankSubject || mark.Subject == rankingTimeSubject || mark.Subject == replacedSubject || mark.Subject == undoneSubject || mark.Subject == mergedSubject
}

// withLatestMarks returns m with added, which have subject, before its other marks of that subject.
func (m ReferenceMarks) withLatestMarks(subject uint32, added ReferenceMarks) commit.Marks {
	latest := ReferenceMarks(nil).addMarks(added...).addMarks(m.SelectSubject(subject)...)
	return commit.NewMarks(m.ReplaceSubject(subject, latest[:min(len(latest), maxReplacedMarkCount)]...))
}

// compareValues orders two versions by their values in the current type of column.
func compareValues(column *schema.Column, left, right *Version) int {
	return bytes.Compare(column.Type.AppendKey(nil, coerce(column, left.Value)), column.Type.AppendKey(nil, coerce(column, right.Value)))
}

// findGreatest returns the highest of the versions that have the greatest value in the column's current type. It skips the copies for which
// mayBeReplaced is true, and the value of another row.
func findGreatest(column *schema.Column, register []Version) (greatest *Version) {
	var greatestKey []byte
	for index := range register {
		if register[index].isOfOtherRow() != register[0].isOfOtherRow() || register[index].mayBeReplaced(register) {
			continue
		}
		if key := column.Type.AppendKey(nil, coerce(column, register[index].Value)); greatest == nil || bytes.Compare(key, greatestKey) > 0 {
			greatest, greatestKey = &register[index], key
		}
	}
	return cmp.Or(greatest, &register[0])
}

// mayBeReplaced reports whether v, of a column that merges by maximum, is a copy that yields to a later write in register. A value that the revert of an
// update or a retype wrote below an edit yields to any. Every other copy yields only to a write that can have lowered the cell since its original.
// The first merge of a write yields only if that write also descends from a merged one which is no older.
func (v *Version) mayBeReplaced(register []Version) bool {
	isBelowEdit := v.Priority < register[0].Priority || v.IsPriorValue && register[0].Kind == commit.KindMerge
	yieldsToAny := v.Kind == commit.KindRevert && isBelowEdit && !v.isRestoredGreatest() || v.Kind == commit.KindSchema
	switch {
	case v.hasClockMarks():
	case yieldsToAny && isBelowEdit:
		return true
	case v.Origin.IsZero():
		return false
	}
	isFirstMerge := v.Kind == commit.KindMerge && !v.hasClockMarks()
	return slices.ContainsFunc(register, func(other Version) bool {
		isLosingMerge := other.Kind == commit.KindMerge && other.Priority == commit.Pending // the edit to which it lost decides
		isLater := other.isLaterThan(v)
		if isFirstMerge {
			isLater = v.getMergedClock() != 0 && other.getMergedClock() >= v.getMergedClock() && v.GetOrigin() != other.GetOrigin()
		}
		return other.hasReplaced(v) || isLater && !v.namesOrigin(greatestSubject, &other) &&
			(yieldsToAny && !isLosingMerge || other.mayHaveLoweredSince(v))
	})
}

// isUnsettledByPolicy reports whether hiding v behind shown, which has another value, can lose a write that the policy of column would keep.
// The time of a row's last update is no edit of its own.
func (v *Version) isUnsettledByPolicy(column *schema.Column, shown *Version) bool {
	switch {
	case column.OnUpdate.IsSet():
		return false
	case v.namesOrigin(undoneSubject, shown), v.isOutcome() && shown.isOutcome(), shown.hasSubject(cascadeSubject), v.ignoresPolicy(), shown.ignoresPolicy():
		return true
	case v.Kind == commit.KindRevert && !v.hasClockMarks():
		return false // formats 1 to 4 did not record the age of a prior value, which is nearly always older
	case column.Policy == schema.PolicyMax:
		return v.Kind != commit.KindSchema && compareValues(column, v, shown) > 0 && !shown.hasReplaced(v) || shown.isOutcome() && v.hasReplaced(shown)
	case v.Kind == commit.KindMerge && shown.isOwnWrite():
		return false
	}
	return v.getWriteClock() > shown.getWriteClock()
}

func (v *Version) ignoresPolicy() bool {
	return v.hasSubject(keyGroupSubject) || v.hasSubject(contestedSubject) && v.Priority == commit.Pending
}

// markCopy gives version, which the step writes to column with priority, the clock of its original. Under max, the first merge of a branch's write
// has it only as getMergedClock, because a write on a node can have replaced it only after another merge.
func (d *Draft) markCopy(column *schema.Column, version *Version, priority commit.Priority) {
	if column == nil || version.Clock >= draftClock || version.Dot.IsZero() && priority == commit.Direct {
		return
	} else if column.HasUpdateConflicts() && (d.stamp.Kind != commit.KindRevert || !version.IsComputed) { // see isRestoredGreatest
		return
	}
	isMerged := column.Policy == schema.PolicyMax && d.stamp.Kind == commit.KindMerge && d.stored.findVersion(version.GetReference()) < 0
	if isMerged && !column.OnUpdate.IsSet() && version.Kind != commit.KindMerge { // or else a refresh has marked it
		version.Marks = version.getMarks().replaceClock(mergedSubject, version.Clock)
	}
	if !version.hasClockMarks() && (!isMerged || !version.isOwnWrite() && version.Kind != commit.KindMerge) {
		version.Marks = version.getMarks().withClock(version.Clock)
	}
}

// keepSettledOrder returns versions, which are in rank order, with clocks by which their copies do not compete unless they did. A merged write
// can have lost to an older SQL write.
func keepSettledOrder(column *schema.Column, versions []Version) []Version {
	versions = slices.Clone(versions)
	for index, version := range versions {
		if version.isLaterThan(&versions[0]) && !version.competesWith(column, &versions[0]) {
			versions[index].Marks = version.getMarks().withClock(versions[0].getWriteClock())
		}
	}
	return versions
}

// isSettledWrite reports whether v, which the policy of column hides, is written again with the shown version. The copy of a conversion or of an
// unmarked prior value would compete, and the time of a row's last update is no edit of its own.
func (v *Version) isSettledWrite(column *schema.Column) bool {
	return !column.OnUpdate.IsSet() && v.Kind != commit.KindSchema && (v.Kind != commit.KindRevert || v.hasClockMarks())
}

// listSettledValues returns the versions to write again for register, which has the policy max and no conflict: the greatest, and then those
// that it hides, one of which shows if the greatest is reverted.
func listSettledValues(column *schema.Column, register []Version) []Version {
	greatest := *findGreatest(column, register)
	hidden := slices.DeleteFunc(slices.Clone(register), func(version Version) bool {
		return version.GetID() == greatest.GetID() || !version.isSettledWrite(column)
	})
	return keepSettledOrder(column, append([]Version{greatest}, hidden...))
}

// markReplacedValues applies to write, an update of column. Under max, it names the greater values that the update replaces, and those that
// the replaced versions had named. It also names a value that a revert, merged or not, or a resolution wrote, which can have discarded a greater one.
func (b *writeBuilder) markReplacedValues(column *schema.Column, write *commit.Write) {
	if column.Policy != schema.PolicyMax {
		return
	}
	var replaced, hidden, inherited ReferenceMarks
	var mergedClock causal.Clock
	for _, version := range b.row.getCurrentRegister(column) {
		if !slices.Contains(b.operation.Supersedes, version.GetReference()) {
			continue
		}
		inherited, mergedClock = append(inherited, version.getMarks().SelectSubject(replacedSubject)...), max(mergedClock, version.getMergedClock())
		isCopy := (version.Kind == commit.KindRevert || version.Kind == commit.KindResolution || version.hasSubject(undoneSubject)) && !column.OnUpdate.IsSet()
		if isCopy || compareValues(column, &version, &Version{Value: write.Value}) > 0 {
			replaced = append(replaced, version.markOrigin(replacedSubject))
		} else if version.isSettledWrite(column) {
			hidden = append(hidden, version.markOrigin(replacedSubject))
		}
		if isCopy { // the discarded value can already name the origin; see mayHaveLoweredSince
			replaced = append(replaced, commit.Mark{Subject: replacedSubject, Identity: getCommitMark(version.Dot).Identity})
		}
	}
	if len(replaced) > 0 { // a revert writes the hidden values again with the greatest; see listSettledValues
		inherited = append(inherited, hidden...)
	}
	if len(replaced)+len(inherited) > 0 {
		write.Marks = ReferenceMarks(write.Marks.GetList()).withLatestMarks(replacedSubject, append(replaced, inherited...))
	}
	if mergedClock != 0 {
		write.Marks = ReferenceMarks(write.Marks.GetList()).replaceClock(mergedSubject, mergedClock)
	}
}

// MayExposeSettledVersion reports whether the change of column to changed can show, without a conflict, a version that its policy has hidden.
func MayExposeSettledVersion(column, changed *schema.Column) bool {
	return !column.HasUpdateConflicts() && !changed.HasUpdateConflicts() &&
		(column.Policy != changed.Policy || column.Policy == schema.PolicyMax && !column.Type.Equals(changed.Type))
}

// exposesSettledVersion is MayExposeSettledVersion for the versions of the row. Under max, a version that does not fit is exposed by its conflict.
func (r *Row) exposesSettledVersion(table *schema.Table, column, changed *schema.Column) bool {
	if !MayExposeSettledVersion(column, changed) || len(r.getCurrentRegister(column)) < 2 {
		return false
	}
	shown, exposed := r.FindShown(table, column), r.FindShown(table, changed)
	isUnfitSettled := func(version Version) bool {
		return version.GetID() != shown.GetID() && isUnfit(changed, version.Value) && !version.competesWith(column, shown)
	}
	return !HaveSameValue(column, exposed.Value, shown.Value) && !exposed.competesWith(column, shown) ||
		changed.Policy == schema.PolicyMax && slices.ContainsFunc(r.getCurrentRegister(column), isUnfitSettled)
}
