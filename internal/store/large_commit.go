package store

import (
	"cmp"
	"errors"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
)

// largeCommitStepTaskCount gives each step, and so each table, as many rows as a frame of a state sync.
const largeCommitStepTaskCount = 4

// maxLargeCommitWorkerCount keeps the memory of a large commit independent of the number of cores.
const maxLargeCommitWorkerCount = 6

// applyLocalOperations adds the effect of a local commit's row operations. If their rows and index entries would
// take much memory, they go to spilled.
func (j *MergeJob) applyLocalOperations(local *localCommit, spilled *kv.Spill) error {
	commits, stepBytes := []*commit.Commit{&local.commit}, j.Store.options.StepBytes
	if len(local.commit.Body) <= stepBytes && local.rowBytes <= stepBytes {
		if err := j.applyOperations(commits); !errors.Is(err, derive.ErrRowsExceedMemory) {
			return err
		}
	}
	j.ClaimResources()
	j.Pool.Size = min(j.Pool.Size, maxLargeCommitWorkerCount)
	tasks, err := derive.PlanOperations(j.Pool, j.Result.After.Catalog, commits)
	if err != nil {
		return err
	}
	fold := j.NewSteppedFold(spilled)
	for stepTasks := range slices.Chunk(tasks, largeCommitStepTaskCount) {
		if err := fold.StartStep(derive.NewFoldStep(stepTasks)); err != nil {
			return cmp.Or(fold.Wait(), err)
		}
	}
	err = fold.Finish()
	j.SpilledPaths = spilled.ListPaths()
	return err
}
