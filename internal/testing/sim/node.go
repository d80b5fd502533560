package sim

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// smallCommitRowCount is the most rows that one edit of the workload writes. A commit of that size never
// waits for a merge job, so it can run inside one.
const smallCommitRowCount = 2

// node is one machine of a cluster.
type node struct {
	replica
	syncProcess
	branchProcess
	clockOffset time.Duration
	// backup is an earlier image of the disk, or nil.
	backup *diskImage
	// pending is a transaction that has read its snapshot and commits in a later step.
	pending *transaction
	// concurrentCommitCount is the number of local commits to make inside the next merge job.
	concurrentCommitCount int
}

// addNode starts a machine on disk. Its limits are random, so that a few rows can take the paths of millions.
func (c *cluster) addNode(name string, disk *vfs.MemFS) *node {
	n := &node{replica: replica{cluster: c, label: name}}
	for slices.ContainsFunc(c.nodes, func(other *node) bool { return other.label == n.label }) {
		n.label += "-clone"
	}
	// Small steps make merges spill their operations and rows, and the smallest also their index changes.
	stepBytes := []int{0, 64, 1024}[len(c.nodes)%3]
	minDeferredWeight := []int{1, 0, 8, 1}[len(c.nodes)%4]
	n.Node = storetest.OpenEncryptedNode(c.t, name, disk, c.chooseEncryption(disk), func(options *store.Options) {
		options.Random = c.drawStream()
		options.Now = func() time.Time { return startTime.Add(c.now + n.clockOffset) }
		options.GetUptime = func() time.Duration { return c.now }
		options.WorkerCount = chooseItem(c.random, 1, 1, 3)
		options.MaxBatchEntryCount = chooseItem(c.random, 1, 12, 0, 0)
		options.MaxGroupedRowCount = chooseItem(c.random, smallCommitRowCount, 0)
		options.MinDeferredWeight = minDeferredWeight
		options.StepBytes = stepBytes
		options.LookupCacheBytes = []int64{64 << 10, 4 << 10, 0, 64 << 10}[len(c.nodes)%4]
		options.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
		options.BeforeInstall = n.runInsideMergeJob
	})
	c.t.Cleanup(n.stopProcess)
	c.nodes = append(c.nodes, n)
	return n
}

// advancePendingTransaction begins a transaction, or commits the one that began in an earlier step.
func (n *node) advancePendingTransaction() {
	if begun := n.pending; begun != nil {
		n.pending = nil
		n.commitTransaction(begun)
	} else {
		n.logStep("begin")
		n.pending = n.beginTransaction(2)
	}
}

// runInsideMergeJob makes the local commits that the job must replay on top of its result.
func (n *node) runInsideMergeJob() {
	if n.Node == nil { // the store is rebuilding its derived data while it opens
		return
	}
	options := n.GetOptions()
	if names, _ := n.Disk.List(n.Disk.PathJoin(options.Directory, "staging")); slices.ContainsFunc(names, func(name string) bool {
		return strings.HasSuffix(name, ".sst")
	}) {
		n.paths["ingestion"]++
		n.paths["local commit during an ingestion"] += n.concurrentCommitCount
	}
	commitCount := n.concurrentCommitCount
	n.concurrentCommitCount = 0
	for range commitCount {
		n.paths["local commit during a merge job"]++
		n.logStep("inside a merge job")
		begun := n.beginTransaction(1)
		if adoptedCount := begun.countAddedOperations(); adoptedCount > 0 && len(begun.writes)+adoptedCount > n.GetOptions().MaxGroupedRowCount {
			begun.Rollback() // a large commit would wait for the job, which runs on this goroutine
			continue
		}
		n.commitTransaction(begun)
	}
}

// stopProcess releases all that holds the store open. Peers hear nothing of it.
func (n *node) stopProcess() {
	n.concurrentCommitCount = 0
	if n.pending != nil {
		n.pending.Rollback()
		n.pending = nil
	}
	n.stopSync()
	n.closeBranches()
}

// pullAll takes what source has without a connection, as a bundle file does.
func (n *node) pullAll(source *node) {
	n.logStep("pull from %s", source.label)
	if len(n.durable) > 0 && source.NeedsStateSync(n.durable) {
		n.paths["state sync into a node with data"]++
	}
	if len(source.durable) > 0 {
		n.CatchUp(source.Node)
	}
	n.checkState()
}

// applyCommits applies commits, which are in causal order, as batches of random sizes.
func (n *node) applyCommits(commits []*commit.Commit) {
	var batches []commit.Batch
	for _, applied := range commits {
		if len(batches) == 0 || n.drawChance(30) {
			batches = append(batches, commit.Batch{})
		}
		batches[len(batches)-1].Commits = append(batches[len(batches)-1].Commits, *applied)
	}
	n.logStep("apply %d commits in %d batches", len(commits), len(batches))
	_, err := n.Apply(context.Background(), batches)
	require.NoError(n.t, err)
	for _, applied := range commits {
		require.True(n.t, n.GetGraph().Covers(applied.Dot), "Apply skipped commit %s", applied.Dot)
	}
	n.checkState()
}
