package replication

import (
	"context"
	"slices"
	"time"

	"meshdb/internal/model/commit"
)

// A merge reads and rewrites most of the store whatever its size, so the segments of a slow response wait for one merge.
// Meanwhile they are staged: expanded, so that an unresolved name is noticed at once, and written to a file, so that a restart
// loses none of them.

// SegmentStager is a Replica that has rows and a disk. statesync.Replica documents the methods.
type SegmentStager interface {
	StageSegment(batch commit.Batch) (*commit.Segment, error)
	StageHistory(segments []*commit.Segment)
	ReleaseStagingMemory()
	DiscardStagedSegments()
	HasStagedSegments() bool
	ApplyStagedSegments(ctx context.Context)
}

const (
	// maxStagedDelay is how long a staged segment waits for the rest of its response.
	maxStagedDelay = 2 * time.Minute
	// At least minOverlappedMergeBytes are merged when they are overlappedMergeFactor times the rest of their response. That merge ends
	// before the transfer does, and leaves a short one that nothing overlaps.
	minOverlappedMergeBytes = 4 << 20
	overlappedMergeFactor   = 24
)

// segmentStaging is a machine's state of its SegmentStager, which runs one task at a time. No Apply starts meanwhile.
type segmentStaging struct {
	isStagerBusy, hasStagedSegments, hasStagingMemory bool
	// isRecovering is set while the segments that an earlier process staged are applied. Requests would repeat them.
	isRecovering bool
}

func (m *Machine) startStagerTask(run func(context.Context, SegmentStager), finish func()) {
	m.isStagerBusy = true
	m.startTask(func(ctx context.Context) { run(ctx, m.replica.(SegmentStager)) }, func() {
		m.isStagerBusy, m.mayApply = false, true
		finish()
	})
}

func (m *Machine) recoverStagedSegments() {
	if stager, canStage := m.replica.(SegmentStager); canStage && stager.HasStagedSegments() {
		m.isRecovering = true
		m.startStagerTask(func(ctx context.Context, stager SegmentStager) { stager.ApplyStagedSegments(ctx) }, func() {
			m.isRecovering = false
			m.refresh()
		})
	}
}

// getStagedDeadline returns when to merge readyBytes of segments, which include staged.
func (m *Machine) getStagedDeadline(staged *pendingSegment, readyBytes int) time.Duration {
	if int64(readyBytes) >= max(minOverlappedMergeBytes, overlappedMergeFactor*staged.request.remainingBytes) {
		return m.now
	}
	return staged.arrivedAt + maxStagedDelay
}

func isStaged(segment *pendingSegment) bool { return segment.isStaged }

func (s *pendingSegment) needsStaging() bool {
	return !s.isStaged && (s.batch.Dictionary != nil || s.request.abbreviation.defersMerge)
}

// stageSegments starts to stage ready, which is in causal order, through the last segment that needs it. It returns false if none does.
func (m *Machine) stageSegments(ready []*pendingSegment) bool {
	for len(ready) > 0 && !ready[len(ready)-1].needsStaging() {
		ready = ready[:len(ready)-1]
	}
	if len(ready) == 0 {
		return false
	}
	segments := slices.DeleteFunc(slices.Clone(ready), isStaged)
	batches := make([]commit.Batch, len(segments))
	for index, segment := range segments {
		batches[index] = segment.batch
	}
	var results []*commit.Segment
	var err error
	m.startStagerTask(func(_ context.Context, stager SegmentStager) {
		for index := 0; index < len(batches) && err == nil; index++ {
			var result *commit.Segment
			if result, err = stager.StageSegment(batches[index]); err == nil {
				results = append(results, result)
			}
		}
	}, func() {
		m.hasStagedSegments, m.hasStagingMemory = true, true
		for index, result := range results {
			m.finishStaging(segments[index], result)
		}
		if err != nil && segments[len(results)].state != stateDropped {
			m.rejectExpansion(segments[len(results)])
		}
	})
	return true
}

func (m *Machine) finishStaging(segment *pendingSegment, expanded *commit.Segment) {
	if segment.isStaged = true; segment.state != stateDropped && segment.batch.Dictionary != nil {
		item := EncodeSegment(expanded)
		m.waiting.itemBytes += len(item) - len(segment.item)
		segment.item, segment.batch = item, commit.Batch{Segment: SplitSegment(item)}
	}
}

// rejectExpansion drops failed and the segments after it, which are requested again with full keys. Those before it stay.
func (m *Machine) rejectExpansion(failed *pendingSegment) {
	rejected := failed.request
	index := slices.Index(rejected.segments, failed)
	kept := &request{order: rejected.order, link: rejected.link, sentAt: rejected.sentAt, segments: rejected.segments[:index:index]}
	for _, segment := range kept.segments {
		segment.request = kept
	}
	rejected.segments, m.requests = rejected.segments[index:], slices.Insert(m.requests, slices.Index(m.requests, rejected), kept)
	m.abandonRequests(func(pending *request) bool { return pending == rejected }, true)
	m.abbreviationRetryAt = m.now + abbreviationRetryDelay
}

// releaseStagedSegments frees the stager's memory when their merge starts, and its file when that has ended.
func (m *Machine) releaseStagedSegments() {
	switch {
	case !m.hasStagedSegments || m.isStagerBusy:
	case m.hasStagingMemory && m.applying != nil && slices.ContainsFunc(m.applying.segments, isStaged):
		m.hasStagingMemory = false
		m.startStagerTask(func(_ context.Context, stager SegmentStager) { stager.ReleaseStagingMemory() }, func() {})
	case !slices.ContainsFunc(m.requests, func(pending *request) bool { return slices.ContainsFunc(pending.segments, isStaged) }):
		m.hasStagedSegments = false
		m.startStagerTask(func(_ context.Context, stager SegmentStager) { stager.DiscardStagedSegments() }, func() {})
	}
}
