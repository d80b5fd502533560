package store

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
)

// FindAncestors returns the commits on which the retained headers show that later depends. It stops once those include earlier.
func (v *View) FindAncestors(ctx context.Context, later, earlier causal.Dot) (*causal.CommitSet, error) {
	graph := v.Store.GetGraph()
	ancestors := graph.Expand(causal.Vector{later})
	errFound := errors.New("the ancestors include earlier")
	err := v.ScanLog(true, func(block *commitlog.Block) error {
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
				return errFound
			}
		}
		return ctx.Err()
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	return ancestors, err
}
