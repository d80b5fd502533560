package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestPinsFollowOnlyTheConflictsThatOpenDuringACollection(t *testing.T) {
	for name, maxBatchEntryCount := range map[string]int{"batch": 0, "ingestion": 1} {
		clinic := newWard(t, "clinic", 5, func(options *store.Options) { options.MaxBatchEntryCount = maxBatchEntryCount })
		laptops := []*storetest.Node{newReplica(t, "first", clinic), newReplica(t, "second", clinic)}
		deletePatients(clinic, 0, 5)
		laptops[0].Write(func(w *storetest.Writer) { w.Update("patients", 0, "name", "edited") })
		laptops[1].Write(func(w *storetest.Writer) { w.Insert("orders", "late", 1, 2) })
		storetest.Sync(clinic, laptops[0])

		var pins store.TombstonePins
		_, earlierRows := pins.UpdateForTest(t, clinic.Store)
		storetest.Sync(clinic, laptops[1])
		openedCount, rows := pins.UpdateForTest(t, clinic.Store)
		_, expectedRows := new(store.TombstonePins).UpdateForTest(t, clinic.Store)
		require.Equal(t, 1, openedCount, name)
		require.Equal(t, expectedRows, rows, name)
		require.Greater(t, len(rows), len(earlierRows), name)
		openedCount, _ = pins.UpdateForTest(t, clinic.Store)
		require.Zero(t, openedCount, name)
	}
}
