package merge

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file holds what reverts and merges do to the terms of a cell. visitCells omits terms, and their priority does not affect a total.
// A pending term opens no delete conflict: it only undoes another that the deletion had not seen.

// hasOtherTerms reports whether the selected row had other updates in effect, before the step, than those of expected.
func (p *Planner) hasOtherTerms(expected *Row) bool {
	return slices.ContainsFunc(listTermColumns(p.table), func(column *schema.Column) bool {
		actualSum, expectedSum := decodeTerms(p.before.GetTerms(column)).computeSum(), decodeTerms(expected.GetTerms(column)).computeSum()
		return column.Drop == nil && (actualSum.updateCount != expectedSum.updateCount || actualSum.amount.Subtract(expectedSum.amount).GetSign() != 0)
	})
}

// removeTerms follows a deletion of the selected row by an author who saw expected. The terms that the plan has written become last values.
func (p *Planner) removeTerms(column *schema.Column, expected termList) {
	for _, t := range p.readTerms(column) {
		if t.version.isDrafted() {
			p.AddLastValue(*t.version)
		}
	}
	p.supersede(func(version *Version) bool {
		return version.Column == column.ID.GetTermRegister() && (p.before.IsShown() || version.isDrafted() || expected.includesVersion(version))
	})
}

// revertTerms follows the rest of the revert of target in the selected row.
func (p *Planner) revertTerms(target *rowEffect) error {
	for _, column := range listTermColumns(p.table) {
		written, superseded := decodeTerms(target.Written.GetTerms(column)), target.Superseded.GetTerms(column)
		changed, returnsTerms := slices.Clone(written), target.isReturned && (p.row.IsShown() || target.Superseded.findLiveVersion() != nil)
		// Another commit can return the last values of target with the row, so the revert inverts them even if the row stays deleted.
		staysDeleted := !returnsTerms && !p.row.IsShown() && !slices.Contains(p.row.ListDeletions(), target.Dot)
		if target.Kind == commit.KindRevert && target.Written.IsDeleted() {
			last := filterGeneration(p.getTimeline().readLastValues(target.Dot), p.generation)
			changed = decodeTerms(slices.Concat(target.Written.GetTerms(column), last.GetTerms(column)))
		}
		merged := p.readMergedLastTerms(column, target)
		changed = changed.selectTerms(func(t *term) bool { return merged.findState(t) == nil })
		changed = slices.DeleteFunc(append(changed, merged...), func(t *term) bool { return t.updateCount == 0 || !target.wroteFirst(t.version) })
		slices.SortFunc(changed, compareTermIdentities)
		if slices.ContainsFunc(changed, p.mayLackRevisions) {
			return ErrContentCollected
		} else if returnsTerms {
			p.returnTerms(column, slices.Concat(superseded, p.listRemovedTerms(column)))
		} else if target.Written.findLiveVersion() == nil {
			withdrawn := slices.DeleteFunc(slices.Clone(written), func(t *term) bool {
				return t.kind != termAcceptance && (target.wroteFirst(t.version) || p.row.IsShown() && target.Kind != commit.KindResolution)
			})
			p.supersede(func(version *Version) bool {
				return version.Column == column.ID.GetTermRegister() && version.Dot == target.Dot && withdrawn.includesVersion(version)
			})
		}
		for _, t := range merged { // the deletion that holds them is undone
			if !p.readTerms(column).includesTerm(t) {
				p.rewrite(*t.version, p.getMergedTermPriority())
			}
		}
		group, inverted := changed.computeGroup(), changed.omitInnerReverts()
		if p.proposeUndoneTotal(column, changed, target) {
			inverted = nil
		}
		for _, t := range slices.Backward(inverted) {
			priority := commit.Derived
			isLastValue := staysDeleted && !written.includesTerm(t)
			if prior := decodeTerms(superseded).findState(t); t.kind == termRevert && p.row.IsDeleted() && (prior == nil || prior.version.Priority == commit.Pending) &&
				(isLastValue || p.row.findVersion(t.version.GetReference()) >= 0 && t.version.Priority != commit.Pending) {
				priority = commit.Pending
			} else if slices.Contains(merged, t) {
				priority = p.getMergedTermPriority()
			}
			p.invertChange(column, t, group, changed.markInnerReverts(t), priority)
		}
		if target.isDeleted {
			p.removeTerms(column, written)
		}
		held := p.readTerms(column)
		returned := slices.DeleteFunc(decodeTerms(superseded), func(t *term) bool {
			return changed.includesTerm(t) || changed.mayHaveFolded(t) || held.mayHaveFolded(t)
		})
		for _, t := range returned {
			if t.version.Priority == commit.Pending && p.row.IsDeleted() && held.findState(t) == nil {
				p.rewrite(*t.version, commit.Pending)
			}
		}
		p.copyTerms(column, returned)
		p.writeOrphanedLastTerms(column, target)
		p.recordResults(column, func(version *Version) bool { return version.Origin.IsZero() })
	}
	return nil
}

// writeOrphanedLastTerms writes the last values of the deletions that this step has undone besides that of target, if another one remains.
// A tombstone has only the last values of its own deletions. Of a stored deletion, only the states of reverts are written.
func (p *Planner) writeOrphanedLastTerms(column *schema.Column, target *rowEffect) {
	if !p.row.IsDeleted() || slices.ContainsFunc(p.row.GetPresence(), func(version Version) bool { return version.isDrafted() && version.isEffectiveDeletion() }) {
		return
	}
	orphaned := p.listDraftedLastTerms(column)
	for _, deletion := range p.before.ListDeletions() {
		if deletion != target.Dot && !slices.Contains(p.row.ListDeletions(), deletion) {
			last := filterGeneration(p.getTimeline().readLastValues(deletion), p.generation)
			orphaned = append(orphaned, last.GetTerms(column)...)
		}
	}
	for _, t := range decodeTerms(orphaned) {
		if (t.version.isDrafted() || t.kind == termRevert) && !p.readTerms(column).includesTerm(t) {
			p.rewrite(*t.version, commit.Pending)
		}
	}
}

// mayLackRevisions reports whether a deletion whose record is collected can have removed a revert of changed, which would outrank a new one
// once another node returns the row. A deletion that had not seen an update had not seen its reverts either.
func (p *Planner) mayLackRevisions(changed *term) bool {
	isUnseen := changed.kind == termUpdate && p.stored.findVersion(changed.version.GetReference()) >= 0
	return p.stored.IsDeleted() && !isUnseen && !p.getTimeline().GetRowTombstone(p.table, p.generation).IsComplete
}

// readMergedLastTerms returns the terms among the last values of target, if that is a merge, each with what it added to the node's terms.
// Another commit can return them with the row, so the revert cancels them instead of omitting them.
func (p *Planner) readMergedLastTerms(column *schema.Column, target *rowEffect) termList {
	if target.Kind != commit.KindMerge || !target.Written.IsDeleted() {
		return nil
	}
	timeline := p.getTimeline()
	last := filterGeneration(timeline.readLastValues(target.Dot), p.generation)
	merged := decodeTerms(last.GetTerms(column))
	if len(merged) == 0 {
		return nil
	}
	written := decodeTerms(target.Written.GetTerms(column))
	for index, t := range merged {
		if written.includesTerm(t) { // the branch has changed the term again after its deletion
			merged[index] = written.findState(t)
		}
	}
	earlier, _ := timeline.loadValues(slices.DeleteFunc(timeline.listVersions(), func(version Version) bool {
		return version.Column != column.ID.GetTermRegister() || version.Generation != p.generation || version.Clock >= target.Clock
	}))
	for _, record := range timeline.records {
		if record.By.Clock < target.Clock && slices.ContainsFunc(record.Versions, func(version Version) bool { return version.IsLastValue() }) {
			removed := filterGeneration(timeline.readLastValues(record.By.Dot), p.generation)
			earlier = append(earlier, removed.GetTerms(column)...)
		}
	}
	known := decodeTerms(earlier)
	for _, t := range merged {
		t.setChangeSince(known, merged)
	}
	return merged
}

// getMergedTermPriority returns the priority at which a term of readMergedLastTerms, or its inverse, opens no delete conflict.
func (p *Planner) getMergedTermPriority() commit.Priority {
	if p.row.IsDeleted() {
		return commit.Pending
	}
	return commit.Derived
}

// listRemovedTerms returns the terms that the deletions of the selected row have removed, with those of the plan's earlier steps.
func (p *Planner) listRemovedTerms(column *schema.Column) (removed []Version) {
	if p.stored.IsDeleted() {
		tombstone := p.getTimeline().GetRowTombstone(p.table, p.generation)
		removed = slices.Clone(tombstone.Last.GetTerms(column))
	} else if p.stamp.Kind == commit.KindRevert {
		removed = slices.Clone(p.stored.GetTerms(column))
	}
	return append(removed, p.listDraftedLastTerms(column)...)
}

// listDraftedLastTerms returns the terms of the selected row among the plan's last values.
func (p *Planner) listDraftedLastTerms(column *schema.Column) (removed []Version) {
	for _, last := range p.lastValues {
		if last.Column == column.ID.GetTermRegister() && last.Generation == p.generation {
			removed = append(removed, Version{Column: last.Column, Stamp: p.stamp, Value: last.Value, Annotation: last.Annotation})
		}
	}
	return removed
}

// listKnownTerms returns the terms of the selected row, and those that its deletions have removed.
func (p *Planner) listKnownTerms(column *schema.Column) []Version {
	states := slices.Clone(p.row.GetTerms(column))
	if p.row.IsDeleted() {
		states = append(states, p.listRemovedTerms(column)...)
	}
	return states
}

// computeGroup returns a hash of the updates that one commit added with the terms l, or zero if one term has them all. Two reverts thus share
// their terms only if their targets added the same updates, however epochs divide those.
func (l termList) computeGroup() uint64 {
	updates := slices.DeleteFunc(slices.Clone(l), func(t *term) bool { return t.kind != termUpdate })
	if len(updates) <= 1 {
		return 0
	}
	var encoded []byte
	for _, t := range updates {
		encoded = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(encoded, t.id), t.end), t.updateCount)
	}
	return xxhash.Sum64(encoded)
}

// isInnerRevertOf reports whether t cancels only updates that its commit, a merge or a refresh, has added with update.
func (t *term) isInnerRevertOf(update *term) bool {
	return t.kind == termRevert && t.revision%2 == 1 && update.kind == termUpdate && t.chain == update.chain &&
		t.start >= update.end-update.updateCount && t.end <= update.end && (t.id == update.id || t.end <= update.start)
}

// omitInnerReverts returns the terms that a revert inverts among l, the changes of one commit. An inner revert stays as it is, so that a later
// merge can undo it. So does a term whose added updates one inner revert cancels.
func (l termList) omitInnerReverts() termList {
	return l.selectTerms(func(t *term) bool {
		return !slices.ContainsFunc(l, func(other *term) bool {
			return t.isInnerRevertOf(other) || other.isInnerRevertOf(t) && other.end-other.start == t.updateCount
		})
	})
}

// markInnerReverts returns the marks by which the inverse of changed, one of l, names its inner reverts; see listUndoneInnerReverts.
func (l termList) markInnerReverts(changed *term) ReferenceMarks {
	if changed.kind == termRevert {
		return changed.version.getMarks().SelectSubject(seenStateSubject)
	}
	var inner termList
	for _, t := range l {
		if t.isInnerRevertOf(changed) {
			inner = append(inner, t.withoutRevision())
		}
	}
	return inner.markSeen()
}

// invertChange cancels the updates that the commit of changed has added or put back, or puts back those that it has cancelled.
// If the updates that it added, or put back as a merge, are cancelled already, it repeats that state; see isRedundantRevert.
func (p *Planner) invertChange(column *schema.Column, changed *term, group uint64, marks ReferenceMarks, priority commit.Priority) {
	inverse := *changed
	if changed.kind == termUpdate {
		inverse = term{kind: termRevert, id: changed.id, chain: changed.chain, start: changed.end - changed.updateCount, end: changed.end, amount: changed.difference}
		if inverse.group = group; inverse.start < changed.start {
			inverse.previous = changed.previous
		}
	}
	inverse.termChange = termChange{changed.updateCount, changed.difference.Negate(), changed.result.Subtract(changed.difference)}
	isRedundant := false
	if held := decodeTerms(p.listKnownTerms(column)).findState(&inverse); held != nil && held.revision >= inverse.revision {
		isRedundant = held.revision%2 != inverse.revision%2 // another revert has done so
		addsUpdates := changed.kind == termUpdate || changed.revision%2 == 0 && changed.version.Kind == commit.KindMerge
		if isRedundant && (!addsUpdates || held.version.isDrafted() || !p.row.IsShown()) {
			return
		}
		if inverse.revision = held.revision; isRedundant || held.version.isDrafted() && held.version.Origin.IsZero() && held.updateCount > 0 {
			inverse.updateCount = 0 // a drafted state and this step cancel out
		}
	}
	if !isRedundant {
		inverse.revision++
	}
	version := Version{Column: column.ID.GetTermRegister(), Value: inverse.encode()}
	if changed.kind == termUpdate || changed.isDatedRevert() {
		version.Marks = marks.withClock(changed.version.getWriteClock())
	}
	if p.before.HasTags() {
		version = version.WithTags(p.before.ListTagsOf(changed.version))
	}
	p.supersede(func(held *Version) bool {
		return !isRedundant && held.Column == version.Column && termList{&inverse}.includesVersion(held) && !held.isRedundantRevert()
	})
	p.rewrite(version, priority)
}

// isRedundantRevert reports whether a stored revert or merge wrote v, a term, to cancel updates that another commit had cancelled already.
// Undoing that other commit does not supersede v, so listContradictions finds both.
func (v *Version) isRedundantRevert() bool {
	var t term
	return !v.isDrafted() && (v.isFirstWrite() || v.Kind == commit.KindMerge) && t.decode(v) && t.kind == termRevert && t.revision%2 == 1 && t.updateCount == 0
}

// recordResults gives the cell's total to the drafted terms for which isChanged is true. A stray is no part of that total.
func (p *Planner) recordResults(column *schema.Column, isChanged func(*Version) bool) {
	total, isNumber := p.row.GetTotal(column, new(p.row.findBase(p.table, column))).ToAmount()
	for _, t := range decodeTerms(p.row.GetTerms(column)) {
		if isNumber && p.row.IsShown() && t.version.isDrafted() && isChanged(t.version) && !p.row.isStray(t.version, p.row.GetSeparatedTags()) {
			t.result = total
			t.version.Value = t.encode()
		}
	}
}

// mergeTerms adds to the selected row the unmerged terms of a branch: those that change has written, and those in last, which its deletion removed.
func (p *Planner) mergeTerms(change *branchRow, last *Row) {
	for _, column := range listTermColumns(p.table) {
		added, superseded := decodeTerms(slices.Concat(change.written.GetTerms(column), last.GetTerms(column))), decodeTerms(change.superseded.GetTerms(column))
		if len(added)+len(superseded) == 0 {
			continue
		}
		onBranch := change.After.SelectRow(p.generation).GetTerms(column)
		if len(last.Versions) > 0 {
			removed, _ := change.Timeline.readRemoval(p.generation, func(*Supersession) bool { return true })
			onBranch = slices.Concat(onBranch, removed.GetTerms(column))
		}
		onNode := p.listKnownTerms(column)
		if p.stored.IsDeleted() && !p.row.IsDeleted() { // the merge returns the row
			onNode = append(onNode, p.listRemovedTerms(column)...)
		}
		kept, known := decodeTerms(onBranch), decodeTerms(slices.Concat(onNode, change.Before.SelectRow(p.generation).GetTerms(column)))
		for _, t := range added {
			t.setChangeSince(known, kept)
			t.version.Value = t.encode()
		}
		p.supersedeTerms(column, slices.DeleteFunc(superseded, func(t *term) bool {
			return !kept.mayHaveFolded(t) && (t.kind != termAcceptance || len(change.deletions) > 0)
		}))
		p.copyTerms(column, added.selectTerms(func(t *term) bool { return !change.isNewRevert(t) }))
		for _, t := range added.selectTerms(change.isNewRevert) {
			p.mergeRevert(column, t)
		}
		p.recordResults(column, func(*Version) bool { return true })
	}
}

// returnUnseenTerms follows mergeTerms. If the merge undoes a deletion of the selected row, it adds the removed terms that the branch lacks.
func (p *Planner) returnUnseenTerms() {
	remaining := p.row.ListDeletions()
	if !slices.ContainsFunc(p.stored.ListDeletions(), func(deletion causal.Dot) bool { return !slices.Contains(remaining, deletion) }) {
		return
	}
	for _, column := range listTermColumns(p.table) {
		p.copyTerms(column, slices.DeleteFunc(decodeTerms(p.listRemovedTerms(column)), p.readTerms(column).mayHaveFolded))
	}
}

// isNewRevert reports whether t is a state of a revert that the branch has written first, and that no merge has delivered.
func (c *BranchChange) isNewRevert(t *term) bool {
	origin := t.version.GetOrigin()
	return t.kind == termRevert && c.State.IsPrivate(origin) && c.State.IsUnmerged(origin) && !c.State.Delivered.Covers(origin)
}

// mergeRevert writes t as a sync would: it supersedes only the states that the branch has superseded. The others are concurrent with t,
// whatever their revisions, and listContradictions needs both sides.
func (p *Planner) mergeRevert(column *schema.Column, t *term) {
	p.supersede(func(version *Version) bool {
		return version.Column == column.ID.GetTermRegister() && termList{t}.includesVersion(version) && p.getRelation(version) == relationExpected
	})
	p.rewrite(*t.version, commit.Derived)
}

// setChangeSince sets the termChange of t, one of the terms in kept, to what it adds to known. That includes the terms before it which kept has folded.
func (t *term) setChangeSince(known, kept termList) {
	held := known.findState(t)
	position, sum := t.start, t.prefix
	switch {
	case t.kind == termAcceptance:
		return
	case t.kind == termRevert:
		if t.updateCount = t.end - t.start; t.revision%2 == cmp.Or(held, new(term)).revision%2 || known.includesTerm(t) {
			t.updateCount = 0
		}
		return
	case held != nil:
		position, sum = min(held.end, t.end), held.prefix.Add(held.amount)
	case kept.selectChain(t).findPrevious(t) == nil:
		position, sum = 0, value.Amount{}
		for _, earlier := range known.selectChain(t) {
			if earlier.end <= t.start && earlier.end > position {
				position, sum = earlier.end, earlier.prefix.Add(earlier.amount)
			}
		}
	}
	t.updateCount, t.difference = t.end-position, t.prefix.Add(t.amount).Subtract(sum)
}
