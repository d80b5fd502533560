package peer

import (
	"cmp"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/sync/replication"
)

// When a clinic's server is down, each of its laptops would fetch the same commits over the clinic's link. Laptops that can be
// dialled and have the same configured peers form a site instead. They fall back to one server, which refers them to the one that
// fell back first, so that a later one interrupts no transfer. A laptop syncs only through one that precedes it in that order, so
// the references have no cycle.

// referral is the last Referral that a laptop received.
type referral struct {
	address    string
	receivedAt time.Time
}

// getSite returns the name of the site of a node, or "" if it belongs to none.
func getSite(options Options) string {
	if options.Listener == nil || options.AdvertisedAddress != "" || len(options.Peers) == 0 || options.Identity.IsScoped() {
		return ""
	}
	if address, isTCP := options.Listener.Addr().(*net.TCPAddr); !isTCP || address.IP.IsLoopback() {
		return ""
	}
	return strconv.FormatUint(xxhash.Sum64String(strings.Join(slices.Sorted(slices.Values(options.Peers)), " ")), 16)
}

// siteMember is what a laptop of a site tells the server that it has fallen back to. Its other peers get only FallbackMillis.
type siteMember struct {
	Site    string `json:"name"`
	Address string `json:"address"`
	// FallbackMillis is the wall time of the first server that the laptop fell back to, in Unix milliseconds. It is zero on the
	// connection to that server, whose greeting sets it.
	FallbackMillis int64 `json:"fallback_time,omitempty"`
}

// compareFallbacks orders the laptops of a site.
func compareFallbacks(left siteMember, leftName string, right siteMember, rightName string) int {
	return cmp.Or(cmp.Compare(left.FallbackMillis, right.FallbackMillis), strings.Compare(leftName, rightName))
}

// recordSiteLocked takes the site from the peer's greeting.
func (n *Network) recordSiteLocked(c *connection, received greeting) {
	if c.site = received.Site; !c.isOutbound {
		c.site.FallbackMillis = cmp.Or(c.site.FallbackMillis, c.greetedAtMillis)
	}
	if n.isFallback(c) && n.enforced.Addresses[c.member] != "" {
		n.fallbackMillis.CompareAndSwap(0, received.UnixMillis)
	}
}

// isFallback reports whether this node is a laptop of a site, and has dialled c in place of its configured peers.
func (n *Network) isFallback(c *connection) bool {
	return n.site != "" && c.isOutbound && !c.isOneShot && !slices.Contains(n.peerAddresses, c.address)
}

func (n *Network) describeSite(c *connection) siteMember {
	if !n.isFallback(c) {
		return siteMember{FallbackMillis: n.fallbackMillis.Load()}
	}
	address := *n.listener.Addr().(*net.TCPAddr)
	if address.IP.IsUnspecified() {
		address.IP = c.GetLocalAddress().(*net.TCPAddr).IP
	}
	return siteMember{n.site, address.String(), n.fallbackMillis.Load()}
}

// sendReferralsLocked refers the laptops of each site that are linked to this server to the first of them.
func (n *Network) sendReferralsLocked() {
	sites := map[string][]*connection{}
	for _, c := range n.connections {
		if c.site.Site != "" && !c.isPeerScoped() && n.advertisedAddress != "" && c.isRelaying() {
			sites[c.site.Site] = append(sites[c.site.Site], c)
		}
	}
	for _, laptops := range sites {
		first := slices.MinFunc(laptops, func(left, right *connection) int {
			return compareFallbacks(left.site, left.member, right.site, right.member)
		})
		for _, c := range laptops {
			if c.member != first.member && c.referredAddress != first.site.Address {
				c.referredAddress = first.site.Address
				c.link.SendNotice(&replication.Referral{Address: c.referredAddress})
			}
		}
	}
}

func (n *Network) receiveReferralLocked(c *connection, received *replication.Referral) {
	if n.site != "" && c.isOutbound {
		n.referral = referral{received.Address, time.Now()}
		n.updateDialersLocked()
	}
}

// followReferralLocked marks the dialer of the referral in kept, and reports whether its link replaces one to a server. After
// referralLifetime a server must confirm that the other laptop still syncs.
func (n *Network) followReferralLocked(kept map[string]bool) bool {
	if n.referral.address == "" {
		return false
	}
	kept[n.referral.address] = true
	c := n.getDialerLocked(n.referral.address).connection
	return c != nil && n.isUpstreamLocked(c) && time.Since(n.referral.receivedAt) < referralLifetime && !n.needsServerForValuesLocked()
}

// isUpstreamLocked reports whether the laptop of c has a path to a server, and precedes this one, so that the path is not through this one.
func (n *Network) isUpstreamLocked(c *connection) bool {
	return c.isRelaying() && !c.peerRelayStatus.LacksServer && c.site.FallbackMillis != 0 &&
		compareFallbacks(c.site, c.member, siteMember{FallbackMillis: n.fallbackMillis.Load()}, n.identity.GetName()) < 0
}
