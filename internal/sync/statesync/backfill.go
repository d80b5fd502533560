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
	"meshdb/internal/storage/disk"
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
	for len(segments) > 0 {
		if segments, err = r.runBackfillJob(ctx, segments); err != nil {
			return fmt.Errorf("adding history: %w", err)
		}
	}
	return nil
}

// backfillJob is the merge job of one step of Backfill.
type backfillJob struct {
	*store.MergeJob
	// logSpill also has the superseded rows.
	rowSpill, logSpill *kv.Spill
	operations         *derive.OperationSpill
}

// runBackfillJob returns the segments that it leaves, because one row has too many operations for a single fold.
func (r *Replica) runBackfillJob(ctx context.Context, segments []*commit.Segment) ([]*commit.Segment, error) {
	unlock, err := r.LockMerges(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()
	j := backfillJob{MergeJob: r.StartMergeJob(ctx)}
	defer j.Close()
	if len(j.Base.GetGaps()) == 0 {
		return nil, nil
	}
	j.Admission.RemainingGap, j.rowSpill, j.logSpill = j.Base.GetGaps()[0], j.NewSpill(), j.NewSpill()
	defer j.rowSpill.RemoveFiles()
	defer j.logSpill.RemoveFiles()
	stepBytes := r.GetOptions().StepBytes
	if j.operations, err = derive.NewOperationSpill(r.GetDatabase(), derive.StepSize(stepBytes)); err != nil {
		return nil, disk.MarkFull(err)
	}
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
			return nil, err
		}
		if segments = segments[count:]; len(segments) > 0 {
			j.ClaimResources()
		}
	}
	if err := j.rebuildRowHistory(); err != nil {
		return nil, err
	}
	j.SpilledPaths = append(j.rowSpill.ListPaths(), j.logSpill.ListPaths()...)
	return segments, j.Install()
}

// admitSegments verifies segments against the gap, and adds the commits that it contains to the log and to j.operations.
func (j *backfillJob) admitSegments(segments []*commit.Segment) error {
	batches := make([]commit.Batch, len(segments))
	workerCount := max(1, j.Pool.Size/len(segments))
	err := j.Pool.Run(len(segments), func(index int) (err error) {
		batches[index], err = commit.Batch{Segment: segments[index]}.Decode(workerCount)
		return err
	})
	if err != nil {
		return err
	}
	var admitted []commit.Batch
	for _, batch := range batches {
		offeredCount := len(batch.Commits)
		if j.Admission.RemainingGap, batch.Commits, err = j.Admission.RemainingGap.Remove(batch.Commits); err != nil {
			return err
		}
		if len(batch.Commits) < offeredCount {
			batch.Segment = nil
		}
		admitted = append(admitted, commitlog.SplitBatch(batch)...)
	}
	if err := appendToLog(j.MergeJob, j.logSpill, admitted); err != nil || !j.Admission.RemainingGap.LacksRowHistory {
		return err
	}
	runs := j.operations.AddRuns(len(admitted))
	return j.Pool.Run(len(admitted), func(index int) (err error) {
		commits := make([]*commit.Commit, len(admitted[index].Commits))
		for position := range commits {
			commits[position] = &admitted[index].Commits[position]
		}
		runs[index], err = j.operations.WriteRun(concurrent.Pool{Context: j.Pool.Context, Size: workerCount}, commits)
		return err
	})
}

// admitLargeCommit is admitSegments for a segment with IsLargeCommit.
func (j *backfillJob) admitLargeCommit(segment *commit.Segment) error {
	var runs []derive.OperationRun
	commits, err := segment.DecodeInParts(min(j.Pool.Size, commit.PartCoderCount), func(part *commit.Commit) error {
		if !j.Admission.RemainingGap.LacksRowHistory {
			return j.Pool.Context.Err()
		}
		written, err := j.operations.WriteRun(j.Pool, []*commit.Commit{part})
		runs = append(runs, written)
		return err
	})
	if err != nil {
		return err
	}
	if j.Admission.RemainingGap, commits, err = j.Admission.RemainingGap.Remove(commits); err != nil || len(commits) == 0 {
		return err
	}
	copy(j.operations.AddRuns(len(runs)), runs)
	return appendToLog(j.MergeJob, j.logSpill, []commit.Batch{{Commits: commits, Segment: segment}})
}

// rebuildRowHistory adds the history records of j.operations to the job's result.
func (j *backfillJob) rebuildRowHistory() error {
	fold := j.NewSteppedFold(j.rowSpill)
	for _, step := range j.operations.PlanOperationSteps(j.Base.GetCatalog()) {
		err := fold.StartStep(func(run func(derive.FoldTask) error) error {
			superseded := kv.Layer{}
			err := step(func(updater *derive.RowUpdater, operations derive.SortedOperations) (err error) {
				editor := newSupersededEditor(j.Base, updater)
				defer kv.CloseCursor(editor.stored, &err)
				defer superseded.AddRun(kv.GetSupersededSpace(updater.Table.ID), &editor.changes)
				return editor.backfillRows(operations)
			}, run)
			return cmp.Or(err, j.logSpill.AddLayer(concurrent.Pool{Context: j.Pool.Context, Size: 1}, superseded))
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
