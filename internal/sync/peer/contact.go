package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

// contactKeyPrefix, with a member's name, is the local key of its contact.
const contactKeyPrefix = "peer/last-contact/"

// format3ContactKeyPrefix is contactKeyPrefix before format 4, whose value has the confirmed vector in place of its count.
const format3ContactKeyPrefix = "peer/contact/"

// nodeKeyPrefix, with a member's name, is the local key of contact.nodeKey.
const nodeKeyPrefix = "peer/contact-key/"

// contact is what this node last learned from a member directly.
type contact struct {
	contactedAt time.Time
	// clockSkew is the member's wall time minus this node's.
	clockSkew time.Duration
	version   string
	// vectors is nil once they are stored; see loadConfirmed.
	vectors *contactVectors
	// nodeKey is that of the node which sent vectors. It is nil if they are of an earlier process; see loadContactKey.
	nodeKey []byte
	// confirmedCount counts the confirmed commits that this node held too. isAhead means that there were others.
	confirmedCount int64
	isAhead        bool
	// confirmedAt, since Network.startedAt, orders the reports of several links. It is not stored.
	confirmedAt time.Duration
	// lost is what the member had confirmed earlier and lacks. The link that told it so can have been cut. It is not stored.
	lost []causal.Dot
	// unreceived is Link.ListUnreceived of the last link. It is stored under unreceivedKeyPrefix.
	unreceived []causal.Dot
	// linkedAt is when a link last showed the confirmed commits in this process, or zero. It is stored under linkTimeKeyPrefix.
	linkedAt time.Time
	// isReported is true once this process has compared confirmedCount with its report on the member. It is not stored.
	isReported bool
	isUnsaved  bool
}

func (c contact) encode() []byte {
	encoded := binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(nil, c.contactedAt.UnixMilli()), int64(c.clockSkew)), c.confirmedCount)
	if encoded = append(encoded, 0); c.isAhead {
		encoded[len(encoded)-1] = 1
	}
	return append(encoded, c.version...)
}

// loadContacts returns those of format 3 as unsaved, so that saveContacts replaces them.
func loadContacts(source *store.Store) (map[string]contact, error) {
	contacts := map[string]contact{}
	for _, prefix := range []string{format3ContactKeyPrefix, contactKeyPrefix} {
		stored, err := source.ListLocal(prefix)
		if err != nil {
			return nil, err
		}
		for key, encoded := range stored {
			reader := wire.NewReader(encoded)
			loaded := contact{contactedAt: time.UnixMilli(reader.ReadVarint()), clockSkew: time.Duration(reader.ReadVarint())}
			if prefix == contactKeyPrefix {
				loaded.confirmedCount, loaded.isAhead = reader.ReadVarint(), reader.ReadUint8() != 0
			} else {
				loaded.vectors, loaded.isUnsaved = &contactVectors{confirmed: causal.ReadDots(&reader)}, true
				loaded.confirmedCount, loaded.isAhead = countCommon(source.GetGraph(), loaded.vectors.confirmed)
			}
			loaded.version = string(reader.ReadFixed(len(reader.Remaining())))
			if err := reader.Finish(); err != nil {
				return nil, fmt.Errorf("%w: %s: %w", kv.ErrCorrupt, key, err)
			}
			contacts[strings.TrimPrefix(key, prefix)] = loaded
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
	if commitCount, isCompared := c.link.CountConfirmed(); isCompared && !c.isPeerTemporary && c.lastReceivedAt >= n.contacts[c.member].confirmedAt {
		n.recordConfirmedLocked(c.Peer.GetLeaf(), c.lastReceivedAt, c.vectors, commitCount, false)
		recorded := n.contacts[c.member]
		recorded.lost, recorded.linkedAt = c.link.ListLostByPeer(), recorded.contactedAt
		recorded.unreceived = c.link.ListUnreceived()
		n.contacts[c.member] = recorded
	}
}

func (n *Network) recordConfirmedLocked(member *membership.Certificate, confirmedAt time.Duration, vectors *contactVectors, commitCount int64, isAhead bool) {
	recorded := n.contacts[member.Name]
	recorded.nodeKey = member.NodeKey
	if confirmedAt != recorded.confirmedAt {
		recorded.contactedAt = n.wallClock.convertInstant(confirmedAt)
	}
	recorded.isReported = recorded.isReported && recorded.confirmedCount == commitCount
	recorded.confirmedCount, recorded.isAhead = commitCount, isAhead
	recorded.vectors, recorded.confirmedAt, recorded.isUnsaved = vectors, confirmedAt, true
	n.contacts[member.Name] = recorded
}

// loadContactKey returns the key of the node whose vector loadConfirmed returns, or nil if that is unknown.
func (n *Network) loadContactKey(member string) []byte {
	nodeKey := n.getContact(member).nodeKey
	if nodeKey == nil {
		nodeKey, _ = n.store.GetLocal(nodeKeyPrefix + member)
	}
	return nodeKey
}

func (n *Network) recordGreetingLocked(member string, received greeting) {
	recorded := n.contacts[member]
	recorded.contactedAt, recorded.clockSkew = n.getWallTime().Round(0), time.UnixMilli(received.UnixMillis).Sub(n.getWallTime())
	n.contacts[member] = recorded
	n.recordReleaseLocked(member, received.Version)
	delete(n.refusals, member)
	n.updateClockOffsetLocked()
}

// saveContacts stores the contacts that have changed, with one fsync.
func (n *Network) saveContacts() error {
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	unsaved, values, finalVectors := map[string]contact{}, map[string][]byte{}, map[string]*contactVectors{}
	n.mutex.Lock()
	for _, c := range n.connections {
		n.recordContactLocked(c)
	}
	for member, recorded := range n.contacts {
		if recorded.isUnsaved || recorded.vectors != nil {
			recorded.isUnsaved = false
			if unsaved[member], n.contacts[member] = recorded, recorded; n.encodeVectorsLocked(values, member, recorded) {
				finalVectors[member] = recorded.vectors
			}
		}
	}
	for _, member := range n.listExpiredBaselinesLocked(len(unsaved)) {
		values[baselinesKeyPrefix+member] = nil
	}
	n.mutex.Unlock()

	for key, value := range values {
		if err := n.store.SetLocal(key, value, false); err != nil {
			return err
		}
	}
	for member, recorded := range unsaved {
		delete(unsaved, member)
		err := errors.Join(n.saveLinkTime(member, recorded.linkedAt), n.saveUnreceived(member, recorded.unreceived))
		if recorded.nodeKey != nil {
			err = errors.Join(err, n.store.SetLocal(nodeKeyPrefix+member, recorded.nodeKey, false))
		}
		if err := errors.Join(err, n.store.SetLocal(contactKeyPrefix+member, recorded.encode(), false)); err != nil {
			return err
		}
		if err := n.store.SetLocal(format3ContactKeyPrefix+member, nil, len(unsaved) == 0); err != nil {
			return err
		}
	}

	n.mutex.Lock()
	defer n.mutex.Unlock()
	for member, vectors := range finalVectors {
		if recorded := n.contacts[member]; recorded.vectors == vectors {
			recorded.vectors = nil
			n.contacts[member] = recorded
		}
	}
	return nil
}
