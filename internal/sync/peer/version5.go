package peer

import (
	"cmp"
	"fmt"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/transport"
)

// This file serves the peers that run the release of cluster version 5. After the finalization they could misread any commit, so
// their links are obsolete: they deliver their commits and lazy values, and their requests for data get no answer.

func isPeerVersion5(c *transport.Channel) bool {
	return c.PeerVersions.Latest < commit.LatestClusterVersion
}

// checkObsolete returns an outdatedPeerError if the cluster version of the latest view is above that of the peer of c.
func (n *Network) checkObsolete(c *transport.Channel) (obsolescence, readErr error) {
	if !isPeerVersion5(c) {
		return nil, nil
	}
	version, err := n.store.GetClusterVersion()
	if err != nil || version <= c.PeerVersions.Latest {
		return nil, err
	}
	return &outdatedPeerError{c.Peer.GetLeaf().Name, version}, nil
}

// outdatedPeerError reports a peer whose release does not support the cluster version. Its text is right on both nodes.
type outdatedPeerError struct {
	member         string
	clusterVersion uint64
}

func (e *outdatedPeerError) Error() string {
	return fmt.Sprintf("the cluster is at version %d, so %s receives no commits; upgrade meshdb on %[2]s", e.clusterVersion, e.member)
}

func (*outdatedPeerError) Unwrap() error { return replication.ErrVersionMismatch }

func (c *connection) isObsolete() bool { return c.obsolescence != nil }

// markIfObsolete precedes the greeting. The peer shows the RelayFault as its sync problem.
func (n *Network) markIfObsolete(c *connection, sent *greeting) (err error) {
	if c.obsolescence, err = n.checkObsolete(c.Channel); c.obsolescence != nil {
		sent.RelayFault = c.obsolescence.Error()
	}
	return err
}

// checkNewlyObsolete fails for a link that has opened before the finalization. The peer's next one is marked.
func (n *Network) checkNewlyObsolete(c *connection) error {
	if c.isObsolete() {
		return nil
	}
	return cmp.Or(n.checkObsolete(c.Channel))
}

// restrictSent removes from the queued messages of an obsolete link those that can carry a commit or a row.
func (c *connection) restrictSent(messages []replication.Message) []replication.Message {
	if !c.isObsolete() {
		return messages
	}
	return slices.DeleteFunc(messages, func(message replication.Message) bool {
		switch message.(type) {
		case *replication.Data, *replication.Block, *replication.RelayStatus: // the last would clear the RelayFault
			return true
		}
		return false
	})
}

// isIgnored reports whether message is a request that an obsolete link leaves unanswered, or would make its peer count as relaying.
func (c *connection) isIgnored(message replication.Message) bool {
	switch message.(type) {
	case *replication.LogRequest, *replication.SnapshotRequest, *replication.ScopeRequest, *replication.RebuildRequest, *replication.BlockRequest, *replication.RelayStatus:
		return c.obsolescence != nil
	}
	return false
}

// startObsoleteLinkLocked follows the peer's greeting. A one-shot link ends with the request to upgrade, once the peer's data is durable here.
func (n *Network) startObsoleteLinkLocked(c *connection) {
	if !c.isObsolete() {
		return
	}
	// The peer lacks every commit since the finalization, so it is neither a route nor the witness of a restore.
	c.peerRelayStatus.Fault, c.hasPeerLostCommits = c.obsolescence.Error(), true
	if !c.isOneShot {
		return
	}
	n.workers.Go(func() {
		if n.waitUntil(n.lifetime, func() bool { return c.isEnded() || c.values != nil && c.link.HasCaughtUp() }) != nil || c.isEnded() {
			return
		}
		if n.usesLazyValues() {
			if err := c.values.FetchAll(n.lifetime); err != nil {
				n.disconnect(c, fmt.Errorf("%w; fetching its lazy values failed: %w", c.obsolescence, err))
			}
		}
		n.disconnect(c, fmt.Errorf("%s has all the commits of %s, but %w", n.identity.GetName(), c.member, c.obsolescence))
	})
}
