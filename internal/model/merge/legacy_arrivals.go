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
