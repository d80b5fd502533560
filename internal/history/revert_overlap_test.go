package history_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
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

func TestRevertReturnsKeyToPreviousRow(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	visits := clinic.ListRows("visits")
	insertion, edit := ht.Insert(clinic, "visits", 30, 2, "first"), ht.Update(clinic, "visits", 30, "note", "edited")
	replacement := ht.Replace(clinic, "visits", 30, 1, "second")
	ht.Sync(t, clinic, laptop)
	ht.Update(laptop, "visits", 30, "note", "of the second")
	ht.Revert(t, clinic, replacement)
	laptop.Pull(clinic)
	require.Contains(t, laptop.ListRows("visits"), "30|2|edited")
	require.Equal(t, []string{"delete visits [30]: note=of the second"}, ht.DescribeConflicts(t, laptop))

	ht.Revert(t, clinic, edit)
	require.Contains(t, clinic.ListRows("visits"), "30|2|first")
	deletion := removeRow(clinic, "visits", 30)
	ht.Revert(t, clinic, ht.Insert(clinic, "visits", 30, 1, "third"))
	ht.Revert(t, clinic, deletion)
	require.Contains(t, clinic.ListRows("visits"), "30|2|first")
	ht.Revert(t, clinic, insertion)
	require.Equal(t, visits, clinic.ListRows("visits"))
	require.Empty(t, clinic.DescribeConflicts())
}

func TestRevertKeepsEditedReplacementWhole(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	replacement := ht.Replace(clinic, "visits", 20, 1, "second")
	ht.Update(clinic, "visits", 20, "note", "edited")
	ht.Revert(t, clinic, replacement)
	require.Contains(t, clinic.ListRows("visits"), "20|1|edited")
	require.Equal(t, []string{"delete visits [20]: patient=1 note=edited", "unique visits [20]: patient=2 note=fever"}, ht.DescribeConflicts(t, clinic))
}

func TestRevertOfReplacementShowsEditOfPreviousRow(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	replacement := ht.Replace(clinic, "visits", 20, 1, "second")
	ht.Update(laptop, "visits", 20, "note", "offline")
	ht.Sync(t, clinic, laptop)
	ht.Revert(t, clinic, replacement)
	require.Contains(t, clinic.ListRows("visits"), "20|2|offline")
	require.Equal(t, []string{"update visits [20]: note=offline note=fever"}, ht.DescribeConflicts(t, clinic))
}

func TestRevertOfKeyUpdateConflictsWithDeletionOfNewKey(t *testing.T) {
	for _, isSyncedFirst := range []bool{false, true} {
		clinic, laptop := ht.NewClinic(t)
		move := clinic.Write(func(w *storetest.Writer) {
			moved := []value.Value{value.FromInteger(2), value.FromInteger(1)}
			require.NoError(t, w.Move(w.GetTable("referrals"), w.EncodeKey("referrals", 1), moved))
		})
		ht.Revert(t, clinic, ht.Revert(t, clinic, move).Commit)
		ht.Sync(t, clinic, laptop)
		require.Empty(t, clinic.DescribeConflicts())
		if removeRow(laptop, "referrals", 2); isSyncedFirst {
			ht.Sync(t, clinic, laptop)
		}
		ht.Revert(t, clinic, move)
		ht.Sync(t, clinic, laptop)
		require.Empty(t, clinic.ListRows("referrals"))
		require.Equal(t, []string{"delete referrals 1"}, clinic.DescribeConflicts())
	}
}

func TestRevertKeepsEditThatRacesWithReplacement(t *testing.T) {
	var race sync.Once
	var clinic *storetest.Node
	isReverting := false
	clinic, _ = ht.NewClinic(t, func(options *store.Options) {
		options.MaxGroupedRowCount = 1
		options.BeforeInstall = func() {
			if isReverting {
				race.Do(func() { ht.Update(clinic, "visits", 20, "note", "racing") })
			}
		}
	})
	targets := []causal.Dot{ht.Replace(clinic, "visits", 20, 1, "second"), ht.Update(clinic, "patients", 1, "phone", "wrong")}
	isReverting = true
	ht.Revert(t, clinic, targets...)
	require.Contains(t, clinic.ListRows("visits"), "20|1|racing")
}

func TestRevertReadsArchivedHistory(t *testing.T) {
	// The counts put the end of the archive before and after the reverted commits.
	for editCount := 5; editCount < 30; editCount += 4 {
		clinic, _ := ht.NewClinic(t)
		replacePatient := func(name string) causal.Dot { return ht.Replace(clinic, "patients", 3, name, "333", nil) }
		ht.Insert(clinic, "patients", 3, "Cy", "333", nil)
		replacePatient("Di")
		for index := range editCount {
			ht.Update(clinic, "patients", 3, "name", fmt.Sprint("name ", editCount-index))
		}
		update := ht.Update(clinic, "patients", 3, "phone", "444")
		ht.Revert(t, clinic, replacePatient("Ed"))
		ht.Revert(t, clinic, update)
		require.Contains(t, clinic.ListRows("patients"), "3|name 1|333|NULL")
		require.Empty(t, clinic.DescribeConflicts())
	}
}
