package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// TableCounts holds the sizes of a table.
type TableCounts struct {
	Rows       int64 // shown rows
	Tombstones int64 // deleted rows that still hold their last values
	Conflicts  int64 // open conflicts
	Histories  int64 // rows, shown or not, that hold superseded versions
}

func (c *TableCounts) add(other TableCounts) {
	c.Rows, c.Tombstones, c.Conflicts = c.Rows+other.Rows, c.Tombstones+other.Tombstones, c.Conflicts+other.Conflicts
	c.Histories += other.Histories
}

func (c *TableCounts) addRow(encoded []byte, sign int64) {
	if merge.HasHistoryEncoding(encoded) {
		c.Histories += sign
	}
	if merge.IsShownEncoding(encoded) {
		c.Rows += sign
	} else if merge.IsTombstoneEncoding(encoded) {
		c.Tombstones += sign
	}
}

// delta is the effect of a change on rows, indexes and conflicts. It is computed without locks and
// without writing to Pebble. Local commits, remote commits and rebuilds all produce one the same way.
type delta struct {
	writes layer
	after  state
	opened openedConflicts
}

// workerPool runs the stages of the merge pipeline.
type workerPool struct {
	ctx  context.Context
	size int
}

func (p workerPool) run(taskCount int, task func(index int) error) error {
	return concurrent.RunOnWorkers(p.ctx, p.size, taskCount, task)
}

// minParallelOperationCount is where starting workers costs less than it saves.
const minParallelOperationCount = 16

func countOperations(commits []*commit.Commit) (operationCount int) {
	for _, counted := range commits {
		operationCount += counted.OperationCount
	}
	return operationCount
}

// errRowsExceedMemory reports a change that must be folded in steps, although its operations are small.
var errRowsExceedMemory = errors.New("the changed rows exceed the memory of a merge")

// applyCommits returns the effect of the row operations of commits, which are in causal order. If maxRowBytes
// is positive, it fails with errRowsExceedMemory once the changed rows take about that much.
func applyCommits(pool workerPool, base state, commits []*commit.Commit, maxRowBytes int) (delta, error) {
	if countOperations(commits) < minParallelOperationCount {
		pool.size = 1
	}
	tasks, err := planOperations(pool, base.catalog, commits)
	if err != nil {
		return delta{}, err
	}
	if maxRowBytes > 0 {
		limitRowBytes(tasks, maxRowBytes)
	}
	return applyTasks(pool, base, tasks)
}

func limitRowBytes(tasks []foldTask, maxRowBytes int) {
	var rowBytes atomic.Int64
	for index, task := range tasks {
		tasks[index].run = func(updater *rowUpdater) error {
			updater.onRowGrowth = func() error {
				if rowBytes.Add(int64(len(updater.rowRun.data)-updater.reportedBytes)) > int64(maxRowBytes) {
					return errRowsExceedMemory
				}
				return nil
			}
			return task.run(updater)
		}
	}
}

// applyTasks returns the effect of tasks.
func applyTasks(pool workerPool, base state, tasks []foldTask) (delta, error) {
	folded, err := foldRows(pool, base, tasks)
	if err != nil {
		return delta{}, err
	}
	if err := folded.checkConstraints(pool, base.withLayer(folded.writes)); err != nil {
		return delta{}, err
	}
	counts := maps.Clone(base.counts)
	folded.addCounts(counts)
	return folded.finish(base, counts)
}

// tableChanges is the folded change to one table.
type tableChanges struct {
	table  *schema.Table
	counts TableCounts
	// indexChanges is parallel to table.Indexes, plus the primary key last. Each run is sorted.
	indexChanges []*run
}

// getIndex returns the index that indexChanges[ordinal] belongs to.
func (c *tableChanges) getIndex(ordinal int) *schema.Index {
	if ordinal == len(c.table.Indexes) {
		return c.table.Primary
	}
	return c.table.Indexes[ordinal]
}

func (c *tableChanges) getKeyChanges() *run { return c.indexChanges[len(c.table.Indexes)] }

// foldedRows is the intermediate result of the pipeline.
type foldedRows struct {
	writes    layer
	tables    []*tableChanges
	conflicts map[commit.TableID][]*conflictChanges
}

// foldRows runs tasks and sorts the index changes that they cause.
func foldRows(pool workerPool, base state, tasks []foldTask) (*foldedRows, error) {
	outputs := make([]foldOutput, len(tasks))
	err := pool.run(len(tasks), func(index int) (err error) {
		outputs[index], err = runFoldTask(base, tasks[index], nil)
		return err
	})
	if err != nil {
		return nil, err
	}
	return combineOutputs(pool, outputs)
}

// combineOutputs sorts the index changes in outputs, which are in key order, and takes them over.
func combineOutputs(pool workerPool, outputs []foldOutput) (*foldedRows, error) {
	type indexSort struct {
		changes *tableChanges
		ordinal int
		outputs []foldOutput
	}
	var sorts []indexSort
	folded := &foldedRows{writes: layer{}, conflicts: map[commit.TableID][]*conflictChanges{}}
	for start, end := 0, 0; start < len(outputs); start = end {
		table := outputs[start].table
		changes := &tableChanges{table: table, indexChanges: make([]*run, len(table.Indexes)+1)}
		folded.tables = append(folded.tables, changes)
		for ; end < len(outputs) && outputs[end].table == table; end++ {
			output := &outputs[end]
			folded.writes.addRun(getRowSpace(table.ID), output.rows)
			folded.writes.addRun(getArchiveSpace(table.ID), output.archive)
			folded.addConflicts(table.ID, output.conflicts)
			changes.counts.add(output.counts)
		}
		for ordinal := range changes.indexChanges {
			sorts = append(sorts, indexSort{changes, ordinal, outputs[start:end]})
		}
	}
	// The longest sorts start first, so that the workers finish together.
	slices.SortStableFunc(sorts, func(left, right indexSort) int { return len(right.outputs) - len(left.outputs) })
	err := pool.run(len(sorts), func(index int) error {
		task := sorts[index]
		parts := make([]*run, len(task.outputs))
		for part, output := range task.outputs {
			parts[part], output.indexChanges[task.ordinal] = output.indexChanges[task.ordinal], nil
		}
		task.changes.indexChanges[task.ordinal] = combineRuns(parts...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, changes := range folded.tables {
		for ordinal, index := range changes.table.Indexes {
			folded.writes.addRun(getIndexSpace(changes.table, index), changes.indexChanges[ordinal])
		}
	}
	return folded, nil
}

func (f *foldedRows) addCounts(counts map[commit.TableID]TableCounts) {
	for _, changed := range f.tables {
		tableCounts := counts[changed.table.ID]
		tableCounts.add(changed.counts)
		counts[changed.table.ID] = tableCounts
	}
}

func (f *foldedRows) addConflicts(table commit.TableID, changes *conflictChanges) {
	if len(changes.required.entries)+len(changes.obsolete.entries) > 0 {
		f.conflicts[table] = append(f.conflicts[table], changes)
	}
}

// finish adds the conflict changes to the writes and to counts, which it takes over.
func (f *foldedRows) finish(base state, counts map[commit.TableID]TableCounts) (delta, error) {
	opened, err := writeConflicts(base, f.conflicts, f.writes, counts)
	after := base.withLayer(f.writes)
	after.counts = counts
	return delta{f.writes, after, opened}, err
}
