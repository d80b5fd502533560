package peer

import (
	"errors"
	"strconv"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/membership"
)

// withdrawConfirmations marks the commits of this node and of revoked members as unconfirmed unless the last contact with some member that is not
// revoked shows them. It is called when a member has lost commits or is revoked, and after commits have come from a copy of this
// node. A failure is logged.
func (n *Network) withdrawConfirmations() (hasSucceeded bool) {
	members, err := n.members.GetRoster()
	var onlyHere []causal.Range
	if err == nil {
		n.forgetRevokedServers(members)
		onlyHere, err = n.listOnlyHere(members)
	}
	for _, commits := range onlyHere {
		err = errors.Join(err, n.store.AddUnconfirmed(commits))
	}
	if err != nil {
		n.logger.Warn("withdrawing the confirmations of a member failed", "error", err)
	}
	return err == nil
}

// withdrawValueConfirmations makes the lazy values that member has confirmed count as only here, until a server answers for them again.
func (n *Network) withdrawValueConfirmations(member string) {
	if err := n.values.WithdrawConfirmations(member, func(valuestore.Key) bool { return true }); err != nil {
		n.logger.Warn("withdrawing the confirmations of lazy values failed", "member", member, "error", err)
	}
}

// forgetRevokedServers withdraws the confirmations of lazy values by revoked members.
func (n *Network) forgetRevokedServers(members *membership.Roster) {
	var revoked []string
	for name := range members.Addresses {
		if members.IsRevoked(name) {
			revoked = append(revoked, name)
		}
	}
	if err := n.values.ForgetServers(revoked); err != nil {
		n.logger.Warn("withdrawing the confirmations of lazy values failed", "error", err)
	}
}

// listOnlyHere returns the commits of this node and of revoked members that count as confirmed, and that no contact shows.
func (n *Network) listOnlyHere(members *membership.Roster) ([]causal.Range, error) {
	graph, self := n.store.GetGraph(), n.identity.GetName()
	departureCounts := countDepartures(members)
	own := graph.SelectAll().SelectNodes(func(node string) bool { return node == self || departureCounts[node] > 0 })
	confirmed := own.Clone()
	confirmed.Truncate(n.store.ListUnconfirmed())
	n.mutex.Lock()
	for _, c := range n.connections {
		n.recordContactLocked(c)
	}
	contacts := n.listLatestContactsLocked()
	n.mutex.Unlock()
	held := graph.NewSet(nil)
	for _, member := range contacts {
		if member == self || members.IsRevoked(member) || members.IsScoped(member) && !n.identity.IsScoped() {
			continue
		} else if confirmed.CountMissing(held) == 0 {
			break
		} else if departureCounts[member] > 0 && !members.HasValidKey(member, n.loadContactKey(member)) {
			continue // the contact was with an earlier node of that name
		}
		vector, err := n.loadConfirmed(member)
		if err != nil {
			return nil, err
		}
		held.Unite(graph.Expand(vector))
	}
	onlyHere := confirmed.ListMissing(held)
	for index := range onlyHere {
		onlyHere[index].Last = own.GetLast(onlyHere[index].Epoch)
	}
	return onlyHere, nil
}

// linkTimeKeyPrefix, with a member's name, is the local key of contact.linkedAt, in Unix microseconds.
const linkTimeKeyPrefix = "peer/link-time/"

func (n *Network) saveLinkTime(member string, linkedAt time.Time) error {
	if linkedAt.IsZero() {
		return nil
	}
	return n.store.SetLocal(linkTimeKeyPrefix+member, strconv.AppendInt(nil, linkedAt.UnixMicro(), 10), false)
}

// precedesLastLink reports whether member is known to have written header before the last message of a link to it.
func (n *Network) precedesLastLink(member string, header bundle.Header) bool {
	known := n.getContact(member)
	linkedMicros := known.linkedAt.UnixMicro()
	if known.linkedAt.IsZero() && localstate.Load(n.store, linkTimeKeyPrefix+member, &linkedMicros) != nil {
		return false
	}
	return linkedMicros <= n.getWallTime().UnixMicro() && header.UnixMicros < linkedMicros+known.clockSkew.Microseconds() &&
		!n.isAnswerSince(header, time.UnixMicro(linkedMicros))
}
