package disk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/concurrent"
)

const (
	// A catch-up is a series of large merges. Compactions wait for compactionDelay after each, so that
	// the series gets the cores, and its output is compacted once instead of after every batch.
	compactionDelay = 300 * time.Millisecond
	// maxPostponedMergeCount bounds that wait, because every uncompacted merge slows the reads of the next.
	maxPostponedMergeCount = 8
)

// CompactionScheduler runs one of Pebble's compactions at a time, and postpones them during large merges.
// It implements pebble.CompactionScheduler and pebble.CompactionGrantHandle.
type CompactionScheduler struct {
	wakeup, finished chan struct{}
	// The scheduler's goroutine ends with lifetime, and only then do the manual compactions with manualLifetime.
	lifetime, manualLifetime context.Context
	stop, stopManual         context.CancelFunc
	running, runningManual   sync.WaitGroup
	manualCount              atomic.Int64
	isDeferred               func(isMerging bool) bool

	mutex      sync.Mutex
	isMerging  bool
	mergeCount int // of the series
	seriesEnd  time.Time
}

// NewCompactionScheduler returns a scheduler that also waits while isDeferred, which its goroutine polls, unless a manual
// compaction is pending.
func NewCompactionScheduler(isDeferred func(isMerging bool) bool) *CompactionScheduler {
	c := &CompactionScheduler{wakeup: make(chan struct{}, 1), finished: make(chan struct{}, 1), isDeferred: isDeferred}
	c.lifetime, c.stop = context.WithCancel(context.Background())
	c.manualLifetime, c.stopManual = context.WithCancel(context.Background())
	return c
}

// StartManual starts the compaction of a range, which continues whether or not the caller waits for it.
//
// Pebble keeps its pick of a manual compaction that it has withdrawn, and panics when it schedules that. It
// withdraws one when its context ends, or when another part of a parallel one fails, so neither may happen.
func (c *CompactionScheduler) StartManual(database *pebble.DB, lower, upper []byte) <-chan error {
	result := make(chan error, 1)
	c.manualCount.Add(1)
	c.runningManual.Go(func() {
		defer c.manualCount.Add(-1)
		result <- database.Compact(c.manualLifetime, lower, upper, false)
	})
	return result
}

// SetMerging marks the start or end of a large merge.
func (c *CompactionScheduler) SetMerging(isMerging bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if !c.isMerging && now.After(c.seriesEnd) {
		c.mergeCount = 0
	}
	if isMerging {
		c.mergeCount++
	}
	c.isMerging, c.seriesEnd = isMerging, now.Add(compactionDelay)
}

func (c *CompactionScheduler) isPostponed() bool {
	c.mutex.Lock()
	isInSeries, mergeCount := c.isMerging || time.Now().Before(c.seriesEnd), c.mergeCount
	c.mutex.Unlock()
	return isInSeries && mergeCount <= maxPostponedMergeCount || c.manualCount.Load() == 0 && c.isDeferred(isInSeries)
}

func (c *CompactionScheduler) run(database pebble.DBForCompaction) {
	for c.waitFor(c.wakeup, nil) {
		for {
			for c.isPostponed() {
				if !c.waitFor(nil, time.After(compactionDelay/4)) {
					return
				}
			}
			if isWaiting, _ := database.GetWaitingCompaction(); !isWaiting || !database.Schedule(c) || !c.waitFor(c.finished, nil) {
				break
			}
		}
	}
}

// waitFor returns false if the scheduler stops before event or timeout.
func (c *CompactionScheduler) waitFor(event <-chan struct{}, timeout <-chan time.Time) bool {
	select {
	case <-event:
	case <-timeout:
	case <-c.lifetime.Done():
		return false
	}
	return true
}

func (c *CompactionScheduler) Register(_ int, database pebble.DBForCompaction) {
	c.running.Go(func() { c.run(database) })
}

// Unregister can be called again. It precedes closing the database, which no manual compaction may outlast.
func (c *CompactionScheduler) Unregister() {
	c.stop()
	c.running.Wait()
	c.stopManual()
	c.runningManual.Wait()
}

// TrySchedule is called with Pebble's mutex held, so it leaves the decision to the scheduler's goroutine.
func (c *CompactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	concurrent.Signal(c.wakeup)
	return false, nil
}

func (c *CompactionScheduler) Done() { concurrent.Signal(c.finished) }

func (*CompactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*CompactionScheduler) Started()                                          {}
func (*CompactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*CompactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
