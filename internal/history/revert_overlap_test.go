package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/causal"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/store/storetest"
)

func removeRow(node *storetest.Node, table string, key int) causal.Dot {
	return node.Write(func(w *storetest.Writer) { w.Remove(table, key) })
}

func TestRevertKeepsLosingValueHidden(t *testing.T) {
	for name, write := range map[string]func(*storetest.Writer){
		"update": func(w *storetest.Writer) {
			w.Update("visits", 20, "note", "typo")
			w.Update("prescriptions", 100, "dose", 6)
		},
		"delete": func(w *storetest.Writer) {
			w.Remove("visits", 20)
			w.Remove("prescriptions", 100)
		},
	} {
		t.Run(name, func(t *testing.T) {
			clinic, laptop := ht.NewClinic(t)
			ht.OpenUpdateConflicts(t, clinic, laptop)
			rows, conflicts := ht.ListAllRows(clinic), ht.DescribeConflicts(t, clinic)
			target := clinic.Write(write)
			for range 2 {
				revert := ht.Revert(t, clinic, target).Commit
				ht.Sync(t, clinic, laptop)
				require.Equal(t, rows, ht.ListAllRows(laptop))
				require.Equal(t, conflicts, ht.DescribeConflicts(t, laptop))
				ht.Revert(t, clinic, revert)
			}
		})
	}
}

func TestRevertKeepsLaterEditOfMaxColumn(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.ChangeSchema("CREATE TABLE levels (id INT PRIMARY KEY, level INT COMMENT 'mesh:merge=max', KEY (level))")
	var targets []causal.Dot
	for id := range 3 {
		ht.Insert(clinic, "levels", id, 50)
		targets = append(targets, ht.Update(clinic, "levels", id, "level", 20))
	}
	ht.Sync(t, clinic, laptop)
	ht.Update(clinic, "levels", 1, "level", 30)
	ht.Update(laptop, "levels", 2, "level", 10)
	ht.Revert(t, clinic, targets...)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"0|50", "1|30", "2|10"}, laptop.ListRows("levels"))
}

func TestRevertKeepsConcurrentDeletion(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	visits := clinic.ListRows("visits")
	first, second := removeRow(clinic, "visits", 20), removeRow(laptop, "visits", 20)
	ht.Sync(t, clinic, laptop)
	requireDeleteConflict := func() {
		require.Equal(t, visits[:1], clinic.ListRows("visits"))
		require.Equal(t, []string{"delete visits [20]: patient=2 note=fever"}, ht.DescribeConflicts(t, clinic))
	}
	revert := ht.Revert(t, clinic, first).Commit
	requireDeleteConflict()
	ht.Revert(t, clinic, revert)
	require.Empty(t, clinic.DescribeConflicts())
	ht.Revert(t, clinic, second)
	requireDeleteConflict()
	ht.Revert(t, clinic, first)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, visits, laptop.ListRows("visits"))
	require.Empty(t, laptop.DescribeConflicts())
}
