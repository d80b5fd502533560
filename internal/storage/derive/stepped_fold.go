package derive

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// These kinds exist only in a spill, and have a space for each table.
const (
	kindKeyChange   = 'k' // the keys that appeared in or disappeared from the table
	kindClaimChange = 'f' // see addClaimChange
)

// FoldStep passes tasks to run, in key order.
type FoldStep func(run func(FoldTask) error) error

// NewFoldStep returns the step that runs tasks.
func NewFoldStep(tasks []FoldTask) FoldStep {
	return func(run func(FoldTask) error) error {
		for _, task := range tasks {
			if err := run(task); err != nil {
				return err
			}
		}
		return nil
	}
}

// SteppedFold runs a change of any size through the merge pipeline, in one pass over the rows and in bounded
// memory. Each step covers a range of keys on one worker, and streams its rows to tables of the spill. The
// index changes stay in memory while they fit, and the conflict changes always. Constraints are checked
// last, against the final state, because a child can be many steps before its parent.
type SteppedFold struct {
	// TrustsVerdicts can be set for a scoped node without a tail, whose rows have exactly the foreign_key conflicts of their verdicts.
	// The parents of other new references are then not read.
	TrustsVerdicts bool

	pool    concurrent.Pool
	size    StepSize
	result  *Delta
	spilled *kv.Spill

	workers   errgroup.Group
	syncing   errgroup.Group // closes the steps' tables, so that no worker waits for an fsync
	hasFailed atomic.Bool
	// These are for prefetchChildren, which isEnding stops.
	prefetching   sync.WaitGroup
	prefetchSlots chan struct{}
	isEnding      atomic.Bool

	// pending has the steps whose index changes are in memory, and pendingBytes the size of those.
	pending           []*stepOutput
	pendingBytes      atomic.Int64
	hasSpilledIndexes bool
	// isUnused, if set, selects the indexes whose changes are neither written nor checked.
	isUnused func(*schema.Table, *schema.Index) bool

	suppression SuppressionScope // as in FoldedRows
	hasClaims   atomic.Bool
	// forwardedRows has the records that updateForwarding rewrote, unless they have moved to the spill.
	forwardedRows kv.Layer

	counts    map[commit.TableID]TableCounts
	conflicts map[commit.TableID][]*conflictChanges
	// lacksCounts is true while a rebuild has not counted all tables, so that any parent can have a collision.
	lacksCounts bool
}

type stepOutput struct {
	rows  []kv.StagedRange
	tasks []foldOutput
}

// NewSteppedFold returns a fold on top of result. The caller ends it with finish or wait.
func NewSteppedFold(pool concurrent.Pool, size StepSize, result *Delta, spilled *kv.Spill) *SteppedFold {
	f := &SteppedFold{
		pool: pool, size: size, result: result, spilled: spilled, prefetchSlots: make(chan struct{}, childPrefetcherCount),
		counts: maps.Clone(result.After.Counts), conflicts: map[commit.TableID][]*conflictChanges{},
	}
	if rebuilt := result.After.Spilled; rebuilt != nil { // the entries of new indexes, which no step reads
		spilled.TakeTables(rebuilt)
		result.After.Spilled, f.hasSpilledIndexes = nil, true
	}
	f.workers.SetLimit(pool.Size)
	f.syncing.SetLimit(2 * pool.Size)
	return f
}

// StartStep waits for a free worker and starts step, whose keys follow those of the earlier steps.
func (f *SteppedFold) StartStep(step FoldStep) error {
	if err := f.pool.Context.Err(); err != nil || f.hasFailed.Load() {
		return cmp.Or(f.Wait(), err)
	}
	if err := f.limitPendingBytes(); err != nil {
		return err
	}
	output := new(stepOutput)
	f.pending = append(f.pending, output)
	f.workers.Go(func() error { return f.recordFailure(f.runStep(step, output)) })
	return nil
}

// RunSteps starts each of steps.
func (f *SteppedFold) RunSteps(steps []FoldStep) error {
	for _, step := range steps {
		if err := f.StartStep(step); err != nil {
			return err
		}
	}
	return nil
}

func (f *SteppedFold) recordFailure(err error) error {
	if err != nil {
		f.hasFailed.Store(true)
	}
	return err
}

func (f *SteppedFold) runStep(step FoldStep, output *stepOutput) error {
	defer concurrent.AcquireCore()()
	rows := &stepTables{spilled: f.spilled}
	err := step(func(task FoldTask) error {
		folded, err := runFoldTask(f.pool.Context, f.result.After, task, rows)
		if err == nil {
			for ordinal, index := range task.Table.Indexes {
				if f.isUnused != nil && f.isUnused(task.Table, index) {
					folded.indexChanges[ordinal] = new(kv.Run)
				}
			}
			if len(folded.claims.Entries) > 0 {
				f.hasClaims.Store(true)
			}
			f.prefetchChildren(task.Table, folded.indexChanges[len(task.Table.Indexes)])
			output.tasks = append(output.tasks, folded)
			f.pendingBytes.Add(int64(folded.measure()))
		}
		return err
	})
	output.rows = rows.listRanges()
	f.syncing.Go(func() error { return f.recordFailure(rows.closeWriters()) })
	return err
}

// Wait returns the first error of the started steps, once they have ended and their tables are closed.
func (f *SteppedFold) Wait() error {
	f.isEnding.Store(true)
	defer f.prefetching.Wait()
	return cmp.Or(f.workers.Wait(), f.syncing.Wait())
}

// combinePending waits for the pending steps and returns their changes, except for rows, counts and conflicts.
// A fold with claims spills all of those.
func (f *SteppedFold) combinePending() (*FoldedRows, error) {
	if err := f.workers.Wait(); err != nil {
		return nil, err
	}
	var outputs []foldOutput
	for _, step := range f.pending {
		f.spilled.AddRanges(step.rows)
		outputs = append(outputs, step.tasks...)
	}
	f.pending = nil
	f.pendingBytes.Store(0)
	claims := kv.Layer{}
	for table, changes := range combineClaims(outputs) {
		claims.AddRun(getClaimSpace(table), changes)
	}
	folded, err := combineOutputs(f.pool, outputs, claims)
	if err != nil {
		return nil, err
	}
	folded.addCounts(f.counts)
	for table, searchesCopies := range folded.suppression.tables {
		f.suppression.AddTable(table, searchesCopies)
	}
	for tableID, changes := range folded.conflicts {
		f.conflicts[tableID] = append(f.conflicts[tableID], changes...)
	}
	folded.conflicts, folded.isInSteps, folded.trustsVerdicts = f.conflicts, true, f.TrustsVerdicts
	return folded, nil
}

func (f *SteppedFold) limitPendingBytes() error {
	if f.pendingBytes.Load() <= int64(f.size.getPendingIndexBytes()) {
		return nil
	}
	return f.spillIndexChanges()
}

func (f *SteppedFold) spillIndexChanges() error {
	folded, err := f.combinePending()
	if err != nil {
		return err
	}
	// The entries of an index that the job's schema change added precede the changes that the rows make to it.
	f.hasSpilledIndexes = true
	if err := f.result.SpillIndexWrites(f.pool, f.spilled); err != nil {
		return err
	}
	for _, changed := range folded.Tables {
		folded.writes.AddRun(getChangeSpace(changed.table, changed.table.Primary), changed.getKeyChanges())
	}
	return f.spilled.AddLayer(f.pool, folded.writes)
}

// SpillIndexWrites moves the writes to indexes to spilled, where they can overlap earlier tables.
func (d *Delta) SpillIndexWrites(pool concurrent.Pool, spilled *kv.Spill) error {
	indexes := maps.Clone(d.Writes)
	maps.DeleteFunc(indexes, func(target kv.Space, _ kv.SortedRuns) bool { return target.Kind != kv.KindIndex })
	if len(indexes) == 0 {
		return nil
	}
	maps.DeleteFunc(d.Writes, func(target kv.Space, _ kv.SortedRuns) bool { return target.Kind == kv.KindIndex })
	d.After.Layers = []kv.Layer{d.Writes}
	return spilled.AddLayer(pool, indexes)
}

// Finish checks the constraints, and adds the fold to the result.
func (f *SteppedFold) Finish() error {
	if err := f.updateForwarding(); err != nil {
		return cmp.Or(f.Wait(), err)
	}
	checkConstraints := f.checkPendingChanges
	if f.hasSpilledIndexes {
		checkConstraints = f.checkSpilledChanges
	}
	folded, err := checkConstraints()
	if err := cmp.Or(f.Wait(), err); err != nil {
		return err
	}
	after := f.result.After
	after.Spilled = f.spilled
	maps.Copy(folded.writes, f.forwardedRows)
	f.result.OverridesSpill = f.result.OverridesSpill || len(f.forwardedRows) > 0
	if err := f.result.Add(folded.Finish(after, f.counts)); err != nil {
		return err
	}
	return f.result.UpdateSuppression(f.pool, f.suppression)
}
