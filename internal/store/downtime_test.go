package store_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/store"
	"meshdb/internal/store/storetest"
)

// The laptop runs for a few hours a day, and meets three servers, which restart now and then.
func TestConfirmedDowntimeExpiresCommitsButNeverEarly(t *testing.T) {
	const retention, dayCount = 20 * day, 120
	random := rand.New(rand.NewPCG(1, 2))
	var clocks fakeClocks
	laptop := newWard(t, "laptop", 1, clocks.configure)
	writeTimes := []time.Duration{0, 0} // the schema and the insert
	var now time.Duration
	servers, prunedCount := []uint64{1, 2, 3}, 0
	for range dayCount {
		downtime := time.Duration(random.Int64N(int64(40 * time.Hour)))
		now += downtime
		clocks.wall.Store(random.Int64())
		laptop.Restart()
		for range 4 {
			laptop.Write(func(w *storetest.Writer) { w.Update("patients", 0, "number", len(writeTimes)) })
			require.NoError(t, laptop.RecordArrivals())
			writeTimes, now = append(writeTimes, now), now+time.Hour
			clocks.uptime.Add(int64(time.Hour))
			server := &servers[random.IntN(len(servers))]
			if random.IntN(50) == 0 {
				*server = random.Uint64()
			}
			require.NoError(t, laptop.ObserveUptime(store.UptimeReading{ProcessID: *server, Uptime: now}))
		}
		confirmAll(t, laptop)
		result, err := laptop.CollectGarbage(context.Background(), retention)
		require.NoError(t, err)
		if prunedCount += int(result.CommitsPruned); prunedCount > 0 {
			require.GreaterOrEqual(t, now-writeTimes[prunedCount-1], retention)
		}
	}
	// Running time alone would keep every commit: 120 days of 4 hours are 20 days.
	require.Less(t, now-writeTimes[prunedCount], 2*retention)
	t.Log(now - writeTimes[prunedCount])
}
