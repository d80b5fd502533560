package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
)

// upgradeShare is the part of PhaseMixed over which the upgrades are spread. The finalization follows.
const upgradeShare = 0.7

// upgradeNodes gives each node the binary under test, in a random order and between its faults, and then finalizes the upgrade.
func (f *localFleet) upgradeNodes(ctx context.Context, duration time.Duration) error {
	i, start := &injector{localFleet: f}, time.Now()
	for position, index := range rand.New(rand.NewPCG(f.Load.Seed, ^uint64(0))).Perm(len(f.nodes)) {
		dueAt := start.Add(time.Duration(upgradeShare * float64(duration) * float64(position+1) / float64(len(f.nodes))))
		if err := concurrent.Sleep(ctx, time.Until(dueAt)); err != nil {
			return err
		} else if err := i.upgradeNode(ctx, f.nodes[index]); err != nil {
			return fmt.Errorf("upgrading %s: %w", f.nodes[index].Name, err)
		}
	}
	slog.Info("the nodes are upgraded", "duration", time.Since(start).Round(time.Millisecond))
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	// The administrator can be failing, or have yet to hear of the last server.
	return cluster.WaitUntil(ctx, func() error {
		defer f.lockNode(f.nodes[0])()
		_, err := f.nodes[0].RunCommand(ctx, "upgrade", "finalize")
		return err
	})
}

func (i *injector) upgradeNode(ctx context.Context, node *cluster.Node) error {
	defer i.lockNode(node)()
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	defer i.recordFault(node.Name, "upgrade")()
	if err := node.Stop(ctx); err != nil {
		return err
	}
	node.Binary = i.Cluster.Binary
	return i.startNode(ctx, node)
}
