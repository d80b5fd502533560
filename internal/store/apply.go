package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
)

// LargeApplyBytes is the decoded size of batches from which a merge runs in steps, and accepts more batches.
const LargeApplyBytes = maxStepBytes

// ApplyResult counts the commits given to Apply.
type ApplyResult struct {
	AppliedCount   int
	DuplicateCount int
}

// Apply merges commits from other nodes. When it returns nil, they are durable and visible; otherwise only the
// leading ones that the result counts are, which is none unless a row has more than maxRowOperationBytes of
// operations. It skips commits that the store holds. Every other commit must follow its dependencies, in the
// store or earlier in batches. Local commits do not wait for it.
//
// A large merge reads the stored rows once, and decodes only a few segments at a time, so the more batches
// one call gets, the less each costs.
func (s *Store) Apply(ctx context.Context, batches []commit.Batch) (ApplyResult, error) {
	return s.ApplyArriving(ctx, batches, func() []commit.Batch { return nil })
}

// ApplyArriving is Apply for a transfer that continues. Each time that a large merge has decoded its batches, it
// adds those that takeMore returns, until there are none. takeMore must not wait.
func (s *Store) ApplyArriving(ctx context.Context, batches []commit.Batch, takeMore func() []commit.Batch) (total ApplyResult, err error) {
	if err := s.mergeLock.acquire(ctx); err != nil {
		return ApplyResult{}, err
	}
	defer s.mergeLock.release()
	for err == nil && len(batches) > 0 {
		batches, err = s.mergeLeadingBatches(ctx, batches, takeMore, &total)
	}
	return total, err
}

// mergeLeadingBatches merges in memory if both the batches and the rows that they change fit, and otherwise in steps.
func (s *Store) mergeLeadingBatches(
	ctx context.Context, batches []commit.Batch, takeMore func() []commit.Batch, total *ApplyResult,
) (remaining []commit.Batch, err error) {
	decodedBytes := 0
	for _, batch := range batches {
		decodedBytes += batch.GetDecodedBytes()
	}
	if decodedBytes < s.options.StepBytes {
		remaining, err = s.runRemoteMerge(ctx, total, func(m *remoteMerge) error { return m.applyInMemory(batches) })
		if !errors.Is(err, errRowsExceedMemory) {
			return remaining, err
		}
	}
	return s.runRemoteMerge(ctx, total, func(m *remoteMerge) error { return m.applyInSteps(batches, takeMore) })
}

// runRemoteMerge installs what apply computes, adds its counts to total, and returns the batches that it left.
func (s *Store) runRemoteMerge(ctx context.Context, total *ApplyResult, apply func(*remoteMerge) error) ([]commit.Batch, error) {
	merging := &remoteMerge{mergeJob: s.startMergeJob(ctx), spilled: newSpill(s)}
	defer merging.close()
	defer merging.spilled.files.removeFiles()
	err := apply(merging)
	if err == nil && merging.counts.AppliedCount > 0 {
		err = merging.install()
	}
	if err != nil {
		return nil, err
	}
	total.AppliedCount += merging.counts.AppliedCount
	total.DuplicateCount += merging.counts.DuplicateCount
	return merging.remaining, nil
}

// remoteMerge is the merge job of an Apply.
type remoteMerge struct {
	*mergeJob
	spilled *spill
	counts  ApplyResult
	// Once isFull is set, the batches that are not yet admitted go to remaining.
	isFull    atomic.Bool
	remaining []commit.Batch
}

func (m *remoteMerge) applyInMemory(batches []commit.Batch) error {
	admitted := make([][]*commit.Commit, len(batches))
	err := m.admitBatches(batches, func(_ workerPool, index int, commits []*commit.Commit) error {
		admitted[index] = commits
		return nil
	})
	if err != nil || m.counts.AppliedCount == 0 {
		return err
	}
	if err := m.applySchema(m.admission.schemaRecords); err != nil {
		return err
	}
	for index := range m.admission.logEntries {
		m.store.moveBodies(&m.admission.logEntries[index], m.result.writes)
	}
	return m.applyOperations(slices.Concat(admitted...))
}

func (m *remoteMerge) applyInSteps(batches []commit.Batch, takeMore func() []commit.Batch) error {
	m.claimResources()
	operations, err := newOperationSpill(m.store)
	if err != nil {
		return err
	}
	defer operations.remove()
	for len(batches) > 0 {
		count := countConcurrentBatches(batches, m.store.options.StepBytes/2)
		runs := operations.addRuns(count)
		err := m.admitBatches(batches[:count], func(pool workerPool, index int, commits []*commit.Commit) (err error) {
			if runs[index], err = operations.writeRun(pool, commits); operations.hasOversizedRow.Load() {
				m.isFull.Store(true)
			}
			return err
		})
		if err != nil {
			return err
		}
		if batches = batches[count:]; m.isFull.Load() {
			m.remaining, batches = append(m.remaining, batches...), nil
		} else if len(batches) == 0 {
			batches = takeMore()
		}
	}
	// A peer can have received a local commit, and overwritten it in one of the later batches.
	m.advanceBase()
	if err := m.applySchema(m.admission.schemaRecords); err != nil {
		return err
	}
	var logging errgroup.Group
	logging.Go(func() error { return m.spilled.addLogBodies(workerPool{m.pool.ctx, 1}, m.admission.logEntries) })
	fold := newSteppedFold(m.mergeJob, m.spilled)
	if err := cmp.Or(fold.runSteps(operations.planSteps(m.result.after.catalog)), logging.Wait()); err != nil {
		return cmp.Or(fold.wait(), err)
	}
	err = fold.finish()
	m.spilledPaths = m.spilled.listPaths()
	return err
}

// countConcurrentBatches returns how many leading batches may be decoded at once. One that is larger than
// maxDecodedBytes holds a large commit, and is decoded alone.
func countConcurrentBatches(batches []commit.Batch, maxDecodedBytes int) int {
	if index := slices.IndexFunc(batches, func(batch commit.Batch) bool { return batch.GetDecodedBytes() > maxDecodedBytes }); index >= 0 {
		return max(1, index)
	}
	return len(batches)
}

// admitBatches admits the new commits of batches, with their log entries. It calls visit concurrently, with
// each batch's share of the workers, its index and its new commits.
func (m *remoteMerge) admitBatches(batches []commit.Batch, visit func(pool workerPool, index int, commits []*commit.Commit) error) error {
	entries := make([][]logEntry, len(batches))
	order := concurrent.NewSequence(len(batches))
	err := m.pool.run(len(batches), func(index int) error {
		// A segment that stays on one core stays in its cache.
		pool := workerPool{m.pool.ctx, (m.pool.size + len(batches) - 1) / len(batches)}
		var commits []*commit.Commit
		var batch commit.Batch
		var err error
		if !m.isFull.Load() {
			batch, err = batches[index].Decode(pool.size)
		}
		err = order.Run(pool.ctx, index, func() error {
			if m.isFull.Load() {
				m.remaining, batch = append(m.remaining, batches[index]), commit.Batch{}
				return nil
			}
			offeredCount := len(batch.Commits)
			if err == nil {
				batch, err = m.store.admitBatch(m.admission, batch)
			}
			commits, m.admission.commits = m.admission.commits, nil
			m.counts.AppliedCount += len(commits)
			m.counts.DuplicateCount += offeredCount - len(commits)
			return err
		})
		if err != nil {
			return err
		}
		for _, part := range splitBatch(batch) {
			entries[index] = append(entries[index], newLogEntry(part))
		}
		return visit(pool, index, commits)
	})
	m.admission.logEntries = append(m.admission.logEntries, slices.Concat(entries...)...)
	return err
}
