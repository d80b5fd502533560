package store_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/retentionclock"
	"meshdb/internal/storage/store/storetest"
)

const downtimeRetention = 20 * day

// runLaptopDays runs a laptop for a few hours a day. It meets three servers, which restart now and then. The functions map
// real time to the readings of the laptop's wall clock and the servers' monotonic clocks. It requires that no commit expires
// early, and returns the age of the oldest that is left.
func runLaptopDays(t *testing.T, readWallClock, readServerUptime func(now time.Duration) time.Duration) time.Duration {
	const dayCount = 120
	random := rand.New(rand.NewPCG(1, 2))
	var clocks fakeClocks
	laptop := newWard(t, "laptop", 1, clocks.configure)
	writeTimes := []time.Duration{0, 0} // the schema and the insert
	var now time.Duration
	servers, prunedCount := []uint64{1, 2, 3}, 0
	for range dayCount {
		now += time.Duration(random.Int64N(int64(40 * time.Hour)))
		laptop.Restart()
		for range 4 {
			laptop.Write(func(w *storetest.Writer) { w.Update("patients", 0, "number", len(writeTimes)) })
			require.NoError(t, laptop.RecordArrivals())
			writeTimes, now = append(writeTimes, now), now+time.Hour
			clocks.uptime.Add(int64(time.Hour))
			clocks.wall.Store(int64(readWallClock(now)))
			server := &servers[random.IntN(len(servers))]
			if random.IntN(50) == 0 {
				*server = random.Uint64()
			}
			require.NoError(t, laptop.ObserveUptime(retentionclock.UptimeReading{ProcessID: *server, Uptime: readServerUptime(now)}))
		}
		confirmAll(t, laptop)
		result, err := laptop.CollectGarbage(context.Background(), downtimeRetention)
		require.NoError(t, err)
		if prunedCount += int(result.CommitsPruned); prunedCount > 0 {
			require.GreaterOrEqual(t, now-writeTimes[prunedCount-1], downtimeRetention)
		}
	}
	return now - writeTimes[prunedCount]
}

func TestConfirmedDowntimeExpiresCommitsButNeverEarly(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	readRealTime := func(now time.Duration) time.Duration { return now }
	readRandomTime := func(time.Duration) time.Duration { return time.Duration(random.Uint64()) }
	t.Run("correct clocks", func(t *testing.T) {
		// Running time alone would keep every commit: 120 days of 4 hours are 20 days.
		require.Less(t, runLaptopDays(t, readRealTime, readRealTime), 2*downtimeRetention)
	})
	t.Run("wrong wall clock", func(t *testing.T) { runLaptopDays(t, readRandomTime, readRealTime) })
	t.Run("wrong server uptime", func(t *testing.T) { runLaptopDays(t, readRealTime, readRandomTime) })
}
