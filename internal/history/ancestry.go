package history

import (
	"context"
	"math"
	"slices"
	"sync"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// IsKnownAncestor reports whether the retained headers show that later depends on earlier, which can be pruned.
func IsKnownAncestor(ctx context.Context, view *store.View, earlier, later causal.Dot) (isAncestor bool, _ error) {
	ancestors, err := findAncestors(ctx, view, later, earlier)
	return ancestors.Covers(earlier), err
}

// FindAncestors returns the commits on which the retained headers show that later depends.
func FindAncestors(ctx context.Context, view *store.View, later causal.Dot) (*causal.CommitSet, error) {
	return findAncestors(ctx, view, later, causal.Dot{Epoch: later.Epoch, Sequence: later.Sequence + 1})
}

// findAncestors returns the commits on which the retained headers show that later depends. It stops once those include earlier.
func findAncestors(ctx context.Context, view *store.View, later, earlier causal.Dot) (*causal.CommitSet, error) {
	graph := view.Store.GetGraph()
	ancestors := graph.Expand(causal.Vector{later})
	err := ignoreStop(view.ScanLog(true, func(block *commitlog.Block) error {
		headers, err := block.GetHeaders()
		if err != nil {
			return err
		}
		for index := range slices.Backward(headers) {
			if !ancestors.Covers(headers[index].Dot) {
				continue
			}
			for _, parent := range headers[index].Parents {
				ancestors.AddWithPredecessors(parent)
			}
			if ancestors.Covers(earlier) {
				return errStopScan
			}
		}
		return ctx.Err()
	}))
	return ancestors, err
}

// ancestryCache holds results of findAncestors on one view. It is safe for concurrent use.
type ancestryCache struct {
	ctx   context.Context
	view  *store.View
	mutex sync.Mutex
	// ancestors is by the later commit. Each result is that of a whole scan.
	ancestors map[causal.Dot]*causal.CommitSet
}

// isConcurrent reports whether later is known not to depend on earlier.
func (c *ancestryCache) isConcurrent(earlier, later causal.Dot) (_ bool, err error) {
	if c.view.IsOnPath(earlier, later) || c.view.IsPruned(earlier) {
		return false, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ancestors[later] == nil {
		c.ancestors[later], err = findAncestors(c.ctx, c.view, later, causal.Dot{Epoch: later.Epoch, Sequence: math.MaxUint64})
	}
	return !c.ancestors[later].Covers(earlier), err
}
