package peer

import "context"

// dialledKey is a local key that is set once a member has kept a lasting link to this node.
const dialledKey = "peer/dialled"

// GetReady returns a channel that is closed once the node may answer SQL: its first copy is complete, and
// no peer in reach holds commits that this node has lost.
func (n *Network) GetReady() <-chan struct{} { return n.ready }

// recordInboundLink lets the next start know that peers dial this node.
func (n *Network) recordInboundLink() {
	if !n.wasDialled.Swap(true) {
		if err := n.store.SetLocal(dialledKey, []byte{1}, true); err != nil {
			n.wasDialled.Store(false)
			n.logger.Warn("recording an inbound link failed", "error", err)
		}
	}
}

// guardStartup closes n.ready. If expectsInboundLink is set and no dialled peer answers, it waits for a peer to dial.
func (n *Network) guardStartup(expectsInboundLink bool) {
	ctx, cancel := context.WithTimeout(n.lifetime, startupGuardTimeout)
	defer cancel()
	// A peer that has not answered by the timeout is out of reach.
	_ = n.waitUntil(ctx, func() bool { return n.haveAllPeersAnsweredLocked() && (len(n.connections) > 0 || !expectsInboundLink) })

	isLogged := false
	err := n.waitUntil(n.lifetime, func() bool {
		for _, c := range n.connections {
			if c.link.IsRecovering() {
				if !isLogged {
					n.logger.Warn("this node has lost commits, and answers no SQL until it has them back", "member", c.member)
				}
				isLogged = true
				return false
			}
		}
		return n.hasFirstCopy()
	})
	if err != nil {
		return
	}
	if n.listener != nil {
		if err := n.publishAddress(); err != nil {
			n.logger.Error("publishing the advertised address failed", "error", err)
		}
	}
	close(n.ready)
}

func (n *Network) haveAllPeersAnsweredLocked() bool {
	for _, d := range n.dialers {
		if d.connection == nil && !d.hasAttemptEnded {
			return false
		}
	}
	for _, c := range n.connections {
		if !c.link.IsCompared() {
			return false
		}
	}
	return true
}

func (n *Network) hasFirstCopy() bool { return n.holdsAll(n.identity.firstCopy) }
