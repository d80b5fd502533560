package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store/storetest"
)

// Each edit of the laptop conflicts with what the server does to a difference, whether or not a repair has committed it again.
func TestRewrittenCommitConflictsWithRevertOfDifference(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		editLaptop, editServer func(t *testing.T, node *storetest.Node, mistake causal.Dot)
	}{
		"replaced total": {
			editLaptop: func(_ *testing.T, laptop *storetest.Node, _ causal.Dot) {
				laptop.ChangeSchema("ALTER TABLE stock MODIFY quantity INT COMMENT 'mesh:merge=conflict'")
				historytest.Update(laptop, "stock", 1, "quantity", 40)
			},
			editServer: func(t *testing.T, server *storetest.Node, mistake causal.Dot) { historytest.Revert(t, server, mistake) },
		},
		"contradicted revert": {
			editLaptop: func(t *testing.T, laptop *storetest.Node, mistake causal.Dot) { historytest.Revert(t, laptop, mistake) },
			editServer: func(t *testing.T, server *storetest.Node, mistake causal.Dot) {
				historytest.Revert(t, server, historytest.Revert(t, server, mistake).Commit)
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.server.ChangeSchema("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT COMMENT 'mesh:merge=sum', note VARCHAR(2000))")
			historytest.Insert(f.server, "stock", 1, 100, "")
			mistake := historytest.Update(f.server, "stock", 1, "quantity", 70)
			f.laptop.Pull(f.server)
			f.insertNotes(2000+len(f.writers), 10, "spacing")
			historytest.Insert(f.laptop, "stock", 2, 0, strings.Repeat("x", 600)+"damaged_record"+strings.Repeat("x", 600))
			f.insertNotes(2000+len(f.writers), 10, "spacing")
			testCase.editLaptop(t, f.laptop, mistake)
			testCase.editServer(t, f.server, mistake)
			disk := damagetest.CloneDisk(f.laptop.Disk)
			damageLog(t, disk, damagetest.ZeroSector, "damaged_record")
			report, err := repairDisk(t, disk, nil)
			require.NoError(t, err)
			require.NotEmpty(t, report.Rewritten)
			storetest.Sync(f.server, storetest.OpenNode(t, "repaired", disk))
			conflicts := historytest.ListConflicts(t, f.server)
			require.Len(t, conflicts, 1)
			require.Equal(t, "quantity", conflicts[0].Column)
		})
	}
}
