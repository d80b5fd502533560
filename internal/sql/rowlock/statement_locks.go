package rowlock

import (
	"errors"
	"slices"
)

// This file lets an owner release only the locks of its running statement, which breaks a deadlock without the loss of a transaction.

// ErrStatementDeadlock replaces ErrDeadlock if ReleaseStatement ends the cycle.
var ErrStatementDeadlock = errors.New("deadlock found on a row lock of the running statement")

// maxYieldCount bounds the results of ErrStatementDeadlock for one statement. The statement that it lets proceed can next need a lock
// that the owner holds from an earlier one, and the two would then yield to each other for ever.
const maxYieldCount = 100

// StartStatement makes ReleaseStatement keep the locks that the owner holds.
func (o *Owner) StartStatement() {
	o.statementNumber = o.manager.statementCount.Add(1)
	o.earlierSpaceCount, o.earlierGrantCount, o.yieldCount = len(o.spaces), o.grantCount, 0
}

// ReleaseStatement releases the locks that were granted after StartStatement.
func (o *Owner) ReleaseStatement() {
	o.manager.mutex.Lock()
	defer o.manager.mutex.Unlock()
	for _, space := range o.spaces[:o.earlierSpaceCount] {
		if held := o.getHoldingLocked(space); held.savedStatementNumber == o.statementNumber {
			held.byMode, held.earlier, held.savedStatementNumber = held.earlier, modeSets{}, 0
		}
	}
	o.grantCount = o.earlierGrantCount
	o.releaseSpacesLocked(o.earlierSpaceCount)
}

// saveEarlierSets precedes each change of byMode. The copies share their hashes, which may be a superset.
func (h *holding) saveEarlierSets() {
	if h.savedStatementNumber == h.owner.statementNumber {
		return
	}
	h.savedStatementNumber = h.owner.statementNumber
	for mode, set := range h.byMode {
		earlier := &h.earlier[mode]
		set.ranges, set.keys = append(earlier.ranges[:0], set.ranges...), append(earlier.keys[:0], set.keys...)
		*earlier = set
	}
}

// getEarlierSets returns the locks from before the running statement.
func (h *holding) getEarlierSets() *modeSets {
	if h.savedStatementNumber == h.owner.statementNumber {
		return &h.earlier
	}
	return &h.byMode
}

// canYieldLocked reports whether only locks of the running statement of o block waiter, and that statement may restart.
func (o *Owner) canYieldLocked(waiter *Owner) bool {
	return o.yieldCount < maxYieldCount && !slices.ContainsFunc(o.manager.holdings[waiter.awaited.space], func(held *holding) bool {
		return held.owner == o && held.getEarlierSets().blocks(&waiter.awaited)
	})
}
