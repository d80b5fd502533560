package history

import (
	"context"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commitlog"
	"meshdb/internal/store"
)

// IsKnownAncestor reports whether the retained headers show that later depends on earlier, which can be pruned.
func IsKnownAncestor(ctx context.Context, view *store.View, earlier, later causal.Dot) (isAncestor bool, _ error) {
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
			for epoch, sequence := range graph.Expand(headers[index].Parents) {
				ancestors.Add(causal.Dot{Epoch: epoch, Sequence: sequence})
			}
			if ancestors.Covers(earlier) {
				return errStopScan
			}
		}
		return ctx.Err()
	}))
	return ancestors.Covers(earlier), err
}
