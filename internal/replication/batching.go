package replication

import (
	"fmt"
	"slices"
	"time"

	"meshdb/internal/causal"
)

// This file decides when to merge. An Apply reads most of the store's blocks whether it has 20,000 operations or
// 1,000,000, so segments wait while more of their transfer is on its way. Other commits pass them.

// selectBatch appends to selected the decoded segments whose dependencies are held or precede them. One pass
// finds them all, because a request depends only on older ones.
func (m *Machine) selectBatch(selected []*pendingSegment, includesDeferrable bool) []*pendingSegment {
	size, added := measureSegments(selected), causal.Coverage{}
	for _, segment := range selected {
		segment.addTo(added)
	}
	isMissing := func(dot causal.Dot) bool { return !m.local.Covers(dot) && !added.Covers(dot) }
	for requestIndex, pending := range m.requests {
		for _, segment := range pending.segments {
			if size.IsFull() || m.isolatedCount > 0 && len(selected) > 0 {
				return selected
			}
			if segment.state == stateApplying {
				continue
			} else if segment.state != stateDecoded || !includesDeferrable && pending.isDeferrable() {
				break
			}
			if index := slices.IndexFunc(segment.dependencies, isMissing); index >= 0 {
				if requestIndex > 0 || len(selected) > 0 {
					break
				}
				m.reject(pending,
					fmt.Errorf("%w: a segment depends on commit %s, which was not announced before it", ErrProtocol, segment.dependencies[index]))
				return m.selectBatch(nil, includesDeferrable)
			}
			selected = append(selected, segment)
			segment.addTo(added)
			size.Add(segment.size, len(segment.item))
		}
	}
	return selected
}

// isDeferrable reports whether the request is a part of a transfer that may still be arriving.
func (r *request) isDeferrable() bool {
	return r.isBulk || len(r.missing) > 0 || slices.ContainsFunc(r.segments, func(segment *pendingSegment) bool { return segment.state < stateDecoded })
}

func (m *Machine) scheduleApply() {
	if m.applying != nil || !m.mayApply && (m.applyDeadline == 0 || !m.isDue(m.applyDeadline)) {
		return
	}
	ready := m.selectBatch(nil, true)
	if m.mayApply, m.applyDeadline = false, 0; len(ready) == 0 {
		return
	}
	urgent := m.selectBatch(nil, false)
	deadline := m.getApplyDeadline(ready, len(urgent))
	switch {
	case m.isolatedCount > 0 || measureSegments(urgent).itemBytes >= minBulkApplyBytes || m.isDue(deadline):
		m.startApplying(ready)
	case len(urgent) > 0:
		m.startApplying(urgent)
	default:
		m.applyDeadline = deadline
	}
}

// getApplyDeadline returns when the deferrable segments in ready stop waiting for more.
func (m *Machine) getApplyDeadline(ready []*pendingSegment, urgentCount int) time.Duration {
	size, deadline := measureSegments(ready), m.now+maxBatchDelay
	if size.IsFull() || m.isHoldingEnough() {
		return m.now
	}
	var firstBulk *pendingSegment
	deferrableCount := 0
	for _, segment := range ready {
		if !segment.request.isDeferrable() {
			continue
		}
		switch deferrableCount++; {
		case !segment.request.isBulk && size.isLarge():
			return m.now // the Apply takes the rest of the response as it arrives
		case !segment.request.isBulk:
			responseAge := segment.arrivedAt - segment.request.sentAt
			deadline = min(deadline, segment.arrivedAt+min(max(responseAge/batchDelayDivisor, minBatchDelay), maxBatchDelay))
		case firstBulk == nil || segment.arrivedAt < firstBulk.arrivedAt:
			firstBulk = segment
		}
	}
	if firstBulk == nil {
		return deadline
	}
	return min(deadline, m.getBulkDeadline(firstBulk.arrivedAt, size.itemBytes, len(ready) > deferrableCount+urgentCount))
}

// getBulkDeadline returns when to merge readyBytes of relayed segments, of which the first arrived at firstArrivedAt.
// hasDependents means that other commits wait for them.
func (m *Machine) getBulkDeadline(firstArrivedAt time.Duration, readyBytes int, hasDependents bool) time.Duration {
	if !slices.ContainsFunc(m.requests, func(pending *request) bool { return pending.isBulk && len(pending.missing) > 0 }) {
		return m.now
	}
	deadline := min(firstArrivedAt+maxBatchDelay, max(firstArrivedAt, m.lastRelayProgressAt)+stallTimeout)
	// Halving what is left keeps the last merge, which nothing overlaps, short.
	if hasDependents || readyBytes >= m.fetchingBytes {
		deadline = min(deadline, m.lastBulkApplyAt+bulkIdleFactor*m.lastBulkApplyDuration)
	}
	return deadline
}
