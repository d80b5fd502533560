package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/replication/replicationtest"
)

var (
	localPath = replicationtest.Path{Delay: time.Millisecond}
	sitePath  = replicationtest.Path{Delay: 40 * time.Millisecond}
	ruralPath = replicationtest.Path{Delay: 100 * time.Millisecond, BytesPerSecond: 250_000}
)

// fleet is machines on memory replicas. Durations in its tests are virtual, and so exact.
type fleet struct {
	*replicationtest.Network
	t     *testing.T
	nodes []*node
}

type node struct {
	*replicationtest.Node
	*replicationtest.MemoryReplica
}

func newFleet(t *testing.T, seed uint64, nodeCount int) *fleet {
	f := &fleet{Network: replicationtest.NewNetwork(seed), t: t}
	for index := range nodeCount {
		name := fmt.Sprintf("node-%d", index)
		replica := replicationtest.NewMemoryReplica(name, f.Random)
		f.nodes = append(f.nodes, &node{f.AddNode(name, replica), replica})
	}
	return f
}

func (f *fleet) link(from, to int, path replicationtest.Path) *replicationtest.End {
	return f.Connect(f.nodes[from].Node, f.nodes[to].Node, path, false)
}

// sync runs a one-shot sync to its end.
func (f *fleet) sync(from, to int) *replicationtest.End {
	f.t.Helper()
	end := f.Connect(f.nodes[from].Node, f.nodes[to].Node, localPath, true)
	require.True(f.t, f.RunUntil(time.Minute, end.IsClosed))
	return end
}

func (f *fleet) write(index, commitCount, valueBytes int) {
	for range commitCount {
		f.nodes[index].Write(valueBytes)
	}
	f.nodes[index].NotifyCommit()
}

// haveEqualCounts reports whether the nodes at indexes, or all nodes, hold equally many commits.
func (f *fleet) haveEqualCounts(indexes ...int) bool {
	nodes := f.selectNodes(indexes)
	for _, other := range nodes[1:] {
		if len(other.GetLog()) != len(nodes[0].GetLog()) {
			return false
		}
	}
	return true
}

func (f *fleet) selectNodes(indexes []int) (nodes []*node) {
	if len(indexes) == 0 {
		return f.nodes
	}
	for _, index := range indexes {
		nodes = append(nodes, f.nodes[index])
	}
	return nodes
}

func (f *fleet) haveConverged(indexes ...int) bool {
	if !f.haveEqualCounts(indexes...) {
		return false
	}
	nodes := f.selectNodes(indexes)
	for _, other := range nodes[1:] {
		if !slices.Equal(other.GetGraph().ListTipRecords(), nodes[0].GetGraph().ListTipRecords()) {
			return false
		}
	}
	return true
}

func (f *fleet) requireConvergence(timeout time.Duration, indexes ...int) {
	f.t.Helper()
	require.True(f.t, f.RunUntil(timeout, func() bool { return f.haveConverged(indexes...) }), "no convergence within %s", timeout)
}

func (f *fleet) countDuplicates() (duplicateCount int64) {
	for _, counted := range f.nodes {
		duplicateCount += counted.Machine.GetTotals().Duplicates
	}
	return duplicateCount
}

func countBytes(end *replicationtest.End) int { return end.SentBytes + end.Peer.SentBytes }
