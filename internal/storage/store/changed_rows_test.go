package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
)

func TestFewChangedRowsAreKnownAfterTheirCommitsArePruned(t *testing.T) {
	t.Parallel()
	server, laptop, peer := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop"), storetest.NewNode(t, "peer")
	server.ChangeSchema(queueSchema)
	server.Write(func(w *storetest.Writer) {
		for id := range 1500 {
			w.Insert("queue", id, id)
		}
	})
	storetest.Sync(server, laptop, peer)
	for id := range 3 {
		if id > 0 { // the first collection prunes the inserts too
			server.CollectAll()
			require.Zero(t, server.GetTotalCounts().Histories)
		}
		server.Write(func(w *storetest.Writer) { w.Remove("queue", id) })
		server.Write(func(w *storetest.Writer) { w.Update("queue", 1000+id, "position", 0) })
		storetest.Sync(server, peer)
	}
	view := server.AcquireView()
	defer view.Release()
	require.Nil(t, view.SelectChangedRows(t.Context(), nil))
	rowCount, _ := view.SelectChangedRows(t.Context(), laptop.GetCoverage()).Measure()
	require.Equal(t, 6, rowCount)
	require.EqualValues(t, 6, laptop.PullSnapshot(server).RowCount)
	storetest.RequireConverged(server, laptop)
}
