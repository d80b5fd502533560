package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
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
	return n.syncWithRetries(ctx, address, true, reportProgress)
}

// SyncRows is Sync without the wait for history, for which the connection stays open after the return.
func (n *Network) SyncRows(ctx context.Context, address string) (Traffic, error) {
	return n.syncWithRetries(ctx, address, false, nil)
}

func (n *Network) syncWithRetries(ctx context.Context, address string, waitsForHistory bool, reportProgress func(Link)) (Traffic, error) {
	var total Traffic
	for {
		traffic, err := n.syncOnce(ctx, address, waitsForHistory, func(progress Link) {
			if progress.Traffic = total.add(progress.Traffic); reportProgress != nil {
				reportProgress(progress)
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

func (n *Network) syncOnce(ctx context.Context, address string, waitsForHistory bool, reportProgress func(Link)) (Traffic, error) {
	// A staged snapshot, which another link may be receiving, is continued instead of being replaced by the log.
	c, err := n.dialOneShot(ctx, address, waitsForHistory && len(n.replica.ListStagedSnapshots()) == 0)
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
	rowsShown := make(chan struct{})
	if !waitsForHistory {
		waiting, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			if n.waitUntil(waiting, c.link.IsAwaitingOnlyHistory) == nil {
				close(rowsShown)
			}
		}()
	}
	for {
		select {
		case <-rowsShown:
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

// WaitForReplicas returns once replicaCount other members have confirmed that they hold dot durably, to this
// node or to one of its neighbours.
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
			return nil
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
		pending = slices.DeleteFunc(slices.Collect(maps.Keys(n.connections)), func(link *replication.Link) bool { return n.connections[link].isPeerScoped() })
	})
	_ = n.waitUntil(ctx, func() bool {
		pending = slices.DeleteFunc(pending, func(link *replication.Link) bool { return !link.IsResponsive() || link.HoldsAll(coverage) })
		return len(pending) == 0
	})
}
