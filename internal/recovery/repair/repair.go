// Package repair replaces a damaged store with a consistent one that holds every readable commit and unsent row.
//
// It starts from what opens and verifies, or else from nothing. It adds a peer's commits, and then those in the
// damaged files. A commit of this node that is unreadable, or follows one that is, cannot keep its place in the
// hash chain, so its operations become a new commit.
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
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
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
	// IsOffline continues instead of failing with ErrNeedsPeer.
	IsOffline bool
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
	if err := r.Store.Close(); err != nil {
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
	ctx     context.Context
	damaged damage.Directory
	target  *store.Store // the replacement; nil while it is closed
	// hasNewBase is true if target did not start as a copy of the damaged store.
	hasNewBase bool
	report     Report
	// nodeHistory is that of a branch's node; see historyKey.
	nodeHistory          Report
	initialFormatVersion uint64
	formatVersion        uint64 // of the damaged store, or zero if that is unreadable
	// lastCommits holds each commit that the watermark or a finding names as the last of this disk's node.
	lastCommits []causal.Dot
	// commitCount is how many commits the damaged store has held, at least.
	commitCount uint64

	epochs map[causal.Epoch]*epochEvidence
	// salvaged holds what is readable of the commits that target lacks.
	salvaged map[causal.Dot]*salvagedCommit
	// merged holds the same of a branch's commits that its node has merged.
	merged map[causal.Dot]*salvagedCommit
	// unreadableRows lists rows of the target whose history restoreHistory could not read.
	unreadableRows map[derive.RowID]bool
	// replacements maps a commit that target lacks to the one that has its operations.
	replacements map[causal.Dot]causal.Dot
	// catalogAtLoss is the target's at the last lost or incomplete commit that the rewriting has passed, or nil.
	catalogAtLoss *schema.Catalog
	protected     []droppedObject
	// lastClock is the last result of assignClock.
	lastClock causal.Clock
}

// Prepare checks a store. It returns a replacement, or nil if the store needs none.
func Prepare(ctx context.Context, options Options) (*Replacement, error) {
	r := &storeRepair{
		Options: options, ctx: ctx, damaged: damage.Directory{FileSystem: options.Store.FileSystem, Path: options.Store.Directory},
		epochs: map[causal.Epoch]*epochEvidence{}, salvaged: map[causal.Dot]*salvagedCommit{}, replacements: map[causal.Dot]causal.Dot{},
		report: NewReport(), unreadableRows: map[derive.RowID]bool{},
	}
	r.Store.Directory = r.damaged.GetReplacement().Path
	if err := r.buildReplacement(); err != nil || len(r.report.Problems) == 0 {
		return nil, errors.Join(err, r.discardTarget())
	}
	r.report.KeptDirectory = options.KeptDirectory
	if r.formatVersion < kv.FormatVersion {
		r.report.MigratedFromFormat = r.formatVersion
	}
	return &Replacement{r.report, r.target, r.hasNewBase, r.getOriginalCoverage(), r.initialFormatVersion, r.damaged}, nil
}

func (r *storeRepair) buildReplacement() error {
	if err := r.loadNodeHistory(); err != nil {
		return err
	}
	isUsable, err := r.openClone()
	if err != nil || len(r.report.Problems) == 0 {
		return err
	}
	steps := []func() error{
		r.loadEpochs, r.syncWithPeer, r.restorePendingCommits, r.restoreCommits, r.restoreHistory,
		r.salvageRows, r.rewriteCommits, r.restoreSupersededValues, r.saveHistory, r.finishTarget,
	}
	if r.hasNewBase = !isUsable; r.hasNewBase {
		steps = slices.Insert(steps, 0, r.openNewBase)
	}
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

func (r *storeRepair) discardTarget() (err error) {
	if r.target != nil {
		err, r.target = r.target.Close(), nil
	}
	return errors.Join(err, r.Store.FileSystem.RemoveAll(r.Store.Directory))
}

// openClone opens a copy of the store, lets it repair itself, and reports whether it is consistent.
func (r *storeRepair) openClone() (isUsable bool, err error) {
	if err := errors.Join(r.damaged.FinishReplacement(), r.discardTarget(), r.damaged.CloneTo(r.damaged.GetReplacement())); err != nil {
		return false, err
	}
	r.target, err = store.Open(r.Store)
	if finding, isDamaged := errors.AsType[damage.Finding](err); isDamaged {
		// An earlier start, or this one, can have rolled back the write-ahead log before it failed.
		recorded, err := r.damaged.GetReplacement().ReadFindings()
		recorded = slices.DeleteFunc(recorded, func(known damage.Finding) bool { return known.File == finding.File })
		for _, finding := range append(recorded, finding) {
			r.addFinding(finding)
		}
		return false, err
	} else if err != nil {
		return false, err
	}
	r.addConfirmations()
	checkErr := r.target.CheckFiles(r.ctx)
	isUsable = true
	for _, finding := range r.target.GetDamage().ListFindings() {
		r.addFinding(finding)
		isUsable = isUsable && (finding.Effect == damage.EffectUnverified || finding.Effect == damage.EffectRolledBack && r.Branch == nil)
	}
	if len(r.target.GetGraph().GetVector()) == 0 {
		r.report.Problems, isUsable = append(r.report.Problems, "the store is missing or empty"), false
		r.report.MayOmitLostCommits = true
	}
	if r.isBasedOnReplacedCommit() {
		r.report.Problems, isUsable = append(r.report.Problems, "it is based on commits that a repair of the node has lost or given new IDs"), false
	}
	if !isUsable && !kv.IsResourceError(checkErr) {
		return false, r.ctx.Err()
	} else if checkErr != nil {
		return false, checkErr
	}
	if r.target.GetDamage().GetRepairCount() > 0 {
		r.report.Problems = append(r.report.Problems, "redundant or derived data was damaged")
	}
	problems, err := r.verifyTarget()
	if r.report.Problems = append(r.report.Problems, problems...); len(problems) > 0 && r.target.RebuildIndexes() == nil {
		problems, err = r.verifyTarget()
	}
	return len(problems) == 0, err
}

func (r *storeRepair) addFinding(finding damage.Finding) {
	r.report.Problems = append(r.report.Problems, finding.File+": "+finding.Problem)
	r.addLastCommit(finding.LastCommit, finding.CommitCount)
	// Without a watermark, nothing names the commits at the end of a damaged log.
	if finding.Effect == damage.EffectRolledBack && finding.LastCommit.IsZero() && finding.CommitCount == 0 || finding.Problem == damage.ProblemMissingDatabase {
		r.report.MayOmitLostCommits = true
	}
}

func (r *storeRepair) verifyTarget() (problems []string, err error) {
	view := r.target.AcquireView()
	defer view.Release()
	// A merge reads a branch's commits from its log.
	if r.Branch != nil && slices.ContainsFunc(r.target.GetGraph().ListRecords(), func(record causal.EpochRecord) bool {
		return record.Node == r.Store.Node && record.Pruned > 0
	}) {
		return []string{"the branch's commits are missing"}, nil
	}
	verified, err := view.Verify(r.ctx, nil)
	return verified.Problems, err
}

// openNewBase starts over from an empty store or, for a branch, from its node.
func (r *storeRepair) openNewBase() (err error) {
	if err = r.discardTarget(); err == nil && r.Branch != nil {
		_, err = r.Branch.Node.Checkpoint(r.ctx, r.Store.Directory)
	}
	if err != nil {
		return err
	}
	if r.target, err = store.Open(r.Store); err != nil {
		return err
	}
	if r.Branch == nil {
		err = r.reserveKeptPositions()
	}
	return errors.Join(err, r.restoreLocalValues())
}

func (r *storeRepair) syncWithPeer() error {
	if r.Sync == nil {
		return nil
	}
	return r.Sync(r.target)
}

func (r *storeRepair) finishTarget() error {
	problems, err := r.verifyTarget()
	if len(problems) > 0 {
		return fmt.Errorf("the repaired store does not verify, so nothing was replaced: %s", problems[0])
	}
	return err
}
