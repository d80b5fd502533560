package peer

import "context"

// GetReady returns a channel that is closed once the node may answer SQL: its first copy is complete, and
// no peer in reach holds commits that this node has lost.
func (n *Network) GetReady() <-chan struct{} { return n.ready }

func (n *Network) guardStartup() {
	ctx, cancel := context.WithTimeout(n.lifetime, startupGuardTimeout)
	defer cancel()
	_ = n.waitUntil(ctx, n.haveAllPeersAnsweredLocked) // a peer that has not answered by now is out of reach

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
