package history

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/store"
)

// descendantSet is some commits and all that depend on them, as the first such sequence number of each epoch.
type descendantSet map[causal.Epoch]uint64

func (s descendantSet) contains(dot causal.Dot) bool {
	first, found := s[dot.Epoch]
	return found && dot.Sequence >= first
}

func (s descendantSet) add(dot causal.Dot) {
	if !s.contains(dot) {
		s[dot.Epoch] = dot.Sequence
	}
}

// findDescendants returns roots, which are retained, and the commits whose authors had seen one of them.
func findDescendants(ctx context.Context, view *store.View, roots []causal.Dot) (descendantSet, error) {
	descendants := descendantSet{}
	for _, root := range roots {
		descendants.add(root)
	}
	suffix, err := findLongestLogSuffix(view, roots, math.MaxInt)
	if err != nil {
		return nil, err
	}
	return descendants, view.ReadSegments(slices.Collect(maps.Values(suffix.ranges)), func(segment *commit.Segment) error {
		headers, err := commit.DecodeHeaders(segment.Headers)
		for index := range headers {
			if header := &headers[index]; slices.ContainsFunc(header.Parents, descendants.contains) {
				descendants.add(header.Dot)
			}
		}
		return cmp.Or(err, ctx.Err())
	})
}

// findLongestLogSuffix is findLogSuffix for the commit among dots that this node applied first.
func findLongestLogSuffix(view *store.View, dots []causal.Dot, maxWeight int) (suffix logSuffix, err error) {
	for index := 0; index < len(dots) && err == nil && suffix.weight <= maxWeight; index++ {
		if !suffix.contains(dots[index]) {
			suffix, err = findLogSuffix(view, dots[index], maxWeight)
		}
	}
	return suffix, err
}
