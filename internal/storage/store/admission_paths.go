package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
)

// ErrPathsChanged reports a merge job with LocateEpochs whose paths a local commit has taken meanwhile. Nothing was installed, and the
// job can be repeated.
var ErrPathsChanged = errors.New("a local commit has changed the paths that the merge extends")

// LocateEpochs gives the job's admitted records, which must not change afterwards, and runs their locations. It writes the runs to spilled,
// which the caller installs with the job. It returns the graph of the resulting commit set.
func (j *mergeJob) LocateEpochs(runs []causal.Run, spilled *kv.Spill) (_ *causal.Graph, err error) {
	base, stored := j.Base.NewGraph(), j.Base.state.NewCursor(kv.EpochSpace)
	defer kv.CloseCursor(stored, &err)
	checkReads := base.WatchReads()
	if err := j.admission.extendPaths(base.GetPaths(), base, runs); checkReads() != nil || err != nil {
		return nil, cmp.Or(checkReads(), err)
	}
	var pending kv.Run
	var pendingTarget kv.Space
	spillPending := func() error {
		defer pending.Reset()
		writes := kv.Layer{}
		writes.AddRun(pendingTarget, &pending)
		return spilled.AddLayer(j.Pool, writes)
	}
	extension := j.admission.extension
	if extension.HasRuns() {
		err = epochstore.WriteBlocks(extension, func(target kv.Space, key, value []byte) (err error) {
			if target == kv.EpochSpace && j.Base.GetCommitCount() > 0 && stored.Lookup(key) != nil {
				return fmt.Errorf("%w: this node holds a different history under epoch %x", commit.ErrHashMismatch, key)
			} else if target != pendingTarget || len(pending.Data)+len(pending.Entries)*kv.EntryCostBytes >= spilled.TableBytes {
				err, pendingTarget = spillPending(), target
			}
			pending.Add(key, value)
			return err
		})
	}
	return extension.NewGraph(j.Store.epochs), cmp.Or(err, spillPending())
}

// extendPaths sets a.extension. source has the records of paths.
func (a *admission) extendPaths(paths *causal.Paths, source recordSource, runs []causal.Run) (err error) {
	records := make([]causal.LocatedRecord, 0, len(a.Records))
	for _, record := range a.Records {
		records = append(records, causal.LocatedRecord{EpochRecord: record})
	}
	a.extension, err = paths.Extend(source.FindRecord, records, runs)
	return err
}

// writeEpochs adds the changed records and paths to batch, and updates next.
func (a *admission) writeEpochs(batch *pebble.Batch, next *summary) (err error) {
	if a.extension == nil {
		err = a.extendPaths(next.paths, a.graph, nil)
	}
	if err = cmp.Or(a.checkReads(), err); err != nil {
		return err
	} else if next.paths = a.extension.ApplyTo(next.paths); next.paths == nil {
		return ErrPathsChanged
	}
	next.commitCount, next.commitSet = next.paths.CountCommits(), digestCommitSet(next.commitSet.Xor(a.extension.HashChange), next.paths)
	set := func(target kv.Space, key, value []byte) error { return batch.Set(target.GetKey(key), value, nil) }
	if !a.extension.HasRuns() {
		err = epochstore.WriteBlocks(a.extension, set)
	}
	return cmp.Or(err, epochstore.WriteRecords(a.extension, set))
}

// digestCommitSet returns the XOR of each epoch's last chain hash, abbreviated unless the commit is a tip, since a node
// need not have more. epochHashes is the XOR of those hashes, abbreviated or not.
func digestCommitSet(epochHashes causal.Hash, paths *causal.Paths) causal.Hash {
	return epochHashes.Abbreviate().Xor(paths.GetTipDigest())
}
