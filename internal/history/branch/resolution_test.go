package branch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store/storetest"
)

func resolveFirstConflict(t *testing.T, node *storetest.Node, action conflict.Action) error {
	_, err := conflict.Resolve(ctx, node.Store, ht.ListConflicts(t, node)[0].ID, conflict.Request{Action: action})
	return err
}

// keepDeleteConflictOnBranch returns a node with one delete conflict, which its branch "work" has resolved with keep.
func keepDeleteConflictOnBranch(t *testing.T, isShown bool) (*storetest.Node, testManager) {
	node, laptop := storetest.NewNode(t, "clinic"), storetest.NewNode(t, "laptop")
	node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	insertion := ht.Insert(node, "notes", 1, "base")
	ht.Sync(t, node, laptop)
	ht.Update(laptop, "notes", 1, "body", "edit")
	if isShown {
		ht.Sync(t, node, laptop)
	}
	ht.Revert(t, node, insertion)
	ht.Sync(t, node, laptop)
	manager := openTestManager(t, node)
	manager.create("work")
	manager.useBranch("work", func(branch *storetest.Node) { require.NoError(t, resolveFirstConflict(t, branch, conflict.ActionKeep)) })
	return node, manager
}

func TestKeepOfDeleteConflictMerges(t *testing.T) {
	for _, isShown := range []bool{true, false} {
		for _, isRefreshed := range []bool{true, false} {
			t.Run(fmt.Sprintf("isShown=%t,isRefreshed=%t", isShown, isRefreshed), func(t *testing.T) {
				node, manager := keepDeleteConflictOnBranch(t, isShown)
				rows, conflicts := node.ListRows("notes"), ht.DescribeConflicts(t, node)
				if isRefreshed {
					manager.refresh("work")
				}
				require.ErrorIs(t, manager.Delete(ctx, "work", false), history.ErrRefused)
				diff, err := manager.Diff(ctx, "work", history.ChangeFilter{})
				require.NoError(t, err)
				require.Equal(t, 1, diff.RowCount)

				merged := manager.merge("work")
				require.Empty(t, ht.DescribeConflicts(t, node))
				require.Equal(t, rows, node.ListRows("notes"))
				ht.Revert(t, node, merged.Commit)
				require.Equal(t, conflicts, ht.DescribeConflicts(t, node))
				require.Equal(t, rows, node.ListRows("notes"))
			})
		}
	}
}

func TestOppositeResolutionsOnBranchAndNodeReopenConflict(t *testing.T) {
	for isShown, action := range map[bool]conflict.Action{true: conflict.ActionDelete, false: conflict.ActionRestore} {
		node, manager := keepDeleteConflictOnBranch(t, isShown)
		require.NoError(t, resolveFirstConflict(t, node, action))
		require.Equal(t, 1, manager.merge("work").ConflictCount, action)
	}
}

func TestDecisionsAboutDroppedDataAreRefusedOnBranch(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Update(laptop, "patients", 1, "phone", "unseen")
	clinic.ChangeSchema("ALTER TABLE patients DROP COLUMN phone")
	ht.Sync(t, clinic, laptop)
	manager := openTestManager(t, clinic)
	manager.create("work")
	manager.useBranch("work", func(branch *storetest.Node) {
		require.ErrorContains(t, resolveFirstConflict(t, branch, conflict.ActionKeep), "accepting a drop on branch work")
		_, err := history.EraseDropped(ctx, branch.Store, "main.patients", history.CommitOptions{})
		require.ErrorContains(t, err, "erasing dropped data on branch work")
	})
}

func TestRestoreShowsBranchRowWhoseKeyTheNodeReusedAndDeleted(t *testing.T) {
	clinic, laptop, manager := newBranch(t)
	manager.useBranch("work", func(branch *storetest.Node) { ht.Insert(branch, "visits", 77, 1, "branch") })
	insertion := ht.Insert(laptop, "visits", 77, 1, "first")
	ht.Sync(t, clinic, laptop)
	ht.Revert(t, laptop, insertion)
	ht.Replace(clinic, "visits", 77, 1, "second")
	ht.Sync(t, clinic, laptop)
	require.NoError(t, resolveFirstConflict(t, clinic, conflict.ActionKeep))

	require.Equal(t, 1, manager.merge("work").ConflictCount)
	require.NoError(t, resolveFirstConflict(t, clinic, conflict.ActionRestore))
	require.Contains(t, clinic.ListRows("visits"), "77|1|branch")
}

func TestMergeDeliversDropConflictOfUnchangedValue(t *testing.T) {
	runWithAndWithoutRefresh(t, "revert", func(t *testing.T, refresh func(testManager)) {
		node, laptop := newSyncedPair(t, "CREATE TABLE patients (id INT PRIMARY KEY, phone TEXT, name TEXT)",
			func(w *storetest.Writer) { w.Insert("patients", 2, "1", "Ann") })
		ht.Update(node, "patients", 2, "phone", "2")
		laptop.ChangeSchema("ALTER TABLE patients DROP COLUMN phone")
		ht.Sync(t, node, laptop)
		require.NoError(t, resolveFirstConflict(t, node, conflict.ActionKeep))
		acceptance := ht.AcquireView(t, node).GetHeads()[0]
		require.Empty(t, node.DescribeConflicts())

		manager := openTestManager(t, node)
		manager.create("work")
		manager.useBranch("work", func(branch *storetest.Node) {
			ht.Revert(t, branch, acceptance)
			require.Equal(t, []string{"schema patients 2"}, branch.DescribeConflicts())
		})
		refresh(manager)
		manager.merge("work")
		require.Equal(t, []string{"schema patients 2"}, node.DescribeConflicts())
	})
}

func TestDeletionOfDroppedValueInDeletedRowMerges(t *testing.T) {
	runWithAndWithoutRefresh(t, "delete", func(t *testing.T, refresh func(testManager)) {
		node, laptop := newSyncedPair(t, "CREATE TABLE patients (id INT PRIMARY KEY, phone TEXT, name TEXT)",
			func(w *storetest.Writer) { w.Insert("patients", 1, "1", "Ann") })
		node.ChangeSchema("ALTER TABLE patients DROP COLUMN phone")
		ht.Update(laptop, "patients", 1, "phone", "2")
		ht.Sync(t, node, laptop)
		node.Write(func(w *storetest.Writer) { w.Remove("patients", 1) })
		conflicts := []string{"schema patients 1"}
		require.Equal(t, conflicts, node.DescribeConflicts())

		manager := openTestManager(t, node)
		manager.create("work")
		manager.useBranch("work", func(branch *storetest.Node) {
			require.NoError(t, resolveFirstConflict(t, branch, conflict.ActionDelete))
		})
		refresh(manager)
		merged := manager.merge("work")
		require.Empty(t, node.DescribeConflicts())
		ht.Revert(t, node, merged.Commit)
		require.Equal(t, conflicts, node.DescribeConflicts())
		require.Empty(t, node.ListRows("patients"))
	})
}
