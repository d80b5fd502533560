package store

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// Pruning has two steps. Raising EpochRecord.Pruned is atomic and makes the commits unreadable. trimLog then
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
	admitted := newAdmission(writtenGraph{s})
	admitted.isCollection = true
	for epoch, last := range expired {
		if record := admitted.getRecord(epoch); record.Pruned < last {
			prunedCount += int64(last - record.Pruned)
			record.Pruned = last
			admitted.records[epoch] = record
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

func (s *Store) isPruned(dot causal.Dot) bool {
	record, _ := s.graph.GetRecord(dot.Epoch)
	return dot.Sequence <= record.Pruned
}

// dropPrunedCommits removes the pruned commits from a list.
func (s *Store) dropPrunedCommits(commits []commit.Commit) []commit.Commit {
	return slices.DeleteFunc(commits, func(held commit.Commit) bool { return s.isPruned(held.Dot) })
}

// trimLog deletes the entries whose commits are all pruned, and rewrites those with some pruned commits.
func (s *Store) trimLog(ctx context.Context) (isTrimmed bool, err error) {
	s.sealer.mutex.Lock()
	defer s.sealer.mutex.Unlock()
	snapshot := s.database.NewSnapshot()
	defer snapshot.Close()
	source := state{snapshot: snapshot}

	var partlyPruned []uint64
	err = scanLog(source, 0, func(position uint64, stored *logEntry) error {
		ranges, err := stored.getRanges()
		if err != nil || !slices.ContainsFunc(ranges, func(held causal.Range) bool {
			return s.isPruned(causal.Dot{Epoch: held.Epoch, Sequence: held.First})
		}) {
			return err
		}
		isTrimmed = true
		if slices.ContainsFunc(ranges, func(held causal.Range) bool { return !s.isPruned(causal.Dot{Epoch: held.Epoch, Sequence: held.Last}) }) {
			partlyPruned = append(partlyPruned, position)
			return nil
		}
		return s.editLog(ctx, writerMaintenance, func(batch *pebble.Batch) error { return stored.delete(batch, position) })
	})
	if err != nil || !isTrimmed {
		return isTrimmed, err
	}
	err = workerPool{ctx, s.options.WorkerCount}.run(len(partlyPruned), func(index int) error {
		return s.editLog(ctx, writerCommit, func(batch *pebble.Batch) error {
			return s.rewriteEntries(batch, source, partlyPruned[index:index+1])
		})
	})
	// A rewrite needs room before it frees any, so on a full disk it is left to a later collection.
	if err != nil && !errors.Is(err, ErrDiskFull) {
		return true, err
	}
	return true, s.refreshView(ctx)
}

// editLog commits the batch that edit fills. A crash can undo it.
func (s *Store) editLog(ctx context.Context, writer diskWriter, edit func(*pebble.Batch) error) error {
	batch := s.database.NewBatch()
	defer batch.Close()
	if err := edit(batch); err != nil {
		return err
	}
	if err := s.disk.checkBatch(writer, batch); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return ctx.Err()
}
