package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/oracle"
)

// checkConflictCounts runs as soon as the sync returns, to catch a node that answers before it shows the
// merge. Of several laptops, none need have the others' edits yet.
func (r *run) checkConflictCounts(ctx context.Context) error {
	completeNodes := r.listSurvivingServers()[:1]
	if len(r.laptops) == 1 && !r.EndsAfterWait {
		completeNodes = append(completeNodes, r.laptops[0])
	}
	return cluster.ForEach(ctx, completeNodes, func(ctx context.Context, node *cluster.Node) error {
		var expectedCount int64
		for _, count := range r.getExpectation(node).CountConflicts() {
			expectedCount += int64(count)
		}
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
		return r.getExpectation(node).Check(ctx, r.databases[node], edits[slices.Contains(servers, node)])
	})
	if err != nil {
		return err
	}
	// The laptops now get the edits that were made after their sync began.
	if err := cluster.ForEach(ctx, laptops, syncLaptop); err != nil {
		return err
	}
	defer logDuration("compared the digests")()
	return errors.Join(compareDigests(ctx, servers[0], "", servers[1:]), compareDigests(ctx, servers[0], r.getScopeName(laptops[0]), laptops))
}

// compareDigests requires that each of nodes has the digests that server has for scopeName.
func compareDigests(ctx context.Context, server *cluster.Node, scopeName string, nodes []*cluster.Node) error {
	if len(nodes) == 0 {
		return nil
	}
	getExpected := sync.OnceValues(func() (api.Digest, error) { return server.GetClient().GetScopeDigest(ctx, scopeName) })
	return cluster.ForEach(ctx, append([]*cluster.Node{server}, nodes...), func(ctx context.Context, node *cluster.Node) error {
		if node == server { // it computes its digests while the other nodes do
			_, err := getExpected()
			return err
		}
		actual, actualErr := node.GetClient().GetDigest(ctx)
		expected, expectedErr := getExpected()
		if err := cmp.Or(actualErr, expectedErr); err != nil || actual == expected {
			return err
		}
		return fmt.Errorf("%w: the digests are %+v, and those of %s are %+v", oracle.ErrWrongAnswer, actual, server.Name, expected)
	})
}
