package replication

import (
	"reflect"
	"slices"
	"time"

	"meshdb/internal/causal"
)

// This file moves the missing commits of a request to another link. The request keeps its position in the order, so
// that nothing that has arrived is dropped.

// rateMonitor measures a link's rate, over periods in which it has unanswered requests and enough credit.
type rateMonitor struct {
	periodStartedAt time.Duration
	periodStartByte uint64
	// slowRate is the rate, in bytes per ratePeriod, at which requests were last moved off the link.
	// isSlow is cleared when it answers a request within one period.
	isSlow        bool
	slowRate      uint64
	penaltyEndsAt time.Duration
	// delayEndsAt, if not zero, is when a penalized link's announcement is accepted.
	delayEndsAt time.Duration
}

// reassigner paces the search for requests that no link is answering.
type reassigner struct {
	mayHaveUnassigned  bool
	nextReassignmentAt time.Duration
}

func (m *Machine) scheduleReassignment() { m.mayHaveUnassigned, m.nextReassignmentAt = true, 0 }

func (l *Link) startRatePeriod() {
	l.periodStartedAt, l.periodStartByte = l.machine.now, l.receivedBytes
	l.machine.isDue(l.machine.now + ratePeriod)
}

// stopTransfers ends what is arriving from link.
func (m *Machine) stopTransfers(link *Link) {
	if m.snapshotImport.isReceivingFrom(link) {
		m.snapshotImport.stopReceiving()
	}
	for len(link.unanswered) > 0 {
		link.unanswered[len(link.unanswered)-1].unassign()
	}
}

// moveSlowRequests unassigns the requests of a stalled or slow link if another link may do better.
func (m *Machine) moveSlowRequests(link *Link) {
	if len(link.unanswered) == 0 {
		if link.isUnresponsive && len(m.links) > 1 {
			m.stopTransfers(link)
		}
		return
	}
	if link.bufferedBytes > maxBufferedBytes/2 {
		link.startRatePeriod()
	}
	if !m.isDue(link.periodStartedAt + ratePeriod) {
		return
	}
	rate, isOverdue := link.receivedBytes-link.periodStartByte, m.now >= link.unanswered[0].sentAt+ratePeriod+2*link.roundTrip
	link.startRatePeriod()
	if !isOverdue || rate >= fastRate {
		return
	}
	for _, other := range m.links {
		mayBeFaster := (!other.isSlow || other.slowRate > 2*rate) && other.options.Member != link.options.Member || link.isUnresponsive
		if other != link && mayBeFaster && m.canRequest(other) && slices.ContainsFunc(link.unanswered, other.holdsMissing) {
			link.isSlow, link.slowRate, link.penaltyEndsAt, other.penaltyEndsAt = true, rate, m.now+penaltyDuration, 0
			for _, pending := range slices.Clone(link.unanswered) {
				if other.holdsMissing(pending) {
					pending.unassign()
				}
			}
			return
		}
	}
}

// holdsMissing reports whether the peer has announced a commit of pending that has not arrived.
func (l *Link) holdsMissing(pending *request) bool {
	for epoch, missing := range pending.missing {
		if l.held[epoch] >= missing.First {
			return true
		}
	}
	return false
}

// reassignRequests finds links for unassigned requests and stalled relayed segments, and abandons those that have none.
func (m *Machine) reassignRequests() {
	if !m.mayHaveUnassigned && m.fetchingBytes == 0 || !m.isDue(m.nextReassignmentAt) {
		return
	}
	m.mayHaveUnassigned = false
	abandoned := map[*request]bool{}
	for _, pending := range m.listUnassigned() {
		if !m.reassignRequest(pending) {
			abandoned[pending] = true
		}
	}
	if len(abandoned) > 0 {
		m.abandonRequests(func(pending *request) bool { return abandoned[pending] }, false)
	}
	m.nextReassignmentAt = m.now + reassignmentInterval
	m.isDue(m.nextReassignmentAt)
}

// listUnassigned returns the requests whose missing commits are not on their way. The stalled relayed segments are shuffled in
// groups, so that the servers which a dead server's laptops fall back to read different ones first.
func (m *Machine) listUnassigned() (unassigned []*request) {
	var stalled []*request
	relayedCount := 0
	for _, pending := range m.requests {
		switch {
		case pending.id != 0 || len(pending.missing) == 0:
		case pending.relayed == nil || pending.relayed.isWithdrawn:
			unassigned = append(unassigned, pending)
		case relayedCount < maxStallCheckCount:
			if relayedCount++; m.isStalled(pending.relayed) {
				stalled = append(stalled, pending)
			}
		}
	}
	for group := range slices.Chunk(stalled, stalledGroupCount) {
		m.random.Shuffle(len(group), reflect.Swapper(group))
	}
	return append(unassigned, stalled...)
}

// reassignRequest assigns what the best link holds of pending, as a new request before the rest. It returns
// false if the request should be abandoned.
func (m *Machine) reassignRequest(pending *request) bool {
	for epoch, missing := range pending.missing {
		if m.local[epoch] >= missing.First {
			return false // a bundle or a snapshot has brought some of it
		}
	}
	if pending.relayed != nil && m.requestRebuild(pending.relayed) {
		return true
	}
	best, hasHolder := m.selectLink(pending)
	if best == nil {
		m.mayHaveUnassigned = m.mayHaveUnassigned || hasHolder
		return hasHolder || pending.relayed != nil && !m.shouldAbandonStalled(pending)
	}
	m.withdrawRelayed(pending.relayed)
	part := &request{order: pending.order, isBulk: pending.isBulk, missing: map[causal.Epoch]causal.Range{}}
	for epoch, missing := range pending.missing {
		if missing.Last = min(missing.Last, best.held[epoch]); missing.First <= missing.Last {
			part.missing[epoch] = missing
			pending.removeMissing(epoch, missing.Last)
		}
	}
	part.assign(best)
	rest, index := *pending, slices.Index(m.requests, pending)
	pending.missing, rest.segments = nil, nil
	m.requests = slices.Replace(m.requests, index, index+1, slices.DeleteFunc([]*request{pending, part, &rest}, (*request).isFinished)...)
	m.mayHaveUnassigned = true
	return true
}

// selectLink returns the link to ask for pending, which is nil if all that hold a part of it are busy.
func (m *Machine) selectLink(pending *request) (best *Link, hasHolder bool) {
	getCost := func(link *Link) int {
		if m.now < link.penaltyEndsAt {
			return maxRequestCount + len(link.unanswered)
		}
		return len(link.unanswered)
	}
	for _, link := range m.links {
		if !link.holdsMissing(pending) || link.needsSnapshot {
			continue
		}
		hasHolder = true
		if link.hasFreeSlot(pending) && link.isUsable() && (best == nil || getCost(link) < getCost(best)) {
			best = link
		}
	}
	return best, hasHolder
}

func (l *Link) hasFreeSlot(pending *request) bool {
	m := l.machine
	if len(l.unanswered) >= maxRequestCount || m.isBufferFull() {
		// The oldest request that the peer can answer has a reserved slot, since all the others can be waiting for it.
		return pending == m.requests[0] ||
			len(l.unanswered) <= maxRequestCount && m.applying == nil && pending == m.requests[slices.IndexFunc(m.requests, l.holdsMissing)]
	}
	bulkCount := 0
	for _, other := range l.unanswered {
		if other.isBulk {
			bulkCount++
		}
	}
	// Few at a time spread the segments over the neighbours' logs.
	return !pending.isBulk || bulkCount <= l.windowBytes/minBulkApplyBytes
}
