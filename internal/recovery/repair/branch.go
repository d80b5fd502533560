package repair

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
)

// Branch says how to rebuild a branch: as a copy of Node with the commits that follow its merges.
type Branch struct {
	Node *store.Store
	// IsNodeIncomplete means that other nodes hold commits which Node has lost, and which can be merges of the branch.
	IsNodeIncomplete bool
	// Base is the node's heads when the branch was created or last refreshed.
	Base []causal.Dot
	// Merges maps each merge commit of the node to the last branch commits that it holds.
	Merges map[causal.Dot]causal.Vector
}

// isMergedCommit reports whether dot is a commit of the branch that a merge holds.
func (p *plan) isMergedCommit(dot causal.Dot) bool {
	return p.branch != nil && p.branch.Merges[p.replacements[dot]] != nil
}

// addBranchReplacements replaces each rewritten commit of a branch's base with the node's, and each merged commit
// with the first merge that holds it.
func (p *plan) addBranchReplacements() {
	if p.branch == nil {
		return
	}
	// A later repair can have rewritten a commit again.
	for _, rewritten := range slices.Backward(p.nodeHistory.Rewritten) {
		if replacement := p.translateDot(rewritten.Commit); !replacement.IsZero() {
			p.replacements[rewritten.Original] = replacement
			delete(p.salvaged, rewritten.Original) // it is there if the record of its epoch is unreadable
		}
	}
	p.merged = maps.Clone(p.salvaged)
	graph, held := p.evidence.BuildOriginalGraph(), p.evidence.GetHeldCoverage()
	countMerged := func(mergeCommit causal.Dot) int64 {
		return causal.CountCommits(graph.Expand(p.branch.Merges[mergeCommit]).ListMissing(held))
	}
	for _, mergeCommit := range slices.SortedFunc(maps.Keys(p.branch.Merges), func(left, right causal.Dot) int {
		return cmp.Or(cmp.Compare(countMerged(right), countMerged(left)), left.Compare(right))
	}) {
		for _, merged := range graph.Expand(p.branch.Merges[mergeCommit]).ListMissing(held) {
			if known := p.evidence.Epochs[merged.Epoch]; known == nil || p.evidence.GetLastHeldElsewhere(merged.Epoch) >= merged.Last {
				continue // a commit of another copy of the branch, or of its base
			}
			for dot := (causal.Dot{Epoch: merged.Epoch, Sequence: merged.First}); dot.Sequence <= merged.Last; dot.Sequence++ {
				p.replacements[dot] = mergeCommit
				delete(p.salvaged, dot)
			}
		}
	}
	maps.DeleteFunc(p.merged, func(dot causal.Dot, _ *salvagedCommit) bool { return p.salvaged[dot] != nil })
}
