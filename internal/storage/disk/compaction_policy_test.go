package disk

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestCompactionIsPostponedOnlyWhileWritesContinueWithoutABacklog(t *testing.T) {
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
		policy := newCompactionPolicy(&pebble.Options{L0CompactionThreshold: 16, L0CompactionFileThreshold: 500})
		metrics, start := new(pebble.Metrics), time.Now()
		metrics.Levels[0].Sublevels = 7
		require.True(t, policy.isPostponed(start, metrics))
		metrics.WAL.BytesIn++
		test.change(metrics)
		require.Equal(t, test.expected, policy.isPostponed(start.Add(WriteIdleDelay), metrics), name)
	}
}

func TestOnlyTheFirstMergesOfASeriesPostponeEveryCompaction(t *testing.T) {
	policy := newCompactionPolicy(&pebble.Options{L0CompactionThreshold: 16, L0CompactionFileThreshold: 500})
	metrics, now := new(pebble.Metrics), time.Now()
	metrics.Levels[0].Sublevels, policy.manualCount = 20, 1
	for range 2 {
		for mergeIndex := range 10 {
			policy.setMerging(now, true)
			policy.setMerging(now, false)
			require.Equal(t, mergeIndex < 8, policy.isPostponed(now, metrics))
		}
		now = now.Add(2 * mergeSeriesGap)
	}
}

func TestL0GrowsDeeperOnlyDuringACatchUp(t *testing.T) {
	policy := newCompactionPolicy(&pebble.Options{L0CompactionThreshold: 16, L0CompactionFileThreshold: 500})
	metrics, start := new(pebble.Metrics), time.Now()
	policy.setMerging(start, true)
	policy.setMerging(start, false)
	isPostponed := func(elapsed time.Duration, sublevelCount int32) bool {
		metrics.Levels[0].Sublevels, metrics.WAL.BytesIn = sublevelCount, metrics.WAL.BytesIn+1
		return policy.isPostponed(start.Add(elapsed), metrics)
	}
	require.True(t, isPostponed(10*time.Second, 15))
	require.False(t, isPostponed(20*time.Second, 16))
	require.False(t, isPostponed(2*catchUpDuration, 8))
}

func TestLongMergesDoNotPostponeTheCompactionOfADeepL0(t *testing.T) {
	policy := newCompactionPolicy(&pebble.Options{L0CompactionThreshold: 16, L0CompactionFileThreshold: 500})
	metrics, start := new(pebble.Metrics), time.Now()
	policy.setMerging(start, true)
	isPostponed := func(elapsed time.Duration, sublevelCount int32) bool {
		metrics.Levels[0].Sublevels = sublevelCount
		return policy.isPostponed(start.Add(elapsed), metrics)
	}
	require.True(t, isPostponed(time.Minute, 7))
	require.True(t, isPostponed(2*time.Minute, 8))
	require.False(t, isPostponed(2*time.Minute+maxDeepL0Duration, 9))
	require.True(t, isPostponed(3*time.Minute, 2))
	require.True(t, isPostponed(4*time.Minute, 8))
}
