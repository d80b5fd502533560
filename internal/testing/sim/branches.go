package sim

import (
	"context"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/branch"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/testing/sim/reference"
)

const branchName = "draft"

// branchModel is what a node's one branch must hold. The zero value is no branch.
type branchModel struct {
	durable causal.Coverage
	// merged is durable as of the branch's creation or last merge.
	merged causal.Coverage
	// isCopy is true if another copy of the disk may have merged the branch too.
	isCopy bool
}

// branchProcess is a node's branch, and the manager that its process opened.
type branchProcess struct {
	branch   branchModel
	branches *branch.Manager
}

func (n *node) getBranches() *branch.Manager {
	if n.branches == nil {
		var err error
		n.branches, err = branch.OpenManager(n.Store, "branches")
		require.NoError(n.t, err)
	}
	return n.branches
}

func (n *node) closeBranches() {
	if n.branches != nil {
		require.NoError(n.t, n.branches.Close())
		n.branches = nil
	}
}

// advanceBranch creates, edits, merges, refreshes or deletes the node's branch.
func (n *node) advanceBranch() {
	if len(n.durable) == 0 {
		return
	}
	switch choice := n.random.IntN(10); {
	case n.branch.durable == nil:
		n.logStep("branch")
		_, err := n.getBranches().Create(context.Background(), branchName)
		if len(n.GetGaps()) > 0 {
			require.ErrorIs(n.t, err, commitlog.ErrHistoryPending)
			return
		}
		require.NoError(n.t, err)
		n.branch = branchModel{durable: n.durable, merged: n.durable}
		n.editBranch()
	case choice < 3:
		n.editBranch()
	case choice < 8:
		n.mergeBranch()
	case choice < 9:
		n.refreshBranch()
	default:
		n.logStep("deletion of the branch")
		require.NoError(n.t, n.getBranches().Delete(context.Background(), branchName, true))
		n.branch = branchModel{}
	}
}

func (n *node) runOnBranch(run func(*replica)) {
	handle, err := n.getBranches().Acquire(branchName)
	require.NoError(n.t, err)
	defer handle.Release()
	opened := &replica{&storetest.Node{Store: handle.GetStore()}, n.cluster, n.label + "@" + branchName, n.branch.durable, nil, 0}
	opened.checkState()
	run(opened)
	n.branch.durable = opened.durable
}

func (n *node) editBranch() {
	n.runOnBranch(func(opened *replica) {
		opened.writeRandomRows()
		chooseItem(n.random, opened.writeRandomRows, opened.writeRandomRows, opened.writeRandomRows,
			opened.changeSchema, opened.revertRandomCommits, opened.resolveRandomConflict)()
	})
}

func (n *node) refreshBranch() {
	_, err := n.getBranches().Refresh(context.Background(), branchName)
	n.logStep("refresh of the branch: %v", err)
	if !n.isRefusal(err) {
		n.paths["branch refresh"]++
		previous := n.branch
		n.branch = branchModel{durable: n.durable, merged: n.durable}
		n.runOnBranch(func(opened *replica) { n.checkWorkKept(previous, opened.getCurrentState()) })
	}
}

func (n *node) mergeBranch() {
	held := n.durable
	result, err := n.getBranches().Merge(context.Background(), branchName, history.CommitOptions{})
	n.logStep("merge of the branch: %v", err)
	n.checkState()
	if n.isRefusal(err) || result.Commit.IsZero() {
		return
	}
	n.paths["branch merge"]++
	n.paths["conflict opened by a branch merge"] += result.ConflictCount
	n.checkEditsKept(result.Commit, func(_ reference.RowID, version reference.Version) bool {
		return !n.branch.durable.Covers(version.ID.Dot)
	})
	if !n.recordRace(result.Commit, held) {
		n.checkWorkKept(n.branch, n.getCurrentState())
	}
	n.branch.merged = n.branch.durable
}

// checkWorkKept requires that after holds each value that the branch changed since its last merge, shown
// or in a conflict, and that each row that it deleted is hidden or in a conflict.
func (n *node) checkWorkKept(model branchModel, after *reference.State) {
	if model.isCopy {
		return
	}
	base, work := n.getState(model.merged), n.getState(model.durable)
	for key, values := range work.Rows {
		id := work.Holders[key][0]
		for position, column := range work.Catalog.Tables[id.Table].Columns {
			register := work.Versions[id][column.ID]
			if len(register) == 0 || model.merged.Covers(register[0].ID.Dot) ||
				base.Versions[id].IsShown() && slices.Equal(base.Versions[id].GetValue(work.Catalog.Tables[id.Table], column), values[position]) {
				continue
			}
			// A conflict lists the value of an insert that the node has separated, which is in no column's register.
			held := slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(after.Versions[id]))...), func(version reference.Version) bool { return version.Column != column.ID })
			require.True(n.t, reference.Row{column.ID: held}.HoldsValue(column, register[0].Value) || column.Policy == schema.PolicyMax,
				"%s: the branch's value of column %s of %s is lost", promiseDurability, column.Name, work.DescribeRow(id))
		}
	}
	for key := range base.Rows {
		id := base.Holders[key][0]
		isListed := after.Conflicts[reference.Conflict{Kind: reference.KindDelete, Row: id}]
		if after.Catalog.Tables[id.Table].Drop != nil { // a dropped table keeps the deletion, and lists it once the drop is reverted
			isListed = isListed || slices.ContainsFunc(after.Versions[id][commit.PresenceColumn], func(version reference.Version) bool {
				return reference.IsDeletion(version.Write) && version.Priority == commit.Pending
			})
		}
		require.True(n.t, work.Versions[id].IsShown() || !after.Versions[id].IsShown() || isListed, "%s: the branch's deletion of %s is lost",
			promiseDurability, base.DescribeRow(id))
	}
}
