package merge

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file holds the rules for reverts and merges in a column with the policy max or latest; see policy.go.

// isOlderWrite reports whether version, of a column with the policy latest, loses to written. A merge displaces no SQL write.
// Two writes to which keepSettledOrder has given one clock keep the order of their priorities.
func (p *Planner) isOlderWrite(version, written *Version) bool {
	isSettledAbove := version.Priority > written.Priority && version.getWriteClock() == written.getWriteClock() && version.GetOrigin() != written.GetOrigin()
	return version.isOfOtherRow() || !version.isLaterThan(written) && !isSettledAbove &&
		(p.stamp.Kind != commit.KindMerge && written.Kind != commit.KindMerge || version.Priority != commit.Direct)
}

// isHiddenByPrior reports whether prior would hide version without the reverted write, although the policy prefers version. They were in a conflict, version
// is a merged write that had lost to prior, or the reverted commit has itself shown version by removing prior.
func (p *Planner) isHiddenByPrior(column *schema.Column, version, prior *Version) bool {
	if p.stamp.Kind != commit.KindRevert || !p.before.IsShown() || prior.isDrafted() || compareVersions(version, prior) < 0 {
		return false
	}
	shown, isLatest := &p.before.GetRegister(column.ID)[0], column.Policy == schema.PolicyLatest
	// A pending version that is newer than the reverted write can have replaced prior without superseding it.
	wasInConflict := p.isExpected(shown) && version.competesWith(column, prior) && (version.Priority != commit.Pending || isLatest && version.Clock < shown.Clock)
	hadLostToPrior := isLatest && p.isExpected(shown) && version.Kind == commit.KindMerge && version.Clock < shown.Clock
	if !wasInConflict && !hadLostToPrior && (!isLatest || p.getRelation(version) != relationKnown) {
		return false
	}
	return p.isShownAbove(column, prior, version)
}

// isShownAbove reports whether only the reverted commit has superseded prior, and column would show that beside version, which ranks lower.
func (p *Planner) isShownAbove(column *schema.Column, prior, version *Version) bool {
	return p.countSupersessions(prior) <= 1 && isPreferred(column, prior, version)
}

// wasInConflictWith reports whether prior, which only the reverted deletion has superseded, would hide version in a conflict.
func (p *Planner) wasInConflictWith(column *schema.Column, version, prior *Version) bool {
	return compareVersions(version, prior) > 0 && version.competesWith(column, prior) && p.isShownAbove(column, prior, version)
}

// isPreferred reports whether column shows higher beside lower, which ranks below it.
func isPreferred(column *schema.Column, higher, lower *Version) bool {
	return column.Policy != schema.PolicyMax || findGreatest(column, []Version{*higher, *lower}).GetID() == higher.GetID()
}

// demoteVersions makes pending the versions of column, which merges by maximum, that isLoser selects. A copy yields to a prior value only from below it.
func (p *Planner) demoteVersions(column *schema.Column, isLoser func(Version) bool) {
	for _, loser := range p.removeHighest(column, len(p.getCell(column)), isLoser) {
		p.rewrite(loser, commit.Pending)
	}
}

// countSupersessions returns the number of retained commits that superseded version.
func (p *Planner) countSupersessions(version *Version) (supersessionCount int) {
	for _, record := range p.getTimeline().records {
		if slices.ContainsFunc(record.Versions, func(other Version) bool { return other.GetReference() == version.GetReference() }) {
			supersessionCount++
		}
	}
	return supersessionCount
}

// markUndoneWrites supersedes the expected versions of column, and returns the result of skipRevertedValues for prior. Its marks name what target
// first wrote there, and the writes that the superseded versions had undone.
func (p *Planner) markUndoneWrites(column *schema.Column, prior []Version, target *rowEffect) []Version {
	var undone ReferenceMarks
	for _, written := range target.Written.GetRegister(column.ID) {
		if target.wroteFirst(&written) {
			undone = append(undone, written.markOrigin(undoneSubject))
		}
	}
	for _, version := range p.getCell(column) {
		if len(undone) > 0 && p.isExpected(&version) {
			undone = append(undone, version.getMarks().SelectSubject(undoneSubject)...)
		}
	}
	p.supersedeExpected(column.ID)
	if len(undone) > 0 { // or else target can be the revert that undid prior
		prior = p.skipRevertedValues(column, prior)
	}
	prior = slices.Clone(prior)
	for index := range prior {
		prior[index].Marks = prior[index].getMarks().withLatestMarks(undoneSubject, undone)
	}
	return prior
}

// skipRevertedValues returns the versions to put back in place of prior. If the commit that wrote one was reverted while a
// later edit hid it, that revert left its own prior value as a pending version, which now takes effect.
func (p *Planner) skipRevertedValues(column *schema.Column, prior []Version) []Version {
	register := p.getCell(column)
	if column.HasUpdateConflicts() || !slices.ContainsFunc(prior, func(version Version) bool {
		return slices.ContainsFunc(register, func(other Version) bool { return p.undoesWrite(&other, &version) })
	}) {
		return prior
	}
	for range register { // each version replaces one of prior at most once
		var remaining []Version
		for _, version := range prior {
			replacements := slices.DeleteFunc(slices.Clone(register), func(other Version) bool { return !p.undoesWrite(&other, &version) })
			if len(replacements) == 0 {
				replacements = []Version{version}
			}
			remaining = append(remaining, slices.DeleteFunc(replacements, func(other Version) bool { return findWrite(remaining, other.GetID()) >= 0 })...)
		}
		prior = remaining
	}
	if column.Policy == schema.PolicyLatest {
		prior = slices.SortedStableFunc(slices.Values(prior), func(left, right Version) int { return cmp.Compare(right.getWriteClock(), left.getWriteClock()) })
	}
	return prior
}

// reinstateUndoneWrites applies if target, a revert or its merge, superseded nothing in column because later edits had replaced the writes that
// it undid. It returns those writes, and supersedes each value that skipRevertedValues has shown in place of one since.
func (p *Planner) reinstateUndoneWrites(column *schema.Column, target *rowEffect) (undone []Version) {
	if target.Kind != commit.KindRevert && target.Kind != commit.KindMerge || len(target.Written.GetPresence()) > 0 {
		return nil
	}
	// If the row is deleted and still has the version of target, withdrawing that undoes it. A reinstated write would keep the delete conflict open.
	if register := p.getCell(column); p.row.IsDeleted() && slices.ContainsFunc(register, func(version Version) bool { return p.isExpected(&version) }) &&
		(column.OnUpdate.IsSet() || !slices.ContainsFunc(register, func(version Version) bool { return !p.isExpected(&version) })) {
		return nil
	}
	timeline := p.getTimeline()
	for _, written := range target.Written.GetRegister(column.ID) {
		// Of the writes that written names, target undid the latest. If it undid the others too, that one had replaced them.
		var latest *Version
		for index := 0; index < len(timeline.records) && written.hasSubject(undoneSubject); index++ {
			superseded, _ := timeline.readSuperseded(timeline.records[index].By.Dot)
			for _, version := range selectGeneration(superseded.GetRegister(column.ID), p.generation) {
				if written.namesOrigin(undoneSubject, &version) && version.Generation == p.generation && (latest == nil || version.isLaterThan(latest)) &&
					!p.inheritsUndoneMark(&written, &version) {
					latest = &version
				}
			}
		}
		if latest != nil && !hasOrigin(undone, latest.GetOrigin()) {
			latest.Priority = commit.Pending // it had been replaced, so it hid no remaining version
			undone = append(undone, *latest)
		}
	}
	p.removeHighest(column, len(p.getCell(column)), func(version Version) bool {
		return version.Priority == commit.Derived && slices.ContainsFunc(undone, func(write Version) bool { return version.namesOrigin(undoneSubject, &write) })
	})
	return undone
}

// inheritsUndoneMark reports whether an earlier copy of written, which another commit superseded, already named write as undone.
func (p *Planner) inheritsUndoneMark(written, write *Version) bool {
	timeline := p.getTimeline()
	return slices.ContainsFunc(timeline.records, func(record Supersession) bool {
		superseded, _ := timeline.readSuperseded(record.By.Dot)
		return record.By.Clock < written.Clock && slices.ContainsFunc(superseded.GetRegister(written.Column), func(earlier Version) bool {
			return earlier.GetOrigin() == written.GetOrigin() && earlier.namesOrigin(undoneSubject, write)
		})
	})
}

// undoesWrite reports whether the revert of the write that written repeats has put version back. Formats 1 to 4 did not mark that. A revert can
// have written that write again by undoing the other, and so can a resolution, so the two then stay in a conflict.
func (p *Planner) undoesWrite(version, written *Version) bool {
	if (written.Kind == commit.KindRevert || written.Kind == commit.KindResolution) && !written.isDrafted() && written.hasClockMarks() {
		return false
	} else if version.hasClockMarks() || version.Kind != commit.KindRevert || version.Priority != commit.Pending || version.isRestoredGreatest() {
		return version.namesOrigin(undoneSubject, written)
	}
	replaced, _ := p.getTimeline().readSuperseded(written.GetOrigin())
	return hasOrigin(replaced.GetRegister(version.Column), version.GetOrigin())
}

// writeAmongConcurrentValues is writeAboveLosers for a column that merges by maximum, whose versions all stay candidates. If priority is derived, those had
// lost to the replaced write, and so are no later edits to which a prior value yields.
func (p *Planner) writeAmongConcurrentValues(column *schema.Column, values []Version, priority commit.Priority) {
	if priority == commit.Derived {
		p.demoteVersions(column, func(version Version) bool { return p.isHiddenByPrior(column, &version, &values[0]) })
	}
	var marks ReferenceMarks
	if priority == commit.Derived && slices.ContainsFunc(p.getCell(column), func(version Version) bool { return version.Priority != commit.Pending }) {
		marks = append(marks, commit.Mark{Subject: greatestSubject})
	}
	shown := &values[0]
	if !hasCompetingValues(column, values) {
		shown = findGreatest(column, values)
	}
	for _, other := range p.getCell(column) {
		if p.stamp.Kind == commit.KindRevert && len(marks) <= maxReplacedMarkCount && other.isLaterThan(shown) && p.competesByValue(shown, &other) {
			marks = marks.addMarks(other.markOrigin(greatestSubject))
		}
	}
	// A branch's revert can repeat a value that the node has withdrawn, and no mark of a later edit names that.
	isContested := p.stamp.Kind == commit.KindMerge && shown.hasClockMarks() && slices.ContainsFunc(p.getCell(column), func(other Version) bool {
		return other.isOwnWrite() && compareValues(column, shown, &other) > 0 && !other.hasReplaced(shown) && p.mayFollowWithdrawal(&other, shown)
	})
	p.writeValues(column, values, priority)
	for index, version := range p.getCell(column) {
		if isContested && version.Dot == p.stamp.Dot && version.isCopyOf(shown) {
			p.getCell(column)[index].Marks = commit.NewMarks(version.getMarks().addMarks(commit.Mark{Subject: contestedSubject}))
		}
		if len(marks) > 0 && version.Dot == p.stamp.Dot && version.Priority == priority && p.stamp.Kind == commit.KindRevert &&
			(priority == commit.Derived || version.isCopyOf(shown)) {
			p.getCell(column)[index].Marks = commit.NewMarks(version.getMarks().addMarks(marks...))
		}
	}
}

// keepOutcomesShown follows the rest of the revert of target in the selected row. Under max, an outcome is as late as its resolution, but its
// copy only as late as its origin. Each greater value that had yielded to an outcome which the step has put back gets a clock before that copy.
func (p *Planner) keepOutcomesShown(target *rowEffect) {
	for _, outcome := range target.Superseded.Versions {
		if !outcome.isOutcome() {
			continue
		}
		column := FindColumn(p.table, outcome.Column)
		if column == nil || column.Policy != schema.PolicyMax {
			continue
		}
		index := slices.IndexFunc(p.getCell(column), func(version Version) bool { return version.Dot == p.stamp.Dot && version.isCopyOf(&outcome) })
		if index < 0 {
			continue
		}
		restored := p.getCell(column)[index]
		hidden := slices.DeleteFunc(slices.Concat(p.before.GetRegister(column.ID), target.Superseded.GetRegister(column.ID)), func(version Version) bool {
			return !version.yieldsTo(&outcome) || p.before.IsShown() && !p.hadLost(column, &version)
		})
		for _, exposed := range p.removeHighest(column, len(p.getCell(column)), func(version Version) bool {
			return compareValues(column, &version, &restored) > 0 && !version.yieldsTo(&restored) &&
				slices.ContainsFunc(hidden, func(original Version) bool { return version.isCopyOf(&original) })
		}) {
			exposed.IsComputed, exposed.Marks = false, exposed.getMarks().ReplaceSubject(greatestSubject).withClock(min(exposed.getWriteClock(), restored.getWriteClock()-1))
			p.rewrite(exposed, commit.Pending)
		}
	}
}

// yieldsTo is mayBeReplaced for a register of v and other.
func (v *Version) yieldsTo(other *Version) bool {
	register := []Version{*v, *other}
	sortVersions(register)
	return v.mayBeReplaced(register)
}

// findSeenCommits records the writers of the row's other versions that target had seen, in the columns with the policy max where it superseded one.
func (p *Planner) findSeenCommits(target *rowEffect) error {
	p.seenCommits = p.seenCommits[:0]
	for _, version := range p.before.Versions {
		if version.Clock >= target.Clock || target.IsKnownAncestor == nil || !isColumn(version.Column) || len(target.Superseded.GetRegister(version.Column)) == 0 {
			continue
		} else if column := FindColumn(p.table, version.Column); column == nil || column.Policy != schema.PolicyMax {
			continue
		}
		if isSeen, err := target.IsKnownAncestor(version.Dot, target.Dot); err != nil {
			return err
		} else if isSeen {
			p.seenCommits = append(p.seenCommits, version.Dot)
		}
	}
	return nil
}

// competesByValue reports whether prior would be shown beside other, a later write, without the reverted commit, provided that it is greater.
func (p *Planner) competesByValue(prior, other *Version) bool {
	return !prior.yieldsTo(other) && (slices.Contains(p.seenCommits, other.Dot) || !p.mayDescendFrom(other, prior))
}

// mayDescendFrom reports whether version can have replaced the original of prior, directly or not. It has not if the row's history leads from it only
// to older versions, or if it is a merge that left prior in place before the reverted commit, which alone superseded that.
func (p *Planner) mayDescendFrom(version, prior *Version) bool {
	if prior.isDrafted() || prior.Dot.IsZero() {
		return true
	} else if version.Kind == commit.KindMerge && version.Priority == commit.Pending {
		return p.countSupersessions(prior) != 1 || !slices.ContainsFunc(p.before.GetRegister(version.Column), func(reverted Version) bool {
			return p.isExpected(&reverted) && reverted.Clock > version.Clock
		})
	} else if p.mayFollowWithdrawal(version, prior) {
		return true
	}
	timeline, isVisited := p.getTimeline(), map[causal.Dot]bool{}
	for pending := []Version{*version}; len(pending) > 0; pending = pending[1:] {
		next := pending[0]
		if next.GetOrigin() == prior.GetOrigin() {
			return true
		} else if next.Clock < prior.getWriteClock() || isVisited[next.Dot] {
			continue
		}
		isVisited[next.Dot] = true
		superseded, isComplete := timeline.readSuperseded(next.Dot)
		replaced := superseded.GetRegister(next.Column)
		if !isComplete || len(replaced) == 0 {
			return true
		}
		pending = append(pending, replaced...)
	}
	return false
}

// mayFollowWithdrawal reports whether the author of version can have seen the original of prior without replacing it or a descendant. Only
// a SQL write always leaves a version in place of one that it supersedes.
func (p *Planner) mayFollowWithdrawal(version, prior *Version) bool {
	timeline := p.getTimeline()
	return slices.ContainsFunc(timeline.records, func(record Supersession) bool {
		if record.By.Kind == commit.KindWrite || record.By.Clock >= version.Clock {
			return false
		}
		superseded, _ := timeline.readSuperseded(record.By.Dot)
		return hasOrigin(superseded.GetRegister(prior.Column), prior.GetOrigin())
	})
}

// isGreatestToRestore reports whether column merges by maximum, and no edit on this node has replaced prior, its versions
// before the row's removal. The greatest then keeps competing with concurrent edits; see findGreatest.
func (p *Planner) isGreatestToRestore(column *schema.Column, prior []Version) bool {
	if column.Policy != schema.PolicyMax || len(prior) == 0 || hasCompetingValues(column, prior) {
		return false
	}
	greatest, supersessionCount := findGreatest(column, prior), 0
	if len(selectGeneration(p.row.GetRegister(column.ID), p.generation)) > 0 {
		supersessionCount = p.countSupersessions(greatest)
	}
	return supersessionCount <= 1 && (greatest.Kind != commit.KindRevert || greatest.isRestoredGreatest())
}
