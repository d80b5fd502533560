package sim

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/testing/sim/workload"
)

// TestDeliveryOrder makes concurrent commits, and delivers them to fresh nodes in random causal orders and
// batches, with duplicates and restarts. Every prefix must match the reference.
func TestDeliveryOrder(t *testing.T) {
	t.Parallel()
	expectedPaths := []string{
		"ingestion", "local commit during an ingestion", "local commit during a merge job", "power loss", "serialization failure",
		"schema change", "refused foreign_key break", "refused unique break", "refused check break",
		"update conflict", "delete conflict", "foreign_key conflict", "unique conflict", "check conflict", "schema conflict",
	}
	runSeeds(t, 8, expectedPaths, runDeliveryOrders)
}

// TestDeliveryOrderRegressions replays a history in which a foreign key moves under a child that is in a conflict.
func TestDeliveryOrderRegressions(t *testing.T) {
	t.Parallel()
	runDeliveryOrders(t, 1053)
}

func runDeliveryOrders(t testing.TB, seed uint64) PathCounts {
	c := newCluster(t, seed, 3, workload.Clinic)
	for range 60 {
		makeConcurrentCommit(chooseItem(c.random, c.nodes...))
	}
	written := maps.Clone(c.coverage)
	for _, name := range []string{"reader1", "reader2"} {
		c.addNode(name, vfs.NewCrashableMem()).deliverInRandomOrder(written, false)
	}
	c.addNode("writer", vfs.NewCrashableMem()).deliverInRandomOrder(written, true)
	c.countConflictKinds()
	return c.paths
}

func makeConcurrentCommit(n *node) {
	n.concurrentCommitCount = chooseItem(n.random, 0, 0, 1, 3)
	switch choice := n.random.IntN(20); {
	case choice < 2:
		n.changeSchema()
	case choice < 5:
		n.advancePendingTransaction()
	case choice < 9:
		n.pullAll(chooseItem(n.random, n.nodes...))
	default:
		n.writeRandomRows()
	}
}

func (n *node) deliverInRandomOrder(coverage causal.Coverage, hasLocalCommits bool) {
	ordered := n.shuffleCausally(n.selectCommits(coverage))
	for start := 0; start < len(ordered); {
		end := min(len(ordered), start+chooseItem(n.random, 1, 2, 5, 15, len(ordered)))
		if hasLocalCommits {
			n.concurrentCommitCount = chooseItem(n.random, 1, 2, 6)
		}
		duplicateCount := min(start, chooseItem(n.random, 0, 0, 3))
		n.applyCommits(ordered[start-duplicateCount : end])
		if n.drawChance(20) {
			chooseItem(n.random, n.restart, n.cutPower)()
		}
		start = end
	}
	verifyStore(n.t, n.Store)
}

// shuffleCausally returns commits in a random order in which each follows its ancestors.
func (c *cluster) shuffleCausally(commits []*commit.Commit) (ordered []*commit.Commit) {
	for delivered := (causal.Coverage{}); len(ordered) < len(commits); {
		ready := slices.DeleteFunc(slices.Clone(commits), func(held *commit.Commit) bool {
			return delivered.Covers(held.Dot) || len(c.ancestors[held.Dot].ListMissing(delivered)) > 0
		})
		next := chooseItem(c.random, ready...)
		ordered = append(ordered, next)
		delivered.Add(next.Dot)
	}
	return ordered
}
