package reconcile

import (
	"context"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/measure"
)

// evictFiles stops the server, which has run long enough to be idle, and evicts every node's files from the page cache.
func (r *run) evictFiles(ctx context.Context) error {
	if err := r.server.Stop(ctx); err != nil {
		return err
	}
	return cluster.ForEach(ctx, r.nodes, func(_ context.Context, node *cluster.Node) error { return measure.EvictFiles(node.Directory) })
}

// startLoad starts the edits. In a cold run it first starts the server, and returns when it did; otherwise the edits warm up.
func (r *run) startLoad(ctx context.Context) (serverStart time.Time, err error) {
	if r.IsCold {
		serverStart = time.Now()
		err = r.server.Restart(ctx)
	}
	if r.edits.startSchedule(ctx, r.databases[r.server], r.EditRate); !r.IsCold {
		err = concurrent.Sleep(ctx, WarmUpDuration)
	}
	return serverStart, err
}
