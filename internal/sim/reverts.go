package sim

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/stretchr/testify/require"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/conflict"
	"meshdb/internal/history"
	"meshdb/internal/sim/reference"
)

// isRefusal reports whether err refuses a request. Any other error fails the test.
func (r *replica) isRefusal(err error) bool {
	if errors.Is(err, history.ErrRefused) || errors.Is(err, history.ErrNotFound) {
		return true
	}
	require.NoError(r.t, err)
	return false
}

// revertRandomCommits reverts up to three commits, which are often the latest. The initial schema stays.
func (r *replica) revertRandomCommits() {
	candidates := r.selectCommits(r.durable)
	if len(candidates) < 2 {
		return
	}
	candidates = candidates[max(1, len(candidates)-chooseItem(r.random, 1, 4, 12, len(candidates))):]
	var targets []*commit.Commit
	var ids []string
	for _, index := range r.random.Perm(len(candidates))[:min(len(candidates), chooseItem(r.random, 1, 1, 1, 2, 3))] {
		targets, ids = append(targets, candidates[index]), append(ids, candidates[index].Dot.String())
	}
	result, err := history.Revert(context.Background(), r.Store, ids, history.CommitOptions{})
	r.logStep("revert of %v: %v", ids, err)
	r.checkState()
	if r.isRefusal(err) || result.Commit.IsZero() {
		r.paths["refused revert"]++
		return
	}
	r.paths["revert of a "+targets[0].Kind.String()+" commit"]++
	r.paths["conflict opened by a revert"] += result.ConflictCount
	r.checkEditsKept(result.Commit, func(version reference.Version) bool {
		return version.Column != commit.PresenceColumn && !slices.ContainsFunc(targets, func(target *commit.Commit) bool {
			return target.Dot == version.ID.Dot || r.ancestors[target.Dot].Covers(version.ID.Dot)
		})
	})
	if len(targets) == 1 {
		r.checkExactRevert(targets[0], result.Commit)
	}
}

// checkEditsKept requires that a revert or merge displaces no direct version for which isEdit is true.
func (r *replica) checkEditsKept(dot causal.Dot, isEdit func(reference.Version) bool) {
	before, after := r.getStatesAround(dot)
	for id, row := range before.Versions {
		for column, register := range row {
			for rank, version := range register {
				isLiveColumn := after.Catalog.Tables[id.Table].GetPosition(column) >= 0
				if version.Priority != commit.Direct || !isEdit(version) || !isLiveColumn && !reference.IsDeletion(version.Write) {
					continue
				}
				newRank := slices.IndexFunc(after.Versions[id][column], func(kept reference.Version) bool { return kept.ID == version.ID })
				isKept := 0 <= newRank && newRank <= rank && (after.Versions[id].IsShown() || !row.IsShown())
				require.True(r.t, isKept, "%s: commit %s displaces the edit of column %d of %s by commit %s",
					promiseConflicts, dot, column, before.DescribeRow(id), version.ID.Dot)
			}
		}
	}
}

// checkExactRevert requires that reverting a commit at once gives back the tables before it, unless
// conflicts or a schema change are involved.
func (r *replica) checkExactRevert(target *commit.Commit, revert causal.Dot) {
	original, changed := r.getStatesAround(target.Dot)
	current, reverted := r.getStatesAround(revert)
	if current == changed && len(original.Conflicts) == 0 && len(target.Schema) == 0 && !r.isRaced(target, original) {
		r.paths["exact revert"]++
		require.Empty(r.t, append(original.DiffRows(reverted.Snapshot), original.DiffConflicts(reverted.Snapshot)...), "after revert %s", revert)
	}
}

// isRaced reports whether made supersedes a version that is not in before. A revert or merge locks no row
// that it updates, so a local commit during its merge job is concurrent with it, although it is a parent.
func (r *replica) isRaced(made *commit.Commit, before *reference.State) bool {
	for operation, err := range commit.ReadOperations(made.Body) {
		require.NoError(r.t, err)
		row := before.Versions[reference.RowID{Table: operation.Table, Key: string(operation.Key)}]
		for _, superseded := range operation.Supersedes {
			if !slices.ContainsFunc(row[superseded.Column], func(version reference.Version) bool { return version.ID == superseded.ID }) {
				return true
			}
		}
	}
	return false
}

func (r *replica) listConflicts() []conflict.Conflict {
	view := r.AcquireView()
	defer view.Release()
	listing, err := conflict.List(context.Background(), view, conflict.Filter{}, history.Page{})
	require.NoError(r.t, err)
	return listing.Conflicts
}

// resolveRandomConflict requires that a resolution is refused, or closes its conflict.
func (r *replica) resolveRandomConflict() {
	open := r.listConflicts()
	if len(open) == 0 {
		return
	}
	resolved, held := chooseItem(r.random, open...), r.durable
	request := conflict.Request{Action: chooseItem(r.random, resolved.Actions...)}
	if request.Action == conflict.ActionChoose {
		var detail struct{ Versions []struct{ ID string } }
		require.NoError(r.t, json.Unmarshal(resolved.Detail, &detail))
		request.Version = chooseItem(r.random, detail.Versions...).ID
	}
	result, err := conflict.Resolve(context.Background(), r.Store, resolved.ID, request)
	r.logStep("%s %s of %s conflict of %s%s %s: %v", request.Action, request.Version, resolved.Kind, resolved.Table, resolved.Key, resolved.Detail, err)
	r.checkState()
	if r.isRefusal(err) {
		r.paths["refused resolution"]++
		return
	}
	r.paths["resolution of "+resolved.Kind+" by "+string(request.Action)]++
	if len(r.ancestors[result.Commit].ListMissing(held)) == 0 {
		isOpen := slices.ContainsFunc(r.listConflicts(), func(remaining conflict.Conflict) bool { return remaining.ID == resolved.ID })
		require.False(r.t, isOpen, "the conflict is open after its resolution")
	}
}
