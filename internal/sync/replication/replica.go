package replication

import (
	"context"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/sync/snapshot"
)

// Replica is what a machine needs of a store; the methods of statesync.Replica document them.
// The machine itself calls only GetGraph, GetGaps and NeedsFullKeys. The other methods are called by Task.Run, possibly concurrently.
type Replica interface {
	GetGraph() *causal.Graph
	ReadSegments(ranges []causal.Range, visit func(*commit.Segment) error) error
	ApplyArriving(ctx context.Context, batches []commit.Batch, takeMore func() []commit.Batch) (commit.ApplyResult, error)
	ExpectMerge()
	Confirm(commits causal.Set) error

	PrefersSnapshot(ctx context.Context, ranges []causal.Range) bool
	NewSnapshotExporter(request snapshot.Request) (snapshot.Exporter, error)
	ListStagedSnapshots() []snapshot.Progress
	ListSnapshotParts(sender snapshot.Sender) []snapshot.Part
	NeedsFullKeys() bool
	StageSnapshotChunk(chunk []byte) (snapshot.Progress, error)
	ApplySnapshot(ctx context.Context, id snapshot.ID) (snapshot.JoinResult, error)
	DiscardSnapshot(id snapshot.ID) error

	GetGaps() commitlog.Gaps
	ReadHistory(ranges []causal.Range, visit func(*commit.Segment) error) error
	Backfill(ctx context.Context, segments []*commit.Segment) error
	AbandonHistory(ctx context.Context, coverage causal.Coverage) error
}

// Task is store work that a machine hands to its driver. Tasks can run concurrently and finish in any order.
type Task struct {
	run    func(ctx context.Context)
	finish func()
}

// Run does the work, on any goroutine. The driver must run every task once, even with a cancelled ctx,
// because some release views. It then passes the task to Machine.Complete.
func (t *Task) Run(ctx context.Context) { t.run(ctx) }

// startTask outputs a task. run must not touch the machine; finish runs inside Complete.
func (m *Machine) startTask(run func(ctx context.Context), finish func()) {
	m.output.Tasks = append(m.output.Tasks, &Task{run, finish})
}
