package branch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	ht "meshdb/internal/history/historytest"
	"meshdb/internal/merge"
	"meshdb/internal/store/storetest"
	"meshdb/internal/value"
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

func TestRestoredBranchThatWasRefreshedBeforeItsMergeArrived(t *testing.T) {
	for _, hasNewEdit := range []bool{false, true} {
		t.Run(fmt.Sprintf("new edit %t", hasNewEdit), func(t *testing.T) {
			node, server := storetest.NewNode(t, "clinic"), storetest.NewNode(t, "server")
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
			opened, err := OpenManager(node.Store, "backup")
			require.NoError(t, err)
			defer opened.Close()
			restored := testManager{opened, t}
			restored.refresh("work")

			manager.merge("work")
			server.Pull(node)
			ht.Update(server, "notes", 1, "body", "later")
			deleteRow(server, "notes", 2)
			node.Pull(server)
			expectedRow := "1|backup|later"
			if hasNewEdit {
				restored.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "notes", 1, "title", "restored") })
				expectedRow = "1|restored|later"
			}
			restored.merge("work")
			require.Equal(t, []string{expectedRow}, node.ListRows("notes"))
			require.Empty(t, node.DescribeConflicts())
		})
	}
}

func TestRestoredBranchEditsARowThatALaterMergeOmitted(t *testing.T) {
	for name, test := range map[string]struct {
		removeRow    func(*storetest.Node)
		expectedRows []string
	}{
		"deletion": {func(branch *storetest.Node) { deleteRow(branch, "notes", 5) }, []string{"1|other", "5|restored"}},
		"key update": {func(branch *storetest.Node) {
			branch.Write(func(w *storetest.Writer) {
				require.NoError(t, w.Move(w.GetTable("notes"), w.EncodeKey("notes", 5), []value.Value{value.FromInteger(6), value.FromText("backup")}))
			})
		}, []string{"1|other", "5|restored", "6|backup"}},
	} {
		for _, isRefreshed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/refreshed %t", name, isRefreshed), func(t *testing.T) {
				node := storetest.NewNode(t, "clinic")
				node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
				manager := openTestManager(t, node)
				manager.create("work")
				manager.useBranch("work", func(branch *storetest.Node) {
					ht.Insert(branch, "notes", 1, "other")
					ht.Insert(branch, "notes", 5, "backup")
				})
				require.NoError(t, manager.Backup(ctx, "backup"))
				manager.useBranch("work", test.removeRow)
				manager.merge("work")

				opened, err := OpenManager(node.Store, "backup")
				require.NoError(t, err)
				defer opened.Close()
				restored := testManager{opened, t}
				restored.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "notes", 5, "body", "restored") })
				if isRefreshed {
					restored.refresh("work")
				}
				restored.merge("work")
				require.Equal(t, test.expectedRows, node.ListRows("notes"))
				conflicts := node.ListConflicts()
				require.Len(t, conflicts, 1)
				require.Equal(t, merge.ConflictDelete, conflicts[0].Kind)
			})
		}
	}
}
