package derive

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// TableCounts holds the sizes of a table.
type TableCounts struct {
	Rows       int64 // shown rows
	Tombstones int64 // deleted rows that still hold their last values
	Conflicts  int64 // open conflicts
	Histories  int64 // rows, shown or not, that hold superseded versions
	Marked     int64 // rows, shown or not, whose presence has merge.ReferenceMarks
	// Suppressions counts the rows that are suppressed, or that can suppress another.
	Suppressions int64
	Copies       int64 // rows for which merge.Row.HasCopyMark is true
	Forwarded    int64 // keys that have a merge.Forwarding
	Tagged       int64 // records for which merge.Row.HasTags is true
	Colliding    int64 // rows for which merge.Row.MayHaveCollision is true
}

func (c *TableCounts) Add(other TableCounts) {
	c.Rows, c.Tombstones, c.Conflicts = c.Rows+other.Rows, c.Tombstones+other.Tombstones, c.Conflicts+other.Conflicts
	c.Histories += other.Histories
	c.Marked += other.Marked
	c.Suppressions += other.Suppressions
	c.Copies += other.Copies
	c.Forwarded += other.Forwarded
	c.Tagged += other.Tagged
	c.Colliding += other.Colliding
}

func (c *TableCounts) addEncoding(encoded []byte, sign int64) {
	if merge.HasHistoryEncoding(encoded) {
		c.Histories += sign
	}
	if merge.HasMarksEncoding(encoded) {
		c.Marked += sign
	}
	if merge.IsShownEncoding(encoded) {
		c.Rows += sign
	}
	if merge.HasForwardingEncoding(encoded) {
		c.Forwarded += sign
	}
	if merge.IsTombstoneEncoding(encoded) {
		c.Tombstones += sign
	}
}

// Delta is the effect of a change on rows, indexes and conflicts. It is computed without locks and
// without writing to Pebble. Local commits, remote commits and rebuilds all produce one the same way.
type Delta struct {
	Writes kv.Layer
	After  State
	Opened OpenedConflicts
	// OverridesSpill is true if Writes can hold keys of After.Spilled.
	OverridesSpill bool
}

// minParallelOperationCount is where starting workers costs less than it saves.
const minParallelOperationCount = 16

func CountOperations(commits []*commit.Commit) (operationCount int) {
	for _, counted := range commits {
		operationCount += counted.OperationCount
	}
	return operationCount
}

// ErrRowsExceedMemory reports a change that must be folded in steps, although its operations are small.
var ErrRowsExceedMemory = errors.New("the changed rows exceed the memory of a merge")

// ApplyCommits returns the effect of the row operations of commits, which are in causal order. If maxRowBytes
// is positive, it fails with ErrRowsExceedMemory once the changed rows take about that much.
func ApplyCommits(pool concurrent.Pool, base State, commits []*commit.Commit, maxRowBytes int) (Delta, error) {
	if CountOperations(commits) < minParallelOperationCount {
		pool.Size = 1
	}
	tasks, err := PlanOperations(pool, base.Catalog, commits)
	if err != nil {
		return Delta{}, err
	}
	if maxRowBytes > 0 {
		limitRowBytes(tasks, maxRowBytes)
	}
	return ApplyTasks(pool, base.extendTailBy(commits), tasks)
}

func limitRowBytes(tasks []FoldTask, maxRowBytes int) {
	var rowBytes atomic.Int64
	for index, task := range tasks {
		tasks[index].Run = func(updater *RowUpdater) error {
			updater.onRowGrowth = func() error {
				if rowBytes.Add(int64(updater.measureRuns()-updater.reportedBytes)) > int64(maxRowBytes) {
					return ErrRowsExceedMemory
				}
				return nil
			}
			return task.Run(updater)
		}
	}
}

// ApplyTasks returns the effect of tasks.
func ApplyTasks(pool concurrent.Pool, base State, tasks []FoldTask) (Delta, error) {
	folded, err := foldRows(pool, base, tasks)
	if err != nil {
		return Delta{}, err
	}
	if err := folded.checkConstraints(pool, base.withLayer(folded.writes)); err != nil {
		return Delta{}, err
	}
	counts := maps.Clone(base.Counts)
	folded.addCounts(counts)
	applied, err := folded.Finish(base, counts)
	if err != nil {
		return Delta{}, err
	}
	return addSuppression(pool, base, applied, folded.suppression)
}

// TableChanges is the folded change to one table.
type TableChanges struct {
	table  *schema.Table
	Counts TableCounts
	// IndexChanges is parallel to table.Indexes, plus the primary key last. Each run is sorted.
	IndexChanges []*kv.Run
}

// getIndex returns the index that IndexChanges[ordinal] belongs to.
func (c *TableChanges) getIndex(ordinal int) *schema.Index {
	if ordinal == len(c.table.Indexes) {
		return c.table.Primary
	}
	return c.table.Indexes[ordinal]
}

func (c *TableChanges) getKeyChanges() *kv.Run { return c.IndexChanges[len(c.table.Indexes)] }

// FoldedRows is the intermediate result of the pipeline.
type FoldedRows struct {
	pool      concurrent.Pool
	writes    kv.Layer
	Tables    []*TableChanges
	conflicts map[commit.TableID][]*conflictChanges
	// suppression has the tables that need ComputeSuppression.
	suppression SuppressionScope
	// isInSteps is true in a SteppedFold, whose ingestion drops the resident tables. Its lookups request none.
	isInSteps bool
	// trustsVerdicts is SteppedFold.TrustsVerdicts.
	trustsVerdicts bool
}

// foldRows runs tasks and the update of the forwardings, and sorts the index changes that they cause.
func foldRows(pool concurrent.Pool, base State, tasks []FoldTask) (*FoldedRows, error) {
	outputs, err := runFoldTasks(pool, base, tasks)
	if err != nil {
		return nil, err
	}
	rows := takeRowWrites(outputs)
	if tasks = planForwarding(base, outputs); len(tasks) > 0 {
		forwarded, err := runFoldTasks(pool, base.withLayer(rows), tasks)
		if err != nil {
			return nil, err
		}
		rows, outputs = rows.Overlay(takeRowWrites(forwarded)), append(outputs, forwarded...)
		slices.SortStableFunc(outputs, func(left, right foldOutput) int { return cmp.Compare(left.table.ID, right.table.ID) })
	}
	return combineOutputs(pool, outputs, rows)
}

func runFoldTasks(pool concurrent.Pool, base State, tasks []FoldTask) ([]foldOutput, error) {
	outputs := make([]foldOutput, len(tasks))
	return outputs, pool.Run(len(tasks), func(index int) (err error) {
		outputs[index], err = runFoldTask(pool.Context, base, tasks[index], nil)
		return err
	})
}

// takeRowWrites removes the runs from outputs, which are in key order.
func takeRowWrites(outputs []foldOutput) kv.Layer {
	writes := kv.Layer{}
	for index := range outputs {
		output := &outputs[index]
		for ordinal, written := range output.runs {
			if output.runs[ordinal] = nil; written != nil {
				writes.AddRun(kv.Space{Kind: storedRunKinds[ordinal], ID: uint64(output.table.ID)}, written)
			}
		}
	}
	return writes
}

// combineOutputs sorts the index changes in outputs, which are grouped by table, and adds them to writes. It takes over both.
func combineOutputs(pool concurrent.Pool, outputs []foldOutput, writes kv.Layer) (*FoldedRows, error) {
	type indexSort struct {
		changes *TableChanges
		ordinal int
		outputs []foldOutput
	}
	var sorts []indexSort
	folded := &FoldedRows{pool: pool, writes: writes, conflicts: map[commit.TableID][]*conflictChanges{}}
	for start, end := 0, 0; start < len(outputs); start = end {
		table := outputs[start].table
		changes := &TableChanges{table: table, IndexChanges: make([]*kv.Run, len(table.Indexes)+1)}
		folded.Tables = append(folded.Tables, changes)
		for ; end < len(outputs) && outputs[end].table == table; end++ {
			output := &outputs[end]
			folded.addConflicts(table.ID, output.conflicts)
			changes.Counts.Add(output.counts)
			if output.mayAffectSuppression {
				folded.suppression.AddTable(table, output.mayFormStaleCopy)
			}
		}
		for ordinal := range changes.IndexChanges {
			sorts = append(sorts, indexSort{changes, ordinal, outputs[start:end]})
		}
	}
	// The longest sorts start first, so that the workers finish together.
	slices.SortStableFunc(sorts, func(left, right indexSort) int { return len(right.outputs) - len(left.outputs) })
	err := pool.Run(len(sorts), func(index int) error {
		task := sorts[index]
		parts := make([]*kv.Run, len(task.outputs))
		for part, output := range task.outputs {
			parts[part], output.indexChanges[task.ordinal] = output.indexChanges[task.ordinal], nil
		}
		task.changes.IndexChanges[task.ordinal] = kv.CombineRuns(parts...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, changes := range folded.Tables {
		for ordinal, index := range changes.table.Indexes {
			folded.writes.AddRun(kv.GetIndexSpace(changes.table, index), changes.IndexChanges[ordinal])
		}
	}
	return folded, nil
}

func (f *FoldedRows) addCounts(counts map[commit.TableID]TableCounts) {
	for _, changed := range f.Tables {
		tableCounts := counts[changed.table.ID]
		tableCounts.Add(changed.Counts)
		counts[changed.table.ID] = tableCounts
	}
}

func (f *FoldedRows) addConflicts(table commit.TableID, changes *conflictChanges) {
	if len(changes.required.Entries)+len(changes.obsolete.Entries) > 0 {
		f.conflicts[table] = append(f.conflicts[table], changes)
	}
}

// Finish adds the conflict changes to the writes and to counts, which it takes over.
func (f *FoldedRows) Finish(base State, counts map[commit.TableID]TableCounts) (Delta, error) {
	opened, err := f.writeConflicts(base, counts)
	after := base.withLayer(f.writes)
	after.Counts = counts
	return Delta{Writes: f.writes, After: after, Opened: opened}, err
}

// Add adds a change that was computed against d.after.
func (d *Delta) Add(added Delta, err error) error {
	if err != nil {
		return err
	}
	d.Writes = d.Writes.Overlay(added.Writes)
	d.Opened.addAll(added.Opened)
	d.After = added.After
	d.After.Layers = []kv.Layer{d.Writes}
	return nil
}
