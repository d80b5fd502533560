package store_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestMigrationSurvivesPowerLossAtEachSync(t *testing.T) {
	t.Parallel()
	t.Run("format 1", func(t *testing.T) { testMigrationUnderPowerLoss(t, 1, 7) })
	t.Run("format 2", func(t *testing.T) { testMigrationUnderPowerLoss(t, 2, 11) })
	t.Run("format 3", func(t *testing.T) { testMigrationUnderPowerLoss(t, 3, 13) })
}

func testMigrationUnderPowerLoss(t *testing.T, version, conflictCount int) {
	disk := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, encryptiontest.EncryptIfEnabled(disk), fmt.Sprintf("../../../test/compatibility/testdata/version%d/clinic/store", version), "store")
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
	configure := func(options *store.Options) {
		options.Logger, options.MaxBatchEntryCount = slog.New(slog.DiscardHandler), 8 // so that one table is ingested
	}
	var crashedDisks []*vfs.MemFS
	var isOpen atomic.Bool
	migrated := storetest.OpenNode(t, "clinic", disk, configure, func(options *store.Options) {
		options.FileSystem = storetest.WatchWrites(disk, func(operation errorfs.Op) {
			if !isOpen.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
				crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
		})
	})
	isOpen.Store(true)
	expected := migrated.GetDigest()
	require.Len(t, expected.Conflicts, conflictCount)
	require.Greater(t, len(crashedDisks), 10)
	for _, crashed := range crashedDisks {
		t.Run("", func(t *testing.T) {
			recovered := storetest.OpenNode(t, "clinic", crashed, configure)
			require.Equal(t, expected, recovered.GetDigest())
			require.EqualValues(t, version, recovered.GetInitialFormatVersion())
		})
	}
}

func TestOlderSemanticsVersionRebuildsDerivedData(t *testing.T) {
	t.Parallel()
	clinic, laptop := storetest.NewNode(t, "clinic"), storetest.NewNode(t, "laptop")
	// Each table refers to a secondary index of the other, so one child is rebuilt before its parent.
	clinic.ChangeSchema("CREATE TABLE wards (id INT PRIMARY KEY, code INT, lead_code INT, UNIQUE (code))")
	clinic.ChangeSchema("CREATE TABLE staff (id INT PRIMARY KEY, code INT, ward_code INT, UNIQUE (code), FOREIGN KEY (ward_code) REFERENCES wards (code))")
	clinic.ChangeSchema("ALTER TABLE wards ADD FOREIGN KEY (lead_code) REFERENCES staff (code)")
	storetest.Sync(clinic, laptop)
	clinic.Write(func(writer *storetest.Writer) { writer.Insert("wards", 1, 10, nil) })
	clinic.Write(func(writer *storetest.Writer) { writer.Insert("staff", 1, 20, 10) })
	clinic.Write(func(writer *storetest.Writer) { writer.Insert("wards", 2, 11, 20) })
	laptop.Write(func(writer *storetest.Writer) { writer.Insert("staff", 2, 20, nil) })
	storetest.Sync(clinic, laptop)
	require.Len(t, laptop.GetDigest().Conflicts, 2)
	_, err := clinic.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)

	view, database := clinic.AcquireView(), clinic.GetDatabase()
	for index := range derive.GetIndexSpaces(view.GetCatalog()) {
		require.NoError(t, database.Set(index.GetKey([]byte("entry of an older evaluator")), nil, pebble.NoSync))
	}
	view.Release()
	require.NoError(t, database.Set(kv.SemanticsKey, []byte{1}, pebble.Sync))
	clinic.Restart()
	storetest.RequireConverged(clinic, laptop)
}
