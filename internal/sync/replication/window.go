package replication

import (
	"slices"
	"time"
)

// window is the number of bytes that a receiver lets one link have in flight. As in LEDBAT (RFC 6817), it follows the
// one-way queueing delay of the data. The queue on a full link thus stays short for other messages and other
// connections, and a queue in the opposite direction does not slow this one.
type window struct {
	windowBytes       int
	hasEndedSlowStart bool
	// baseDelay is the least difference between a message's arrival and its timestamp, as of baseDelayAt.
	baseDelay, baseDelayAt time.Duration
	// recentDelays is a ring of the last queueing delays. Their minimum omits the queue that a burst makes for itself.
	recentDelays [4]time.Duration
	delayCount   int
}

func (m *Machine) getTimestamp() uint64 { return uint64(m.now.Milliseconds()) }

func (m *Machine) getDelay(sentAtMillis uint64) time.Duration {
	return m.now - time.Duration(sentAtMillis)*time.Millisecond
}

// adjustWindow takes the arrival of byteCount bytes. The window grows only if it is what limits the link.
func (l *Link) adjustWindow(sentAtMillis uint64, byteCount int, minTarget time.Duration, isWindowLimited bool) {
	m := l.machine
	delay := m.getDelay(sentAtMillis)
	l.baseDelay, l.baseDelayAt = min(delay, l.baseDelay+(m.now-l.baseDelayAt)/clockDriftDivisor), m.now
	l.recentDelays[l.delayCount%len(l.recentDelays)] = delay - l.baseDelay
	l.delayCount++
	queueDelay, target := slices.Min(l.recentDelays[:]), minTarget+min(l.roundTrip/2, maxRoundTripQueueDelay)
	gain := 0.5
	if delay-l.baseDelay < target/2 {
		gain = 1 // the window doubles in a round trip
	}
	if l.hasEndedSlowStart = l.hasEndedSlowStart || queueDelay > target/2; l.hasEndedSlowStart {
		gain = max(-0.5, float64(target-queueDelay)/float64(l.roundTrip+max(target, queueDelay))/4)
	}
	if gain < 0 || isWindowLimited {
		l.windowBytes = min(max(l.windowBytes+int(gain*float64(byteCount)), minWindowBytes), maxBufferedBytes)
	}
}

func (l *Link) grantCredit() {
	freeBytes := maxBufferedBytes - l.bufferedBytes
	if freeBytes < l.windowBytes {
		// What fills the buffer can be waiting for the oldest request.
		if oldest := l.findOldestRequest(); oldest != nil && len(oldest.segments) == 0 && oldest.id != 0 {
			freeBytes = maxBufferedBytes
		}
	}
	if limit := l.receivedBytes + uint64(max(0, min(l.windowBytes, freeBytes))); limit >= l.grantedLimit+uint64(max(l.windowBytes/8, minDataBytes)) {
		l.grantedLimit = limit
		l.send(&Credit{Limit: limit, WindowBytes: uint64(l.windowBytes), EchoedMillis: l.lastDataMillis})
	}
}

// pacer spreads a window of data over a round trip. With data in both directions, credits queue behind a burst and
// arrive together, which would release another burst and leave the link idle between them.
type pacer struct {
	peerWindowBytes             uint64
	creditRoundTrip, nextDataAt time.Duration
}

func (l *Link) receiveCredit(credit *Credit) {
	l.sendLimit, l.peerWindowBytes = max(l.sendLimit, credit.Limit), min(max(credit.WindowBytes, minWindowBytes), maxBufferedBytes)
	// The bound excludes time in which the peer's buffer was full.
	sample := min(max(0, l.machine.getDelay(credit.EchoedMillis)), 3*l.roundTrip+2*minQueueDelayTarget)
	l.creditRoundTrip += (sample - l.creditRoundTrip) / 8
}

func (l *Link) paceData(byteCount int) {
	if l.roundTrip >= minWideAreaRoundTrip {
		const burstDuration = 10 * time.Millisecond
		// The pace is a quarter above the window's, so that the window stays the limit.
		l.nextDataAt = max(l.nextDataAt, l.machine.now-burstDuration) + l.creditRoundTrip*time.Duration(byteCount)/time.Duration(l.peerWindowBytes*5/4)
	}
}
