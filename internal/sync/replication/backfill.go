package replication

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
)

// This file requests the commits of which a snapshot has brought only the rows. They are ordinary LogRequests, outside
// the order of the others, so they use only the capacity that new commits leave.

const (
	backfillOrder = math.MaxUint64
	// Arrived history is stored once it has backfillBatchBytes or has waited for maxStagedDelay: each batch reads most of the store.
	// Meanwhile it is staged every backfillDelay, which bounds the loss in a crash. Only the bytes above a batch reduce the link's credit.
	backfillBatchBytes = 24 << 20
	backfillDelay      = 2 * time.Second
	// abandonmentDelay is how long a node waits for another peer to connect before it gives up commits that its peers have pruned.
	abandonmentDelay = 20 * time.Second
)

// backfill is the one response with history that a node receives at a time.
type backfill struct {
	link      *Link
	requestID uint64 // zero once no further segment is accepted
	sentAt    time.Duration
	assembly
	missingCommitCount int64
	// havePeerGapsChanged means that a PendingHistory has arrived since the request, so that a refusal can be outdated.
	havePeerGapsChanged bool

	// segments have arrived and are not being stored.
	segments       []*commit.Segment
	byteCount      int
	firstArrivedAt time.Duration
	// stagedCount of segments were staged at stagedAt, which is otherwise firstArrivedAt.
	stagedCount int
	stagedAt    time.Duration
	isBusy      bool // a task is running
}

func (b *backfill) isReceivingFrom(link *Link) bool {
	return b != nil && b.link == link && b.requestID != 0
}

func (b *backfill) getWaitStart() time.Duration { return b.sentAt }

func (b *backfill) canMoveTo(other *Link) bool {
	ranges := other.peerHistory.listHistory()
	_, prunedCount := other.peerHistory.findPrunedHistory(ranges)
	return other.checkpoint.hasCaughtUp && len(ranges) > 0 && prunedCount == 0
}

func (b *backfill) stopReceiving() {
	if b != nil && b.requestID != 0 {
		b.link.receiver.keepPartialItem(&b.assembly)
		b.link.send(&Cancel{ID: b.requestID})
		b.requestID, b.link.machine.historyStoppedAt = 0, b.link.machine.now
	}
}

// listHistory returns the commits of the first gap that the peer has announced, unless it can supply none. They are causally
// closed within the gap. The peer sends those that precede its own pending history, and refuses the rest.
func (h *peerHistory) listHistory() (ranges []causal.Range) {
	m := h.link.machine
	if len(m.gaps) == 0 || h.link.scopeExchange.isActive() {
		return nil
	}
	if !h.link.IsCompared() || !h.link.IsResponsive() || h.link.isFinishSent || h.hasRefusedHistory || h.link.drain.receiveErr != nil {
		return nil
	}
	hasAvailable := false
	for _, pending := range m.gaps[0].ListRanges() {
		if pending.Last = min(pending.Last, h.link.peerSet.getHeld(pending.Epoch)); pending.First <= pending.Last {
			ranges = append(ranges, pending)
			hasAvailable = hasAvailable || !h.isPendingAtPeer(causal.Dot{Epoch: pending.Epoch, Sequence: pending.First})
		}
	}
	if !hasAvailable {
		return nil
	}
	return ranges
}

// findPrunedHistory returns the last commit of each of ranges that the peer has pruned, and the number of such commits.
func (h *peerHistory) findPrunedHistory(ranges []causal.Range) (pruned causal.Coverage, commitCount uint64) {
	pruned = causal.Coverage{}
	for _, pending := range ranges {
		if last := min(pending.Last, h.peerPruned[pending.Epoch]); last >= pending.First {
			pruned[pending.Epoch], commitCount = last, commitCount+last-pending.First+1
		}
	}
	return pruned, commitCount
}

// isNeededForHistory reports whether a one-shot link must stay open for this node's history.
func (h *peerHistory) isNeededForHistory() bool {
	current := h.link.machine.backfill
	return current != nil && current.link == h.link || (current == nil || h.link.options.IsOneShot) && len(h.listHistory()) > 0
}

func (m *Machine) scheduleBackfill() {
	current := m.backfill
	if current != nil && current.link.liveness.isUnresponsive && len(m.links) > 1 {
		current.stopReceiving()
	}
	switch {
	case current == nil:
		if len(m.gaps) > 0 && m.snapshotImport == nil && !m.isRecovering {
			m.startBackfill()
		}
	case current.isBusy:
	case len(current.segments) == 0:
		if current.requestID == 0 {
			m.backfill = nil
			m.refreshGaps()
			m.scheduleBackfill()
		}
	case current.requestID == 0 || current.byteCount >= backfillBatchBytes || m.isDue(current.firstArrivedAt+maxStagedDelay):
		segments := current.takeSegments()
		current.startTask(func(ctx context.Context) error { return m.replica.Backfill(ctx, segments) })
	case current.stagedCount < len(current.segments) && m.isDue(current.stagedAt+backfillDelay):
		segments := slices.Clone(current.segments[current.stagedCount:])
		current.stagedCount, current.stagedAt = len(current.segments), m.now
		current.startTask(func(context.Context) error {
			m.replica.(SegmentStager).StageHistory(segments)
			return nil
		})
	}
}

// startBackfill asks the link that has pruned least, and among equals one without a penalty, or abandons what even that one has pruned.
func (m *Machine) startBackfill() {
	var best *Link
	leastPrunedCount := uint64(math.MaxUint64)
	for _, link := range m.links {
		if ranges := link.peerHistory.listHistory(); len(ranges) > 0 {
			_, prunedCount := link.peerHistory.findPrunedHistory(ranges)
			if prunedCount < leastPrunedCount || prunedCount == leastPrunedCount && link.HasCaughtUp() &&
				(!best.HasCaughtUp() || link.requester.penaltyEndsAt < best.requester.penaltyEndsAt) {
				best, leastPrunedCount = link, prunedCount
			}
		}
	}
	switch {
	case best == nil || !best.checkpoint.hasCaughtUp:
	case leastPrunedCount == 0:
		ranges := best.peerHistory.listHistory()
		m.lastRequestID++
		best.requester.startTransfer()
		m.backfill = &backfill{link: best, requestID: m.lastRequestID, sentAt: m.now, missingCommitCount: causal.CountCommits(ranges)}
		best.send(&LogRequest{ID: m.lastRequestID, Order: backfillOrder, Ranges: ranges, Resume: best.receiver.getResumePoint(&m.backfill.assembly)})
	case best.options.IsOneShot || best.isFinishRequested || m.isDue(max(best.peerHistory.prunedAt, m.historyStoppedAt)+abandonmentDelay):
		pruned, _ := best.peerHistory.findPrunedHistory(best.peerHistory.listHistory())
		m.backfill = &backfill{link: best}
		m.backfill.startTask(func(ctx context.Context) error { return m.replica.AbandonHistory(ctx, pruned) })
	}
}

func (b *backfill) takeSegments() (segments []*commit.Segment) {
	b.link.receiver.addBufferedBytes(-max(0, b.byteCount-backfillBatchBytes))
	segments, b.segments, b.byteCount, b.stagedCount = b.segments, nil, 0, 0
	return segments
}

func (b *backfill) startTask(run func(context.Context) error) {
	var err error
	b.isBusy = true
	b.link.machine.startTask(func(ctx context.Context) { err = run(ctx) }, func() {
		if b.isBusy = false; err != nil {
			b.takeSegments()
			b.link.machine.failReceiving(b.link, fmt.Errorf("receiving history from %s: %w", b.link.options.Member, err))
		}
	})
}

func (b *backfill) receiveData(data *Data) error {
	item, err := b.link.receiver.assembleItem(&b.assembly, data)
	if item == nil {
		return err
	}
	segment := SplitSegment(item)
	ranges, err := commit.DecodeRanges(segment.Headers)
	if err != nil {
		return err
	}
	if len(b.segments) == 0 {
		b.firstArrivedAt, b.stagedAt = b.link.machine.now, b.link.machine.now
	}
	b.segments, b.byteCount = append(b.segments, segment), b.byteCount+len(item)
	b.link.receiver.addBufferedBytes(min(len(item), max(0, b.byteCount-backfillBatchBytes)))
	if b.missingCommitCount -= causal.CountCommits(ranges); b.missingCommitCount <= 0 {
		b.requestID = 0
	}
	return nil
}

func (b *backfill) receivePruned(pruned *Pruned) {
	link := b.link
	b.requestID, link.peerHistory.hasRefusedHistory = 0, !b.havePeerGapsChanged
	if link.peerHistory.peerPruned == nil {
		link.peerHistory.peerPruned, link.peerHistory.prunedAt = causal.Coverage{}, link.machine.now
	}
	for _, dot := range pruned.Dots {
		link.peerHistory.hasRefusedHistory = link.peerHistory.hasRefusedHistory && link.peerHistory.peerPruned.Covers(dot)
		link.peerHistory.peerPruned.Add(dot)
	}
}

// listPruned returns the Dots of the Pruned that refuses source, whose read has failed with readErr.
func (m *Machine) listPruned(source itemSource, readErr error) (dots []causal.Dot) {
	if skipped, isSkipped := errors.AsType[*commitlog.SkippedError](readErr); isSkipped {
		return skipped.Dots
	}
	if log, isLog := source.(*logSource); isLog {
		for _, requested := range log.ranges {
			if record, _ := m.graph.GetRecord(requested.Epoch); record.Pruned >= requested.First {
				dots = append(dots, causal.Dot{Epoch: record.Epoch, Sequence: record.Pruned})
			}
		}
	}
	return dots
}
