package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/model/causal"
	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/testing/sim/intent"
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
	workload intentWorkload
	oracle   intent.Oracle
	users    []*user
	// commitIDs holds the commit of each request. For work on a branch that is its merge, which a restored backup can repeat.
	commitIDs map[*intent.Request][]causal.Dot
	requests  []*intent.Request
	// dosages holds each combination of drug and dose that a transaction left in a row.
	dosages map[[2]int]bool
}

// user works on one node and its branch.
type user struct {
	*intentHistory
	node    *node
	engine  *engine.Engine
	session *engine.Session
	shown   *observation
	// branchWork holds the requests made on the branch, and is nil if there is no branch.
	branchWork, backupBranchWork []*intent.Request
	// lastCommit is the last that the user made, and beforeLastCommit what the node showed before it.
	lastCommit       causal.Dot
	beforeLastCommit *observation
}

func newIntentHistory(t testing.TB, seed uint64) *intentHistory {
	return &intentHistory{cluster: newEmptyCluster(t, seed), commitIDs: map[*intent.Request][]causal.Dot{}, dosages: map[[2]int]bool{}}
}

func runIntentHistory(t testing.TB, seed uint64) PathCounts {
	h := newIntentHistory(t, seed)
	random := h.random
	h.addUsers(&statementGenerator{random: random}, 2+int(seed%2))
	choices := slices.Repeat([]func(*user){(*user).writeRows, (*user).writeRows, (*user).pullFromPeer}, 3)
	for _, choice := range []func(*user){(*user).resolveConflicts, (*user).resolveConflicts, (*user).revertCommit, (*user).advanceBranch} {
		choices = append(choices, slices.Repeat([]func(*user){choice}, chooseItem(random, 0, 2, 5))...)
	}
	choices = append(choices, []func(*user){(*user).collectGarbage, (*user).dropOrErase}[random.IntN(2):1+random.IntN(2)]...)
	return h.runSteps(choices)
}

func (h *intentHistory) runSteps(choices []func(*user)) PathCounts {
	for range intentStepCount {
		h.now += chooseItem(h.random, 0, time.Millisecond)
		chooseItem(h.random, choices...)(chooseItem(h.random, h.users...))
	}
	for _, other := range h.users[1:] {
		h.users[0].pull(other)
	}
	return h.paths
}

func (h *intentHistory) addUsers(workload intentWorkload, count int) {
	h.workload = workload
	for index := range count {
		h.addUser(h.addNode(fmt.Sprint("n", index), vfs.NewCrashableMem()))
	}
}

func (h *intentHistory) addUser(n *node) {
	if len(h.users) == 0 {
		n.ChangeSchema(h.workload.getSchema())
	} else {
		n.CatchUp(h.nodes[0].Node)
	}
	added := &user{intentHistory: h, node: n}
	added.openSession()
	h.t.Cleanup(added.closeSession)
	h.users = append(h.users, added)
	for index := 0; len(h.users) == 1; index++ {
		row := h.workload.generateInitialRow(index)
		if row == "" {
			break
		}
		added.runWrite("INSERT "+row, "")
	}
}

func (u *user) openSession() {
	var err error
	source := u.node.Store
	u.engine, err = engine.New(engine.Options{Store: source, Accounts: storetest.UnsignedAccounts{Store: source}, RootPassword: "unused", Branches: u.node.getBranches()})
	require.NoError(u.t, err)
	u.shown = u.observeStore(source)
	u.session, err = u.engine.NewSession(engine.RootAccount, "main")
	require.NoError(u.t, err)
}

func (u *user) closeSession() {
	if u.session != nil {
		u.session.Close()
		u.engine.Close()
		u.session = nil
	}
}

// runScript reports whether every statement succeeded. Random statements often break a constraint.
func (u *user) runScript(script string) bool {
	for statement := range strings.SplitSeq(script, ";") {
		if _, err := u.session.Execute(context.Background(), statement, engine.RowHandler{}); err != nil {
			require.NotContains(u.t, err.Error(), "internal error", statement)
			u.runScript("ROLLBACK; USE main")
			return false
		}
	}
	return true
}

// findCommit returns the last commit of request that the node holds, or the zero Dot.
func (u *user) findCommit(request *intent.Request) causal.Dot {
	for _, id := range slices.Backward(u.commitIDs[request]) {
		if u.node.GetGraph().Covers(id) {
			return id
		}
	}
	return causal.Dot{}
}

func (u *user) knowsRequest(request *intent.Request) bool { return !u.findCommit(request).IsZero() }

func (u *user) listKnownRequests() []*intent.Request {
	return slices.DeleteFunc(slices.Clone(u.requests), func(request *intent.Request) bool { return !u.knowsRequest(request) })
}

func (u *user) requireNoLoss(losses []string) {
	if len(losses) > 0 {
		u.t.Fatalf("node %s loses:\n%s\nIt shows:\n%s", u.node.label, strings.Join(losses, "\n"), strings.Join(describeOutcome(u.shown), "\n"))
	}
}

// checkNode compares the node with the reference and with the oracle.
func (u *user) checkNode() {
	u.node.checkState()
	u.requireNoLoss(u.oracle.Check(&u.shown.Observation, u.knowsRequest))
	for _, dosage := range u.shown.dosages {
		require.True(u.t, u.dosages[dosage], "node %s shows the drug and dose %v, which nobody wrote together", u.node.label, dosage)
	}
}

// runRequest calls record, and returns true, if run makes a commit.
func (u *user) runRequest(path, description string, run func(), record func(step intent.Step, before *observation)) bool {
	before, held := u.shown, getCoverage(u.node.Store)
	run()
	made := getCoverage(u.node.Store).ListMissing(held)
	if len(made) == 0 {
		return false
	}
	u.paths[path]++
	u.node.logStep("%s: %s", path, description)
	u.shown = u.observeStore(u.node.Store)
	step := intent.Step{Oracle: &u.oracle, Request: new(intent.Request), Before: &before.Observation, After: &u.shown.Observation, Knows: u.knowsRequest}
	u.lastCommit, u.beforeLastCommit = causal.Dot{Epoch: made[0].Epoch, Sequence: made[0].Last}, before
	u.commitIDs[step.Request], u.requests = []causal.Dot{u.lastCommit}, append(u.requests, step.Request)
	record(step, before)
	step.RecordAny()
	u.checkNode()
	return true
}

func (u *user) writeRows() { u.runWrite(u.workload.generateWrite()) }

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
	if peer := chooseItem(u.random, u.users...); peer != u {
		if u.pull(peer); u.drawChance(60) {
			peer.pull(u)
		}
	}
}

func (u *user) pull(peer *user) {
	u.node.pullAll(peer.node)
	u.shown = u.observeStore(u.node.Store)
	u.checkNode()
}

func (u *user) collectGarbage() { u.node.collectGarbage() }

func (u *user) dropOrErase() {
	table := chooseItem(u.random, "patients", u.workload.getLeafTable())
	if !u.shown.Columns[intent.Column{Table: table, Name: "note"}] {
		u.runRequest("erasure", table, func() { u.runScript("CALL mesh_erase_dropped('" + table + "')") },
			func(step intent.Step, _ *observation) { step.RecordErasure(table) })
		return
	}
	u.changeSchema("drop", cmp.Or(map[string]string{"patients": "ALTER TABLE patients DROP note"}[table], "DROP TABLE "+table))
}

func (u *user) changeSchema(path, script string) {
	u.runRequest(path, script, func() { u.runScript(script) }, func(intent.Step, *observation) {})
}

// resolveConflicts resolves one conflict, or all of its kind.
func (u *user) resolveConflicts() {
	if len(u.shown.listed) == 0 {
		return
	}
	sample := chooseItem(u.random, u.shown.listed...)
	request := conflict.Request{Action: chooseItem(u.random, sample.Actions...)}
	if request.Action == conflict.ActionChoose {
		request.Version = chooseItem(u.random, u.decodeDetail(sample).Versions...).ID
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
		u.runAgainstFullHistory(func(target *store.Store) error {
			_, err := conflict.ResolveListed(context.Background(), target, ids, request)
			return err
		})
	}, func(step intent.Step, before *observation) {
		// The branch can hold the same deletion as the conflict, with nothing left to merge.
		step.Knows = func(other *intent.Request) bool { return u.knowsRequest(other) || slices.Contains(u.branchWork, other) }
		step.RecordResolution(slices.Concat(resolved, decided), listKeptRows(before, u.shown, sample.Kind))
	})
}

func (u *user) revertCommit() {
	known := u.listKnownRequests()
	u.revertRequests(chooseItem(u.random, known[max(0, len(known)-chooseItem(u.random, 1, 4, 12)):]...))
}

// revertRequests reverts the commits of requests, and reports whether that made a commit.
func (u *user) revertRequests(requests ...*intent.Request) bool {
	var ids []string
	var targets []*intent.Request
	for _, request := range requests {
		id := u.findCommit(request)
		ids = append(ids, id.String())
		targets = append(targets, slices.DeleteFunc(slices.Clone(u.requests), func(other *intent.Request) bool { return !slices.Contains(u.commitIDs[other], id) })...)
	}
	view := u.node.AcquireView()
	isImmediate, expected := slices.Equal(ids, []string{u.lastCommit.String()}) && slices.Equal(view.GetHeads(), []causal.Dot{u.lastCommit}), u.beforeLastCommit
	view.Release()
	isCommitted := u.runRequest("revert", strings.Join(ids, ", "), func() {
		u.runAgainstFullHistory(func(target *store.Store) error {
			_, err := history.Revert(context.Background(), target, ids, history.CommitOptions{})
			return err
		})
	}, func(step intent.Step, _ *observation) { step.RecordRevert(targets...) })
	if isCommitted && isImmediate {
		u.paths["immediate revert"]++
		u.requireNoLoss(intent.CheckUndo(&expected.Observation, &u.shown.Observation))
	}
	return isCommitted
}

func (u *user) advanceBranch() {
	switch choice := u.random.IntN(10); {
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
			for _, request := range slices.DeleteFunc(slices.Clone(u.branchWork), u.knowsRequest) {
				if u.commitIDs[request] = append(u.commitIDs[request], u.lastCommit); len(u.commitIDs[request]) == 1 {
					u.requests = append(u.requests, request)
				}
			}
		})
	}
}

func (u *user) writeOnBranch() {
	handle, err := u.node.getBranches().Acquire(branchName)
	require.NoError(u.t, err)
	defer handle.Release()
	before := u.observeStore(handle.GetStore())
	script, computedColumn := u.workload.generateWrite()
	if !u.runScript("USE `main@" + branchName + "`;" + script + "; USE main") {
		return
	}
	after, request := u.observeStore(handle.GetStore()), &intent.Request{IsOnBranch: true}
	if !slices.Equal(describeOutcome(before), describeOutcome(after)) {
		u.node.logStep("on the branch: %s", script)
	}
	intent.Step{Oracle: &u.oracle, Request: request, Before: &before.Observation, After: &after.Observation, SwappedTable: getSwappedTable(script), Knows: func(other *intent.Request) bool {
		return slices.Contains(u.branchWork, other) || slices.ContainsFunc(u.commitIDs[other], handle.GetStore().GetGraph().Covers)
	}}.RecordWrite(computedColumn)
	u.branchWork = append(u.branchWork, request)
	u.addDosages(after)
	if strings.Contains(script, "DELETE FROM patients") && len(after.References) < len(before.References) {
		u.paths["cascade on a branch"]++
	}
}

// In these histories a resolution or an erasure reaches a hidden row through the conflict of its previous key.
func TestIntentHistoriesWithSuppressedRows(t *testing.T) {
	for _, seed := range []uint64{1044, 1576, 5449, 5479} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runIntentHistory(t, seed) })
	}
}
