package replication

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
)

// application is a running Apply. The machine offers it each segment that fits the batch, and it takes the
// first ones and, if it is large, all that were offered before it has decoded the others.
type application struct {
	segments []*pendingSegment
	size     BatchSize // of segments
	// isIsolated means that the Apply is expected to fail, and so is offered no more segments.
	isIsolated bool
	// duplicateCounts has, for each segment, the commits that this node held when it was offered.
	duplicateCounts []int64

	// lastBulkOfferAt is when the last segment above maxSmallResponseBytes was offered.
	startedAt, lastBulkOfferAt time.Duration

	// These fields are shared by the machine and the task. offered has the batches of segments. wakeup is signalled
	// when it changes, and closed when the task should no longer wait for that.
	offered atomic.Pointer[[]commit.Batch]
	wakeup  chan struct{}

	isWakeupClosed bool // belongs to the machine
	takenCount     int  // belongs to the task until it finishes
}

// takeBatches returns the offered batches that no earlier call returned.
func (a *application) takeBatches() []commit.Batch {
	batches := (*a.offered.Load())[a.takenCount:]
	a.takenCount += len(batches)
	return batches
}

func (m *Machine) startApplying(selected []*pendingSegment, isIsolated bool) {
	selected, isLimited := m.limitLiveBatch(selected)
	started := &application{isIsolated: isIsolated, startedAt: m.now, wakeup: make(chan struct{}, 1)}
	m.applying = started
	m.offerSegments(selected)
	var result commit.ApplyResult
	var err error
	m.startTask(func(ctx context.Context) {
		result, err = m.replica.ApplyArriving(ctx, started.takeBatches(), started.waitForBatches)
	}, func() {
		m.applying, m.mayDecode, m.mayApply = nil, true, true
		if started.size.itemBytes >= minBulkApplyBytes {
			m.lastBulkApplyAt, m.lastBulkApplyDuration = m.now, m.now-started.startedAt
		}
		m.withdrawSegments(started.segments[started.takenCount:])
		if areAllLive(started.segments) {
			updateAverage(&m.liveApplyDuration, min(m.now-started.startedAt, maxRoundDuration))
		}
		m.paceApplies(started.startedAt, isLimited)
		if taken := started.segments[:started.takenCount]; err != nil {
			m.failApply(taken, err)
		} else {
			m.finishApply(taken, started.duplicateCounts, result)
		}
	})
}

// offerSegments sets the segments of the running Apply to selected, which starts with those offered before.
func (m *Machine) offerSegments(selected []*pendingSegment) {
	if index := slices.IndexFunc(selected, func(segment *pendingSegment) bool { return segment.batch.Dictionary != nil }); index >= 0 {
		selected = selected[:index] // it has yet to be expanded
	}
	running, batches := m.applying, make([]commit.Batch, len(selected))
	for _, segment := range selected[len(running.segments):] {
		segment.state = stateApplying
		m.waiting.addSigned(segment.size, len(segment.item), -1)
		running.size.Add(segment.size, len(segment.item))
		if len(segment.item) > maxSmallResponseBytes {
			running.lastBulkOfferAt = m.now
		}
		var duplicateCount int64
		for _, held := range segment.ranges {
			duplicateCount += int64(min(max(m.local.GetLast(held.Epoch), held.First-1), held.Last) - (held.First - 1))
		}
		running.duplicateCounts = append(running.duplicateCounts, duplicateCount)
	}
	for index, segment := range selected {
		batches[index] = segment.batch
	}
	running.segments = selected
	running.offered.Store(&batches)
	if !running.isWakeupClosed {
		concurrent.Signal(running.wakeup)
	}
}

// withdrawSegments makes segments that were not applied wait for another Apply.
func (m *Machine) withdrawSegments(segments []*pendingSegment) {
	for _, segment := range segments {
		segment.state = stateDecoded
		m.waiting.Add(segment.size, len(segment.item))
	}
}

func (m *Machine) finishApply(applied []*pendingSegment, duplicateCounts []int64, result commit.ApplyResult) {
	m.refresh()
	for index, segment := range applied {
		m.cacheRelayed(segment.relayed)
		segment.request.segments[0] = nil
		segment.request.segments = segment.request.segments[1:]
		segment.request.link.addCounts(Counts{Duplicates: duplicateCounts[index]})
		result.DuplicateCount -= int(duplicateCounts[index])
	}
	// The rest entered the store by another way during the Apply.
	m.totals.Duplicates += int64(result.DuplicateCount)
	m.removeFinishedRequests()
}
