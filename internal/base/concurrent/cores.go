package concurrent

import (
	"math"
	"runtime"
	"slices"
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
	coreCount     int
	transferSlots chan struct{} // see AcquireTransferCore
	reservedUntil atomic.Pointer[time.Time]

	mutex sync.Mutex
	// busyCount is the number of goroutines in bulk work, of which requiredCount have a required claim.
	busyCount, requiredCount int
	transferCount            int          // goroutines that hold or await one of transferSlots
	waiting                  []*coreClaim // oldest first
}

// coreClaim is a goroutine's claim to a core. One required claim at a time is granted even above the limit.
type coreClaim struct {
	isRequired bool
	granted    chan struct{}
}

var cores = newCoreLimiter(runtime.GOMAXPROCS(0))

func newCoreLimiter(coreCount int) *coreLimiter {
	return &coreLimiter{coreCount: coreCount, transferSlots: make(chan struct{}, max(1, coreCount/coresPerTransferSlot))}
}

// CountCores returns the number of usable cores. GOMAXPROCS can be higher.
func CountCores() int { return cores.coreCount }

// DoubleProcessors sets GOMAXPROCS to twice the cores, for a server. A request then finds a processor although uncounted work, like that of links
// and of the garbage collector, fills the reserved core, and the kernel runs the thread that has slept.
func DoubleProcessors() { runtime.GOMAXPROCS(2 * CountCores()) }

// AddSpareProcessor raises GOMAXPROCS by one until remove is called, if a core is reserved and DoubleProcessors was not called. The garbage
// collector, which a large merge keeps busy, otherwise takes the processor that ReserveCore leaves free.
func AddSpareProcessor() (remove func()) {
	if !IsCoreReserved() || runtime.GOMAXPROCS(0) >= 2*CountCores() {
		return func() {}
	}
	addProcessors := func(delta int) {
		cores.mutex.Lock()
		defer cores.mutex.Unlock()
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + delta)
	}
	addProcessors(1)
	return func() { addProcessors(-1) }
}

// ReserveCore keeps one core free of bulk work for the next second. Each request that must be quick calls it.
func ReserveCore() { cores.reservedUntil.Store(new(time.Now().Add(reservationPeriod))) }

// IsCoreReserved reports whether ReserveCore was called in the last second.
func IsCoreReserved() bool { return cores.isReserved() }

// HasBulkWork reports whether any goroutine does or awaits bulk work.
func HasBulkWork() bool {
	cores.mutex.Lock()
	defer cores.mutex.Unlock()
	return cores.busyCount+cores.transferCount+len(cores.waiting) > 0
}

// AddBusyCores counts the start (1) or end (-1) of bulk work that must not wait, like a compaction.
func AddBusyCores(delta int) { cores.updateCounts(func() { cores.busyCount += delta }) }

// RunWithoutCore lends the core of a counted goroutine to other bulk work while wait runs.
func RunWithoutCore(wait func()) {
	AddBusyCores(-1)
	defer AddBusyCores(1)
	wait()
}

// AcquireCore waits until a core is available for bulk work that many peers can cause at once. Until it calls
// release, the caller must neither call AcquireCore again nor wait for a peer.
func AcquireCore() (release func()) {
	claim := cores.addClaim(true)
	<-claim.granted
	return func() { cores.removeClaim(claim) }
}

func (l *coreLimiter) isReserved() bool {
	until := l.reservedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// getLimit returns the number of goroutines that may do bulk work.
func (l *coreLimiter) getLimit() int {
	if l.isReserved() {
		return max(1, l.coreCount-1)
	}
	return math.MaxInt
}

// updateCounts calls change, and then grants the claims that fit, in order.
func (l *coreLimiter) updateCounts(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	// Transfers that queue for their slots cause about as much work again in the kernel and in processing credits.
	limit := l.getLimit() - min(l.transferCount, 2*cap(l.transferSlots))
	l.waiting = slices.DeleteFunc(l.waiting, func(claim *coreClaim) bool {
		isGranted := l.busyCount < limit
		if claim.isRequired {
			isGranted = l.requiredCount == 0 || isGranted && l.requiredCount < l.coreCount
		}
		if isGranted {
			l.countLocked(claim, 1)
			close(claim.granted)
		}
		return isGranted
	})
}

func (l *coreLimiter) countLocked(claim *coreClaim, delta int) {
	if l.busyCount += delta; claim.isRequired {
		l.requiredCount += delta
	}
}

func (l *coreLimiter) addClaim(isRequired bool) *coreClaim {
	claim := &coreClaim{isRequired, make(chan struct{})}
	l.updateCounts(func() { l.waiting = append(l.waiting, claim) })
	return claim
}

// removeClaim withdraws a waiting claim, or releases the core of a granted one.
func (l *coreLimiter) removeClaim(claim *coreClaim) {
	l.updateCounts(func() {
		if index := slices.Index(l.waiting, claim); index >= 0 {
			l.waiting = slices.Delete(l.waiting, index, index+1)
		} else {
			l.countLocked(claim, -1)
		}
	})
}

// runOnFreeCore calls work once the count is below the limit, unless cancelled is closed first.
func (l *coreLimiter) runOnFreeCore(cancelled <-chan struct{}, work func()) {
	claim := l.addClaim(false)
	defer l.removeClaim(claim)
	select {
	case <-claim.granted:
		work()
	case <-cancelled:
	}
}
