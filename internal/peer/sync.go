package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"meshdb/internal/causal"
	"meshdb/internal/replication"
)

// minResumedBytes is what a cut first copy must have received to be resumed at once: more than a handshake.
const minResumedBytes = 64 << 10

// Sync connects to address, and returns once each side has made durable and shows all that the other held
// at the start. It calls reportProgress, if not nil, a few times a second. A first copy that is cut
// reconnects by itself for as long as it advances.
func (n *Network) Sync(ctx context.Context, address string, reportProgress func(Link)) (Traffic, error) {
	var total Traffic
	for {
		traffic, err := n.syncOnce(ctx, address, func(progress Link) {
			if progress.Traffic = total.add(progress.Traffic); reportProgress != nil {
				reportProgress(progress)
			}
		})
		if total = total.add(traffic); err == nil {
			return total, nil
		}
		if !isCut(err) || ctx.Err() != nil || n.hasFirstCopy() || traffic.BytesReceived < minResumedBytes {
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

func (t Traffic) add(other Traffic) Traffic {
	return Traffic{
		t.BytesSent + other.BytesSent, t.BytesReceived + other.BytesReceived, t.CommitsSent + other.CommitsSent,
		t.CommitsReceived + other.CommitsReceived, t.DuplicateCommitsReceived + other.DuplicateCommitsReceived,
	}
}

func (n *Network) syncOnce(ctx context.Context, address string, reportProgress func(Link)) (Traffic, error) {
	c, err := n.dial(ctx, address, true)
	if err != nil {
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
	for {
		select {
		case <-ticker.C:
			progress, _ := describe()
			reportProgress(progress)
		case <-c.closed:
			result, err := describe()
			return result.Traffic, err
		}
	}
}

// WaitForReplicas returns once replicaCount other members have confirmed that they hold dot durably.
func (n *Network) WaitForReplicas(ctx context.Context, dot causal.Dot, replicaCount int) error {
	holders := map[string]bool{}
	err := n.waitUntil(ctx, func() bool {
		for _, c := range n.connections {
			if c.member != n.identity.GetName() && c.link.Holds(dot) {
				holders[c.member] = true
			}
		}
		return len(holders) >= replicaCount
	})
	if err != nil {
		return fmt.Errorf("commit %s is durable here and on %d of %d other nodes: %w", dot, len(holders), replicaCount, err)
	}
	return nil
}
