package repair_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
	"meshdb/internal/history/historytest"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

func generateImage(byteCount int) []byte {
	image := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image)
	return image
}

// damageContent zeroes a sector at each occurrence of content in the files of a store, and removes the manifests unless canOpen is true.
func damageContent(t *testing.T, disk *vfs.MemFS, content []byte, canOpen bool) {
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		for bytes.Contains(damagetest.ReadFile(t, disk, path), content) {
			damagetest.DamageAt(t, disk, path, damagetest.ZeroSector, bytes.Index(damagetest.ReadFile(t, disk, path), content))
		}
		if !canOpen && strings.Contains(path, "MANIFEST") {
			require.NoError(t, disk.Remove(path))
		}
	}
}

func TestRepairFillsHistoryThatIsPendingOnThePeer(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ hasRowHistory, canOpen bool }{"log": {true, true}, "row history": {false, true}, "no manifest": {false, false}} {
		t.Run(name, func(t *testing.T) {
			deferEveryLog := func(options *store.Options) { options.MinDeferredWeight = 1 }
			laptop, server := storetest.NewNode(t, "laptop", deferEveryLog), storetest.NewNode(t, "server", deferEveryLog)
			laptop.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, dose TEXT); CREATE TABLE scans (id INT PRIMARY KEY, image BLOB)")
			image := generateImage(40_000)
			historytest.Insert(laptop, "scans", 0, image[:20_000]) // it ends the block of the preceding keys
			historytest.Insert(laptop, "scans", 1, image)
			historytest.Insert(laptop, "doses", 1, "first")
			require.NoError(t, laptop.Confirm(laptop.GetCoverage()))
			laptop.CollectAll()
			update := historytest.Update(laptop, "doses", 1, "dose", "second")
			deletion := laptop.Write(func(writer *storetest.Writer) { writer.Remove("doses", 1) })
			joinRows := func(receiver, sender *storetest.Node) error {
				chunks := sender.ExportRequested(snapshot.Request{Base: receiver.GetCoverage(), CanBackfill: true, WaitsForHistory: testCase.hasRowHistory})
				_, err := receiver.ApplySnapshot(t.Context(), receiver.StageSnapshot(chunks))
				return err
			}
			require.NoError(t, joinRows(server, laptop))
			require.NotEmpty(t, server.GetGaps())
			disk := laptop.Disk
			laptop.Restore(damagetest.CloneDisk(disk))
			damageContent(t, disk, image[20_000:20_016], testCase.canOpen)
			_, err := repairStore(t, repair.Options{
				Store: getStoreOptions(disk), KeptDirectory: "damaged/store",
				Sync: func(target *store.Store) error { return joinRows(storetest.WrapStore(t, target), server) },
			})
			require.NoError(t, err)
			repaired := storetest.OpenNode(t, "repaired", disk)
			require.Empty(t, repaired.GetGaps())
			require.ElementsMatch(t, listHistoryValues(t, laptop, 1), listHistoryValues(t, repaired, 1))
			historytest.Revert(t, repaired, deletion, update)
			require.Equal(t, []string{"1|first"}, repaired.ListRows("doses"))
		})
	}
}

func TestRewrittenCommitKeepsTheValuesThatThePeerHasCollected(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		dose       string
		isDeletion bool
	}{"deletion": {"base", true}, "update": {"base", false}, "large value": {strings.Repeat("large", 8000), true}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.server.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, dose TEXT)")
			historytest.Insert(f.server, "doses", 1, testCase.dose)
			historytest.Insert(f.server, "doses", 2, testCase.dose)
			f.laptop.Pull(f.server)
			f.insertNotes(2000, 10, "spacing")
			historytest.Insert(f.laptop, "doses", 3, strings.Repeat("x", 600)+"damaged_record"+strings.Repeat("x", 600))
			f.insertNotes(2010, 10, "spacing")
			mistake := f.laptop.Write(func(writer *storetest.Writer) {
				for id := 1; id <= 2; id++ {
					if testCase.isDeletion {
						writer.Remove("doses", id)
					} else {
						writer.Update("doses", id, "dose", "mistake")
					}
				}
			})
			view, correction := f.laptop.AcquireView(), f.server.BeginWriter()
			correction.Update("doses", 1, "dose", "corrected")
			_, err := correction.Commit(t.Context(), store.CommitOptions{Clock: view.GetClock() + 1}) // it outranks the mistake
			view.Release()
			require.NoError(t, err)
			require.NoError(t, f.server.Confirm(f.server.GetCoverage()))
			f.server.CollectAll()
			disk := damagetest.CloneDisk(f.laptop.Disk)
			damageLog(t, disk, damagetest.ZeroSector, "damaged_record")
			report, err := repairDisk(t, disk, f.server)
			require.NoError(t, err)
			rewritten := report.Rewritten[len(report.Rewritten)-1]
			require.Equal(t, mistake, rewritten.Original)
			repaired := storetest.OpenNode(t, "repaired", disk)
			historytest.Revert(t, repaired, rewritten.Commit)
			require.Equal(t, []string{"1|corrected", "2|" + testCase.dose}, repaired.ListRows("doses"))
			require.Equal(t, []string{"update doses 1"}, repaired.DescribeConflicts())
		})
	}
}

func TestRestoreIsRefusedWithoutTheHistoryOfAnUnreadableChild(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		action, keyType    string
		canOpen, isExpired bool
	}{
		"cascade": {"CASCADE", "INT", true, false}, "set null": {"SET NULL", "DECIMAL(1)", true, false}, "marked null": {"SET NULL", "INT", true, false},
		"no manifest": {"CASCADE", "INT", false, false}, "after collection": {"CASCADE", "INT", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			server, laptop, late := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop"), storetest.NewNode(t, "late")
			server.ChangeSchema(`CREATE TABLE patients (id ` + testCase.keyType + ` PRIMARY KEY, dose INT, name TEXT);
				CREATE TABLE scans (id INT PRIMARY KEY, patient ` + testCase.keyType + `, image BLOB, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE ` + testCase.action + ")")
			image := generateImage(30_000)
			historytest.Insert(server, "patients", 1, 10, "Ada")
			historytest.Insert(server, "scans", 1, 1, image[:6000])
			paddingIDs := []int{-1, 0, 2, 3} // their rows separate the scan's block from those of other tables
			for _, id := range paddingIDs {
				historytest.Insert(server, "scans", id, nil, image[6000:18_000])
			}
			storetest.Sync(server, laptop, late)
			laptop.CollectAll()
			historytest.Update(late, "patients", 1, "dose", 20)
			server.Write(func(writer *storetest.Writer) {
				if writer.Remove("patients", 1); testCase.action == "CASCADE" {
					writer.Remove("scans", 1)
				} else {
					writer.Update("scans", 1, "patient", nil)
				}
			})
			for _, id := range paddingIDs {
				historytest.Update(server, "scans", id, "image", image[18_000:])
			}
			storetest.Sync(server, laptop)
			require.NoError(t, server.Confirm(server.GetCoverage()))
			server.CollectAll()
			disk := laptop.Disk
			laptop.Restore(damagetest.CloneDisk(disk))
			damageContent(t, disk, image[3000:3016], testCase.canOpen)
			report, err := repairDisk(t, disk, server)
			require.NoError(t, err)
			require.NotEmpty(t, report.Problems)
			repaired := storetest.OpenNode(t, "repaired", disk)
			repaired.Pull(late)
			if testCase.isExpired {
				require.NoError(t, repaired.Confirm(repaired.GetCoverage()))
				repaired.CollectAll()
			}
			joined := storetest.NewNode(t, "joined")
			joined.PullSnapshot(repaired)
			for _, node := range []*storetest.Node{repaired, joined} {
				_, err = conflict.Resolve(t.Context(), node.Store, historytest.ListConflicts(t, node)[0].ID, conflict.Request{Action: conflict.ActionRestore})
				if testCase.action == "SET NULL" { // the NULL names its parent, so the restore needs no history
					require.NoError(t, err)
					require.Equal(t, []string{"1|20|Ada"}, node.ListRows("patients"))
					require.True(t, strings.HasPrefix(node.ListRows("scans")[2], "1|1|"))
					continue
				}
				require.ErrorContains(t, err, "can also have changed rows of table scans")
				require.Empty(t, node.ListRows("patients"))
			}
		})
	}
}
