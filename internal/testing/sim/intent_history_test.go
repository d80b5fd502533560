package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/testing/sim/intent"
)

const intentStepCount = 50

// intentHistory is a cluster whose users work through SQL and requests, under the intent oracle.
type intentHistory struct {
	*cluster
	seed     uint64
	workload intentWorkload
	oracle   intent.Oracle
	users    []*user
	events   []*event
	// requests lists the events that have a commit, in the order of their first.
	requests []eventID
	// dosages holds each combination of drug and dose that a transaction left in a row.
	dosages map[[2]int]bool
	// stepIndexes lists the steps that a surveyed history has run.
	stepIndexes []int
	// ignoresLosses lets the history go on after a finding of the oracle.
	ignoresLosses bool
}

func newIntentHistory(t testing.TB, seed uint64) *intentHistory {
	return &intentHistory{cluster: newEmptyCluster(t, seed), seed: seed, dosages: map[[2]int]bool{}}
}

// runWorkload runs a whole history, in which the reference checks each state too.
func (h *intentHistory) runWorkload(workload intentWorkload) PathCounts {
	h.addUsers(workload)
	steps := workload.drawSteps()
	for range intentStepCount {
		h.now += chooseItem(h.random, 0, time.Millisecond)
		chooseItem(h.random, steps...)(chooseItem(h.random, h.users...))
	}
	h.requireConvergence()
	return h.paths
}

// addUsers starts two or three nodes with the schema and initial rows of workload.
func (h *intentHistory) addUsers(workload intentWorkload) {
	h.workload, h.trace = workload, append(h.trace, workload.getSchema())
	if generator, hasPolicies := workload.(policyWorkload); hasPolicies {
		h.oracle.Policies = generator.listPolicies()
	}
	first := h.addNode("n0", vfs.NewCrashableMem())
	if _, isAhead := workload.(futureClockWorkload); isAhead {
		first.clockOffset = 365 * 24 * time.Hour
	}
	first.ChangeSchema(workload.getSchema())
	first.clockOffset = 0
	author := h.addUser(first)
	for index := 0; ; index++ {
		row := workload.generateInitialRow(index)
		if row == "" {
			break
		}
		author.runWrite("INSERT "+row, "")
	}
	for index := range 1 + h.seed%2 {
		added := h.addNode(fmt.Sprint("n", index+1), vfs.NewCrashableMem())
		added.CatchUp(first.Node)
		h.addUser(added)
	}
}

func (h *intentHistory) addUser(n *node) *user {
	added := &user{intentHistory: h, node: n}
	h.t.Cleanup(added.closeSession)
	added.openSession()
	h.users = append(h.users, added)
	return added
}

// requireConvergence syncs all nodes, and requires that they verify and show the same.
func (h *intentHistory) requireConvergence() {
	first := h.users[0]
	for _, other := range h.users[1:] {
		first.pull(other)
	}
	for _, other := range h.users[1:] {
		other.pull(first)
		storetest.RequireConverged(first.node.Node, other.node.Node)
		require.Equal(h.t, first.shown.Tables, other.shown.Tables, "the tables of n0 and %s differ", other.node.label)
		require.Equal(h.t, first.shown.describeConflicts(), other.shown.describeConflicts(), "the conflicts of n0 and %s differ", other.node.label)
	}
	h.requireEqualPreviews()
}

// requireEqualPreviews requires that the nodes with all history, which arrived in different orders, preview the revert of the last commits equally.
func (h *intentHistory) requireEqualPreviews() {
	const previewedCount = 3
	known, users := h.users[0].listKnownRequests(), slices.DeleteFunc(slices.Clone(h.users), (*user).hasPrunedCommits)
	for _, request := range known[max(0, len(known)-previewedCount):] {
		id, outcomes := h.users[0].findCommit(request).String(), map[string]string{}
		for _, u := range users {
			result, err := history.Revert(context.Background(), u.node.Store, []string{id}, history.CommitOptions{DryRun: true})
			outcomes[fmt.Sprintf("%s, refused: %t", history.EncodeJSON(result.Preview), u.node.isRefusal(err))] = u.node.label
		}
		require.LessOrEqual(h.t, len(outcomes), 1, "the previews of the revert of request %d differ: %v", request, outcomes)
	}
}

// describeConflicts returns a sorted line for each conflict.
func (l *listing) describeConflicts() (lines []string) {
	for _, open := range l.Conflicts {
		lines = append(lines, fmt.Sprintf("%s conflict of %s %s: %s", open.Kind, open.Table, open.Key, open.Detail))
	}
	slices.Sort(lines)
	return lines
}

// describeListing returns a line for each table and conflict.
func (h *intentHistory) describeListing(listed *listing) (text string) {
	for _, table := range listed.Tables {
		text += fmt.Sprintf("  %s %v: %q\n", table.Name, table.Columns, table.Rows)
	}
	for index := range listed.Conflicts {
		text += "  " + h.describeConflict(listed.Conflicts[index]) + "\n"
	}
	return strings.NewReplacer(`""`, "NULL", `"`, "").Replace(text)
}

func (h *intentHistory) describeConflict(open listedConflict) string {
	var versions []string
	for _, version := range open.decodeDetail(h.t).Versions {
		versions = append(versions, fmt.Sprintf("%s=%s", version.Column, version.Value))
	}
	return fmt.Sprintf("%s conflict of %s %s %v", open.Kind, open.Table, open.Key, versions)
}
