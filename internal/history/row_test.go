package history_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store/storetest"
)

func TestPriorValueOfAMaximumColumnIsTheOneShown(t *testing.T) {
	for _, levels := range [][2]int{{9, 3}, {3, 9}} {
		clinic, laptop := storetest.NewNode(t, "clinic"), storetest.NewNode(t, "laptop")
		clinic.ChangeSchema("CREATE TABLE readings (id INT PRIMARY KEY, level INT COMMENT 'mesh:merge=max')")
		laptop.Pull(clinic)
		clinic.Write(func(w *storetest.Writer) { w.Insert("readings", 1, levels[0]) })
		laptop.Write(func(w *storetest.Writer) { w.Insert("readings", 1, levels[1]) })
		storetest.Sync(clinic, laptop)
		clinic.Write(func(w *storetest.Writer) { w.Update("readings", 1, "level", 50) })

		view := clinic.AcquireView()
		row, err := ht.GetRowHistory(view, "readings", "1")
		view.Release()
		require.NoError(t, err)
		require.JSONEq(t, "9", string(row.Events[0].Columns[0].Before))
	}
}

// The laptop's edit is the newest, and the value that it superseded is in the oldest archived record.
func TestRowHistorySpansPages(t *testing.T) {
	t.Parallel()
	const editCount = 2200
	clinic, laptop := ht.NewClinic(t)
	ht.Update(clinic, "patients", 1, "name", "first")
	laptop.Pull(clinic)
	var dots []causal.Dot
	for index := range editCount {
		dots = append(dots, ht.Update(clinic, "patients", 1, "name", strconv.Itoa(index)))
	}
	late := ht.Update(laptop, "patients", 1, "name", "late")
	clinic.Pull(laptop)
	row, err := ht.GetRowHistory(ht.AcquireView(t, clinic), "patients", "1")
	require.NoError(t, err)
	require.Len(t, row.Events, editCount+3)
	lateIndex := slices.IndexFunc(row.Events, func(event history.RowEvent) bool { return event.Commit.ID == late })
	require.JSONEq(t, `"first"`, string(row.Events[lateIndex].Columns[0].Before))
	for index, event := range slices.Delete(row.Events, lateIndex, lateIndex+1)[:editCount-1] {
		number := editCount - 1 - index
		require.Equal(t, dots[number], event.VersionVector["clinic"])
		require.Equal(t, index < lateIndex, event.VersionVector["laptop"] == late)
		require.Equal(t, fmt.Sprintf(`"%d" "%d"`, number-1, number), fmt.Sprintf("%s %s", event.Columns[0].Before, event.Columns[0].After))
	}
}

func TestRowHistoryOfManyWritersHasOneLongVector(t *testing.T) {
	t.Parallel()
	const writerCount = 24
	clinic, _ := ht.NewClinic(t)
	for index := range writerCount {
		laptop := storetest.NewNode(t, fmt.Sprint("writer", index))
		laptop.Pull(clinic)
		ht.Update(laptop, "patients", 1, "name", strconv.Itoa(index))
		clinic.Pull(laptop)
	}
	row, err := ht.GetRowHistory(ht.AcquireView(t, clinic), "patients", "1")
	require.NoError(t, err)
	var lengths []int
	for _, event := range row.Events {
		lengths = append(lengths, len(event.VersionVector))
	}
	require.Equal(t, []int{25, 0, 0, 0, 0, 0, 0, 0, 0, 16, 15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1}, lengths)
}
