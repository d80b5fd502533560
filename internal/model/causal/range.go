package causal

import (
	"cmp"
	"slices"
)

// Range is the commits First through Last, inclusive, of one epoch.
type Range struct {
	Epoch       Epoch
	First, Last uint64
}

// Contains reports whether dot is one of the range's commits.
func (r Range) Contains(dot Dot) bool {
	return r.Epoch == dot.Epoch && r.First <= dot.Sequence && dot.Sequence <= r.Last
}

// Overlaps reports whether the two ranges have a commit in common.
func (r Range) Overlaps(other Range) bool {
	return r.Epoch == other.Epoch && max(r.First, other.First) <= min(r.Last, other.Last)
}

// Truncate removes the commits in ranges from c, and the later ones of their epochs.
func (c Coverage) Truncate(ranges []Range) {
	for _, removed := range ranges {
		if c[removed.Epoch] = min(c[removed.Epoch], removed.First-1); c[removed.Epoch] == 0 {
			delete(c, removed.Epoch)
		}
	}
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

// ListTips returns the last commit of each epoch in c, ordered by epoch.
func (c Coverage) ListTips() (tips []Dot) {
	for _, held := range c.ListMissing(nil) {
		tips = append(tips, Dot{held.Epoch, held.Last})
	}
	return tips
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
