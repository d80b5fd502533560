// Package storetest runs stores on crashable in-memory file systems, for tests of the store and of the
// packages above it.
package storetest

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/statesync"
)

// Node is a store that a test can restart. It is closed when the test ends.
type Node struct {
	*store.Store
	*statesync.Replica
	// Disk is the node's file system.
	Disk    *vfs.MemFS
	t       testing.TB
	options store.Options
	// encrypt returns the file system of the store, given that of options.
	encrypt func(vfs.FS) vfs.FS
}

// NewNode opens an empty store. Its epochs are a function of the test's name and name. Each of configure
// can change its options.
func NewNode(t testing.TB, name string, configure ...func(*store.Options)) *Node {
	t.Helper()
	return OpenNode(t, name, vfs.NewCrashableMem(), configure...)
}

// OpenNode is NewNode on an existing disk. A copy of a disk needs its own Options.Random or name.
func OpenNode(t testing.TB, name string, disk *vfs.MemFS, configure ...func(*store.Options)) *Node {
	t.Helper()
	return OpenEncryptedNode(t, name, disk, encryptiontest.EncryptIfEnabled, configure...)
}

// OpenEncryptedNode is OpenNode for a store that uses each of its disks through encrypt.
func OpenEncryptedNode(t testing.TB, name string, disk *vfs.MemFS, encrypt func(vfs.FS) vfs.FS, configure ...func(*store.Options)) *Node {
	t.Helper()
	node := &Node{t: t, encrypt: encrypt, options: store.Options{
		Directory: "store", Node: name, CacheBytes: 1 << 20, WorkerCount: 2, DisableBackgroundWork: true,
		FileSystem: disk, Random: rand.NewChaCha8(sha256.Sum256([]byte(t.Name() + "/" + name))),
	}}
	for _, change := range configure {
		change(&node.options)
	}
	node.open(disk)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	return node
}

func (n *Node) open(disk *vfs.MemFS) {
	n.t.Helper()
	if n.Disk != nil && n.Disk != disk {
		n.options.FileSystem = disk
	}
	options := n.options
	options.FileSystem = n.encrypt(options.FileSystem)
	opened, err := store.Open(options)
	require.NoError(n.t, err)
	n.Replica, err = statesync.OpenReplica(opened)
	require.NoError(n.t, err)
	n.Store, n.Disk = opened, disk
}

// Restart closes the store and opens it again.
func (n *Node) Restart() { n.Restore(n.Disk) }

// CopyDisk returns what the disk would hold after a power loss now: only the synced data.
func (n *Node) CopyDisk() *vfs.MemFS { return n.Disk.CrashClone(vfs.CrashCloneCfg{}) }

// CutPower restarts the node with only the synced data.
func (n *Node) CutPower() { n.Restore(n.CopyDisk()) }

// Restore restarts the node on disk.
func (n *Node) Restore(disk *vfs.MemFS) {
	n.t.Helper()
	require.NoError(n.t, n.Close())
	n.open(disk)
}

// GetCoverage returns the node's commit set.
func (n *Node) GetCoverage() causal.Coverage { return n.GetGraph().SelectAll().ToCoverage() }

// ReadMissing returns the node's commits that coverage lacks, in causal order.
func (n *Node) ReadMissing(coverage causal.Coverage) (batches []commit.Batch) {
	n.t.Helper()
	var ranges []causal.Range
	for epoch, last := range n.GetCoverage() {
		if last > coverage[epoch] {
			ranges = append(ranges, causal.Range{Epoch: epoch, First: coverage[epoch] + 1, Last: last})
		}
	}
	view := n.AcquireView()
	defer view.Release()
	require.NoError(n.t, view.ReadSegments(ranges, func(segment *commit.Segment) error {
		commits, err := segment.Decode()
		batches = append(batches, commit.Batch{Commits: commits, Segment: segment})
		return err
	}))
	return batches
}

// Pull applies the commits of source that the node lacks, and confirms them to source.
func (n *Node) Pull(source *Node) {
	n.t.Helper()
	_, err := n.Apply(context.Background(), source.ReadMissing(n.GetCoverage()))
	require.NoError(n.t, err)
	require.NoError(n.t, source.Confirm(n.GetCoverage()))
}

// Sync gives every node all commits, and requires that they converge.
func Sync(nodes ...*Node) {
	nodes[0].t.Helper()
	for _, other := range nodes[1:] {
		nodes[0].Pull(other)
	}
	for _, other := range nodes[1:] {
		other.Pull(nodes[0])
	}
	RequireConverged(nodes...)
}

// Digest summarizes what a node shows.
type Digest struct {
	CommitSet causal.Hash
	Heads     []causal.Dot
	Tables    [sha256.Size]byte
	Conflicts []store.ConflictID
}

// GetDigest verifies the store and returns its digest.
func (n *Node) GetDigest() Digest {
	n.t.Helper()
	view := n.AcquireView()
	defer view.Release()
	report, err := view.Verify(context.Background(), nil)
	require.NoError(n.t, err)
	require.Empty(n.t, report.Problems, "node %s", n.options.Node)
	digest := Digest{CommitSet: view.GetCommitSet(), Heads: view.GetHeads()}
	digest.Tables, err = view.DigestTables(context.Background())
	require.NoError(n.t, err)
	for _, conflict := range n.ListConflicts() {
		digest.Conflicts = append(digest.Conflicts, conflict.ID)
	}
	return digest
}

// RequireConverged requires that the nodes verify, and have equal commits, tables and conflicts.
func RequireConverged(nodes ...*Node) {
	nodes[0].t.Helper()
	expected := nodes[0].GetDigest()
	for _, other := range nodes[1:] {
		require.Equal(other.t, expected, other.GetDigest(), "nodes %s and %s", nodes[0].options.Node, other.options.Node)
	}
}

// WrapStore returns a Node that reads and writes an open store, such as a branch's. The caller closes the
// store, and the Node cannot restart.
func WrapStore(t testing.TB, opened *store.Store) *Node {
	replica, err := statesync.OpenReplica(opened)
	require.NoError(t, err)
	return &Node{Store: opened, Replica: replica, t: t, options: opened.GetOptions()}
}
