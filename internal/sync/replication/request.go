package replication

import (
	"maps"
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

// request is a claim on commits, until the last of them is applied. Its missing commits are either assigned to a link by a
// LogRequest, fetched as a relayed segment, or waiting to be reassigned.
type request struct {
	// order does not decrease along Machine.requests.
	order uint64
	// id is that of the LogRequest, or zero unless the request is assigned to link.
	id uint64
	// link is the last link that the request was assigned to, or that offered relayed.
	link    *Link
	relayed *relayedSegment
	// isBulk is set if the commits were claimed as a relayed segment.
	isBulk, hasLargeSegment bool
	assembly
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
	link *Link

	// unanswered holds the requests with missing commits, oldest first.
	unanswered []*request
	// unmerged holds the answered requests, oldest first, from the first that is not wholly applied.
	unmerged                          []*request
	lastRequestAt, nextUrgencyCheckAt time.Duration
	// mayOffer is set when the peer may hold commits that are neither held nor requested.
	mayOffer bool
	// needsSnapshot is set when the peer has pruned a commit that this node lacks.
	needsSnapshot bool

	rateMonitor
}

func (r *requester) isAwaitingData() bool {
	return len(r.link.blockExchange.blockRequests) > 0 || r.hasTransfer()
}

// listOffered returns the peer's commits that are neither held nor requested.
func (r *requester) listOffered() (ranges []causal.Range) {
	for epoch, last := range r.link.peerSet.ahead {
		if first := max(r.link.machine.local.GetLast(epoch), r.link.machine.requested[epoch]) + 1; first <= last {
			ranges = append(ranges, causal.Range{Epoch: epoch, First: first, Last: last})
		}
	}
	causal.SortRanges(ranges)
	return ranges
}

func (m *Machine) canRequest(link *Link) bool {
	// A first copy makes every other transfer redundant, and a second snapshot waits for the first.
	if m.isRecovering || m.snapshotImport != nil && (m.local.IsEmpty() || link.requester.needsSnapshot || link.peerSet.hasUnlistedCommits()) {
		return false
	}
	return link.requester.isUsable() && !link.scopeExchange.lacksPeerBase() && len(link.requester.unanswered) < maxRequestCount
}

func (r *requester) isUsable() bool {
	return r.link.IsCompared() && r.link.IsResponsive() && !r.link.isFinishSent && !r.link.isFinishRequested && r.link.drain.receiveErr == nil
}

// requestOffered requests all that link offers, or on a congested link the oldest part of it.
func (m *Machine) requestOffered(link *Link) {
	if !link.requester.mayOffer || !m.canRequest(link) || m.bufferedBytes+m.waiting.itemBytes >= maxTotalBufferedBytes ||
		link.isWaitingForBacklog() || !link.requester.isRequestDue() {
		return
	}
	ranges := link.requester.listOffered()
	// A bundle or a snapshot can have brought commits since the last refresh.
	if slices.ContainsFunc(ranges, func(offered causal.Range) bool {
		return m.graph.Covers(causal.Dot{Epoch: offered.Epoch, Sequence: offered.First})
	}) {
		m.refreshAndScheduleAnnouncement()
		ranges = link.requester.listOffered()
	}
	if len(ranges) > 0 && m.now < link.requester.penaltyEndsAt {
		if link.requester.delayEndsAt == 0 {
			link.requester.delayEndsAt = m.now + penaltyDelay
		}
		if !m.isDue(link.requester.delayEndsAt) {
			return
		}
	}
	link.requester.mayOffer, link.requester.delayEndsAt = false, 0
	switch {
	case len(ranges) == 0:
		link.requester.needsSnapshot = false
	case !link.scopeExchange.isActive() && (link.requester.needsSnapshot || link.peerSet.hasUnlistedCommits() || m.local.IsEmpty()):
		m.startImport(link)
	default:
		if link.requester.lastRequestAt = m.now; link.isCongested() {
			ranges, link.requester.mayOffer = link.announcedSets.limitRanges(ranges, m.getRequestedCommitCount())
		}
		m.addRequest(link, ranges).assign(link)
	}
}

// isRequestDue spaces the requests on a link whose earlier responses wait for their ancestors. Its later commits would wait
// too, and take fewer bytes in one response. A laptop on a fast link instead answers each announcement as its siblings do, so
// that their server encodes one response for all.
func (r *requester) isRequestDue() bool {
	for len(r.unmerged) > 0 && len(r.unmerged[0].segments) == 0 {
		r.unmerged = r.unmerged[1:]
	}
	if r.link.isCongested() && r.link.machine.fetchingBytes == 0 {
		return len(r.unanswered) == 0 || len(r.unanswered) == 1 && r.unanswered[0].isOversized()
	}
	return len(r.unmerged) == 0 || r.link.receiver.hasBeenFast && !r.link.isBetweenServers ||
		r.link.machine.isDue(r.lastRequestAt+min((r.lastRequestAt-r.unmerged[0].sentAt)/2, maxBatchDelay)) || r.offersUrgentCommits()
}

// offersUrgentCommits reports whether the peer has announced commits of an epoch that has none waiting, or so many that a
// later response would be too large to pass bulk data.
func (r *requester) offersUrgentCommits() bool {
	m := r.link.machine
	if !m.isDue(r.nextUrgencyCheckAt) {
		return false
	}
	r.nextUrgencyCheckAt = m.now + announcementInterval
	ranges, sample := r.listOffered(), r.unmerged[0].segments[0]
	if last := r.unmerged[len(r.unmerged)-1].segments; len(last) > 0 {
		sample = last[0]
	}
	return slices.ContainsFunc(ranges, func(offered causal.Range) bool { return m.requested[offered.Epoch] == 0 }) ||
		causal.CountCommits(ranges)*int64(len(sample.item)) >= maxSmallResponseBytes/2*int64(sample.size.CommitCount)
}

// addRequest claims ranges, which follow what is held or requested, and depend on nothing else.
func (m *Machine) addRequest(link *Link, ranges []causal.Range) *request {
	m.lastOrder++
	added := &request{order: m.lastOrder, link: link, missing: make(map[causal.Epoch]causal.Range, len(ranges)), sentAt: m.now}
	for _, requested := range ranges {
		added.missing[requested.Epoch], m.requested[requested.Epoch] = requested, requested.Last
	}
	m.requests, m.mayAcceptOffer = append(m.requests, added), true
	return added
}

// assign asks link for the missing commits.
func (r *request) assign(link *Link) {
	m := link.machine
	link.requester.startTransfer()
	m.lastRequestID++
	r.id, r.link, r.sentAt, link.requester.unanswered = m.lastRequestID, link, m.now, append(link.requester.unanswered, r)
	ranges := slices.Collect(maps.Values(r.missing))
	causal.SortRanges(ranges)
	r.resumeAbbreviation()
	link.send(&LogRequest{ID: r.id, Order: r.order, Ranges: ranges, Resume: link.receiver.getResumePoint(&r.assembly)})
}

// unassign ends the LogRequest, if there is one. The missing commits stay claimed.
func (r *request) unassign() {
	if r.id == 0 {
		return
	}
	if len(r.missing) > 0 {
		r.link.receiver.keepPartialItem(&r.assembly)
		r.keepDictionary()
		r.link.send(&Cancel{ID: r.id})
	}
	if len(r.missing) > 0 || r.isBulk {
		r.link.machine.scheduleReassignment()
	}
	r.id, r.assembly = 0, assembly{}
	r.link.requester.unanswered = slices.DeleteFunc(r.link.requester.unanswered, func(other *request) bool { return other == r })
}

// removeMissing removes the commits of epoch through last.
func (r *request) removeMissing(epoch causal.Epoch, last uint64) {
	if missing := r.missing[epoch]; last >= missing.Last {
		delete(r.missing, epoch)
	} else {
		missing.First = max(missing.First, last+1)
		r.missing[epoch] = missing
	}
}

func (r *requester) findUnanswered(id uint64) *request {
	if index := slices.IndexFunc(r.unanswered, func(pending *request) bool { return pending.id == id }); index >= 0 {
		return r.unanswered[index]
	}
	return nil
}

// findOldestRequest returns the link's first log request, or nil. It depends on no other request of the link, and so has
// reserved capacity. A reservation for the oldest of all requests could be held by a stalled peer.
func (r *requester) findOldestRequest() *request {
	for _, pending := range r.link.machine.requests {
		if pending.link == r.link && pending.relayed == nil {
			return pending
		}
	}
	return nil
}

func (r *requester) receivePruned(pruned *Pruned) {
	if history := r.link.machine.backfill; history.isReceivingFrom(r.link) && history.requestID == pruned.ID {
		history.receivePruned(pruned)
	} else if r.findUnanswered(pruned.ID) != nil {
		r.needsSnapshot = true
		r.link.machine.abandonUnanswered(r.link)
	}
}

func (m *Machine) abandonUnanswered(link *Link) {
	if len(link.requester.unanswered) > 0 {
		m.abandonRequests(func(pending *request) bool { return pending.link == link && pending.id != 0 }, false)
	}
}

// abandonRequests cuts the selected requests down to their arrived segments, or with shouldDropSegments to
// those being applied. A later request that may depend on an abandoned commit is dropped too. That restores the
// invariant that a request depends only on older ones.
func (m *Machine) abandonRequests(isSelected func(*request) bool, shouldDropSegments bool) {
	firstAbandoned := map[causal.Epoch]uint64{}
	abandon := func(abandoned causal.Range) {
		first := max(abandoned.First, m.local.GetLast(abandoned.Epoch)+1)
		if known := firstAbandoned[abandoned.Epoch]; first <= abandoned.Last && (known == 0 || first < known) {
			firstAbandoned[abandoned.Epoch] = first
		}
	}
	m.requested = causal.Coverage{}
	for _, pending := range m.requests {
		isDependent := pending.mayDependOn(firstAbandoned)
		if isDependent || isSelected(pending) {
			for _, missing := range pending.missing {
				abandon(missing)
			}
			pending.unassign()
			m.withdrawRelayed(pending.relayed)
			if pending.missing = nil; isDependent || shouldDropSegments {
				m.dropSegments(pending, 0, abandon)
			}
		}
		pending.addTo(m.requested)
	}
	maps.DeleteFunc(m.requested, func(epoch causal.Epoch, last uint64) bool { return last <= m.local.GetLast(epoch) })
	m.removeFinishedRequests()
	for _, link := range m.links {
		link.requester.mayOffer = true
	}
}

// mayDependOn reports whether the request may depend on a commit from the given ones on, none of which this node holds.
func (r *request) mayDependOn(firsts map[causal.Epoch]uint64) bool {
	if r.relayed != nil {
		return slices.ContainsFunc(r.relayed.Dependencies, func(dot causal.Dot) bool {
			return firsts[dot.Epoch] != 0 && dot.Sequence >= firsts[dot.Epoch]
		})
	}
	for epoch, first := range firsts {
		if r.link.peerSet.ahead[epoch] >= first {
			return true
		}
	}
	return false
}

func (r *request) addTo(coverage causal.Coverage) {
	for epoch, missing := range r.missing {
		coverage.Add(causal.Dot{Epoch: epoch, Sequence: missing.Last})
	}
	for _, arrived := range r.segments {
		arrived.addTo(coverage)
	}
}

func (r *request) isFinished() bool { return len(r.missing)+len(r.segments) == 0 }

func (m *Machine) removeFinishedRequests() {
	m.requests = slices.DeleteFunc(m.requests, (*request).isFinished)
	m.mayDecode, m.mayApply = true, true
}
