package history_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store/storetest"
)

// storesText reports whether a row of node, its history included, holds text.
func storesText(t *testing.T, node *storetest.Node, text string) (isStored bool) {
	view := node.AcquireView()
	defer view.Release()
	for _, table := range derive.ListTables(view.GetCatalog()) {
		require.NoError(t, view.ScanRows(table.ID, func(_ []byte, row *merge.Record) error {
			isStored = isStored || bytes.Contains(row.Append(nil), []byte(text))
			return nil
		}))
	}
	return isStored
}

func TestErasedDataIsCollectedOnEveryNode(t *testing.T) {
	const tableName = "main.notes"
	for _, drop := range []string{"DROP TABLE notes", "ALTER TABLE notes DROP COLUMN body"} {
		t.Run(drop, func(t *testing.T) {
			clinic, laptop := ht.NewClinic(t)
			clinic.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
			for id := range 4 {
				ht.Insert(clinic, "notes", id, "confidential")
			}
			ht.Sync(t, clinic, laptop)
			clinic.ChangeSchema(drop)
			ht.Update(laptop, "notes", 0, "body", "unseen by the drop")
			ht.Sync(t, clinic, laptop)
			clinic.CollectAll()
			require.True(t, storesText(t, clinic, "confidential"), "a drop can be undone")
			conflicts := ht.DescribeConflicts(t, clinic)
			require.Len(t, conflicts, 1)

			for _, expectedRowCount := range []int{3, 0} {
				result, err := history.EraseDropped(t.Context(), clinic.Store, tableName, history.CommitOptions{})
				require.NoError(t, err)
				require.Equal(t, expectedRowCount, result.RowCount)
			}
			ht.Sync(t, clinic, laptop)
			require.Equal(t, conflicts, ht.DescribeConflicts(t, laptop))
			_, err := conflict.ResolveAll(t.Context(), clinic.Store, conflict.Filter{}, conflict.Request{Action: conflict.ActionKeep})
			require.NoError(t, err)
			_, err = history.EraseDropped(t.Context(), clinic.Store, tableName, history.CommitOptions{})
			require.NoError(t, err)
			ht.Sync(t, clinic, laptop)
			for _, node := range []*storetest.Node{clinic, laptop} {
				node.CollectAll()
				require.False(t, slices.ContainsFunc([]string{"confidential", "unseen"}, func(text string) bool {
					return storesText(t, node, text)
				}))
			}
			ht.Sync(t, clinic, laptop)
		})
	}
}

func TestErasureCanBeRevertedWithItsDrop(t *testing.T) {
	runWithDrops(t, func(t *testing.T, clinic, _ *storetest.Node, drop string) {
		dropped := clinic.ChangeSchema(drop)
		erased, err := history.EraseDropped(t.Context(), clinic.Store, "main.notes", history.CommitOptions{})
		require.NoError(t, err)
		ht.Revert(t, clinic, erased.Commit, dropped)
		require.Equal(t, []string{"1|kept"}, clinic.ListRows("notes"))
		require.Empty(t, ht.DescribeConflicts(t, clinic))
	})
}
