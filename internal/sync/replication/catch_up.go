package replication

import (
	"slices"

	"meshdb/internal/model/causal"
)

// This file gives a returning laptop's backlog precedence over what its server receives later. Those commits are mostly the edits
// of the other laptops that return, whose transfer and merge would compete with every laptop's backlog.

// hasOnePeer reports whether all links lead to one member. A serving laptop has two during a one-shot sync.
func (m *Machine) hasOnePeer() bool {
	return !slices.ContainsFunc(m.links, func(link *Link) bool { return link.options.Member != m.links[0].options.Member })
}

// isCatchingUp reports whether this node has one peer, and lacks commits that the peer held when a link opened.
func (m *Machine) isCatchingUp() bool {
	return m.hasOnePeer() && slices.ContainsFunc(m.links, func(link *Link) bool { return !link.checkpoint.hasCaughtUp })
}

func (m *Machine) isMergingBacklog() bool {
	return m.applying != nil && m.applying.size.isLarge() && m.isCatchingUp()
}

// isAfterBacklog reports whether offered commits should be claimed only after the backlog.
func (m *Machine) isAfterBacklog(ranges []causal.Range) bool {
	isAnnounced := func(link *Link) bool { return link.peerSet.common != nil && !link.peerSet.lacksAll(ranges) }
	return m.isMergingBacklog() || m.isCatchingUp() && !slices.ContainsFunc(m.links, isAnnounced)
}

// isWaitingForBacklog reports whether the link's next request would have only commits that follow the backlog's merge.
func (l *Link) isWaitingForBacklog() bool {
	m := l.machine
	return m.isMergingBacklog() && len(dropSatisfied(l.checkpoint.awaitedHere, m.isClaimed)) == 0
}
