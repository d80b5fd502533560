package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/merge"
	"meshdb/internal/storage/kv"
)

const (
	// seekCost is the time of a seek, in steps to the next entry.
	seekCost = 32
	// minCachedCost is the cost of one move, in steps, from which its keys are added to kv.EmptyRanges.
	minCachedCost = 4 * seekCost
)

// isVisibleEntry reports whether an entry is a shown row or an index entry.
func isVisibleEntry(kind byte, stored []byte) bool {
	return kind == kv.KindIndex || kind == kv.KindRow && merge.IsShownEncoding(stored)
}

// visibleCursor scans the shown rows or the index entries within its bounds. It seeks past the ranges in kv.EmptyRanges,
// and adds those that it finds.
type visibleCursor struct {
	kv.PebbleCursor
	emptyRanges kv.SnapshotRanges
	isReverse   bool
	row         []byte // the current value in a space of rows
	limit       []byte // where the next cached range starts, or nil
	// origin is where the current move began to skip, or empty, and cost is its work since.
	origin     []byte
	cost       uint64
	pointCount uint64 // of the iterator's statistics, after the last move
}

// moveToFirst moves to the first visible entry in the direction of the scan.
func (c *visibleCursor) moveToFirst() bool {
	start, _ := c.orderKeys(c.Lower, c.Upper)
	c.origin, c.cost = c.origin[:0], 0
	if c.Target.Kind == kv.KindIndex {
		c.origin = append(c.origin, start...)
	}
	return c.Open() && c.skipInvisible(c.seekPastRanges(start))
}

// moveToNext moves to the next visible entry.
func (c *visibleCursor) moveToNext() bool {
	c.origin, c.cost = c.origin[:0], 0
	if c.Target.Kind == kv.KindIndex { // Pebble does not reveal the keys of the tombstones that it skips
		c.origin = c.appendBoundary(c.origin, true)
	}
	return c.skipInvisible(c.stepOnce())
}

// orderKeys swaps two keys if the scan is descending.
func (c *visibleCursor) orderKeys(first, second []byte) (_, _ []byte) {
	if c.isReverse {
		return second, first
	}
	return first, second
}

// appendBoundary appends the bound that lies just before or after the current entry, in the direction of the scan.
func (c *visibleCursor) appendBoundary(buffer []byte, isAfter bool) []byte {
	if isAfter == c.isReverse {
		return append(buffer, c.Iterator.Key()...)
	}
	return kv.AppendSuccessor(buffer, c.Iterator.Key())
}

func (c *visibleCursor) stepOnce() pebble.IterValidityState {
	switch {
	case c.isReverse:
		return c.Iterator.PrevWithLimit(c.limit)
	case c.limit != nil:
		return c.Iterator.NextWithLimit(c.limit)
	case c.Next(): // which skips overwritten versions, but takes no limit
		return pebble.IterValid
	}
	return pebble.IterExhausted
}

func (c *visibleCursor) seekPastRanges(position []byte) (state pebble.IterValidityState) {
	var next []byte
	if c.isReverse {
		next, c.limit = c.emptyRanges.SkipBackward(position, c.Lower)
		state = c.Iterator.SeekLTWithLimit(next, c.limit)
	} else {
		next, c.limit = c.emptyRanges.SkipForward(position, c.Upper)
		state = c.Iterator.SeekGEWithLimit(next, c.limit)
	}
	if !bytes.Equal(next, position) {
		if c.cost += seekCost; len(c.origin) == 0 {
			c.origin = append(c.origin, position...)
		}
	}
	return state
}

func (c *visibleCursor) skipInvisible(state pebble.IterValidityState) bool {
	for state != pebble.IterExhausted {
		// Pebble can return a key beyond the limit.
		if state == pebble.IterAtLimit || c.limit != nil && bytes.Compare(c.Iterator.Key(), c.limit) < 0 == c.isReverse {
			state = c.seekPastRanges(c.limit)
			continue
		}
		if c.Target.Kind == kv.KindRow {
			c.row = c.GetValue()
		}
		if isVisibleEntry(c.Target.Kind, c.row) {
			break
		}
		if c.cost++; len(c.origin) == 0 {
			c.origin = c.appendBoundary(c.origin, false)
		}
		state = c.stepOnce()
	}
	isValid := c.RecordError(state == pebble.IterValid)
	if c.Target.Kind == kv.KindIndex {
		pointCount := c.Iterator.Stats().InternalStats.PointCount
		c.cost, c.pointCount = c.cost+pointCount-c.pointCount, pointCount
	}
	if c.cost >= minCachedCost && c.Err == nil {
		c.cacheSkippedRange(isValid)
	}
	return isValid
}

func (c *visibleCursor) cacheSkippedRange(isValid bool) {
	_, end := c.orderKeys(c.Lower, c.Upper)
	if isValid {
		end = c.appendBoundary(nil, false)
	}
	lower, upper := c.orderKeys(c.origin, end)
	c.emptyRanges.AddRange(lower, upper)
}
