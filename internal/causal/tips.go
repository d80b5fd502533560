package causal

import (
	"cmp"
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
