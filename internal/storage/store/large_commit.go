package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// largeCommitStepTaskCount gives each step, and so each table, as many rows as a frame of a state sync.
const largeCommitStepTaskCount = 4

// maxLargeCommitWorkerCount keeps the memory of a large commit independent of the number of cores.
const maxLargeCommitWorkerCount = 6

// applyLocalOperations adds the effect of a local commit's row operations. If their rows and index entries would
// take much memory, they go to spilled, to which the log's encoder adds tables until waitForEncoder returns.
func (j *mergeJob) applyLocalOperations(local *localCommit, spilled *kv.Spill, waitForEncoder func() error) error {
	if err := j.foldLocalOperations(local, spilled, waitForEncoder); err != nil || local.commit.Kind != commit.KindSchema || local.commit.OperationCount == 0 {
		return err
	}
	return j.Result.RecountOpened(j.Base.state)
}

func (j *mergeJob) foldLocalOperations(local *localCommit, spilled *kv.Spill, waitForEncoder func() error) error {
	stepBytes := j.Store.options.StepBytes
	isLarge := func(part *localCommit) bool {
		return part.spilled != nil || max(len(part.commit.Body), part.rowBytes) > stepBytes
	}
	if !slices.ContainsFunc(local.listParts(), isLarge) {
		if err := j.applyOperations(appendUnreplicated([]*commit.Commit{&local.commit}, local)); !errors.Is(err, derive.ErrRowsExceedMemory) {
			return err
		}
	}
	j.ClaimResources()
	j.Pool.Size = min(j.Pool.Size, maxLargeCommitWorkerCount)
	var steps []derive.FoldStep
	for _, part := range local.listParts() {
		partSteps, err := j.planLocalSteps(part)
		if err != nil {
			return err
		}
		steps = append(steps, partSteps...)
	}
	j.hasLargeCommit = true
	fold := j.NewSteppedFold(spilled)
	if err := cmp.Or(fold.RunSteps(steps), waitForEncoder()); err != nil {
		return cmp.Or(fold.Wait(), err)
	}
	err := fold.Finish()
	j.SpilledPaths = spilled.ListPaths()
	return err
}

func (j *mergeJob) planLocalSteps(local *localCommit) (steps []derive.FoldStep, _ error) {
	if local.spilled != nil {
		return local.spilled.planSteps(j, local.commit.Header), nil
	}
	tasks, err := derive.PlanOperations(j.Pool, j.Result.After.Catalog, []*commit.Commit{&local.commit})
	for stepTasks := range slices.Chunk(tasks, largeCommitStepTaskCount) {
		steps = append(steps, derive.NewFoldStep(stepTasks))
	}
	return steps, err
}

// encodeLogEntry sets c.bodyDigest, and returns the commit's entry without headers.
func (c *localCommit) encodeLogEntry(ctx context.Context, log *commitlog.Log, tables *kv.Spill) (commitlog.Entry, error) {
	commits, weight := []commit.Commit{c.commit}, c.commit.GetWeight()
	entry := commitlog.Entry{Weight: weight, Summary: commitlog.EncodeSummary(commits, weight)}
	if c.spilled == nil {
		c.bodyDigest, entry.Segment.Bodies = commit.HashBody(c.commit.Body), commit.EncodeBodies(commits)
		return entry, nil
	}
	c.bodyDigest = c.spilled.GetDigest()
	err := c.spilled.encodeBodies(log, concurrent.Pool{Context: ctx, Size: commit.PartCoderCount}, c.commit.Header, &entry, tables)
	return entry, err
}

// admitLargeCommit is admitBatches for a segment of one commit. It adds the operations to a spill without holding them all.
func (m *remoteMerge) admitLargeCommit(segment *commit.Segment, operations *derive.OperationSpill) error {
	var runs []derive.OperationRun
	commits, err := segment.DecodeInParts(min(m.Pool.Size, commit.PartCoderCount), func(part *commit.Commit) error {
		written, err := operations.WriteRun(m.Pool, []*commit.Commit{part})
		runs = append(runs, written)
		return err
	})
	if err != nil {
		return err
	}
	return m.admitBatches([]commit.Batch{{Commits: commits, Segment: segment}}, func(_ concurrent.Pool, _ int, admitted []*commit.Commit) error {
		if len(admitted) > 0 {
			copy(operations.AddRuns(len(runs)), runs)
			m.hasLargeCommit = m.hasLargeCommit || len(segment.Bodies) > m.Store.options.StepBytes
		}
		m.isFull.Store(operations.HasOversizedRow.Load())
		return nil
	})
}
