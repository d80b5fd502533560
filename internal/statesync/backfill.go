package statesync

import (
	"context"
	"fmt"
	"slices"

	"meshdb/internal/changeset"
	"meshdb/internal/commit"
	"meshdb/internal/commitlog"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/store"
)

// Backfill adds commits to the first gap of the log, with their history records if the rows lack those. It ignores
// commits outside that gap. It works in atomic steps, each durable before the next, and changes no table or conflict.
func (r *Replica) Backfill(ctx context.Context, segments []*commit.Segment) error {
	for len(segments) > 0 {
		count := 0
		for decodedBytes := 0; count < len(segments) && decodedBytes < 2*r.GetOptions().StepBytes; count++ {
			decodedBytes += commit.Batch{Segment: segments[count]}.GetDecodedBytes()
		}
		if err := r.runBackfillStep(ctx, segments[:count]); err != nil {
			return fmt.Errorf("adding history: %w", err)
		}
		segments = segments[count:]
	}
	return nil
}

func (r *Replica) runBackfillStep(ctx context.Context, segments []*commit.Segment) error {
	unlock, err := r.LockMerges(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	job := r.StartMergeJob(ctx)
	defer job.Close()
	if len(job.Base.GetGaps()) == 0 {
		return nil
	}
	batches, err := admitToGap(job, segments)
	if err != nil || len(batches) == 0 {
		return err
	}
	if job.Admission.RemainingGap.LacksRowHistory {
		if err := rebuildRowHistory(job, batches); err != nil {
			return err
		}
	}
	spilled := job.NewSpill()
	defer spilled.RemoveFiles()
	if err := appendToLog(job, spilled, batches); err != nil {
		return err
	}
	job.SpilledPaths = spilled.ListPaths()
	return job.Install()
}

// admitToGap verifies segments against the first gap, and returns the commits that it contains.
func admitToGap(job *store.MergeJob, segments []*commit.Segment) ([]commit.Batch, error) {
	batches := make([]commit.Batch, len(segments))
	err := job.Pool.Run(len(segments), func(index int) (err error) {
		batches[index], err = commit.Batch{Segment: segments[index]}.Decode(max(1, job.Pool.Size/len(segments)))
		return err
	})
	if err != nil {
		return nil, err
	}
	var admitted []commit.Batch
	gap := job.Base.GetGaps()[0]
	for _, batch := range batches {
		offeredCount := len(batch.Commits)
		if gap, batch.Commits, err = gap.Remove(batch.Commits); err != nil {
			return nil, err
		}
		if len(batch.Commits) < offeredCount {
			batch.Segment = nil
		}
		admitted = append(admitted, commitlog.SplitBatch(batch)...)
	}
	job.Admission.RemainingGap = gap
	return admitted, nil
}

// rebuildRowHistory adds the history records of batches to the job's result.
func rebuildRowHistory(job *store.MergeJob, batches []commit.Batch) error {
	parts := make([][]commit.Commit, len(batches))
	for index, batch := range batches {
		parts[index] = batch.Commits
	}
	chunks := changeset.GroupByRow(slices.Concat(parts...))
	tasks, editors := make([]derive.FoldTask, len(chunks)), make([]*supersededEditor, len(chunks))
	for index, chunk := range chunks {
		table := job.Base.GetCatalog().Tables[chunk.Table]
		if table == nil {
			return fmt.Errorf("%w: it writes to unknown table %016x", derive.ErrInvalidCommit, uint64(chunk.Table))
		}
		tasks[index] = derive.FoldTask{Table: table, Run: func(updater *derive.RowUpdater) (err error) {
			editors[index] = newSupersededEditor(job.Base, updater)
			defer kv.CloseCursor(editors[index].stored, &err)
			return editors[index].backfillRows(chunk.Rows)
		}}
	}
	if err := job.Result.Add(derive.ApplyTasks(job.Pool, job.Base.GetState(), tasks)); err != nil {
		return err
	}
	for index, editor := range editors {
		job.Result.Writes.AddRun(kv.GetSupersededSpace(chunks[index].Table), &editor.changes)
	}
	return nil
}

// supersededEditor edits rows of one table, in ascending key order, together with their entries of kv.KindSuperseded.
// Its user closes stored.
type supersededEditor struct {
	updater *derive.RowUpdater
	stored  kv.Cursor
	changes kv.Run

	superseded merge.Row
	encoded    []byte
}

func newSupersededEditor(base *store.View, updater *derive.RowUpdater) *supersededEditor {
	return &supersededEditor{updater: updater, stored: base.GetState().NewCursor(kv.GetSupersededSpace(updater.Table.ID))}
}

func (e *supersededEditor) editRow(key []byte, edit func(row, superseded *merge.Row) error) error {
	stored := e.stored.Lookup(key)
	if err := e.superseded.Decode(stored); err != nil {
		return kv.MarkCorrupt(err)
	}
	if err := e.updater.EditRow(key, func(row *merge.Row) error { return edit(row, &e.superseded) }); err != nil {
		return err
	}
	if len(e.superseded.Versions) > 0 {
		e.encoded = e.superseded.Append(e.encoded[:0])
		e.changes.Add(key, e.encoded)
	} else if stored != nil {
		e.changes.Add(key, nil)
	}
	return nil
}

func (e *supersededEditor) backfillRows(rows []changeset.Row) error {
	var operation commit.Operation
	for _, changed := range rows {
		err := e.editRow(changed.Key, func(row, superseded *merge.Row) error {
			for index := range changed.Operations {
				encoded := &changed.Operations[index]
				if err := encoded.Decode(&operation); err != nil || len(row.Versions) == 0 {
					return fmt.Errorf("%w: commit %s is malformed, or changes a row that its snapshot lacked", derive.ErrInvalidCommit, encoded.Header.Dot)
				}
				row.Backfill(&operation, merge.GetStamp(encoded.Header), superseded)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
