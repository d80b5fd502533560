package store

import (
	"context"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// unsealedTailWeight is how much of the log's end stays in small entries: over half a second at 12,000 edits
// a second. Connected peers are about to request those commits, and each would make this node decode a whole
// segment for a few of them.
const unsealedTailWeight = commit.SegmentOperationCount / 2

func (s *Store) runSealer(ctx context.Context) {
	for {
		if err := s.SealLog(ctx, unsealedTailWeight); err != nil && ctx.Err() == nil {
			s.options.Logger.Error("combining log entries failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.log.GetSealRequests():
		}
	}
}

// SealLog combines the small log entries that fill a segment or precede a large entry, except the newest
// tailWeight operations. It changes no commit. The store calls it unless Options.DisableBackgroundWork is set.
func (s *Store) SealLog(ctx context.Context, tailWeight int) error {
	// A view bounds the work to durable entries. Pebble itself has the sealer's earlier results.
	view := s.AcquireView()
	end, gaps := view.summary.nextPosition, view.GetGaps()
	view.Release()
	hasCombined, err := s.log.Seal(ctx, end, gaps, tailWeight)
	if err != nil || !hasCombined {
		return err
	}
	return s.refreshView(ctx)
}

// NotifyDeparture lets SealLog end a segment after the commits that a disconnected member holds.
func (s *Store) NotifyDeparture(member string, held causal.Vector) {
	s.log.NotifyDeparture(member, held)
}

// TrimLog deletes the pruned commits from the log, and reports whether there were any.
func (s *Store) TrimLog(ctx context.Context) (isTrimmed bool, err error) {
	if isTrimmed, err = s.log.Trim(ctx); err != nil || !isTrimmed {
		return isTrimmed, err
	}
	return true, s.refreshView(ctx)
}

// Pruning has two steps. Raising EpochRecord.Pruned is atomic and makes the commits unreadable. TrimLog then
// deletes them from the log, which can hold pruned commits until it has run.

// pruneCommits marks the commits in expired as pruned, and returns how many were not.
func (s *Store) pruneCommits(ctx context.Context, expired causal.Coverage) (prunedCount int64, err error) {
	// A running merge job has copies of the records, with which it would undo the change.
	if err := s.mergeLock.acquire(ctx); err != nil {
		return 0, err
	}
	defer s.mergeLock.release()
	if err := s.writeLock.acquire(ctx); err != nil {
		return 0, err
	}
	defer s.unlockAndPublish()
	return s.pruneCommitsLocked(expired)
}

// pruneCommitsLocked is pruneCommits for the holder of the merge lock and the write lock.
func (s *Store) pruneCommitsLocked(expired causal.Coverage) (prunedCount int64, err error) {
	admitted := NewAdmission(writtenGraph{s})
	admitted.isCollection = true
	for epoch, last := range expired {
		if record := admitted.GetRecord(epoch); record.Pruned < last {
			prunedCount += int64(last - record.Pruned)
			record.Pruned = last
			admitted.Records[epoch] = record
		}
	}
	if prunedCount == 0 {
		return 0, nil
	}
	batch := s.database.NewBatch()
	defer batch.Close()
	if err := s.commitLocked(batch, nil, admitted, s.written.state, nil); err != nil {
		return 0, err
	}
	return prunedCount, nil
}
