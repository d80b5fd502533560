package repair

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/recovery/evidence"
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
			scanned := evidence.New(evidence.Options{Node: "laptop@audit", IsBranch: true})
			scanned.SetHeld(node.Store.GetGraph().ListRecords())
			scanned.Commits = map[causal.Dot]*evidence.Commit{original: {}, branchCommit: {}}
			planned, err := makePlan(planInput{evidence: scanned, branch: &Branch{}, nodeHistory: Report{Rewritten: rewritten}})
			require.NoError(t, err)
			require.Len(t, scanned.Commits, 2, "makePlan changed its input")
			require.Equal(t, []causal.Dot{branchCommit}, slices.Collect(maps.Keys(planned.salvaged)))
			require.Equal(t, replacement, planned.translateDot(original))
			require.Empty(t, planned.merged)
		})
	}
}
