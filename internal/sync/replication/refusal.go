package replication

import (
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/disk"
)

// This file confines the cost of an invalid segment to its sender. It finds the segment in a failed Apply, drops only that one
// and its descendants, and keeps their commits out of other batches and out of the swarm when they arrive again.

// refusals is what a machine remembers of failed Applies.
type refusals struct {
	// suspects has the segments of a failed Apply among which the cause is being bisected.
	suspects []*pendingSegment
	// firstRefused has, for each epoch, the first commit of the last refused segment.
	firstRefused map[causal.Epoch]uint64
	// hasRetried means that the last Apply retried a refused segment. Other batches then go first.
	hasRetried bool
}

// wasRefused reports whether ranges has a refused commit that this node still lacks, or a later one of its epoch.
func (m *Machine) wasRefused(ranges []causal.Range) bool {
	return len(m.firstRefused) > 0 && slices.ContainsFunc(ranges, func(held causal.Range) bool {
		first := m.firstRefused[held.Epoch]
		return first > m.local.GetLast(held.Epoch) && first <= held.Last
	})
}

func (m *Machine) isClaimed(dot causal.Dot) bool {
	return m.requested.Covers(dot) || m.graph.Covers(dot)
}

func (m *Machine) holdsAll(dots []causal.Dot) bool {
	return !slices.ContainsFunc(dots, func(dot causal.Dot) bool { return !m.local.Covers(dot) })
}

func checkDependencies(segment *pendingSegment, isExpected func(causal.Dot) bool) error {
	for _, dot := range segment.dependencies {
		if !isExpected(dot) {
			return fmt.Errorf("%w: a segment depends on commit %s, which was not announced before it", ErrProtocol, dot)
		}
	}
	return nil
}

// selectIsolated returns the first half of the suspects, or one segment that was refused before, or nil.
func (m *Machine) selectIsolated(isIdle bool) []*pendingSegment {
	m.suspects = slices.DeleteFunc(m.suspects, func(segment *pendingSegment) bool { return !slices.Contains(segment.request.segments, segment) })
	if len(m.suspects) > 0 {
		return slices.Clone(m.suspects[:(len(m.suspects)+1)/2])
	}
	if m.hasRetried = len(m.firstRefused) > 0 && (isIdle || !m.hasRetried); !m.hasRetried {
		return nil
	}
	for _, pending := range m.requests {
		if first := pending.segments[:min(1, len(pending.segments))]; len(first) > 0 &&
			first[0].state == stateDecoded && m.wasRefused(first[0].ranges) && m.holdsAll(first[0].dependencies) {
			return slices.Clone(first)
		}
	}
	m.hasRetried = false
	return nil
}

func (m *Machine) failApply(failed []*pendingSegment, cause error) {
	m.withdrawSegments(failed)
	m.suspects = nil
	if named, isNamed := errors.AsType[*commit.SegmentError](cause); isNamed {
		if index := slices.IndexFunc(failed, func(segment *pendingSegment) bool { return segment.batch.Segment == named.Segment }); index >= 0 {
			failed = failed[index : index+1]
		}
	}
	sender, isDiskFull := failed[0].request.link, errors.Is(cause, disk.ErrFull)
	cause = fmt.Errorf("applying commits from %s: %w", sender.options.Member, cause)
	switch {
	case isDiskFull && !slices.ContainsFunc(failed, func(segment *pendingSegment) bool { return segment.request.link != sender }):
		m.abandonRequests(func(pending *request) bool { return pending.link == sender && pending.order >= failed[0].request.order }, true)
		m.failReceiving(sender, cause)
	case len(failed) > 1:
		m.suspects = failed
	default:
		m.refuseSegment(failed[0], cause)
	}
}

// refuseSegment drops refused and the later segments of its request. Their commits are missing again, so another peer that has
// announced them is asked, and otherwise the request is abandoned.
func (m *Machine) refuseSegment(refused *pendingSegment, cause error) {
	if m.firstRefused == nil || len(m.firstRefused) > maxRefusedEpochCount {
		m.firstRefused = map[causal.Epoch]uint64{}
	}
	for _, held := range refused.ranges {
		m.firstRefused[held.Epoch] = max(held.First, m.local.GetLast(held.Epoch)+1)
	}
	pending := refused.request
	pending.unassign()
	if pending.missing == nil {
		pending.missing = map[causal.Epoch]causal.Range{}
	}
	m.dropSegments(pending, slices.Index(pending.segments, refused), func(dropped causal.Range) {
		if later, hasLater := pending.missing[dropped.Epoch]; hasLater {
			dropped.First, dropped.Last = min(dropped.First, later.First), max(dropped.Last, later.Last)
		}
		pending.missing[dropped.Epoch] = dropped
	})
	m.scheduleReassignment()
	m.isDue(m.now + reassignmentInterval) // the caller can follow reassignRequests in Advance
	// The sender of a relayed segment has not verified it.
	if pending.relayed == nil {
		m.Abort(pending.link, cause)
	}
}
