package repair

import (
	"errors"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// openClone opens a copy of the store, lets it repair itself, and reports whether it is consistent.
func (r *storeRepair) openClone() (isUsable bool, err error) {
	if err := errors.Join(r.damaged.FinishReplacement(), r.discardTarget(), r.damaged.CloneTo(r.damaged.GetReplacement())); err != nil {
		return false, err
	}
	r.target.Store, err = store.Open(r.Store)
	if finding, isDamaged := errors.AsType[damage.Finding](err); isDamaged {
		// An earlier start, or this one, can have rolled back the write-ahead log before it failed. The error can repeat that finding with another effect.
		recorded, err := r.damaged.GetReplacement().ReadFindings()
		recorded = slices.DeleteFunc(recorded, func(known damage.Finding) bool {
			return known.File == finding.File && known.Effect != damage.EffectRolledBack
		})
		for _, finding := range append(recorded, finding) {
			r.addFinding(finding)
		}
		r.report.Problems = slices.Compact(r.report.Problems)
		return false, err
	} else if err != nil {
		return false, err
	}
	r.evidence.AddConfirmations(r.target.Store)
	checkErr := r.target.CheckFiles(r.ctx)
	isUsable = true
	for _, finding := range r.target.GetDamage().ListFindings() {
		r.addFinding(finding)
		isUsable = isUsable && (finding.Effect == damage.EffectUnverified || finding.Effect == damage.EffectRolledBack && r.Branch == nil)
	}
	if r.target.IsEmpty() {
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
	r.findings = append(r.findings, finding)
	r.evidence.AddLastCommit(finding.LastCommit, finding.CommitCount)
	if finding.Effect == damage.EffectRolledBack && r.rollback == nil {
		r.rollback = &finding
	}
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
	if r.target.Store, err = store.Open(r.Store); err != nil {
		return err
	}
	if r.Branch == nil {
		err = r.reserveKeptPositions()
	}
	return errors.Join(err, r.restoreLocalValues())
}

func (r *storeRepair) discardTarget() (err error) {
	if r.target.Store != nil {
		err, r.target.Store = r.target.Close(), nil
	}
	return errors.Join(err, r.Store.FileSystem.RemoveAll(r.Store.Directory))
}

// isBasedOnReplacedCommit reports whether the target is a branch that its node can never merge.
func (r *storeRepair) isBasedOnReplacedCommit() bool {
	return r.Branch != nil && slices.ContainsFunc(r.Branch.Base, func(head causal.Dot) bool {
		return !r.Branch.Node.GetGraph().Covers(head) && r.nodeHistory.isReplaced(head)
	})
}

func (r *storeRepair) restoreLocalValues() error {
	entries, err := evidence.LoadLocalValues(r.ctx, r.damaged)
	for key, entry := range entries {
		if !r.Store.IsScoped || !strings.HasPrefix(key, "scope/") { // those describe the old base
			err = errors.Join(err, r.target.SetLocal(key, entry.Value, false))
		}
	}
	return err
}
