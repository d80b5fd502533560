package peer

import (
	"fmt"
	"slices"

	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
)

// revocationCountKey is the local key of the Roster.CountRevocations for which withdrawConfirmations last succeeded.
const revocationCountKey = "peer/revocation-count"

// loadCurrentRoster is Registry.GetRoster for the writers of all connections, of which only one loads a changed roster.
func (n *Network) loadCurrentRoster() (*membership.Roster, error) {
	view := n.store.AcquireView()
	generation := view.GetSettingsGeneration()
	view.Release()
	if loaded := n.members.GetLoadedRoster(); loaded.SettingsGeneration >= generation {
		return loaded, nil
	}
	n.rosterLoadMutex.Lock()
	defer n.rosterLoadMutex.Unlock()
	return n.members.GetRoster()
}

// authorizeMessages returns those of the queued messages that the peer of c may receive. A view can supply messages before watchCommits
// has enforced its revocations, so this checks the latest one, and ends the link if it refuses the peer.
func (n *Network) authorizeMessages(c *connection, messages []replication.Message) []replication.Message {
	members, err := n.loadCurrentRoster()
	if err == nil && members.SettingsGeneration != c.authorizedGeneration {
		if err = members.CheckCredentials(c.Peer); err != nil {
			err = fmt.Errorf("%w: %w", membership.ErrRefused, err)
		}
	}
	if err == nil {
		return messages
	}
	n.disconnect(c, err)
	return slices.DeleteFunc(messages, func(message replication.Message) bool {
		_, isClose := message.(*replication.Close)
		return !isClose
	})
}

// withdrawAfterRevocations calls withdrawConfirmations unless that has succeeded, in any process, since the last revocation in members.
func (n *Network) withdrawAfterRevocations(members *membership.Roster) {
	var handledCount int
	if localstate.Load(n.store, revocationCountKey, &handledCount) == nil && handledCount == members.CountRevocations() || !n.withdrawConfirmations() {
		return
	}
	if err := localstate.Save(n.store, revocationCountKey, members.CountRevocations()); err != nil {
		n.logger.Warn("recording the count of revocations failed", "error", err)
	}
}
