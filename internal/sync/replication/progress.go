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
func (l *Link) HasCaughtUp() bool { return l.hasCaughtUp }

// ListAwaited returns the peer's last commit of each epoch of the current checkpoint, if this node may lack it.
func (l *Link) ListAwaited() []causal.Dot { return slices.Clone(l.awaitedHere) }

func (l *Link) advanceCheckpoint() {
	m := l.machine
	l.awaitedHere, l.awaitedThere = dropSatisfied(l.awaitedHere, m.local.Covers), dropSatisfied(l.awaitedThere, l.holds)
	if !l.hasCaughtUp && len(l.awaitedHere) == 0 {
		l.hasCaughtUp, m.output.HasLinkChanged = true, true
	}
	if len(l.awaitedHere)+len(l.awaitedThere) > 0 {
		return
	}
	m.output.HasLinkChanged = m.output.HasLinkChanged || !l.hasCompleted
	l.hasCompleted, l.completeAsOf = true, max(l.completeAsOf, min(l.checkpointAt, l.lastReceivedAt))
	l.sentBacklogBytes, l.receivedBacklogBytes = 0, 0
	if len(l.ahead) == 0 && l.common.CountCommits() == m.local.CountCommits() {
		l.completeAsOf = l.lastReceivedAt
	} else if m.isDue(l.checkpointAt + checkpointInterval) {
		l.takeCheckpoint()
	}
}

func (l *Link) takeCheckpoint() {
	l.checkpointAt = l.machine.now
	l.awaitedHere, l.awaitedThere = listDots(l.ahead), l.machine.local.ListMissingTips(l.common)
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
	for epoch, last := range l.ahead {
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
	progress := Progress{CompleteAsOf: l.completeAsOf}
	progress.IsComplete = l.hasCompleted && (len(l.awaitedHere)+len(l.awaitedThere) == 0 || l.machine.now < l.checkpointAt+maxCompleteLag)
	if progress.IsComplete {
		return progress
	}
	onlyHere, onlyThere := l.CountDifference()
	if len(l.awaitedThere) > 0 {
		progress.Sending = Backlog{CommitCount: onlyHere, DoneBytes: l.sentBacklogBytes}
		for _, queued := range l.responses {
			followingBytes, isKnown := queued.source.estimateUnreadBytes()
			progress.Sending.RemainingBytes += int64(queued.queuedBytes-queued.offset) + followingBytes
			progress.Sending.IsSizeUnknown = progress.Sending.IsSizeUnknown || !isKnown
		}
	}
	if len(l.awaitedHere) > 0 {
		progress.Receiving = Backlog{CommitCount: onlyThere, DoneBytes: l.receivedBacklogBytes}
		for _, pending := range l.unanswered {
			progress.Receiving.RemainingBytes += pending.remainingBytes
		}
		progress.Receiving.RemainingBytes += l.countRelayedBytes()
		progress.Receiving.IsSizeUnknown = l.machine.snapshotImport.isReceivingFrom(l)
	}
	return progress
}

// countRelayedBytes returns the link's share of the missing blocks of the segments that its peer has announced.
func (l *Link) countRelayedBytes() (byteCount int64) {
	for _, peer := range l.fetchable {
		segment, holderCount := peer.segment, 0
		if !segment.isFetching() || l.lacksAll(segment.Ranges) {
			continue
		}
		for _, other := range segment.peers {
			if !other.link.isClosed && !other.link.lacksAll(segment.Ranges) {
				holderCount++
			}
		}
		blockCount := segment.getBlockCount()
		byteCount += int64(int(segment.Length) * (blockCount - bits.OnesCount64(segment.heldBlocks)) / blockCount / max(1, holderCount))
	}
	return byteCount
}
