package repair_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/damage/damagetest"
	"meshdb/internal/store"
	"meshdb/internal/store/storetest"
)

func TestFlippedBitPastTheDurableWatermarkIsReportedAndRepaired(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.laptop.GetDatabase().Disk.Tracker.Sync())
	f.insertNotes(2000, 1, "last")
	disk := f.laptop.CopyDisk()
	damagetest.DamageText(t, disk, "store", damagetest.FlipBit, "last-2000-")
	require.False(t, openAndCheckRows(t, disk, nil))
	_, err := repairDisk(t, disk, nil)
	require.NoError(t, err)
	storetest.RequireConverged(f.laptop, storetest.OpenNode(t, "repaired", disk))
}

func TestManifestIsRestoredAfterAPowerLossWithoutABackgroundSync(t *testing.T) {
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

func TestBackgroundSyncMakesALostLastSectorDetectable(t *testing.T) {
	laptop := storetest.NewNode(t, "laptop", func(options *store.Options) { options.DisableBackgroundWork = false })
	laptop.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body VARCHAR(200))")
	laptop.Write(func(writer *storetest.Writer) { writer.Insert("notes", 1, formatBody("last", 1)) })
	require.Eventually(t, func() bool {
		const path = "store/watermark"
		return string(damagetest.ReadFile(t, laptop.CopyDisk(), path)) == string(damagetest.ReadFile(t, laptop.Disk, path))
	}, time.Minute, time.Millisecond)
	disk := laptop.CopyDisk()
	damagetest.DamageText(t, disk, "store", damagetest.ZeroSector, "last-1-")
	require.False(t, openAndCheckRows(t, disk, nil))
}
