package peer

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meshdb/internal/causal"
	"meshdb/internal/kv"
	"meshdb/internal/store"
	"meshdb/internal/wire"
)

// contactKeyPrefix, with a member's name, is the local key of its contact.
const contactKeyPrefix = "peer/contact/"

// contact is what this node last learned from a member directly.
type contact struct {
	contactedAt time.Time
	// clockSkew is the member's wall time minus this node's.
	clockSkew time.Duration
	// confirmed is a vector of commits that the member holds.
	confirmed causal.Vector
	// confirmedAt, since Network.startedAt, orders the reports of several links. It is not stored.
	confirmedAt time.Duration
	isUnsaved   bool
}

func (c contact) encode() []byte {
	return causal.AppendDots(binary.AppendVarint(binary.AppendVarint(nil, c.contactedAt.UnixMilli()), int64(c.clockSkew)), c.confirmed)
}

func loadContacts(source *store.Store) (map[string]contact, error) {
	stored, err := source.ListLocal(contactKeyPrefix)
	if err != nil {
		return nil, err
	}
	contacts := make(map[string]contact, len(stored))
	for key, encoded := range stored {
		reader := wire.NewReader(encoded)
		contacts[strings.TrimPrefix(key, contactKeyPrefix)] = contact{
			contactedAt: time.UnixMilli(reader.ReadVarint()), clockSkew: time.Duration(reader.ReadVarint()), confirmed: causal.ReadDots(&reader),
		}
		if err := reader.Finish(); err != nil {
			return nil, fmt.Errorf("%w: %s: %w", kv.ErrCorrupt, key, err)
		}
	}
	return contacts, nil
}

func (n *Network) getContact(member string) contact {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.getContactLocked(member)
}

func (n *Network) getContactLocked(member string) contact {
	for _, c := range n.connections {
		if c.member == member {
			n.recordContactLocked(c)
		}
	}
	return n.contacts[member]
}

// recordContactLocked copies a connection's state, unless another has heard from the member since.
func (n *Network) recordContactLocked(c *connection) {
	if confirmed := c.link.GetConfirmed(); confirmed != nil && c.lastReceivedAt >= n.contacts[c.member].confirmedAt {
		n.recordConfirmedLocked(c.member, c.lastReceivedAt, confirmed)
	}
}

func (n *Network) recordConfirmedLocked(member string, confirmedAt time.Duration, confirmed causal.Vector) {
	recorded := n.contacts[member]
	recorded.contactedAt = n.getWallTime().Add(confirmedAt - time.Since(n.startedAt))
	recorded.confirmed, recorded.confirmedAt, recorded.isUnsaved = confirmed, confirmedAt, true
	n.contacts[member] = recorded
}

func (n *Network) recordClockSkewLocked(member string, skew time.Duration) {
	recorded := n.contacts[member]
	recorded.contactedAt, recorded.clockSkew, recorded.isUnsaved = n.getWallTime(), skew, true
	n.contacts[member] = recorded
}

func (n *Network) saveContactsPeriodically() {
	ticker := time.NewTicker(contactSaveInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-n.contactsChanged:
		case <-n.lifetime.Done():
			return
		}
		if err := n.saveContacts(); err != nil {
			n.logger.Warn("saving the members' last contacts failed", "error", err)
		}
	}
}

// saveContacts stores the contacts that have changed, with one fsync.
func (n *Network) saveContacts() error {
	unsaved := map[string]contact{}
	n.mutex.Lock()
	for _, c := range n.connections {
		n.recordContactLocked(c)
	}
	for member, recorded := range n.contacts {
		if recorded.isUnsaved {
			recorded.isUnsaved = false
			unsaved[member], n.contacts[member] = recorded, recorded
		}
	}
	n.mutex.Unlock()
	for member, recorded := range unsaved {
		delete(unsaved, member)
		if err := n.store.SetLocal(contactKeyPrefix+member, recorded.encode(), len(unsaved) == 0); err != nil {
			return err
		}
	}
	return nil
}

// Member describes a member as this node knows it.
type Member struct {
	Name            string `json:"name"`
	IsAdministrator bool   `json:"administrator"`
	IsRevoked       bool   `json:"revoked"`
	IsSelf          bool   `json:"self"`
	IsConnected     bool   `json:"connected"`
	Address         string `json:"address,omitempty"` // advertised
	// LastContact is zero if this node never exchanged a message or bundle with the member.
	LastContact time.Time `json:"last_contact,omitzero"`
	// CommitsBehind counts this node's commits that the member has not confirmed to it.
	CommitsBehind int64 `json:"commits_behind"`
}

// ListMembers returns the members, ordered by name.
func (n *Network) ListMembers() ([]Member, error) {
	members, err := n.getMembership()
	if err != nil {
		return nil, err
	}
	isConnected := map[string]bool{}
	n.mutex.Lock()
	for _, c := range n.connections {
		n.recordContactLocked(c)
		isConnected[c.member] = isConnected[c.member] || c.link.IsCompared() && c.link.IsResponsive()
	}
	contacts := maps.Clone(n.contacts)
	n.mutex.Unlock()

	graph := n.store.GetGraph()
	local := graph.Expand(graph.GetVector())
	commitCount := causal.CountCommits(local.ListMissing(nil))
	var listed []Member
	for _, name := range slices.Sorted(maps.Keys(members.newest)) {
		member := Member{
			Name: name, IsAdministrator: members.newest[name].getLeaf().isAdministrator, IsRevoked: members.isRevoked(name),
			IsSelf: name == n.identity.GetName(), IsConnected: isConnected[name], Address: members.addresses[name],
			LastContact: contacts[name].contactedAt,
		}
		if !member.IsSelf {
			member.CommitsBehind = commitCount
			for epoch, last := range graph.Expand(contacts[name].confirmed) {
				member.CommitsBehind -= int64(min(last, local[epoch]))
			}
		}
		listed = append(listed, member)
	}
	return listed, nil
}
