package concurrent

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// reservationPeriod is how long after ReserveCore another request is expected.
const reservationPeriod = time.Second

// coreLimiter keeps one core free of bulk work while clients expect quick responses.
//
// The Go runtime has no priorities. When every core runs bulk work, it polls the network only every 10 ms, and a
// request then waits 10 ms for each runnable goroutine ahead of it, at each of its steps. Bulk work is therefore
// counted, and its optional parallelism waits while the count is at the limit. Whatever is needed for progress
// can exceed the limit, so nested use cannot deadlock.
type coreLimiter struct {
	getCoreCount  func() int
	reservedUntil atomic.Pointer[time.Time]

	mutex   sync.Mutex
	changed sync.Cond
	// busyCount is the number of goroutines in bulk work, of which acquiredCount called acquire.
	busyCount, acquiredCount int
}

var cores = newCoreLimiter(func() int { return runtime.GOMAXPROCS(0) })

func newCoreLimiter(getCoreCount func() int) *coreLimiter {
	limiter := &coreLimiter{getCoreCount: getCoreCount}
	limiter.changed.L = &limiter.mutex
	return limiter
}

// ReserveCore keeps one core free of bulk work for the next second. Each request that must be quick calls it.
func ReserveCore() { cores.reservedUntil.Store(new(time.Now().Add(reservationPeriod))) }

// IsCoreReserved reports whether ReserveCore was called in the last second.
func IsCoreReserved() bool { return cores.isReserved() }

// AddBusyCores counts the start (1) or end (-1) of bulk work that must not wait, like a compaction.
func AddBusyCores(delta int) { cores.add(delta, 0) }

// AcquireCore waits until a core is available for bulk work that many peers can cause at once. Until it calls
// release, the caller must neither call AcquireCore again nor wait for a peer.
func AcquireCore() (release func()) { return cores.acquire() }

func (l *coreLimiter) isReserved() bool {
	until := l.reservedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// getLimit returns the number of goroutines that may do bulk work.
func (l *coreLimiter) getLimit() int {
	if l.isReserved() {
		return max(1, l.getCoreCount()-1)
	}
	return math.MaxInt
}

func (l *coreLimiter) add(busyDelta, acquiredDelta int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.busyCount, l.acquiredCount = l.busyCount+busyDelta, l.acquiredCount+acquiredDelta
	l.changed.Broadcast()
}

func (l *coreLimiter) acquire() (release func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.acquiredCount > 0 && (l.busyCount >= l.getLimit() || l.acquiredCount >= l.getCoreCount()) {
		l.changed.Wait()
	}
	l.busyCount, l.acquiredCount = l.busyCount+1, l.acquiredCount+1
	return func() { l.add(-1, -1) }
}

// runIfNeeded waits until the count is below the limit, and then counts a call of work. It returns false instead
// once isNeeded does, which it checks after each call of add.
func (l *coreLimiter) runIfNeeded(isNeeded func() bool, work func()) bool {
	l.mutex.Lock()
	for isNeeded() {
		if l.busyCount < l.getLimit() {
			l.busyCount++
			l.mutex.Unlock()
			defer l.add(-1, 0)
			work()
			return true
		}
		l.changed.Wait()
	}
	l.mutex.Unlock()
	return false
}
