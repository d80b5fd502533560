package store

import (
	"cmp"
	"errors"
	"slices"

	"meshdb/internal/commit"
)

// largeCommitStepTaskCount gives each step, and so each table, as many rows as a frame of a state sync.
const largeCommitStepTaskCount = 4

// applyLocalOperations adds the effect of a local commit's row operations. If their rows and index entries would
// take much memory, they go to spilled.
func (j *mergeJob) applyLocalOperations(local *commit.Commit, spilled *spill) error {
	if len(local.Body) <= j.store.options.StepBytes {
		if err := j.applyOperations([]*commit.Commit{local}); !errors.Is(err, errRowsExceedMemory) {
			return err
		}
	}
	j.claimResources()
	tasks, err := planOperations(j.pool, j.result.after.catalog, []*commit.Commit{local})
	if err != nil {
		return err
	}
	fold := newSteppedFold(j, spilled)
	for stepTasks := range slices.Chunk(tasks, largeCommitStepTaskCount) {
		if err := fold.startStep(newFoldStep(stepTasks)); err != nil {
			return cmp.Or(fold.wait(), err)
		}
	}
	err = fold.finish()
	j.spilledPaths = spilled.listPaths()
	return err
}
