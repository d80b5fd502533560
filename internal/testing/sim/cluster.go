// Package sim tests the promises of the whole system on seeded, deterministic histories.
//
// A history runs the real store, merge, history, branch and replication code on one goroutine, with simulated
// disks, clocks and connections. Every random decision comes from the seed, so a failure replays exactly. After
// each step, the node that changed is compared with the reference (promises.go).
package sim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/testing/sim/workload"
)

// startTime is the wall time at which a history starts, on a node without skew.
var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// PathCounts counts how often histories reached each rare path.
type PathCounts map[string]int

// cluster is the state of one history.
type cluster struct {
	*checker
	definition workload.Definition
	// random draws from source.
	random *rand.Rand
	source *rand.PCG
	now    time.Duration
	nodes  []*node
	paths  PathCounts
	trace  []string
	// racedCommits holds the results of recordRace.
	racedCommits map[causal.Dot]bool
	// connections holds those of which at least one end is open.
	connections []*connection
	// skipsReference turns off the comparison with package reference, which implements one version of the merge rules.
	skipsReference bool
	// encryptionRandom is apart from random, so that the choice of encrypted disks changes no history.
	encryptionRandom *rand.Rand
	keystreams       encryptiontest.Audit
	// version5Random, unless nil, chooses the connections that use the protocol of cluster version 5.
	version5Random *rand.Rand
}

// newEmptyCluster returns a cluster without nodes. If the test fails, it logs the steps.
func newEmptyCluster(t testing.TB, seed uint64) *cluster {
	source := rand.NewPCG(seed, seed)
	c := &cluster{checker: newChecker(t), random: rand.New(source), source: source, paths: PathCounts{}, racedCommits: map[causal.Dot]bool{}}
	c.encryptionRandom = rand.New(rand.NewPCG(seed, ^seed))
	if seed%4 == 3 {
		c.version5Random = rand.New(rand.NewPCG(^seed, seed))
	}
	t.Cleanup(func() {
		if _, err := c.keystreams.GetResult(); err != nil {
			t.Errorf("%v", err)
		}
		if t.Failed() {
			t.Logf("steps of seed %d:\n%s", seed, strings.Join(c.trace, "\n"))
		}
	})
	return c
}

// newCluster returns nodeCount nodes that hold the schema of definition.
func newCluster(t testing.TB, seed uint64, nodeCount int, definition workload.Definition) *cluster {
	c := newEmptyCluster(t, seed)
	c.definition = definition
	first := c.addNode("n0", vfs.NewCrashableMem())
	first.ChangeSchema(definition.Schema)
	first.checkState()
	for index := 1; index < nodeCount; index++ {
		c.addNode(fmt.Sprintf("n%d", index), vfs.NewCrashableMem()).pullAll(first)
	}
	return c
}

// reportPanic, when deferred, makes a panic the failure of one history instead of the end of all.
func reportPanic(t testing.TB) {
	if cause := recover(); cause != nil {
		t.Fatalf("panic: %v\n%s", cause, debug.Stack())
	}
}

// drawChance returns true with the given probability, in percent.
func (c *cluster) drawChance(percent int) bool { return c.random.IntN(100) < percent }

// drawStream returns an independent source of random bytes.
func (c *cluster) drawStream() *rand.ChaCha8 {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], c.random.Uint64())
	return rand.NewChaCha8(seed)
}

func chooseItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

// countConflictKinds records the kinds of conflict that any checked state had.
func (c *cluster) countConflictKinds() {
	for _, state := range c.states {
		for open := range state.Conflicts {
			c.paths[open.Kind+" conflict"]++
		}
		c.paths["conflict between schema changes"] += len(state.Catalog.Conflicts)
	}
}
