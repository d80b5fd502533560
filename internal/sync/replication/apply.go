package replication

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

type segmentState int

const (
	stateBuffered segmentState = iota
	stateDecoding
	stateDecoded
	stateApplying
	stateDropped
)

// pendingSegment is a received segment on its way into the store.
type pendingSegment struct {
	request   *request
	state     segmentState
	batch     commit.Batch
	item      []byte
	digest    uint64
	relayed   *relayedSegment // nil unless neighbours can fetch its blocks
	arrivedAt time.Duration
	ranges    []causal.Range
	size      commit.Size
	isStaged  bool // see SegmentStager
	// dependencies holds, for each epoch, the last commit outside the segment that it depends on.
	dependencies []causal.Dot
	// firstDependencies has those of each epoch's first commit, once startSplit has examined the segment.
	firstDependencies [][]causal.Dot
	isExamined        bool
}

func (s *pendingSegment) isUndecoded() bool { return s.state < stateDecoded }

func (s *pendingSegment) addTo(coverage causal.Coverage) {
	for _, held := range s.ranges {
		coverage.Add(causal.Dot{Epoch: held.Epoch, Sequence: held.Last})
	}
}

// BatchSize measures segments against the limits of one Apply.
type BatchSize struct{ operationCount, itemBytes, decodedBytes int }

// Add adds a segment of itemBytes that decodes to size.
func (b *BatchSize) Add(size commit.Size, itemBytes int) { b.addSigned(size, itemBytes, 1) }

func (b *BatchSize) addSigned(size commit.Size, itemBytes, sign int) {
	b.operationCount += sign * size.OperationCount
	b.itemBytes += sign * itemBytes
	b.decodedBytes += sign * size.DecodedBytes
}

// IsFull reports whether the segments should be applied before any other is added.
func (b *BatchSize) IsFull() bool {
	return b.operationCount >= maxBatchOperationCount || b.itemBytes >= maxBatchItemBytes || b.decodedBytes >= maxBatchDecodedBytes
}

// isLarge reports whether an Apply of the segments takes those that arrive while it decodes them.
func (b *BatchSize) isLarge() bool { return b.decodedBytes >= commit.LargeApplyBytes }

func measureSegments(segments []*pendingSegment) (size BatchSize) {
	for _, segment := range segments {
		size.Add(segment.size, len(segment.item))
	}
	return size
}

// applier is the state of the pipeline from received segments to Replica.Apply. Whatever is decoded when an
// Apply ends forms the next one, so batches grow by themselves when data arrives faster than it applies.
type applier struct {
	applyPacer
	bufferedBytes int       // of all links, open or closed
	waiting       BatchSize // segments that are decoding or decoded
	decodingCount int
	applying      *application // nil unless an Apply runs
	canTasksBlock bool
	// mayDecode and mayApply are set by whatever can give scheduleDecoding and scheduleApply work.
	mayDecode, mayApply bool
	applyDeadline       time.Duration // of the deferred segments, or zero
	// lastBulkApplyAt is when the last Apply of minBulkApplyBytes ended.
	lastBulkApplyAt, lastBulkApplyDuration time.Duration
	refusals
}

func (a *applier) isBufferFull() bool {
	return a.waiting.IsFull() || a.applying != nil && a.applying.size.itemBytes+a.waiting.itemBytes >= maxHeldItemBytes
}

func (m *Machine) scheduleDecoding() {
	if !m.mayDecode {
		return
	}
	m.mayDecode = false
	for _, pending := range m.requests {
		for segmentIndex, segment := range pending.segments {
			if m.decodingCount >= m.decoderCount {
				return
			}
			if segment.state != stateBuffered {
				continue
			}
			if m.isBufferFull() && (segmentIndex > 0 || len(segment.item) > smallSegmentBytes && pending != pending.link.requester.findOldestRequest()) {
				break
			}
			m.decode(segment)
		}
	}
}

// decode finds the dependencies of segment in its headers. Apply decodes and verifies the rest.
func (m *Machine) decode(segment *pendingSegment) {
	segment.state = stateDecoding
	segment.request.link.receiver.addBufferedBytes(-len(segment.item))
	m.waiting.Add(segment.size, len(segment.item))
	m.decodingCount++
	var err error
	var hasRevocation bool
	m.startTask(func(context.Context) {
		if segment.size.CommitCount >= minBulkCommitCount {
			defer concurrent.AcquireTransferCore(bulkReadTimeout)()
		}
		m.replica.ExpectMerge()
		var headers []commit.Header
		if headers, err = commit.DecodeHeaders(segment.batch.Segment.Headers); err == nil {
			segment.dependencies, hasRevocation = listDependencies(headers, segment.ranges), m.containsRevocation(headers)
		}
	}, func() {
		m.decodingCount--
		m.mayDecode, m.mayApply = true, true
		if segment.state == stateDropped {
			return
		}
		if segment.state = stateDecoded; m.scopes.isScoped { // its graph omits most commits of the base
			segment.dependencies = slices.DeleteFunc(segment.dependencies, func(dot causal.Dot) bool { return !segment.request.link.peerSet.ahead.Covers(dot) })
		}
		if err := cmp.Or(err, checkDependencies(segment, m.isClaimed)); err != nil {
			m.refuseSegment(segment, err)
			return
		}
		if hasRevocation {
			m.suspendRelaying(segment)
		}
		m.relayLogSegment(segment)
		if m.applying != nil && m.applying.size.isLarge() && !m.applying.isIsolated {
			m.offerSegments(m.selectBatch(m.applying.segments, true))
		}
	})
}

func listDependencies(headers []commit.Header, ranges []causal.Range) []causal.Dot {
	firsts, dependencies := make(causal.Coverage, len(ranges)), causal.Coverage{}
	for _, held := range ranges {
		firsts[held.Epoch] = held.First
	}
	addIfOutside := func(dot causal.Dot) {
		if first, isHeld := firsts[dot.Epoch]; !isHeld || dot.Sequence < first {
			dependencies.Add(dot)
		}
	}
	for index := range headers {
		addIfOutside(headers[index].GetPredecessor())
		for _, parent := range headers[index].Parents {
			addIfOutside(parent)
		}
	}
	return listDots(dependencies)
}

// listDots returns the last commit of each epoch in coverage, ordered by epoch.
func listDots(coverage causal.Coverage) (dots []causal.Dot) {
	for _, epoch := range slices.Sorted(maps.Keys(coverage)) {
		dots = append(dots, causal.Dot{Epoch: epoch, Sequence: coverage[epoch]})
	}
	return dots
}

// dropSegments drops a request's segments from firstIndex on that are not being applied, and passes their ranges to abandon.
func (m *Machine) dropSegments(pending *request, firstIndex int, abandon func(causal.Range)) {
	kept := slices.DeleteFunc(pending.segments[firstIndex:], func(segment *pendingSegment) bool {
		switch segment.state {
		case stateApplying:
			return false
		case stateBuffered:
			pending.link.receiver.addBufferedBytes(-len(segment.item))
		default:
			m.waiting.addSigned(segment.size, len(segment.item), -1)
		}
		segment.state = stateDropped
		m.withdrawRelayed(segment.relayed)
		pending.link.addCounts(Counts{Duplicates: int64(segment.size.CommitCount)})
		for _, held := range segment.ranges {
			abandon(held)
		}
		return true
	})
	pending.segments = pending.segments[:firstIndex+len(kept)]
}
