package past_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/past"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const visitSchema = "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, note VARCHAR(20), KEY by_patient (patient))"

func getOrdinal(node *storetest.Node) uint64 {
	view := node.AcquireView()
	defer view.Release()
	return view.GetOrdinal()
}

// listPastRows returns the visits of the state at ordinal, in the order of the index by_patient.
func listPastRows(t *testing.T, node *storetest.Node, ordinal uint64) (listed []string) {
	view := node.AcquireView()
	defer view.Release()
	state, err := past.NewState(view, ordinal)
	require.NoError(t, err)
	table := state.Catalog.GetDatabase("main").GetTable("visits")
	rows, err := state.NewIterator(t.Context(), table, table.GetIndex("by_patient"), nil)
	require.NoError(t, err)
	for rows.SetRange(store.KeyRange{}); rows.Next(); {
		listed = append(listed, fmt.Sprint(rows.GetValues()))
	}
	require.NoError(t, rows.Close())
	return listed
}

// Collection moves the value of a version that two concurrent commits superseded into the record of the retained one.
func TestCollectionDoesNotReviveASupersededVersion(t *testing.T) {
	var uptime time.Duration
	setClock := func(options *store.Options) {
		options.GetUptime, options.DisableBackgroundWork = func() time.Duration { return uptime }, true
	}
	clinic, laptop := storetest.NewNode(t, "clinic", setClock), storetest.NewNode(t, "laptop", setClock)
	clinic.ChangeSchema(visitSchema)
	clinic.ChangeSchema("ALTER TABLE visits MODIFY patient INT COMMENT 'mesh:merge=max'")
	clinic.Write(func(w *storetest.Writer) { w.Insert("visits", 1, 9, "a") })
	laptop.Pull(clinic)
	laptop.Write(func(w *storetest.Writer) { w.Update("visits", 1, "patient", 2) })
	clinic.Write(func(w *storetest.Writer) { w.Update("visits", 1, "patient", 1) })
	ordinal := getOrdinal(clinic)
	expected := listPastRows(t, clinic, ordinal)
	require.NoError(t, clinic.RecordArrivals())
	require.NoError(t, clinic.Confirm(clinic.GetCoverage()))
	uptime += time.Hour
	clinic.Pull(laptop)
	result, err := clinic.CollectGarbage(t.Context(), time.Minute)
	require.NoError(t, err)
	require.Positive(t, result.CommitsPruned)
	require.Equal(t, expected, listPastRows(t, clinic, ordinal))
}

// The first state is read through a scan or through the keys of the later commits, and the others through what that has cached.
func TestIndexOfEachStateHasItsEntries(t *testing.T) {
	for _, rowCount := range []int{20, 3000} {
		for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {2, 0, 3, 1}} {
			clinic := storetest.NewNode(t, "clinic")
			clinic.ChangeSchema(visitSchema)
			var ordinals []uint64
			var expected [][]string
			writeState := func(editRow func(w *storetest.Writer, id int)) {
				clinic.Write(func(w *storetest.Writer) {
					for id := range rowCount {
						editRow(w, id)
					}
				})
				ordinals = append(ordinals, getOrdinal(clinic))
				expected = append(expected, listPastRows(t, clinic, getOrdinal(clinic)))
				require.Len(t, expected[len(expected)-1], len(clinic.ListRows("visits")))
			}
			writeState(func(w *storetest.Writer, id int) { w.Insert("visits", id, id%7, "a") })
			writeState(func(w *storetest.Writer, id int) {
				w.Update("visits", id, []string{"patient", "note"}[min(1, id%10)], "8")
			})
			writeState(func(w *storetest.Writer, id int) {
				if w.Update("visits", id, "note", "c"); id%20 == 1 {
					w.Remove("visits", id)
				}
			})
			writeState(func(w *storetest.Writer, id int) {
				if !w.Update("visits", id, "note", "d") {
					w.Insert("visits", id, 20, "e")
				}
			})
			clinic.Restart()
			for round := range 2 {
				for _, index := range order {
					require.Equal(t, expected[index], listPastRows(t, clinic, ordinals[index]), "state %d of %d rows", index, rowCount)
				}
				writeState(func(w *storetest.Writer, id int) { w.Update("visits", id, "patient", 9+round) })
			}
		}
	}
}
