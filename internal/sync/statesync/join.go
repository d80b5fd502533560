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
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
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
	if err := r.joinLock.Acquire(ctx, 1); err != nil {
		return snapshot.JoinResult{}, err
	}
	defer r.joinLock.Release(1)
	if progress := r.GetSnapshotProgress(id); !progress.IsComplete && id == r.lastJoinedID {
		return snapshot.JoinResult{}, nil // a link and a bundle have both found it staged
	} else if !progress.IsComplete {
		return snapshot.JoinResult{}, fmt.Errorf("%w: snapshot %s is incomplete after %d chunks", snapshot.ErrInvalid, id, progress.ChunkCount)
	}
	result, err := r.installSnapshot(ctx, id)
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
		r.Store.GetOptions().Logger.Warn("cleaning up after a state sync failed", "error", err)
	}
	return result, nil
}

func (r *Replica) installSnapshot(ctx context.Context, id snapshot.ID) (result snapshot.JoinResult, err error) {
	err = r.Store.Ingest(ctx, store.SourceFunc(func(ingestion *store.Ingestion) error {
		early := r.takeEarlyJoin(ctx, id)
		if early != nil {
			defer early.change.Discard()
		}
		if early != nil && ingestion.Adopt(early.change) {
			result = early.result
		} else {
			join := &snapshotJoin{replica: r, id: id}
			if err := join.AddTo(ingestion); err != nil {
				return err
			}
			result = join.result
		}
		if result.CommitCount == 0 {
			return store.ErrNoChange
		}
		// The record shows that no commit held so far depends on a pruned one that the join adds.
		if err := r.Store.RecordArrivals(); !errors.Is(err, disk.ErrFull) {
			return err
		}
		return nil
	}))
	return result, err
}

// snapshotJoin is the store.Source of the staged snapshot id. Its writes are spilled to disk step by step, and installed at once.
type snapshotJoin struct {
	replica   *Replica
	id        snapshot.ID
	file      io.Reader // see openParts
	ingestion *store.Ingestion
	gap       *commitlog.Gap // nil unless the snapshot defers commits

	localSet, remoteSet *causal.CommitSet
	joined              *causal.Graph // of both sets
	// readChecks has the causal.Graph.WatchReads of each graph that the join uses.
	readChecks []func() error
	result     snapshot.JoinResult
}

// AddTo implements store.Source.
func (j *snapshotJoin) AddTo(ingestion *store.Ingestion) (err error) {
	r := j.replica
	j.ingestion = ingestion
	defer func() {
		// An unreadable record can cause any other error, and says nothing of the snapshot.
		for _, checkReads := range j.readChecks {
			err = cmp.Or(checkReads(), err)
		}
	}()
	parts, err := r.openParts(j.id, j.file)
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
	stepSize := derive.StepSize(r.Store.GetOptions().StepBytes)
	if last.manifest.Deferral != snapshot.DeferNothing {
		// Such a snapshot is large. Its index changes mostly go to files in any case, and smaller files cost no more.
		stepSize /= 3
		defer r.Store.ShrinkCache()()
	}
	rows := &rowJoin{SteppedFold: ingestion.NewFold(stepSize), replica: r, ingestion: ingestion, gap: j.gap, localSet: j.localSet}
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
	if j.gap != nil {
		if len(frame.Segments) > 0 {
			return fmt.Errorf("%w: it defers its commits, and holds some", snapshot.ErrInvalid)
		}
		return nil
	}
	log := logJoin{ingestion: j.ingestion, chains: j.ingestion.NewChainVerifier(j.joined)}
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
	var records []schema.Record
	for _, record := range manifest.Schema {
		changes, err := schema.DecodeChanges(bytes.Clone(record.Changes))
		if err != nil || !j.remoteSet.Covers(record.Dot) {
			return markInvalidSnapshot(errors.Join(fmt.Errorf("the schema record of commit %s is malformed or outside the commit set", record.Dot), err))
		}
		if !j.localSet.Covers(record.Dot) {
			records = append(records, schema.Record{Clock: record.Clock, Dot: record.Dot, Changes: changes})
		}
	}
	for _, setting := range manifest.Settings {
		if !j.remoteSet.Covers(setting.Dot) {
			return fmt.Errorf("%w: a setting of commit %s is outside the commit set", snapshot.ErrInvalid, setting.Dot)
		}
		if !j.localSet.Covers(setting.Dot) {
			j.ingestion.AddSetting(setting.Key, store.SettingVersion{Clock: setting.Clock, Dot: setting.Dot, Value: setting.Value})
		}
	}
	return j.ingestion.ApplySchema(records)
}
