package sim

import (
	"fmt"
	"slices"
	"testing"

	"meshdb/internal/testing/sim/intent"
)

// TestWideIntentHistories is TestIntentHistories with the schemas of wideGenerator, retypes, frequent collection, restored
// backups, and reverts of reverts and of several commits. Each history has some of these.
func TestWideIntentHistories(t *testing.T) {
	t.Parallel()
	expectedPaths := []string{
		"reference to id", "reference to code", "reference to " + compositeColumns, "retype", "restored disk", "revert of a revert",
		"revert of several commits", "immediate revert", "request after collection", "cascade on a branch", "delete by restore",
	}
	runSeedsOnWorkers(t, 1, 12, expectedPaths, func(t testing.TB, seed uint64) PathCounts {
		engineMutex.Lock()
		t.Cleanup(engineMutex.Unlock)
		return runWideIntentHistory(t, seed)
	})
}

// TestWideIntentRegressions replays histories that showed a bug.
func TestWideIntentRegressions(t *testing.T) {
	for _, seed := range []uint64{
		13202, 14263, 14839, 15638, 22596, 31715, 32905, 33203, 33621, 37139, 37375, 37502, 38678, 40789, 43313, 44886, 45478, 46683, 52947, 53714,
		72465,
	} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runWideIntentHistory(t, seed) })
	}
}

func runWideIntentHistory(t testing.TB, seed uint64) PathCounts {
	h := newIntentHistory(t, seed)
	generator := newWideGenerator(h.random)
	h.paths["reference to "+generator.parentColumns]++
	h.trace = append(h.trace, generator.getSchema())
	h.addUsers(generator, 2+int(seed%2))
	choices := slices.Repeat([]func(*user){(*user).writeRows, (*user).writeRows, (*user).pullFromPeer}, 4)
	addChoice := func(choice func(*user), weights ...int) {
		choices = append(choices, slices.Repeat([]func(*user){choice}, chooseItem(h.random, weights...))...)
	}
	addChoice((*user).resolveConflicts, 2, 5, 8)
	addChoice((*user).revertCommit, 0, 2, 4)
	addChoice((*user).revertRevert, 0, 2)
	addChoice((*user).revertSeveralCommits, 0, 0, 1)
	addChoice((*user).advanceBranch, 0, 4, 10)
	addChoice((*user).collectGarbage, 0, 1, 4)
	addChoice((*user).advanceBackup, 0, 0, 3)
	addChoice((*user).dropOrErase, 0, 0, 0, 1)
	if generator.hasRetypes {
		addChoice(func(u *user) { u.changeSchema("retype", generator.generateRetype()) }, 3)
	}
	return h.runSteps(choices)
}

// revertRevert reverts one of the last reverts that the node holds.
func (u *user) revertRevert() {
	reverts := slices.DeleteFunc(u.listKnownRequests(), func(request *intent.Request) bool { return !request.IsRevert() })
	if len(reverts) > 0 && u.revertRequests(chooseItem(u.random, reverts[max(0, len(reverts)-2):]...)) {
		u.paths["revert of a revert"]++
	}
}

func (u *user) revertSeveralCommits() {
	known := u.listKnownRequests()
	known = known[max(0, len(known)-chooseItem(u.random, 3, 6)):]
	if first, second := chooseItem(u.random, known...), chooseItem(u.random, known...); u.findCommit(first) != u.findCommit(second) && u.revertRequests(first, second) {
		u.paths["revert of several commits"]++
	}
}

// advanceBackup takes a backup, or restores it with the branch that it holds.
func (u *user) advanceBackup() {
	if u.node.backup == nil {
		u.backupBranchWork = slices.Clone(u.branchWork)
		u.node.advanceBackup()
		return
	}
	u.closeSession()
	u.node.advanceBackup()
	u.branchWork = u.backupBranchWork
	u.openSession()
	u.checkNode()
}
