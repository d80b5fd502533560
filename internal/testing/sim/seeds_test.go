package sim

import (
	"cmp"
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

const (
	// maxFailureCount ends a long run that has found enough to debug.
	maxFailureCount = 10
	// maxShortCount bounds a short run that goes on because it has not reached every expected path.
	maxShortCount = 300
)

// seedRun accumulates the results of histories. It is safe for concurrent use.
type seedRun struct {
	mutex                 sync.Mutex
	totals, historyCounts PathCounts
	failureCount          int
}

func (r *seedRun) addResult(paths PathCounts, isPassed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for path, count := range paths {
		r.totals[path], r.historyCounts[path] = r.totals[path]+count, r.historyCounts[path]+min(count, 1)
	}
	if !isPassed {
		r.failureCount++
	}
}

func (r *seedRun) getProgress(expectedPaths []string) (missingPaths []string, failureCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(expectedPaths), func(path string) bool { return r.totals[path] > 0 }), r.failureCount
}

// runSeeds runs histories in parallel. A short run has shortCount, and more until it has reached all expectedPaths.
func runSeeds(t *testing.T, shortCount int, expectedPaths []string, runHistory func(t testing.TB, seed uint64) PathCounts) {
	runSeedsOnWorkers(t, runtime.GOMAXPROCS(0), shortCount, expectedPaths, runHistory)
}

// runSeedsOnWorkers is runSeeds with at most workerCount histories at once. A short run can start that many more than it needs.
func runSeedsOnWorkers(t *testing.T, workerCount, shortCount int, expectedPaths []string, runHistory func(t testing.TB, seed uint64) PathCounts) {
	if *seedCount > 0 {
		expectedPaths = nil
	}
	var group errgroup.Group
	group.SetLimit(workerCount)
	run := &seedRun{totals: PathCounts{}, historyCounts: PathCounts{}}
	for offset := 0; ; offset++ {
		missingPaths, failureCount := run.getProgress(expectedPaths)
		isComplete := offset >= cmp.Or(*seedCount, shortCount) && (len(missingPaths) == 0 || offset >= maxShortCount)
		if isComplete || failureCount >= maxFailureCount {
			break
		}
		group.Go(func() error {
			seed, paths := *firstSeed+uint64(offset), PathCounts(nil)
			isPassed := t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				defer reportPanic(t)
				paths = runHistory(t, seed)
			})
			if run.addResult(paths, isPassed); !isPassed {
				t.Errorf("replay with: go test ./internal/testing/sim -run '^%s$' -seed %d -histories 1", t.Name(), seed)
			}
			return nil
		})
	}
	assert.NoError(t, group.Wait())
	for _, path := range slices.Sorted(maps.Keys(run.totals)) {
		t.Logf("%9d times in %7d histories: %s", run.totals[path], run.historyCounts[path], path)
	}
	if missingPaths, failureCount := run.getProgress(expectedPaths); failureCount == 0 {
		assert.Empty(t, missingPaths, "no history reached these paths")
	}
}
