package peer

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/kv"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
)

// A contact's vectors have an entry for each member, so they are in memory only until they are stored.

// With a member's name, these are the local keys of the vector that it has confirmed, and of the baselines of its next link.
const (
	confirmedKeyPrefix = "peer/confirmed/"
	baselinesKeyPrefix = "peer/baselines/"
)

// maxBaselineMemberCount bounds the contacts with stored baselines, which take 17 bytes for each member.
const maxBaselineMemberCount = 1024

// contactVectors is the source of a contact's latest vectors: a link, or else the vector of a bundle. Network.mutex guards it.
type contactVectors struct {
	link      *replication.Link
	confirmed causal.Vector
	// savedCount is the contact's confirmedCount when the link's vectors were last stored, if hasBeenSaved.
	savedCount   int64
	hasBeenSaved bool
}

func (v *contactVectors) getConfirmed() causal.Vector {
	if v.link != nil {
		return v.link.GetConfirmed()
	}
	return slices.Clone(v.confirmed)
}

// loadConfirmed returns a vector of commits that member holds, according to the last contact.
func (n *Network) loadConfirmed(member string) (confirmed causal.Vector, _ error) {
	n.mutex.Lock()
	unsaved := n.getContactLocked(member).vectors
	if unsaved != nil {
		confirmed = unsaved.getConfirmed()
	}
	if n.mutex.Unlock(); unsaved != nil {
		return confirmed, nil
	}
	encoded, err := n.store.GetLocal(confirmedKeyPrefix + member)
	if encoded == nil {
		return nil, err
	}
	reader := wire.NewReader(encoded)
	confirmed = causal.ReadDots(&reader)
	return confirmed, kv.MarkCorrupt(reader.Finish())
}

// loadLinkOptions returns the options of a new link that come from the last contact with the member of leaf.
func (n *Network) loadLinkOptions(leaf *membership.Certificate) (options replication.LinkOptions, err error) {
	member := leaf.Name
	n.mutex.Lock()
	if unsaved := n.getContactLocked(member).vectors; unsaved != nil && unsaved.link != nil {
		options.Baselines = unsaved.link.ListBaselines()
	}
	if n.mutex.Unlock(); options.Baselines == nil {
		encoded, _ := n.store.GetLocal(baselinesKeyPrefix + member) // without them the link sends whole vectors
		options.Baselines = replication.DecodeBaselines(encoded)
	}
	// A node has lost nothing that an earlier one of its name had. A scoped node lacks enrolments, and needs its base from any server.
	if !n.identity.IsScoped() && !leaf.IsScoped {
		members, err := n.members.GetRoster()
		options.IsPeerNew = err == nil && members.IsUnknownNode(leaf)
		if contactKey := n.loadContactKey(member); contactKey != nil && !bytes.Equal(contactKey, leaf.NodeKey) {
			return options, nil
		}
	}
	options.Confirmed, err = n.loadConfirmed(member)
	return options, err
}

// encodeVectorsLocked adds the changed vectors of a contact to values, by local key. isFinal means that they can then leave memory.
func (n *Network) encodeVectorsLocked(values map[string][]byte, member string, known contact) (isFinal bool) {
	vectors := known.vectors
	if vectors == nil {
		return false
	}
	hasEnded := n.connections[vectors.link] == nil
	if hasEnded || !vectors.hasBeenSaved || vectors.savedCount != known.confirmedCount {
		values[confirmedKeyPrefix+member] = causal.AppendDots(nil, vectors.getConfirmed())
	}
	if vectors.link != nil && (hasEnded || !vectors.hasBeenSaved) {
		values[baselinesKeyPrefix+member] = replication.EncodeBaselines(vectors.link.ListBaselines())
	}
	vectors.savedCount, vectors.hasBeenSaved = known.confirmedCount, true
	return hasEnded
}

// listExpiredBaselinesLocked returns the members that savedCount recent contacts can have displaced from the latest maxBaselineMemberCount.
func (n *Network) listExpiredBaselinesLocked(savedCount int) []string {
	if len(n.contacts) <= maxBaselineMemberCount || savedCount == 0 {
		return nil
	}
	members := n.listLatestContactsLocked()
	return members[maxBaselineMemberCount:min(len(members), maxBaselineMemberCount+savedCount)]
}

// listLatestContactsLocked returns the members with a contact, the latest first.
func (n *Network) listLatestContactsLocked() []string {
	times := make(map[string]int64, len(n.contacts))
	for member, known := range n.contacts {
		times[member] = known.contactedAt.UnixMicro()
	}
	return slices.SortedFunc(maps.Keys(times), func(left, right string) int { return cmp.Compare(times[right], times[left]) })
}

// recordPastDisconnects tells the log what the latest contacts of earlier processes hold.
func (n *Network) recordPastDisconnects() error {
	members := n.listLatestContactsLocked() // the network has not started
	for _, member := range members[:min(len(members), commitlog.MaxPendingDepartureCount)] {
		confirmed, err := n.loadConfirmed(member)
		if err != nil {
			return err
		}
		n.store.RecordPeerDisconnect(member, confirmed)
	}
	return nil
}

// countCommon returns how many commits of confirmed this node holds, and whether it lacks any.
func countCommon(graph *causal.Graph, confirmed causal.Vector) (commitCount int64, isAhead bool) {
	held := graph.Expand(confirmed)
	missingCount := held.CountMissing(graph.SelectAll())
	return held.CountCommits() - missingCount, missingCount > 0
}
