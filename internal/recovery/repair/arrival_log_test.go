package repair_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// TestDamageToTheArrivalLogIsReportedAndLosesNothing zeroes a sector of each block with arrival records, also of the last, which a start reads.
func TestDamageToTheArrivalLogIsReportedAndLosesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for id := range 1500 {
		f.laptop.Write(func(writer *storetest.Writer) { writer.Insert("notes", 2000+id, fmt.Sprint(id)) })
	}
	expectedRows, image := f.laptop.ListRows("notes"), f.getStoppedDisk()
	first, last := kv.Space{Kind: kv.KindArrivalLog}.GetBounds()
	isTested, outcomeCounts := map[string]bool{}, map[bool]int{}
	for _, path := range damagetest.ListFiles(t, image, "store") {
		for offset, size := 0, len(damagetest.ReadFile(t, image, path)); strings.HasSuffix(path, ".sst") && offset < size; offset += 4096 {
			disk := damagetest.CloneDisk(image)
			damagetest.DamageAt(t, disk, path, damagetest.ZeroSector, offset)
			keys, err := damage.Directory{FileSystem: getStoreOptions(disk).FileSystem, Path: "store"}.FindUnreadableKeys(t.Context(), nil)
			require.NoError(t, err)
			if name := fmt.Sprint(path, keys); !keys.Overlaps(first, last) || keys[0].Last == nil || keys[0].Last[0] > kv.LogSpace.Kind || isTested[name] {
				continue
			} else {
				isTested[name] = true
			}
			opened, err := store.Open(getStoreOptions(disk))
			if outcomeCounts[err == nil]++; err == nil {
				requireUnreadableArrivals(t, opened, expectedRows)
			} else {
				require.ErrorIs(t, err, damage.ErrDamaged)
			}
			server := storetest.OpenNode(t, "server", f.server.CopyDisk())
			report, err := repairDisk(t, disk, server)
			require.NoError(t, err)
			require.Empty(t, report.Lost)
			require.Empty(t, report.PartialResults)
			server.CatchUp(storetest.OpenNode(t, "laptop", disk))
			require.Equal(t, expectedRows, server.ListRows("notes"), "path=%s offset=%d", path, offset)
		}
	}
	require.Len(t, outcomeCounts, 2, "both a start and a refused start must occur")
}

// requireUnreadableArrivals closes opened. The past must fail, and the rows must not.
func requireUnreadableArrivals(t *testing.T, opened *store.Store, expectedRows []string) {
	require.Equal(t, expectedRows, storetest.WrapStore(t, opened).ListRows("notes"))
	view := opened.AcquireView()
	_, err := view.NewArrivalReader().ListRecords(0, view.GetOrdinal())
	view.Release()
	require.True(t, kv.IsDamage(err), "error=%v", err)
	require.NotEmpty(t, opened.GetDamage().ListFindings())
	require.NoError(t, opened.Close())
}
