package store

import (
	"context"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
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

// RecordPeerDisconnect lets SealLog end a segment after the commits that a disconnected member holds.
func (s *Store) RecordPeerDisconnect(member string, held causal.Vector) {
	s.log.RecordPeerDisconnect(member, held)
}

// TrimLog deletes the pruned commits from the log, and reports whether there were any.
func (s *Store) TrimLog(ctx context.Context) (isTrimmed bool, err error) {
	if isTrimmed, err = s.log.Trim(ctx); err != nil || !isTrimmed {
		return isTrimmed, err
	}
	return true, s.refreshView(ctx)
}

// Pruning has two steps. Changing the epoch's record is atomic and makes the commits unreadable. TrimLog then
// deletes them from the log, which can hold pruned commits until it has run.

// prunedEpochsPerWrite keeps a pruning's time under the write lock to a few milliseconds.
const prunedEpochsPerWrite = 1024

// listUnexpired returns at least the commits of selected that are not marked as expired. Each follows its predecessors, with few exceptions.
func (s *Store) listUnexpired(selected *causal.CommitSet) (ranges []causal.Range) {
	addRange := func(commits causal.Range) { ranges = append(ranges, commits) }
	selected.ScanMissing(s.graph.SelectExpired(s.graph.GetPaths()), func(commits causal.PathRange) { addRange(commits.Range) }, addRange)
	return ranges
}

// pruneCommits marks the commits through the end of each of expired as pruned, and returns how many were not.
func (s *Store) pruneCommits(ctx context.Context, expired []causal.Range) (prunedCount int64, _ error) {
	for ranges := range slices.Chunk(expired, prunedEpochsPerWrite) {
		for _, commits := range ranges {
			s.graph.FindRecord(commits.Epoch) // caches the record while no lock is held
		}
		count, err := s.runWithRecordsLocked(ctx, func() (int64, error) { return s.pruneCommitsLocked(ranges) })
		if prunedCount += count; err != nil {
			return prunedCount, err
		}
	}
	return prunedCount, nil
}

// runWithRecordsLocked calls prune with the merge lock and the write lock held.
func (s *Store) runWithRecordsLocked(ctx context.Context, prune func() (int64, error)) (prunedCount int64, err error) {
	// A running merge job has copies of the records, with which it would undo the change.
	if err := s.mergeLock.acquire(ctx); err != nil {
		return 0, err
	}
	defer s.mergeLock.release()
	if err := s.writeLock.acquire(ctx); err != nil {
		return 0, err
	}
	defer s.unlockAndPublish()
	return prune()
}

// pruneCommitsLocked is pruneCommits for the holder of the merge lock and the write lock.
func (s *Store) pruneCommitsLocked(expired []causal.Range) (prunedCount int64, err error) {
	view, admitted := s.AcquireView(), newAdmission(writtenGraph{s})
	defer view.Release()
	for _, commits := range expired {
		epoch, last := commits.Epoch, commits.Last
		record := admitted.GetRecord(epoch)
		if last <= record.GetLastExpired() {
			admitted.Records[epoch] = record // its path's ExpiredThrough can now pass it
			continue
		}
		// The count is only reported, and a damaged log must not prevent its own pruning.
		keptCount, _ := view.CountRetained(causal.Range{Epoch: epoch, First: 1, Last: min(last, record.Pruned)})
		prunedCount += int64(keptCount + max(last, record.Pruned) - record.Pruned)
		record.Pruned = max(record.Pruned, last)
		record.KeptCount = record.Pruned - last
		admitted.Records[epoch] = record
	}
	return prunedCount, s.commitRecordsLocked(admitted)
}

// commitRecordsLocked writes an admission that only prunes.
func (s *Store) commitRecordsLocked(admitted *admission) error {
	if len(admitted.Records) == 0 {
		return nil
	}
	admitted.isCollection = true
	batch := s.database.NewBatch()
	defer batch.Close()
	if err := batch.Set(kv.UntrimmedKey, kv.EmptyValue, nil); err != nil {
		return err
	}
	return s.commitLocked(batch, nil, admitted, s.written.state, nil)
}
