package peer

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"meshdb/internal/sync/membership"

	"github.com/cespare/xxhash/v2"
)

// errLinkReplaced closes a link that the topology no longer includes.
var errLinkReplaced = errors.New("the link is no longer needed")

// topology decides whom to dial. A server links to its first reachable successor on a ring of all servers,
// which keeps every partition connected, and to RandomLinkCount others, which keeps paths short. Servers
// that it had to skip are retried, so the links return to the same set when a partition heals.
type topology struct {
	peerAddresses []string
	// site is set on a laptop that other laptops can dial; see site.go.
	site           string
	referral       referral
	fallbackMillis atomic.Int64 // see siteMember
	valueDemand    valueDemand
	// ringOrder and randomOrder hold the other advertising members, in this node's order of preference.
	ringOrder, randomOrder []string
	dialers                map[string]*dialer // by address
	// isAskingServers is set by hasAskedServersLocked, until the Loss ends or grows.
	isAskingServers bool
	// isCheckingServers is set until the end of a start for which readiness.NeedsServerCheck holds.
	isCheckingServers bool
}

// RankServers returns servers in the two orders in which self prefers them: around the ring from its own
// position, and in an order that is random for each node and stable as members come and go.
func RankServers(self string, servers []string) (ringOrder, randomOrder []string) {
	sortBy := func(getRank func(name string) uint64) []string {
		return slices.SortedFunc(slices.Values(servers), func(left, right string) int { return cmp.Compare(getRank(left), getRank(right)) })
	}
	return sortBy(func(name string) uint64 { return xxhash.Sum64String(name) - xxhash.Sum64String(self) }),
		sortBy(func(name string) uint64 { return xxhash.Sum64String(self + "/" + name) })
}

func (t *topology) rankServers(self string, members *membership.Roster) {
	t.ringOrder, t.randomOrder = RankServers(cmp.Or(t.site, self), members.ListServers(self))
}

// updateDialersLocked starts and stops dialers to match the topology.
func (n *Network) updateDialersLocked() {
	if n.listener == nil || n.isClosed {
		return
	}
	for _, d := range n.dialers {
		d.observeLink()
	}
	kept, hasWorkingPeer := map[string]bool{}, false
	for _, address := range n.peerAddresses {
		kept[address], n.getDialerLocked(address).isPreferred = true, true
		hasWorkingPeer = n.getDialerLocked(address).isWorking() || hasWorkingPeer
	}
	if len(n.connections) == 0 {
		n.fallbackMillis.Store(0)
	}
	visited := map[string]bool{}
	if n.advertisedAddress != "" {
		n.linkServersLocked(n.ringOrder, 1, visited, kept)
		n.linkServersLocked(n.randomOrder, RandomLinkCount, visited, kept)
	} else if hasWorkingPeer {
		n.referral = referral{}
		n.fallbackMillis.Store(0)
	} else if !n.followReferralLocked(kept) {
		n.linkServersLocked(n.listSubstitutesLocked(), 1, visited, kept)
	}
	if n.GetLoss() != nil || n.isCheckingServers {
		n.linkServersLocked(n.randomOrder, len(n.randomOrder), visited, kept)
	}
	for address, unneeded := range n.dialers {
		if !kept[address] {
			unneeded.stop()
			delete(n.dialers, address)
		}
	}
}

// listSubstitutesLocked returns the servers in a laptop's order. A scoped one prefers that of its last download, since another sends a whole copy.
func (n *Network) listSubstitutesLocked() []string {
	if source := n.scopeReplica.GetLastSource(); slices.Contains(n.randomOrder, source) {
		return append([]string{source}, n.randomOrder...)
	}
	return n.randomOrder
}

// linkServersLocked goes through the servers that are not yet visited until linkCount of them work, and
// marks the dialers that it needs in kept.
func (n *Network) linkServersLocked(servers []string, linkCount int, visited, kept map[string]bool) {
	for rank, name := range servers {
		if linkCount == 0 {
			return
		}
		if visited[name] {
			continue
		}
		visited[name] = true
		address := n.enforced.Addresses[name]
		if n.hasOtherLinkLocked(name, n.dialers[address]) {
			linkCount--
			continue
		}
		if rank == 0 {
			n.getDialerLocked(address).isPreferred = true
		}
		if kept[address] = true; n.getDialerLocked(address).isWorking() {
			linkCount--
		}
	}
}

// hasOtherLinkLocked reports whether a lasting link to member makes own, which can be nil, redundant. When two
// servers have dialled each other, the one with the higher name closes its own link.
func (n *Network) hasOtherLinkLocked(member string, own *dialer) bool {
	for _, c := range n.connections {
		if c.member != member || c.isOneShot || !c.isRelaying() {
			continue
		}
		if c.isOutbound && slices.Contains(n.peerAddresses, c.address) || !c.isOutbound && (own == nil || n.identity.GetName() > member) {
			return true
		}
	}
	return false
}
