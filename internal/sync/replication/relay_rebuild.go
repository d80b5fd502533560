package replication

import (
	"context"
	"slices"

	"meshdb/internal/model/causal"
)

// This file gives a swarm a new source when its source has died. Equal commits usually encode to equal bytes, so a neighbour
// that holds them durably can rebuild a segment, and the blocks that have already spread stay useful.

// requestRebuild reports whether a neighbour is, or can later be, asked to rebuild the stalled or slow segment.
func (m *Machine) requestRebuild(segment *relayedSegment) bool {
	if segment.isWithdrawn {
		return false
	}
	var best *Link
	for _, link := range m.links {
		// If no block has arrived, a server's log costs no more. A laptop's uplink is shared by its siblings, which have the same commits.
		if !link.blockExchange.canRebuild(segment) || !link.requester.canTakeOver(segment.request) || segment.heldBlocks == 0 && (link.isBetweenServers || m.hasOnePeer()) {
			continue
		}
		peer := segment.findPeer(link)
		if slices.Contains(link.blockExchange.awaitedRebuilds, peer) && m.now < peer.rebuildRequestedAt+deadTimeout {
			return true
		}
		if peer != nil && peer.rebuildRequestedAt != 0 {
			return false // it encoded other bytes, or has evicted them
		}
		if best == nil || link.blockExchange.countRebuilds() < best.blockExchange.countRebuilds() {
			best = link
		}
	}
	if best != nil && best.blockExchange.countRebuilds() < maxRebuildCount {
		if segment.findPeer(best) == nil {
			segment.addPeer(best)
		}
		peer := segment.findPeer(best)
		peer.rebuildRequestedAt, best.blockExchange.awaitedRebuilds = m.now, append(best.blockExchange.awaitedRebuilds, peer)
		best.send(&RebuildRequest{segment.Offer})
		return true
	}
	// The rebuilt segments can be waiting for memory that only this one can release.
	return best != nil && (m.canAllocate() || m.applying != nil)
}

func (b *blockExchange) canRebuild(segment *relayedSegment) bool {
	return b.link.requester.isUsable() && !b.link.requester.needsSnapshot && !b.link.peerSet.hasUnlistedCommits() && !b.link.options.IsOneShot &&
		!slices.ContainsFunc(segment.Ranges, func(held causal.Range) bool { return b.link.peerSet.ahead[held.Epoch] < held.Last })
}

// countRebuilds returns the number of incomplete segments that the peer is rebuilding or has rebuilt.
func (b *blockExchange) countRebuilds() int {
	b.awaitedRebuilds = slices.DeleteFunc(b.awaitedRebuilds, func(peer *segmentPeer) bool {
		return !peer.segment.isFetching()
	})
	count := len(b.awaitedRebuilds)
	for _, peer := range b.fetchable {
		if peer.rebuildRequestedAt != 0 && peer.hasMissingBlock() {
			count++
		}
	}
	return count
}

func (b *blockExchange) receiveRebuildRequest(received *RebuildRequest) error {
	m := b.link.machine
	source := &logSource{replica: m.replica, ranges: slices.Clone(received.Ranges), needsWholeItems: true}
	causal.SortRanges(source.ranges)
	if err := m.checkRequestedRanges(source.ranges); err != nil {
		return err
	}
	if m.relayed[received.Digest] != nil || b.rebuildTaskCount >= 2*maxRebuildCount {
		b.answerRebuildRequest(received.Digest)
		return nil
	}
	var rebuilt item
	b.rebuildTaskCount++
	// After an error the peer requests the log, whose response reports it.
	m.startTask(func(ctx context.Context) { rebuilt, _, _ = source.readItem(ctx) }, func() {
		b.rebuildTaskCount--
		source.release(m)
		if rebuilt.digest == received.Digest && uint64(len(rebuilt.bytes)) == received.Length && m.relayed[received.Digest] == nil {
			segment := &relayedSegment{Offer: received.Offer, item: rebuilt.bytes}
			segment.heldBlocks, m.relayed[segment.Digest] = segment.getAllBlocks(), segment
			m.cacheRelayed(segment)
		}
		b.answerRebuildRequest(received.Digest)
	})
	return nil
}

func (b *blockExchange) answerRebuildRequest(digest uint64) {
	answer := SegmentBlocks{Digest: digest}
	if segment := b.link.machine.relayed[digest]; segment != nil && !b.link.isClosed {
		if answer.Blocks = segment.heldBlocks; segment.findPeer(b.link) == nil {
			segment.addPeer(b.link)
		}
	}
	b.link.send(&Availability{[]SegmentBlocks{answer}})
}

// keepActiveWhileRelaying keeps a laptop's link from becoming idle, so that the laptop notices within seconds if this node dies
// before it has passed on the laptop's commits.
func (b *blockExchange) keepActiveWhileRelaying() {
	if m := b.link.machine; len(m.relayed) > len(m.unaccepted) && !b.link.options.IsOutbound && !b.link.isBetweenServers && !b.link.options.IsPeerScoped {
		b.link.liveness.isHeartbeatPending = true
		m.isDue(m.now + heartbeatInterval)
	}
}
