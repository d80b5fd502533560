package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

func TestWideSparseRowsSpanSeveralBlocks(t *testing.T) {
	t.Parallel()
	const columnCount, rowCount = 1000, 2200
	clinic, laptop, definition := storetest.NewNode(t, "clinic"), storetest.NewNode(t, "laptop"), "id INT PRIMARY KEY"
	for index := range columnCount {
		definition += fmt.Sprintf(", answer%d INT", index)
	}
	clinic.ChangeSchema("CREATE TABLE surveys (" + definition + ")")
	clinic.Write(func(w *storetest.Writer) {
		values := make([]any, 1+columnCount)
		for id := range rowCount {
			values[0] = id
			w.Insert("surveys", values...)
		}
	})
	confirmAll(t, clinic)
	clinic.CollectAll()
	require.EqualValues(t, rowCount, laptop.PullSnapshot(clinic).RowCount)
	storetest.RequireConverged(clinic, laptop)
}

func TestFrameSizeCountsTheSupersededValuesOfPendingCommits(t *testing.T) {
	const rowCount, frameBytes = 100, 16 << 10
	useSmallFrames := func(options *store.Options) { options.StepBytes = 8 * frameBytes }
	clinic := storetest.NewNode(t, "clinic", deferEveryLog)
	clinic.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	writeRows := func(write func(w *storetest.Writer, id int)) {
		clinic.Write(func(w *storetest.Writer) {
			for id := range rowCount {
				write(w, id)
			}
		})
	}
	writeRows(func(w *storetest.Writer, id int) { w.Insert("notes", id, strings.Repeat("x", 2000)) })
	server := newReplica(t, "server", clinic, useSmallFrames)
	server.CollectAll()
	for index := range 4 {
		writeRows(func(w *storetest.Writer, id int) { w.Update("notes", id, "body", fmt.Sprint(index)) })
	}
	pullRows(t, server, clinic)
	require.True(t, server.GetGaps()[0].LacksRowHistory)

	laptop := storetest.NewNode(t, "laptop")
	chunks := exportRows(laptop, server)
	for _, encoded := range chunks[1:] {
		chunk, err := snapshot.DecodeChunk(encoded)
		require.NoError(t, err)
		frame, err := snapshot.DecodeFrame(chunk.Payload)
		require.NoError(t, err)
		for _, block := range frame.Blocks {
			require.Less(t, block.GetDecodedBytes(), 2*frameBytes)
		}
	}
	require.NoError(t, joinChunks(laptop, chunks))
	require.Equal(t, clinic.ListRows("notes"), laptop.ListRows("notes"))
}
