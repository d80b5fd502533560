package replication

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
)

// sharedRead is the response to one set of ranges. All of a clinic's laptops answer an announcement with the
// same request, and recent commits must be encoded for it, so the first read serves the others.
type sharedRead struct {
	ranges []causal.Range
	isDone bool
	// whole is nil unless the response is one small item.
	whole *item
}

// logSource reads the segments of a LogRequest. It holds a view from its first item to its last.
type logSource struct {
	replica Replica
	ranges  []causal.Range
	// isBacklog means that the peer has dialled and is catching up, so that a snapshot can replace the commits. A node that
	// dials sends commits, because it may leave with the only copy of their history.
	isBacklog bool
	// isHistory means that the ranges are pending at the peer, which can use those that precede this node's own gaps.
	isHistory bool
	// needsWholeItems means that a large segment must not be read in parts.
	needsWholeItems bool
	shared          *sharedRead
	// whole is the whole response, if another source has read it or it is fit for sharing.
	whole *item

	// readAheadAt is about when the first readAheadBytes had been read.
	readAheadAt time.Duration
	// finished is reading as of the last finishReading. totalBytes is zero until the response is measured.
	finished   readPosition
	isMeasured bool
	totalBytes int64
	isReleased atomic.Bool

	// These fields belong to the task that reads.
	reading readPosition
	next    func() (item, error, bool)
	stop    func()
}

// readPosition is how far a response has been read. An item counts from its first part, and unreadPartBytes is the rest of it.
type readPosition struct{ byteCount, commitCount, remainingCommitCount, unreadPartBytes int64 }

var errStopped = errors.New("the response was dropped")

func (s *logSource) prepare(link *Link) bool {
	if link.scopeExchange.refusal != nil {
		return false
	} else if s.shared != nil {
		return true
	}
	m := link.machine
	index := slices.IndexFunc(m.sharedReads, func(shared *sharedRead) bool { return slices.Equal(shared.ranges, s.ranges) })
	if index < 0 {
		s.shared = &sharedRead{ranges: s.ranges}
		m.sharedReads = append(slices.Delete(m.sharedReads, 0, max(0, len(m.sharedReads)+1-maxSharedReadCount)), s.shared)
	} else if m.sharedReads[index].isDone {
		s.shared, s.whole = m.sharedReads[index], m.sharedReads[index].whole
	}
	return s.shared != nil
}

func (s *logSource) finishReading() {
	s.finished = s.reading
	if !s.shared.isDone {
		s.shared.isDone, s.shared.whole = true, s.whole
	}
}

func (s *logSource) iterateItems(yield func(item, error) bool) {
	visitItem := func(next item) error {
		if !yield(next, nil) {
			return errStopped
		}
		return nil
	}
	visitSegment := func(segment *commit.Segment) error {
		size, err := segment.DecodeSize()
		if err != nil {
			return err
		}
		return visitItem(newItem(EncodeSegment(segment), int64(size.CommitCount)))
	}
	visitParts := func(headers []byte, bodies commitlog.BodyParts) error {
		return scanItemParts(headers, bodies, visitItem)
	}
	var err error
	switch streamer, canStream := s.replica.(SegmentStreamer); {
	case canStream && s.isHistory:
		err = streamer.StreamHistory(s.ranges, visitSegment, visitParts)
	case canStream && !s.needsWholeItems:
		err = streamer.StreamSegments(s.ranges, visitSegment, visitParts)
	case s.isHistory:
		err = s.replica.ReadHistory(s.ranges, visitSegment)
	default:
		err = s.replica.ReadSegments(s.ranges, visitSegment)
	}
	if err == nil {
		err = errors.New("the log ends before the requested commits")
	}
	if !errors.Is(err, errStopped) {
		yield(item{}, err)
	}
}

func (s *logSource) readItem(ctx context.Context) (item, bool, error) {
	if s.whole != nil {
		return *s.whole, true, nil
	}
	if causal.CountCommits(s.ranges) >= minBulkCommitCount {
		defer concurrent.AcquireTransferCore(bulkReadTimeout)()
	}
	isFirst := s.next == nil
	if isFirst && s.isBacklog && s.replica.PrefersSnapshot(ctx, s.ranges) {
		return item{}, false, commitlog.ErrPruned
	}
	if isFirst {
		s.next, s.stop = iter.Pull2(s.iterateItems)
		s.reading.remainingCommitCount = causal.CountCommits(s.ranges)
	}
	next, err, _ := s.next()
	if err != nil {
		return item{}, false, err
	}
	if next.precedingBytes == 0 {
		s.reading.byteCount += int64(len(next.bytes) + next.followingBytes)
		s.reading.commitCount += next.commitCount
		s.reading.remainingCommitCount -= next.commitCount
	}
	if s.reading.unreadPartBytes = int64(next.followingBytes); s.reading.remainingCommitCount > 0 || next.followingBytes > 0 {
		return next, false, nil
	}
	s.stop()
	if s.stop = nil; isFirst && len(next.bytes) <= maxSharedReadBytes {
		s.whole = &next
	}
	return next, true, nil
}

func (s *logSource) release(m *Machine) {
	s.isReleased.Store(true)
	if s.stop != nil {
		m.startTask(func(context.Context) { s.stop() }, func() {})
	}
}

func (s *logSource) estimateUnreadBytes() (int64, bool) {
	switch {
	case s.finished.remainingCommitCount == 0:
		return s.finished.unreadPartBytes, true
	case s.finished.commitCount == 0: // the first read has failed
		return 0, false
	case s.totalBytes > 0:
		return s.finished.unreadPartBytes + max(0, s.totalBytes-s.finished.byteCount), true
	default:
		return s.finished.unreadPartBytes + s.finished.byteCount*s.finished.remainingCommitCount/s.finished.commitCount, true
	}
}

// measureIfSlow finds the size of a response that somebody will wait for. Commits differ in size too much to extrapolate.
func (s *logSource) measureIfSlow(m *Machine) {
	if s.finished.byteCount < readAheadBytes {
		s.readAheadAt = m.now
	}
	if s.isMeasured || s.finished.byteCount >= 3*readAheadBytes || m.now < s.readAheadAt+measurementDelay {
		return
	}
	s.isMeasured = true
	var totalBytes int64
	m.startTask(func(context.Context) {
		err := measureLog(s.replica, s.ranges, func(byteCount int) error {
			if totalBytes += int64(byteCount); s.isReleased.Load() {
				return errStopped
			}
			return nil
		})
		if err != nil {
			totalBytes = 0 // the response itself reports the error
		}
	}, func() { s.totalBytes = totalBytes })
}
