package disk

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
)

// compactionPollInterval is how often a postponed compaction is considered again.
const compactionPollInterval = mergeSeriesGap / 4

// CompactionScheduler runs one of Pebble's compactions at a time, when its compactionPolicy allows.
// It implements pebble.CompactionScheduler and pebble.CompactionGrantHandle.
type CompactionScheduler struct {
	guard            *Guard
	wakeup, finished chan struct{}
	// The scheduler's goroutine ends with lifetime, and only then do the manual compactions with manualLifetime.
	lifetime, manualLifetime context.Context
	stop, stopManual         context.CancelFunc
	running, runningManual   sync.WaitGroup

	mutex  sync.Mutex
	policy compactionPolicy
}

func newCompactionScheduler(guard *Guard, policy compactionPolicy) *CompactionScheduler {
	c := &CompactionScheduler{guard: guard, wakeup: make(chan struct{}, 1), finished: make(chan struct{}, 1), policy: policy}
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
	c.addManualCount(1)
	c.runningManual.Go(func() {
		defer c.addManualCount(-1)
		result <- database.Compact(c.manualLifetime, lower, upper, false)
	})
	return result
}

func (c *CompactionScheduler) addManualCount(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.policy.manualCount += delta
}

// SetMerging marks the start or end of a large merge.
func (c *CompactionScheduler) SetMerging(isMerging bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.policy.setMerging(time.Now(), isMerging)
}

// ExpectWrite postpones compactions as a write does.
func (c *CompactionScheduler) ExpectWrite() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.policy.lastWriteAt = time.Now()
}

func (c *CompactionScheduler) isPostponed() bool {
	database := c.guard.database.Load()
	if database == nil {
		return true
	}
	metrics := database.Metrics()
	// On a disk that is nearly full, a larger L0 would make CheckBatch refuse commits.
	hasRoom := c.guard.CheckSpace(WriterCommit, 2*c.guard.estimateL0Compaction()) == nil
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.policy.isPostponed(time.Now(), metrics) && hasRoom
}

func (c *CompactionScheduler) run(database pebble.DBForCompaction) {
	for c.waitFor(c.wakeup, nil) {
		for {
			for c.isPostponed() {
				if !c.waitFor(nil, time.After(compactionPollInterval)) {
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
