package peer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/concurrent"
)

// errLinkReplaced closes a link that the topology no longer includes.
var errLinkReplaced = errors.New("the link is no longer needed")

// topology decides whom to dial. A server links to its first reachable successor on a ring of all servers,
// which keeps every partition connected, and to RandomLinkCount others, which keeps paths short. Servers
// that it had to skip are retried, so the links return to the same set when a partition heals.
type topology struct {
	peerAddresses []string
	// ringOrder and randomOrder hold the other advertising members, in this node's order of preference.
	ringOrder, randomOrder []string
	dialers                map[string]*dialer // by address
}

// dialer keeps one outbound connection open. Its fields are guarded by Network.mutex.
type dialer struct {
	stop       context.CancelFunc
	connection *connection // nil between connections
	// isFailing is set from a failed or slow attempt until a link works. A substitute is dialled meanwhile.
	isFailing bool
	startupAttempts
}

func (d *dialer) isWorking() bool {
	if d.connection != nil && d.connection.link.IsCompared() && !d.connection.isEnded() {
		d.isFailing, d.isStartupResolved = !d.connection.link.IsResponsive(), true
	}
	return !d.isFailing
}

func (c *connection) isEnded() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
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

func (t *topology) rankServers(self string, members *membership) {
	var servers []string
	for name := range members.addresses {
		if name != self && !members.isRevoked(name) {
			servers = append(servers, name)
		}
	}
	t.ringOrder, t.randomOrder = RankServers(self, servers)
}

// updateDialersLocked starts and stops dialers to match the topology.
func (n *Network) updateDialersLocked() {
	if n.listener == nil || n.isClosed {
		return
	}
	kept, hasWorkingPeer := map[string]bool{}, false
	for _, address := range n.peerAddresses {
		kept[address] = true
		hasWorkingPeer = n.getDialerLocked(address).isWorking() || hasWorkingPeer
	}
	visited := map[string]bool{}
	if n.advertisedAddress != "" {
		n.linkServersLocked(n.ringOrder, 1, visited, kept)
		n.linkServersLocked(n.randomOrder, RandomLinkCount, visited, kept)
	} else if !hasWorkingPeer {
		n.linkServersLocked(n.randomOrder, 1, visited, kept)
	}
	for address, unneeded := range n.dialers {
		if !kept[address] {
			unneeded.stop()
			delete(n.dialers, address)
		}
	}
}

// linkServersLocked goes through the servers that are not yet visited until linkCount of them work, and
// marks the dialers that it needs in kept.
func (n *Network) linkServersLocked(servers []string, linkCount int, visited, kept map[string]bool) {
	for _, name := range servers {
		if linkCount == 0 {
			return
		}
		if visited[name] {
			continue
		}
		visited[name] = true
		address := n.enforced.addresses[name]
		if n.hasOtherLinkLocked(name, n.dialers[address]) {
			linkCount--
			continue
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
		if c.member != member || c.isOneShot || !c.link.IsCompared() || !c.link.IsResponsive() {
			continue
		}
		if c.isOutbound && slices.Contains(n.peerAddresses, c.address) || !c.isOutbound && (own == nil || n.identity.GetName() > member) {
			return true
		}
	}
	return false
}

func (n *Network) getDialerLocked(address string) *dialer {
	if existing := n.dialers[address]; existing != nil {
		return existing
	}
	ctx, stop := context.WithCancel(n.lifetime)
	started := &dialer{stop: stop}
	n.dialers[address] = started
	n.workers.Go(func() { n.runDialer(ctx, started, address) })
	return started
}

func (n *Network) updateDialer(update func()) {
	n.step(func(time.Duration) {
		update()
		n.updateDialersLocked()
	})
}

func (n *Network) runDialer(ctx context.Context, d *dialer, address string) {
	delay, outageStartedAt, lastError := time.Duration(0), time.Now(), ""
	for concurrent.Sleep(ctx, delay/2+rand.N(delay/2+1)) == nil {
		attemptStartedAt := time.Now()
		member, wasCompared, err := n.runConnection(ctx, d, address)
		if ctx.Err() != nil {
			return
		}
		// A link that is cut at once or ends in an error, such as a full disk, is retried like a failed attempt.
		if duration := time.Since(attemptStartedAt); wasCompared && (duration > maxRedialDelay || isCut(err) && duration > delay+minRedialDelay) {
			delay, outageStartedAt, lastError = 0, time.Now(), ""
		} else {
			delay = min(max(2*delay, minRedialDelay), max(shortRedialDelay, time.Since(outageStartedAt)/10), maxRedialDelay)
			n.updateDialer(func() { d.isFailing = true })
		}
		n.recordProblem(member, err)
		if err.Error() != lastError {
			lastError = err.Error()
			n.logDisconnection(member, address, err)
		}
	}
}

// runConnection dials address and returns when the attempt or the link has ended.
func (n *Network) runConnection(ctx context.Context, d *dialer, address string) (member string, wasCompared bool, err error) {
	grace := time.AfterFunc(dialGracePeriod, func() {
		n.updateDialer(func() { d.isFailing = d.isFailing || d.connection == nil || !d.connection.link.IsCompared() })
	})
	defer grace.Stop()
	wasConnected := false
	defer func() { n.updateDialer(func() { d.recordFailure(wasConnected, err) }) }()
	c, err := n.dial(ctx, address, false, func() {
		n.updateDialer(func() { wasConnected, d.isAwaitedAtStartup = true, d.isAwaitedAtStartup || n.isWithinStartup() })
	})
	if err != nil {
		return "", false, err
	}
	n.updateDialer(func() { d.connection = c })
	select {
	case <-c.closed:
	case <-ctx.Done():
		n.disconnect(c, errLinkReplaced)
	}
	n.updateDialer(func() { d.connection, wasCompared, err = nil, c.link.IsCompared(), c.link.GetError() })
	return c.member, wasCompared, cmp.Or(err, errLinkReplaced)
}
