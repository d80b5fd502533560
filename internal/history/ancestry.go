package history

import (
	"context"
	"math"
	"sync"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// IsKnownAncestor reports whether the retained headers show that later depends on earlier, which can be pruned.
func IsKnownAncestor(ctx context.Context, view *store.View, earlier, later causal.Dot) (isAncestor bool, _ error) {
	ancestors, err := view.FindAncestors(ctx, later, earlier)
	return ancestors.Covers(earlier), err
}

// FindAncestors returns the commits on which the retained headers show that later depends.
func FindAncestors(ctx context.Context, view *store.View, later causal.Dot) (*causal.CommitSet, error) {
	return view.FindAncestors(ctx, later, causal.Dot{Epoch: later.Epoch, Sequence: later.Sequence + 1})
}

// ancestryCache holds results of View.FindAncestors on one view. It is safe for concurrent use.
type ancestryCache struct {
	ctx   context.Context
	view  *store.View
	mutex sync.Mutex
	// ancestors is by the later commit. Each result is that of a whole scan.
	ancestors map[causal.Dot]*causal.CommitSet
	// isRecorded holds the commits whose ancestors are from their own header, and so include the pruned ones. It does not change.
	isRecorded map[causal.Dot]bool
}

func newAncestryCache(ctx context.Context, view *store.View, targets []commit.Commit) *ancestryCache {
	cache := &ancestryCache{ctx: ctx, view: view, ancestors: map[causal.Dot]*causal.CommitSet{}, isRecorded: map[causal.Dot]bool{}}
	for index := range targets {
		if recorded := view.ReadRecordedAncestors(&targets[index].Header); recorded != nil {
			cache.ancestors[targets[index].Dot], cache.isRecorded[targets[index].Dot] = recorded, true
		}
	}
	return cache
}

// isConcurrent reports whether later is known not to depend on earlier.
func (c *ancestryCache) isConcurrent(earlier, later causal.Dot) (bool, error) {
	if !c.isRecorded[later] && c.view.IsPruned(earlier) {
		return false, nil
	}
	isAncestor, err := c.isKnownAncestor(earlier, later)
	return !isAncestor, err
}

// isKnownAncestor is IsKnownAncestor with the cache.
func (c *ancestryCache) isKnownAncestor(earlier, later causal.Dot) (_ bool, err error) {
	if c.view.IsOnPath(earlier, later) {
		return true, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ancestors[later] == nil {
		c.ancestors[later], err = c.view.FindAncestors(c.ctx, later, causal.Dot{Epoch: later.Epoch, Sequence: math.MaxUint64})
	}
	return c.ancestors[later].Covers(earlier), err
}
