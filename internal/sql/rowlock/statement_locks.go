package rowlock

import (
	"errors"
	"slices"
)

// This file lets an owner release only the locks of its running statement, which breaks a deadlock without the loss of a transaction.

// ErrStatementDeadlock replaces ErrDeadlock if ReleaseStatement ends the cycle.
var ErrStatementDeadlock = errors.New("deadlock found on a row lock of the running statement")

// StartStatement makes ReleaseStatement keep the locks that the owner holds.
func (o *Owner) StartStatement() {
	o.statementNumber = o.manager.statementCount.Add(1)
	o.earlierSpaceCount, o.earlierGrantCount = len(o.spaces), o.grantCount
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

// canYieldLocked reports whether only locks of the running statement of o block waiter.
func (o *Owner) canYieldLocked(waiter *Owner) bool {
	return !slices.ContainsFunc(o.manager.holdings[waiter.awaited.space], func(held *holding) bool {
		return held.owner == o && held.getEarlierSets().blocks(&waiter.awaited)
	})
}
