package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestHealthyStoreIsNotReplaced(t *testing.T) {
	disk := newFixture(t).getStoppedDisk()
	paths := damagetest.ListFiles(t, disk, "")
	report, err := repairDisk(t, disk, nil)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.Equal(t, paths, damagetest.ListFiles(t, disk, ""))
}

func TestCommitsKeepTheirIDsWithoutAnyManifest(t *testing.T) {
	f := newFixture(t)
	disk := f.getStoppedDisk()
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if strings.Contains(path, "MANIFEST") {
			require.NoError(t, disk.Remove(path))
		}
	}
	paths := damagetest.ListFiles(t, disk, "")
	_, err := store.Open(getStoreOptions(disk))
	require.ErrorIs(t, err, damage.ErrDamaged)
	_, err = repairDisk(t, disk, nil)
	require.ErrorIs(t, err, repair.ErrNeedsPeer)
	require.Equal(t, paths, damagetest.ListFiles(t, disk, ""))

	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.Empty(t, report.Rewritten)
	repaired := storetest.OpenNode(t, "repaired", disk)
	storetest.RequireConverged(f.laptop, repaired)
	require.ElementsMatch(t, f.laptop.ListUnconfirmed(), repaired.ListUnconfirmed())
	require.EqualValues(t, causal.CountCommits(f.laptop.ListUnconfirmed()), report.RestoredCommitCount)
}

func TestRewrittenCommitsKeepSchemaChangesAndConflictWithConcurrentEdits(t *testing.T) {
	f := newFixture(t)
	f.laptop.ChangeSchema("CREATE TABLE visits (id INT PRIMARY KEY, reason INT)")
	f.laptop.Write(func(writer *storetest.Writer) { writer.Insert("visits", 1, 2) })
	f.laptop.ChangeSchema("ALTER TABLE visits DROP COLUMN reason")
	f.server.Write(func(writer *storetest.Writer) { writer.Update("notes", 14, "body", "concurrent") })
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damagetest.DamageText(t, disk, "store", damagetest.ZeroSector, "logged-update-11-")

	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.Len(t, report.Lost, 1)
	require.True(t, isReportedMissing(report, f.writers["11"][0]))
	repaired := storetest.OpenNode(t, "repaired", disk)
	storetest.Sync(f.server, repaired)
	require.Equal(t, []string{"1"}, f.server.ListRows("visits"))
	require.Contains(t, f.server.ListRows("notes"), "114|"+formatBody("logged-update", 114))
	require.Len(t, f.server.DescribeConflicts(), 1)
}

func TestEditOfAMissingRowIsNotAppliedToThePreviousRowOfItsKey(t *testing.T) {
	f := newFixture(t)
	f.server.Pull(f.laptop)
	f.server.Write(func(writer *storetest.Writer) {
		writer.Remove("notes", 114)
		writer.Insert("notes", 114, "replacement")
		writer.Insert("notes", 8000, "only in the merge")
	})
	f.laptop.Pull(f.server)
	f.insertNotes(9000, 5, "spacing") // keeps the edit out of the damaged sector
	edit := f.laptop.Write(func(writer *storetest.Writer) { writer.Update("notes", 114, "body", "edit of the replacement") })
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damagetest.DamageText(t, disk, "store", damagetest.ZeroSector, "only in the merge")

	report, err := repairStore(t, repair.Options{Store: getStoreOptions(disk), KeptDirectory: "damaged/store", IsOffline: true})
	require.NoError(t, err)
	require.NotContains(t, storetest.OpenNode(t, "repaired", disk).ListRows("notes"), "114|edit of the replacement")
	require.True(t, isReportedMissing(report, edit))
}

func TestSyncBeforeTheRepairDoesNotConfirmRolledBackCommits(t *testing.T) {
	f := newFixture(t)
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damagetest.DamageText(t, disk, "store", damagetest.ZeroSector, "logged-update-11-")
	rolledBack, err := store.Open(getStoreOptions(disk))
	require.NoError(t, err)
	f.server.Pull(storetest.WrapStore(t, rolledBack))
	require.NoError(t, rolledBack.Confirm(f.server.GetGraph().SelectAll().ToCoverage()))
	require.NoError(t, rolledBack.Close())

	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.Empty(t, report.HeldElsewhere)
	require.Len(t, report.Lost, 1)
	require.Contains(t, storetest.OpenNode(t, "repaired", disk).ListRows("notes"), "114|"+formatBody("logged-update", 114))
}

// Without the watermark, as in format 1, later records show that the damaged one had been synced.
func TestLogDamageIsFoundWithoutTheWatermark(t *testing.T) {
	disk := damagetest.CloneDisk(newFixture(t).laptop.Disk)
	require.NoError(t, disk.Remove("store/watermark"))
	damagetest.DamageText(t, disk, "store", damagetest.ZeroSector, "logged-update-11-")
	require.False(t, openAndCheckRows(t, disk, nil))
}

func TestCommitHashConfirmsACorrectionWithoutTheWatermark(t *testing.T) {
	f := newFixture(t)
	disk := damagetest.CloneDisk(f.laptop.Disk)
	require.NoError(t, disk.Remove("store/watermark"))
	damagetest.DamageText(t, disk, "store", damagetest.FlipBit, "logged-update-114-")
	require.False(t, openAndCheckRows(t, disk, nil))
	report, err := repairDisk(t, disk, nil)
	require.NoError(t, err)
	require.Equal(t, 1, report.RestoredCommitCount)
	storetest.RequireConverged(f.laptop, storetest.OpenNode(t, "repaired", disk))
}

// The start after the deletion creates an empty store, whose watermark says nothing of the deleted one.
func TestRepairOfADeletedStoreAdmitsUnknownLosses(t *testing.T) {
	f := newFixture(t)
	disk := f.getStoppedDisk()
	require.NoError(t, disk.RemoveAll("store"))
	opened, err := store.Open(getStoreOptions(disk))
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.True(t, report.MayOmitLostCommits)
}
