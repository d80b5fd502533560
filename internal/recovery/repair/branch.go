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

func (r *storeRepair) loadNodeHistory() (err error) {
	if r.Branch != nil {
		r.nodeHistory, err = loadHistory(r.Branch.Node)
		for _, head := range r.Branch.Base {
			r.addCommit(head).isOfOtherStore = true
		}
	}
	return err
}

// isMergedCommit reports whether dot is a commit of the branch that a merge holds.
func (r *storeRepair) isMergedCommit(dot causal.Dot) bool {
	return r.Branch != nil && r.Branch.Merges[r.replacements[dot]] != nil
}

// isReplacedOnNode reports whether a repair of the branch's node has lost dot or given it a new ID.
func (r *storeRepair) isReplacedOnNode(dot causal.Dot) bool {
	return slices.ContainsFunc(r.nodeHistory.Lost, func(lost CommitRange) bool { return lost.contains(dot) }) ||
		slices.ContainsFunc(r.nodeHistory.Rewritten, func(rewritten RewrittenCommit) bool { return rewritten.Original == dot })
}

// isBasedOnReplacedCommit reports whether the target is a branch that its node can never merge.
func (r *storeRepair) isBasedOnReplacedCommit() bool {
	return r.Branch != nil && slices.ContainsFunc(r.Branch.Base, func(head causal.Dot) bool {
		return !r.Branch.Node.GetGraph().Covers(head) && r.isReplacedOnNode(head)
	})
}

// addBranchReplacements replaces each rewritten commit of a branch's base with the node's, and each merged commit
// with the first merge that holds it.
func (r *storeRepair) addBranchReplacements() {
	if r.Branch == nil {
		return
	}
	// A later repair can have rewritten a commit again.
	for _, rewritten := range slices.Backward(r.nodeHistory.Rewritten) {
		if replacement := r.translateDot(rewritten.Commit); !replacement.IsZero() {
			r.replacements[rewritten.Original] = replacement
			delete(r.salvaged, rewritten.Original) // it is there if the record of its epoch is unreadable
		}
	}
	r.merged = maps.Clone(r.salvaged)
	graph, held := r.buildOriginalGraph(), r.getCoverage()
	countMerged := func(mergeCommit causal.Dot) int64 {
		return causal.CountCommits(graph.Expand(r.Branch.Merges[mergeCommit]).ListMissing(held))
	}
	for _, mergeCommit := range slices.SortedFunc(maps.Keys(r.Branch.Merges), func(left, right causal.Dot) int {
		return cmp.Or(cmp.Compare(countMerged(right), countMerged(left)), left.Compare(right))
	}) {
		for _, merged := range graph.Expand(r.Branch.Merges[mergeCommit]).ListMissing(held) {
			if evidence := r.epochs[merged.Epoch]; evidence == nil || r.getLastHeldElsewhere(merged.Epoch) >= merged.Last {
				continue // a commit of another copy of the branch, or of its base
			}
			for dot := (causal.Dot{Epoch: merged.Epoch, Sequence: merged.First}); dot.Sequence <= merged.Last; dot.Sequence++ {
				r.replacements[dot] = mergeCommit
				delete(r.salvaged, dot)
			}
		}
	}
	maps.DeleteFunc(r.merged, func(dot causal.Dot, _ *salvagedCommit) bool { return r.salvaged[dot] != nil })
}
