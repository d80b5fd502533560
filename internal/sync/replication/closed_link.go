package replication

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
)

// When a link ends, its last commits can be on no other neighbour. What that link delivered after requesting them may depend on
// them, and what other links delivered can depend on that in turn. This file keeps the loss to the segments of closed links.

// reopenDependents makes the requests of closed links that may depend on the abandoned ones miss their commits again, so that
// they move to open links. It reports whether the abandonment must wait for that.
func (m *Machine) reopenDependents(abandoned map[*request]bool) (mustWait bool) {
	firsts := map[causal.Epoch]uint64{}
	for _, pending := range m.requests {
		if pending.relayed == nil && pending.link.isClosed && pending.mayDependOn(firsts) {
			mustWait = pending.reopen() || mustWait || !abandoned[pending] && len(pending.missing) > 0
		}
		if abandoned[pending] {
			for epoch, missing := range pending.missing {
				firsts[epoch] = min(missing.First, cmp.Or(firsts[epoch], missing.First))
			}
		}
	}
	return mustWait
}

// reopen turns the segments that are not being applied into missing commits, and reports whether there were any.
func (r *request) reopen() bool {
	if !slices.ContainsFunc(r.segments, func(segment *pendingSegment) bool { return segment.state != stateApplying }) {
		return false
	}
	if r.missing == nil {
		r.missing = map[causal.Epoch]causal.Range{}
	}
	r.link.machine.dropSegments(r, 0, func(dropped causal.Range) {
		if known, isKnown := r.missing[dropped.Epoch]; isKnown {
			dropped.First, dropped.Last = min(dropped.First, known.First), max(dropped.Last, known.Last)
		}
		r.missing[dropped.Epoch] = dropped
	})
	return true
}
