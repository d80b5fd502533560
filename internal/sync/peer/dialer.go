package peer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/disk"
	"meshdb/internal/sync/transport"
)

// dialer keeps one outbound connection open. Its fields are guarded by Network.mutex.
type dialer struct {
	stop       context.CancelFunc
	connection *connection // nil between connections
	// isFailing is set from a failed or slow attempt until a link works. A substitute is dialled meanwhile.
	isFailing bool
	// isPreferred is set for a configured peer and the first choice of server, which are redialled without backoff.
	isPreferred bool
	// isRevoked is set from the peer's refusal of this node as revoked until a link works.
	isRevoked bool
	// guardStartup waits for startupAttempts, and hasAskedServersLocked for lossAttempts, which it replaces.
	isAwaitedAtStartup bool
	startupAttempts    dialAttempts
	lossAttempts       *dialAttempts
	// redial ends the backoff.
	redial chan struct{}
}

// observeLink updates d from the state of its link.
func (d *dialer) observeLink() {
	if d.connection != nil && d.connection.link.IsCompared() && !d.connection.isEnded() {
		d.isFailing, d.isRevoked = !d.connection.isRelaying(), false
		d.startupAttempts.isResolved, d.lossAttempts.isResolved = true, true
	}
}

func (d *dialer) isWorking() bool {
	d.observeLink()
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

func (n *Network) getDialerLocked(address string) *dialer {
	if existing := n.dialers[address]; existing != nil {
		return existing
	}
	ctx, stop := context.WithCancel(n.lifetime)
	started := &dialer{stop: stop, lossAttempts: new(dialAttempts), redial: make(chan struct{}, 1)}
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
	for {
		select {
		case <-time.After(delay/2 + rand.N(delay/2+1)):
		case <-d.redial:
			delay = 0
		case <-ctx.Done():
			return
		}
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
			n.updateDialer(func() {
				d.isRevoked = d.isRevoked || isRevocation(err)
				// A substitute would send the same commits to the same full disk, and start without backoff each time.
				if d.isFailing = !errors.Is(err, disk.ErrFull); d.isPreferred && isCut(err) {
					delay = min(delay, shortRedialDelay)
				}
			})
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
	wasConnected, isPreferred := false, false
	var lossAttempts *dialAttempts
	n.step(func(time.Duration) { isPreferred, lossAttempts = d.isPreferred, d.lossAttempts })
	defer n.updateDialer(func() {
		d.startupAttempts.recordFailure(wasConnected, err)
		lossAttempts.recordFailure(wasConnected, err)
	})
	opened, err := n.dialChannel(ctx, address, isPreferred, func() {
		n.updateDialer(func() { wasConnected, d.isAwaitedAtStartup = true, d.isAwaitedAtStartup || n.isWithinStartup() })
	})
	if err != nil {
		return "", false, err
	}
	var c *connection
	for opened != nil {
		if c, err = n.startConnection(&connection{Channel: opened, address: address, isOutbound: true}); err != nil {
			return "", false, err
		}
		n.updateDialer(func() { d.connection = c })
		opened = n.waitForReplacement(ctx, c, d)
		n.disconnect(c, errLinkReplaced)
	}
	n.updateDialer(func() { d.connection, wasCompared, err = nil, c.link.IsCompared(), c.link.GetError() })
	return c.member, wasCompared, cmp.Or(err, errLinkReplaced)
}

// waitForReplacement returns nil when c ends or ctx does. While c is unresponsive it dials the address again, and returns
// the channel that opens: after an outage, TCP can take many seconds to retransmit on the old connection.
func (n *Network) waitForReplacement(ctx context.Context, c *connection, d *dialer) *transport.Channel {
	for n.waitUntil(ctx, func() bool { return !c.link.IsResponsive() && (d.isPreferred || c.isEnded()) }) == nil && !c.isEnded() {
		attempt, cancel := context.WithCancel(ctx)
		n.workers.Go(func() {
			defer cancel()
			_ = n.waitUntil(attempt, func() bool { return c.link.IsResponsive() || c.isEnded() })
		})
		opened, err := n.dialChannel(attempt, c.address, true, func() {})
		if err != nil {
			_ = concurrent.Sleep(attempt, shortRedialDelay)
		}
		if cancel(); err == nil {
			return opened
		}
	}
	return nil
}

func (n *Network) dialChannel(ctx context.Context, address string, isHedged bool, reportConnected func()) (*transport.Channel, error) {
	var hedgeInterval time.Duration
	if isHedged {
		hedgeInterval = shortRedialDelay
	}
	return transport.DialHedged(ctx, n.tlsConfig, address, &n.byteTotals, hedgeInterval, reportConnected)
}
