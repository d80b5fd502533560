package merge

import (
	"encoding/binary"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file holds the doubts that a revert causes: a term commutes with every other write, even where its author would have decided otherwise.

// The causes of an update conflict between a revert and the terms of a cell.
const (
	CauseOtherParent       = "difference_under_other_parent"
	CauseReplacedValue     = "revert_of_replaced_difference"
	CauseContradictedTerms = "revert_and_its_undoing"
)

// maxSeenStateCount bounds the marks of markSeen on one version. Above it, a mark with noIdentity stands for all.
const maxSeenStateCount = 32

// markSeen returns the mark by which a write says that its author had seen t, a guard or a state of a revert.
func (t *term) markSeen() commit.Mark {
	return commit.Mark{Subject: seenStateSubject, Identity: max(1, uint32(doubt{terms: termList{t}}.getFingerprint()))}
}

func (l termList) markSeen() (marks ReferenceMarks) {
	if len(l) > maxSeenStateCount {
		return ReferenceMarks{{Subject: seenStateSubject}}
	}
	for _, t := range l {
		marks = append(marks, t.markSeen())
	}
	return marks
}

func (v *Version) hasSeenState(t *term) bool {
	return slices.Contains(v.getMarks(), t.markSeen()) || slices.Contains(v.getMarks(), commit.Mark{Subject: seenStateSubject})
}

func (l termList) selectTerms(isSelected func(*term) bool) termList {
	return slices.DeleteFunc(slices.Clone(l), func(t *term) bool { return !isSelected(t) })
}

// isGuard reports whether guardTerms wrote t. Its start is the clock of the reverted commit.
func (t *term) isGuard() bool { return t.kind == termAcceptance && t.start > 0 }

// isDatedRevert reports whether t is a revert that has the clock of the reverted update. Format 4 did not record it.
func (t *term) isDatedRevert() bool { return t.kind == termRevert && t.version.hasClockMarks() }

// guardTerms is proposeEarlierValue for the terms of column. Each update after target whose author has not seen the guard is a doubt.
func (p *Planner) guardTerms(column *schema.Column, target *rowEffect) {
	guard := term{kind: termAcceptance, id: binary.BigEndian.Uint64(causal.AppendDot(nil, target.Dot)) + target.Dot.Sequence, start: uint64(target.Clock), end: uint64(target.Clock)}
	version := Version{Column: column.ID.GetTermRegister(), Value: guard.encode()}
	if p.row.HasTags() {
		version = version.WithTags(p.row.GetTags())
	}
	p.rewrite(version, commit.Pending)
}

// listRevertDoubts returns the doubts that the reverts in register cause. terms is its latest states, and base the shown version of the column.
func listRevertDoubts(register []Version, terms termList, base *Version) (doubts []doubt) {
	for _, t := range terms {
		if t.isGuard() {
			for _, update := range terms.selectTerms(func(update *term) bool {
				return update.kind == termUpdate && update.version.getWriteClock() > causal.Clock(t.start) && !update.version.hasSeenState(t)
			}) {
				doubts = append(doubts, doubt{CauseOtherParent, termList{update}})
			}
		}
		if t.isDatedRevert() && base.replacesUpdatesOf(t.version.getWriteClock()) && !base.hasSeenState(t) {
			doubts = append(doubts, doubt{CauseReplacedValue, termList{t}})
		}
		if t.kind == termRevert && t.revision > 1 {
			doubts = append(doubts, listContradictions(register, t)...)
		}
		if t.kind == termRevert && t.revision%2 == 1 && t.version.hasSubject(seenStateSubject) {
			doubts = append(doubts, terms.listUndoneInnerReverts(t)...)
		}
	}
	return doubts
}

// withoutRevision returns a copy of t, a revert, whose mark is equal for all of its states.
func (t *term) withoutRevision() *term {
	copied := *t
	copied.revision = 0
	return &copied
}

// listUndoneInnerReverts returns a doubt for each inner revert of outer that is undone. outer cancels those updates, which its target had not added.
func (l termList) listUndoneInnerReverts(outer *term) (doubts []doubt) {
	for _, t := range l.selectChain(outer) {
		if t.revision%2 == 0 && t.start >= outer.start && t.end <= outer.end && outer.version.hasSeenState(t.withoutRevision()) {
			doubts = append(doubts, doubt{CauseContradictedTerms, termList{t, outer}})
		}
	}
	return doubts
}

// replacesUpdatesOf reports whether a transaction wrote v, a base, over differences, which can include one with the given clock.
func (v *Version) replacesUpdatesOf(clock causal.Clock) bool {
	return (v.Kind == commit.KindWrite && v.isFirstWrite() || v.Kind == commit.KindMerge) && v.Clock > clock && v.hasSubject(seenTermsSubject)
}

// listContradictions returns a doubt if a revert that the author of latest had not seen left its updates in the other state.
func listContradictions(register []Version, latest *term) []doubt {
	var contradicting termList
	for index := range register {
		if other := new(term); other.decode(&register[index]) && compareTermIdentities(other, latest) == 0 && other.revision%2 != latest.revision%2 &&
			(other.version.isFirstWrite() || other.version.Kind == commit.KindMerge) {
			contradicting = append(contradicting, other)
		}
	}
	if len(contradicting) == 0 {
		return nil
	}
	return []doubt{{CauseContradictedTerms, termList{latest, slices.MaxFunc(contradicting, compareTermStates)}}}
}

// markSeenGuards completes write, the next state of the term continued. An open doubt of that term stays.
func (b *writeBuilder) markSeenGuards(column *schema.Column, terms termList, continued *term, write *commit.Write) {
	guards := terms.selectTerms((*term).isGuard)
	if len(guards) > 0 && !slices.ContainsFunc(b.row.listDoubts(b.table, column), func(open doubt) bool {
		return open.cause == CauseOtherParent && compareTermIdentities(open.terms[0], continued) == 0
	}) {
		write.Marks = commit.NewMarks(guards.markSeen())
	}
}

// proposeUndoneTotal applies if a later write has replaced the total of column that included changed, the updates of target. That write stays
// shown, and the total before them is a pending version. It returns false if the revert must cancel them instead.
func (p *Planner) proposeUndoneTotal(column *schema.Column, changed termList, target *rowEffect) bool {
	base := p.row.findBase(p.table, column)
	if len(changed) == 0 || !p.row.IsShown() || !base.replacesUpdatesOf(target.Clock) {
		return false
	}
	proposed := Version{Column: column.ID, Value: encodeTotal(column, changed[0].result.Subtract(changed[0].difference))}
	if p.row.HasTags() {
		proposed = proposed.WithTags(p.row.GetTags())
	}
	p.row.markSeenTerms(column, &proposed.Annotation)
	p.rewrite(proposed, commit.Pending)
	return true
}
