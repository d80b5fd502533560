package branch

import (
	"maps"
	"slices"
	"strings"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/history"
	"meshdb/internal/merge"
	"meshdb/internal/store"
)

// source is an open branch.
type source struct {
	manifest manifest
	store    *store.Store
}

// mergeRecord is the value of the replicated setting "branch/ID/POSITION", which a merge's commit holds.
// The setting is never pruned, and the store knows which commit wrote it.
type mergeRecord struct {
	Name string       `json:"name"`
	Base []causal.Dot `json:"base"`
	// Position is the branch's last merged commit.
	Position causal.Dot `json:"position"`
}

func (s source) getSettingPrefix() string { return "branch/" + s.manifest.ID + "/" }

func (s source) newMergeSetting(position causal.Dot) commit.Setting {
	return commit.Setting{
		Key:   s.getSettingPrefix() + position.String(),
		Value: history.EncodeJSON(mergeRecord{s.manifest.Name, s.manifest.Base, position}),
	}
}

// unmergedWork is a branch's commits since its last merge.
type unmergedWork struct {
	// view is the branch's, and must be released.
	view  *store.View
	state merge.BranchState
	// ranges holds the commits, newest epoch first.
	ranges []causal.Range
}

func (s source) findUnmergedWorkOn(node *store.Store) (*unmergedWork, error) {
	view := node.AcquireView()
	defer view.Release()
	return s.findUnmergedWork(view)
}

// listMerges maps the last branch commit of each merge in target to the commit of that merge.
func (s source) listMerges(target *store.View) (map[causal.Dot]causal.Dot, error) {
	settings, err := target.ListSettingCommits(s.getSettingPrefix())
	merges := map[causal.Dot]causal.Dot{}
	for key, mergeCommit := range settings {
		position, err := causal.ParseDot(strings.TrimPrefix(key, s.getSettingPrefix()))
		if err != nil {
			return nil, err
		}
		merges[position] = mergeCommit
	}
	return merges, err
}

// findUnmergedWork returns the branch's commits that no merge in target holds.
func (s source) findUnmergedWork(target *store.View) (*unmergedWork, error) {
	merges, err := s.listMerges(target)
	if err != nil {
		return nil, err
	}
	work := &unmergedWork{state: merge.BranchState{MergeCommits: map[causal.Dot]bool{}}}
	var positions causal.Vector
	for position, mergeCommit := range merges {
		positions, work.state.MergeCommits[mergeCommit] = append(positions, position), true
	}
	work.view = s.store.AcquireView()
	graph := s.store.GetGraph()
	work.state.Held = graph.Expand(graph.GetVector())
	work.state.Base = maps.Clone(work.state.Held)
	maps.DeleteFunc(work.state.Base, func(epoch causal.Epoch, _ uint64) bool {
		record, _ := graph.GetRecord(epoch)
		return record.Node == s.store.GetOptions().Node
	})
	work.state.Merged = maps.Clone(work.state.Held)
	merged := graph.Expand(positions)
	// The branch's own commits are a path that ends in its only head.
	for dots := slices.Clone(work.view.GetHeads()); len(dots) == 1 && !merged.Covers(dots[0]) && !work.state.Base.Covers(dots[0]); {
		record, _ := graph.GetRecord(dots[0].Epoch)
		work.ranges = append(work.ranges, causal.Range{Epoch: record.Epoch, First: merged[record.Epoch] + 1, Last: dots[0].Sequence})
		work.state.Merged[record.Epoch], dots[0] = merged[record.Epoch], record.Continues
	}
	return work, nil
}
