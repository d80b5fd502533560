package statesync

import (
	"errors"
	"fmt"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// admitCommitSet checks the sender's commit set against the local one, and admits their union.
func (j *snapshotJoin) admitCommitSet(parts stagedParts) error {
	manifest, local := parts[len(parts)-1].manifest, j.ingestion.GetBase().NewGraph()
	if manifest.Deferral != snapshot.DeferNothing {
		j.gap = &commitlog.Gap{LacksRowHistory: manifest.Deferral == snapshot.DeferRowHistory}
		j.ingestion.AddGap(j.gap)
	}
	j.readChecks = append(j.readChecks, local.WatchReads())
	newRuns, behind, err := j.admitEpochs(local, manifest, parts.findPruned())
	if err != nil {
		return err
	}
	joined, err := j.ingestion.LocateEpochs(newRuns)
	if missing, isMissing := errors.AsType[*causal.MissingPredecessorError](err); isMissing {
		return markInvalidSnapshot(&store.MissingDependencyError{Commit: missing.Commit, Dependency: missing.Predecessor})
	} else if errors.Is(err, causal.ErrInvalidAncestry) {
		return markInvalidSnapshot(err)
	} else if err != nil {
		return err
	}
	j.joined, j.readChecks = joined, append(j.readChecks, joined.WatchReads())
	j.localSet, j.result.CommitCount = joined.SelectPaths(local.GetPaths()), joined.GetPaths().CountCommits()-local.GetPaths().CountCommits()
	for _, part := range parts {
		previousSet := j.remoteSet
		if err := j.expandRemoteSet(part.manifest, part.manifest != manifest); err != nil {
			return err
		}
		if previousSet != nil && previousSet.CountMissing(j.remoteSet) > 0 ||
			(part.manifest.Deferral == snapshot.DeferRowHistory) != (manifest.Deferral == snapshot.DeferRowHistory) {
			return fmt.Errorf("%w: the commit set or deferral of part %s does not match the other parts", snapshot.ErrInvalid, part.staged.ID)
		}
		part.remoteSet, part.joinedSet, part.sharedSet = j.remoteSet, j.remoteSet.Clone(), j.remoteSet.IndexWithin(j.localSet)
		part.joinedSet.Unite(j.localSet)
	}
	if uint64(j.remoteSet.CountMissing(j.localSet)) != j.result.CommitCount {
		return fmt.Errorf("%w: no epoch continues one of its runs", snapshot.ErrInvalid)
	}

	// A commit of the sender that is not one of its heads is a dependency of one. Only these epochs can have a head afterwards.
	referenced := causal.Coverage{}
	for _, remote := range manifest.Epochs {
		referenced.Add(remote.GetTip())
	}
	for record := range j.ingestion.IterateEpochs() {
		referenced.Add(record.GetTip())
	}
	for _, head := range j.ingestion.GetBase().GetHeads() {
		referenced.Add(causal.Dot{Epoch: head.Epoch, Sequence: j.remoteSet.GetLast(head.Epoch)})
	}
	for _, head := range manifest.Heads {
		if head.Sequence == 0 || referenced[head.Epoch] != head.Sequence {
			return fmt.Errorf("%w: head %s is not the last commit of its epoch", snapshot.ErrInvalid, head)
		}
		referenced[head.Epoch]--
	}
	j.ingestion.DescribeCommits(manifest.Clock, referenced)
	return j.compareTips(behind)
}

// findPruned returns, for each of the last manifest's Epochs, the last commit that the sender of any part had pruned. The rows of that
// part lack its history.
func (parts stagedParts) findPruned() causal.Coverage {
	pruned := causal.Coverage{}
	for _, remote := range parts[len(parts)-1].manifest.Epochs {
		pruned[remote.Epoch] = remote.Pruned
	}
	for _, part := range parts[:len(parts)-1] {
		for remote := range part.manifest.IterateEpochs() {
			if last, isListed := pruned[remote.Epoch]; isListed {
				pruned[remote.Epoch] = max(last, remote.Pruned)
			}
		}
	}
	return pruned
}

// admitEpochs admits the manifest's Epochs, and those of its runs that local has. It returns the rest of the runs, and the epochs whose
// last commit is in the local log and not its last.
func (j *snapshotJoin) admitEpochs(local *causal.Graph, manifest *snapshot.Manifest, pruned causal.Coverage) (newRuns []causal.Run, behind []causal.EpochRecord, _ error) {
	admitEpoch := func(remote, held causal.EpochRecord) error {
		switch {
		case held.Last > 0 && (remote.Node != held.Node || remote.Continues != held.Continues || remote.Last == held.Last && !remote.Hash.Matches(held.Hash)):
			return newSnapshotMismatch(held.GetTip())
		case remote.Last > held.Last && remote.Epoch == j.replica.Store.GetLocalEpoch():
			return fmt.Errorf("%w: commit %s is in this process's epoch, but was not written by it", commit.ErrHashMismatch, remote.GetTip())
		case remote.Last > held.Last:
			j.addEpoch(remote, held)
		case held.Pruned < remote.Last && remote.Last < held.Last && !j.ingestion.GetBase().GetGaps().Contains(remote.GetTip()):
			behind = append(behind, remote)
		}
		return nil
	}
	for _, remote := range manifest.Epochs {
		held, _ := local.GetRecord(remote.Epoch)
		remote.Pruned = pruned[remote.Epoch]
		if err := admitEpoch(remote.EpochRecord, held); err != nil {
			return nil, nil, err
		}
	}
	for _, run := range manifest.Runs {
		for len(run.Epochs) > 0 {
			remote, rest := run.CutFirst()
			held, isKnown := local.GetRecord(remote.Epoch)
			if !isKnown {
				newRuns = append(newRuns, run)
				break
			} else if err := admitEpoch(remote, held); err != nil {
				return nil, nil, err
			}
			run = rest
		}
	}
	return newRuns, behind, nil
}

// expandRemoteSet sets j.remoteSet. The local commit set must hold every part of it that the snapshot omits. j.joined has the epochs of
// the last part, so only a continued one can omit others.
func (j *snapshotJoin) expandRemoteSet(manifest *snapshot.Manifest, isContinued bool) error {
	j.remoteSet = j.joined.Expand(manifest.GetVector())
	for _, remote := range manifest.Epochs {
		if j.remoteSet.GetLast(remote.Epoch) != remote.Last {
			return fmt.Errorf("%w: an epoch continues a commit after %s", snapshot.ErrInvalid, remote.GetTip())
		} else if required := (causal.Dot{Epoch: remote.Epoch, Sequence: remote.Base}); !j.localSet.Covers(required) {
			return markInvalidSnapshot(&store.MissingDependencyError{Commit: remote.GetTip(), Dependency: required})
		}
	}
	if !isContinued {
		return nil
	}
	unlistedCount := uint64(j.remoteSet.CountMissing(j.localSet))
	for remote := range manifest.IterateEpochs() {
		unlistedCount -= remote.Last - min(remote.Last, j.localSet.GetLast(remote.Epoch))
	}
	if unlistedCount != 0 {
		return fmt.Errorf("%w: a part omits commits that this node lacks", snapshot.ErrInvalid)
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
	if j.gap != nil && pending.First <= pending.Last {
		j.gap.Ranges = append(j.gap.Ranges, pending)
	}
	j.ingestion.SetEpoch(remote)
}

// compareTips compares the sender's last commit of each epoch in behind with the one in the local log.
func (j *snapshotJoin) compareTips(behind []causal.EpochRecord) error {
	ranges, hashes := make([]causal.Range, len(behind)), map[causal.Dot]causal.Hash{}
	for index, remote := range behind {
		ranges[index], hashes[remote.GetTip()] = causal.Range{Epoch: remote.Epoch, First: remote.Last, Last: remote.Last}, remote.Hash
	}
	return j.ingestion.GetBase().ReadSegments(ranges, func(segment *commit.Segment) error {
		commits, err := segment.VerifyCommits()
		for index := range commits {
			if held := &commits[index]; !held.Hash.Matches(hashes[held.Dot]) {
				return newSnapshotMismatch(held.Dot)
			}
		}
		return kv.MarkCorrupt(err)
	})
}

func newSnapshotMismatch(dot causal.Dot) error {
	return fmt.Errorf("%w: the snapshot holds a different history under commit ID %s", commit.ErrHashMismatch, dot)
}
