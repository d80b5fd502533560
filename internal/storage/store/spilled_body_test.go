package store_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const spilledRowCount = 300

func newSpillingNode(t *testing.T, beforeInstall *func()) *storetest.Node {
	node := storetest.NewNode(t, "server", func(options *store.Options) {
		options.StepBytes, options.MaxGroupedRowCount, options.BeforeInstall = 8<<10, 8, func() { (*beforeInstall)() }
	})
	node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body VARCHAR(20), KEY by_body (body))")
	node.Write(func(w *storetest.Writer) {
		for id := range spilledRowCount + 1 {
			w.Insert("notes", id, "inserted")
		}
	})
	return node
}

// beginSpilledUpdate updates each row but the last, in a scattered order.
func beginSpilledUpdate(t *testing.T, node *storetest.Node) *storetest.Writer {
	writer := node.BeginWriter()
	for index := range spilledRowCount {
		id := index * 7 % spilledRowCount
		writer.Update("notes", id, "body", fmt.Sprintf("%03d", spilledRowCount-id))
	}
	require.Len(t, listStagedFiles(t, node), 1)
	return writer
}

func listStagedFiles(t *testing.T, node *storetest.Node) []string {
	names, err := node.Disk.List("store/staging")
	require.NoError(t, err)
	return names
}

func TestSpilledTransactionIsReadReplicatedAndCollected(t *testing.T) {
	t.Parallel()
	node := newSpillingNode(t, new(func() {}))
	writer, table := beginSpilledUpdate(t, node), node.GetTable("notes")
	savepoint := writer.CreateSavepoint()
	for id := range spilledRowCount {
		writer.Remove("notes", id)
	}
	writer.RollbackTo(savepoint)
	byBody, byID := writer.ScanRows(table, table.Indexes[0], store.KeyRange{}), writer.ScanRows(table, table.Primary, store.KeyRange{})
	require.Equal(t, []string{"299|001", "298|002"}, byBody[:2])
	require.ElementsMatch(t, byID, byBody)
	open, err := writer.Scan(table, table.Primary, store.KeyRange{Reverse: true})
	require.NoError(t, err)
	_, err = writer.Finish()
	require.NoError(t, err)
	rowCount := 0
	for open.Next() {
		rowCount++
	}
	require.NoError(t, open.Close())
	require.Equal(t, spilledRowCount+1, rowCount)
	require.Empty(t, listStagedFiles(t, node))

	node.CutPower()
	require.Equal(t, byID, node.ListRows("notes"))
	laptop := storetest.NewNode(t, "laptop", useSmallSteps)
	var segments []commit.Batch
	for _, batch := range node.ReadMissing(nil) {
		segments = append(segments, commit.Batch{Segment: batch.Segment})
	}
	applied, err := laptop.Apply(t.Context(), append(segments, segments...))
	require.NoError(t, err)
	require.Equal(t, commit.ApplyResult{AppliedCount: 3, DuplicateCount: 3}, applied)
	storetest.Sync(node, laptop)
	countBodyParts := func() (partCount int) {
		require.NoError(t, kv.State{Snapshot: node.GetDatabase()}.ScanPrefix(kv.BodySpace, nil, func(_, _ []byte) error { partCount++; return nil }))
		return partCount
	}
	require.Greater(t, countBodyParts(), 4)
	node.CollectAll()
	require.Zero(t, countBodyParts())
}

func TestSpilledTransactionLosesOnlyRacesForItsRows(t *testing.T) {
	t.Parallel()
	for _, isDuringMerge := range []bool{false, true} {
		for id, expectedErr := range map[int]error{5: store.ErrSerialization, spilledRowCount: nil} {
			beforeInstall := func() {}
			node := newSpillingNode(t, &beforeInstall)
			writer := beginSpilledUpdate(t, node)
			editRow := func() { node.Write(func(w *storetest.Writer) { w.Update("notes", id, "body", "concurrent") }) }
			if isDuringMerge {
				beforeInstall = editRow
			} else {
				editRow()
			}
			_, err := writer.Finish()
			require.ErrorIs(t, err, expectedErr)
			require.Equal(t, fmt.Sprint(id, "|concurrent"), node.ListRows("notes")[id])
		}
	}
}
