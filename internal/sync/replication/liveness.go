package replication

import (
	"errors"
	"fmt"
	"time"
)

// ErrTimeout reports a peer that stopped answering.
var ErrTimeout = errors.New("the peer does not answer")

// liveness detects a dead or paused peer: within seconds while the link is or was recently in use, and at
// almost no cost while it is idle.
type liveness struct {
	link *Link

	lastReceivedAt, lastSentAt time.Duration
	lastUsedAt                 time.Duration // for any message but a keep-alive
	pingInterval               time.Duration
	pingSentAt                 time.Duration
	isPingOutstanding          bool
	isUnresponsive             bool
	// hasSlept means that nothing has arrived since the computer slept.
	hasSlept bool
	// isHeartbeatPending means that bulk data arrived after this side last sent anything.
	isHeartbeatPending bool
}

// ObserveTraffic tells the machine that a part of a long message has arrived.
func (m *Machine) ObserveTraffic(now time.Duration, link *Link) {
	m.now = now
	link.liveness.observeMessage(&Data{})
}

func isKeepalive(message Message) bool {
	switch message.(type) {
	case *ValueQuery, *ValueRequest, *ValueData:
		return false
	case *Ping, *Pong, Notice:
		return true
	default:
		return false
	}
}

func (l *liveness) observeMessage(message Message) {
	if l.isUnresponsive {
		l.link.machine.output.HasLinkChanged = true
	}
	l.lastReceivedAt, l.isPingOutstanding, l.isUnresponsive, l.hasSlept = l.link.machine.now, false, false, false
	switch message.(type) {
	case *Data, *ValueData:
		l.isHeartbeatPending = true
	}
	if !isKeepalive(message) {
		l.pingInterval, l.lastUsedAt = minPingInterval, l.link.machine.now
	}
}

func (l *liveness) observeSent(message Message) {
	l.lastSentAt, l.isHeartbeatPending = l.link.machine.now, false
	if !isKeepalive(message) {
		l.pingInterval, l.lastUsedAt = minPingInterval, l.link.machine.now
	}
}

func (l *liveness) sendKeepalive() {
	m := l.link.machine
	if l.isHeartbeatPending && m.isDue(l.lastSentAt+heartbeatInterval) {
		l.link.send(&Pong{})
	}
	if !l.isPingOutstanding && (l.hasSlept || m.isDue(l.lastReceivedAt+min(l.pingInterval, l.getMaxPingInterval()))) {
		l.link.send(&Ping{})
		l.pingSentAt, l.isPingOutstanding = m.now, true
		if l.link.IsCompared() && !l.link.options.IsOneShot && !l.link.requester.isAwaitingData() {
			l.pingInterval = maxPingInterval
		}
		m.isDue(m.now + l.getPingTimeout())
	}
	// The second round of the loop only sets the deadline.
	for !l.link.options.IsOutbound && !l.link.isClosed && m.isDue(l.lastSentAt+l.getKeepaliveInterval(l.lastSentAt)) {
		l.link.send(&Pong{})
	}
}

// getKeepaliveInterval returns the longest silence of the accepting side after a message at sentAt.
func (l *liveness) getKeepaliveInterval(sentAt time.Duration) time.Duration {
	if sentAt < l.lastUsedAt+shortKeepaliveDuration {
		return shortKeepaliveInterval
	}
	return longKeepaliveInterval
}

func (l *liveness) getMaxPingInterval() time.Duration {
	if l.link.options.IsOutbound {
		// The peer's clock for the end of the short intervals can be a little ahead.
		return l.getKeepaliveInterval(l.lastReceivedAt+shortKeepaliveInterval) + keepaliveMargin
	}
	return maxPingInterval
}

func (l *liveness) getPingTimeout() time.Duration {
	if l.hasSlept {
		return unresponsiveTimeoutAfterSleep + 2*l.link.comparison.roundTrip
	}
	return unresponsiveTimeout + 2*l.link.comparison.roundTrip + min(l.link.getQueueAllowance(), maxPingAllowance)
}

func (l *liveness) detectFailure() {
	m := l.link.machine
	if !l.isPingOutstanding {
		return
	}
	if !l.isUnresponsive && m.isDue(l.pingSentAt+l.getPingTimeout()) {
		l.isUnresponsive, m.output.HasLinkChanged = true, true
	}
	if m.isDue(l.pingSentAt + deadTimeout) {
		m.Abort(l.link, fmt.Errorf("%w: no reply to a ping for %s", ErrTimeout, deadTimeout))
	}
}

// ProbeLinks makes every link ping at once. The driver calls it when the computer has slept.
func (m *Machine) ProbeLinks() {
	for _, link := range m.links {
		link.liveness.pingInterval, link.liveness.hasSlept = minPingInterval, true
	}
}
