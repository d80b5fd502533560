package replication

import (
	"maps"
	"slices"
	"time"

	"meshdb/internal/causal"
)

// request is a LogRequest from its sending until its last segment is applied.
type request struct {
	id   uint64
	link *Link
	// missing holds the commits that have not arrived, by epoch.
	missing map[causal.Epoch]causal.Range
	// segments holds the segments that have arrived and are not applied, in order.
	segments []*pendingSegment
	sentAt   time.Duration
	// remainingBytes is the sender's last estimate of the bytes that have not arrived.
	remainingBytes int64
}

// requester is the part of a link's state that decides what to request from it.
type requester struct {
	// unanswered holds the requests with missing commits, oldest first.
	unanswered []*request
	// mayOffer is set when the peer may hold commits that are neither held nor requested.
	mayOffer bool
	// needsSnapshot is set when the peer has pruned a commit that this node lacks.
	needsSnapshot bool

	// The link's rate is measured over periods in which it has unanswered requests and enough credit.
	periodStartedAt time.Duration
	periodStartByte uint64
	// slowRate is the rate, in bytes per ratePeriod, at which requests were last moved off the link.
	// isSlow is cleared when it answers a request within one period.
	isSlow        bool
	slowRate      uint64
	penaltyEndsAt time.Duration
	// delayEndsAt, if not zero, is when a penalized link's offer is accepted.
	delayEndsAt time.Duration
}

func (l *Link) isAwaitingData() bool {
	return len(l.unanswered) > 0 || l.machine.snapshotImport.isReceivingFrom(l)
}

func (l *Link) startRatePeriod() {
	l.periodStartedAt, l.periodStartByte = l.machine.now, l.receivedBytes
}

// listOffered returns the peer's commits that are neither held nor requested.
func (l *Link) listOffered() (ranges []causal.Range) {
	for epoch, last := range l.held {
		if first := max(l.machine.local[epoch], l.machine.requested[epoch]) + 1; first <= last {
			ranges = append(ranges, causal.Range{Epoch: epoch, First: first, Last: last})
		}
	}
	causal.SortRanges(ranges)
	return ranges
}

func (m *Machine) canRequest(link *Link) bool {
	// A first copy makes every other transfer redundant, and a second snapshot waits for the first.
	if m.snapshotImport != nil && (len(m.local) == 0 || link.needsSnapshot) {
		return false
	}
	return link.IsCompared() && link.IsResponsive() && !link.isFinishSent && !link.isFinishRequested &&
		len(link.unanswered) < maxRequestCount && m.bufferedBytes < maxTotalBufferedBytes
}

// requestOffered requests all that link offers, if it offers anything.
func (m *Machine) requestOffered(link *Link) {
	if !link.mayOffer || !m.canRequest(link) {
		return
	}
	ranges := link.listOffered()
	// A bundle or a snapshot can have brought commits since the last refresh.
	if slices.ContainsFunc(ranges, func(offered causal.Range) bool {
		return m.graph.Covers(causal.Dot{Epoch: offered.Epoch, Sequence: offered.First})
	}) {
		m.refreshAndScheduleAnnouncement()
		ranges = link.listOffered()
	}
	if len(ranges) > 0 && m.now < link.penaltyEndsAt {
		if link.delayEndsAt == 0 {
			link.delayEndsAt = m.now + penaltyDelay
		}
		if !m.isDue(link.delayEndsAt) {
			return
		}
	}
	link.mayOffer, link.delayEndsAt = false, 0
	switch {
	case len(ranges) == 0:
		link.needsSnapshot = false
	case link.needsSnapshot || len(m.local) == 0:
		m.startImport(link)
	default:
		m.sendLogRequest(link, ranges)
	}
}

func (m *Machine) sendLogRequest(link *Link, ranges []causal.Range) {
	m.lastRequestID++
	sent := &request{id: m.lastRequestID, link: link, missing: make(map[causal.Epoch]causal.Range, len(ranges)), sentAt: m.now}
	for _, requested := range ranges {
		sent.missing[requested.Epoch], m.requested[requested.Epoch] = requested, requested.Last
	}
	if len(link.unanswered) == 0 {
		link.startRatePeriod()
		m.isDue(m.now + ratePeriod)
	}
	m.requests, link.unanswered = append(m.requests, sent), append(link.unanswered, sent)
	link.send(&LogRequest{ID: sent.id, Ranges: ranges, Resume: link.getResumePoint()})
}

func (l *Link) receivePruned(pruned *Pruned) {
	if len(l.unanswered) > 0 && l.unanswered[0].id == pruned.ID {
		l.needsSnapshot = true
		l.machine.cancelTransfers(l)
	}
}

// moveSlowRequests cancels the requests of a stalled or slow link if another link may do better.
func (m *Machine) moveSlowRequests(link *Link) {
	if len(link.unanswered) == 0 {
		if link.isUnresponsive && link.isAwaitingData() && len(m.links) > 1 {
			m.cancelTransfers(link)
		}
		return
	}
	if link.bufferedBytes > maxBufferedBytes/2 {
		link.startRatePeriod()
	}
	if !m.isDue(link.periodStartedAt + ratePeriod) {
		return
	}
	rate, isOverdue := link.receivedBytes-link.periodStartByte, m.now >= link.unanswered[0].sentAt+ratePeriod
	link.startRatePeriod()
	m.isDue(m.now + ratePeriod)
	if !isOverdue || rate >= fastRate {
		return
	}
	for _, other := range m.links {
		mayBeFaster := !other.isSlow || other.slowRate > 2*rate || link.isUnresponsive
		if other != link && mayBeFaster && m.canRequest(other) && other.holdsMissing(link) {
			link.isSlow, link.slowRate, link.penaltyEndsAt = true, rate, m.now+penaltyDuration
			m.cancelTransfers(link)
			other.penaltyEndsAt = 0
			m.requestOffered(other)
			return
		}
	}
}

// holdsMissing reports whether l's peer holds a commit that was requested from slow and has not arrived.
func (l *Link) holdsMissing(slow *Link) bool {
	return slices.ContainsFunc(slow.unanswered, func(pending *request) bool {
		for epoch, missing := range pending.missing {
			if l.held[epoch] >= missing.First {
				return true
			}
		}
		return false
	})
}

// cancelTransfers gives up what has not arrived from link.
func (m *Machine) cancelTransfers(link *Link) {
	if m.snapshotImport.isReceivingFrom(link) {
		m.snapshotImport.stopReceiving()
	}
	if len(link.unanswered) > 0 {
		m.cancelRequests(func(pending *request) bool { return pending.link == link }, false)
	}
}

// cancelRequests cuts the selected requests down to their arrived segments, or with shouldDropSegments to
// those being applied. A later request from a peer that holds an abandoned commit may depend on it, so it is
// dropped too. That restores the invariant that a request depends only on older ones.
func (m *Machine) cancelRequests(isSelected func(*request) bool, shouldDropSegments bool) {
	firstAbandoned := map[causal.Epoch]uint64{}
	abandon := func(abandoned causal.Range) {
		first := max(abandoned.First, m.local[abandoned.Epoch]+1)
		if known := firstAbandoned[abandoned.Epoch]; first <= abandoned.Last && (known == 0 || first < known) {
			firstAbandoned[abandoned.Epoch] = first
		}
	}
	m.requested = causal.Coverage{}
	for _, pending := range m.requests {
		isDependent := pending.link.holdsAny(firstAbandoned)
		if isDependent || isSelected(pending) {
			for _, missing := range pending.missing {
				abandon(missing)
			}
			pending.stopReceiving()
			if isDependent || shouldDropSegments {
				m.dropSegments(pending, abandon)
			}
		}
		pending.addTo(m.requested)
	}
	maps.DeleteFunc(m.requested, func(epoch causal.Epoch, last uint64) bool { return last <= m.local[epoch] })
	m.removeFinishedRequests()
	for _, link := range m.links {
		link.mayOffer = true
	}
}

// holdsAny reports whether the peer holds one of the given commits, none of which this node holds.
func (l *Link) holdsAny(sequences map[causal.Epoch]uint64) bool {
	for epoch, sequence := range sequences {
		if l.held[epoch] >= sequence {
			return true
		}
	}
	return false
}

func (r *request) stopReceiving() {
	if len(r.missing) == 0 {
		return
	}
	if r.link.unanswered[0] == r {
		r.link.keepPartialItem()
	}
	r.missing = nil
	r.link.unanswered = slices.DeleteFunc(r.link.unanswered, func(other *request) bool { return other == r })
	r.link.send(&Cancel{ID: r.id})
}

func (r *request) addTo(coverage causal.Coverage) {
	for epoch, missing := range r.missing {
		coverage.Add(causal.Dot{Epoch: epoch, Sequence: missing.Last})
	}
	for _, arrived := range r.segments {
		arrived.addTo(coverage)
	}
}

func (m *Machine) removeFinishedRequests() {
	m.requests = slices.DeleteFunc(m.requests, func(pending *request) bool { return len(pending.missing)+len(pending.segments) == 0 })
}
