package store

import (
	"cmp"
	"maps"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
)

// kindKeyChange exists only in a spill. Per table: the keys that appeared in or disappeared from it.
const kindKeyChange = 'k'

// foldStep passes tasks to run, in key order.
type foldStep func(run func(foldTask) error) error

// newFoldStep returns the step that runs tasks.
func newFoldStep(tasks []foldTask) foldStep {
	return func(run func(foldTask) error) error {
		for _, task := range tasks {
			if err := run(task); err != nil {
				return err
			}
		}
		return nil
	}
}

// steppedFold runs a change of any size through the merge pipeline, in one pass over the rows and in bounded
// memory. Each step covers a range of keys on one worker, and streams its rows to a table of the spill. The
// index changes stay in memory while they fit, and the conflict changes always. Constraints are checked
// last, against the final state, because a child can be many steps before its parent.
type steppedFold struct {
	job     *mergeJob
	spilled *spill

	workers   errgroup.Group
	syncing   errgroup.Group // closes the steps' tables, so that no worker waits for an fsync
	hasFailed atomic.Bool

	// pending has the steps whose index changes are in memory, and pendingBytes the size of those.
	pending           []*stepOutput
	pendingBytes      atomic.Int64
	hasSpilledIndexes bool

	counts    map[commit.TableID]TableCounts
	conflicts map[commit.TableID][]*conflictChanges
}

type stepOutput struct {
	rows  []stagedRange
	tasks []foldOutput
}

// newSteppedFold returns a fold on top of the job's result. The caller ends it with finish or wait.
func newSteppedFold(job *mergeJob, spilled *spill) *steppedFold {
	f := &steppedFold{job: job, spilled: spilled, counts: maps.Clone(job.result.after.counts), conflicts: map[commit.TableID][]*conflictChanges{}}
	f.workers.SetLimit(job.pool.size)
	f.syncing.SetLimit(2 * job.pool.size)
	return f
}

// startStep waits for a free worker and starts step, whose keys follow those of the earlier steps.
func (f *steppedFold) startStep(step foldStep) error {
	if err := f.job.pool.ctx.Err(); err != nil || f.hasFailed.Load() {
		return cmp.Or(f.wait(), err)
	}
	if f.pendingBytes.Load() > int64(f.job.store.options.getPendingIndexBytes()) {
		if err := f.spillIndexChanges(); err != nil {
			return err
		}
	}
	output := new(stepOutput)
	f.pending = append(f.pending, output)
	f.workers.Go(func() error { return f.recordFailure(f.runStep(step, output)) })
	return nil
}

// runSteps starts each of steps.
func (f *steppedFold) runSteps(steps []foldStep) error {
	for _, step := range steps {
		if err := f.startStep(step); err != nil {
			return err
		}
	}
	return nil
}

func (f *steppedFold) recordFailure(err error) error {
	if err != nil {
		f.hasFailed.Store(true)
	}
	return err
}

func (f *steppedFold) runStep(step foldStep, output *stepOutput) error {
	defer concurrent.AcquireCore()()
	rows, err := f.job.store.createTable(f.spilled.addPath())
	if err != nil {
		return err
	}
	err = step(func(task foldTask) error {
		folded, err := runFoldTask(f.job.result.after, task, rows)
		if err == nil {
			output.tasks = append(output.tasks, folded)
			f.pendingBytes.Add(int64(folded.measure()))
		}
		return err
	})
	output.rows = rows.ranges
	f.syncing.Go(func() error { return f.recordFailure(rows.close()) })
	return err
}

// wait returns the first error of the started steps, once they have ended and their tables are closed.
func (f *steppedFold) wait() error { return cmp.Or(f.workers.Wait(), f.syncing.Wait()) }

// combinePending waits for the pending steps and returns their changes, except for rows, counts and conflicts.
func (f *steppedFold) combinePending() (*foldedRows, error) {
	if err := f.workers.Wait(); err != nil {
		return nil, err
	}
	var outputs []foldOutput
	for _, step := range f.pending {
		f.spilled.addRanges(step.rows)
		outputs = append(outputs, step.tasks...)
	}
	f.pending = nil
	f.pendingBytes.Store(0)
	folded, err := combineOutputs(f.job.pool, outputs)
	if err != nil {
		return nil, err
	}
	folded.addCounts(f.counts)
	for tableID, changes := range folded.conflicts {
		f.conflicts[tableID] = append(f.conflicts[tableID], changes...)
	}
	folded.conflicts = f.conflicts
	return folded, nil
}

func (f *steppedFold) spillIndexChanges() error {
	folded, err := f.combinePending()
	if err != nil {
		return err
	}
	if !f.hasSpilledIndexes {
		// The entries of an index that the job's schema change added precede the changes that the rows make to it.
		writes := f.job.result.writes
		indexes := maps.Clone(writes)
		maps.DeleteFunc(indexes, func(target space, _ sortedRuns) bool { return target.kind != kindIndex })
		maps.DeleteFunc(writes, func(target space, _ sortedRuns) bool { return target.kind == kindIndex })
		f.job.result.after.layers, f.hasSpilledIndexes = []layer{writes}, true
		if err := f.spilled.addLayer(f.job.pool, indexes); err != nil {
			return err
		}
	}
	for _, changed := range folded.tables {
		folded.writes.addRun(getChangeSpace(changed.table, changed.table.Primary), changed.getKeyChanges())
	}
	return f.spilled.addLayer(f.job.pool, folded.writes)
}

// finish checks the constraints, and adds the fold to the job's result.
func (f *steppedFold) finish() error {
	checkConstraints := f.checkPendingChanges
	if f.hasSpilledIndexes {
		checkConstraints = f.checkSpilledChanges
	}
	folded, err := checkConstraints()
	if err := cmp.Or(f.wait(), err); err != nil {
		return err
	}
	after := f.job.result.after
	after.spilled = f.spilled
	return f.job.addDelta(folded.finish(after, f.counts))
}
