package merge

import (
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// Equal key updates of formats 2 and 3 give one row several arrivals, which have no tags. A later key version names those that its
// author saw, so that it competes with the others as with any concurrent key update.

// seenArrivalSubject holds a hash of the origin of such an arrival.
const seenArrivalSubject = math.MaxUint32 - 20

func (v *Version) newSeenArrivalMark() commit.Mark {
	return commit.Mark{Subject: seenArrivalSubject, Identity: hashNonzero(causal.AppendDot(nil, v.GetOrigin()))}
}

// addSeenArrivals returns marks, of a new key version, with a mark for each arrival of the row.
func (r *Row) addSeenArrivals(marks commit.Marks) commit.Marks {
	if !r.HasPreviousKey() {
		return marks
	}
	added := ReferenceMarks(marks.GetList()).ReplaceSubject(seenArrivalSubject)
	for _, presence := range r.GetPresence() {
		if presence.isKeyWrite() && presence.isArrival() {
			added = added.addMarks(presence.newSeenArrivalMark())
		}
	}
	return commit.NewMarks(added)
}

// isUnseenArrival reports whether v, a live version, is an arrival that no version of keys names. Those of format 4 name none, and cover all.
func (v *Version) isUnseenArrival(keys []Version) bool {
	return v.isArrival() && slices.ContainsFunc(keys, func(key Version) bool { return key.hasSubject(seenArrivalSubject) }) &&
		!slices.ContainsFunc(keys, func(key Version) bool { return slices.Contains(key.getMarks(), v.newSeenArrivalMark()) })
}

// markMergedArrivals follows a branch's change of the selected row. A merge of format 3 gave the branch's arrival another origin on the node, which
// the branch's key versions cannot name, so this adds the arrivals of the branch's own merges.
func (p *Planner) markMergedArrivals(state *BranchState) {
	keys := p.row.GetRegister(commit.KeyColumn)
	for index := range keys {
		if key := &keys[index]; key.isDrafted() && key.hasSubject(seenArrivalSubject) {
			for _, presence := range p.before.GetPresence() {
				if presence.isKeyWrite() && presence.isArrival() && state.MergeCommits[presence.GetOrigin()] {
					key.Marks = commit.NewMarks(slices.Clone(key.getMarks()).addMarks(presence.newSeenArrivalMark()))
				}
			}
		}
	}
}
