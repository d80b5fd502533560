package statesync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// ApplySnapshot joins a completely staged snapshot into the store. When it returns nil, the result is
// durable and visible; otherwise, and after a crash, either all of it or nothing is. An empty store thus
// has a commit count of zero until its first copy is complete. Memory is bounded, and small local commits
// do not wait for it.
//
// It discards the chunks unless a retry can succeed. It fails with ErrInvalidSnapshot, also wrapping a
// *MissingDependencyError if the store lacks a commit that the snapshot was exported for, or with
// ErrHashMismatch.
func (r *Replica) ApplySnapshot(ctx context.Context, id snapshot.ID) (snapshot.JoinResult, error) {
	unlock, err := r.LockMerges(ctx)
	if err != nil {
		return snapshot.JoinResult{}, err
	}
	defer unlock()
	if progress := r.GetSnapshotProgress(id); !progress.IsComplete && id == r.lastJoinedID {
		return snapshot.JoinResult{}, nil // a link and a bundle have both found it staged
	} else if !progress.IsComplete {
		return snapshot.JoinResult{}, fmt.Errorf("%w: snapshot %s is incomplete after %d chunks", snapshot.ErrInvalid, id, progress.ChunkCount)
	}
	join, err := r.installSnapshot(ctx, id)
	for errors.Is(err, store.ErrPathsChanged) {
		join, err = r.installSnapshot(ctx, id)
	}
	r.needsFullKeys.Store(errors.Is(err, snapshot.ErrKeyMismatch))
	if errors.Is(err, snapshot.ErrInvalid) || errors.Is(err, commit.ErrHashMismatch) {
		err = errors.Join(err, r.DiscardSnapshot(id))
	}
	if err != nil {
		return snapshot.JoinResult{}, fmt.Errorf("joining snapshot %s: %w", id, err)
	}
	r.lastJoinedID = id
	// The join stands whatever happens to this, and the next sync or collection repeats it.
	if err := r.DiscardSnapshot(id); err != nil {
		r.GetOptions().Logger.Warn("cleaning up after a state sync failed", "error", err)
	}
	return join.result, nil
}

// installSnapshot runs the merge job of a join. The caller holds the merge lock.
func (r *Replica) installSnapshot(ctx context.Context, id snapshot.ID) (*snapshotJoin, error) {
	join := r.takeEarlyJoin(ctx, id)
	job := r.StartMergeJob(ctx)
	defer job.Close()
	if join != nil {
		defer join.closeEarlyJoin()
	}
	if join != nil && job.Base == join.job.Base {
		job.Admission, job.Result = join.job.Admission, join.job.Result
	} else {
		join = newSnapshotJoin(job)
		defer join.removeFiles()
		if err := join.prepare(r, id, nil); err != nil {
			return nil, err
		}
	}
	if join.result.CommitCount == 0 {
		return join, nil
	}
	// The record shows that no commit held so far depends on a pruned one that the join adds.
	if err := r.RecordArrivals(); err != nil && !errors.Is(err, disk.ErrFull) {
		return nil, err
	}
	job.SpilledPaths = append(join.rowSpill.ListPaths(), join.logSpill.ListPaths()...)
	return join, job.Install()
}

// snapshotJoin is a merge job whose writes are spilled to disk step by step, and installed at once.
type snapshotJoin struct {
	job *store.MergeJob
	// logSpill also has the superseded rows.
	rowSpill, logSpill  *kv.Spill
	localSet, remoteSet *causal.CommitSet
	joined              *causal.Graph // of both sets
	// readChecks has the causal.Graph.WatchReads of each graph that the join uses.
	readChecks []func() error
	result     snapshot.JoinResult
}

func newSnapshotJoin(job *store.MergeJob) *snapshotJoin {
	return &snapshotJoin{job: job, rowSpill: job.NewSpill(), logSpill: job.NewSpill()}
}

func (j *snapshotJoin) removeFiles() {
	j.rowSpill.RemoveFiles()
	j.logSpill.RemoveFiles()
}

// prepare computes the job's result from the staged snapshot id; see openParts. It writes only to the spills.
func (j *snapshotJoin) prepare(r *Replica, id snapshot.ID, file io.Reader) (err error) {
	defer func() {
		// An unreadable record can cause any other error, and says nothing of the snapshot.
		for _, checkReads := range j.readChecks {
			err = cmp.Or(checkReads(), err)
		}
	}()
	parts, err := r.openParts(id, file)
	defer parts.close()
	if err != nil {
		return err
	}
	last := parts[len(parts)-1]
	if err := j.admitCommitSet(parts); err != nil || j.result.CommitCount == 0 {
		return err
	}
	if err := j.admitSchemaAndSettings(last.manifest); err != nil {
		return err
	}
	stepSize := derive.StepSize(r.GetOptions().StepBytes)
	if last.manifest.Deferral != snapshot.DeferNothing {
		// Such a snapshot is large. Its index changes mostly go to files in any case, and smaller files cost no more.
		stepSize /= 3
		defer r.GetDatabase().ShrinkCache()()
	}
	fold := derive.NewSteppedFold(j.job.Pool, stepSize, &j.job.Result, j.rowSpill)
	rows := &rowJoin{SteppedFold: fold, replica: r, job: j.job, superseded: j.logSpill, localSet: j.localSet}
	if err := rows.addParts(parts); err != nil {
		return errors.Join(err, rows.Wait())
	}
	j.result.RowCount = rows.rowCount
	var group errgroup.Group
	group.Go(rows.Finish)
	group.Go(func() error { return j.joinLog(&last.chunkReader, &last.frame) })
	return group.Wait()
}

// joinLog joins the segments of frame, and of the remaining frames.
func (j *snapshotJoin) joinLog(reader *chunkReader, frame *snapshot.Frame) (err error) {
	if j.job.Admission.AddedGap != nil {
		if len(frame.Segments) > 0 {
			return fmt.Errorf("%w: it defers its commits, and holds some", snapshot.ErrInvalid)
		}
		return nil
	}
	log := newLogJoin(j.job, j.joined, j.logSpill)
	for {
		if err := log.addSegments(frame.Segments); err != nil {
			return err
		}
		if reader.staged.IsComplete {
			break
		}
		*frame = snapshot.Frame{} // it can hold a large commit
		if frame, err = reader.decodeFrame(); err != nil {
			return err
		} else if len(frame.Blocks) > 0 {
			return fmt.Errorf("%w: rows follow the log", snapshot.ErrInvalid)
		}
	}
	return log.finish()
}

func (j *snapshotJoin) admitSchemaAndSettings(manifest *snapshot.Manifest) error {
	admitted := j.job.Admission
	for _, record := range manifest.Schema {
		changes, err := schema.DecodeChanges(bytes.Clone(record.Changes))
		if err != nil || !j.remoteSet.Covers(record.Dot) {
			return markInvalidSnapshot(errors.Join(fmt.Errorf("the schema record of commit %s is malformed or outside the commit set", record.Dot), err))
		}
		if !j.localSet.Covers(record.Dot) {
			admitted.SchemaRecords = append(admitted.SchemaRecords, schema.Record{Clock: record.Clock, Dot: record.Dot, Changes: changes})
		}
	}
	for _, setting := range manifest.Settings {
		if !j.remoteSet.Covers(setting.Dot) {
			return fmt.Errorf("%w: a setting of commit %s is outside the commit set", snapshot.ErrInvalid, setting.Dot)
		}
		if !j.localSet.Covers(setting.Dot) {
			admitted.AddSetting(setting.Key, store.SettingVersion{Clock: setting.Clock, Dot: setting.Dot, Value: setting.Value})
		}
	}
	return j.job.ApplySchema(admitted.SchemaRecords)
}
