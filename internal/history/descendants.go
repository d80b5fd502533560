package history

import (
	"context"
	"maps"
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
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

// scanHeadersAfter calls visit with the header of each retained commit of suffix, parents first.
func scanHeadersAfter(ctx context.Context, view *store.View, suffix *logSuffix, visit func(*commit.Header)) error {
	return view.ScanHeaders(ctx, slices.Collect(maps.Values(suffix.ranges)), visit)
}

// findPossibleDescendants returns roots, which are retained, and the commits whose authors can have seen one of them,
// also through pruned commits that a state sync brought.
func findPossibleDescendants(ctx context.Context, view *store.View, roots []causal.Dot) (descendantSet, error) {
	descendants := descendantSet{}
	for _, root := range roots {
		descendants.add(root)
	}
	suffix, err := findLongestLogSuffix(view, roots, math.MaxInt)
	if err != nil {
		return nil, err
	}
	for isComplete := false; ; isComplete = true {
		var pruned []causal.Dot
		err := scanHeadersAfter(ctx, view, &suffix, func(header *commit.Header) {
			if slices.ContainsFunc(header.Parents, descendants.contains) {
				descendants.add(header.Dot)
			} else if slices.ContainsFunc(header.Parents, view.IsPruned) {
				pruned = append(pruned, header.Parents...)
			}
		})
		if err != nil || isComplete {
			return descendants, err
		}
		late, err := findLatePrunedCommits(view, &suffix, pruned)
		if err != nil || len(late) == 0 {
			return descendants, err
		}
		for dot := range late {
			descendants.add(dot)
		}
	}
}

// FindObservers returns a function that reports whether the author of a commit is known to have seen root, which is
// retained. A branch or an open transaction has not seen every parent of its commit.
func FindObservers(ctx context.Context, view *store.View, root causal.Dot) (hasSeenRoot func(causal.Dot) bool, _ error) {
	descendants, hasOlderSnapshot := descendantSet{root.Epoch: root.Sequence}, map[causal.Dot]bool{}
	suffix, err := findLogSuffix(view, root, math.MaxInt)
	if err == nil {
		err = scanHeadersAfter(ctx, view, &suffix, func(header *commit.Header) {
			if slices.ContainsFunc(header.Parents, descendants.contains) {
				descendants.add(header.Dot)
			}
			if heads, isFound := store.FindSnapshotHeads(header); isFound && !slices.ContainsFunc(heads, descendants.contains) {
				hasOlderSnapshot[header.Dot] = true
			}
		})
	}
	return func(dot causal.Dot) bool { return descendants.contains(dot) && !hasOlderSnapshot[dot] }, err
}

// findLongestLogSuffix is findLogSuffix for the commit among dots that this node applied first. A suffix that skips
// commits cannot be read whole, and has the greatest weight.
func findLongestLogSuffix(view *store.View, dots []causal.Dot, maxWeight int) (suffix logSuffix, err error) {
	for index := 0; index < len(dots) && err == nil && suffix.weight <= maxWeight; index++ {
		if !suffix.contains(dots[index]) {
			suffix, err = findLogSuffix(view, dots[index], maxWeight)
		}
	}
	if suffix.skipsCommits {
		suffix.weight = math.MaxInt
	}
	return suffix, err
}
