package replication

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// OutgoingValue is the answer to a ValueRequest.
type OutgoingValue struct {
	ID uint64
	// Bytes is the part that is not sent.
	Bytes []byte
	// IsAwaited puts the value before history and other values. The driver can set both flags at any time.
	IsAwaited, IsCancelled atomic.Bool
	// Sent is closed once the last byte is in an Output.
	Sent chan struct{}
}

// SendValue sends value with the credit that commits and state syncs leave.
func (l *Link) SendValue(value *OutgoingValue) {
	l.responder.values = append(l.responder.values, value)
	slices.SortFunc(l.responder.values, func(left, right *OutgoingValue) int { return cmp.Compare(left.ID, right.ID) })
}

// IsNeededForHistory reports whether either side can still get pending history from the other.
func (l *Link) IsNeededForHistory() bool { return l.peerHistory.isNeededForHistory() }

// FinishValues ends LinkOptions.AwaitsValues.
func (l *Link) FinishValues() { l.options.AwaitsValues = false }

func (r *responder) sendValues(isAwaited bool) {
	r.values = slices.DeleteFunc(r.values, func(value *OutgoingValue) bool {
		return value.IsCancelled.Load() || value.IsAwaited.Load() == isAwaited && r.sendValue(value)
	})
}

// sendValue sends what the credit allows of value, and reports whether that was the rest.
func (r *responder) sendValue(value *OutgoingValue) bool {
	for len(value.Bytes) > 0 {
		if r.sentBytes >= r.sendLimit || !r.link.machine.isDue(r.nextDataAt) {
			return false
		}
		length := min(uint64(len(value.Bytes)), r.getMaxDataLength(), r.sendLimit-r.sentBytes)
		r.link.send(&ValueData{ID: value.ID, SentAtMillis: r.link.machine.getTimestamp(), Bytes: value.Bytes[:length]})
		value.Bytes, r.sentBytes = value.Bytes[length:], r.sentBytes+length
		r.paceData(int(length))
	}
	close(value.Sent)
	return true
}
