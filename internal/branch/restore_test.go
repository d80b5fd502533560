package branch

import (
	"testing"

	"github.com/stretchr/testify/require"

	ht "meshdb/internal/history/historytest"
	"meshdb/internal/store/storetest"
)

// TestRestoredBranchAgainstLaterMerge merges a backup of a branch after the original has been edited and merged.
func TestRestoredBranchAgainstLaterMerge(t *testing.T) {
	restart := func(manager *testManager, node *storetest.Node) {
		require.NoError(manager.t, manager.Close())
		*manager = openTestManager(manager.t, node)
	}
	refresh := func(manager *testManager, _ *storetest.Node) { manager.refresh("work") }
	type step = func(*testManager, *storetest.Node)
	for stepsName, steps := range map[string][]step{
		"same epoch": nil, "restart": {restart}, "two restarts": {restart, restart}, "refresh": {refresh}, "restart and refreshes": {restart, refresh, refresh},
	} {
		for name, test := range map[string]struct {
			edit          func(*storetest.Node)
			expectedRows  []string
			conflictCount int
		}{
			"no edit": {func(*storetest.Node) {}, []string{"1|backup|later"}, 0},
			"edit of a value that it saw": {
				func(branch *storetest.Node) { ht.Update(branch, "notes", 1, "title", "restored") }, []string{"1|restored|later"}, 0,
			},
			"edit of a later value": {
				func(branch *storetest.Node) { ht.Update(branch, "notes", 1, "body", "restored") }, []string{"1|backup|later"}, 1,
			},
			"deletion": {
				func(branch *storetest.Node) { branch.Write(func(w *storetest.Writer) { w.Remove("notes", 1) }) }, []string{"1|backup|later"}, 1,
			},
		} {
			t.Run(stepsName+"/"+name, func(t *testing.T) {
				t.Parallel()
				node := storetest.NewNode(t, "clinic")
				node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, title TEXT, body TEXT)")
				ht.Insert(node, "notes", 1, "base", "base")
				manager := openTestManager(t, node)
				manager.create("work")
				manager.useBranch("work", func(branch *storetest.Node) {
					ht.Update(branch, "notes", 1, "title", "backup")
					ht.Update(branch, "notes", 1, "body", "backup")
					ht.Insert(branch, "notes", 2, "backup", "backup")
				})
				require.NoError(t, manager.Backup(ctx, "backup"))
				for _, runStep := range steps {
					runStep(&manager, node)
					manager.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "notes", 2, "body", stepsName) })
				}
				manager.useBranch("work", func(branch *storetest.Node) {
					ht.Update(branch, "notes", 1, "body", "later")
					branch.Write(func(w *storetest.Writer) { w.Remove("notes", 2) })
				})
				manager.merge("work")

				opened, err := OpenManager(node.Store, "backup")
				require.NoError(t, err)
				defer opened.Close()
				restored := testManager{opened, t}
				infos, err := restored.List()
				require.NoError(t, err)
				require.Zero(t, infos[0].UnmergedCommitCount)
				restored.useBranch("work", test.edit)
				restored.merge("work")
				require.Equal(t, test.expectedRows, node.ListRows("notes"))
				require.Len(t, node.ListConflicts(), test.conflictCount)
			})
		}
	}
}
