package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/damage"
)

// logRestoration copies the readable commits of the damaged log to the target, with their IDs.
type logRestoration struct {
	ctx          context.Context
	damaged      damage.Directory
	evidence     *evidence.Evidence
	target       targetStore
	appliedCount int
}

// restoreCommits applies the readable commits whose dependencies the target has, and adds the others to the evidence.
func (r *logRestoration) restoreCommits(branchStores []damage.Directory) error {
	r.evidence.SetHeld(r.target.GetGraph().ListRecords())
	if len(branchStores) > 0 {
		// The damaged log comes first, so that a branch's is read only for what that lacks.
		for _, source := range slices.Insert(slices.Clone(branchStores), 0, r.damaged) {
			if err := r.applyCommits(source, func(*commit.Commit) {}); err != nil {
				return err
			}
		}
	}
	return r.applyCommits(r.damaged, r.evidence.AddLoggedCommit)
}

// applyCommits applies the commits of source whose dependencies the target has, and passes the others to visitRejected.
func (r *logRestoration) applyCommits(source damage.Directory, visitRejected func(*commit.Commit)) error {
	before := r.evidence.GetHeldCoverage()
	entries, err := evidence.LoadLogEntries(r.ctx, source, func(stored causal.Range) bool { return stored.Last > before[stored.Epoch] })
	if err != nil {
		return err
	}
	var batches []commit.Batch
	held, batchBytes := maps.Clone(before), 0
	for index, entry := range entries {
		if batch := (commit.Batch{Commits: r.takeApplicableCommits(entry, held, visitRejected)}); len(batch.Commits) > 0 {
			batches, batchBytes = append(batches, batch), batchBytes+batch.GetDecodedBytes()
		}
		if batchBytes >= r.target.GetOptions().StepBytes || index == len(entries)-1 {
			result, err := r.target.Apply(r.ctx, batches)
			if err != nil {
				return err
			}
			r.appliedCount += result.AppliedCount
			batches, batchBytes = nil, 0
		}
	}
	r.evidence.SetHeld(r.target.GetGraph().ListRecords())
	for _, restored := range held.ListMissing(before) {
		if confirmed := r.evidence.GetLastHeldElsewhere(restored.Epoch); confirmed < restored.Last {
			restored.First = max(restored.First, confirmed+1)
			err = errors.Join(err, r.target.AddUnconfirmed(restored))
		}
	}
	return err
}

// takeApplicableCommits returns the commits of entry that can follow held, and adds them to it.
func (r *logRestoration) takeApplicableCommits(entry *evidence.LogEntry, held causal.Coverage, visitRejected func(*commit.Commit)) (applicable []commit.Commit) {
	commits := entry.DecodeCommits()
	if commits == nil {
		headers := entry.DecodeHeaders()
		for index := range headers {
			visitRejected(&commit.Commit{Header: headers[index]})
		}
	}
	for index := range commits {
		switch next := &commits[index]; {
		case held.Covers(next.Dot):
		// A branch's commits must follow its base, so on a new base they are all rewritten. The name of a
		// branch's store has an "@", and its commits never enter a node.
		case !r.evidence.IsBranch && !strings.Contains(next.Node, "@") && held.Covers(next.GetPredecessor()) &&
			!slices.ContainsFunc(next.Parents, func(parent causal.Dot) bool { return !held.Covers(parent) }):
			applicable = append(applicable, *next)
			r.evidence.AddHeader(&next.Header)
			held.Add(next.Dot)
		default:
			visitRejected(next)
		}
	}
	return applicable
}
