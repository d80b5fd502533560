package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
)

// ApplyResult counts the commits given to Apply.
type ApplyResult struct {
	AppliedCount   int
	DuplicateCount int
}

// Apply merges commits from other nodes. When it returns nil, they are durable and visible; otherwise none
// is. It skips commits that the store holds. Every other commit must follow its dependencies, in the
// store or earlier in batches. Local commits do not wait for it.
//
// A large merge reads the stored rows once, and decodes only a few segments at a time, so the more batches
// one call gets, the less each costs.
func (s *Store) Apply(ctx context.Context, batches []commit.Batch) (ApplyResult, error) {
	size, err := commit.MeasureBatches(batches)
	if err != nil {
		return ApplyResult{}, err
	}
	if err := s.mergeLock.acquire(ctx); err != nil {
		return ApplyResult{}, err
	}
	defer s.mergeLock.release()
	merging := &remoteMerge{mergeJob: s.startMergeJob(ctx), spilled: newSpill(s)}
	defer merging.close()
	defer merging.spilled.files.removeFiles()
	if size.BodyBytes > s.options.StepBytes/2 {
		err = merging.applyInSteps(batches)
	} else {
		err = merging.applyInMemory(batches)
	}
	if err == nil && merging.appliedCount > 0 {
		err = merging.install()
	}
	if err != nil {
		return ApplyResult{}, err
	}
	return ApplyResult{merging.appliedCount, size.CommitCount - merging.appliedCount}, nil
}

// remoteMerge is the merge job of an Apply.
type remoteMerge struct {
	*mergeJob
	spilled      *spill
	appliedCount int
}

func (m *remoteMerge) applyInMemory(batches []commit.Batch) error {
	admitted := make([][]*commit.Commit, len(batches))
	err := m.admitBatches(batches, func(index int, commits []*commit.Commit) error {
		admitted[index] = commits
		return nil
	})
	if err != nil || m.appliedCount == 0 {
		return err
	}
	if err := m.applyOperations(slices.Concat(admitted...)); err != nil {
		return err
	}
	for index := range m.admission.logEntries {
		m.store.moveBodies(&m.admission.logEntries[index], m.result.writes)
	}
	return nil
}

func (m *remoteMerge) applyInSteps(batches []commit.Batch) error {
	m.releaseResources = m.store.claimResources()
	operations, err := newOperationSpill(m.store, len(batches))
	if err != nil {
		return err
	}
	defer operations.remove()
	serialPool := workerPool{m.pool.ctx, 1}
	err = m.admitBatches(batches, func(index int, commits []*commit.Commit) error {
		return operations.writeRun(serialPool, index, commits)
	})
	if err != nil {
		return err
	}
	var logging errgroup.Group
	logging.Go(func() error { return m.spilled.addLogBodies(serialPool, m.admission.logEntries) })
	fold := newSteppedFold(m.mergeJob, m.spilled)
	if err := cmp.Or(fold.runSteps(operations.planSteps(m.result.after.catalog)), logging.Wait()); err != nil {
		return cmp.Or(fold.wait(), err)
	}
	err = fold.finish()
	m.spilledPaths = m.spilled.listPaths()
	return err
}

// admitBatches admits the new commits of batches, with their log entries and schema changes. It calls
// visit concurrently, with the index and the new commits of each batch.
func (m *remoteMerge) admitBatches(batches []commit.Batch, visit func(index int, commits []*commit.Commit) error) error {
	entries := make([][]logEntry, len(batches))
	order := concurrent.NewSequence(len(batches))
	err := m.pool.run(len(batches), func(index int) error {
		var commits []*commit.Commit
		batch, err := batches[index].Decode((m.pool.size + len(batches) - 1) / len(batches))
		err = order.Run(m.pool.ctx, index, func() error {
			if err == nil {
				batch, err = m.store.admitBatch(m.admission, batch)
			}
			commits, m.admission.commits = m.admission.commits, nil
			m.appliedCount += len(commits)
			return err
		})
		if err != nil {
			return err
		}
		for _, part := range splitBatch(batch) {
			entries[index] = append(entries[index], newLogEntry(part))
		}
		return visit(index, commits)
	})
	if err != nil {
		return err
	}
	m.admission.logEntries = slices.Concat(entries...)
	return m.applySchema(m.admission.schemaRecords)
}

// admitBatch admits the commits of batch and returns those that are new.
func (s *Store) admitBatch(admitted *admission, batch commit.Batch) (commit.Batch, error) {
	first := len(admitted.commits)
	localEpoch := s.getLocalEpoch()
	for index := range batch.Commits {
		offered := &batch.Commits[index]
		isNew, err := admitted.admit(offered)
		if err != nil {
			return commit.Batch{}, err
		}
		if isNew && offered.Dot.Epoch == localEpoch {
			return commit.Batch{}, fmt.Errorf("%w: commit %s is in this process's epoch, but was not written by it", ErrHashMismatch, offered.Dot)
		}
	}
	if added := admitted.commits[first:]; len(added) < len(batch.Commits) {
		batch = commit.Batch{Commits: copyCommits(added)}
	}
	return batch, nil
}

func copyCommits(commits []*commit.Commit) []commit.Commit {
	copies := make([]commit.Commit, len(commits))
	for index, original := range commits {
		copies[index] = *original
	}
	return copies
}

// splitBatch splits a batch that has no segment into parts of one segment each.
func splitBatch(batch commit.Batch) (parts []commit.Batch) {
	if batch.Segment != nil && len(batch.Commits) > 0 {
		return []commit.Batch{batch}
	}
	start, weight := 0, 0
	for index := range batch.Commits {
		weight += getWeight(batch.Commits[index : index+1])
		if weight >= commit.SegmentOperationCount || index == len(batch.Commits)-1 {
			parts = append(parts, commit.Batch{Commits: batch.Commits[start : index+1]})
			start, weight = index+1, 0
		}
	}
	return parts
}

// appendToLog adds one log entry per batch. Large bodies go to writes, so that they are written
// before the write lock is taken.
func (j *mergeJob) appendToLog(batches []commit.Batch, writes layer) error {
	entries := make([]logEntry, len(batches))
	err := j.pool.run(len(batches), func(index int) error {
		entries[index] = newLogEntry(batches[index])
		return nil
	})
	for index := range entries {
		j.store.moveBodies(&entries[index], writes)
	}
	j.admission.logEntries = append(j.admission.logEntries, entries...)
	return err
}
