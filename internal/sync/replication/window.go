package replication

import (
	"slices"
	"time"
)

// window is the number of bytes that a receiver lets one link have in flight. As in LEDBAT (RFC 6817), it follows the
// one-way queueing delay of the data. The queue on a full link thus stays short for other messages and other
// connections, and a queue in the opposite direction does not slow this one.
type window struct {
	link *Link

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
func (w *window) adjustWindow(sentAtMillis uint64, byteCount int, minTarget time.Duration, isWindowLimited bool) {
	m := w.link.machine
	delay := m.getDelay(sentAtMillis)
	w.baseDelay, w.baseDelayAt = min(delay, w.baseDelay+(m.now-w.baseDelayAt)/clockDriftDivisor), m.now
	w.recentDelays[w.delayCount%len(w.recentDelays)] = delay - w.baseDelay
	w.delayCount++
	queueDelay, target := slices.Min(w.recentDelays[:]), minTarget+min(w.link.comparison.roundTrip/2, maxRoundTripQueueDelay)
	gain := 0.5
	if delay-w.baseDelay < target/2 {
		gain = 1 // the window doubles in a round trip
	}
	if w.hasEndedSlowStart = w.hasEndedSlowStart || queueDelay > target/2; w.hasEndedSlowStart {
		gain = max(-0.5, float64(target-queueDelay)/float64(w.link.comparison.roundTrip+max(target, queueDelay))/4)
	}
	if gain < 0 || isWindowLimited {
		w.windowBytes = min(max(w.windowBytes+int(gain*float64(byteCount)), minWindowBytes), maxBufferedBytes)
	}
}

func (w *window) grantCredit() {
	freeBytes, windowBytes := maxBufferedBytes-w.link.receiver.bufferedBytes, w.windowBytes
	if w.link.isCongested() {
		windowBytes = max(windowBytes, w.link.machine.getCongestedWindow())
	}
	if freeBytes < windowBytes {
		// What fills the buffer can be waiting for the oldest request.
		if oldest := w.link.requester.findOldestRequest(); oldest != nil && len(oldest.segments) == 0 && oldest.id != 0 {
			freeBytes = maxBufferedBytes
		}
	}
	if limit := w.link.receiver.receivedBytes + uint64(max(0, min(windowBytes, freeBytes))); limit >= w.link.receiver.grantedLimit+uint64(max(windowBytes/8, minDataBytes)) {
		w.link.receiver.grantedLimit = limit
		w.link.send(&Credit{Limit: limit, WindowBytes: uint64(windowBytes), EchoedMillis: w.link.receiver.lastDataMillis})
	}
}

// pacer spreads a window of data over a round trip. With data in both directions, credits queue behind a burst and
// arrive together, which would release another burst and leave the link idle between them.
type pacer struct {
	peerWindowBytes             uint64
	creditRoundTrip, nextDataAt time.Duration
}

func (r *responder) receiveCredit(credit *Credit) {
	r.sendLimit, r.peerWindowBytes = max(r.sendLimit, credit.Limit), min(max(credit.WindowBytes, minWindowBytes), maxBufferedBytes)
	// The bound excludes time in which the peer's buffer was full.
	sample := min(max(0, r.link.machine.getDelay(credit.EchoedMillis)), 3*r.link.comparison.roundTrip+2*minQueueDelayTarget)
	r.creditRoundTrip += (sample - r.creditRoundTrip) / 8
}

func (r *responder) paceData(byteCount int) {
	if r.link.comparison.roundTrip >= minWideAreaRoundTrip {
		const burstDuration = 10 * time.Millisecond
		// The pace is a quarter above the window's, so that the window stays the limit.
		r.nextDataAt = max(r.nextDataAt, r.link.machine.now-burstDuration) + r.creditRoundTrip*time.Duration(byteCount)/time.Duration(r.peerWindowBytes*5/4)
	}
}
