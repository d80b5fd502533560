package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/testing/sim/reference"
	"meshdb/internal/testing/sim/workload"
)

// TestPolicyHistories is TestHistories with columns that have the policies sum and latest.
func TestPolicyHistories(t *testing.T) {
	t.Parallel()
	runSeeds(t, 30, []string{"exact revert", "branch merge", "resolution of update by keep"}, func(t testing.TB, seed uint64) PathCounts {
		return runWorkload(t, seed, workload.Policies).Paths
	})
}

// TestSumHistories requires, after each step, that a cell with the policy sum is in an update conflict, or shows the sum of the
// acknowledged differences that are not reverted. The expectation comes from the requests, and reads no version.
func TestSumHistories(t *testing.T) {
	t.Parallel()
	expectedPaths := []string{
		"exact total", "restored disk", "cloned disk", "state sync into a node with data", "branch merge", "branch refresh", "key update", "restore", "keep",
		"revert of a write", "revert of a revert", "revert of a merge",
	}
	runSeeds(t, 30, expectedPaths, runSumHistory)
}

// TestSumRevertHistories is TestSumHistories with mostly reverts, deletions and merges, so that they form chains on few differences.
func TestSumRevertHistories(t *testing.T) {
	t.Parallel()
	runSeeds(t, 30, []string{"exact total", "restore", "revert of a revert", "revert of a merge"}, runSumRevertHistory)
}

// TestSumRevertRegressions replays histories of TestSumRevertHistories that have failed.
func TestSumRevertRegressions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4, 20, 30, 35, 49, 50, 77, 79, 82, 92, 192, 206, 245, 276, 924, 2008} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSumRevertHistory(t, seed) })
	}
}

// TestOpenSumHistoryStillFails replays the history of journal/bugs/open-restore-omits-state-of-sum-revert.md, which is expected to fail.
func TestOpenSumHistoryStillFails(t *testing.T) {
	t.Parallel()
	recorder := &failureRecorder{TB: t}
	recorder.runWithCleanups(func() { runSumRevertHistory(recorder, 3281) })
	require.Contains(t, recorder.output.String(), "the total of item", "seed 3281 does not fail checkTotals; if its bug is fixed, make it a regression seed")
}

// TestSumRegressions replays histories of TestSumHistories that have failed.
func TestSumRegressions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{485, 620, 684, 1061, 1124, 1356, 1436, 1457, 1461, 2323, 2676, 2728, 2872, 2977, 20381, 13000497, 32000025} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSumHistory(t, seed) })
	}
}

// TestOpenPolicyHistoriesStillFail replays the histories of journal/bugs/open-reverted-difference-keeps-delete-conflict.md, which are expected to fail.
func TestOpenPolicyHistoriesStillFail(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5327, 5647} {
		recorder := &failureRecorder{TB: t}
		recorder.runWithCleanups(func() { runWorkload(recorder, seed, workload.Policies) })
		require.Contains(t, recorder.output.String(), "after revert", "seed %d does not fail checkExactRevert; if its bug is fixed, make it a regression seed", seed)
	}
}

// TestPolicyRegressions replays histories of TestPolicyHistories that have failed.
func TestPolicyRegressions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{95, 326, 1067, 2044, 2351, 2654, 3094, 3354, 3472, 3796, 40067, 7000024, 7000048, 7000094} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runWorkload(t, seed, workload.Policies) })
	}
}

func runSumHistory(t testing.TB, seed uint64) PathCounts {
	return runSumSteps(t, seed, 2, (*sumHistory).drawSteps)
}

func runSumRevertHistory(t testing.TB, seed uint64) PathCounts {
	return runSumSteps(t, seed, 1, (*sumHistory).drawRevertSteps)
}

func runSumSteps(t testing.TB, seed uint64, itemCount int64, drawSteps func(*sumHistory) []func(*node)) PathCounts {
	h := &sumHistory{cluster: newEmptyCluster(t, seed), effects: map[causal.Dot]ledger{}}
	for index := range 2 {
		h.addNode(fmt.Sprint("n", index), vfs.NewCrashableMem())
	}
	h.nodes[0].ChangeSchema("CREATE TABLE stock (id INT PRIMARY KEY, item INT, amount BIGINT COMMENT 'mesh:merge=sum', KEY (amount))")
	h.nodes[0].checkState()
	for item := range itemCount {
		h.writeRow(&h.nodes[0].replica, func(transaction *store.Transaction, table *schema.Table) error {
			return transaction.Put(table, []value.Value{value.FromInteger(item), value.FromInteger(item), value.FromInteger(initialAmount)})
		})
	}
	syncNodes(h.nodes)
	h.setupCommitCount = len(h.commits)
	steps := drawSteps(h)
	for range stepCount {
		n := chooseItem(h.random, h.nodes...)
		chooseItem(h.random, steps...)(n)
		h.checkTotals(&n.replica)
	}
	syncNodes(h.nodes)
	h.checkTotals(&h.nodes[0].replica)
	verifyStore(t, h.nodes[0].Store)
	return h.paths
}

const initialAmount, itemPosition, amountPosition = 1000, 1, 2

// difference is one acknowledged update.
type difference struct{ item, amount int64 }

// cancellation is the state of the revert of some differences: the number of times that they were reverted or put back.
type cancellation struct {
	name        string
	differences []difference
	count       int
}

// ledger is what requests have done.
type ledger struct {
	differences   map[difference]bool
	cancellations map[string]cancellation
	// toggled lists, in the ledger of one commit, the cancellations that its revert advances, each with its count afterwards.
	toggled []cancellation
}

func newLedger(parts ...ledger) ledger {
	united := ledger{differences: map[difference]bool{}, cancellations: map[string]cancellation{}}
	for _, part := range parts {
		maps.Copy(united.differences, part.differences)
		for name, state := range part.cancellations {
			if state.count > united.cancellations[name].count {
				united.cancellations[name] = state
			}
		}
	}
	return united
}

// recordToggles returns l, the ledger of a commit, with what it changes in before. A difference that the commit both adds and cancels is no change.
func (l ledger) recordToggles(before ledger) ledger {
	added := map[int64][]difference{}
	for _, update := range slices.SortedFunc(maps.Keys(l.differences), func(a, b difference) int { return int(a.amount - b.amount) }) {
		if !before.differences[update] {
			added[update.item] = append(added[update.item], update)
		}
	}
	cancelled := map[difference]bool{}
	for name, state := range l.cancellations {
		if count := before.cancellations[name].count; state.count <= count || state.count%2 == count%2 {
			continue
		}
		if slices.ContainsFunc(state.differences, func(update difference) bool { return !slices.Contains(added[update.item], update) }) {
			l.toggled = append(l.toggled, state)
			continue
		}
		for _, update := range state.differences {
			cancelled[update] = true
		}
	}
	for _, differences := range added {
		name := fmt.Sprint(differences)
		if remaining := slices.DeleteFunc(differences, func(update difference) bool { return cancelled[update] }); len(remaining) > 0 {
			l.toggled = append(l.toggled, cancellation{name: name, differences: remaining})
		}
	}
	return l
}

func (l ledger) computeTotal(item int64) int64 {
	counted, total := maps.Clone(l.differences), int64(initialAmount)
	for _, state := range l.cancellations {
		maps.DeleteFunc(counted, func(update difference, _ bool) bool {
			return state.count%2 == 1 && slices.Contains(state.differences, update)
		})
	}
	for update := range counted {
		if update.item == item {
			total += update.amount
		}
	}
	return total
}

type sumHistory struct {
	*cluster
	effects          map[causal.Dot]ledger
	setupCommitCount int
}

func (h *sumHistory) getLedger(held causal.Coverage) ledger {
	var parts []ledger
	for dot, effect := range h.effects {
		if held.Covers(dot) {
			parts = append(parts, effect)
		}
	}
	return newLedger(parts...)
}

func (h *sumHistory) checkTotals(r *replica) {
	state, expected := r.getCurrentState(), h.getLedger(r.durable) // checkState has compared the state with the store
	for key, values := range state.Rows {
		column := state.Catalog.Tables[key.Table].Columns[amountPosition]
		if state.Conflicts[reference.Conflict{Kind: reference.KindUpdate, Row: state.Holders[key][0], Subject: uint64(column.ID)}] {
			h.paths["total in a conflict"]++
			continue
		}
		h.paths["exact total"]++
		total, _ := column.Type.Coerce(value.FromInteger(expected.computeTotal(values[itemPosition].GetInteger())))
		require.Equal(h.t, total.String(), values[amountPosition].String(), "the total of item %s on %s, after %v", values[itemPosition], r.label, expected)
	}
}

// newReplicaStep returns a step that runs on the node with a chance of nodePercent, and otherwise on its branch.
func (h *sumHistory) newReplicaStep(nodePercent int, step func(*replica)) func(*node) {
	return func(n *node) {
		if n.branch.durable == nil || h.drawChance(nodePercent) {
			step(&n.replica)
			return
		}
		n.runOnBranch(func(opened *replica) {
			step(opened)
			h.checkTotals(opened)
		})
	}
}

func (h *sumHistory) drawRevertSteps() (steps []func(*node)) {
	secondNodePercent := chooseItem(h.random, 0, 20, 50)
	for _, candidate := range []action{
		{3, h.newReplicaStep(25, h.updateAmount)}, {8, h.newReplicaStep(50, h.revertCommits)}, {chooseItem(h.random, 0, 2, 3), h.newReplicaStep(40, h.deleteRow)},
		{1, h.newReplicaStep(60, h.resolveDeletion)}, {4, h.advanceBranch}, {1, func(*node) { syncNodes(h.nodes) }},
	} {
		steps = append(steps, slices.Repeat([]func(*node){func(*node) {
			n := h.nodes[0]
			if h.drawChance(secondNodePercent) {
				n = h.nodes[1]
			}
			candidate.run(n)
			h.checkTotals(&n.replica)
		}}, candidate.weight)...)
	}
	return steps
}

func (h *sumHistory) drawSteps() []func(*node) {
	onReplica := func(step func(*replica)) func(*node) { return h.newReplicaStep(60, step) }
	steps := slices.Repeat([]func(*node){onReplica(h.updateAmount), func(n *node) { n.pullAll(chooseItem(h.random, h.nodes...)) }}, 12)
	for _, candidate := range []action{
		{8, onReplica(h.revertCommits)}, {6, onReplica(h.resolveDeletion)}, {1, onReplica(h.deleteRow)}, {1, onReplica(h.updateKey)}, {6, h.advanceBranch},
		{4, (*node).restart}, {2, (*node).advanceBackup}, {1, (*node).cloneDisk}, {1, (*node).collectGarbage}, {1, h.updateInManyEpochs},
		{1, func(n *node) {
			_, err := n.TryChangeSchema("ALTER TABLE stock MODIFY amount " + chooseItem(h.random, "BIGINT", "DECIMAL(30,2)") + " COMMENT 'mesh:merge=sum'")
			require.NoError(h.t, err)
			n.checkState()
		}},
	} {
		steps = append(steps, slices.Repeat([]func(*node){candidate.run}, candidate.weight*chooseItem(h.random, 0, 1, 1, 2))...)
	}
	return steps
}

func (h *sumHistory) writeRow(r *replica, write func(*store.Transaction, *schema.Table) error) causal.Dot {
	transaction := r.Begin()
	require.NoError(h.t, write(transaction, transaction.GetCatalog().Databases[0].Tables[0]))
	result, err := transaction.Commit(context.Background(), store.CommitOptions{AllowedConflicts: store.AllConstraintConflicts})
	require.NoError(h.t, err)
	r.checkState()
	return result.Commit
}

// editRow makes no commit if the replica shows no row.
func (h *sumHistory) editRow(r *replica, edit func(_ *store.Transaction, _ *schema.Table, key []byte, values []value.Value) error) causal.Dot {
	rows := r.getCurrentState().Rows
	if len(rows) == 0 {
		return causal.Dot{}
	}
	id := chooseItem(h.random, slices.SortedFunc(maps.Keys(rows), reference.CompareRowIDs)...)
	return h.writeRow(r, func(transaction *store.Transaction, table *schema.Table) error {
		return edit(transaction, table, []byte(id.Key), slices.Clone(rows[id]))
	})
}

func (h *sumHistory) updateAmount(r *replica) {
	update := difference{amount: h.random.Int64N(1<<40) - 1<<39}
	dot := h.editRow(r, func(transaction *store.Transaction, table *schema.Table, _ []byte, values []value.Value) error {
		seen, _ := values[amountPosition].ToAmount()
		added, _ := value.FromInteger(update.amount).ToAmount()
		update.item = values[itemPosition].GetInteger()
		values[amountPosition], _ = table.Columns[amountPosition].Type.Coerce(seen.Add(added).Encode())
		r.logStep("update %v", update)
		return transaction.Put(table, values)
	})
	if !dot.IsZero() {
		h.effects[dot] = ledger{differences: map[difference]bool{update: true}}.recordToggles(ledger{})
	}
}

// updateInManyEpochs makes a chain fold its oldest terms.
func (h *sumHistory) updateInManyEpochs(n *node) {
	isOnBranch := n.branch.durable != nil && h.drawChance(50)
	for range chooseItem(h.random, 0, 0, 4, 20) {
		if n.restart(); isOnBranch {
			n.runOnBranch(h.updateAmount)
		} else {
			h.updateAmount(&n.replica)
		}
	}
}

func (h *sumHistory) deleteRow(r *replica) {
	h.editRow(r, func(transaction *store.Transaction, table *schema.Table, key []byte, _ []value.Value) error {
		return transaction.Delete(table, key)
	})
}

func (h *sumHistory) updateKey(r *replica) {
	h.editRow(r, func(transaction *store.Transaction, table *schema.Table, key []byte, values []value.Value) error {
		h.paths["key update"]++
		values[0] = value.FromInteger(int64(len(h.commits)))
		return transaction.Move(table, key, values)
	})
}

func (h *sumHistory) revertCommits(r *replica) {
	candidates := r.selectCommits(r.durable)[h.setupCommitCount:]
	candidates = candidates[max(0, len(candidates)-chooseItem(h.random, 2, 6, 30)):]
	indexes := h.random.Perm(len(candidates))[:min(len(candidates), chooseItem(h.random, 1, 1, 1, 2))]
	before, effect := h.getLedger(r.durable), newLedger()
	var ids []string
	for _, index := range slices.SortedFunc(slices.Values(indexes), func(left, right int) int { // as history.Revert does
		return cmp.Or(cmp.Compare(candidates[right].Clock, candidates[left].Clock), candidates[right].Dot.Compare(candidates[left].Dot))
	}) {
		ids = append(ids, candidates[index].Dot.String())
		for _, target := range slices.Backward(h.effects[candidates[index].Dot].toggled) {
			name := target.name
			if count := newLedger(before, effect).cancellations[name].count; count%2 == target.count%2 {
				effect.cancellations[name] = cancellation{name, target.differences, count + 1}
			}
		}
	}
	if len(ids) == 0 {
		return
	}
	result, err := history.Revert(context.Background(), r.Store, ids, history.CommitOptions{})
	r.logStep("revert of %v: %v", ids, err)
	if r.checkState(); !r.isRefusal(err) && !result.Commit.IsZero() {
		h.paths["revert of a "+candidates[indexes[0]].Kind.String()]++
		h.effects[result.Commit] = effect.recordToggles(before)
	}
}

func (h *sumHistory) resolveDeletion(r *replica) {
	for _, open := range r.listConflicts() {
		if action := chooseItem(h.random, conflict.ActionRestore, conflict.ActionRestore, conflict.ActionKeep); open.Kind == "delete" {
			_, err := conflict.Resolve(context.Background(), r.Store, open.ID, conflict.Request{Action: action})
			r.logStep("%s of %s: %v", action, open.Key, err)
			if r.checkState(); !r.isRefusal(err) {
				h.paths[string(action)]++
			}
		}
	}
}

// advanceBranch gives a merge, or the commit in which a refresh carries the unmerged work, all that the branch knows.
func (h *sumHistory) advanceBranch(n *node) {
	commitCount, work, before := len(h.commits), h.getLedger(n.branch.durable), h.getLedger(n.durable)
	switch {
	case n.branch.durable == nil:
		if _, err := n.getBranches().Create(context.Background(), branchName); !n.isRefusal(err) {
			n.branch = branchModel{durable: n.durable, merged: n.durable}
		}
	case h.drawChance(70):
		n.mergeBranch()
	default:
		n.refreshBranch()
	}
	for _, made := range h.commits[commitCount:] {
		h.effects[made.Dot] = work.recordToggles(before)
	}
}
