package repair_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store/storetest"
)

func TestFlippedBitPastTheDurableWatermarkIsReportedAndRepaired(t *testing.T) {
	f := newFixture(t)
	watermark := damagetest.ReadFile(t, f.laptop.Disk, "store/watermark")
	f.insertNotes(2000, 1, "last")
	disk := f.laptop.CopyDisk()
	require.NoError(t, atomicfile.Replace(disk, "store/watermark", watermark)) // as if the power failed before its fsync
	damagetest.DamageText(t, disk, "store", damagetest.FlipBit, "last-2000-")
	require.False(t, openAndCheckRows(t, disk, nil))
	_, err := repairDisk(t, disk, nil)
	require.NoError(t, err)
	storetest.RequireConverged(f.laptop, storetest.OpenNode(t, "repaired", disk))
}

func TestManifestIsRestoredAfterAPowerLoss(t *testing.T) {
	f := newFixture(t)
	f.insertNotes(2000, 400, "ingested")
	disk := f.laptop.CopyDisk()
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if strings.HasPrefix(path, "store/MANIFEST") {
			damagetest.DamageAt(t, disk, path, damagetest.Truncate, len(damagetest.ReadFile(t, disk, path))-1)
		}
	}
	storetest.RequireConverged(f.laptop, storetest.OpenNode(t, "restarted", disk))
}

func TestLossOfTheLastAcknowledgedRecordIsRepairedOrReportedAfterAPowerLoss(t *testing.T) {
	for _, kind := range []damagetest.Kind{damagetest.ZeroSector, damagetest.Truncate} {
		t.Run(string(kind), func(t *testing.T) {
			f := newFixture(t)
			require.NoError(t, f.laptop.SetLocal("sector", make([]byte, 512), false)) // no earlier write shares the damaged sector
			f.insertNotes(2000, 1, "last")
			disk := f.laptop.CopyDisk()
			damageLog(t, disk, kind, "last-2000-")
			require.True(t, openAndCheckRows(t, disk, f.laptop.ListRows("notes")))

			// The watermark holds no copy of a larger write.
			require.NoError(t, f.laptop.SetLocal("large", make([]byte, 1<<20), false))
			f.insertNotes(2001, 1, "last")
			disk = f.laptop.CopyDisk()
			damagetest.DamageText(t, disk, "store", kind, "last-2001-")
			require.False(t, openAndCheckRows(t, disk, nil))
			report, err := repairDisk(t, disk, f.server)
			require.NoError(t, err)
			require.True(t, isReportedMissing(report, f.writers["2001"][0]))
		})
	}
}

func TestRepairSurvivesPowerLossAtEachSync(t *testing.T) {
	f := newFixture(t)
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damageLog(t, disk, damagetest.ZeroSector, "logged-update-11-")
	disk = damagetest.CloneDisk(disk)
	var mutex sync.Mutex
	var crashedDisks []*vfs.MemFS
	watched := storetest.WatchWrites(disk, func(operation errorfs.Op) {
		if operation.Kind == errorfs.OpFileSync {
			mutex.Lock()
			defer mutex.Unlock()
			crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
	})
	_, err := repairStore(t, repair.Options{Store: getStoreOptions(watched), KeptDirectory: "kept/store"})
	require.NoError(t, err)
	crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
	expectedRows := storetest.OpenNode(t, "laptop", disk).ListRows("notes")
	require.Greater(t, len(crashedDisks), 10)
	for index, crashed := range crashedDisks {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			report, err := repairDisk(t, crashed, nil)
			require.NoError(t, err)
			if len(report.Problems) == 0 {
				require.NotEmpty(t, damagetest.ListFiles(t, crashed, "kept/store"))
			}
			require.Equal(t, expectedRows, storetest.OpenNode(t, "laptop", crashed).ListRows("notes"))
		})
	}
}
