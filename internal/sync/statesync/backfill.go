package statesync

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// StageHistory keeps segments on disk until the next call of Backfill, which must include them and not run concurrently.
func (r *Replica) StageHistory(segments []*commit.Segment) {
	for _, segment := range segments {
		r.stagedHistory.appendSegment(segment)
	}
}

// Backfill adds commits to the first gap of the log, with their history records if the rows lack those. It ignores
// commits outside that gap. It works in atomic steps, each durable before the next, and changes no table or conflict.
func (r *Replica) Backfill(ctx context.Context, segments []*commit.Segment) (err error) {
	defer func() {
		if ctx.Err() == nil && r.stagedHistory.byteCount > 0 {
			r.stagedHistory.removeFile()
		}
	}()
	for job := (&backfillJob{segments: segments}); len(job.segments) > 0; {
		if err := r.Store.Ingest(ctx, job); err != nil {
			return fmt.Errorf("adding history: %w", err)
		}
	}
	return nil
}

// backfillJob is the store.Source of one step of Backfill.
type backfillJob struct {
	// segments keeps those that the step leaves, because one row has too many operations for a single fold.
	segments   []*commit.Segment
	ingestion  *store.Ingestion
	gap        *commitlog.Gap // what remains of the first
	operations *derive.OperationSpill
}

// AddTo implements store.Source.
func (j *backfillJob) AddTo(ingestion *store.Ingestion) (err error) {
	segments, base := j.segments, ingestion.GetBase()
	if j.segments = nil; len(base.GetGaps()) == 0 {
		return store.ErrNoChange
	}
	j.ingestion, j.gap = ingestion, base.GetGaps()[0]
	stepBytes := base.Store.GetOptions().StepBytes
	j.operations = ingestion.NewOperationSpill()
	defer j.operations.Remove()
	for len(segments) > 0 && !j.operations.HasOversizedRow.Load() {
		count := 0
		for decodedBytes := 0; count < len(segments) && decodedBytes < stepBytes && !segments[count].IsLargeCommit(); count++ {
			decodedBytes += commit.Batch{Segment: segments[count]}.GetDecodedBytes()
		}
		if count > 0 {
			err = j.admitSegments(segments[:count])
		} else {
			count, err = 1, j.admitLargeCommit(segments[0])
		}
		if err != nil {
			return err
		}
		if segments = segments[count:]; len(segments) > 0 {
			ingestion.ClaimResources()
		}
	}
	j.segments = segments
	ingestion.FillFirstGap(j.gap)
	return j.rebuildRowHistory(derive.StepSize(stepBytes))
}

// admitSegments verifies segments against the gap, and adds the commits that it contains to the log and to j.operations.
func (j *backfillJob) admitSegments(segments []*commit.Segment) error {
	batches := make([]commit.Batch, len(segments))
	workerCount := max(1, j.ingestion.GetPool().Size/len(segments))
	err := j.ingestion.GetPool().Run(len(segments), func(index int) (err error) {
		batches[index], err = commit.Batch{Segment: segments[index]}.Decode(workerCount)
		return err
	})
	if err != nil {
		return err
	}
	var admitted []commit.Batch
	for _, batch := range batches {
		offeredCount := len(batch.Commits)
		if j.gap, batch.Commits, err = j.gap.Remove(batch.Commits); err != nil {
			return err
		}
		if len(batch.Commits) < offeredCount {
			batch.Segment = nil
		}
		admitted = append(admitted, commitlog.SplitBatch(batch)...)
	}
	if err := j.ingestion.AppendLog(admitted); err != nil || !j.gap.LacksRowHistory {
		return err
	}
	runs := j.operations.AddRuns(len(admitted))
	return j.ingestion.GetPool().Run(len(admitted), func(index int) (err error) {
		commits := make([]*commit.Commit, len(admitted[index].Commits))
		for position := range commits {
			commits[position] = &admitted[index].Commits[position]
		}
		runs[index], err = j.operations.WriteRun(concurrent.Pool{Context: j.ingestion.GetPool().Context, Size: workerCount}, commits)
		return err
	})
}

// admitLargeCommit is admitSegments for a segment with IsLargeCommit.
func (j *backfillJob) admitLargeCommit(segment *commit.Segment) error {
	var runs []derive.OperationRun
	commits, err := segment.DecodeInParts(min(j.ingestion.GetPool().Size, commit.PartCoderCount), func(part *commit.Commit) error {
		if !j.gap.LacksRowHistory {
			return j.ingestion.GetPool().Context.Err()
		}
		written, err := j.operations.WriteRun(j.ingestion.GetPool(), []*commit.Commit{part})
		runs = append(runs, written)
		return err
	})
	if err != nil {
		return err
	}
	if j.gap, commits, err = j.gap.Remove(commits); err != nil || len(commits) == 0 {
		return err
	}
	copy(j.operations.AddRuns(len(runs)), runs)
	return j.ingestion.AppendLog([]commit.Batch{{Commits: commits, Segment: segment}})
}

// rebuildRowHistory adds the history records of j.operations to the job's result.
func (j *backfillJob) rebuildRowHistory(size derive.StepSize) error {
	fold := j.ingestion.NewFold(size)
	for _, step := range j.operations.PlanOperationSteps(j.ingestion.GetBase().GetCatalog()) {
		err := fold.StartStep(func(run func(derive.FoldTask) error) error {
			superseded := kv.Layer{}
			err := step(func(updater *derive.RowUpdater, operations derive.SortedOperations) (err error) {
				editor := newSupersededEditor(j.ingestion.GetBase(), updater)
				defer kv.CloseCursor(editor.stored, &err)
				defer superseded.AddRun(kv.GetSupersededSpace(updater.Table.ID), &editor.changes)
				return editor.backfillRows(operations)
			}, run)
			return cmp.Or(err, j.ingestion.SpillWrites(superseded))
		})
		if err != nil {
			return cmp.Or(fold.Wait(), err)
		}
	}
	return fold.Finish()
}

// supersededEditor edits rows of one table, in ascending key order, together with their entries of kv.KindSuperseded.
// Its user closes stored.
type supersededEditor struct {
	updater *derive.RowUpdater
	stored  kv.Cursor
	changes kv.Run

	superseded merge.Record
	encoded    []byte
}

func newSupersededEditor(base *store.View, updater *derive.RowUpdater) *supersededEditor {
	return &supersededEditor{updater: updater, stored: base.GetState().NewCursor(kv.GetSupersededSpace(updater.Table.ID))}
}

func (e *supersededEditor) editRow(key []byte, edit func(row, superseded *merge.Record) error) error {
	stored := e.stored.Lookup(key)
	if err := e.superseded.Decode(stored); err != nil {
		return kv.MarkCorrupt(err)
	}
	if err := e.updater.EditRow(key, func(row *merge.Record) error { return edit(row, &e.superseded) }); err != nil {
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

func (e *supersededEditor) backfillRows(pending derive.SortedOperations) error {
	var operation commit.Operation
	for len(pending) > 0 {
		key := pending.GetFirstKey()
		err := e.editRow(key, func(row, superseded *merge.Record) error {
			for ; len(pending) > 0 && bytes.Equal(pending.GetFirstKey(), key); pending = pending[1:] {
				stamp, err := pending.DecodeFirst(&operation)
				if err != nil || len(row.Versions) == 0 {
					return fmt.Errorf("%w: commit %s is malformed, or changes a row that its snapshot lacked", derive.ErrInvalidCommit, stamp.Dot)
				}
				row.Backfill(&operation, stamp, superseded)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
