package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store/storetest"
)

// runWithDrops runs test for the drop of the table notes and of its column body, on nodes that hold one note.
func runWithDrops(t *testing.T, test func(t *testing.T, clinic, laptop *storetest.Node, drop string)) {
	for _, drop := range []string{"DROP TABLE notes", "ALTER TABLE notes DROP COLUMN body"} {
		t.Run(drop, func(t *testing.T) {
			clinic, laptop := ht.NewClinic(t)
			clinic.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
			ht.Insert(clinic, "notes", 1, "kept")
			ht.Sync(t, clinic, laptop)
			test(t, clinic, laptop, drop)
		})
	}
}

func resolveOnlyConflict(t *testing.T, node *storetest.Node, action conflict.Action) causal.Dot {
	conflicts := ht.ListConflicts(t, node)
	require.Len(t, conflicts, 1)
	result, err := conflict.Resolve(ctx, node.Store, conflicts[0].ID, conflict.Request{Action: action})
	require.NoError(t, err)
	require.Empty(t, ht.ListConflicts(t, node))
	return result.Commit
}

func TestDropKeepsOpenConflict(t *testing.T) {
	runWithDrops(t, func(t *testing.T, clinic, laptop *storetest.Node, drop string) {
		ht.Update(clinic, "notes", 1, "body", "clinic")
		ht.Update(laptop, "notes", 1, "body", "laptop")
		ht.Sync(t, clinic, laptop)
		conflicts := ht.DescribeConflicts(t, clinic)
		dropped := clinic.ChangeSchema(drop)
		require.Equal(t, []string{"schema" + conflicts[0][len("update"):]}, ht.DescribeConflicts(t, clinic))
		ht.Revert(t, clinic, resolveOnlyConflict(t, clinic, conflict.ActionKeep))
		resolveOnlyConflict(t, clinic, conflict.ActionKeep)
		ht.Revert(t, clinic, dropped)
		ht.Sync(t, clinic, laptop)
		require.Equal(t, conflicts, ht.DescribeConflicts(t, laptop))
	})
}

func TestStaleRepetitionOfDropOpensConflict(t *testing.T) {
	runWithDrops(t, func(t *testing.T, clinic, laptop *storetest.Node, drop string) {
		ht.Update(clinic, "notes", 1, "body", "newer")
		clinic.ChangeSchema(drop)
		laptop.ChangeSchema(drop)
		ht.Sync(t, clinic, laptop)
		require.Equal(t, []string{"schema notes [1]: body=newer"}, ht.DescribeConflicts(t, clinic))
	})
}

func TestDroppedTableFollowsConcurrentColumnChange(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Update(clinic, "prescriptions", 100, "dose", 5)
	clinic.ChangeSchema("DROP TABLE prescriptions")
	laptop.ChangeSchema("ALTER TABLE prescriptions DROP COLUMN dose")
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"schema prescriptions 100"}, clinic.DescribeConflicts())
}

func TestDroppedColumnFollowsConcurrentRetype(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Insert(clinic, "prescriptions", 101, 10, "aspirin", 500)
	clinic.ChangeSchema("ALTER TABLE prescriptions DROP COLUMN dose")
	laptop.Write(func(w *storetest.Writer) { w.Remove("prescriptions", 100) })
	laptop.ChangeSchema("ALTER TABLE prescriptions MODIFY dose TINYINT")
	ht.Sync(t, clinic, laptop)
	require.Contains(t, clinic.DescribeConflicts(), "schema prescriptions 101")
}

func TestOppositeResolutionsOfDropReopenConflict(t *testing.T) {
	for _, actions := range [][2]conflict.Action{{"keep", "restore"}, {"restore", "keep"}, {"keep", "delete"}, {"delete", "restore"}} {
		runWithDrops(t, func(t *testing.T, clinic, laptop *storetest.Node, drop string) {
			clinic.ChangeSchema(drop)
			ht.Update(laptop, "notes", 1, "body", nil)
			ht.Sync(t, clinic, laptop)
			ht.Revert(t, clinic, resolveOnlyConflict(t, clinic, actions[0]))
			ht.Sync(t, clinic, laptop)
			resolveOnlyConflict(t, clinic, actions[0])
			resolveOnlyConflict(t, laptop, actions[1])
			ht.Sync(t, clinic, laptop)
			require.NotEmpty(t, ht.ListConflicts(t, clinic), actions)
		})
	}
}

func TestErasureConflictsWithConcurrentRestore(t *testing.T) {
	for _, restoresFirst := range []bool{false, true} {
		runWithDrops(t, func(t *testing.T, clinic, laptop *storetest.Node, drop string) {
			dropped := clinic.ChangeSchema(drop)
			ht.Sync(t, clinic, laptop)
			if restoresFirst {
				ht.Revert(t, laptop, dropped)
			}
			erased, err := history.EraseDropped(ctx, clinic.Store, "main.notes", history.CommitOptions{})
			require.NoError(t, err)
			if !restoresFirst {
				ht.Revert(t, laptop, dropped)
			}
			ht.Sync(t, clinic, laptop)
			require.Equal(t, []string{"schema notes []:"}, ht.DescribeConflicts(t, laptop))
			laptop.CollectAll()
			ht.Revert(t, laptop, erased.Commit)
			ht.Sync(t, clinic, laptop)
			require.Equal(t, []string{"1|kept"}, clinic.ListRows("notes"))
			require.Empty(t, ht.ListConflicts(t, clinic))
		})
	}
}

func TestMergedInputsThatOverflowGeneratedColumnConflict(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, size INT, count INT, total TINYINT AS (size * count))")
	ht.Insert(clinic, "doses", 1, 1, 1, nil)
	ht.Insert(clinic, "doses", 2, nil, 1, nil)
	ht.Sync(t, clinic, laptop)
	edit := ht.Update(clinic, "doses", 1, "size", 20)
	ht.Update(laptop, "doses", 1, "count", 20)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"check doses [1]: size=20 count=20"}, ht.DescribeConflicts(t, clinic))
	ht.Revert(t, clinic, edit)
	require.Empty(t, clinic.DescribeConflicts())
}
