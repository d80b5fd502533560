package peer

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
)

func TestServerConfirmsTheDowntimeOfALaptop(t *testing.T) {
	const day = 24 * time.Hour
	var serverUptime atomic.Int64
	server := createFounder(t, "server", func(options *store.Options) {
		options.GetUptime = func() time.Duration { return time.Duration(serverUptime.Load()) }
	})
	laptop := server.addMember("laptop")
	countPruned := func(olderThan time.Duration) int64 {
		laptop.syncWith(server)
		result, err := laptop.CollectGarbage(context.Background(), olderThan)
		require.NoError(t, err)
		return result.CommitsPruned
	}
	require.Zero(t, countPruned(day))
	laptop.stop()
	laptop.Restart()
	serverUptime.Add(int64(100 * day))
	laptop.clockOffset.Add(int64(100 * day))
	laptop.start(Options{})
	require.Zero(t, countPruned(101*day))
	require.NotZero(t, countPruned(90*day))
}
