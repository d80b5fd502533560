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
	link.observeMessage(&Data{})
}

func isKeepalive(message Message) bool {
	switch message.(type) {
	case *Ping, *Pong, Notice:
		return true
	default:
		return false
	}
}

func (l *Link) observeMessage(message Message) {
	if l.isUnresponsive {
		l.machine.output.HasLinkChanged = true
	}
	l.lastReceivedAt, l.isPingOutstanding, l.isUnresponsive, l.hasSlept = l.machine.now, false, false, false
	if _, isData := message.(*Data); isData {
		l.isHeartbeatPending = true
	}
	if !isKeepalive(message) {
		l.pingInterval, l.lastUsedAt = minPingInterval, l.machine.now
	}
}

func (l *Link) observeSent(message Message) {
	l.lastSentAt, l.isHeartbeatPending = l.machine.now, false
	if !isKeepalive(message) {
		l.pingInterval, l.lastUsedAt = minPingInterval, l.machine.now
	}
}

func (l *Link) sendKeepalive() {
	m := l.machine
	if l.isHeartbeatPending && m.isDue(l.lastSentAt+heartbeatInterval) {
		l.send(&Pong{})
	}
	if !l.isPingOutstanding && (l.hasSlept || m.isDue(l.lastReceivedAt+min(l.pingInterval, l.getMaxPingInterval()))) {
		l.send(&Ping{})
		l.pingSentAt, l.isPingOutstanding = m.now, true
		if l.IsCompared() && !l.options.IsOneShot && !l.isAwaitingData() {
			l.pingInterval = maxPingInterval
		}
		m.isDue(m.now + l.getPingTimeout())
	}
	// The second round of the loop only sets the deadline.
	for !l.options.IsOutbound && !l.isClosed && m.isDue(l.lastSentAt+l.getKeepaliveInterval(l.lastSentAt)) {
		l.send(&Pong{})
	}
}

// getKeepaliveInterval returns the longest silence of the accepting side after a message at sentAt.
func (l *Link) getKeepaliveInterval(sentAt time.Duration) time.Duration {
	if sentAt < l.lastUsedAt+shortKeepaliveDuration {
		return shortKeepaliveInterval
	}
	return longKeepaliveInterval
}

func (l *Link) getMaxPingInterval() time.Duration {
	if l.options.IsOutbound {
		// The peer's clock for the end of the short intervals can be a little ahead.
		return l.getKeepaliveInterval(l.lastReceivedAt+shortKeepaliveInterval) + keepaliveMargin
	}
	return maxPingInterval
}

func (l *Link) getPingTimeout() time.Duration {
	if l.hasSlept {
		return unresponsiveTimeoutAfterSleep + 2*l.roundTrip
	}
	return unresponsiveTimeout + 2*l.roundTrip
}

func (l *Link) detectFailure() {
	m := l.machine
	if !l.isPingOutstanding {
		return
	}
	if !l.isUnresponsive && m.isDue(l.pingSentAt+l.getPingTimeout()) {
		l.isUnresponsive, m.output.HasLinkChanged = true, true
	}
	if m.isDue(l.pingSentAt + deadTimeout) {
		m.Abort(l, fmt.Errorf("%w: no reply to a ping for %s", ErrTimeout, deadTimeout))
	}
}

// ProbeLinks makes every link ping at once. The driver calls it when the computer has slept.
func (m *Machine) ProbeLinks() {
	for _, link := range m.links {
		link.pingInterval, link.hasSlept = minPingInterval, true
	}
}
