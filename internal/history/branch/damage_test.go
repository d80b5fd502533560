package branch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	ht "meshdb/internal/history/historytest"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store/storetest"
)

func (m testManager) repair() map[string]repair.Report {
	m.t.Helper()
	reports := map[string]repair.Report{}
	require.NoError(m.t, m.Repair(ctx, RepairOptions{KeptDirectory: "damaged", RecordReport: func(name string, report repair.Report) error {
		reports[name] = report
		return nil
	}}))
	return reports
}

// TestBranchDamageIsNeverSilent damages each file of a branch that has merged and unmerged edits.
func TestBranchDamageIsNeverSilent(t *testing.T) {
	node, _ := ht.NewClinic(t)
	manager := openTestManager(t, node)
	manager.create("trial")
	manager.setPhone("trial", 1, "merged")
	manager.merge("trial")
	manager.setPhone("trial", 1, "flushed")
	require.NoError(t, manager.Close())
	manager = openTestManager(t, node)
	manager.setPhone("trial", 2, "logged")
	expectedRows := manager.listRows("trial", "patients")
	image := damagetest.CloneDisk(node.Disk)
	for fileIndex, path := range damagetest.ListFiles(t, image, "branches") {
		for _, kind := range damagetest.Kinds {
			t.Run(fmt.Sprintf("%s/%s", image.PathBase(path), kind), func(t *testing.T) {
				t.Parallel()
				disk := damagetest.CloneDisk(image)
				damagetest.DamageRandomly(t, disk, path, kind, rand.New(rand.NewPCG(uint64(fileIndex), 0)))
				node := storetest.OpenNode(t, node.GetOptions().Node, disk)
				manager := openTestManager(t, node)
				require.NoError(t, manager.CheckFiles(ctx))
				if len(manager.ListDamage()) > 0 {
					require.NoError(t, manager.Close())
					manager = openTestManager(t, node)
					reports := manager.repair()
					require.NoError(t, manager.CheckFiles(ctx))
					require.Empty(t, manager.ListDamage())
					if len(reports["trial"].Lost) > 0 {
						require.NotEqual(t, damagetest.FlipBit, kind)
						require.True(t, strings.HasSuffix(path, ".log") || strings.HasSuffix(path, ".sst"))
						return
					}
				}
				require.Zero(t, manager.merge("trial").ConflictCount)
				require.Equal(t, expectedRows, node.ListRows("patients"))
			})
		}
	}
}
