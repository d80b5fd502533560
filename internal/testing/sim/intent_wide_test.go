package sim

import (
	"fmt"
	"slices"
	"testing"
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
		return runWideIntentHistory(t, seed)
	})
}

// TestWideIntentRegressions replays histories that showed a bug.
func TestWideIntentRegressions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{
		13202, 14263, 14839, 15638, 22596, 31715, 32905, 33203, 33621, 37139, 37375, 37502, 38678, 40789, 43313, 44886, 45478, 46683, 52947, 53714,
		72465, 40259, 53476, 72215, 36791, 50817, 53277, 60799, 70519, 7000019,
	} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runWideIntentHistory(t, seed) })
	}
}

func runWideIntentHistory(t testing.TB, seed uint64) PathCounts {
	h := newIntentHistory(t, seed)
	generator := newWideGenerator(h.random)
	h.paths["reference to "+generator.parentColumns]++
	return h.runWorkload(generator)
}

// revertRevert reverts one of the last reverts that the node holds.
func (u *user) revertRevert() {
	reverts := slices.DeleteFunc(u.listKnownRequests(), func(id eventID) bool { return u.events[id].Kind != eventRevert })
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
		u.backup = u.listDisk()
		u.node.advanceBackup()
		return
	}
	u.closeSession()
	u.node.advanceBackup()
	u.branchWork = u.backup.BranchWork
	u.openSession()
	u.checkNode()
}
