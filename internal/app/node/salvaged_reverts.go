package node

import (
	"context"
	"time"

	"meshdb/internal/history"
	"meshdb/internal/recovery/repair"
)

// salvageCheckInterval is how often a repaired node looks for new reverts.
const salvageCheckInterval = time.Second

// RevertSalvagedCopies is history.RevertSalvagedCopies for the commits that the repairs of this node have made again. A refusal is logged.
func (n *Node) RevertSalvagedCopies(ctx context.Context) (isChanged bool) {
	copies, err := repair.ListSalvagedCopies(n.Store)
	if err == nil && len(copies) > 0 {
		isChanged, err = history.RevertSalvagedCopies(ctx, n.Store, copies)
	}
	if err != nil && ctx.Err() == nil {
		n.Store.GetOptions().Logger.Warn("reverting the salvaged copies of reverted commits failed", "error", err)
	}
	return isChanged
}

// StartSalvageMonitor runs RevertSalvagedCopies whenever the settings change, until the node closes. It does nothing unless the node was repaired.
func (n *Node) StartSalvageMonitor() error {
	if copies, err := repair.ListSalvagedCopies(n.Store); err != nil || len(copies) == 0 {
		return err
	}
	n.runUntilClose(func(ctx context.Context) {
		for checked := n.Store.GetSettingsGeneration() - 1; ctx.Err() == nil; {
			if generation := n.Store.GetSettingsGeneration(); generation != checked {
				checked = generation
				n.RevertSalvagedCopies(ctx)
			}
			select {
			case <-ctx.Done():
			case <-time.After(salvageCheckInterval):
			}
		}
	})
	return nil
}
