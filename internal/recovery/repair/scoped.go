package repair

import (
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/sync/replication"
)

// A scoped store is replaced by a new download and its own commits. It needs that after damage, and when no server holds its
// base any more. Its graph does not tell which commits a download includes, so the peer is asked.

const lostBaseProblem = "its last download has commits that the servers have lost"

var errScopedNeedsPeer = errors.New("a scoped node is rebuilt from a new download, so nothing was changed; add --peer with the address of a server")

// errScopedNeedsSchema reports a scoped node's edit of a table or column that the peer has lost.
var errScopedNeedsSchema = errors.New("it writes to a table or column that the server lacks, so nothing was changed; " +
	"repeat the lost schema changes on the server and repair again, or add --offline to discard those writes")

// lostRows has the versions of each shown row whose insert the peer lacks.
type lostRows map[derive.RowID][]commit.Reference

// buildScopedReplacement continues after openClone.
func (r *storeRepair) buildScopedReplacement(isUsable bool) (err error) {
	if isUsable = isUsable && r.checkTail(); isUsable {
		if isLost, err := r.isBaseLost(); err != nil || !isLost {
			return err
		}
		r.report.Problems = append(r.report.Problems, lostBaseProblem)
	} else if r.Sync == nil {
		return errScopedNeedsPeer
	}
	epochs, err := evidence.ListMentionedEpochs(r.ctx, r.damaged)
	if err != nil {
		return err
	}
	// The download follows, and so includes these.
	held, err := r.QueryHeld(epochs)
	if err != nil {
		return err
	}
	r.evidence.HasNewBase, r.evidence.ScopeBase = true, held.Commits
	r.mayOtherServerHoldMore = held.IsIsolated || held.HasOtherServers && !isUsable
	steps := []func() error{r.openNewBase, r.scanEpochs, r.syncWithPeer, r.restoreLogAndHistory, r.salvageCommits, r.restoreLocalTables, r.saveHistory, r.finishTarget}
	if isUsable {
		steps = slices.Insert(steps, 0, r.findLostRows)
	}
	return runSteps(steps)
}

// checkTail reports whether the open clone can upload all that it has acknowledged.
func (r *storeRepair) checkTail() bool {
	view := r.target.AcquireView()
	defer view.Release()
	if _, isRolledBack := r.target.GetDamage().Find(damage.EffectRolledBack); isRolledBack {
		return false
	}
	if slices.ContainsFunc(view.ListTail(), func(tail causal.Range) bool {
		return view.IsPruned(causal.Dot{Epoch: tail.Epoch, Sequence: tail.First})
	}) {
		r.report.Problems = append(r.report.Problems, "its log lacks commits that it has not uploaded")
		return false
	}
	return true
}

// isBaseLost reports whether the peer lacks the base of the open clone, even with its sealed copies.
func (r *storeRepair) isBaseLost() (bool, error) {
	if r.Sync == nil {
		return false, nil
	}
	view := r.target.AcquireView()
	heads, epochs := view.GetScope().Heads, []causal.Epoch{}
	view.Release()
	for _, head := range heads {
		epochs = append(epochs, head.Epoch)
	}
	lacksBase := func() (bool, error) {
		held, err := r.QueryHeld(epochs)
		return slices.ContainsFunc(heads, func(head causal.Dot) bool { return !held.Commits.Covers(head) }), err
	}
	if isMissing, err := lacksBase(); err != nil || !isMissing {
		return false, err
	}
	if err := r.syncWithPeer(); !errors.Is(err, replication.ErrScopeFault) {
		return false, err
	}
	return lacksBase()
}

// findLostRows reads the open clone. The files alone would also yield rows that a later download removed.
func (r *storeRepair) findLostRows() (err error) {
	view := r.target.AcquireView()
	defer view.Release()
	r.lostRows = lostRows{}
	isLostInsert := func(version merge.Version) bool {
		return version.Column == commit.PresenceColumn && !version.IsDeletion() && !r.evidence.ScopeBase.Covers(version.Dot)
	}
	for table := range view.GetCatalog().Tables {
		err = errors.Join(err, view.ScanRows(table, func(key []byte, record *merge.Record) error {
			if id := (derive.RowID{Table: table, Key: string(key)}); slices.ContainsFunc(record.Versions, isLostInsert) {
				for _, version := range record.Versions {
					r.lostRows[id] = append(r.lostRows[id], version.GetReference())
				}
			}
			return nil
		}))
	}
	return err
}

// restrictForeignCommits leaves, of other nodes' missing commits, only what they wrote in rows. A download does not say which versions a
// write superseded, so a repeated update would conflict with them.
// It omits the rows that another node's repair has brought back.
func (r *storeRepair) restrictForeignCommits() error {
	view, found, kept := r.target.AcquireView(), r.evidence, lostRows{}
	defer view.Release()
	readers := view.NewRowReaders()
	defer readers.Close()
	for id, references := range r.lostRows {
		stored, err := readers.GetRow(id.Table, []byte(id.Key))
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(references, func(reference commit.Reference) bool { return findSalvagedVersion(stored, reference) != nil }) {
			kept[id] = references
		}
	}
	for dot, read := range found.Commits {
		for id, operation := range read.Operations {
			if kept[id] != nil && found.IsOwnEpoch(dot.Epoch) {
				kept[id] = slices.AppendSeq(kept[id], maps.Keys(operation.Supersedes))
			}
		}
	}
	for dot, read := range found.Commits {
		if found.IsOwnEpoch(dot.Epoch) {
			continue
		}
		maps.DeleteFunc(read.Operations, func(id derive.RowID, operation *evidence.Operation) bool {
			maps.DeleteFunc(operation.Writes, func(reference commit.Reference, _ commit.Write) bool { return !slices.Contains(kept[id], reference) })
			return len(operation.Writes) == 0
		})
		if read.Header.Schema, read.Header.Settings = nil, nil; len(read.Operations) == 0 {
			delete(found.Commits, dot)
		}
	}
	return nil
}

// findSalvagedVersion returns the version of stored that a repair has written in place of the one with reference, or nil.
func findSalvagedVersion(stored *merge.Record, reference commit.Reference) *merge.Version {
	for index, version := range stored.Versions {
		if version.Column == reference.Column && version.Origin == reference.ID.Dot && version.Dot != version.Origin {
			return &stored.Versions[index]
		}
	}
	return nil
}

func (r *rewriter) isOwnScopedCommit(salvaged *salvagedCommit) bool {
	return r.evidence.ScopeBase != nil && r.evidence.IsOwnEpoch(salvaged.Header.Dot.Epoch)
}

func (r *rewriter) isInScopeBase(reference commit.Reference) bool {
	return r.evidence.ScopeBase.Covers(reference.ID.Dot)
}

// checkScopedSchema fails if the operation of salvaged on row writes to a column that table lacks, or table is nil. A scoped node cannot commit
// the schema change again, and repeating it on the server gives the same IDs.
func (r *rewriter) checkScopedSchema(table *schema.Table, salvaged *salvagedCommit, row derive.RowID) error {
	if r.isOffline || !r.isOwnScopedCommit(salvaged) {
		return nil
	}
	for reference := range salvaged.Operations[row].Writes {
		if table == nil || reference.Column != commit.PresenceColumn && merge.FindRegister(table, reference.Column.GetOwner()) == nil {
			return errScopedNeedsSchema
		}
	}
	return nil
}
