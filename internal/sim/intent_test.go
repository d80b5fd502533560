package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/causal"
	"meshdb/internal/conflict"
	"meshdb/internal/history"
	"meshdb/internal/sim/intent"
	"meshdb/internal/sqlengine"
	"meshdb/internal/store/storetest"
)

const intentStepCount = 50

// engineMutex makes histories run one at a time, because creating an engine writes global variables of go-mysql-server.
var engineMutex sync.Mutex

// TestIntentHistories checks random SQL, resolutions, reverts, branch work, drops and erasures against package intent.
func TestIntentHistories(t *testing.T) {
	t.Parallel()
	expectedPaths := []string{
		"revert", "branch merge", "branch refresh", "drop", "erasure", "update by choose", "update by keep", "update by delete", "delete by keep",
		"delete by restore", "foreign_key by restore", "foreign_key by delete", "unique by delete", "schema by keep", "schema by restore",
	}
	runSeeds(t, 20, expectedPaths, func(t testing.TB, seed uint64) PathCounts {
		engineMutex.Lock()
		t.Cleanup(engineMutex.Unlock)
		return runIntentHistory(t, seed)
	})
}

type intentHistory struct {
	*cluster
	statementGenerator
	oracle intent.Oracle
	users  []*user
	// commitIDs holds the commit of each request. For work on a branch that is its merge.
	commitIDs map[*intent.Request]causal.Dot
	requests  []*intent.Request
	// dosages holds each combination of drug and dose that a transaction left in a row.
	dosages map[[2]int]bool
}

// user works on one node and its branch.
type user struct {
	*intentHistory
	node    *node
	session *sqlengine.Session
	shown   *observation
	// branchWork holds the requests made on the branch, and is nil if there is no branch.
	branchWork []*intent.Request
}

func runIntentHistory(t testing.TB, seed uint64) PathCounts {
	h := &intentHistory{cluster: newEmptyCluster(t, seed), commitIDs: map[*intent.Request]causal.Dot{}, dosages: map[[2]int]bool{}}
	random := h.cluster.random
	h.statementGenerator.random = random
	for index := range 2 + seed%2 {
		h.addUser(h.addNode(fmt.Sprint("n", index), vfs.NewCrashableMem()))
	}
	choices := slices.Repeat([]func(*user){(*user).writeRows, (*user).writeRows, (*user).pullFromPeer}, 3)
	for _, choice := range []func(*user){(*user).resolveConflicts, (*user).resolveConflicts, (*user).revertCommit, (*user).advanceBranch} {
		choices = append(choices, slices.Repeat([]func(*user){choice}, chooseItem(random, 0, 2, 5))...)
	}
	choices = append(choices, []func(*user){(*user).collectGarbage, (*user).dropOrErase}[random.IntN(2):1+random.IntN(2)]...)
	for range intentStepCount {
		h.now += chooseItem(random, 0, time.Millisecond)
		chooseItem(random, choices...)(chooseItem(random, h.users...))
	}
	for _, other := range h.users[1:] {
		h.users[0].pull(other)
	}
	return h.paths
}

func (h *intentHistory) addUser(n *node) {
	if len(h.users) == 0 {
		n.ChangeSchema(intentSchema)
	} else {
		n.CatchUp(h.nodes[0].Node)
	}
	engine, err := sqlengine.New(sqlengine.Options{Store: n.Store, Accounts: storetest.UnsignedAccounts{Store: n.Store}, RootPassword: "unused", Branches: n.getBranches()})
	require.NoError(h.t, err)
	added := &user{intentHistory: h, node: n, shown: observeStore(h.t, n.Store)}
	added.session, err = engine.NewSession(sqlengine.RootAccount, "main")
	require.NoError(h.t, err)
	h.t.Cleanup(func() {
		added.session.Close()
		engine.Close()
	})
	if h.users = append(h.users, added); len(h.users) == 1 {
		for index, table := range []string{"patients", "patients", "visits", "visits"} {
			added.runWrite("INSERT "+h.generateRow(table, 1+index%2), "")
		}
	}
}

// runScript reports whether every statement succeeded. Random statements often break a constraint.
func (u *user) runScript(script string) bool {
	for statement := range strings.SplitSeq(script, ";") {
		if _, err := u.session.Execute(context.Background(), statement, sqlengine.RowHandler{}); err != nil {
			require.NotContains(u.t, err.Error(), "internal error", statement)
			u.runScript("ROLLBACK; USE main")
			return false
		}
	}
	return true
}

func (u *user) knowsRequest(request *intent.Request) bool {
	id, isCommitted := u.commitIDs[request]
	return isCommitted && u.node.GetGraph().Covers(id)
}

// checkNode compares the node with the reference and with the oracle.
func (u *user) checkNode() {
	u.node.checkState()
	if losses := u.oracle.Check(&u.shown.Observation, u.knowsRequest); len(losses) > 0 {
		u.t.Fatalf("node %s loses:\n%s\nIt shows %v\nwith the conflicts %v", u.node.label, strings.Join(losses, "\n"), u.shown.Cells, u.shown.Conflicts)
	}
	for _, dosage := range u.shown.dosages {
		require.True(u.t, u.dosages[dosage], "node %s shows the drug and dose %v, which nobody wrote together", u.node.label, dosage)
	}
}

// runRequest calls record if run makes a commit.
func (u *user) runRequest(path, description string, run func(), record func(step intent.Step, before *observation)) {
	before, held := u.shown, getCoverage(u.node.Store)
	run()
	made := getCoverage(u.node.Store).ListMissing(held)
	if len(made) == 0 {
		return
	}
	u.paths[path]++
	u.node.logStep("%s: %s", path, description)
	u.shown = observeStore(u.t, u.node.Store)
	step := intent.Step{Oracle: &u.oracle, Request: new(intent.Request), Before: &before.Observation, After: &u.shown.Observation, Knows: u.knowsRequest}
	u.commitIDs[step.Request], u.requests = causal.Dot{Epoch: made[0].Epoch, Sequence: made[0].Last}, append(u.requests, step.Request)
	record(step, before)
	step.RecordAny()
	u.checkNode()
}

func (u *user) writeRows() { u.runWrite(u.generateWrite()) }

func (u *user) runWrite(script, computedColumn string) {
	u.runRequest("write", script, func() { u.runScript(script) }, func(step intent.Step, _ *observation) {
		step.SwappedTable = getSwappedTable(script)
		step.RecordWrite(computedColumn)
		u.addDosages(u.shown)
	})
}

func (h *intentHistory) addDosages(written *observation) {
	for _, dosage := range written.dosages {
		h.dosages[dosage] = true
	}
}

// pullFromPeer often syncs both ways, so that two nodes can resolve one conflict.
func (u *user) pullFromPeer() {
	if peer := chooseItem(u.cluster.random, u.users...); peer != u {
		if u.pull(peer); u.drawChance(60) {
			peer.pull(u)
		}
	}
}

func (u *user) pull(peer *user) {
	u.node.pullAll(peer.node)
	u.shown = observeStore(u.t, u.node.Store)
	u.checkNode()
}

func (u *user) collectGarbage() { u.node.collectGarbage() }

func (u *user) dropOrErase() {
	table := chooseItem(u.cluster.random, "patients", "visits")
	if !u.shown.Columns[intent.Column{Table: table, Name: "note"}] {
		u.runRequest("erasure", table, func() { u.runScript("CALL mesh_erase_dropped('" + table + "')") },
			func(step intent.Step, _ *observation) { step.RecordErasure(table) })
		return
	}
	script := map[string]string{"patients": "ALTER TABLE patients DROP note", "visits": "DROP TABLE visits"}[table]
	u.runRequest("drop", script, func() { u.runScript(script) }, func(intent.Step, *observation) {})
}

// resolveConflicts resolves one conflict, or all of its kind.
func (u *user) resolveConflicts() {
	if len(u.shown.listed) == 0 {
		return
	}
	sample := chooseItem(u.cluster.random, u.shown.listed...)
	request := conflict.Request{Action: chooseItem(u.cluster.random, sample.Actions...)}
	if request.Action == conflict.ActionChoose {
		request.Version = chooseItem(u.cluster.random, u.decodeDetail(sample).Versions...).ID
	}
	var ids []string
	var resolved, decided []intent.Conflict
	isBulk := u.drawChance(20)
	for index, open := range u.shown.listed {
		if open.ID == sample.ID || isBulk && open.Kind == sample.Kind {
			ids, resolved = append(ids, open.ID), append(resolved, u.shown.Conflicts[index])
		}
	}
	// The user has listed every conflict, so deleting a row decides all of that row's.
	for _, open := range u.shown.Conflicts {
		if request.Action == conflict.ActionDelete && slices.ContainsFunc(resolved, func(other intent.Conflict) bool { return other.Table == open.Table && other.Key == open.Key }) {
			decided = append(decided, open)
		}
	}
	u.runRequest(sample.Kind+" by "+string(request.Action), fmt.Sprint(request.Version, resolved), func() {
		_, err := conflict.ResolveListed(context.Background(), u.node.Store, ids, request)
		u.node.isRefusal(err)
	}, func(step intent.Step, before *observation) {
		// The branch can hold the same deletion as the conflict, with nothing left to merge.
		step.Knows = func(other *intent.Request) bool { return u.knowsRequest(other) || slices.Contains(u.branchWork, other) }
		step.RecordResolution(slices.Concat(resolved, decided), listKeptRows(before, u.shown, sample.Kind))
	})
}

func (u *user) revertCommit() {
	known := slices.DeleteFunc(slices.Clone(u.requests), func(request *intent.Request) bool { return !u.knowsRequest(request) })
	id := u.commitIDs[chooseItem(u.cluster.random, known[max(0, len(known)-chooseItem(u.cluster.random, 1, 4, 12)):]...)]
	u.runRequest("revert", id.String(), func() {
		_, err := history.Revert(context.Background(), u.node.Store, []string{id.String()}, history.CommitOptions{})
		u.node.isRefusal(err)
	}, func(step intent.Step, _ *observation) {
		step.RecordRevert(slices.DeleteFunc(known, func(request *intent.Request) bool { return u.commitIDs[request] != id })...)
	})
}

func (u *user) advanceBranch() {
	switch choice := u.cluster.random.IntN(10); {
	case u.branchWork == nil:
		u.node.logStep("branch")
		require.True(u.t, u.runScript("CALL mesh_branch('"+branchName+"')"))
		u.branchWork = []*intent.Request{}
	case choice < 6:
		u.writeOnBranch()
	case choice < 7:
		if u.runScript("CALL mesh_branch_refresh('" + branchName + "')") {
			u.node.logStep("branch refresh")
			u.paths["branch refresh"]++
		}
	default:
		u.runRequest("branch merge", "", func() { u.runScript("CALL mesh_merge('" + branchName + "')") }, func(step intent.Step, _ *observation) {
			step.RecordMerge()
			for _, request := range u.listUnmergedWork() {
				u.commitIDs[request], u.requests = u.commitIDs[step.Request], append(u.requests, request)
			}
		})
	}
}

func (u *user) listUnmergedWork() []*intent.Request {
	return slices.DeleteFunc(slices.Clone(u.branchWork), func(request *intent.Request) bool { return !u.commitIDs[request].IsZero() })
}

func (u *user) writeOnBranch() {
	handle, err := u.node.getBranches().Acquire(branchName)
	require.NoError(u.t, err)
	defer handle.Release()
	before := observeStore(u.t, handle.GetStore())
	script, computedColumn := u.generateWrite()
	if !u.runScript("USE `main@" + branchName + "`;" + script + "; USE main") {
		return
	}
	after, request := observeStore(u.t, handle.GetStore()), new(intent.Request)
	if !slices.Equal(before.Cells, after.Cells) {
		u.node.logStep("on the branch: %s", script)
	}
	intent.Step{Oracle: &u.oracle, Request: request, Before: &before.Observation, After: &after.Observation, SwappedTable: getSwappedTable(script), Knows: func(other *intent.Request) bool {
		id, isCommitted := u.commitIDs[other]
		return slices.Contains(u.branchWork, other) || isCommitted && handle.GetStore().GetGraph().Covers(id)
	}}.RecordWrite(computedColumn)
	u.branchWork = append(u.branchWork, request)
	u.addDosages(after)
}

// In these histories a resolution or an erasure reaches a hidden row through the conflict of its previous key.
func TestIntentHistoriesWithSuppressedRows(t *testing.T) {
	for _, seed := range []uint64{1044, 1576, 5449, 5479} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runIntentHistory(t, seed) })
	}
}
