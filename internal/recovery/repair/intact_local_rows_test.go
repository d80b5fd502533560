package repair_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/migration"
	"meshdb/internal/storage/store/storetest"
)

func listTablePaths(t *testing.T, disk *vfs.MemFS) []string {
	return slices.DeleteFunc(damagetest.ListFiles(t, disk, "store"), func(path string) bool { return !damage.IsTable(path) })
}

func openDatabase(t *testing.T, disk *vfs.MemFS) *kv.DB {
	options := getStoreOptions(disk)
	database, err := kv.Open(kv.Options{Directory: options.Directory, FileSystem: options.FileSystem, Logger: options.Logger, CacheBytes: options.CacheBytes}, nil)
	require.NoError(t, err)
	return database
}

func TestRepairRefusesOnlyForATableThatCanBeNewerThanALocalRow(t *testing.T) {
	t.Parallel()
	for _, kind := range []damagetest.Kind{damagetest.ZeroSector, damagetest.Delete} {
		for _, isRowNewer := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isRowNewer=%v", kind, isRowNewer), func(t *testing.T) {
				node, server := newNodeWithLocalTable(t), storetest.NewNode(t, "server")
				server.Pull(node)
				node.Write(func(writer *storetest.Writer) { writer.Insert("jobs", 1, "first") })
				node.Restart()
				earlierPaths := listTablePaths(t, node.Disk)
				node.Write(func(writer *storetest.Writer) { writer.Update("jobs", 1, "state", "second") })
				node.Restart()
				paths := slices.DeleteFunc(listTablePaths(t, node.Disk), func(path string) bool { return slices.Contains(earlierPaths, path) })
				require.NotEmpty(t, paths)
				if isRowNewer {
					node.Write(func(writer *storetest.Writer) { writer.Update("jobs", 1, "state", "third") })
				}
				disk := damagetest.CloneDisk(node.Disk)
				for _, path := range paths {
					size := len(damagetest.ReadFile(t, disk, path))
					if damagetest.DamageAt(t, disk, path, kind, 0); kind == damagetest.ZeroSector {
						damagetest.DamageAt(t, disk, path, kind, size-1)
					}
				}
				report, err := repairDisk(t, disk, server)
				require.NoError(t, err)
				if require.Equal(t, isRowNewer, len(report.PartialResults) == 0, report.PartialResults); isRowNewer {
					require.Equal(t, node.ListRows("jobs"), storetest.OpenNode(t, "repaired", disk).ListRows("jobs"))
				}
			})
		}
	}
}

func TestRepairAfterAnUpgradeRefusesOnlyForADestroyedLocalWrite(t *testing.T) {
	t.Parallel()
	for table, expected := range map[string]string{"visits": "", "jobs": "1 row of the node-local table main.jobs"} {
		node := newNodeWithLocalTable(t)
		node.Write(func(writer *storetest.Writer) { writer.Insert("jobs", 1, "old") })
		disk := damagetest.CloneDisk(node.Disk)
		database, format := openDatabase(t, disk), migration.NewFormat()
		format.Version, format.InitialVersion = 4, 4
		batch := database.NewBatch()
		require.NoError(t, errors.Join(format.WriteTo(batch), batch.Delete(kv.LocalWriteCountKey, nil), batch.Commit(pebble.Sync), database.Close()))

		node.Restore(disk)
		node.Write(func(writer *storetest.Writer) { writer.Insert(table, 2, formatPadded("DESTROYED")) })
		node.Write(func(writer *storetest.Writer) { writer.Insert("visits", 3, "last") })
		disk = damagetest.CloneDisk(node.Disk)
		damageLog(t, disk, damagetest.ZeroSector, "DESTROYED")
		requirePartialResult(t, disk, expected)
	}
}
