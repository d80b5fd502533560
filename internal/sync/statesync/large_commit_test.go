package statesync_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

func TestStateSyncHoldsAtMostOneCopyOfALargeCommit(t *testing.T) {
	server := storetest.NewNode(t, "server", func(options *store.Options) { options.MinDeferredWeight = 1 })
	server.WriteLargeCommit()
	server.Write(func(writer *storetest.Writer) {
		for id := range 30 {
			writer.Update("scans", id, "content", []byte("replaced"))
		}
	})
	requireVerified := func(t *testing.T, laptop *storetest.Node) {
		require.EqualValues(t, 1, storetest.CountLargeCommitCopies(func() {
			view := laptop.AcquireView()
			defer view.Release()
			report, err := view.Verify(t.Context(), nil)
			require.NoError(t, err)
			require.Empty(t, report.Problems)
			require.EqualValues(t, 3, report.CommitCount)
		}))
		require.Equal(t, server.GetDigest(), laptop.GetDigest())
	}

	t.Run("with the log", func(t *testing.T) {
		exporter, err := server.NewSnapshotExporter(snapshot.Request{})
		require.NoError(t, err)
		defer exporter.Close()
		var chunks [][]byte
		require.Zero(t, storetest.CountLargeCommitCopies(func() { chunks = server.ReadChunks(exporter) }))
		for index := len(chunks) - 1; index > len(chunks)-12; index-- {
			repeated, _, err := exporter.ReadChunk(t.Context(), uint64(index))
			require.NoError(t, err)
			require.True(t, bytes.Equal(chunks[index], repeated), "chunk %d", index)
		}
		laptop := storetest.NewNode(t, "laptop")
		require.EqualValues(t, 1, storetest.CountLargeCommitCopies(func() {
			_, err := laptop.ApplySnapshot(t.Context(), laptop.StageSnapshot(chunks))
			require.NoError(t, err)
		}))
		requireVerified(t, laptop)
	})
	for name, waitsForHistory := range map[string]bool{"deferred log": true, "deferred row history": false} {
		t.Run(name, func(t *testing.T) {
			laptop := storetest.NewNode(t, "laptop")
			chunks := server.ExportRequested(snapshot.Request{CanBackfill: true, WaitsForHistory: waitsForHistory})
			_, err := laptop.ApplySnapshot(t.Context(), laptop.StageSnapshot(chunks))
			require.NoError(t, err)
			require.Equal(t, !waitsForHistory, laptop.GetGaps()[0].LacksRowHistory)
			var segments []*commit.Segment
			require.NoError(t, server.ReadSegments(laptop.GetGaps().ListRanges(), func(segment *commit.Segment) error {
				segments = append(segments, segment)
				return nil
			}))
			require.Zero(t, storetest.CountLargeCommitCopies(func() {
				laptop.StageHistory(segments)
				require.NoError(t, laptop.Backfill(t.Context(), segments))
			}))
			require.Empty(t, laptop.GetGaps())
			require.Equal(t, server.GetTotalCounts(), laptop.GetTotalCounts())
			requireVerified(t, laptop)
		})
	}
}
