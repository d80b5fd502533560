package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/snapshot"
)

const (
	// A step joins at most rowStepFrameCount frames. That bounds the rows that it writes, however little of
	// each travels. rowStepBytes bounds what it decodes.
	rowStepFrameCount = 8
	rowStepBytes      = 48 << 20

	// kindKeyChange exists only in a spill. Per table: the keys that appeared in or disappeared from it.
	kindKeyChange = 'k'
)

// rowJoin runs a snapshot's rows through the merge pipeline in bounded memory. It folds the rows in steps
// and spills the writes. It checks constraints only afterwards, against the final state, because a child
// can arrive many steps before its parent. Only the conflict changes stay in memory.
type rowJoin struct {
	job                 *mergeJob
	spilled             *spill
	localSet, remoteSet causal.Coverage

	step                      []foldTask
	stepFrameCount, stepBytes int
	previous                  snapshot.RowBlock // only Table and LastKey are set
	rowCount                  int64
	writing                   errgroup.Group // spills one step while the next is folded

	counts    map[commit.TableID]TableCounts
	conflicts map[commit.TableID][]*conflictChanges
}

func newRowJoin(job *mergeJob, spilled *spill, localSet, remoteSet causal.Coverage) (*rowJoin, error) {
	// The entries of an index that the schema change added precede the changes that the rows make to it.
	indexes := maps.Clone(job.result.writes)
	maps.DeleteFunc(indexes, func(target space, _ sortedRuns) bool { return target.kind != kindIndex })
	maps.DeleteFunc(job.result.writes, func(target space, _ sortedRuns) bool { return target.kind == kindIndex })
	job.result.after.layers = []layer{job.result.writes}
	return &rowJoin{
		job: job, spilled: spilled, localSet: localSet, remoteSet: remoteSet,
		counts: maps.Clone(job.result.after.counts), conflicts: map[commit.TableID][]*conflictChanges{},
	}, spilled.addLayer(job.pool, indexes)
}

// addBlocks adds the row blocks of one frame.
func (r *rowJoin) addBlocks(blocks []snapshot.RowBlock) error {
	for _, block := range blocks {
		table := r.job.result.after.catalog.Tables[block.Table]
		if table == nil || block.Table < r.previous.Table ||
			block.Table == r.previous.Table && bytes.Compare(block.FirstKey, r.previous.LastKey) <= 0 {
			return fmt.Errorf("%w: table %016x is unknown, or its rows are out of order", ErrInvalidSnapshot, uint64(block.Table))
		}
		if r.stepBytes+block.GetDecodedBytes() > rowStepBytes {
			if err := r.runStep(); err != nil {
				return err
			}
		}
		r.previous = snapshot.RowBlock{Table: block.Table, LastKey: block.LastKey}
		r.step = append(r.step, foldTask{table, func(updater *rowUpdater) error { return r.joinBlock(updater, &block) }})
		r.stepBytes, r.rowCount = r.stepBytes+block.GetDecodedBytes(), r.rowCount+int64(block.RowCount)
	}
	if r.stepFrameCount++; r.stepFrameCount < rowStepFrameCount && len(blocks) > 0 {
		return nil
	}
	return r.runStep()
}

func (r *rowJoin) joinBlock(updater *rowUpdater, block *snapshot.RowBlock) error {
	updater.rowRun.data = slices.Grow(updater.rowRun.data, min(block.GetDecodedBytes()*3/2, snapshot.MaxBlockBytes))
	err := block.Decode(func(key []byte, delta *merge.RowDelta) error {
		return updater.editRow(key, func(row *merge.Row) error { return row.Join(delta, r.localSet, r.remoteSet) })
	})
	if errors.Is(err, snapshot.ErrInvalidBlock) || errors.Is(err, merge.ErrInvalidDelta) ||
		errors.Is(err, merge.ErrMalformedKey) && !errors.Is(err, ErrCorrupt) {
		return markInvalidSnapshot(err)
	}
	return err
}

func (r *rowJoin) runStep() error {
	tasks := r.step
	r.step, r.stepFrameCount, r.stepBytes = nil, 0, 0
	folded, err := foldRows(r.job.pool, r.job.result.after, tasks)
	if err != nil {
		return err
	}
	for _, changed := range folded.tables {
		counts := r.counts[changed.table.ID]
		counts.add(changed.counts)
		r.counts[changed.table.ID] = counts
		folded.writes.addRun(getChangeSpace(changed.table, changed.table.Primary), changed.indexChanges[len(changed.table.Indexes)])
	}
	for tableID, changes := range folded.conflicts {
		for _, part := range changes {
			// The original is a field of a fold's output, which would keep the step's rows in memory.
			r.conflicts[tableID] = append(r.conflicts[tableID], &conflictChanges{part.required, part.obsolete})
		}
	}
	if err := r.writing.Wait(); err != nil {
		return err
	}
	r.writing.Go(func() error { return r.spilled.addLayer(r.job.pool, folded.writes) })
	return nil
}

// getChangeSpace returns the space of the spill that has the changes of an index.
func getChangeSpace(table *schema.Table, index *schema.Index) space {
	if index == table.Primary {
		return space{kindKeyChange, uint64(table.ID)}
	}
	return getIndexSpace(table, index)
}

// finish checks the constraints, and completes the job's result.
func (r *rowJoin) finish() error {
	if err := errors.Join(r.runStep(), r.writing.Wait()); err != nil {
		return err
	}
	if err := r.spilled.mergeOverlaps(r.job.pool); err != nil {
		return err
	}
	after := r.job.result.after
	after.spilled = r.spilled
	folded := &foldedRows{writes: layer{}, conflicts: r.conflicts}
	for _, step := range r.planConstraintSteps(after.catalog) {
		folded.tables = make([]*tableChanges, len(step))
		err := r.job.pool.run(len(step), func(index int) (err error) {
			folded.tables[index], err = r.loadChanges(step[index])
			return err
		})
		if err != nil {
			return err
		}
		if err := folded.checkConstraints(r.job.pool, after); err != nil {
			return err
		}
	}
	maps.DeleteFunc(r.spilled.tables, func(target space, _ []spilledTable) bool { return target.kind == kindKeyChange })
	return r.job.addDelta(folded.finish(after, r.counts))
}

// spilledChanges is some of the changes to one index.
type spilledChanges struct {
	table   *schema.Table
	ordinal int // as in tableChanges.indexChanges
	source  spilledTable
}

// planConstraintSteps divides the changes to constrained indexes into steps of bounded size. Each check
// recounts its value in the final state, so a step can end anywhere.
func (r *rowJoin) planConstraintSteps(catalog *schema.Catalog) (steps [][]spilledChanges) {
	remainingBytes := 0
	for _, table := range ListTables(catalog) {
		for ordinal, index := range append(slices.Clip(table.Indexes), table.Primary) {
			if !index.Unique && !isIndexInForeignKey(table, index) {
				continue
			}
			for _, source := range r.spilled.tables[getChangeSpace(table, index)] {
				if remainingBytes <= 0 {
					steps, remainingBytes = append(steps, nil), r.job.store.options.StepBytes
				}
				steps[len(steps)-1] = append(steps[len(steps)-1], spilledChanges{table, ordinal, source})
				remainingBytes -= source.byteCount + source.entryCount*entryCostBytes
			}
		}
	}
	return steps
}

func (r *rowJoin) loadChanges(changes spilledChanges) (loaded *tableChanges, err error) {
	loaded = &tableChanges{table: changes.table, indexChanges: slices.Repeat([]*run{{}}, len(changes.table.Indexes)+1)}
	loaded.indexChanges[changes.ordinal], err = r.spilled.loadTable(getChangeSpace(changes.table, loaded.getIndex(changes.ordinal)), changes.source)
	return loaded, err
}
