// Package rowlock holds the locks of a node's SQL transactions on keys and ranges of keys.
//
// Invariants:
//   - An owner's memory is bounded in each space. Beyond the bounds its locks also cover the gaps between them.
//   - Waiting requests are granted in their order of arrival.
//   - A cycle of waits can form only when a wait starts, and is broken at that moment.
package rowlock

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// ErrDeadlock asks an owner to release its locks, because it waits for an owner that waits for it.
var ErrDeadlock = errors.New("deadlock found when trying to get a row lock")

// Manager holds the locks of all owners. Its zero value is ready, and it is safe for concurrent use.
type Manager struct {
	statementCount atomic.Uint64
	mutex          sync.Mutex
	holdings       map[Space][]*holding
	waiters        []*Owner // in order of arrival
}

// holding is the locks of one owner in one space.
type holding struct {
	owner  *Owner
	byMode modeSets
	// earlier is byMode before the owner's statement with the number savedStatementNumber.
	earlier              modeSets
	savedStatementNumber uint64
}

type modeSets [Exclusive + 1]keySet

func (s *modeSets) blocks(request *Request) bool {
	return s[Exclusive].overlaps(request) || request.mode == Exclusive && s[Shared].overlaps(request)
}

// Owner holds the locks of one transaction at a time. One goroutine uses it.
type Owner struct {
	manager    *Manager
	spaces     []Space
	grantCount int
	// yieldCount counts the results of ErrStatementDeadlock since StartStatement.
	yieldCount int
	// statementNumber orders the calls of StartStatement of all owners. At the last one, spaces and grantCount had the earlier counts.
	statementNumber                      uint64
	earlierSpaceCount, earlierGrantCount int
	// extensionCount never decreases.
	extensionCount uint64
	// result is not nil while the owner waits for awaited.
	result  chan error
	awaited Request
}

// NewOwner returns an owner without locks.
func (m *Manager) NewOwner() *Owner { return &Owner{manager: m} }

// CountWaiters returns the number of owners that wait for a lock.
func (m *Manager) CountWaiters() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.waiters)
}

// TryAcquire grants request, unless that needs a wait.
func (o *Owner) TryAcquire(request Request) (isGranted bool) {
	o.manager.mutex.Lock()
	defer o.manager.mutex.Unlock()
	return o.tryGrantLocked(&request, o.manager.waiters)
}

// Acquire waits until request is granted. It fails with ErrDeadlock, ErrStatementDeadlock, or with the cause of ctx.
func (o *Owner) Acquire(ctx context.Context, request Request) error {
	m, result := o.manager, make(chan error, 1)
	m.mutex.Lock()
	if o.tryGrantLocked(&request, m.waiters) {
		m.mutex.Unlock()
		return nil
	}
	o.awaited, o.result, m.waiters = request, result, append(m.waiters, o)
	o.breakCyclesLocked()
	if len(o.spaces) > 0 && slices.ContainsFunc(m.waiters, func(waiter *Owner) bool { return waiter.awaited.mode == Shared }) {
		m.grantWaitersLocked() // this wait can end the queueing of another
	}
	m.mutex.Unlock()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if o.result != nil {
		o.failWaitLocked(context.Cause(ctx))
	}
	return <-result
}

// HasLocks reports whether the owner holds a lock.
func (o *Owner) HasLocks() bool { return len(o.spaces) > 0 }

// CountExtensions returns the number of granted requests for keys that the owner did not hold in their mode.
func (o *Owner) CountExtensions() uint64 { return o.extensionCount }

// ReleaseAll releases the owner's locks.
func (o *Owner) ReleaseAll() {
	if len(o.spaces) == 0 {
		return
	}
	o.manager.mutex.Lock()
	defer o.manager.mutex.Unlock()
	o.grantCount, o.earlierSpaceCount, o.earlierGrantCount = 0, 0, 0
	o.releaseSpacesLocked(0)
}

// releaseSpacesLocked keeps only the locks in the first keptCount spaces.
func (o *Owner) releaseSpacesLocked(keptCount int) {
	m := o.manager
	for _, space := range o.spaces[keptCount:] {
		if remaining := slices.DeleteFunc(m.holdings[space], func(held *holding) bool { return held.owner == o }); len(remaining) > 0 {
			m.holdings[space] = remaining
		} else {
			delete(m.holdings, space)
		}
	}
	o.spaces = o.spaces[:keptCount]
	m.grantWaitersLocked()
}

// iterateBlockersLocked yields the other owners whose locks conflict with request.
func (o *Owner) iterateBlockersLocked(request *Request) iter.Seq[*Owner] {
	return func(yield func(*Owner) bool) {
		for _, held := range o.manager.holdings[request.space] {
			if held.owner != o && held.byMode.blocks(request) && !yield(held.owner) {
				return
			}
		}
	}
}

func (o *Owner) tryGrantLocked(request *Request, earlierWaiters []*Owner) (isGranted bool) {
	if request.keys.lower >= request.keys.upper {
		return true
	}
	for range o.iterateBlockersLocked(request) {
		return false
	}
	// Shared requests must not starve an exclusive one. They do not queue behind an owner that waits for theirs, so a queue is in no cycle.
	if slices.ContainsFunc(earlierWaiters, func(waiter *Owner) bool {
		return request.canQueueBehind(&waiter.awaited) && !waiter.canWaitForLocked(o, map[*Owner]bool{})
	}) {
		return false
	}
	if !request.IsInstant {
		changed := o.getHoldingLocked(request.space)
		changed.saveEarlierSets()
		held := &changed.byMode[request.mode]
		if !held.covers(request) {
			o.extensionCount++
		}
		held.addRequest(request)
		o.grantCount++
	}
	return true
}

func (o *Owner) getHoldingLocked(space Space) *holding {
	m := o.manager
	holdings := m.holdings[space]
	if index := slices.IndexFunc(holdings, func(held *holding) bool { return held.owner == o }); index >= 0 {
		return holdings[index]
	} else if m.holdings == nil {
		m.holdings = map[Space][]*holding{}
	}
	added := &holding{owner: o}
	m.holdings[space], o.spaces = append(holdings, added), append(o.spaces, space)
	return added
}

func (m *Manager) grantWaitersLocked() {
	for index := 0; index < len(m.waiters); {
		if waiter := m.waiters[index]; waiter.tryGrantLocked(&waiter.awaited, m.waiters[:index]) {
			waiter.result <- nil
			waiter.result, m.waiters = nil, slices.Delete(m.waiters, index, index+1)
		} else {
			index++
		}
	}
}

func (o *Owner) failWaitLocked(cause error) {
	m := o.manager
	o.result <- cause
	o.result, m.waiters = nil, slices.DeleteFunc(m.waiters, func(waiter *Owner) bool { return waiter == o })
	m.grantWaitersLocked()
}

// breakCyclesLocked fails one wait of each cycle through o: that of the latest statement that can restart, or else of the owner with the fewest locks.
func (o *Owner) breakCyclesLocked() {
	for {
		cycle := o.findWaitPathLocked(o, map[*Owner]bool{})
		if cycle == nil {
			return
		}
		canYield := map[*Owner]bool{}
		for index, owner := range cycle {
			canYield[owner] = owner.canYieldLocked(cycle[(index+1)%len(cycle)])
		}
		slices.Reverse(cycle) // of equal owners, o fails
		victim := slices.MinFunc(cycle, func(left, right *Owner) int {
			switch {
			case canYield[left] && canYield[right]: // the earliest statement never restarts, so none starves
				return cmp.Compare(right.statementNumber, left.statementNumber)
			case canYield[left]:
				return -1
			case canYield[right]:
				return 1
			}
			return left.grantCount - right.grantCount
		})
		if canYield[victim] {
			victim.yieldCount++
			victim.failWaitLocked(ErrStatementDeadlock)
		} else {
			victim.failWaitLocked(ErrDeadlock)
		}
	}
}

// canWaitForLocked reports whether o waits for a lock of target, also through other owners and the requests behind which they can queue.
func (o *Owner) canWaitForLocked(target *Owner, isVisited map[*Owner]bool) bool {
	if o.result == nil || isVisited[o] || !target.HasLocks() {
		return false
	}
	isVisited[o] = true
	for blocker := range o.iterateBlockersLocked(&o.awaited) {
		if blocker == target || blocker.canWaitForLocked(target, isVisited) {
			return true
		}
	}
	earlierWaiters := o.manager.waiters[:slices.Index(o.manager.waiters, o)]
	return slices.ContainsFunc(earlierWaiters, func(waiter *Owner) bool {
		return o.awaited.canQueueBehind(&waiter.awaited) && waiter.canWaitForLocked(target, isVisited)
	})
}

// findWaitPathLocked returns the owners through which o waits for target, with o last, or nil.
func (o *Owner) findWaitPathLocked(target *Owner, isVisited map[*Owner]bool) []*Owner {
	if o.result == nil || isVisited[o] {
		return nil
	}
	isVisited[o] = true
	for blocker := range o.iterateBlockersLocked(&o.awaited) {
		if blocker == target {
			return []*Owner{o}
		} else if path := blocker.findWaitPathLocked(target, isVisited); path != nil {
			return append(path, o)
		}
	}
	return nil
}
