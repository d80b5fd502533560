package history_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store/storetest"
)

func TestLongRowHistoryIsReadWithoutItsValues(t *testing.T) {
	t.Parallel()
	const saveCount, contentBytes = 100, 50_000
	getContent := func(save int) string { return fmt.Sprint(save, strings.Repeat("x", contentBytes)) }
	node := storetest.NewNode(t, "clinic")
	node.ChangeSchema("CREATE TABLE documents (id INT PRIMARY KEY, content TEXT, status INT)")
	saves := []causal.Dot{ht.Insert(node, "documents", 1, getContent(0), 0)}
	for save := 1; save < saveCount; save++ {
		saves = append(saves, ht.Update(node, "documents", 1, "content", getContent(save)))
	}
	view := node.AcquireView()
	defer view.Release()

	table, rows := node.GetTable("documents"), view.NewRowReaders()
	defer rows.Close()
	writer := node.BeginWriter()
	key := writer.EncodeKey("documents", 1)
	writer.Rollback()
	row, err := rows.GetRow(table.ID, key)
	require.NoError(t, err)
	records, err := rows.GetHistory(table.ID, key, row)
	require.NoError(t, err)
	loadedBytes := 0
	for _, record := range records {
		for _, version := range record.Versions {
			loadedBytes += len(version.Value)
		}
	}
	require.Less(t, loadedBytes, saveCount*contentBytes/4)

	for save := 2; save < saveCount; save += 12 {
		shown, err := history.ShowCommit(ctx, view, saves[save].String(), history.ChangeFilter{})
		require.NoError(t, err)
		require.JSONEq(t, `"`+getContent(save-1)+`"`, string(shown.Rows[0].Columns[0].Before))
		changes, err := history.DiffCommits(ctx, view, saves[save-2].String(), saves[save].String(), history.ChangeFilter{})
		require.NoError(t, err)
		require.JSONEq(t, `"`+getContent(save-2)+`"`, string(changes.Rows[0].Columns[0].Before))
		require.JSONEq(t, `"`+getContent(save)+`"`, string(changes.Rows[0].Columns[0].After))
	}
	ht.Revert(t, node, node.Write(func(w *storetest.Writer) { w.Remove("documents", 1) }))
	for save := saveCount - 1; save > saveCount-6; save-- {
		ht.Revert(t, node, saves[save])
		require.Equal(t, []string{"1|" + getContent(save-1) + "|0"}, node.ListRows("documents"))
	}
}

func TestRevertProposesDeferredValueOfGroup(t *testing.T) {
	t.Parallel()
	getContent := func(save int) string { return fmt.Sprint(save, strings.Repeat("x", 50_000)) }
	node := storetest.NewNode(t, "clinic")
	node.ChangeSchema("CREATE TABLE documents (id INT PRIMARY KEY, content TEXT COMMENT 'mesh:group=body', status INT COMMENT 'mesh:group=body')")
	ht.Insert(node, "documents", 1, getContent(0), 0)
	var edits []causal.Dot
	for save := 1; save <= 100; save++ {
		edits = append(edits, ht.Update(node, "documents", 1, "status", save))
		ht.Update(node, "documents", 1, "content", getContent(save))
	}
	for save := 10; save < 100; save += 15 { // the archive is in no order, so some of these are deferred
		ht.Revert(t, node, edits[save])
		require.True(t, strings.Contains(string(ht.ListConflicts(t, node)[0].Detail), `"`+getContent(save)+`"`), "save %d", save)
	}
}
