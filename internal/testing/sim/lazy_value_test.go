package sim

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/testing/sim/reference"
	"meshdb/internal/testing/sim/workload"
)

// TestLazyValueHistories is TestHistories with lazy columns. It also requires that no step, a power loss included, removes a value that
// is unconfirmed, or that a version, a retained commit, a branch or an open transaction of the node needs.
func TestLazyValueHistories(t *testing.T) {
	t.Parallel()
	expectedPaths := []string{"removed lazy value", "fetched lazy value", "exact revert", "branch merge", "power loss"}
	runSeedsOnWorkers(t, 4, 30, expectedPaths, runLazyValueHistory)
}

func runLazyValueHistory(t testing.TB, seed uint64) PathCounts {
	c := newCluster(t, seed, 2+int(seed%3), workload.Photos)
	choices := c.drawActions()
	choices = append(choices, slices.Repeat([]func(*node){(*node).uploadValues, (*node).collectGarbage}, len(choices)/8)...)
	arrivals := map[*node]arrivalSteps{}
	for step := range stepCount {
		n := chooseItem(c.random, c.nodes...)
		for _, member := range c.nodes {
			arrivals[member] = member.recordArrivals(arrivals[member], 2*step)
		}
		if n.isPaused {
			n.isPaused = c.drawChance(70)
			continue
		}
		n.getBranches() // a store sweeps only if it knows its branches
		n.SetValueFetcher(n.fetchValue)
		pins, _ := n.GetValues().ListPins(0)
		held, restoreCount, commitCount := n.listValues(), c.paths["restored disk"]+c.paths["empty disk"], len(c.commits)
		chooseItem(c.random, choices...)(n)
		if n.notifyMachine(); restoreCount == c.paths["restored disk"]+c.paths["empty disk"] {
			n.checkRemovedValues(held, pins, n.recordArrivals(arrivals[n], 2*step+1))
			n.checkWrittenValues(c.commits[commitCount:])
		} else {
			delete(arrivals, n)
		}
		c.now += time.Second
		c.runEvents(chooseItem(c.random, 0, 2, 10, 60))
	}
	c.heal()
	return c.paths
}

// arrivalSteps orders a node's commits by their arrival. Those that arrived between two observations have the same step.
type arrivalSteps map[causal.Dot]int

// recordArrivals returns the steps of the node's commits, with step for those that previous lacks.
func (n *node) recordArrivals(previous arrivalSteps, step int) arrivalSteps {
	steps := arrivalSteps{}
	for _, applied := range n.selectCommits(n.durable) {
		steps[applied.Dot] = cmp.Or(previous[applied.Dot], step+1)
	}
	return steps
}

func (n *node) listValues() []valuestore.Key {
	keys, err := n.GetValues().List()
	require.NoError(n.t, err)
	return keys
}

func getValueKey(stored value.Value) valuestore.Key {
	return store.LazyValue{Reference: stored.GetReference()}.GetKey()
}

// fetchValue is a store.ValueFetcher that asks the nodes on the same side of the partition.
func (n *node) fetchValue(_ context.Context, missing store.LazyValue) error {
	for _, source := range n.nodes {
		if source.side == n.side && n.copyValue(source, missing.GetKey()) {
			n.paths["fetched lazy value"]++
			return nil
		}
	}
	n.paths["unavailable lazy value"]++
	return valuestore.ErrMissing
}

func (n *node) copyValue(source *node, key valuestore.Key) (isCopied bool) {
	if !source.GetValues().Has(key) {
		return false
	}
	content, err := source.GetValues().Read(key)
	require.NoError(n.t, err)
	lease := n.GetValues().NewLease()
	defer lease.Release()
	_, err = lease.Put(content)
	require.NoError(n.t, err)
	return true
}

// uploadValues gives another node the commits and the pinned values, and records its confirmation.
func (n *node) uploadValues() {
	server := chooseItem(n.random, n.nodes...)
	if server == n || server.isPaused {
		return
	}
	server.pullAll(n)
	server.notifyMachine()
	pins, _ := n.GetValues().ListPins(0)
	for _, pin := range pins {
		require.True(n.t, server.copyValue(n, pin.Key), "the pinned value %s is absent from %s", pin.Key, n.label)
		require.NoError(n.t, n.GetValues().Confirm(pin, server.label))
	}
}

// checkWrittenValues requires that the node holds what its reverts, resolutions and merges write. An ordinary write can copy a reference.
func (n *node) checkWrittenValues(commits []*commit.Commit) {
	for _, made := range commits {
		if made.Kind == commit.KindWrite || made.Kind == commit.KindSchema || !n.durable.Covers(made.Dot) {
			continue
		}
		for _, key := range n.listWrittenValues(made) {
			require.True(n.t, n.GetValues().Has(key), "%s lacks the value %s of its commit %s", n.label, key, made.Dot)
		}
	}
}

func (n *node) listWrittenValues(made *commit.Commit) (keys []valuestore.Key) {
	for operation, err := range commit.ReadOperations(made.Body) {
		require.NoError(n.t, err)
		for _, write := range operation.Writes {
			if write.Value.IsReference() {
				keys = append(keys, getValueKey(write.Value))
			}
		}
	}
	return keys
}

// checkRemovedValues takes the node's values and pins from before a step.
func (n *node) checkRemovedValues(held []valuestore.Key, pins []valuestore.Pin, arrivals arrivalSteps) {
	removed := slices.DeleteFunc(held, n.GetValues().Has)
	if n.paths["removed lazy value"] += len(removed); len(removed) == 0 {
		return
	}
	requireKept := func(key valuestore.Key, user string) {
		require.NotContains(n.t, removed, key, "%s: %s has removed a value of %s", promiseDurability, n.label, user)
	}
	for _, pin := range pins {
		if pin.State == valuestore.PinUnconfirmed {
			requireKept(pin.Key, "an unconfirmed pin")
		}
	}
	states := map[string]*reference.State{"its rows": n.getCurrentState(), "its branch": n.getState(n.branch.durable)}
	if n.pending != nil {
		states["an open transaction"] = n.pending.base
	}
	for user, state := range states {
		for _, key := range listStoredValues(state) {
			requireKept(key, user)
		}
	}
	view := n.AcquireView()
	defer view.Release()
	// A version whose first superseding commit was pruned is gone, although a later arrival can name it.
	keys, firstRetained, firstPruned := map[cellVersion]valuestore.Key{}, map[cellVersion]int{}, map[cellVersion]int{}
	for _, applied := range n.selectCommits(n.durable) {
		firstSteps, step := firstPruned, arrivals[applied.Dot]
		if _, err := view.GetCommit(applied.Dot); err == nil {
			firstSteps = firstRetained
			for _, key := range n.listWrittenValues(applied) {
				requireKept(key, "the retained commit "+applied.Dot.String())
			}
		}
		before, after := n.getStatesAround(applied.Dot)
		superseded := listStoredValues(before)
		for id := range listStoredValues(after) {
			delete(superseded, id)
		}
		for id, key := range superseded {
			keys[id], firstSteps[id] = key, min(cmp.Or(firstSteps[id], step), step)
		}
	}
	for id, retainedStep := range firstRetained {
		if prunedStep, isPruned := firstPruned[id]; !isPruned || retainedStep < prunedStep {
			requireKept(keys[id], "a version that a retained commit superseded")
		}
	}
}

type cellVersion struct {
	row     reference.RowID
	column  commit.ColumnID
	version commit.VersionID
}

func listStoredValues(state *reference.State) map[cellVersion]valuestore.Key {
	keys := map[cellVersion]valuestore.Key{}
	for id, row := range state.Versions {
		for column, register := range row {
			for _, version := range register {
				if version.Value.IsReference() {
					keys[cellVersion{id, column, version.ID}] = getValueKey(version.Value)
				}
			}
		}
	}
	return keys
}
