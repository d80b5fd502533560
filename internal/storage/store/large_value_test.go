package store_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const documentSchema = "CREATE TABLE documents (id INT PRIMARY KEY, flag INT, content LONGTEXT, INDEX (flag))"

// measureSpace returns the number of entries of the documents in one kind of space, and the size of the largest.
func measureSpace(t *testing.T, node *storetest.Node, kind byte) (entryCount, maxBytes int) {
	view := node.AcquireView()
	defer view.Release()
	require.NoError(t, view.GetState().ScanPrefix(kv.Space{Kind: kind, ID: uint64(node.GetTable("documents").ID)}, nil, func(_, stored []byte) error {
		entryCount, maxBytes = entryCount+1, max(maxBytes, len(stored))
		return nil
	}))
	return entryCount, maxBytes
}

func TestLargeValuesStayApartFromRowsAndWriteSets(t *testing.T) {
	t.Parallel()
	const rowCount = 40
	getContent := func(id int) string { return strings.Repeat(fmt.Sprintf("%04d", id), 10_000) }
	server, laptop := storetest.NewNode(t, "server", useMergeJobs, useSmallSteps), storetest.NewNode(t, "laptop")
	server.ChangeSchema(documentSchema)
	var expected []string
	server.Write(func(w *storetest.Writer) {
		for id := range rowCount {
			w.Insert("documents", id, 0, getContent(id))
			expected = append(expected, fmt.Sprintf("%d|2|%s", id, getContent(id)))
		}
	})
	server.Write(func(w *storetest.Writer) {
		for index := range 2 * rowCount {
			w.Update("documents", index%rowCount, "flag", 1+index/rowCount)
		}
		table := w.GetTable("documents")
		require.Equal(t, expected, w.ScanRows(table, table.Indexes[0], store.KeyRange{}))
	})
	require.Equal(t, expected, server.ListRows("documents"))
	_, maxRowBytes := measureSpace(t, server, kv.KindRow)
	require.Less(t, maxRowBytes, 200)

	server.Write(func(w *storetest.Writer) {
		w.Remove("documents", 0)
		w.Update("documents", 1, "content", "short")
		w.Update("documents", 2, "content", getContent(0))
	})
	laptop.PullSnapshot(server)
	storetest.RequireConverged(server, laptop)
	for _, node := range []*storetest.Node{server, laptop} {
		valueCount, _ := measureSpace(t, node, kv.KindLargeValue)
		require.Equal(t, rowCount-2, valueCount)
	}
}

func TestMergeReadsOnlyTheLargeValuesThatItNeeds(t *testing.T) {
	t.Parallel()
	server, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop")
	server.ChangeSchema("CREATE TABLE documents (id INT PRIMARY KEY, flag INT, content LONGTEXT, checked LONGTEXT, CHECK (flag < LENGTH(checked)))")
	content := strings.Repeat("x", 40_000)
	server.Write(func(w *storetest.Writer) { w.Insert("documents", 1, 0, content, content) })
	laptop.Pull(server)
	values := kv.NewPebbleCursor(laptop.GetDatabase(), kv.GetLargeValueSpace(laptop.GetTable("documents").ID))
	defer values.Close()
	require.True(t, values.Seek(nil))
	require.NoError(t, laptop.GetDatabase().Delete(values.Iterator.Key(), nil))
	server.Write(func(w *storetest.Writer) { w.Update("documents", 1, "flag", 39_999) })
	laptop.Pull(server)
	require.Empty(t, laptop.ListConflicts())

	require.NoError(t, laptop.GetDatabase().Set(values.Iterator.Key(), values.GetValue(), nil))
	laptop.Write(func(w *storetest.Writer) { w.Insert("documents", 2, 0, "", "short") })
	storetest.Sync(server, laptop)
}

func TestLongHistoryTravelsInFramesAndSurvivesAnInterruption(t *testing.T) {
	t.Parallel()
	server := storetest.NewNode(t, "server", func(options *store.Options) { options.StepBytes = 256 << 10 })
	server.ChangeSchema(documentSchema)
	for index := range 180 {
		server.Write(func(w *storetest.Writer) {
			w.Insert("documents", index%2, 0, strings.Repeat(fmt.Sprintf("%04d", index), 250))
		})
	}
	whole := exportRows(storetest.NewNode(t, "empty"), server)
	require.Greater(t, len(whole), 6)
	for chunkCount := 1; chunkCount < len(whole); chunkCount++ {
		laptop := storetest.NewNode(t, "laptop")
		laptop.StageSnapshot(whole[:chunkCount])
		require.NoError(t, joinChunks(laptop, exportRows(laptop, server)))
		require.Equal(t, describeRowHistories(t, server), describeRowHistories(t, laptop))
		partCount, maxPartBytes := measureSpace(t, laptop, kv.KindArchive)
		require.Equal(t, 12, partCount)
		require.Less(t, maxPartBytes, 2*derive.ArchivePartBytes)
	}
}

func TestSmallOperationsThatMoveLargeValuesCommitAsAMergeJob(t *testing.T) {
	t.Parallel()
	node := storetest.NewNode(t, "server")
	node.ChangeSchema(documentSchema)
	node.Write(func(w *storetest.Writer) { w.Insert("documents", 1, 0, strings.Repeat("x", 17<<20)) })
	grouped := node.Write(func(w *storetest.Writer) { w.Update("documents", 1, "flag", 1) })
	deletion := node.Write(func(w *storetest.Writer) {
		table := w.GetTable("documents")
		require.NoError(t, w.GetView().ScanRows(table.ID, func(key []byte, row *merge.Record) error {
			operation := commit.Operation{Table: table.ID, Key: key}
			var draft merge.Draft
			draft.Reset(table, row, commit.KindWrite)
			draft.Remove()
			draft.BuildOperation(&operation)
			return w.AddOperations(commit.AppendOperation(nil, &operation), 1)
		}))
	})
	require.NotEqual(t, grouped.Epoch, deletion.Epoch)
	require.Empty(t, node.ListRows("documents"))
	storetest.RequireConverged(node)
}

func TestSealingLeavesCommitsOfLargeValuesUncombined(t *testing.T) {
	t.Parallel()
	server := storetest.NewNode(t, "server")
	server.ChangeSchema(documentSchema)
	for id := range 16 {
		content := "short"
		if id%4 >= 2 {
			content = strings.Repeat("x", 1<<20)
		}
		server.Write(func(w *storetest.Writer) { w.Insert("documents", id, 0, content) })
	}
	require.NoError(t, server.SealLog(t.Context(), 0))
	view := server.AcquireView()
	defer view.Release()
	var operationCounts []int
	require.NoError(t, commitlog.ScanEntries(view.GetState().State, 0, func(_ uint64, stored *commitlog.Entry) error {
		size, err := stored.Segment.DecodeSize()
		operationCounts = append(operationCounts, size.OperationCount)
		return err
	}))
	require.Equal(t, slices.Repeat([]int{2, 1, 1}, 4), operationCounts)
}
