package peer

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/scopelink"

	"github.com/cespare/xxhash/v2"
)

// errLinkReplaced closes a link that the topology no longer includes.
var errLinkReplaced = errors.New("the link is no longer needed")

// topology decides whom to dial. A server links to its first reachable successor on each of RingCount rings of all servers.
// One ring keeps every partition connected, the others keep paths short, and every server has equally many links. Servers
// that it had to skip are retried, so the links return to the same set when a partition heals.
type topology struct {
	peerAddresses []string
	// site is set on a laptop that other laptops can dial; see site.go.
	site           string
	referral       referral
	fallbackMillis atomic.Int64 // see siteMember
	valueDemand    valueDemand
	// ringOrders and randomOrder hold the other advertising members, in this node's orders of preference.
	ringOrders  [RingCount][]string
	randomOrder []string
	dialers     map[string]*dialer // by address
	// isAskingServers is set by hasAskedServersLocked, until the Loss ends or grows.
	isAskingServers bool
	// isCheckingServers is set until the end of a start for which readiness.NeedsServerCheck holds.
	isCheckingServers bool
}

func sortServers(servers []string, getRank func(name string) uint64) []string {
	return slices.SortedFunc(slices.Values(servers), func(left, right string) int { return cmp.Compare(getRank(left), getRank(right)) })
}

// ListRingOrders returns servers in the order around each ring, from the position of self.
func ListRingOrders(self string, servers []string) (orders [RingCount][]string) {
	for ringIndex := range orders {
		getPosition := func(name string) uint64 { return xxhash.Sum64String(strings.Repeat("/", ringIndex) + name) }
		orders[ringIndex] = sortServers(servers, func(name string) uint64 { return getPosition(name) - getPosition(self) })
	}
	return orders
}

// rankServers sets the orders. randomOrder differs for each node or site, and is stable as members come and go.
func (t *topology) rankServers(self string, members *membership.Roster) {
	servers := members.ListServers(self)
	t.ringOrders = ListRingOrders(self, servers)
	t.randomOrder = sortServers(servers, func(name string) uint64 { return xxhash.Sum64String(cmp.Or(t.site, self) + "/" + name) })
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
		for _, order := range n.ringOrders {
			n.linkServersLocked(order, 1, visited, kept)
		}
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

// listSubstitutesLocked returns the servers in a laptop's order. A scoped one prefers that of its last download, since another sends a whole copy,
// and then follows the order of its scope, whose first servers have its index.
func (n *Network) listSubstitutesLocked() []string {
	if !n.identity.IsScoped() {
		return n.randomOrder
	}
	base := n.scopeReplica.GetScopeBase()
	order := scopelink.SortSubstitutes(base.Scope, n.randomOrder)
	if slices.Contains(order, base.Source) {
		return append([]string{base.Source}, order...)
	}
	return order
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
