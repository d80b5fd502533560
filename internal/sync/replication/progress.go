package replication

import (
	"math/bits"
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

// checkpoint tracks the exchange of what the two sides held at one time. The first is the pair of summaries. When one
// is complete the next is taken, so a link under continuous writes is complete as of a recent time.
type checkpoint struct {
	link *Link

	checkpointAt time.Duration
	// awaitedHere and awaitedThere are the parts of the checkpoint that this node and the peer may still lack.
	awaitedHere, awaitedThere []causal.Dot
	hasCaughtUp, hasCompleted bool
	completeAsOf              time.Duration
}

// Backlog is what one direction of a link has left to transfer.
type Backlog struct {
	// CommitCount counts the commits that only the sending side shows.
	CommitCount int64
	// RemainingBytes estimates their bytes that have not crossed. It omits a snapshot, for which IsSizeUnknown is set.
	RemainingBytes int64
	IsSizeUnknown  bool
	// DoneBytes counts the bytes that have crossed since the link was last complete.
	DoneBytes int64
}

// Progress describes a compared link.
type Progress struct {
	// Sending and Receiving are zero in a direction that has completed its checkpoint.
	Sending, Receiving Backlog
	// IsComplete means that neither side lags by more than maxCompleteLag.
	IsComplete bool
	// CompleteAsOf is the last time of which each side shows all that the other did, or zero.
	CompleteAsOf time.Duration
}

// HasCaughtUp reports whether this node shows all that the peer did when the link opened.
func (l *Link) HasCaughtUp() bool { return l.checkpoint.hasCaughtUp }

// ListAwaited returns the peer's last commit of each epoch of the current checkpoint, if this node may lack it.
func (l *Link) ListAwaited() []causal.Dot { return slices.Clone(l.checkpoint.awaitedHere) }

func (c *checkpoint) advanceCheckpoint() {
	m := c.link.machine
	c.awaitedHere, c.awaitedThere = dropSatisfied(c.awaitedHere, m.local.Covers), dropSatisfied(c.awaitedThere, c.link.peerSet.holds)
	if !c.hasCaughtUp && len(c.awaitedHere) == 0 && c.link.scopeExchange.hasCaughtUp() {
		c.hasCaughtUp, m.output.HasLinkChanged = true, true
	}
	if len(c.awaitedHere)+len(c.awaitedThere) > 0 || !c.link.scopeExchange.isComplete() || c.isDownloading() {
		return
	}
	m.output.HasLinkChanged = m.output.HasLinkChanged || !c.hasCompleted
	c.hasCompleted, c.completeAsOf = true, max(c.completeAsOf, min(c.checkpointAt, c.link.liveness.lastReceivedAt))
	c.link.responder.sentBacklogBytes, c.link.receiver.receivedBacklogBytes = 0, 0
	if len(c.link.peerSet.ahead) == 0 && (c.link.peerSet.common.CountCommits() == m.local.CountCommits() || c.link.scopeExchange.isServer()) {
		c.completeAsOf = c.link.liveness.lastReceivedAt
	} else if m.isDue(c.checkpointAt + checkpointInterval) {
		c.takeCheckpoint()
	}
}

func (c *checkpoint) takeCheckpoint() {
	c.checkpointAt = c.link.machine.now
	if c.awaitedHere = listDots(c.link.peerSet.ahead); !c.link.scopeExchange.isServer() {
		c.awaitedThere = c.link.machine.local.ListMissingTips(c.link.peerSet.common)
	}
}

func (c *checkpoint) isDownloading() bool {
	download := c.link.machine.findScopeImport(c.link)
	return download != nil && download.hasData
}

// dropSatisfied removes satisfied dots from the end of dots, so that repeated calls take linear time in total.
func dropSatisfied(dots []causal.Dot, isSatisfied func(causal.Dot) bool) []causal.Dot {
	for index, dot := range slices.Backward(dots) {
		if !isSatisfied(dot) {
			return dots[:index+1]
		}
	}
	return nil
}

// maxUnreceivedEpochCount bounds ListUnreceived. A node that joins lacks every epoch.
const maxUnreceivedEpochCount = 256

// ListUnreceived returns the peer's last commit of each epoch of which this node lacks some, also after the link has ended.
func (l *Link) ListUnreceived() []causal.Dot {
	unreceived := causal.Coverage{}
	for epoch, last := range l.peerSet.ahead {
		if last > l.machine.local.GetLast(epoch) {
			if unreceived[epoch] = last; len(unreceived) == maxUnreceivedEpochCount {
				break
			}
		}
	}
	return listDots(unreceived)
}

// GetProgress returns the link's progress, now or when it ended.
func (l *Link) GetProgress() Progress {
	if l.isClosed {
		return l.finalProgress
	}
	progress := Progress{CompleteAsOf: l.checkpoint.completeAsOf}
	progress.IsComplete = l.checkpoint.hasCompleted &&
		(len(l.checkpoint.awaitedHere)+len(l.checkpoint.awaitedThere) == 0 || l.machine.now < l.checkpoint.checkpointAt+maxCompleteLag)
	if l.machine.scopes.isScoped && l.IsWithoutDownloads() {
		progress.CompleteAsOf = 0
	}
	download := l.machine.findScopeImport(l)
	if l.GetScopeFault() != "" || l.IsPeerBehind() || l.checkpoint.isDownloading() && l.machine.now >= download.firstDataAt+maxCompleteLag {
		progress.IsComplete = false
	}
	if progress.IsComplete {
		return progress
	}
	onlyHere, onlyThere := l.CountDifference()
	if len(l.checkpoint.awaitedThere) > 0 || l.IsPeerBehind() {
		progress.Sending = Backlog{CommitCount: onlyHere, DoneBytes: l.responder.sentBacklogBytes}
		for _, queued := range l.responder.responses {
			followingBytes, isKnown := queued.source.estimateUnreadBytes()
			progress.Sending.RemainingBytes += int64(queued.queuedBytes-queued.offset) + followingBytes
			progress.Sending.IsSizeUnknown = progress.Sending.IsSizeUnknown || !isKnown
		}
	}
	if len(l.checkpoint.awaitedHere) > 0 {
		progress.Receiving = Backlog{CommitCount: onlyThere, DoneBytes: l.receiver.receivedBacklogBytes}
		for _, pending := range l.requester.unanswered {
			progress.Receiving.RemainingBytes += pending.remainingBytes
		}
		progress.Receiving.RemainingBytes += l.blockExchange.countRelayedBytes()
		progress.Receiving.IsSizeUnknown = l.machine.snapshotImport.isReceivingFrom(l)
	}
	if download != nil {
		progress.Receiving.DoneBytes = l.receiver.receivedBacklogBytes
		progress.Receiving.RemainingBytes += download.remainingBytes
	}
	return progress
}

// countRelayedBytes returns the link's share of the missing blocks of the segments that its peer has announced.
func (b *blockExchange) countRelayedBytes() (byteCount int64) {
	for _, peer := range b.fetchable {
		segment, holderCount := peer.segment, 0
		if !segment.isFetching() || b.link.peerSet.lacksAll(segment.Ranges) {
			continue
		}
		for _, other := range segment.peers {
			if !other.link.isClosed && !other.link.peerSet.lacksAll(segment.Ranges) {
				holderCount++
			}
		}
		blockCount := segment.getBlockCount()
		byteCount += int64(int(segment.Length) * (blockCount - bits.OnesCount64(segment.heldBlocks)) / blockCount / max(1, holderCount))
	}
	return byteCount
}
