package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/store/storetest"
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
		row, err := history.GetRowHistory(view, "readings", "1")
		view.Release()
		require.NoError(t, err)
		require.JSONEq(t, "9", string(row.Events[0].Columns[0].Before))
	}
}
