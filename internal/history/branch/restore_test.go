package branch

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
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
	for _, test := range []struct {
		refreshCount int
		hasNewEdit   bool
	}{{1, false}, {1, true}, {2, false}, {3, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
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
			for range test.refreshCount {
				restored.refresh("work")
			}

			manager.merge("work")
			server.Pull(node)
			ht.Update(server, "notes", 1, "body", "later")
			deleteRow(server, "notes", 2)
			node.Pull(server)
			expectedRow := "1|backup|later"
			if test.hasNewEdit {
				restored.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "notes", 1, "title", "restored") })
				expectedRow = "1|restored|later"
			}
			restored.merge("work")
			require.Equal(t, []string{expectedRow}, node.ListRows("notes"))
			require.Empty(t, node.DescribeConflicts())
		})
	}
}

func TestRestoredBranchEditsARowThatAnotherCopyRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		removeRow                       func(*storetest.Node)
		expectedRows, expectedConflicts []string
	}{
		"deletion": {func(branch *storetest.Node) { deleteRow(branch, "notes", 5) }, []string{"1|other"}, []string{"delete notes [5]: body=restored"}},
		"key update": {func(branch *storetest.Node) {
			branch.Write(func(w *storetest.Writer) {
				require.NoError(t, w.Move(w.GetTable("notes"), w.EncodeKey("notes", 5), []value.Value{value.FromInteger(6), value.FromText("backup")}))
			})
		}, []string{"1|other", "6|restored"}, nil},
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
				require.Equal(t, test.expectedConflicts, ht.DescribeConflicts(t, node))
			})
		}
	}
}

func openBackup(t *testing.T, node *storetest.Node) testManager {
	opened, err := OpenManager(node.Store, "backup")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return testManager{opened, t}
}

func TestRestoredBranchRemovesARowThatAnotherCopyRemoved(t *testing.T) {
	const deletion = 0
	removeRow := func(branch *storetest.Node, newID int64) {
		if newID == deletion {
			deleteRow(branch, "notes", 5)
			return
		}
		branch.Write(func(w *storetest.Writer) {
			require.NoError(t, w.Move(w.GetTable("notes"), w.EncodeKey("notes", 5), []value.Value{value.FromInteger(newID), value.FromText("backup")}))
		})
	}
	for name, test := range map[string]struct {
		mergedID, restoredID int64
		reusesKey            bool
		expectedRows         []string
		conflictCount        int
	}{
		"two keys":                {6, 7, false, []string{"1|other", "6|backup"}, 1},
		"two keys and a new row":  {6, 7, true, []string{"1|other", "5|new", "6|backup"}, 1},
		"one key":                 {6, 6, false, []string{"1|other", "6|backup"}, 0},
		"key update and deletion": {6, deletion, false, []string{"1|other", "6|backup"}, 1},
		"deletion and key update": {deletion, 7, false, []string{"1|other"}, 1},
		"two deletions":           {deletion, deletion, false, []string{"1|other"}, 0},
	} {
		runWithAndWithoutRefresh(t, name, func(t *testing.T, refresh func(testManager)) {
			node := storetest.NewNode(t, "clinic")
			node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
			manager := openTestManager(t, node)
			manager.create("work")
			manager.useBranch("work", func(branch *storetest.Node) {
				ht.Insert(branch, "notes", 1, "other")
				ht.Insert(branch, "notes", 5, "backup")
			})
			require.NoError(t, manager.Backup(ctx, "backup"))
			manager.useBranch("work", func(branch *storetest.Node) { removeRow(branch, test.mergedID) })
			manager.merge("work")
			rowsBefore := node.ListRows("notes")

			restored := openBackup(t, node)
			restored.useBranch("work", func(branch *storetest.Node) {
				if removeRow(branch, test.restoredID); test.reusesKey {
					ht.Insert(branch, "notes", 5, "new")
				}
			})
			refresh(restored)
			result := restored.merge("work")
			require.Equal(t, test.expectedRows, node.ListRows("notes"))
			require.Len(t, node.ListConflicts(), test.conflictCount, node.DescribeConflicts())
			if test.conflictCount > 0 {
				_, err := history.Revert(ctx, node.Store, []string{result.Commit.String()}, history.CommitOptions{})
				require.NoError(t, err)
				require.Equal(t, rowsBefore, node.ListRows("notes"))
				require.Empty(t, node.DescribeConflicts())
			}
		})
	}
}

// TestRestoredBranchAgainstLegacyMerge restores a backup whose epoch the record of the later merge does not name.
func TestRestoredBranchAgainstLegacyMerge(t *testing.T) {
	checkLegacyMerge(t, func(key string) string { return key })
}

// A refresh of format 1 or 2 gave the branch a new ID.
func TestRestoredBranchAgainstLegacyMergeUnderAnotherID(t *testing.T) {
	checkLegacyMerge(t, func(key string) string { return settingPrefix + "other-" + key[len(settingPrefix):] })
}

func checkLegacyMerge(t *testing.T, changeKey func(string) string) {
	runWithAndWithoutRefresh(t, "notes", func(t *testing.T, refresh func(testManager)) {
		node := storetest.NewNode(t, "clinic")
		node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
		for id := range 3 {
			ht.Insert(node, "notes", id+1, "base")
		}
		manager := openTestManager(t, node)
		manager.create("work")
		manager.useBranch("work", func(branch *storetest.Node) {
			ht.Update(branch, "notes", 1, "body", "withdrawn")
			ht.Update(branch, "notes", 2, "body", "kept")
			ht.Insert(branch, "notes", 4, "withdrawn")
		})
		require.NoError(t, manager.Backup(ctx, "backup"))
		require.NoError(t, manager.Close())
		manager = openTestManager(t, node)
		manager.useBranch("work", func(branch *storetest.Node) {
			ht.Update(branch, "notes", 1, "body", "base")
			deleteRow(branch, "notes", 4)
		})
		handle, err := manager.Acquire("work")
		require.NoError(t, err)
		transaction := node.Begin()
		settings, err := handle.source.addUnmergedWork(ctx, transaction, false)
		require.NoError(t, err)
		var record mergeRecord
		require.NoError(t, json.Unmarshal(settings[0].Value, &record))
		record.Tips = nil
		settings[0].Key, settings[0].Value = changeKey(settings[0].Key), history.EncodeJSON(record)
		_, err = history.CommitOptions{}.Commit(ctx, transaction, commit.KindMerge, settings, store.AllConstraintConflicts)
		require.NoError(t, err)
		handle.Release()

		restored := openBackup(t, node)
		restored.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "notes", 3, "body", "restored") })
		refresh(restored)
		restored.merge("work")
		require.Equal(t, []string{"1|base", "2|kept", "3|restored"}, node.ListRows("notes"))
		require.Len(t, node.ListConflicts(), 2, node.DescribeConflicts())
	})
}

func TestRestoredBranchThatWasEditedAndRefreshedBeforeItsMergeArrived(t *testing.T) {
	node := storetest.NewNode(t, "clinic")
	node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	for id := range 3 {
		ht.Insert(node, "notes", id+1, "base")
	}
	manager := openTestManager(t, node)
	manager.create("work")
	manager.useBranch("work", func(branch *storetest.Node) {
		ht.Update(branch, "notes", 1, "body", "withdrawn")
		ht.Update(branch, "notes", 2, "body", "kept")
		ht.Insert(branch, "notes", 4, "withdrawn")
	})
	require.NoError(t, manager.Backup(ctx, "backup"))
	restored := openBackup(t, node)
	restored.useBranch("work", func(branch *storetest.Node) { ht.Insert(branch, "notes", 5, "restored") })
	restored.refresh("work")
	manager.useBranch("work", func(branch *storetest.Node) {
		ht.Update(branch, "notes", 1, "body", "base")
		deleteRow(branch, "notes", 4)
	})
	manager.merge("work")

	restored.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "notes", 3, "body", "restored") })
	restored.merge("work")
	require.Equal(t, []string{"1|base", "2|kept", "3|restored", "5|restored"}, node.ListRows("notes"))
	require.Empty(t, node.DescribeConflicts())
}
