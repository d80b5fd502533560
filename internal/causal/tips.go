package causal

import (
	"cmp"
	"maps"
	"slices"
)

// ListTipRecords returns the records of the version vector's epochs, as of one instant, ordered by epoch.
func (g *Graph) ListTipRecords() []EpochRecord {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	records := make([]EpochRecord, 0, len(g.tips))
	for epoch := range g.tips {
		records = append(records, g.records[epoch])
	}
	slices.SortFunc(records, func(left, right EpochRecord) int { return cmp.Compare(left.Epoch, right.Epoch) })
	return records
}

// ListUpdates returns, as of one instant, at least the records that changed after the call that returned
// cursor, in no particular order and possibly repeated. The first cursor is zero. A frequent caller pays
// only for the changes.
func (g *Graph) ListUpdates(cursor uint64) (records []EpochRecord, nextCursor uint64) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.updateCount-cursor > uint64(len(g.updates)) {
		return slices.Collect(maps.Values(g.records)), g.updateCount
	}
	for ; cursor < g.updateCount; cursor++ {
		records = append(records, g.records[g.updates[cursor%uint64(len(g.updates))]])
	}
	return records, cursor
}

// ListMissing returns the commits of c that other lacks, ordered by epoch.
func (c Coverage) ListMissing(other Coverage) (ranges []Range) {
	for epoch, last := range c {
		if held := other[epoch]; held < last {
			ranges = append(ranges, Range{epoch, held + 1, last})
		}
	}
	SortRanges(ranges)
	return ranges
}

// SortRanges orders ranges by epoch.
func SortRanges(ranges []Range) {
	slices.SortFunc(ranges, func(left, right Range) int { return cmp.Compare(left.Epoch, right.Epoch) })
}

// CountCommits returns the number of commits in ranges.
func CountCommits(ranges []Range) (count int64) {
	for _, counted := range ranges {
		count += int64(counted.Last - counted.First + 1)
	}
	return count
}
