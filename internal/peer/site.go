package peer

import (
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/replication"
)

// When a clinic's server is down, each of its laptops would fetch the same commits over the clinic's link. Laptops that can be
// dialled and have the same configured peers form a site instead. They fall back to one server, which refers them to the one with
// the lowest name. A laptop syncs only through a lower name, so the references have no cycle.

// referral is the last Referral that a laptop received.
type referral struct {
	address    string
	receivedAt time.Time
}

// getSite returns the name of the site of a node, or "" if it belongs to none.
func getSite(options Options) string {
	if options.Listener == nil || options.AdvertisedAddress != "" || len(options.Peers) == 0 {
		return ""
	}
	if address, isTCP := options.Listener.Addr().(*net.TCPAddr); !isTCP || address.IP.IsLoopback() {
		return ""
	}
	return strconv.FormatUint(xxhash.Sum64String(strings.Join(slices.Sorted(slices.Values(options.Peers)), " ")), 16)
}

// siteMember is what a laptop of a site tells the server that it has fallen back to.
type siteMember struct {
	Site    string `json:"name"`
	Address string `json:"address"`
}

func (n *Network) describeSite(c *connection) siteMember {
	if n.site == "" || !c.isOutbound || c.isOneShot || slices.Contains(n.peerAddresses, c.address) {
		return siteMember{}
	}
	address := *n.listener.Addr().(*net.TCPAddr)
	if address.IP.IsUnspecified() {
		address.IP = c.socket.LocalAddr().(*net.TCPAddr).IP
	}
	return siteMember{n.site, address.String()}
}

// sendReferralsLocked refers the laptops of each site that are linked to this server to the first of them.
func (n *Network) sendReferralsLocked() {
	sites := map[string][]*connection{}
	for link, c := range n.connections {
		if c.site.Site != "" && n.advertisedAddress != "" && link.IsCompared() && link.IsResponsive() {
			sites[c.site.Site] = append(sites[c.site.Site], c)
		}
	}
	for _, laptops := range sites {
		first := slices.MinFunc(laptops, func(left, right *connection) int { return strings.Compare(left.member, right.member) })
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
	return c != nil && c.link.IsCompared() && c.link.IsResponsive() && c.member < n.identity.GetName() &&
		time.Since(n.referral.receivedAt) < referralLifetime
}
