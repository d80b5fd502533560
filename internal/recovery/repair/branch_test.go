package repair

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store/storetest"
)

func TestCommitRewrittenOnTheNodeIsNotBranchWork(t *testing.T) {
	node := storetest.NewNode(t, "laptop")
	node.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, dose TEXT)")
	replacement := historytest.Insert(node, "doses", 1, "base")
	original, intermediate := causal.Dot{Epoch: 1, Sequence: 1}, causal.Dot{Epoch: 2, Sequence: 1}
	branchCommit := causal.Dot{Epoch: 3, Sequence: 1}
	for name, rewritten := range map[string][]RewrittenCommit{
		"one repair":  {{Original: original, Commit: replacement}},
		"two repairs": {{Original: original, Commit: intermediate}, {Original: intermediate, Commit: replacement}},
	} {
		t.Run(name, func(t *testing.T) {
			r := &storeRepair{
				Options: Options{Branch: &Branch{}}, target: node.Store, nodeHistory: Report{Rewritten: rewritten},
				salvaged: map[causal.Dot]*salvagedCommit{original: {}, branchCommit: {}}, replacements: map[causal.Dot]causal.Dot{},
			}
			r.addBranchReplacements()
			require.Equal(t, []causal.Dot{branchCommit}, slices.Collect(maps.Keys(r.salvaged)))
			require.Equal(t, replacement, r.translateDot(original))
			require.Empty(t, r.merged)
		})
	}
}
