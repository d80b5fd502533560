package replication

import (
	"cmp"
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

// This file and relay_blocks.go spread large segments as a swarm. The node that receives one from a log offers it to
// its other neighbours at once, before merging it. A node accepts an offer by claiming its commits, and passes the offer
// on. Blocks of the segment then come from whichever neighbours have them, and are available to others as they arrive.
// No node encodes the commits again, and none waits for another's merge.

// relayedSegment is an offered segment. It is in memory only: its commits are durable where it was read from the log.
type relayedSegment struct {
	Offer
	offeredBy *Link
	// request is nil until the offer is accepted, and for a segment that came from a log.
	request *request
	// item is allocated for the first requested block.
	item                        []byte
	heldBlocks, requestedBlocks BlockSet
	unsentBlocks                BlockSet // see findUnsentSegment
	// peers has an element for each link on which the segment was offered, in either direction.
	peers []*segmentPeer
	// obtainableAt is the last time at which a neighbour was seen to have a missing block.
	obtainableAt time.Duration
	isWithdrawn  bool
	// isAdvancing is the opposite of the last result of isStalled.
	isAdvancing bool
}

// segmentPeer is the state of a relayed segment on one link.
type segmentPeer struct {
	link                      *Link
	segment                   *relayedSegment
	blocks, requestedBlocks   BlockSet      // that the peer has, and was asked for
	substitutedBlocks         BlockSet      // that the peer was sent instead of others
	isUnreported, isFetchable bool          // it is in the link's list of that name
	rebuildRequestedAt        time.Duration // zero unless the peer was sent a RebuildRequest
}

// relay is a machine's relayed segments.
type relay struct {
	relayed map[uint64]*relayedSegment // by digest
	// unaccepted holds the offers whose dependencies are not yet claimed.
	unaccepted     []*relayedSegment
	mayAcceptOffer bool
	unsent         []*relayedSegment // those with unsentBlocks, by rank
	// cached holds the applied segments that a neighbour may still need, oldest first.
	cached      []*relayedSegment
	cachedBytes int
	// fetchingBytes is the size of the accepted segments that are incomplete, and allocatedBytes of those with an item.
	fetchingBytes, allocatedBytes int
	lastRank                      uint64
	lastRelayProgressAt           time.Duration
	nextCacheTrimAt               time.Duration
}

func (s *relayedSegment) findPeer(link *Link) *segmentPeer {
	if index := slices.IndexFunc(s.peers, func(peer *segmentPeer) bool { return peer.link == link }); index >= 0 {
		return s.peers[index]
	}
	return nil
}

func (s *relayedSegment) addPeer(link *Link) {
	added := &segmentPeer{link: link, segment: s}
	s.peers = append(slices.DeleteFunc(s.peers, func(peer *segmentPeer) bool { return peer.link.isClosed }), added)
	added.reportBlocks()
}

func (s *relayedSegment) isFetching() bool {
	return s.request != nil && !s.isWithdrawn && s.heldBlocks != s.getAllBlocks()
}

func compareRanks(left, right *relayedSegment) int {
	return cmp.Or(cmp.Compare(left.Rank, right.Rank), cmp.Compare(left.Digest, right.Digest))
}

// lacksAll reports whether the peer has announced no commit in ranges.
func (p *peerSet) lacksAll(ranges []causal.Range) bool {
	return p.common != nil && !p.link.isClosed && !p.link.scopeExchange.isActive() &&
		!slices.ContainsFunc(ranges, func(held causal.Range) bool { return p.getHeld(held.Epoch) >= held.First })
}

// relayLogSegment offers a segment that came from a peer's log, unless it is small and the only one of its response, or
// is live traffic that the other neighbours are requesting elsewhere.
func (m *Machine) relayLogSegment(arrived *pendingSegment) {
	offer := Offer{Digest: arrived.digest, Length: uint64(len(arrived.item)), Rank: m.lastRank + 1, Ranges: arrived.ranges, Dependencies: arrived.dependencies}
	isLarge := arrived.request.hasLargeSegment || len(arrived.item) > maxSmallResponseBytes || len(arrived.request.missing)+len(arrived.request.segments) > 1
	arrived.request.hasLargeSegment = isLarge
	if arrived.request.isLive() && (len(offer.Ranges) > maxRelayedLiveEpochCount || arrived.request.link.isCongested()) {
		return
	}
	if !isLarge || arrived.batch.Segment.IsAbbreviated() || !offer.isWithinLimits() || m.wasRefused(offer.Ranges) || m.hasUnmergedRevocation() ||
		!slices.ContainsFunc(m.links, func(link *Link) bool { return link.peerSet.lacksAll(offer.Ranges) }) {
		return
	}
	m.withdrawRelayed(m.relayed[offer.Digest])
	segment := &relayedSegment{Offer: offer, item: arrived.item}
	segment.heldBlocks, arrived.relayed, m.relayed[offer.Digest], m.lastRank = segment.getAllBlocks(), segment, segment, offer.Rank
	// Neighbours can already have blocks of a segment that was relayed before.
	if !arrived.request.isBulk {
		segment.unsentBlocks, m.unsent = segment.heldBlocks, append(m.unsent, segment)
	}
	for _, link := range m.links {
		link.blockExchange.offerSegment(segment)
	}
}

func (b *blockExchange) offerSegment(segment *relayedSegment) {
	// An unmerged segment can follow the finalization, which a peer of version 5 must not receive.
	if segment != nil && !segment.isWithdrawn && !b.link.options.IsOneShot && !b.link.options.IsPeerVersion5 && !b.link.machine.hasUnmergedRevocation() &&
		b.link.peerSet.lacksAll(segment.Ranges) && segment.findPeer(b.link) == nil {
		b.link.send(&segment.Offer)
		segment.addPeer(b.link)
	}
}

// offerAllSegments makes the offers that a new link has missed, dependencies first.
func (b *blockExchange) offerAllSegments() {
	for _, segment := range b.link.machine.cached {
		b.offerSegment(segment)
	}
	for _, pending := range b.link.machine.requests {
		for _, arrived := range pending.segments {
			b.offerSegment(arrived.relayed)
		}
		b.offerSegment(pending.relayed)
	}
}

func (b *blockExchange) receiveOffer(offer *Offer) {
	m := b.link.machine
	segment := m.relayed[offer.Digest]
	if segment == nil {
		if b.link.options.IsOneShot || len(m.relayed) >= maxRelayedCount || len(m.unaccepted) >= maxUnacceptedOfferCount {
			return // the commits are requested from the log when they are announced
		}
		segment = &relayedSegment{Offer: *offer, offeredBy: b.link, obtainableAt: m.now}
		m.relayed[offer.Digest], m.unaccepted, m.mayAcceptOffer = segment, append(m.unaccepted, segment), true
	}
	if segment.isFetching() {
		segment.obtainableAt = m.now // an Availability follows if the peer has just read the segment from a log
	}
	if segment.findPeer(b.link) == nil {
		segment.addPeer(b.link)
	}
}

// acceptOffers claims the offered segments that directly follow what is claimed, and forgets those that overlap it.
func (m *Machine) acceptOffers() {
	for len(m.unaccepted) > 0 && m.isDue(m.unaccepted[0].obtainableAt+resumeTimeout) {
		m.withdrawRelayed(m.unaccepted[0])
		m.unaccepted = m.unaccepted[1:]
	}
	getClaimed := func(epoch causal.Epoch) uint64 { return max(m.local.GetLast(epoch), m.requested[epoch]) }
	hasPostponed := false
	for m.mayAcceptOffer {
		m.mayAcceptOffer = false
		m.unaccepted = slices.DeleteFunc(m.unaccepted, func(segment *relayedSegment) bool {
			switch {
			case segment.isWithdrawn || m.local.IsEmpty() || m.wasRefused(segment.Ranges),
				slices.ContainsFunc(segment.Ranges, func(held causal.Range) bool { return held.First <= getClaimed(held.Epoch) }):
				m.withdrawRelayed(segment)
			case slices.ContainsFunc(segment.Ranges, func(held causal.Range) bool { return held.First > getClaimed(held.Epoch)+1 }),
				slices.ContainsFunc(segment.Dependencies, func(dot causal.Dot) bool { return dot.Sequence > getClaimed(dot.Epoch) }):
				return false
			case m.isAfterBacklog(segment.Ranges):
				hasPostponed = true // the peer's backlog cannot depend on the segment, and is requested first
				return false
			default:
				m.acceptOffer(segment)
			}
			return true
		})
	}
	m.mayAcceptOffer = hasPostponed
}

func (m *Machine) acceptOffer(segment *relayedSegment) {
	segment.request, segment.obtainableAt, m.lastRelayProgressAt = m.addRequest(segment.offeredBy, segment.Ranges), m.now, m.now
	segment.request.relayed, segment.request.isBulk = segment, true
	if m.fetchingBytes == 0 {
		m.startRelayPeriod(fastRate)
	}
	m.fetchingBytes += int(segment.Length)
	m.isDue(m.now + reassignmentInterval)
	for _, peer := range segment.peers {
		peer.markFetchable()
	}
	for _, link := range m.links {
		link.blockExchange.offerSegment(segment)
	}
}

// isStalled reports whether no neighbour with a missing block of segment has answered for stallTimeout.
func (m *Machine) isStalled(segment *relayedSegment) bool {
	for _, peer := range segment.peers {
		if peer.canSupplyBlock() {
			segment.obtainableAt = max(segment.obtainableAt, peer.link.liveness.lastReceivedAt)
			return false
		}
	}
	return segment.isWithdrawn || m.now >= segment.obtainableAt+stallTimeout
}

// shouldAbandonStalled judges a stalled segment that no neighbour has announced. It may be on its way through the swarm.
func (m *Machine) shouldAbandonStalled(stalled *request) bool {
	isBlockingMemory := stalled == m.requests[0] && m.applying == nil && !m.canAllocate() && m.now >= stalled.relayed.obtainableAt+deadTimeout
	lastProgressAt := stalled.relayed.obtainableAt
	if slices.ContainsFunc(stalled.relayed.peers, func(peer *segmentPeer) bool { return !peer.link.isClosed }) {
		lastProgressAt = m.lastRelayProgressAt
	}
	return isBlockingMemory || stalled.relayed.isWithdrawn || m.now >= lastProgressAt+resumeTimeout
}

// withdrawRelayed stops fetching and serving segment, which can be nil. Its request, if any, keeps its claim.
func (m *Machine) withdrawRelayed(segment *relayedSegment) {
	if segment == nil || segment.isWithdrawn {
		return
	}
	if segment.isFetching() {
		m.fetchingBytes, m.allocatedBytes = m.fetchingBytes-int(segment.Length), m.allocatedBytes-len(segment.item)
		commitCount := segment.countCommits(segment.heldBlocks)
		segment.offeredBy.addCounts(Counts{Received: commitCount, Duplicates: commitCount})
	}
	for _, peer := range segment.peers {
		peer.reportBlocks()
	}
	segment.isWithdrawn, segment.isAdvancing, segment.item, segment.heldBlocks, segment.peers = true, false, nil, 0, nil
	delete(m.relayed, segment.Digest)
	m.unsent = slices.DeleteFunc(m.unsent, func(other *relayedSegment) bool { return other == segment })
}

// cacheRelayed keeps an applied segment, which can be nil, for the neighbours that are behind.
func (m *Machine) cacheRelayed(segment *relayedSegment) {
	if segment != nil && !segment.isWithdrawn {
		m.cached, m.cachedBytes, m.nextCacheTrimAt = append(m.cached, segment), m.cachedBytes+int(segment.Length), 0
	}
}

// trimCache withdraws the applied segments that no neighbour needs, and the oldest above maxCachedBytes.
func (m *Machine) trimCache() {
	if len(m.cached) == 0 || !m.isDue(m.nextCacheTrimAt) {
		return
	}
	withdrawIf := func(isSelected func(*relayedSegment) bool) {
		m.cached = slices.DeleteFunc(m.cached, func(segment *relayedSegment) bool {
			if !isSelected(segment) {
				return false
			}
			m.cachedBytes -= int(segment.Length)
			m.withdrawRelayed(segment)
			return true
		})
	}
	withdrawIf(func(segment *relayedSegment) bool {
		return !slices.ContainsFunc(segment.peers, (*segmentPeer).needsBlocks)
	})
	withdrawIf(func(*relayedSegment) bool { return m.cachedBytes > maxCachedBytes })
	m.nextCacheTrimAt = m.now + cacheTrimInterval
	m.isDue(m.nextCacheTrimAt)
}
