package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/atomicfile"
	"meshdb/internal/damage/damagetest"
	"meshdb/internal/store/storetest"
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

func TestLossOfTheLastAcknowledgedRecordIsReportedAfterAPowerLoss(t *testing.T) {
	for _, kind := range []damagetest.Kind{damagetest.ZeroSector, damagetest.Truncate} {
		t.Run(string(kind), func(t *testing.T) {
			f := newFixture(t)
			f.insertNotes(2000, 1, "last")
			disk := f.laptop.CopyDisk()
			damagetest.DamageText(t, disk, "store", kind, "last-2000-")
			require.False(t, openAndCheckRows(t, disk, nil))
			report, err := repairDisk(t, disk, f.server)
			require.NoError(t, err)
			require.True(t, isReportedMissing(report, f.writers["2000"][0]))
		})
	}
}
