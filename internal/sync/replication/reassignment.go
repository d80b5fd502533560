package replication

import (
	"reflect"
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

// This file moves transfers to other links by one rule: one that has lasted for a ratePeriod, at less than fastRate, moves to a
// link that can serve it and may be faster. A request keeps its position in the order, so that nothing that has arrived is dropped.

// transfer is a log request, the request for history or the snapshot, while one link delivers it.
type transfer interface {
	// getWaitStart returns from when the link, and not the start of its work, has delayed the transfer.
	getWaitStart() time.Duration
	canMoveTo(other *Link) bool
	stopReceiving()
}

func (r *requester) listTransfers() (transfers []transfer) {
	for _, pending := range r.unanswered {
		transfers = append(transfers, pending)
	}
	if r.link.machine.backfill.isReceivingFrom(r.link) {
		transfers = append(transfers, r.link.machine.backfill)
	}
	if r.link.machine.snapshotImport.isReceivingFrom(r.link) {
		transfers = append(transfers, r.link.machine.snapshotImport)
	}
	return transfers
}

func (r *requester) hasTransfer() bool {
	return len(r.unanswered) > 0 || r.link.machine.backfill.isReceivingFrom(r.link) || r.link.machine.snapshotImport.isReceivingFrom(r.link)
}

func (r *request) getWaitStart() time.Duration { return r.link.requester.unanswered[0].sentAt }
func (r *request) canMoveTo(other *Link) bool {
	return other.machine.canRequest(other) && other.peerSet.holdsMissing(r)
}
func (r *request) stopReceiving() { r.unassign() }

// rateMonitor measures a link's rate, over periods in which it has a transfer and enough credit.
type rateMonitor struct {
	periodStartedAt time.Duration
	periodStartByte uint64
	// slowRate is the rate, in bytes per ratePeriod, at which requests were last moved off the link.
	// isSlow is cleared when it answers a request within one period.
	isSlow        bool
	slowRate      uint64
	penaltyEndsAt time.Duration
	// slowRateExpiresAt is when a slow snapshot or history may try the link again. They send no request that would clear isSlow.
	// slowRateLifetime grows with each expiry, because a move can lose the item that is arriving.
	slowRateExpiresAt, slowRateLifetime time.Duration
	// delayEndsAt, if not zero, is when a penalized link's announcement is accepted.
	delayEndsAt time.Duration
}

// reassigner paces the search for requests that no link is answering.
type reassigner struct {
	mayHaveUnassigned  bool
	nextReassignmentAt time.Duration
	// oldestHeld caches findOldestHeld during one search.
	oldestHeld map[*Link]*request
	// relayRate is the bytes of the blocks that all links delivered in the last period, and relayPeriodBytes in the current one.
	relayRate, relayPeriodBytes uint64
	relayPeriodStartedAt        time.Duration
}

// mayBeFaster reports whether the link is not known to deliver less than twice rate.
func (r *requester) mayBeFaster(rate uint64) bool {
	return rate < fastRate && (!r.isSlow || r.slowRate > 2*rate)
}

func (r *requester) expireSlowRate() {
	if r.isSlow && r.link.machine.now >= r.slowRateExpiresAt {
		r.isSlow, r.slowRateLifetime = false, slowRateBackoffFactor*r.slowRateLifetime
	}
}

func (r *requester) isOverdue(waitStart time.Duration) bool {
	if r.link.IsResponsive() {
		waitStart += r.link.getQueueAllowance()
	}
	return r.link.machine.now >= waitStart+ratePeriod+2*r.link.comparison.roundTrip
}

// startTransfer precedes the start of a transfer on the link.
func (r *requester) startTransfer() {
	if !r.hasTransfer() {
		r.startRatePeriod()
	}
}

func (m *Machine) scheduleReassignment() { m.mayHaveUnassigned, m.nextReassignmentAt = true, 0 }

func (r *requester) startRatePeriod() {
	r.periodStartedAt, r.periodStartByte = r.link.machine.now, r.link.receiver.receivedBytes
	r.link.machine.isDue(r.link.machine.now + ratePeriod)
}

// stopTransfers ends what is arriving from link.
func (m *Machine) stopTransfers(link *Link) {
	if current := m.findScopeImport(link); current != nil {
		current.stopReceiving()
	}
	for _, stopped := range slices.Backward(link.requester.listTransfers()) {
		stopped.stopReceiving()
	}
}

// moveSlowTransfers stops the transfers of a stalled or slow link that another link may serve faster.
func (m *Machine) moveSlowTransfers(link *Link) {
	if len(link.requester.unanswered) == 0 && link.liveness.isUnresponsive && len(m.links) > 1 {
		m.stopTransfers(link)
	}
	if !link.requester.hasTransfer() {
		return
	}
	if link.receiver.bufferedBytes > maxBufferedBytes/2 {
		link.requester.startRatePeriod()
	}
	if !m.isDue(link.requester.periodStartedAt + ratePeriod) {
		return
	}
	rate := link.receiver.receivedBytes - link.requester.periodStartByte
	link.requester.startRatePeriod()
	overdue := slices.DeleteFunc(link.requester.listTransfers(), func(running transfer) bool { return !link.requester.isOverdue(running.getWaitStart()) })
	for _, other := range m.links {
		if other != link && len(link.requester.unanswered) == 0 {
			other.requester.expireSlowRate()
		}
		if other == link || !link.liveness.isUnresponsive && (!other.requester.mayBeFaster(rate) || other.options.Member == link.options.Member) {
			continue
		}
		if moved := slices.DeleteFunc(slices.Clone(overdue), func(running transfer) bool { return !running.canMoveTo(other) }); len(moved) > 0 {
			link.requester.isSlow, link.requester.slowRate, link.requester.penaltyEndsAt, other.requester.penaltyEndsAt = true, rate, m.now+penaltyDuration, 0
			link.requester.slowRateLifetime = max(link.requester.slowRateLifetime, other.requester.slowRateLifetime, penaltyDuration)
			link.requester.slowRateExpiresAt = m.now + link.requester.slowRateLifetime
			for _, stopped := range moved {
				stopped.stopReceiving()
			}
			return
		}
	}
	if len(link.requester.unanswered) > 0 && link.requester.isOverdue(link.requester.unanswered[0].sentAt) {
		m.importClaimedCommits(func(other *Link) bool {
			return other.options.Member != link.options.Member && (link.liveness.isUnresponsive || other.requester.mayBeFaster(rate))
		})
	}
}

// importClaimedCommits starts a state sync from a suitable peer that has pruned commits which this node has requested elsewhere. No request can move
// to such a peer. The requests go on, so that a state sync which is no faster loses nothing.
func (m *Machine) importClaimedCommits(isSuitable func(*Link) bool) {
	for _, link := range m.links {
		if m.snapshotImport == nil && len(link.peerSet.expired) > 0 && m.canRequest(link) && !link.scopeExchange.isActive() && isSuitable(link) {
			m.startImport(link)
		}
	}
}

func (m *Machine) startRelayPeriod(rate uint64) {
	m.relayRate, m.relayPeriodBytes, m.relayPeriodStartedAt = rate, 0, m.now
}

// canTakeOver reports whether link may be asked for the missing commits of pending, if it holds them. The blocks of all relayed
// segments count as one link.
func (r *requester) canTakeOver(pending *request) bool {
	segment := pending.relayed
	return segment == nil || !segment.isAdvancing || r.isOverdue(pending.sentAt) && r.mayBeFaster(r.link.machine.relayRate) &&
		!slices.ContainsFunc(segment.peers, func(peer *segmentPeer) bool {
			return peer.link.options.Member == r.link.options.Member && peer.canSupplyBlock()
		})
}

// holdsMissing reports whether the peer has announced a commit of pending that has not arrived.
func (p *peerSet) holdsMissing(pending *request) bool {
	for epoch, missing := range pending.missing {
		if p.ahead[epoch] >= missing.First {
			return len(p.expired) == 0 && !p.link.scopeExchange.lacksPeerBase() // or else its listed commits are not causally closed
		}
	}
	return false
}

// reassignRequests finds links for unassigned requests and stalled or slow relayed segments, and abandons those that have none.
func (m *Machine) reassignRequests() {
	if !m.mayHaveUnassigned && m.fetchingBytes == 0 || !m.isDue(m.nextReassignmentAt) {
		return
	}
	if m.isBufferFull() {
		m.startRelayPeriod(fastRate) // this node is the bottleneck
	} else if m.now >= m.relayPeriodStartedAt+ratePeriod {
		m.startRelayPeriod(m.relayPeriodBytes)
	}
	m.mayHaveUnassigned, m.oldestHeld = false, map[*Link]*request{}
	abandoned := map[*request]bool{}
	for _, pending := range m.listUnassigned() {
		if !m.reassignRequest(pending) {
			abandoned[pending] = true
		}
	}
	if len(abandoned) > 0 && m.reopenDependents(abandoned) {
		m.mayHaveUnassigned = true
	} else if len(abandoned) > 0 {
		m.abandonRequests(func(pending *request) bool { return abandoned[pending] }, false)
	}
	m.nextReassignmentAt = m.now + reassignmentInterval
	m.isDue(m.nextReassignmentAt)
}

// listUnassigned returns the requests whose missing commits are not on their way, or only as slow blocks. The relayed segments are
// shuffled in groups, so that the servers which a dead server's laptops fall back to read different ones first.
func (m *Machine) listUnassigned() (unassigned []*request) {
	var stalled, slow []*request
	for _, pending := range m.requests {
		if pending.id != 0 || len(pending.missing) == 0 {
			continue
		}
		if pending.relayed != nil {
			pending.relayed.isAdvancing = !m.isStalled(pending.relayed)
		}
		switch {
		case pending.relayed == nil || pending.relayed.isWithdrawn:
			unassigned = append(unassigned, pending)
		case !pending.relayed.isAdvancing:
			stalled = append(stalled, pending)
		case m.relayRate < fastRate:
			slow = append(slow, pending)
		}
	}
	for group := range slices.Chunk(stalled, stalledGroupCount) {
		m.random.Shuffle(len(group), reflect.Swapper(group))
	}
	return slices.Concat(unassigned, stalled, slow)
}

// reassignRequest assigns what the best link holds of pending, as a new request before the rest. It returns
// false if the request should be abandoned.
func (m *Machine) reassignRequest(pending *request) bool {
	for epoch, missing := range pending.missing {
		if m.local.GetLast(epoch) >= missing.First {
			return false // a bundle or a snapshot has brought some of it
		}
	}
	if pending.relayed != nil && m.requestRebuild(pending.relayed) {
		return true
	}
	best, hasHolder := m.selectLink(pending)
	if best == nil {
		if !hasHolder && pending.relayed != nil {
			m.importClaimedCommits(func(link *Link) bool { return link.requester.canTakeOver(pending) })
		}
		m.mayHaveUnassigned = m.mayHaveUnassigned || hasHolder
		return hasHolder || pending.relayed != nil && (pending.relayed.isAdvancing || !m.shouldAbandonStalled(pending))
	}
	m.withdrawRelayed(pending.relayed)
	part := &request{order: pending.order, isBulk: pending.isBulk, missing: map[causal.Epoch]causal.Range{}}
	for epoch, missing := range pending.missing {
		if missing.Last = min(missing.Last, best.peerSet.ahead[epoch]); missing.First <= missing.Last {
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
		if m.now < link.requester.penaltyEndsAt {
			return maxRequestCount + len(link.requester.unanswered)
		}
		return len(link.requester.unanswered)
	}
	for _, link := range m.links {
		if !link.peerSet.holdsMissing(pending) || link.requester.needsSnapshot || !link.requester.canTakeOver(pending) {
			continue
		}
		hasHolder = true
		if link.requester.hasFreeSlot(pending) && link.requester.isUsable() && (best == nil || getCost(link) < getCost(best)) {
			best = link
		}
	}
	return best, hasHolder
}

func (r *requester) hasFreeSlot(pending *request) bool {
	m := r.link.machine
	if len(r.unanswered) >= maxRequestCount || m.isBufferFull() {
		// The oldest request that the peer can answer has a reserved slot, since all the others can be waiting for it.
		return pending == m.requests[0] ||
			len(r.unanswered) <= maxRequestCount && m.applying == nil && pending == r.findOldestHeld()
	}
	bulkCount := 0
	for _, other := range r.unanswered {
		if other.isBulk {
			bulkCount++
		}
	}
	// Few at a time spread the segments over the neighbours' logs.
	return !pending.isBulk || bulkCount <= r.link.window.windowBytes/minBulkApplyBytes
}

// findOldestHeld returns the first request of which the peer holds a missing commit. There is one.
func (r *requester) findOldestHeld() *request {
	m := r.link.machine
	if m.oldestHeld[r.link] == nil {
		m.oldestHeld[r.link] = m.requests[slices.IndexFunc(m.requests, r.link.peerSet.holdsMissing)]
	}
	return m.oldestHeld[r.link]
}
