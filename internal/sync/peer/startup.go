package peer

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/readiness"
	"meshdb/internal/sync/replication"
)

// dialledKey is a local key that is set once a member has kept a lasting link to this node.
const dialledKey = "peer/dialled"

// WaitUntilReady returns when CheckReady returns nil, no link can make it so, or ctx ends.
func (n *Network) WaitUntilReady(ctx context.Context) {
	_ = n.waitUntil(ctx, func() bool { return n.GetReadiness().HasAskedPeers && (n.GetLoss() == nil || len(n.connections) == 0) })
}

// recordInboundLink lets the next start know that peers dial this node.
func (n *Network) recordInboundLink() {
	if !n.wasDialled.Swap(true) {
		if err := n.store.SetLocal(dialledKey, []byte{1}, true); err != nil {
			n.wasDialled.Store(false)
			n.logger.Warn("recording an inbound link failed", "error", err)
		}
	}
}

// guardStartup applies readiness.PeersAsked once every peer in reach has said whether this node has lost commits. A peer is in
// reach if a TCP connection with it opens within startupConnectTimeout. If expectsInboundLink is set and no dialled
// peer answers, it waits that long for a peer to dial.
func (n *Network) guardStartup(expectsInboundLink bool) {
	ctx, cancel := context.WithTimeout(n.lifetime, startupConnectTimeout)
	defer cancel()
	n.probeOwnAddress()
	_ = n.waitUntil(ctx, func() bool {
		for _, d := range n.dialers {
			if !d.startupAttempts.isResolved {
				return false
			}
		}
		return !n.isAwaitingAnswerLocked() && (len(n.connections) > 0 || !expectsInboundLink)
	})
	if n.waitUntil(n.lifetime, func() bool { return !n.isAwaitingAnswerLocked() && n.hasFirstCopy() }) != nil {
		return
	}
	n.finishServerCheck()
	markStarted := func(time.Duration) { n.applyReadinessEventLocked(readiness.PeersAsked{}) }
	if n.GetLoss() != nil {
		n.step(markStarted)
	}
	// A founder has no first copy to wait for. If its store was lost, a commit of its address would make it appear complete.
	if n.listener != nil && n.waitUntil(n.lifetime, func() bool { return !n.hasLostCommitsLocked() }) == nil {
		n.finishRestore()
		if _, err := n.publishAddress(nil); err != nil {
			n.logger.Error("publishing the advertised address failed", "error", err)
		}
		n.workers.Go(n.maintainAddress)
	}
	if n.identity.IsAdministrator() {
		n.workers.Go(n.watchPasswordChanges)
	}
	n.step(markStarted)
}

// finishServerCheck follows the answers of the peers at a start. A Loss that they have reported becomes durable first.
func (n *Network) finishServerCheck() {
	var wasChecking bool
	n.updateDialer(func() { wasChecking, n.isCheckingServers = n.isCheckingServers, false })
	if wasChecking && n.saveLoss() == nil {
		_ = readiness.SetServerCheck(n.store, false) // after a failure, the next start repeats the check
	}
}

// isWithinStartup reports whether a connection that opens now delays the start until its peer has answered.
func (n *Network) isWithinStartup() bool { return time.Since(n.startedAt) < startupConnectTimeout }

func (n *Network) isAwaitingAnswerLocked() bool {
	for _, d := range n.dialers {
		if d.isAwaitedAtStartup && !d.startupAttempts.isResolved {
			return true
		}
	}
	for _, c := range n.connections {
		if c.isAwaitedAtStartup && !c.link.IsCompared() {
			return true
		}
	}
	return n.startupHandshakeCount > 0
}

// dialAttempts is the outcome of a dialer's attempts since some moment.
type dialAttempts struct {
	// isResolved is set once the peer has answered, or is known to be out of reach.
	isResolved bool
	cutCount   int
}

// recordFailure takes the end of an attempt. A peer that accepts connections is out of reach only when several were
// cut, as they are by a proxy whose target is down.
func (a *dialAttempts) recordFailure(wasConnected bool, cause error) {
	a.cutCount++
	isTimeout := errors.Is(cause, os.ErrDeadlineExceeded) || errors.Is(cause, replication.ErrTimeout)
	a.isResolved = a.isResolved || !wasConnected || !isCut(cause) || isTimeout || a.cutCount >= maxStartupCutCount
}

// initialSyncHeadsKey is the local key of the Identity.firstCopy with which the store first had a Network.
const initialSyncHeadsKey = "peer/first-copy"

// loadFirstCopy sets n.storedFirstCopy, which stays complete when the identity of a later join replaces a damaged one.
func (n *Network) loadFirstCopy() error {
	var stored *[]causal.Dot
	if err := localstate.Load(n.store, initialSyncHeadsKey, &stored); err != nil {
		return err
	} else if stored != nil {
		n.storedFirstCopy = *stored
		return nil
	}
	n.storedFirstCopy = append([]causal.Dot{}, n.identity.GetFirstCopy()...) // a founder's is empty, and not null
	if err := localstate.Save(n.store, initialSyncHeadsKey, n.storedFirstCopy); err != nil {
		n.logger.Warn("recording the heads of the first copy failed", "error", err)
	}
	return nil
}

func (n *Network) hasFirstCopy() bool {
	if n.identity.IsScoped() {
		return n.scopeReplica.GetScopeBase().Scope != ""
	}
	return n.holdsAll(n.identity.GetFirstCopy()) || n.holdsAll(n.storedFirstCopy) || slices.ContainsFunc(n.identity.ListEarlierFirstCopies(), n.holdsAll)
}
