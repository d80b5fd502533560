package store

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCancelingAWaitingCompactionIsHarmless(t *testing.T) {
	for name, isClosedAtOnce := range map[string]bool{"the compaction runs later": false, "the store closes": true} {
		t.Run(name, func(t *testing.T) {
			s, err := Open(Options{Directory: "store", Node: "clinic", FileSystem: vfs.NewMem(), DisableBackgroundWork: true})
			require.NoError(t, err)
			isWaiting := func() bool {
				isWaiting, _ := s.database.GetWaitingCompaction()
				return isWaiting
			}
			require.NoError(t, s.database.Set(localSpace.getKey([]byte("key")), nil, pebble.NoSync))
			require.NoError(t, s.database.Flush())
			s.compactions.setMerging(true)
			ctx, cancel := context.WithCancel(t.Context())
			result := make(chan error)
			lower, upper := localSpace.getBounds()
			go func() { result <- s.compactRange(ctx, lower, upper) }()
			require.Eventually(t, func() bool { return isWaiting() || s.database.Metrics().Compact.Count > 0 }, time.Minute, time.Millisecond)
			cancel()
			if err := <-result; err != nil {
				require.ErrorIs(t, err, context.Canceled)
			}
			if s.compactions.setMerging(false); !isClosedAtOnce {
				require.Eventually(t, func() bool { return !isWaiting() }, time.Minute, time.Millisecond)
			}
			require.NoError(t, s.Close())
		})
	}
}
