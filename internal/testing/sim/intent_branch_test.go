package sim

import (
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

func (u *user) advanceBranch() {
	switch choice := u.random.IntN(10); {
	case u.branchWork == nil:
		u.createBranch()
	case choice < 6:
		u.writeOnBranch(u.workload.generateWrite())
	case choice < 7:
		u.refreshBranch()
	default:
		u.mergeBranch()
	}
}

func (u *user) createBranch() {
	u.node.logStep("branch")
	require.True(u.t, u.runScript("CALL mesh_branch('"+branchName+"')"))
	u.branchWork = []eventID{}
}

func (u *user) refreshBranch() {
	if u.runScript("CALL mesh_branch_refresh('" + branchName + "')") {
		u.node.logStep("branch refresh")
		u.paths["branch refresh"]++
	}
}

func (u *user) mergeBranch() {
	if u.branchWork == nil {
		return
	}
	u.runScriptRequest("branch merge", &event{Kind: eventMerge, Script: "CALL mesh_merge('" + branchName + "')", BranchKnown: u.listBranchRequests()})
}

func (u *user) listBranch() *listing {
	handle, err := u.node.getBranches().Acquire(branchName)
	require.NoError(u.t, err)
	defer handle.Release()
	queryTable(u.t, u.client.reader, "USE `main@"+branchName+"`")
	defer queryTable(u.t, u.client.reader, "USE main")
	return readListing(u.t, u.client.reader, handle.GetStore())
}

// listBranchRequests returns the requests that the branch holds.
func (u *user) listBranchRequests() []eventID {
	handle, err := u.node.getBranches().Acquire(branchName)
	require.NoError(u.t, err)
	defer handle.Release()
	return append(slices.DeleteFunc(slices.Clone(u.requests), func(request eventID) bool {
		return !slices.ContainsFunc(u.events[request].CommitIDs, handle.GetStore().GetGraph().Covers)
	}), u.branchWork...)
}

func (u *user) writeOnBranch(script, computedColumn string) {
	write := &event{Kind: eventBranchWrite, Script: script, ComputedColumn: computedColumn, Before: u.listBranch()}
	if !u.runScript("USE `main@" + branchName + "`;" + script + "; USE main") {
		return
	}
	id := u.addEvent(write)
	u.branchWork = append(u.branchWork, id)
	u.node.logStep("#%d on the branch: %s", id, script)
	write.After, write.Known = u.listBranch(), u.listBranchRequests()
	u.requireNoLoss(write)
	if strings.Contains(script, "DELETE FROM patients") && len(u.observeListing(write.After).References) < len(u.observeListing(write.Before).References) {
		u.paths["cascade on a branch"]++
	}
}
