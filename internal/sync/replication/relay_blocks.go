package replication

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
)

// blockExchange is the part of a link's state that trades blocks of relayed segments.
type blockExchange struct {
	link *Link

	// unreported has the segments whose blocks have changed since the last Availability.
	unreported         []*segmentPeer
	nextAvailabilityAt time.Duration
	// fetchable has, by rank, the accepted segments of which the peer may have a missing block.
	fetchable []*segmentPeer
	// blockRequests holds the unanswered requests, oldest first, of which the first overdueCount may be repeated elsewhere.
	blockRequests                     []blockRequest
	overdueCount, requestedBlockBytes int
	// blockDuration is how long the last block took, from its request or from lastBlockAt. It is zero before the first.
	lastBlockAt, blockDuration time.Duration
	// hasSentUnusableBlock is set once the peer has substituted a block that this node did not need.
	hasSentUnusableBlock bool
	// awaitedRebuilds holds the unanswered RebuildRequests that this node sent, and rebuildTaskCount counts the peer's.
	awaitedRebuilds  []*segmentPeer
	rebuildTaskCount int
}

type blockRequest struct {
	peer   *segmentPeer
	index  int
	sentAt time.Duration
	// queueLength is the number of the link's unanswered requests at sentAt, with this one.
	queueLength int
}

func (s *relayedSegment) getBlockCount() int {
	return min(int(s.Length+blockBytes-1)/blockBytes, maxBlockCount)
}

func (s *relayedSegment) getAllBlocks() BlockSet { return 1<<s.getBlockCount() - 1 }

func (s *relayedSegment) getBlockBounds(index int) (start, end int) {
	return int(s.Length) * index / s.getBlockCount(), int(s.Length) * (index + 1) / s.getBlockCount()
}

// needsBlocks reports whether this node has a block that the peer may ask for.
func (p *segmentPeer) needsBlocks() bool {
	return p.segment.heldBlocks&^p.blocks != 0 && p.link.peerSet.lacksAll(p.segment.Ranges)
}

func (p *segmentPeer) reportBlocks() {
	if !p.isUnreported && p.needsBlocks() {
		p.isUnreported, p.link.blockExchange.unreported = true, append(p.link.blockExchange.unreported, p)
	}
}

func (b *blockExchange) sendAvailability() {
	if len(b.unreported) > 0 && b.link.requester.isUsable() && b.link.machine.isDue(b.nextAvailabilityAt) {
		b.flushAvailability()
	}
}

func (b *blockExchange) flushAvailability() {
	if len(b.unreported) == 0 {
		return
	}
	message := new(Availability)
	for _, peer := range b.unreported {
		peer.isUnreported, message.Segments = false, append(message.Segments, SegmentBlocks{peer.segment.Digest, peer.segment.heldBlocks})
	}
	b.unreported, b.nextAvailabilityAt = nil, b.link.machine.now+availabilityInterval
	b.link.send(message)
}

func (b *blockExchange) receiveAvailability(message *Availability) {
	for _, available := range message.Segments {
		if segment := b.link.machine.relayed[available.Digest]; segment != nil {
			if peer := segment.findPeer(b.link); peer != nil {
				peer.blocks = available.Blocks & segment.getAllBlocks()
				peer.markFetchable()
				b.awaitedRebuilds = slices.DeleteFunc(b.awaitedRebuilds, func(awaited *segmentPeer) bool { return awaited == peer })
			}
		}
	}
}

func (p *segmentPeer) hasMissingBlock() bool {
	return p.segment.isFetching() && p.blocks&^p.segment.heldBlocks != 0
}

func (p *segmentPeer) canSupplyBlock() bool {
	return p.hasMissingBlock() && p.link.requester.isUsable()
}

func (p *segmentPeer) markFetchable() {
	if p.isFetchable || !p.hasMissingBlock() {
		return
	}
	index, _ := slices.BinarySearchFunc(p.link.blockExchange.fetchable, p, func(left, right *segmentPeer) int { return compareRanks(left.segment, right.segment) })
	p.isFetchable, p.link.blockExchange.fetchable = true, slices.Insert(p.link.blockExchange.fetchable, index, p)
}

func (b *blockExchange) isBlockWindowFull() bool {
	return len(b.blockRequests) >= minBlockRequestCount && b.requestedBlockBytes+blockBytes/2 > b.link.window.windowBytes || len(b.blockRequests) >= maxBlockRequestCount
}

// releaseOverdueBlocks lets other links be asked for the blocks that this one is slow to deliver.
func (b *blockExchange) releaseOverdueBlocks() {
	for ; b.overdueCount < len(b.blockRequests); b.overdueCount++ {
		oldest := b.blockRequests[b.overdueCount]
		m, dueAt := b.link.machine, oldest.sentAt+blockTimeout+2*b.link.comparison.roundTrip
		if !b.link.isClosed && (!m.isDue(dueAt) || !m.isDue(dueAt+time.Duration(oldest.queueLength)*m.findMinBlockDuration())) {
			return
		}
		oldest.peer.segment.requestedBlocks &^= 1 << oldest.index
	}
}

// findMinBlockDuration returns the blockDuration of the fastest link, or zero if none is known.
func (m *Machine) findMinBlockDuration() (minDuration time.Duration) {
	for _, link := range m.links {
		if duration := link.blockExchange.blockDuration; duration > 0 {
			minDuration = min(duration, cmp.Or(minDuration, duration))
		}
	}
	return minDuration
}

// requestBlocks fills the link's window.
func (b *blockExchange) requestBlocks() {
	m := b.link.machine
	for len(b.fetchable) > 0 && !b.isBlockWindowFull() && b.link.requester.isUsable() {
		peer, index := b.selectBlock()
		if peer == nil {
			return
		}
		segment := peer.segment
		m.allocateItem(segment)
		segment.requestedBlocks |= 1 << index
		peer.requestedBlocks |= 1 << index
		start, end := segment.getBlockBounds(index)
		b.blockRequests, b.requestedBlockBytes = append(b.blockRequests, blockRequest{peer, index, m.now, len(b.blockRequests) + 1}), b.requestedBlockBytes+end-start
		// A node with one link passes nothing on, so it leaves the unsent blocks to others.
		acceptsOther := !m.hasOnePeer() && !b.hasSentUnusableBlock && m.canAllocate()
		b.link.send(&BlockRequest{BlockID{segment.Digest, uint64(index)}, acceptsOther})
	}
}

// selectBlock returns a random block of the peer's first few useful segments that no other neighbour has, or else one of the
// first, or nil. Neighbours of a source thus take different blocks and then exchange them, and segments complete in the order of
// their ranks, which leaves little for the last merge.
func (b *blockExchange) selectBlock() (selected *segmentPeer, index int) {
	m := b.link.machine
	var candidates BlockSet
	hasReservation := m.applying == nil
	rareCount, usefulCount := 0, 0
	for position := 0; position < len(b.fetchable) && usefulCount < selectionSegmentCount; position++ {
		peer := b.fetchable[position]
		if !peer.hasMissingBlock() {
			peer.isFetchable, b.fetchable = false, slices.Delete(b.fetchable, position, position+1)
			position--
			continue
		}
		mayAllocate := m.canAllocate() || peer.segment.request == m.requests[0]
		// Whatever fills the memory, each link can fetch its first segment that waits for no other.
		if !mayAllocate && hasReservation && m.holdsAll(peer.segment.Dependencies) {
			mayAllocate, hasReservation = true, false
		}
		blocks, isRare := peer.findUsefulBlocks()
		if blocks == 0 || peer.segment.item == nil && !mayAllocate {
			continue
		}
		if usefulCount++; isRare {
			rareCount++
		}
		if selected == nil || isRare && m.random.IntN(rareCount) == 0 {
			selected, candidates = peer, blocks
		}
	}
	if selected == nil {
		return nil, 0
	}
	for range m.random.IntN(bits.OnesCount64(candidates)) {
		candidates &= candidates - 1
	}
	return selected, bits.TrailingZeros64(candidates)
}

func (m *Machine) canAllocate() bool {
	return m.allocatedBytes < maxAllocatedBytes && !m.isBufferFull()
}

func (m *Machine) allocateItem(segment *relayedSegment) {
	if segment.item == nil {
		segment.item, m.allocatedBytes = make([]byte, segment.Length), m.allocatedBytes+int(segment.Length)
	}
}

// findUsefulBlocks returns the blocks to ask the peer for: if there are any, only the rare ones that no other neighbour has.
func (p *segmentPeer) findUsefulBlocks() (blocks BlockSet, isRare bool) {
	useful := p.blocks &^ (p.segment.heldBlocks | p.segment.requestedBlocks | p.requestedBlocks)
	rare := useful
	for _, other := range p.segment.peers {
		if rare != 0 && other != p && other.link.IsResponsive() {
			rare &^= other.blocks
		}
	}
	return cmp.Or(rare, useful), rare != 0
}

func (b *blockExchange) receiveBlockRequest(received *BlockRequest) {
	block := &Block{BlockID: received.BlockID, SentAtMillis: b.link.machine.getTimestamp()}
	defer b.link.send(block)
	segment := b.link.machine.relayed[received.Digest]
	if segment == nil || segment.heldBlocks&(1<<received.Index) == 0 {
		return
	}
	if peer := b.findUnsentSegment(segment.Rank + selectionSegmentCount); peer != nil && received.AcceptsOther {
		segment = peer.segment
		block.BlockID = BlockID{segment.Digest, uint64(bits.TrailingZeros64(segment.unsentBlocks))}
		segment.unsentBlocks &^= 1 << block.Index
		peer.substitutedBlocks |= 1 << block.Index
	} else if peer := segment.findPeer(b.link); peer != nil && peer.substitutedBlocks&(1<<block.Index) != 0 {
		peer.substitutedBlocks &^= 1 << block.Index
		return // the request has crossed that block
	}
	start, end := segment.getBlockBounds(int(block.Index))
	block.Bytes = segment.item[start:end]
	b.link.responder.sentBacklogBytes += int64(end - start)
	b.link.addCounts(Counts{Sent: segment.countCommits(1 << block.Index)})
}

// findUnsentSegment returns the first segment up to maxRank of which this node is the source, that the peer lacks, and that
// has a block that no relaying neighbour was sent. A source thus uploads every block once before it repeats one.
func (b *blockExchange) findUnsentSegment(maxRank uint64) *segmentPeer {
	m := b.link.machine
	m.unsent = slices.DeleteFunc(m.unsent, func(segment *relayedSegment) bool { return segment.unsentBlocks == 0 })
	for _, segment := range m.unsent {
		if peer := segment.findPeer(b.link); segment.Rank <= maxRank && peer != nil && peer.blocks&segment.unsentBlocks == 0 && peer.needsBlocks() {
			return peer
		}
	}
	return nil
}

func (b *blockExchange) receiveBlock(block *Block) error {
	if len(b.blockRequests) == 0 {
		return fmt.Errorf("%w: a block was not requested", ErrProtocol)
	}
	m, answered := b.link.machine, b.blockRequests[0]
	segment, bit := answered.peer.segment, BlockSet(1)<<answered.index
	start, end := segment.getBlockBounds(answered.index)
	b.link.window.adjustWindow(block.SentAtMillis, len(block.Bytes), minBlockQueueDelayTarget, b.isBlockWindowFull())
	b.link.receiver.receivedBacklogBytes += int64(len(block.Bytes))
	if len(block.Bytes) > 0 {
		b.blockDuration = max(1, m.now-max(answered.sentAt, b.lastBlockAt))
	}
	b.lastBlockAt = m.now
	if answered.peer.requestedBlocks &^= bit; b.overdueCount == 0 {
		segment.requestedBlocks &^= bit
	}
	b.blockRequests, b.overdueCount, b.requestedBlockBytes = b.blockRequests[1:], max(0, b.overdueCount-1), b.requestedBlockBytes-(end-start)
	if len(block.Bytes) == 0 {
		answered.peer.blocks &^= bit &^ segment.heldBlocks
		return nil
	}
	if block.Digest != segment.Digest {
		segment = m.relayed[block.Digest]
	}
	isNeeded := segment != nil && segment.isFetching() && segment.heldBlocks&(1<<block.Index) == 0
	if isNeeded {
		return b.storeBlock(segment, block)
	}
	b.hasSentUnusableBlock = b.hasSentUnusableBlock || segment != answered.peer.segment || int(block.Index) != answered.index
	if segment != nil {
		commitCount := segment.countCommits(1 << block.Index)
		b.link.addCounts(Counts{Received: commitCount, Duplicates: commitCount})
	}
	return nil
}

func (b *blockExchange) storeBlock(segment *relayedSegment, block *Block) error {
	m := b.link.machine
	start, end := segment.getBlockBounds(int(block.Index))
	if end > int(segment.Length) || len(block.Bytes) != end-start {
		return fmt.Errorf("%w: block %d of %d bytes does not fit a segment of %d", ErrProtocol, block.Index, len(block.Bytes), segment.Length)
	}
	m.allocateItem(segment)
	m.relayPeriodBytes += uint64(copy(segment.item[start:], block.Bytes))
	segment.heldBlocks, segment.obtainableAt, m.lastRelayProgressAt = segment.heldBlocks|1<<block.Index, m.now, m.now
	for _, peer := range segment.peers {
		if peer.link == b.link {
			peer.blocks |= 1 << block.Index
		}
		peer.reportBlocks()
	}
	if !segment.isFetching() {
		b.completeSegment(segment)
	}
	return nil
}

// countCommits returns the blocks' share of the segment's commits.
func (s *relayedSegment) countCommits(blocks BlockSet) (count int64) {
	commitCount, blockCount := causal.CountCommits(s.Ranges), int64(s.getBlockCount())
	for index := range blockCount {
		if blocks&(1<<index) != 0 {
			count += commitCount*(index+1)/blockCount - commitCount*index/blockCount
		}
	}
	return count
}

// completeSegment queues a segment whose last block has arrived for the merge. If it is not what was offered, no one link
// is to blame, and its commits are requested from a log instead.
func (b *blockExchange) completeSegment(segment *relayedSegment) {
	m := b.link.machine
	m.fetchingBytes, m.allocatedBytes = m.fetchingBytes-len(segment.item), m.allocatedBytes-len(segment.item)
	m.lastRank, segment.request.link = max(m.lastRank, segment.Rank), b.link
	if xxhash.Sum64(segment.item) == segment.Digest {
		if arrived, err := segment.request.addSegment(segment.item, segment.Digest); err == nil {
			arrived.state, arrived.dependencies, arrived.relayed, m.mayApply = stateDecoded, segment.Dependencies, segment, true
			m.waiting.Add(arrived.size, len(arrived.item))
			return
		}
	}
	m.withdrawRelayed(segment)
	m.scheduleReassignment()
}
