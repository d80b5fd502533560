package kv

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCancelingAWaitingCompactionIsHarmless(t *testing.T) {
	for name, isClosedAtOnce := range map[string]bool{"the compaction runs later": false, "the store closes": true} {
		t.Run(name, func(t *testing.T) {
			database, err := Open(Options{Directory: "store", FileSystem: vfs.NewMem(), Logger: slog.Default()}, nil)
			require.NoError(t, err)
			isWaiting := func() bool {
				isWaiting, _ := database.GetWaitingCompaction()
				return isWaiting
			}
			require.NoError(t, database.Set(LocalSpace.GetKey([]byte("key")), nil, pebble.NoSync))
			require.NoError(t, database.Flush())
			database.Disk.Compactions.SetMerging(true)
			ctx, cancel := context.WithCancel(t.Context())
			result := make(chan error)
			lower, upper := LocalSpace.GetBounds()
			go func() { result <- database.CompactRange(ctx, lower, upper) }()
			require.Eventually(t, func() bool { return isWaiting() || database.Metrics().Compact.Count > 0 }, time.Minute, time.Millisecond)
			cancel()
			if err := <-result; err != nil {
				require.ErrorIs(t, err, context.Canceled)
			}
			if database.Disk.Compactions.SetMerging(false); !isClosedAtOnce {
				require.Eventually(t, func() bool { return !isWaiting() }, time.Minute, time.Millisecond)
			}
			require.NoError(t, database.Close())
		})
	}
}

func TestSublevelsAreCompactedAfterTheLastWrite(t *testing.T) {
	t.Parallel()
	database, err := Open(Options{Directory: "store", FileSystem: vfs.NewMem(), Logger: slog.Default()}, nil)
	require.NoError(t, err)
	for range 3 {
		require.NoError(t, database.Set(LocalSpace.GetKey([]byte("key")), nil, pebble.NoSync))
		require.NoError(t, database.Flush())
	}
	require.Eventually(t, func() bool { return database.Metrics().Levels[0].Sublevels <= 1 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, database.Close())
}
