package branch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store/storetest"
)

func TestRestoredBranchEditsARowThatALaterMergeReplaced(t *testing.T) {
	for _, test := range []struct{ isMergedBeforeBackup, isRefreshed bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			node := storetest.NewNode(t, "clinic")
			node.ChangeSchema("CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, allergy TEXT)")
			manager := openTestManager(t, node)
			manager.create("work")
			manager.useBranch("work", func(branch *storetest.Node) { ht.Insert(branch, "patients", 5, "Ann", "none") })
			if test.isMergedBeforeBackup {
				manager.merge("work")
			}
			require.NoError(t, manager.Backup(ctx, "backup"))
			manager.useBranch("work", func(branch *storetest.Node) {
				deleteRow(branch, "patients", 5)
				ht.Insert(branch, "patients", 5, "Bob", "none")
			})
			manager.merge("work")

			restored := openBackup(t, node)
			restored.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "patients", 5, "allergy", "penicillin") })
			if test.isRefreshed {
				restored.refresh("work")
			}
			restored.merge("work")
			require.Equal(t, []string{"5|Bob|none"}, node.ListRows("patients"))
			require.Len(t, node.ListConflicts(), 1)
		})
	}
}
