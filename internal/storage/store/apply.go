package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// Apply merges commits from other nodes. When it returns nil, they are durable and visible; otherwise only the
// leading ones that the result counts are. It skips commits that the store holds. Every other commit must follow its
// dependencies, in the store or earlier in batches. Local commits do not wait for it.
//
// A large merge reads the stored rows once, and decodes only a few segments at a time, so the more batches
// one call gets, the less each costs.
func (s *Store) Apply(ctx context.Context, batches []commit.Batch) (commit.ApplyResult, error) {
	return s.ApplyArriving(ctx, batches, takeNoBatches)
}

func takeNoBatches() []commit.Batch { return nil }

// ApplyArriving is Apply for a transfer that continues. Each time that a large merge has decoded its batches, it
// adds those that takeMore returns, until there are none. Other merges wait while takeMore does.
func (s *Store) ApplyArriving(ctx context.Context, batches []commit.Batch, takeMore func() []commit.Batch) (total commit.ApplyResult, err error) {
	if err := s.mergeLock.acquire(ctx); err != nil {
		return commit.ApplyResult{}, err
	}
	defer s.mergeLock.release()
	for err == nil && len(batches) > 0 {
		count, takeRest := countNextMergeBatches(batches), takeNoBatches
		if count == len(batches) {
			takeRest = takeMore
		}
		for remaining := batches[:count]; err == nil && len(remaining) > 0; {
			remaining, err = s.mergeLeadingBatches(ctx, remaining, takeRest, &total)
		}
		batches = batches[count:]
	}
	return total, err
}

// mergeLeadingBatches merges in memory if both the batches and the rows that they change fit, and otherwise in steps.
func (s *Store) mergeLeadingBatches(
	ctx context.Context, batches []commit.Batch, takeMore func() []commit.Batch, total *commit.ApplyResult,
) (remaining []commit.Batch, err error) {
	decodedBytes := 0
	for _, batch := range batches {
		decodedBytes += batch.GetDecodedBytes()
	}
	if decodedBytes < s.options.StepBytes {
		remaining, err = s.runRemoteMerge(ctx, total, func(m *remoteMerge) error { return m.applyInMemory(batches) })
		if !errors.Is(err, derive.ErrRowsExceedMemory) {
			return remaining, err
		}
	}
	return s.runRemoteMerge(ctx, total, func(m *remoteMerge) error { return m.applyInSteps(batches, takeMore) })
}

// runRemoteMerge installs what apply computes, adds its counts to total, and returns the batches that it left.
func (s *Store) runRemoteMerge(ctx context.Context, total *commit.ApplyResult, apply func(*remoteMerge) error) ([]commit.Batch, error) {
	job := s.startMergeJob(ctx)
	job.isUncompressed = true
	merging := &remoteMerge{mergeJob: job, spilled: job.NewSpill()}
	defer merging.Close()
	defer merging.spilled.RemoveFiles()
	err := apply(merging)
	if err == nil && merging.counts.AppliedCount > 0 {
		err = merging.Install()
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
	spilled *kv.Spill
	counts  commit.ApplyResult
	// Once isFull is set, the batches that are not yet admitted go to remaining.
	isFull    atomic.Bool
	remaining []commit.Batch
}

func (m *remoteMerge) applyInMemory(batches []commit.Batch) error {
	admitted := make([][]*commit.Commit, len(batches))
	err := m.admitBatches(batches, func(_ concurrent.Pool, index int, commits []*commit.Commit) error {
		admitted[index] = commits
		return nil
	})
	if err != nil || m.counts.AppliedCount == 0 {
		return err
	}
	if err := m.ApplySchema(m.admission.SchemaRecords); err != nil {
		return err
	}
	for index := range m.admission.LogEntries {
		m.Store.log.MoveBodies(&m.admission.LogEntries[index], m.Result.Writes)
	}
	return m.applyOperations(slices.Concat(admitted...))
}

func (m *remoteMerge) applyInSteps(batches []commit.Batch, takeMore func() []commit.Batch) error {
	m.ClaimResources()
	defer concurrent.AddSpareProcessor()()
	operations := derive.NewOperationSpill(m.Store.database, derive.StepSize(m.Store.options.StepBytes))
	defer operations.Remove()
	for len(batches) > 0 {
		count := countConcurrentBatches(batches, m.Store.options.StepBytes/2)
		if err := m.spillOperations(batches[:count], operations); err != nil {
			return err
		}
		if batches = batches[count:]; m.isFull.Load() {
			m.remaining, batches = append(m.remaining, batches...), nil
		} else if len(batches) == 0 {
			concurrent.RunWithoutCore(func() { batches = takeMore() })
		}
	}
	// A peer can have received a local commit, and overwritten it in one of the later batches.
	m.advanceBase()
	m.Result.After = m.Result.After.ExtendTail(func(dot causal.Dot) bool {
		_, isAdmitted := m.admission.Records[dot.Epoch]
		return isAdmitted && !m.Base.SelectBase().Covers(dot)
	})
	if err := m.ApplySchema(m.admission.SchemaRecords); err != nil {
		return err
	}
	var logging errgroup.Group
	logging.Go(func() error {
		return m.Store.log.SpillBodies(concurrent.Pool{Context: m.Pool.Context, Size: 1}, m.spilled, m.admission.LogEntries)
	})
	fold := m.NewSteppedFold(m.spilled)
	steps := operations.PlanSteps(m.Result.After.Catalog)
	var err error
	concurrent.RunWithoutCore(func() { err = fold.RunSteps(steps) })
	if err := cmp.Or(err, logging.Wait()); err != nil {
		return cmp.Or(fold.Wait(), err)
	}
	err = fold.Finish()
	m.SpilledPaths = m.spilled.ListPaths()
	return err
}

// spillOperations admits batches, and adds their new commits to operations.
func (m *remoteMerge) spillOperations(batches []commit.Batch, operations *derive.OperationSpill) error {
	if first := batches[0]; first.Commits == nil && first.GetDecodedBytes() > m.Store.options.StepBytes/2 && first.Segment.CanDecodeInParts() {
		return m.admitLargeCommit(first.Segment, operations) // see countConcurrentBatches
	}
	runs := operations.AddRuns(len(batches))
	return m.admitBatches(batches, func(pool concurrent.Pool, index int, commits []*commit.Commit) (err error) {
		if runs[index], err = operations.WriteRun(pool, commits); operations.HasOversizedRow.Load() {
			m.isFull.Store(true)
		}
		return err
	})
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
func (m *remoteMerge) admitBatches(batches []commit.Batch, visit func(pool concurrent.Pool, index int, commits []*commit.Commit) error) error {
	entries := make([][]commitlog.Entry, len(batches))
	order := concurrent.NewSequence(len(batches))
	err := m.Pool.Run(len(batches), func(index int) error {
		// A segment that stays on one core stays in its cache.
		pool := concurrent.Pool{Context: m.Pool.Context, Size: (m.Pool.Size + len(batches) - 1) / len(batches)}
		var commits []*commit.Commit
		var batch commit.Batch
		var err error
		if !m.isFull.Load() {
			batch, err = batches[index].Decode(pool.Size)
		}
		err = order.Run(pool.Context, index, func() error {
			if m.isFull.Load() {
				m.remaining, batch = append(m.remaining, batches[index]), commit.Batch{}
				return nil
			}
			offeredCount := len(batch.Commits)
			if err == nil {
				batch, err = m.Store.admitBatch(m.admission, batch)
			}
			if err != nil {
				return cmp.Or[error](m.admission.checkReads(), &commit.SegmentError{Segment: batches[index].Segment, Err: err})
			}
			commits, m.admission.Commits = m.admission.Commits, nil
			m.counts.AppliedCount += len(commits)
			m.counts.DuplicateCount += offeredCount - len(commits)
			return nil
		})
		if err != nil {
			return err
		}
		for _, part := range commitlog.SplitBatch(batch) {
			entries[index] = append(entries[index], m.Store.log.NewRecentEntry(part))
		}
		return visit(pool, index, commits)
	})
	m.admission.LogEntries = append(m.admission.LogEntries, slices.Concat(entries...)...)
	return err
}
