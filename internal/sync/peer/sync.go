package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/replication"
)

// minResumedBytes is what a cut first copy must have received to be resumed at once: more than a handshake.
const minResumedBytes = 64 << 10

// Sync connects to address, and returns once each side has made durable and shows all that the other held
// at the start, with the history that the other can supply. It calls reportProgress, if not nil, a few times a second.
// A first copy or a history that is cut reconnects by itself for as long as it advances.
func (n *Network) Sync(ctx context.Context, address string, reportProgress func(Link)) (Traffic, error) {
	return n.SyncWithOptions(ctx, address, SyncOptions{WaitsForHistory: true, WaitsForValues: true, ReportProgress: reportProgress})
}

// SyncRows is Sync without the wait for history and lazy values, for which the connection stays open after the return.
func (n *Network) SyncRows(ctx context.Context, address string) (Traffic, error) {
	return n.SyncWithOptions(ctx, address, SyncOptions{})
}

// SyncOptions selects what a sync waits for, besides the rows.
type SyncOptions struct {
	WaitsForHistory bool
	// WaitsForValues waits until each server of the two holds the lazy values that the other can supply.
	WaitsForValues bool
	ReportProgress func(Link)
}

// SyncWithOptions is the general form of Sync and SyncRows.
func (n *Network) SyncWithOptions(ctx context.Context, address string, options SyncOptions) (Traffic, error) {
	var total Traffic
	for {
		traffic, err := n.syncOnce(ctx, address, options, func(progress Link) {
			if progress.Traffic = total.add(progress.Traffic); options.ReportProgress != nil {
				options.ReportProgress(progress)
			}
		})
		if total = total.add(traffic); err == nil {
			return total, nil
		}
		if !isCut(err) || ctx.Err() != nil || n.hasFirstCopy() && len(n.store.GetGaps()) == 0 || traffic.BytesReceived < minResumedBytes {
			return total, fmt.Errorf("syncing with %s: %w", address, err)
		}
		n.logger.Info("resuming the first copy", "address", address, "error", err)
	}
}

// isCut reports whether err is a failure of the network, not of either node.
func isCut(err error) bool {
	var networkErr *net.OpError
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, replication.ErrTimeout) || errors.As(err, &networkErr)
}

func (n *Network) syncOnce(ctx context.Context, address string, options SyncOptions, reportProgress func(Link)) (Traffic, error) {
	// A staged snapshot, which another link may be receiving, is continued instead of being replaced by the log.
	c, err := n.dialOneShot(ctx, address, options.WaitsForHistory && len(n.replica.ListStagedSnapshots()) == 0)
	if err != nil {
		n.recordProblem("", err)
		return Traffic{}, err
	}
	defer context.AfterFunc(ctx, func() { n.disconnect(c, context.Cause(ctx)) })()
	describe := func() (Link, error) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return c.describeLocked(), c.link.GetError()
	}
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	isSatisfied := make(chan struct{})
	go n.finishOneShot(c, options, sync.OnceFunc(func() { close(isSatisfied) }))
	for {
		select {
		case <-isSatisfied:
			result, _ := describe()
			return result.Traffic, n.saveLoss()
		case <-ticker.C:
			progress, _ := describe()
			reportProgress(progress)
		case <-c.closed:
			result, err := describe()
			if err != nil {
				n.recordProblem(c.member, err)
				if n.listener == nil {
					// The process is about to exit, which would discard what has arrived. An interrupted wait leaves err as the cause.
					_ = n.waitUntil(ctx, func() bool { return len(n.connections) > 0 || !n.machine.HasUnstoredData() })
				}
				return result.Traffic, err
			}
			return result.Traffic, n.saveLoss()
		}
	}
}

// finishOneShot lets the link of c end once each server of the two holds the lazy values. It calls returnEarly if the link
// stays open for what options does not wait for.
func (n *Network) finishOneShot(c *connection, options SyncOptions, returnEarly func()) {
	waitWhileOpen := func(isSatisfied func() bool) bool {
		var isEnded bool
		err := n.waitUntil(n.lifetime, func() bool {
			isEnded = c.isEnded()
			return isEnded || isSatisfied()
		})
		return err == nil && !isEnded
	}
	if !waitWhileOpen(func() bool {
		return c.link.HasExchangedRows() && (!options.WaitsForHistory || !c.link.IsNeededForHistory())
	}) {
		return
	}
	if (c.values.HasServer() || c.values.NeedsCopies() && !n.isTemporary && !c.isPeerTemporary) && n.usesLazyValues() {
		if !options.WaitsForValues {
			defer time.AfterFunc(valueGracePeriod, returnEarly).Stop()
		}
		err := c.values.Complete(n.lifetime)
		if err == nil {
			n.keepBranchValues()
		}
		if options.WaitsForValues {
			n.disconnect(c, err)
		}
	}
	n.step(func(time.Duration) { c.link.FinishValues() })
	if !options.WaitsForHistory && waitWhileOpen(c.link.IsAwaitingOnlyHistory) {
		returnEarly()
	}
}

// WaitForReplicas returns once replicaCount other members have confirmed that they hold dot durably, to this
// node or to one of its neighbours, and as many servers hold its lazy values.
func (n *Network) WaitForReplicas(ctx context.Context, dot causal.Dot, replicaCount int) error {
	holders := map[string]bool{}
	hasMinHolderCount := func() bool {
		for link := range n.connections {
			for _, member := range link.ListHolders(dot) {
				holders[member] = true
			}
		}
		delete(holders, n.identity.GetName()) // a clone of this disk is no other node
		return len(holders) >= replicaCount
	}
	for interval := minHolderQueryInterval; ; interval = min(2*interval, maxHolderQueryInterval) {
		n.step(func(time.Duration) {
			for link := range n.connections {
				link.QueryHolders(dot)
			}
		})
		attempt, cancel := context.WithTimeout(ctx, interval)
		err := n.waitUntil(attempt, hasMinHolderCount)
		cancel()
		if err == nil {
			return n.waitForWrittenValues(ctx, dot, replicaCount)
		}
		if ctx.Err() != nil || errors.Is(err, ErrClosed) {
			return fmt.Errorf("commit %s is durable here and on %d of %d other nodes: %w", dot, len(holders), replicaCount, err)
		}
	}
}

// WaitForDelivery returns once each peer that is connected now holds the commits in coverage or has stopped
// answering, and at the latest after deliveryTimeout.
func (n *Network) WaitForDelivery(ctx context.Context, coverage *causal.CommitSet) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	var pending []*replication.Link
	n.step(func(time.Duration) {
		pending = slices.DeleteFunc(slices.Collect(maps.Keys(n.connections)), func(link *replication.Link) bool {
			return n.connections[link].isPeerScoped() || n.connections[link].obsolescence != nil
		})
	})
	_ = n.waitUntil(ctx, func() bool {
		pending = slices.DeleteFunc(pending, func(link *replication.Link) bool { return !link.IsResponsive() || link.HoldsAll(coverage) })
		return len(pending) == 0
	})
}
