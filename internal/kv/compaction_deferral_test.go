package kv

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCompactionIsDeferredOnlyWhileWritesContinueWithoutABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*pebble.Metrics)
		expected bool
	}{
		"7 sublevels":       {func(*pebble.Metrics) {}, true},
		"8 sublevels":       {func(metrics *pebble.Metrics) { metrics.Levels[0].Sublevels = 8 }, false},
		"L0 is not due":     {func(metrics *pebble.Metrics) { metrics.Levels[0].Sublevels = 1 }, false},
		"500 tables":        {func(metrics *pebble.Metrics) { metrics.Levels[0].TablesCount = 500 }, false},
		"L5 is due":         {func(metrics *pebble.Metrics) { metrics.Levels[5].Score = 1 }, false},
		"no further writes": {func(metrics *pebble.Metrics) { metrics.WAL.BytesIn = 0 }, false},
	} {
		var deferral compactionDeferral
		deferral.adoptThresholds(&pebble.Options{L0CompactionThreshold: 16, L0CompactionFileThreshold: 500})
		metrics, start := new(pebble.Metrics), time.Now()
		metrics.Levels[0].Sublevels = 7
		require.True(t, deferral.isDeferredAt(start, metrics))
		metrics.WAL.BytesIn++
		test.change(metrics)
		require.Equal(t, test.expected, deferral.isDeferredAt(start.Add(WriteIdleDelay), metrics), name)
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
