package node

import (
	"context"
	"errors"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/recovery/repair"
)

// A repaired node looks for new reverts and resolutions every salvageCheckInterval, and for at most 1/salvageCheckDivisor of its time.
const (
	salvageCheckInterval = time.Second
	salvageCheckDivisor  = 50
)

// RevertSalvagedCopies is history.RevertSalvagedCopies and conflict.RestoreSalvagedDeletions for the commits that the repairs of this node have
// made again. A refusal is logged.
func (n *Node) RevertSalvagedCopies(ctx context.Context) (isChanged bool) {
	copies, err := repair.ListSalvagedCopies(n.Store)
	if err == nil && len(copies) > 0 {
		isChanged, err = history.RevertSalvagedCopies(ctx, n.Store, copies)
		isRestored, restoreErr := conflict.RestoreSalvagedDeletions(ctx, n.Store, copies)
		isChanged, err = isChanged || isRestored, errors.Join(err, restoreErr)
	}
	if err != nil && ctx.Err() == nil && n.lastSalvageFailure.Swap(err.Error()) != err.Error() {
		n.Store.GetOptions().Logger.Warn("reverting the salvaged copies of reverted commits failed", "error", err)
	}
	return isChanged
}

// StartSalvageMonitor runs RevertSalvagedCopies whenever the store changes, until the node closes. It does nothing unless the node was repaired.
func (n *Node) StartSalvageMonitor() error {
	if copies, err := repair.ListSalvagedCopies(n.Store); err != nil || len(copies) == 0 {
		return err
	}
	n.runUntilClose(func(ctx context.Context) {
		for ctx.Err() == nil {
			view := n.Store.AcquireView()
			superseded, startedAt := view.GetSuperseded(), time.Now()
			view.Release()
			n.RevertSalvagedCopies(ctx)
			_ = concurrent.Sleep(ctx, max(salvageCheckInterval, salvageCheckDivisor*time.Since(startedAt))) // the loop checks ctx
			select {
			case <-ctx.Done():
			case <-superseded:
			}
		}
	})
	return nil
}
