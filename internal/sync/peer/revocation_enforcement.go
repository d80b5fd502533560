package peer

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
)

// revocationCountKey is the local key of the countDepartures for which WithdrawEndedConfirmations last succeeded.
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
		err = n.checkNewlyObsolete(c)
	}
	if err == nil {
		return c.restrictSent(messages)
	}
	n.disconnect(c, err)
	return slices.DeleteFunc(messages, func(message replication.Message) bool {
		_, isClose := message.(*replication.Close)
		return !isClose
	})
}

// countDepartures returns, by name, a number that grows whenever a node of that name is revoked, or another joins in its place.
func countDepartures(members *membership.Roster) map[string]int {
	counts := members.CountRevocations()
	for name, count := range members.CountReplacements() {
		counts[name] += count
	}
	return counts
}

// WithdrawEndedConfirmations withdraws the confirmations of the members that were revoked or replaced since it last succeeded, in any process.
// It follows each change of the roster by itself, but asynchronously. A failure is logged.
func (n *Network) WithdrawEndedConfirmations() {
	n.withdrawalMutex.Lock()
	defer n.withdrawalMutex.Unlock()
	members, err := n.members.GetRoster()
	if err != nil {
		return // watchCommits logs it
	}
	counts, handledCounts := countDepartures(members), map[string]int{}
	if err = localstate.Load(n.store, revocationCountKey, &handledCounts); err == nil && maps.Equal(counts, handledCounts) {
		return
	}
	// A pin names its holder, so the answers of a replacement under the same name are withdrawn too, and asked for again.
	departed := slices.DeleteFunc(slices.Collect(maps.Keys(counts)), func(name string) bool { return counts[name] == handledCounts[name] })
	contacted, err := n.voidContacts(departed)
	for _, member := range contacted { // ForgetServers would also void the answers on an open link to the replacement
		err = errors.Join(err, n.values.WithdrawConfirmations(member, func(valuestore.Key) bool { return true }))
	}
	err = errors.Join(err, n.values.AdoptValues(n.lifetime, contacted))
	if n.withdrawConfirmations() && err == nil {
		err = localstate.Save(n.store, revocationCountKey, counts)
	}
	if err != nil {
		n.logger.Warn("withdrawing the confirmations of revoked or replaced members failed", "error", err)
	}
}

// isReplaced is membership.IsReplaced for the latest view.
func (n *Network) isReplaced(leaf *membership.Certificate) (bool, error) {
	members, err := n.members.GetRoster()
	if err != nil {
		return false, err
	}
	view := n.store.AcquireView()
	defer view.Release()
	return membership.IsReplaced(view, leaf, members)
}

// voidContacts invalidates the contact.nodeKey of each of members, so that its last contact confirms nothing. An open link records
// its key again. It returns those of members that have a contact.
func (n *Network) voidContacts(members []string) (contacted []string, _ error) {
	n.mutex.Lock()
	for _, member := range members {
		if known := n.getContactLocked(member); !known.contactedAt.IsZero() {
			known.nodeKey, known.isUnsaved = []byte{0}, true
			n.contacts[member], contacted = known, append(contacted, member)
		}
	}
	n.mutex.Unlock()
	return contacted, n.saveContacts()
}
