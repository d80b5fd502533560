package statesync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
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
	localSet, remoteSet causal.Coverage
	result              snapshot.JoinResult
}

func newSnapshotJoin(job *store.MergeJob) *snapshotJoin {
	return &snapshotJoin{job: job, rowSpill: job.NewSpill(), logSpill: job.NewSpill()}
}

func (j *snapshotJoin) removeFiles() {
	j.rowSpill.RemoveFiles()
	j.logSpill.RemoveFiles()
}

// prepare computes the job's result from the staged snapshot id; see openParts. It writes only to the spills.
func (j *snapshotJoin) prepare(r *Replica, id snapshot.ID, file io.Reader) error {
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
	log := newLogJoin(j.job, j.logSpill)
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

// admitCommitSet checks the sender's commit set against the local one, and admits their union.
func (j *snapshotJoin) admitCommitSet(parts stagedParts) error {
	records, err := store.LoadEpochRecords(j.job.Base.GetState())
	if err != nil {
		return err
	}
	j.localSet = make(causal.Coverage, len(records))
	for epoch, record := range records {
		j.localSet[epoch] = record.Last
	}
	manifest := parts[len(parts)-1].manifest
	pruned := causal.Coverage{} // the rows of each part lack the history of what its sender had pruned
	for _, part := range parts {
		previousSet := j.remoteSet
		if err := j.expandRemoteSet(part.manifest, records); err != nil {
			return err
		}
		if len(previousSet.ListMissing(j.remoteSet)) > 0 ||
			(part.manifest.Deferral == snapshot.DeferRowHistory) != (manifest.Deferral == snapshot.DeferRowHistory) {
			return fmt.Errorf("%w: the commit set or deferral of part %s does not match the other parts", snapshot.ErrInvalid, part.staged.ID)
		}
		part.remoteSet, part.joinedSet = j.remoteSet, uniteSets(j.localSet, j.remoteSet)
		for _, remote := range part.manifest.Epochs {
			pruned.Add(causal.Dot{Epoch: remote.Epoch, Sequence: remote.Pruned})
		}
	}
	if manifest.Deferral != snapshot.DeferNothing {
		j.job.Admission.AddedGap = &commitlog.Gap{LacksRowHistory: manifest.Deferral == snapshot.DeferRowHistory}
	}
	var behind []snapshot.Epoch
	for _, remote := range manifest.Epochs {
		local, isKnown := records[remote.Epoch]
		remote.Pruned = pruned[remote.Epoch]
		switch {
		case isKnown &&
			(remote.Node != local.Node || remote.Continues != local.Continues || remote.Last == local.Last && remote.Hash != local.Hash):
			return newSnapshotMismatch(local.GetTip())
		case remote.Last > local.Last && remote.Epoch == j.job.Store.GetLocalEpoch():
			return fmt.Errorf("%w: commit %s is in this process's epoch, but was not written by it", commit.ErrHashMismatch, remote.GetTip())
		case remote.Last > local.Last:
			j.addEpoch(remote.EpochRecord, local)
		case local.Pruned < remote.Last && remote.Last < local.Last && !j.job.Base.GetGaps().Contains(remote.GetTip()):
			behind = append(behind, remote)
		}
	}
	// A commit of the sender that is not one of its heads is a dependency of one.
	admitted := j.job.Admission
	admitted.Clock, admitted.Referenced = manifest.Clock, maps.Clone(j.remoteSet)
	for _, head := range manifest.Heads {
		if head.Sequence == 0 || admitted.Referenced[head.Epoch] != head.Sequence {
			return fmt.Errorf("%w: head %s is not the last commit of its epoch", snapshot.ErrInvalid, head)
		}
		admitted.Referenced[head.Epoch]--
	}
	return j.compareTips(behind)
}

func uniteSets(left, right causal.Coverage) causal.Coverage {
	union := maps.Clone(right)
	for epoch, last := range left {
		union.Add(causal.Dot{Epoch: epoch, Sequence: last})
	}
	return union
}

// expandRemoteSet sets j.remoteSet. The local commit set must hold every part of it that the snapshot omits.
func (j *snapshotJoin) expandRemoteSet(manifest *snapshot.Manifest, records map[causal.Epoch]causal.EpochRecord) error {
	known, tips := maps.Clone(records), manifest.GetVector()
	for _, remote := range manifest.Epochs {
		known[remote.Epoch] = remote.EpochRecord
	}
	graph := causal.NewGraph()
	graph.Update(maps.Values(known))
	j.remoteSet = graph.Expand(tips)
	omitted := maps.Clone(j.remoteSet)
	for _, remote := range manifest.Epochs {
		if omitted[remote.Epoch] = remote.Base; j.remoteSet[remote.Epoch] != remote.Last {
			return fmt.Errorf("%w: an epoch continues a commit after %s", snapshot.ErrInvalid, remote.GetTip())
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(omitted)) {
		if required := (causal.Dot{Epoch: epoch, Sequence: omitted[epoch]}); !j.localSet.Covers(required) {
			return markInvalidSnapshot(&store.MissingDependencyError{Commit: tips[0], Dependency: required})
		}
	}
	return nil
}

// addEpoch admits an epoch in which the sender is ahead. If the sender has pruned a commit that this node lacks,
// the log skips that one, and keeps the earlier ones until they expire.
func (j *snapshotJoin) addEpoch(remote, local causal.EpochRecord) {
	pending := commitlog.GapRange{
		Range: causal.Range{Epoch: remote.Epoch, First: max(local.Last, remote.Pruned) + 1, Last: remote.Last}, LastHash: remote.Hash,
	}
	if remote.Pruned <= local.Last {
		remote.Pruned, remote.KeptCount, pending.PreviousHash = local.Pruned, local.KeptCount, local.Hash
	} else if local.GetLastExpired() < local.Last {
		remote.KeptCount = remote.Pruned - local.GetLastExpired()
	}
	if gap := j.job.Admission.AddedGap; gap != nil && pending.First <= pending.Last {
		gap.Ranges = append(gap.Ranges, pending)
	}
	j.job.Admission.Records[remote.Epoch] = remote
	j.result.CommitCount += remote.Last - local.Last
}

// compareTips compares the sender's last commit of each epoch in behind with the one in the local log.
func (j *snapshotJoin) compareTips(behind []snapshot.Epoch) error {
	ranges, hashes := make([]causal.Range, len(behind)), map[causal.Dot]causal.Hash{}
	for index, remote := range behind {
		ranges[index], hashes[remote.GetTip()] = causal.Range{Epoch: remote.Epoch, First: remote.Last, Last: remote.Last}, remote.Hash
	}
	return j.job.Base.ReadSegments(ranges, func(segment *commit.Segment) error {
		commits, err := segment.VerifyCommits()
		for index := range commits {
			if held := &commits[index]; held.Hash != hashes[held.Dot] {
				return newSnapshotMismatch(held.Dot)
			}
		}
		return kv.MarkCorrupt(err)
	})
}

func newSnapshotMismatch(dot causal.Dot) error {
	return fmt.Errorf("%w: the snapshot holds a different history under commit ID %s", commit.ErrHashMismatch, dot)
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
