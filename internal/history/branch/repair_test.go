package branch

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/base/atomicfile"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// removeFiles removes the files under directory whose paths contain text.
func removeFiles(t *testing.T, disk vfs.FS, directory, text string) {
	for _, path := range damagetest.ListFiles(t, disk, directory) {
		if strings.Contains(path, text) {
			require.NoError(t, disk.Remove(path))
		}
	}
}

// TestRepairDoesNotChangeWhatMergeDelivers runs each pair of changes, one on the branch and a later one on the node.
func TestRepairDoesNotChangeWhatMergeDelivers(t *testing.T) {
	changes := listNoteChanges(t)
	for branchName, changeBranch := range changes {
		for nodeName, changeNode := range changes {
			for _, variant := range []string{"plain", "earlier merge", "undone edit", "collected", "refreshed"} {
				t.Run(fmt.Sprintf("%s against %s/%s", branchName, nodeName, variant), func(t *testing.T) {
					t.Parallel()
					node := storetest.NewNode(t, "clinic")
					node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, size INT)")
					ht.Insert(node, "notes", 1, "base", 1)
					manager := openTestManager(t, node)
					manager.create("work")
					if variant == "earlier merge" {
						manager.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "notes", 1, "body", "merged") })
						manager.merge("work")
					}
					if variant == "undone edit" {
						manager.useBranch("work", func(branch *storetest.Node) {
							ht.Update(branch, "notes", 1, "body", "undone")
							ht.Update(branch, "notes", 1, "body", "base")
							ht.Insert(branch, "notes", 9, "merged", 1)
						})
						manager.merge("work")
					}
					manager.useBranch("work", func(branch *storetest.Node) { changeBranch(branch, "branch") })
					changeNode(node, "node")
					if variant == "refreshed" {
						manager.refresh("work")
					}
					if variant == "collected" {
						require.NoError(t, node.Confirm(node.GetCoverage()))
						node.CollectAll()
					}
					require.NoError(t, manager.Close())
					undamaged := storetest.OpenNode(t, "clinic", damagetest.CloneDisk(node.Disk), func(options *store.Options) { options.Random = rand.Reader })
					openTestManager(t, undamaged).merge("work")

					removeFiles(t, node.Disk, "branches", "MANIFEST")
					manager = openTestManager(t, node)
					report := manager.repair()["work"]
					require.NotEmpty(t, damagetest.ListFiles(t, node.Disk, report.KeptDirectory))
					require.True(t, report.IsLossless(), "%+v", report)
					manager.merge("work")
					require.Equal(t, ht.DescribeConflicts(t, undamaged), ht.DescribeConflicts(t, node))
					require.Equal(t, undamaged.GetDigest().Tables, node.GetDigest().Tables)
				})
			}
		}
	}
}

func TestRepairKeepsABranchWhoseBaseTheNodeLacks(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	manager := openTestManager(t, clinic)
	manager.create("work")
	manager.setPhone("work", 1, "branch")
	require.NoError(t, manager.Close())
	disk := damagetest.CloneDisk(clinic.Disk)
	require.NoError(t, disk.RemoveAll("store"))
	removeFiles(t, disk, "branches", "MANIFEST")
	node := storetest.OpenNode(t, "clinic", disk, func(options *store.Options) { options.Random = rand.Reader })
	manager = openTestManager(t, node)
	paths := damagetest.ListFiles(t, disk, "branches")

	require.ErrorIs(t, manager.CheckRepairable(ctx, RepairOptions{}), repair.ErrNeedsPeer)
	require.ErrorIs(t, manager.Repair(ctx, RepairOptions{}), repair.ErrNeedsPeer)
	require.Equal(t, paths, damagetest.ListFiles(t, disk, "branches"))
	node.Pull(clinic)
	manager.repair()
	manager.merge("work")
	require.Equal(t, []string{"1|Ada|branch|A", "2|Ben|222|B"}, node.ListRows("patients"))
}

func TestBranchRepairedOnAnIncompleteNodeIsRefreshedWhenItsBaseReturns(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	manager := openTestManager(t, clinic)
	manager.create("work")
	require.NoError(t, manager.Close())
	disk := damagetest.CloneDisk(clinic.Disk)
	require.NoError(t, disk.RemoveAll("store"))
	removeFiles(t, disk, "branches", "MANIFEST")
	node := storetest.OpenNode(t, "clinic", disk, func(options *store.Options) { options.Random = rand.Reader })
	manager = openTestManager(t, node)
	manager.repair()
	require.NoError(t, manager.Close())

	manager, expectedRows := openTestManager(t, node), clinic.ListRows("patients")
	manager.useBranch("work", func(branch *storetest.Node) { require.Empty(t, branch.GetGraph().GetVector()) })
	node.Pull(clinic)
	for range 2 {
		manager.useBranch("work", func(branch *storetest.Node) { require.Equal(t, expectedRows, branch.ListRows("patients")) })
		ht.Update(node, "patients", 1, "phone", "later")
	}
}

func TestManifestIsRecoveredFromTheStore(t *testing.T) {
	for name, content := range map[string]string{"empty": "", "wrong ID": `{"version": 1, "name": "Work", "id": "wrong"}`} {
		t.Run(name, func(t *testing.T) {
			node, _ := ht.NewClinic(t)
			manager := openTestManager(t, node)
			manager.create("other")
			manager.create("Work")
			manager.refresh("work")
			manager.setPhone("work", 1, "merged")
			manager.merge("work")
			manager.setPhone("work", 2, "unmerged")
			ht.Update(node, "patients", 1, "phone", "node")
			require.NoError(t, manager.Close())
			removeFiles(t, node.Disk, "branches", manifestCopyName)
			require.NoError(t, atomicfile.Replace(node.Disk, manager.directory.getManifestPath("work"), []byte(content)))

			manager = openTestManager(t, node)
			require.Len(t, manager.ListDamage(), 1)
			require.Len(t, manager.listRows("other", "patients"), 2)
			require.Len(t, manager.repair()["Work"].Problems, 1)
			require.Empty(t, manager.ListDamage())
			require.Zero(t, manager.merge("work").ConflictCount)
			require.Equal(t, []string{"1|Ada|node|A", "2|Ben|unmerged|B"}, node.ListRows("patients"))
		})
	}
}

func TestEachUnreadableBranchIsReportedAfterARestart(t *testing.T) {
	node, _ := ht.NewClinic(t)
	manager := openTestManager(t, node)
	manager.create("first")
	manager.create("second")
	require.NoError(t, manager.Close())
	removeFiles(t, node.Disk, "branches", "MANIFEST")
	manager = openTestManager(t, node)
	require.NoError(t, manager.CheckFiles(ctx))
	require.NoError(t, manager.Close())

	node.Restart()
	manager = openTestManager(t, node)
	require.Len(t, manager.ListDamage(), 2)
	manager.repair()
	require.Empty(t, openTestManager(t, node).ListDamage())
}

func TestBranchRepairSurvivesPowerLoss(t *testing.T) {
	var recorder ht.CrashRecorder
	node, _ := ht.NewClinic(t, recorder.Configure)
	manager := openTestManager(t, node)
	manager.create("work")
	manager.setPhone("work", 1, "branch")
	require.NoError(t, manager.Close())
	removeFiles(t, node.Disk, "branches", "MANIFEST")
	require.NoError(t, atomicfile.SyncDirectory(node.Disk, manager.directory.getStorePath(manager.listManifests()[0])))
	manager = openTestManager(t, node)
	disks := recorder.Record(node, func() { manager.repair() })
	// An odd step reaches both kinds of crash.
	for index := len(disks) - 1; index >= 0; index -= 5 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			recovered := storetest.OpenNode(t, "clinic", disks[index], func(options *store.Options) { options.Random = rand.Reader })
			manager := openTestManager(t, recovered)
			report := manager.repair()["work"]
			require.True(t, report.IsLossless())
			manager.merge("work")
			require.Equal(t, []string{"1|Ada|branch|A", "2|Ben|222|B"}, recovered.ListRows("patients"))
		})
	}
}

func TestRepairKeepsTheWorkUnderAnUndoneDrop(t *testing.T) {
	for _, statement := range []string{"DROP TABLE notes", "ALTER TABLE notes DROP COLUMN body"} {
		for _, hasLaterEdits := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/later edits %t", statement, hasLaterEdits), func(t *testing.T) {
				t.Parallel()
				node := storetest.NewNode(t, "clinic")
				node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, size INT)")
				for id := range 4 {
					ht.Insert(node, "notes", id, "base", 1)
				}
				manager := openTestManager(t, node)
				manager.create("work")
				manager.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "notes", 0, "body", "merged") })
				manager.merge("work")
				var drop causal.Dot
				manager.useBranch("work", func(branch *storetest.Node) {
					for id := range 3 {
						ht.Update(branch, "notes", id, "body", "first")
					}
					ht.Update(branch, "notes", 1, "body", "second")
					deleteRow(branch, "notes", 3)
					for id := 4; id < 7; id++ {
						ht.Insert(branch, "notes", id, "inserted", 2)
					}
					ht.Update(branch, "notes", 4, "body", "updated")
					drop = branch.ChangeSchema(statement)
				})
				manager.merge("work")
				manager.useBranch("work", func(branch *storetest.Node) {
					if ht.Revert(t, branch, drop); hasLaterEdits {
						ht.Update(branch, "notes", 2, "body", "later")
						ht.Update(branch, "notes", 5, "body", "later")
						deleteRow(branch, "notes", 6)
					}
				})
				expectedRows := manager.listRows("work", "notes")
				require.NoError(t, manager.Close())

				removeFiles(t, node.Disk, "branches", "MANIFEST")
				manager = openTestManager(t, node)
				report := manager.repair()["work"]
				require.True(t, report.IsLossless(), "%+v", report)
				require.Equal(t, expectedRows, manager.listRows("work", "notes"))
				manager.merge("work")
				require.Equal(t, expectedRows, node.ListRows("notes"))
				require.Empty(t, node.DescribeConflicts())
			})
		}
	}
}

func TestRepairOfARestoredBranchDoesNotRepeatItsCarriedWork(t *testing.T) {
	for _, isRefreshedBeforeBackup := range []bool{true, false} {
		t.Run(fmt.Sprint("isRefreshedBeforeBackup=", isRefreshedBeforeBackup), func(t *testing.T) {
			node := storetest.NewNode(t, "clinic")
			node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
			manager := openTestManager(t, node)
			manager.create("work")
			manager.useBranch("work", func(branch *storetest.Node) {
				ht.Insert(branch, "notes", 1, "carried")
				ht.Insert(branch, "notes", 2, "carried")
			})
			if isRefreshedBeforeBackup {
				manager.refresh("work")
			}
			require.NoError(t, manager.Backup(ctx, "backup"))
			openBackup := func() testManager {
				opened, err := OpenManager(node.Store, "backup")
				require.NoError(t, err)
				return testManager{opened, t}
			}
			restored := openBackup()
			if !isRefreshedBeforeBackup {
				restored.refresh("work")
			}
			manager.useBranch("work", func(branch *storetest.Node) { ht.Insert(branch, "notes", 3, "after the backup") })
			manager.merge("work")
			restored.useBranch("work", func(branch *storetest.Node) { ht.Insert(branch, "notes", 4, "after the restore") })
			require.NoError(t, restored.Close())
			removeFiles(t, node.Disk, "backup", "MANIFEST")
			restored = openBackup()
			defer restored.Close()
			require.Len(t, restored.repair()["work"].Rewritten, 1)

			deleteRow(node, "notes", 1)
			ht.Update(node, "notes", 2, "body", "later")
			restored.merge("work")
			require.Equal(t, []string{"2|later", "3|after the backup", "4|after the restore"}, node.ListRows("notes"))
			require.Empty(t, node.DescribeConflicts())
		})
	}
}
