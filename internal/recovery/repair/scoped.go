package repair

import (
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/scopelink"
)

// A scoped store is replaced by a new download and its own commits. It needs that after damage, and when no server holds its
// base any more. Its graph does not tell which commits a download includes, so the peer is asked.

const lostBaseProblem = "its last download has commits that the servers have lost"

var errScopedNeedsPeer = errors.New("a scoped node is rebuilt from a new download, so nothing was changed; add --peer with the address of a server")

// errScopedNeedsSchema reports a scoped node's version in a table or column that the peer has lost.
var errScopedNeedsSchema = errors.New("it writes to a table or column that the server lacks, so nothing was changed; " +
	"repeat the lost schema changes on the server and repair again, or add --offline to discard those writes")

// buildScopedReplacement continues after openClone.
func (r *storeRepair) buildScopedReplacement(isUsable bool) (err error) {
	if isUsable = isUsable && r.checkTail(); isUsable {
		if isLost, err := r.isBaseLost(); err != nil || !isLost {
			return err
		}
		r.report.Problems = append(r.report.Problems, lostBaseProblem)
	} else if r.Sync == nil {
		return errScopedNeedsPeer
	} else if err := r.deliverSealedCopies(); err != nil {
		return err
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

// deliverSealedCopies gives the peer the commits in the sealed copies of a store that cannot sync.
func (r *storeRepair) deliverSealedCopies() error {
	entries, err := evidence.LoadLocalValues(r.ctx, r.damaged)
	if err != nil {
		return err
	}
	values := map[string][]byte{}
	for key, entry := range entries {
		if scopelink.IsSealedCopyKey(key) {
			values[key] = entry.Value
		}
	}
	if err := r.DeliverSealedCopies(values); err != nil && !r.IsOffline {
		return fmt.Errorf("the sealed copies have commits that the server lacks, and delivering them failed, so nothing was changed; "+
			"name another --peer, or add --offline to discard them: %w", err)
	}
	return nil
}

func (r *rewriter) isInScopeBase(reference commit.Reference) bool {
	return r.evidence.ScopeBase.Covers(reference.ID.Dot)
}

// checkScopedSchema fails if the operation of salvaged on row writes to a column that table lacks, or table is nil. A scoped node cannot commit
// the schema change again, and repeating it on the server gives the same IDs.
func (r *rewriter) checkScopedSchema(table *schema.Table, salvaged *salvagedCommit, row derive.RowID) error {
	if r.isOffline || r.evidence.ScopeBase == nil {
		return nil
	}
	for reference := range salvaged.Operations[row].Writes {
		if table == nil || reference.Column != commit.PresenceColumn && merge.FindRegister(table, reference.Column.GetOwner()) == nil {
			return errScopedNeedsSchema
		}
	}
	return nil
}
