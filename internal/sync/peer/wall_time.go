package peer

import "time"

const (
	// minClockJump is above the drift between the wall clock and the monotonic clock from one step to the next.
	minClockJump      = time.Second
	maxClockJumpCount = 64
)

// wallClockHistory converts instants of the monotonic clock, which can stop during sleep, to wall times.
type wallClockHistory struct {
	// origin is the wall time of instant zero, by the latest reading.
	origin time.Time
	jumps  []clockJump
}

// clockJump is an advance of the wall clock alone, before the instant observedAt.
type clockJump struct{ observedAt, length time.Duration }

func (h *wallClockHistory) recordReading(instant time.Duration, wallTime time.Time) {
	origin := wallTime.Round(0).Add(-instant)
	if length := origin.Sub(h.origin); length >= minClockJump && !h.origin.IsZero() {
		h.jumps = append(h.jumps[max(0, len(h.jumps)+1-maxClockJumpCount):], clockJump{instant, length})
	}
	h.origin = origin
}

// convertInstant returns the wall time of an instant that is not after the latest reading.
func (h *wallClockHistory) convertInstant(instant time.Duration) time.Time {
	converted := h.origin.Add(instant)
	for _, jump := range h.jumps {
		if instant < jump.observedAt {
			converted = converted.Add(-jump.length)
		}
	}
	return converted
}
