package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/testing/sim/workload"
)

const (
	stepCount = 100
	// convergenceTimeout bounds the simulated time in which a healed cluster converges. It is several
	// times the protocol's longest timeout.
	convergenceTimeout = 20 * time.Minute
	// maxBurstEventCount bounds the events at one instant, so that a livelock is a failure and not a hang.
	maxBurstEventCount = 20_000
)

// action is one kind of step, with its relative frequency.
type action struct {
	weight int
	run    func(*node)
}

var actions = []action{
	{24, (*node).writeRandomRows},
	{4, (*node).advancePendingTransaction},
	{4, (*node).changeSchema},
	{1, (*node).writeSetting},
	{7, (*node).revertRandomCommits},
	{7, (*node).resolveRandomConflict},
	{1, (*node).resolveConflictsInBulk},
	{6, (*node).advanceBranch},
	{4, (*node).collectGarbage},

	{8, (*node).connectToRandomPeer},
	{3, func(n *node) { n.pullAll(chooseItem(n.random, n.nodes...)) }},
	{4, (*node).advanceTime},
	{3, (*node).cutConnection},
	{2, (*node).changePartition},
	{1, (*node).pause},

	{1, (*node).restart},
	{2, (*node).cutPower},
	{3, (*node).advanceBackup},
	{1, (*node).cloneDisk},
	{1, (*node).replaceDisk},
	{2, (*node).skewClock},
}

// Result describes a history that kept the promises. It is equal for equal seeds.
type Result struct {
	Paths PathCounts
	Trace []string
}

// RunHistory runs the history of seed: random work and faults, and then sync without faults until all nodes
// converge. It fails t if a promise breaks at any step.
func RunHistory(t testing.TB, seed uint64) Result { return runWorkload(t, seed, workload.Clinic) }

func runWorkload(t testing.TB, seed uint64, definition workload.Definition) Result {
	c := newCluster(t, seed, 2+int(seed%3), definition)
	choices := c.drawActions()
	for range stepCount {
		n := chooseItem(c.random, c.nodes...)
		if n.isPaused {
			n.isPaused = c.drawChance(70)
		} else {
			n.concurrentCommitCount = chooseItem(c.random, 0, 0, 0, 0, 0, 1, 2, 6)
			chooseItem(c.random, choices...)(n)
			n.notifyMachine()
		}
		c.now += chooseItem(c.random, 0, time.Millisecond, 60*time.Millisecond)
		for range chooseItem(c.random, 0, 2, 10, 60) {
			c.runEvents(1)
			c.interruptStateSyncs()
		}
	}
	c.heal()
	c.countConflictKinds()
	return Result{c.paths, slices.Clone(c.trace)}
}

// drawActions returns each action in proportion to its weight, times a factor of this history. Histories
// that lack some actions and repeat others reach states that a uniform mix does not.
func (c *cluster) drawActions() []func(*node) {
	choices := slices.Repeat([]func(*node){(*node).writeRandomRows}, 8)
	for _, candidate := range actions {
		choices = append(choices, slices.Repeat([]func(*node){candidate.run}, candidate.weight*chooseItem(c.random, 0, 1, 1, 1, 3))...)
	}
	return choices
}

func (n *node) connectToRandomPeer() {
	if peer := chooseItem(n.random, n.nodes...); peer != n && !peer.isPaused && peer.side == n.side {
		n.connect(peer, n.drawChance(25))
	}
}

func (n *node) advanceTime() {
	n.now += chooseItem(n.random, time.Second, 4*time.Second, 20*time.Second, 6*time.Minute)
	n.logStep("time %s", n.now)
	require.NoError(n.t, n.RecordArrivals())
}

func (n *node) changePartition() {
	n.side = 1 - n.side
	n.logStep("side %d of the partition", n.side)
	n.paths["partition"]++
}

func (n *node) pause() {
	n.isPaused = true
	n.logStep("pause")
	n.paths["pause"]++
}

// heal ends all faults, and requires that a chain of connections gives every node each commit that any holds.
// Connections that survived the faults stay, so a link that is stuck permanently is a failure.
func (c *cluster) heal() {
	c.trace = append(c.trace, "healing")
	expected := causal.Coverage{}
	for _, n := range c.nodes {
		n.isPaused, n.side, n.concurrentCommitCount = false, 0, 0
		addCoverage(expected, n.durable)
	}
	// A replaced disk can have held the only copy of some history. Otherwise every node gets it, or learns that it is pruned.
	hasHistory := func(n *node) bool { return len(n.GetGaps()) == 0 }
	isBehind := func(n *node) bool {
		return len(expected.ListMissing(n.durable)) > 0 || !hasHistory(n) && slices.ContainsFunc(c.nodes, hasHistory)
	}
	for deadline := c.now + convergenceTimeout; slices.ContainsFunc(c.nodes, isBehind); c.advanceToNextDeadline() {
		require.Less(c.t, c.now, deadline, "%s: the cluster does not converge", promiseDurability)
		for index, n := range c.nodes[1:] {
			if !n.isConnected(c.nodes[index]) {
				n.connect(c.nodes[index], false)
			}
		}
		c.runEvents(maxBurstEventCount)
		require.Empty(c.t, c.listEvents(), "the protocol does not come to rest")
		// A commit of a replaced disk can still have been in flight.
		for _, n := range c.nodes {
			addCoverage(expected, n.durable)
		}
	}
	for _, n := range c.nodes {
		n.checkState()
		verifyStore(c.t, n.Store)
	}
	c.countForks()
}

func (n *node) isConnected(peer *node) bool {
	return slices.ContainsFunc(n.connections, func(open *connection) bool {
		return open[0].node == n && open[1].node == peer || open[0].node == peer && open[1].node == n
	})
}

func (c *cluster) advanceToNextDeadline() {
	next := c.now + time.Second
	for _, n := range c.nodes {
		if n.deadline != 0 {
			next = min(next, n.deadline)
		}
	}
	c.now = max(c.now, next)
}

// countForks counts the version vector's entries beyond one per member.
func (c *cluster) countForks() {
	graph, members := c.nodes[0].GetGraph(), map[string]bool{}
	for _, tip := range graph.GetVector() {
		record, _ := graph.GetRecord(tip.Epoch)
		if members[record.Node] {
			c.paths["fork of a node's history"]++
		}
		members[record.Node] = true
	}
}
