package reconcile

import (
	"context"
	"fmt"
	"slices"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/oracle"
)

// checkConflictCounts runs as soon as the sync returns, to catch a node that answers before it shows the
// merge. Of several laptops, none need have the others' edits yet.
func (r *run) checkConflictCounts(ctx context.Context) error {
	var expectedCount int64
	for _, count := range r.expectation.CountConflicts() {
		expectedCount += int64(count)
	}
	completeNodes := r.listSurvivingServers()[:1]
	if len(r.laptops) == 1 {
		completeNodes = append(completeNodes, r.laptops[0])
	}
	return cluster.ForEach(ctx, completeNodes, func(ctx context.Context, node *cluster.Node) error {
		status, err := node.GetClient().GetStatus(ctx)
		if err == nil && status.OpenConflicts != expectedCount {
			return fmt.Errorf("%w: %d open conflicts after the sync, expected %d", oracle.ErrWrongAnswer, status.OpenConflicts, expectedCount)
		}
		return err
	})
}

// checkNodes compares every node with the expectation. A single laptop is checked as the timed sync left
// it. Several need another sync first, because each may have finished before the others' edits arrived.
func (r *run) checkNodes(ctx context.Context) error {
	defer logDuration("checked the nodes")()
	servers, laptops := r.listSurvivingServers(), r.laptops
	nodes := slices.Concat(servers, laptops)
	if err := cluster.WaitUntilConverged(ctx, servers...); err != nil {
		return err
	}
	syncLaptop := func(ctx context.Context, laptop *cluster.Node) error {
		_, err := laptop.GetClient().SyncWith(ctx, servers[0].SyncAddress)
		return err
	}
	if len(laptops) > 1 {
		if err := cluster.ForEach(ctx, laptops, syncLaptop); err != nil {
			return err
		}
	}
	edits := map[bool]oracle.Edits{true: r.edits.ListEdits(true), false: r.edits.ListEdits(false)}
	err := cluster.ForEach(ctx, nodes, func(ctx context.Context, node *cluster.Node) error {
		return r.expectation.Check(ctx, r.databases[node], edits[slices.Contains(servers, node)])
	})
	if err != nil {
		return err
	}
	// The laptops now get the edits that were made after their sync began.
	if err := cluster.ForEach(ctx, laptops, syncLaptop); err != nil {
		return err
	}
	digests := make([]api.Digest, len(nodes))
	err = cluster.ForEach(ctx, nodes, func(ctx context.Context, node *cluster.Node) (err error) {
		digests[slices.Index(nodes, node)], err = node.GetClient().GetDigest(ctx)
		return err
	})
	if err == nil && len(slices.Compact(slices.Clone(digests))) > 1 {
		return fmt.Errorf("%w: the digests of the server and the laptops differ: %+v", oracle.ErrWrongAnswer, digests)
	}
	return err
}
