package branch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store/storetest"
)

func TestRestoredBranchKeepsWritesToAnObjectThatALaterMergeOmitted(t *testing.T) {
	for table, test := range map[string]struct{ createStatement, dropStatement string }{
		"results": {"CREATE TABLE results (id INT PRIMARY KEY, body TEXT)", "DROP TABLE results"},
		"notes":   {"ALTER TABLE notes ADD body TEXT", "ALTER TABLE notes DROP body"},
	} {
		t.Run(table, func(t *testing.T) {
			node := storetest.NewNode(t, "clinic")
			node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY)")
			manager := openTestManager(t, node)
			manager.create("work")
			manager.useBranch("work", func(branch *storetest.Node) { branch.ChangeSchema(test.createStatement) })
			require.NoError(t, manager.Backup(ctx, "backup"))
			manager.useBranch("work", func(branch *storetest.Node) {
				branch.ChangeSchema(test.dropStatement)
				ht.Insert(branch, "notes", 1)
			})
			manager.merge("work")

			restored := openBackup(t, node)
			restored.useBranch("work", func(branch *storetest.Node) { ht.Insert(branch, table, 7, "restored") })
			require.ErrorIs(t, restored.Delete(ctx, "work", false), history.ErrRefused)
			require.Zero(t, restored.merge("work").ConflictCount)
			require.Contains(t, node.ListRows(table), "7|restored")

			restored.useBranch("work", func(branch *storetest.Node) {
				require.Equal(t, []string{"7|restored"}, branch.ListRows(table))
				branch.ChangeSchema(test.dropStatement)
				ht.Insert(branch, "notes", 8)
			})
			require.Zero(t, restored.merge("work").ConflictCount)
			require.Contains(t, node.ListRows("notes"), "8")
		})
	}
}
