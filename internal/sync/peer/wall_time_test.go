package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInstantBeforeSleepKeepsItsWallTime(t *testing.T) {
	start := time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)
	wallTimes := []time.Time{start, start.Add(time.Minute), start.Add(72 * time.Hour), start.Add(72*time.Hour + time.Minute), start.Add(96 * time.Hour)}
	var history wallClockHistory
	for minute, wallTime := range wallTimes {
		history.recordReading(time.Duration(minute)*time.Minute, wallTime)
	}
	for minute, expected := range wallTimes {
		require.Equal(t, expected, history.convertInstant(time.Duration(minute)*time.Minute))
	}
}
