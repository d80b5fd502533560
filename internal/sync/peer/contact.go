package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// contactKeyPrefix, with a member's name, is the local key of its contact.
const contactKeyPrefix = "peer/contact/"

// contact is what this node last learned from a member directly.
type contact struct {
	contactedAt time.Time
	// clockSkew is the member's wall time minus this node's.
	clockSkew time.Duration
	version   string
	// confirmed is a vector of commits that the member holds.
	confirmed causal.Vector
	// confirmedAt, since Network.startedAt, orders the reports of several links. It is not stored.
	confirmedAt time.Duration
	// lost is what the member had confirmed earlier and lacks. The link that told it so can have been cut. It is not stored.
	lost []causal.Dot
	// unreceived is Link.ListUnreceived of the last link. It is stored under unreceivedKeyPrefix.
	unreceived []causal.Dot
	// linkedAt is when a link last showed confirmed in this process, or zero. It is stored under linkTimeKeyPrefix.
	linkedAt time.Time
	// isReported is true once this process has compared confirmed with its report on the member. It is not stored.
	isReported bool
	isUnsaved  bool
}

func (c contact) encode() []byte {
	encoded := causal.AppendDots(binary.AppendVarint(binary.AppendVarint(nil, c.contactedAt.UnixMilli()), int64(c.clockSkew)), c.confirmed)
	return append(encoded, c.version...)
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
			version: string(reader.ReadFixed(len(reader.Remaining()))),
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
	if confirmed := c.link.GetConfirmed(); confirmed != nil && !c.isPeerTemporary && c.lastReceivedAt >= n.contacts[c.member].confirmedAt {
		n.recordConfirmedLocked(c.member, c.lastReceivedAt, confirmed)
		recorded := n.contacts[c.member]
		recorded.lost, recorded.linkedAt = c.link.ListLostByPeer(), recorded.contactedAt
		recorded.unreceived = c.link.ListUnreceived()
		n.contacts[c.member] = recorded
	}
}

func (n *Network) recordConfirmedLocked(member string, confirmedAt time.Duration, confirmed causal.Vector) {
	recorded := n.contacts[member]
	if confirmedAt != recorded.confirmedAt {
		recorded.contactedAt = n.wallClock.convertInstant(confirmedAt)
	}
	recorded.isReported = recorded.isReported && slices.Equal(recorded.confirmed, confirmed)
	recorded.confirmed, recorded.confirmedAt, recorded.isUnsaved = confirmed, confirmedAt, true
	n.contacts[member] = recorded
}

func (n *Network) recordGreetingLocked(member string, received greeting) {
	recorded := n.contacts[member]
	recorded.contactedAt, recorded.clockSkew = n.getWallTime().Round(0), time.UnixMilli(received.UnixMillis).Sub(n.getWallTime())
	recorded.version, recorded.isUnsaved = fmt.Sprintf("%.*s", maxNameBytes, received.Version), true
	n.contacts[member] = recorded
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
		if err := errors.Join(n.saveLinkTime(member, recorded.linkedAt), n.saveUnreceived(member, recorded.unreceived)); err != nil {
			return err
		}
		if err := n.store.SetLocal(contactKeyPrefix+member, recorded.encode(), len(unsaved) == 0); err != nil {
			return err
		}
	}
	return nil
}
