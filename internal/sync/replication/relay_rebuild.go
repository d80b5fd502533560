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
		if !link.canRebuild(segment) || !link.canTakeOver(segment.request) || segment.heldBlocks == 0 && (link.isBetweenServers || m.hasOnePeer()) {
			continue
		}
		peer := segment.findPeer(link)
		if slices.Contains(link.awaitedRebuilds, peer) && m.now < peer.rebuildRequestedAt+deadTimeout {
			return true
		}
		if peer != nil && peer.rebuildRequestedAt != 0 {
			return false // it encoded other bytes, or has evicted them
		}
		if best == nil || link.countRebuilds() < best.countRebuilds() {
			best = link
		}
	}
	if best != nil && best.countRebuilds() < maxRebuildCount {
		if segment.findPeer(best) == nil {
			segment.addPeer(best)
		}
		peer := segment.findPeer(best)
		peer.rebuildRequestedAt, best.awaitedRebuilds = m.now, append(best.awaitedRebuilds, peer)
		best.send(&RebuildRequest{segment.Offer})
		return true
	}
	// The rebuilt segments can be waiting for memory that only this one can release.
	return best != nil && (m.canAllocate() || m.applying != nil)
}

func (l *Link) canRebuild(segment *relayedSegment) bool {
	return l.isUsable() && !l.needsSnapshot && !l.hasUnlistedCommits() && !l.options.IsOneShot &&
		!slices.ContainsFunc(segment.Ranges, func(held causal.Range) bool { return l.ahead[held.Epoch] < held.Last })
}

// countRebuilds returns the number of incomplete segments that the peer is rebuilding or has rebuilt.
func (l *Link) countRebuilds() int {
	l.awaitedRebuilds = slices.DeleteFunc(l.awaitedRebuilds, func(peer *segmentPeer) bool {
		return !peer.segment.isFetching()
	})
	count := len(l.awaitedRebuilds)
	for _, peer := range l.fetchable {
		if peer.rebuildRequestedAt != 0 && peer.hasMissingBlock() {
			count++
		}
	}
	return count
}

func (l *Link) receiveRebuildRequest(received *RebuildRequest) error {
	m := l.machine
	source := &logSource{replica: m.replica, ranges: slices.Clone(received.Ranges), needsWholeItems: true}
	causal.SortRanges(source.ranges)
	if err := m.checkRequestedRanges(source.ranges); err != nil {
		return err
	}
	if m.relayed[received.Digest] != nil || l.rebuildTaskCount >= 2*maxRebuildCount {
		l.answerRebuildRequest(received.Digest)
		return nil
	}
	var rebuilt item
	l.rebuildTaskCount++
	// After an error the peer requests the log, whose response reports it.
	m.startTask(func(ctx context.Context) { rebuilt, _, _ = source.readItem(ctx) }, func() {
		l.rebuildTaskCount--
		source.release(m)
		if rebuilt.digest == received.Digest && uint64(len(rebuilt.bytes)) == received.Length && m.relayed[received.Digest] == nil {
			segment := &relayedSegment{Offer: received.Offer, item: rebuilt.bytes}
			segment.heldBlocks, m.relayed[segment.Digest] = segment.getAllBlocks(), segment
			m.cacheRelayed(segment)
		}
		l.answerRebuildRequest(received.Digest)
	})
	return nil
}

func (l *Link) answerRebuildRequest(digest uint64) {
	answer := SegmentBlocks{Digest: digest}
	if segment := l.machine.relayed[digest]; segment != nil && !l.isClosed {
		if answer.Blocks = segment.heldBlocks; segment.findPeer(l) == nil {
			segment.addPeer(l)
		}
	}
	l.send(&Availability{[]SegmentBlocks{answer}})
}

// keepActiveWhileRelaying keeps a laptop's link from becoming idle, so that the laptop notices within seconds if this node dies
// before it has passed on the laptop's commits.
func (l *Link) keepActiveWhileRelaying() {
	if m := l.machine; len(m.relayed) > len(m.unaccepted) && !l.options.IsOutbound && !l.isBetweenServers {
		l.isHeartbeatPending = true
		m.isDue(m.now + heartbeatInterval)
	}
}
