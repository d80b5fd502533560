package peer

import (
	"fmt"
	"maps"
	"slices"

	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
)

// revocationCountKey is the local key of the Roster.CountRevocations for which withdrawAfterRevocations last succeeded.
const revocationCountKey = "peer/revocation-counts"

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

// withdrawAfterRevocations withdraws the confirmations of the members that were revoked since it last succeeded, in any process.
func (n *Network) withdrawAfterRevocations(members *membership.Roster) {
	counts, handledCounts := members.CountRevocations(), map[string]int{}
	err := localstate.Load(n.store, revocationCountKey, &handledCounts)
	if err == nil && maps.Equal(counts, handledCounts) {
		return
	}
	// A pin names its holder, so the answers of a replacement under the same name are withdrawn too, and asked for again.
	revoked := slices.DeleteFunc(slices.Collect(maps.Keys(counts)), func(name string) bool { return counts[name] == handledCounts[name] })
	if err = n.values.ForgetServers(revoked); n.withdrawConfirmations() && err == nil {
		err = localstate.Save(n.store, revocationCountKey, counts)
	}
	if err != nil {
		n.logger.Warn("withdrawing the confirmations of revoked members failed", "error", err)
	}
}
