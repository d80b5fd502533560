package sim

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/testing/sim/reference"
)

// isRefusal reports whether err refuses a request. Any other error fails the test.
func (r *replica) isRefusal(err error) bool {
	if errors.Is(err, history.ErrRefused) || errors.Is(err, history.ErrNotFound) || errors.Is(err, commitlog.ErrHistoryPending) && len(r.GetGaps()) > 0 {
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
	held := r.durable
	result, err := history.Revert(context.Background(), r.Store, ids, history.CommitOptions{})
	r.logStep("revert of %v: %v", ids, err)
	r.checkState()
	if r.isRefusal(err) || result.Commit.IsZero() {
		r.paths["refused revert"]++
		return
	}
	r.paths["revert of a "+targets[0].Kind.String()+" commit"]++
	r.paths["conflict opened by a revert"] += result.ConflictCount
	r.checkEditsKept(result.Commit, func(id reference.RowID, version reference.Version) bool {
		return version.Column != commit.PresenceColumn && !slices.ContainsFunc(targets, func(target *commit.Commit) bool {
			return target.Dot == version.ID.Dot || r.ancestors[target.Dot].Covers(version.ID.Dot) || r.isRestoredBeside(target, id, version)
		})
	})
	if !r.recordRace(result.Commit, held) && len(targets) == 1 {
		r.checkPriorValues(targets[0], result.Commit)
		r.checkExactRevert(targets[0], result.Commit)
	}
}

// isRestoredBeside reports whether target wrote a pending value to the cell of an older version. Undoing a
// restore deletes the row again over such a version, which a delete conflict then holds.
func (r *replica) isRestoredBeside(target *commit.Commit, id reference.RowID, version reference.Version) bool {
	_, after := r.getStatesAround(target.Dot)
	return version.Writer.Clock < target.Clock && slices.ContainsFunc(after.Versions[id][version.Column], func(written reference.Version) bool {
		return written.ID.Dot == target.Dot && written.Priority == commit.Pending
	})
}

// checkPriorValues requires that the revert of a SQL write puts back each value that the write superseded,
// shown or in a conflict, whichever way the node learned of it.
func (r *replica) checkPriorValues(target *commit.Commit, revert causal.Dot) {
	if target.Kind != commit.KindWrite {
		return
	}
	original, changed := r.getStatesAround(target.Dot)
	_, reverted := r.getStatesAround(revert)
	for key := range original.Rows {
		id := original.Holders[key][0]
		for _, column := range reverted.Catalog.Tables[id.Table].Columns {
			prior := original.Versions[id][column.ID]
			if len(prior) == 0 || column.Policy == schema.PolicyMax ||
				slices.ContainsFunc(changed.Versions[id][column.ID], func(kept reference.Version) bool { return kept.ID == prior[0].ID }) {
				continue
			}
			require.True(r.t, reverted.Versions[id].HoldsValue(column, prior[0].Value) || r.isPriorValueElsewhere(revert, id, column, prior[0]),
				"revert %s omits the prior value of column %s of %s", revert, column.Name, reverted.DescribeRow(id))
		}
	}
}

// isPriorValueElsewhere reports whether, before revert, a separation has moved prior to another row, or another revert has replaced it in a column
// with the policy latest.
func (r *replica) isPriorValueElsewhere(revert causal.Dot, id reference.RowID, column *schema.Column, prior reference.Version) bool {
	before, after := r.getStatesAround(revert)
	for other, row := range after.Versions {
		if other.Table == id.Table && value.IsNullKey([]byte(other.Key)) && slices.ContainsFunc(row[column.ID], func(moved reference.Version) bool {
			return moved.Origin == cmp.Or(prior.Origin, prior.ID.Dot) && slices.Equal(moved.Value, prior.Value)
		}) {
			return len(before.Versions[id][commit.SeparationColumn]) > 0
		}
	}
	return column.Policy == schema.PolicyLatest && slices.ContainsFunc(before.Versions[id][column.ID], func(version reference.Version) bool { return version.UndoesWrite(prior) })
}

// checkEditsKept requires that a revert or merge displaces no direct version for which isEdit is true.
func (r *replica) checkEditsKept(dot causal.Dot, isEdit func(reference.RowID, reference.Version) bool) {
	before, after := r.getStatesAround(dot)
	for id, row := range before.Versions {
		for column, register := range row {
			for rank, version := range register {
				table := after.Catalog.Tables[id.Table]
				position := table.GetPosition(column)
				isLiveColumn := position >= 0
				if version.Priority != commit.Direct || !isEdit(id, version) || !isLiveColumn && !reference.IsDeletion(version.Write) {
					continue
				}
				newRank := slices.IndexFunc(after.Versions[id][column], func(kept reference.Version) bool { return kept.ID == version.ID })
				isRewritten := isLiveColumn && (isHiddenAndHeld(table, table.Columns[position], version, row, after.Versions[id]) ||
					r.losesToLaterWrite(table.Columns[position], version, after.Versions[id]))
				// A deletion takes effect at any rank, and an edit of the key's previous row at none.
				isOfPreviousRow := version.Generation < row[commit.PresenceColumn][0].Generation
				// An edit of a deleted row becomes one when the commit gives the key to a new row.
				isBelowNewRow := !row.IsShown() && version.Generation < after.Versions[id][commit.PresenceColumn][0].Generation
				keepsRank := newRank >= 0 && (newRank <= rank || column == commit.PresenceColumn || isOfPreviousRow || isBelowNewRow)
				isKept := (isRewritten || keepsRank) && (after.Versions[id].IsShown() || !row.IsShown() || isOfPreviousRow)
				require.True(r.t, isKept, "%s: commit %s displaces the edit of column %d of %s by commit %s",
					promiseConflicts, dot, column, before.DescribeRow(id), version.ID.Dot)
			}
		}
	}
}

// losesToLaterWrite reports whether, under the policy latest, after shows a revert's copy of a transaction's write that is later than version,
// and holds a copy of version.
func (r *replica) losesToLaterWrite(column *schema.Column, version reference.Version, after reference.Row) bool {
	register := after[column.ID]
	if column.Policy != schema.PolicyLatest || len(register) == 0 || register[0].Writer.Kind != commit.KindRevert {
		return false
	}
	isLaterWrite := func(made *commit.Commit) bool {
		return made.Dot == register[0].Origin && made.Kind == commit.KindWrite && made.Clock > version.Writer.Clock
	}
	return slices.ContainsFunc(r.commits, isLaterWrite) && slices.ContainsFunc(register[1:], func(held reference.Version) bool {
		return held.Origin == cmp.Or(version.Origin, version.ID.Dot) && slices.Equal(held.Value, version.Value)
	})
}

// isHiddenAndHeld reports whether version had lost in before, and after holds a pending copy of it under its author. A
// column that merges by maximum keeps no hidden value of the current row.
func isHiddenAndHeld(table *schema.Table, column *schema.Column, version reference.Version, before, after reference.Row) bool {
	shown, isOfPreviousRow := before.FindShown(table, column), version.Generation < before[commit.PresenceColumn][0].Generation
	if before.IsShown() && shown != nil && shown.ID == version.ID {
		return false
	}
	return column.Policy == schema.PolicyMax && !isOfPreviousRow || slices.ContainsFunc(after[column.ID], func(held reference.Version) bool {
		// A row that gets its key back has a new generation, and shows its edits again.
		isResumed := isOfPreviousRow && held.Generation > before[commit.PresenceColumn][0].Generation
		isCopy := held.Origin == cmp.Or(version.Origin, version.ID.Dot) && slices.Equal(held.Value, version.Value) && (isResumed || held.Priority == commit.Pending)
		// An equal value that the commit adds to the same row stands for the copy.
		isEqual := !version.IsComputed && (reference.Row{column.ID: {held}}).HoldsValue(column, version.Value) &&
			!slices.ContainsFunc(before[column.ID], func(old reference.Version) bool { return old.ID == held.ID })
		return (isResumed || held.Generation == version.Generation) && (isCopy || isEqual)
	})
}

// checkExactRevert requires that reverting a commit at once gives back the tables before it, unless
// conflicts or a schema change are involved.
func (r *replica) checkExactRevert(target *commit.Commit, revert causal.Dot) {
	original, changed := r.getStatesAround(target.Dot)
	current, reverted := r.getStatesAround(revert)
	if current == changed && len(original.Conflicts) == 0 && len(target.Schema) == 0 && !r.racedCommits[target.Dot] {
		r.paths["exact revert"]++
		require.Empty(r.t, original.DiffRows(reverted.Snapshot), "after revert %s", revert)
		for open := range reverted.Conflicts {
			// What a revert writes to a dropped table or column is new to the drop.
			require.Equal(r.t, reference.KindSchema, open.Kind, "conflict of %s after revert %s", reverted.DescribeRow(open.Row), revert)
		}
	}
}

// recordRace reports whether a local commit came between held, the commits at the start of a request, and
// the request's commit. A revert or merge locks no row that it updates, so it may not have seen that parent.
func (r *replica) recordRace(dot causal.Dot, held causal.Coverage) bool {
	r.racedCommits[dot] = len(r.ancestors[dot].ListMissing(held)) > 0
	return r.racedCommits[dot]
}
