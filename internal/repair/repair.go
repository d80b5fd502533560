// Package repair replaces a damaged store with a consistent one that holds every readable commit and unsent row.
//
// It starts from what opens and verifies, or else from nothing. It adds a peer's commits, and then those in the
// damaged files. A commit of this node that is unreadable, or follows one that is, cannot keep its place in the
// hash chain, so its operations become a new commit.
//
// Invariants:
//   - The damaged store stays in place until its replacement has been verified, and is then moved, never deleted.
//   - A rewritten commit supersedes only the versions that the original did, so a concurrent edit still conflicts.
package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/damage"
	"meshdb/internal/store"
)

// ErrNeedsPeer reports unsent edits that build on commits which only other nodes hold. Nothing was changed.
var ErrNeedsPeer = errors.New("the unsent edits depend on commits that only other nodes hold")

// Options configures RepairStore.
type Options struct {
	// Store has the options of the damaged store, which is closed. FileSystem is required.
	Store store.Options
	// KeptDirectory is where the damaged store is moved.
	KeptDirectory string
	// Sync, if not nil, syncs the replacement with a peer.
	Sync func(*store.Store) error
	// IsOffline continues instead of failing with ErrNeedsPeer.
	IsOffline bool
	// Finish, if not nil, is called with the complete replacement before it is closed.
	Finish func(*store.Store, *Report) error
	// Branch is set for the store of a branch.
	Branch *Branch
}

// Branch says how to rebuild a branch: as a copy of Node with the commits that follow its merges.
type Branch struct {
	Node *store.Store
	// Merges maps the last branch commit of each merge to the node's commit of that merge.
	Merges map[causal.Dot]causal.Dot
}

// Report describes the repair of one store. It holds no row values.
type Report struct {
	// Problems is empty if the store needed no repair.
	Problems      []string `json:"problems"`
	KeptDirectory string   `json:"kept_directory"`
	// RestoredCommitCount counts the commits that were applied from the damaged files, with their IDs.
	RestoredCommitCount int               `json:"restored_commit_count"`
	Rewritten           []RewrittenCommit `json:"rewritten_commits"`
	// Lost lists this node's commits of which nothing is usable, and that no other node has confirmed.
	Lost []CommitRange `json:"lost_commits"`
	// MayOmitLostCommits means that Lost can be incomplete, because the records of what existed are lost too.
	MayOmitLostCommits bool `json:"may_omit_lost_commits"`
	// HeldElsewhere lists the missing commits that a sync with the right node brings back.
	HeldElsewhere []CommitRange `json:"commits_held_elsewhere"`
}

// RewrittenCommit is a commit of this node that has a new ID.
type RewrittenCommit struct {
	Original causal.Dot `json:"original"`
	Commit   causal.Dot `json:"commit"`
	RowCount int        `json:"row_count"`
	// IsComplete is false if the original may have changed more rows.
	IsComplete bool `json:"complete"`
}

// CommitRange is consecutive commits of one epoch.
type CommitRange struct {
	First causal.Dot `json:"first"`
	Last  causal.Dot `json:"last"`
}

func appendRange(ranges []CommitRange, epoch causal.Epoch, first, last uint64) []CommitRange {
	if first > last {
		return ranges
	}
	return append(ranges, CommitRange{causal.Dot{Epoch: epoch, Sequence: first}, causal.Dot{Epoch: epoch, Sequence: last}})
}

// storeRepair is one run of RepairStore.
type storeRepair struct {
	Options
	ctx     context.Context
	damaged damage.Directory
	target  *store.Store // the replacement; nil while it is closed
	// hasNewBase is true if target did not start as a copy of the damaged store.
	hasNewBase bool
	report     Report

	epochs map[causal.Epoch]*epochEvidence
	// salvaged holds what is readable of the commits that target lacks.
	salvaged map[causal.Dot]*salvagedCommit
	// replacements maps a commit that target lacks to the one that has its operations.
	replacements map[causal.Dot]causal.Dot
}

// RepairStore checks a store, and replaces it if it is damaged.
func RepairStore(ctx context.Context, options Options) (Report, error) {
	r := &storeRepair{
		Options: options, ctx: ctx, damaged: damage.Directory{FileSystem: options.Store.FileSystem, Path: options.Store.Directory},
		epochs: map[causal.Epoch]*epochEvidence{}, salvaged: map[causal.Dot]*salvagedCommit{}, replacements: map[causal.Dot]causal.Dot{},
		report: Report{Problems: []string{}, Rewritten: []RewrittenCommit{}, Lost: []CommitRange{}, HeldElsewhere: []CommitRange{}},
	}
	r.Store.Directory = r.damaged.GetReplacement().Path
	if err := r.buildReplacement(); err != nil || len(r.report.Problems) == 0 {
		return r.report, errors.Join(err, r.discardTarget())
	}
	if err := r.target.Close(); err != nil {
		return r.report, err
	}
	r.report.KeptDirectory = options.KeptDirectory
	return r.report, r.damaged.Replace(options.KeptDirectory)
}

func (r *storeRepair) buildReplacement() error {
	isUsable, err := r.openClone()
	if err != nil || len(r.report.Problems) == 0 {
		return err
	}
	steps := []func() error{r.loadEpochs, r.syncWithPeer, r.restoreCommits, r.salvageRows, r.rewriteCommits, r.finishTarget}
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
		r.addFinding(finding)
		return false, nil
	} else if err != nil {
		return false, err
	}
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
	if !isUsable {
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
	r.addCommit(finding.LastCommit)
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
	return r.restoreLocalValues()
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
	} else if err != nil || r.Finish == nil {
		return err
	}
	return r.Finish(r.target, &r.report)
}
