// Package repair replaces a damaged store with a consistent one that holds every readable commit and unsent row.
//
// It starts from what opens and verifies, or else from nothing. It adds a peer's commits, and then those in the
// damaged files. A commit of this node that is unreadable, or follows one that is, cannot keep its place in the
// hash chain, so its operations become a new commit.
//
// Package evidence scans the files, makePlan decides from that alone what to rewrite, and a rewriter applies the plan.
//
// Invariants:
//   - The damaged store stays in place until its replacement has been verified, and is then moved, never deleted.
//   - A rewritten commit supersedes only the versions that the original did, so a concurrent edit still conflicts.
//     On a node it also has the clock of the original, so the same version is shown.
package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopelink"
)

// ErrNeedsPeer reports unsent edits that build on commits which only other nodes hold. Nothing was changed.
var ErrNeedsPeer = errors.New("the unsent edits depend on commits that only other nodes hold")

// Options configures Prepare.
type Options struct {
	// Store has the options of the damaged store, which is closed. FileSystem is required.
	Store store.Options
	// KeptDirectory is where the damaged store is moved.
	KeptDirectory string
	// Sync, if not nil, syncs the replacement with a peer.
	Sync func(*store.Store) error
	// QueryHeld asks that peer which commits of epochs it holds. A scoped store needs it with Sync.
	QueryHeld func(epochs []causal.Epoch) (scopelink.HeldCommits, error)
	// DeliverSealedCopies sends that peer the sealed copies in the local values of a scoped store, unless it holds their commits.
	DeliverSealedCopies func(localValues map[string][]byte) error
	// IsOffline continues instead of failing with ErrNeedsPeer.
	IsOffline bool
	// AllowsPartialResults continues instead of failing with ErrPartialResult.
	AllowsPartialResults bool
	// BranchStores are those of the node's branches, whose logs have copies of its commits.
	BranchStores []damage.Directory
	// Branch is set for the store of a branch.
	Branch *Branch
}

// Replacement is the verified successor of a damaged store. It must be installed or discarded.
type Replacement struct {
	Report Report
	// Store is open.
	Store *store.Store
	// HasNewBase is true if Store did not start as a copy of the damaged store. For a branch, it then holds the node's
	// later commits too.
	HasNewBase bool
	// Original is the commit set of the damaged store, as far as its files show it, with the commits that replace its own.
	Original causal.Coverage
	// InitialFormatVersion is that of the damaged store, or zero if that is unreadable.
	InitialFormatVersion uint64

	damaged damage.Directory
}

// Install moves the damaged store to Report.KeptDirectory, and puts the replacement in its place.
func (r *Replacement) Install() error {
	if err := errors.Join(r.Store.RestartArrivalLog(r.Store.GetLifetime()), r.Store.Close()); err != nil {
		return err
	}
	return r.damaged.Replace(r.Report.KeptDirectory)
}

// Discard deletes the replacement.
func (r *Replacement) Discard() error {
	return errors.Join(r.Store.Close(), r.damaged.FileSystem.RemoveAll(r.damaged.GetReplacement().Path))
}

// storeRepair is one run of Prepare.
type storeRepair struct {
	Options
	ctx        context.Context
	damaged    damage.Directory
	evidence   *evidence.Evidence
	target     targetStore
	report     Report
	findings   []damage.Finding
	unreadable evidence.UnreadableWrites
	// rollback is the first finding of a rolled-back write-ahead log, or nil.
	rollback *damage.Finding
	// nodeHistory is that of a branch's node; see historyKey.
	nodeHistory Report
	// These are set for a scoped store.
	lostRows               lostRows
	mayOtherServerHoldMore bool
}

// Prepare checks a store. It returns a replacement, or nil if the store needs none.
func Prepare(ctx context.Context, options Options) (*Replacement, error) {
	r := &storeRepair{
		Options: options, ctx: ctx, damaged: damage.Directory{FileSystem: options.Store.FileSystem, Path: options.Store.Directory},
		evidence: evidence.New(evidence.Options{Node: options.Store.Node, IsBranch: options.Branch != nil, HasPeer: options.Sync != nil}),
		target:   targetStore{ctx: ctx}, report: NewReport(),
	}
	r.Store.Directory = r.damaged.GetReplacement().Path
	if err := r.buildReplacement(); err != nil || len(r.report.Problems) == 0 {
		return nil, errors.Join(err, r.discardTarget())
	}
	r.report.KeptDirectory = options.KeptDirectory
	if r.evidence.FormatVersion < kv.FormatVersion {
		r.report.MigratedFromFormat = r.evidence.FormatVersion
	}
	return &Replacement{r.report, r.target.Store, r.evidence.HasNewBase, r.getOriginalCoverage(), r.evidence.InitialFormatVersion, r.damaged}, nil
}

func (r *storeRepair) buildReplacement() (err error) {
	if r.Branch != nil {
		r.evidence.AddBranchBase(r.Branch.Base)
		if r.nodeHistory, err = r.Branch.loadNodeHistory(r.ctx); err != nil {
			return err
		}
	}
	isUsable, err := r.openClone()
	if err == nil && r.Store.IsScoped {
		return r.buildScopedReplacement(isUsable)
	} else if err != nil || len(r.report.Problems) == 0 {
		return err
	}
	steps := []func() error{r.scanEpochs, r.syncWithPeer, r.restoreLogAndHistory, r.salvageCommits, r.restoreLocalTables, r.saveHistory, r.finishTarget}
	if r.evidence.HasNewBase = !isUsable; !isUsable {
		steps = slices.Insert(steps, 0, r.openNewBase)
	}
	return runSteps(steps)
}

func runSteps(steps []func() error) error {
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

func (r *storeRepair) scanEpochs() (err error) {
	if r.unreadable, err = evidence.FindUnreadableWrites(r.ctx, r.damaged, r.findings); err != nil {
		return err
	}
	isLastCommitKnown, err := r.evidence.ScanEpochs(r.ctx, r.damaged)
	r.report.MayOmitLostCommits = r.report.MayOmitLostCommits || r.evidence.HasNewBase && !isLastCommitKnown
	return err
}

// restoreLogAndHistory gives the target all that it can take under the original commit IDs.
func (r *storeRepair) restoreLogAndHistory() error {
	log := logRestoration{ctx: r.ctx, damaged: r.damaged, evidence: r.evidence, target: r.target}
	if err := log.restorePendingCommits(); err != nil {
		return err
	}
	if err := log.restoreCommits(r.BranchStores); err != nil {
		return err
	}
	r.report.RestoredCommitCount = log.appliedCount
	hasSkippedCommits := slices.ContainsFunc(r.target.GetGraph().ListRecords(), func(record causal.EpochRecord) bool { return record.Pruned > 0 })
	if r.Branch != nil || r.Store.IsScoped || !r.evidence.HasNewBase || !hasSkippedCommits {
		return nil
	}
	kept := log.listKeptCommits()
	if err := log.restoreKeptCommits(kept); err != nil {
		return err
	}
	return r.newHistoryRestoration().restoreHistory(kept, r.Store)
}

func (r *storeRepair) newHistoryRestoration() *historyRestoration {
	return &historyRestoration{ctx: r.ctx, damaged: r.damaged, evidence: r.evidence, target: r.target, unreadableRows: map[derive.RowID]bool{}}
}

// salvageCommits rewrites the unsent commits that the target still lacks, and reports each other missing commit.
func (r *storeRepair) salvageCommits() error {
	if err := r.evidence.ScanOperations(r.ctx, r.damaged); err != nil {
		return err
	}
	r.evidence.AttributeEpochs()
	if r.Store.IsScoped {
		if err := r.restrictForeignCommits(); err != nil {
			return err
		}
	}
	isWhole, err := r.evidence.FindWholeCommits(r.ctx, r.damaged)
	if err != nil {
		return err
	}
	planned, err := makePlan(planInput{r.evidence, r.Branch, r.nodeHistory, r.report.MayOmitLostCommits, r.unreadable.MayIncludeRows(), isWhole})
	if err != nil {
		return err
	} else if planned.needsPeer && !r.IsOffline && (!r.Store.IsScoped || r.mayOtherServerHoldMore) {
		return ErrNeedsPeer
	}
	planned.repeatedCommits = r.lostRows.repeatedCommits
	if err := applyPlan(planned, r.target, &r.report, r.IsOffline); err != nil || r.Branch != nil {
		return err
	}
	return r.newHistoryRestoration().restoreSupersededValues(planned.salvaged)
}

func (r *storeRepair) syncWithPeer() error {
	if r.Sync == nil {
		return nil
	}
	return r.Sync(r.target.Store)
}

func (r *storeRepair) finishTarget() error {
	if err := r.checkPartialResults(); err != nil {
		return err
	}
	problems, err := r.verifyTarget()
	if len(problems) > 0 {
		return fmt.Errorf("the repaired store does not verify, so nothing was replaced: %s", problems[0])
	}
	return err
}

func (r *storeRepair) getOriginalCoverage() causal.Coverage {
	original := r.evidence.GetMentionedCoverage()
	for _, rewritten := range slices.Concat(r.nodeHistory.Rewritten, r.report.Rewritten) {
		if original.Covers(rewritten.Original) {
			original.Add(rewritten.Commit)
		}
	}
	return original
}
