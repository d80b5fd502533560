package store_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store/storetest"
)

func TestBacklogHasIndependentSmallCommitsBeforeLargeOnes(t *testing.T) {
	for name, isSealed := range map[string]bool{"separate entries": false, "sealed log": true} {
		t.Run(name, func(t *testing.T) {
			server, camera, pharmacy, receiver := storetest.NewNode(t, "server"), storetest.NewNode(t, "camera"), storetest.NewNode(t, "pharmacy"), storetest.NewNode(t, "receiver")
			server.ChangeSchema("CREATE TABLE documents (id INT PRIMARY KEY, content LONGTEXT)")
			storetest.Sync(server, camera, pharmacy, receiver)
			rowCount := 0
			writeDocument := func(writer *storetest.Node, byteCount int) causal.Dot {
				rowCount++
				dot := writer.Write(func(rows *storetest.Writer) { rows.Insert("documents", rowCount, strings.Repeat("x", byteCount)) })
				server.Pull(writer)
				return dot
			}
			earlier, photo, caption := writeDocument(camera, 10), writeDocument(camera, 1<<20), writeDocument(camera, 10)
			prescription := writeDocument(pharmacy, 10)
			pharmacy.Pull(server)
			dependent := writeDocument(pharmacy, 10)
			if isSealed {
				require.NoError(t, server.SealLog(t.Context(), 0))
			}

			view := server.AcquireView()
			defer view.Release()
			var segments [][]causal.Dot
			require.NoError(t, view.ReadSegments(view.SelectCommits().ListMissing(receiver.GetCoverage()), func(segment *commit.Segment) error {
				commits, err := segment.Decode()
				require.NoError(t, err)
				var dots []causal.Dot
				for _, sent := range commits {
					dots = append(dots, sent.Dot)
				}
				segments = append(segments, dots)
				_, err = receiver.Apply(t.Context(), []commit.Batch{{Commits: commits}})
				return err
			}))
			require.Equal(t, []causal.Dot{earlier, prescription}, segments[0])
			require.Equal(t, []causal.Dot{photo, caption, dependent}, slices.Concat(segments[1:]...))
			storetest.RequireConverged(server, receiver)
		})
	}
}
