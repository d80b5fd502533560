package replication

import (
	"slices"
	"time"

	"meshdb/internal/model/causal"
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
	isHeld := func(dot causal.Dot) bool { return m.local.Covers(dot) || added.Covers(dot) }
	// A returning laptop merges its backlog without the relayed segments that it claimed later, unless they fill its memory.
	prefersBacklog, followsBacklog := m.isCatchingUp() && !m.isBufferFull(), false
	for requestIndex, pending := range m.requests {
		if pending.isBulk && followsBacklog {
			continue
		}
		followsBacklog = followsBacklog || prefersBacklog && !pending.isBulk && pending.hasLargeSegment
		for _, segment := range pending.segments {
			if size.IsFull() {
				return selected
			}
			if segment.state == stateApplying {
				continue
			} else if segment.state != stateDecoded || !includesDeferrable && pending.isDeferrable() {
				break
			}
			if slices.ContainsFunc(segment.dependencies, func(dot causal.Dot) bool { return !isHeld(dot) }) {
				if requestIndex > 0 || len(selected) > 0 {
					break
				}
				m.refuseSegment(segment, checkDependencies(segment, isHeld))
				return m.selectBatch(nil, includesDeferrable)
			}
			if m.wasRefused(segment.ranges) {
				break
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
	return r.isBulk || len(r.missing) > 0 || slices.ContainsFunc(r.segments, (*pendingSegment).isUndecoded)
}

func (m *Machine) scheduleApply() {
	if m.applying != nil || m.isStagerBusy || !m.mayApply && (m.applyDeadline == 0 || !m.isDue(m.applyDeadline)) {
		return
	}
	ready := m.selectBatch(nil, true)
	m.mayApply, m.applyDeadline = false, 0
	if isolated := m.selectIsolated(len(ready) == 0); len(isolated) > 0 {
		if !m.stageSegments(isolated) {
			m.startApplying(isolated, true)
		}
		return
	} else if len(ready) == 0 || m.stageSegments(ready) || m.isWaitingForUploads(ready) {
		return
	}
	urgent := m.selectBatch(nil, false)
	deadline := m.getApplyDeadline(ready, len(urgent))
	switch {
	case measureSegments(slices.DeleteFunc(slices.Clone(urgent), (*pendingSegment).isLive)).itemBytes >= minBulkApplyBytes || m.isDue(deadline):
		m.startApplying(ready, false)
	case len(urgent) > 0 && m.isPaced(urgent):
		m.applyDeadline = min(deadline, m.nextLiveApplyAt)
	case len(urgent) > 0:
		m.startApplying(urgent, false)
	default:
		m.applyDeadline = deadline
	}
}

// getApplyDeadline returns when the deferrable segments in ready stop waiting for more.
func (m *Machine) getApplyDeadline(ready []*pendingSegment, urgentCount int) time.Duration {
	size, deadline := measureSegments(ready), m.now+maxMeanBulkDelay
	if size.IsFull() || m.isBufferFull() {
		return m.now
	}
	var bulk []*pendingSegment
	deferrableCount := 0
	for _, segment := range ready {
		if !segment.request.isDeferrable() {
			continue
		}
		switch deferrableCount++; {
		case segment.request.isBulk:
			bulk = append(bulk, segment)
		case segment.request.abbreviation.defersMerge:
			deadline = min(deadline, m.getStagedDeadline(segment, size.itemBytes))
		case size.isLarge():
			return m.now // the Apply takes the rest of the response as it arrives
		default:
			responseAge := segment.arrivedAt - segment.request.sentAt
			newest := segment.request.segments[len(segment.request.segments)-1]
			deadline = min(deadline, max(segment.arrivedAt+min(responseAge/batchDelayDivisor, maxBatchDelay), newest.arrivedAt+minBatchDelay))
		}
	}
	if len(bulk) == 0 {
		return deadline
	}
	return min(deadline, m.getBulkDeadline(bulk, len(ready) > deferrableCount+urgentCount))
}

// getBulkDeadline returns when to merge the relayed segments in bulk. hasDependents means that other commits wait for them.
func (m *Machine) getBulkDeadline(bulk []*pendingSegment, hasDependents bool) time.Duration {
	readyBytes := measureSegments(bulk).itemBytes
	// A merge that starts here ends before the transfer does. That keeps the last merge, which nothing overlaps, short.
	isNearEnd := readyBytes >= max(minEarlyMergeBytes, earlyMergeFactor*m.fetchingBytes)
	if isNearEnd || !slices.ContainsFunc(m.requests, func(pending *request) bool { return pending.isBulk && len(pending.missing) > 0 }) {
		return m.now
	}
	firstArrivedAt, lastArrivedAt, meanAge := m.now, time.Duration(0), 0.0
	for _, segment := range bulk {
		firstArrivedAt, lastArrivedAt = min(firstArrivedAt, segment.arrivedAt), max(lastArrivedAt, segment.arrivedAt)
		meanAge += float64(m.now-segment.arrivedAt) * float64(len(segment.item)) / float64(readyBytes)
	}
	deadline := min(m.now+(maxMeanBulkDelay-time.Duration(meanAge)).Truncate(time.Millisecond), max(firstArrivedAt, m.lastRelayProgressAt)+stallTimeout)
	earlyDeadline := min(firstArrivedAt+maxBatchDelay, m.lastBulkApplyAt+bulkIdleFactor*m.lastBulkApplyDuration)
	if hasDependents {
		return min(deadline, earlyDeadline)
	}
	// A node's complete edits do not wait while only a slow clinic's are arriving.
	if slices.ContainsFunc(bulk, m.completesEpoch) {
		return min(deadline, max(earlyDeadline, lastArrivedAt+stallTimeout))
	}
	return deadline
}

// completesEpoch reports whether segment holds the last claimed commit of an epoch.
func (m *Machine) completesEpoch(segment *pendingSegment) bool {
	return slices.ContainsFunc(segment.ranges, func(held causal.Range) bool { return m.requested[held.Epoch] == held.Last })
}
