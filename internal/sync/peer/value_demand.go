package peer

import (
	"context"
	"slices"
	"time"
)

// A laptop passes on commits but no lazy values. One that follows a referral therefore also links to a server while it has values to exchange.

// valueDemand is this node's use of a server for lazy values.
type valueDemand struct {
	// operationCount counts the running reads, prefetches, evictions and waits for holders.
	operationCount int
	lastUsedAt     time.Time
}

// needsServerForValuesLocked reports whether values were requested or awaited an upload within valueLinkIdleTimeout.
func (n *Network) needsServerForValuesLocked() bool {
	isInUse := n.valueDemand.operationCount > 0 || n.store.GetValues().GetUnconfirmed().Count > 0
	for _, c := range n.connections {
		isInUse = isInUse || c.values != nil && c.values.HasOfferedPins()
	}
	if isInUse {
		n.valueDemand.lastUsedAt = time.Now()
	}
	return time.Since(n.valueDemand.lastUsedAt) < valueLinkIdleTimeout
}

// demandServer keeps a link to a server, despite a referral, until release is called.
func (n *Network) demandServer() (release func()) {
	addOperations := func(count int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.valueDemand.operationCount += count
		n.valueDemand.lastUsedAt = time.Now()
	}
	addOperations(1)
	n.step(func(time.Duration) {
		if n.referral.address != "" {
			n.updateDialersLocked()
		}
	})
	return func() { addOperations(-1) }
}

// acquireValueLink is demandServer, and waits for a link that is being dialled if there is no other, or only that of a referral.
func (n *Network) acquireValueLink(ctx context.Context) (release func()) {
	release = n.demandServer()
	graceContext, cancelGrace := context.WithTimeout(ctx, dialGracePeriod)
	defer cancelGrace()
	_ = n.waitUntil(graceContext, func() bool { return len(n.dialers) == 0 || len(n.findWorkingLinksLocked(true)) > 0 })
	dialContext, cancelDial := context.WithTimeout(ctx, valueLinkDialTimeout)
	defer cancelDial()
	_ = n.waitUntil(dialContext, func() bool {
		referred := n.dialers[n.referral.address]
		return referred == nil || referred.connection == nil || !n.isUpstreamLocked(referred.connection) || n.hasServerLinkLocked()
	})
	return release
}

func (n *Network) hasServerLinkLocked() bool {
	return slices.ContainsFunc(n.listFullPeersLocked(), func(c *connection) bool { return n.enforced.Addresses[c.member] != "" })
}
