package store

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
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

// ancestryKey is the setting in which a revert or a resolution has the version vector of its ancestors. Its own revert needs to know what it had
// seen, which the parents no longer show once a commit between them is pruned.
const ancestryKey = "ancestry"

// recordAncestry gives the commit that setting if it needs one. current is the view that has its parents. The graph of a scoped node lacks epochs.
func (c *localCommit) recordAncestry(current *View) {
	header := &c.commit.Header
	if header.Kind != commit.KindRevert && header.Kind != commit.KindResolution {
		return
	}
	header.Settings = slices.DeleteFunc(slices.Clone(header.Settings), func(setting commit.Setting) bool { return setting.Key == ancestryKey })
	if header.OperationCount > 0 && !current.state.IsScoped {
		header.Settings = append(header.Settings, commit.Setting{Key: ancestryKey, Value: causal.AppendDots(nil, current.GetVector())})
	}
}

// ReadRecordedAncestors returns the commit of header and all on which it depends, pruned or not. It returns nil unless header records them.
func (v *View) ReadRecordedAncestors(header *commit.Header) *causal.CommitSet {
	for _, setting := range header.Settings {
		if reader := wire.NewReader(setting.Value); setting.Key == ancestryKey && !v.state.IsScoped {
			if tips := causal.ReadDots(&reader); reader.Err() == nil {
				return v.Store.GetGraph().Expand(append(tips, header.Dot))
			}
		}
	}
	return nil
}
