package history

import (
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// findLatePrunedCommits returns the pruned commits among candidates that no commit of the log before suffix is known to
// follow. A state sync can have brought their rows after the start of suffix.
func findLatePrunedCommits(view *store.View, suffix *logSuffix, candidates []causal.Dot) (late map[causal.Dot]bool, _ error) {
	late = map[causal.Dot]bool{}
	for _, dot := range candidates {
		if view.IsPruned(dot) {
			late[dot] = true
		}
	}
	if len(late) == 0 {
		return late, nil
	}
	earlier := view.Store.GetGraph().NewSet(nil)
	return late, ignoreStop(view.ScanLog(true, func(block *commitlog.Block) error {
		headers, err := block.GetHeaders()
		for index := range headers {
			if header := &headers[index]; !suffix.contains(header.Dot) {
				earlier.AddWithPredecessors(header.Dot)
				for _, parent := range header.Parents {
					earlier.AddWithPredecessors(parent)
				}
			}
		}
		if maps.DeleteFunc(late, func(dot causal.Dot, _ bool) bool { return earlier.Covers(dot) }); err == nil && len(late) == 0 {
			return errStopScan
		}
		return err
	}))
}

// listParents returns the parents of commits, with repetitions.
func listParents(commits []commit.Commit) (parents []causal.Dot) {
	for index := range commits {
		parents = append(parents, commits[index].Parents...)
	}
	return slices.Clip(parents)
}
