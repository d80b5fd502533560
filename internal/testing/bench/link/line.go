package link

import (
	"context"
	"sync"
	"time"

	"meshdb/internal/base/concurrent"
)

// Line is a bandwidth in one direction, which connections share in the order in which their chunks arrive.
type Line struct {
	bitsPerSecond float64
	mutex         sync.Mutex
	busyUntil     time.Time
}

// NewLine returns a line. It has no limit if bitsPerSecond is 0.
func NewLine(bitsPerSecond float64) *Line { return &Line{bitsPerSecond: bitsPerSecond} }

// Route lists the lines that a connection's bytes cross towards the target, and back from it.
type Route struct {
	Up, Down  []*Line
	RoundTrip time.Duration
}

// reserveBandwidth returns the interval in which the line transmits byteCount more bytes.
func (l *Line) reserveBandwidth(byteCount int) (start, end time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if start = time.Now(); l.busyUntil.After(start) {
		start = l.busyUntil
	}
	l.busyUntil = start
	if l.bitsPerSecond > 0 {
		l.busyUntil = start.Add(time.Duration(float64(8*byteCount) / l.bitsPerSecond * float64(time.Second)))
	}
	return start, l.busyUntil
}

func getChunkBytes(lines []*Line) int {
	byteCount := maxChunkBytes
	for _, line := range lines {
		if line.bitsPerSecond > 0 {
			byteCount = min(byteCount, int(line.bitsPerSecond/8*maxChunkDuration.Seconds()))
		}
	}
	return max(byteCount, minChunkBytes)
}

// transmitChunk waits until a chunk has started on each of lines, and returns when it will have crossed them all. The
// caller thus reads one chunk ahead, which keeps the lines busy although timers fire late.
func transmitChunk(ctx context.Context, lines []*Line, byteCount int) (time.Time, error) {
	latestEnd := time.Now()
	for _, line := range lines {
		start, end := line.reserveBandwidth(byteCount)
		if end.After(latestEnd) {
			latestEnd = end
		}
		if err := concurrent.Sleep(ctx, time.Until(start)); err != nil {
			return latestEnd, err
		}
	}
	return latestEnd, nil
}
