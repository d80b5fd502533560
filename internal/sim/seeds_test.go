package sim

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the seed of the first history")
	seedCount = flag.Int("histories", 0, "the number of histories, with consecutive seeds; 0 selects a short run")
)

// maxFailureCount ends a long run that has found enough to debug.
const maxFailureCount = 10

// runSeeds runs histories in parallel. The default run, of shortCount seeds, must reach all expectedPaths.
func runSeeds(t *testing.T, shortCount int, expectedPaths []string, runHistory func(t testing.TB, seed uint64) PathCounts) {
	historyCount := *seedCount
	if historyCount == 0 {
		historyCount = shortCount
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	totals, historyCounts, failureCount := PathCounts{}, PathCounts{}, 0
	for offset := range uint64(historyCount) {
		mutex.Lock()
		hasEnoughFailures := failureCount >= maxFailureCount
		mutex.Unlock()
		if hasEnoughFailures {
			break
		}
		group.Go(func() error {
			seed, paths := *firstSeed+offset, PathCounts(nil)
			isPassed := t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				defer reportPanic(t)
				paths = runHistory(t, seed)
			})
			mutex.Lock()
			defer mutex.Unlock()
			for path, count := range paths {
				totals[path], historyCounts[path] = totals[path]+count, historyCounts[path]+min(count, 1)
			}
			if !isPassed {
				failureCount++
				t.Errorf("replay with: go test ./internal/sim -run '^%s$' -seed %d -histories 1", t.Name(), seed)
			}
			return nil
		})
	}
	assert.NoError(t, group.Wait())
	for _, path := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%9d times in %7d histories: %s", totals[path], historyCounts[path], path)
	}
	if *seedCount == 0 && !t.Failed() {
		for _, path := range expectedPaths {
			assert.Positive(t, totals[path], "no history reached the path %q", path)
		}
	}
}
