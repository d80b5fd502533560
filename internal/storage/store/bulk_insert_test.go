package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestBulkInsertSortsThroughAFile(t *testing.T) {
	t.Parallel()
	const keyCount = 101
	node := storetest.NewNode(t, "server", func(options *store.Options) { options.StepBytes = 256 })
	node.ChangeSchema(queueSchema)
	insertRows := func(w *storetest.Writer, rowCount int) error {
		insert := w.NewBulkInsert(w.GetTable("queue"))
		for number := range rowCount {
			require.NoError(t, insert.Add(t.Context(), number, []value.Value{value.FromInteger(int64(number * 51 % keyCount)), value.FromInteger(int64(number))}))
		}
		err := insert.Finish()
		if err == nil {
			insert.Close()
		}
		return err
	}
	refused := node.BeginWriter()
	var duplicate *store.DuplicateKeyError
	require.ErrorAs(t, insertRows(refused, 2*keyCount), &duplicate)
	require.Equal(t, []int{keyCount, 0}, []int{duplicate.Number, duplicate.EarlierNumber})
	refused.Rollback()

	node.Write(func(w *storetest.Writer) { require.NoError(t, insertRows(w, keyCount)) })
	rows := node.ListRows("queue")
	require.Len(t, rows, keyCount)
	require.Equal(t, []string{"0|0", "1|2", "2|4"}, rows[:3])
	stagedNames, err := node.Disk.List("store/staging")
	require.NoError(t, err)
	require.Empty(t, stagedNames)
}
