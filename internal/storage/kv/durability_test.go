package kv_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store/storetest"
)

func openDatabase(t *testing.T, fileSystem vfs.FS) *kv.DB {
	database, err := kv.Open(kv.Options{Directory: "store", FileSystem: encryptiontest.EncryptIfEnabled(fileSystem), Logger: slog.New(slog.DiscardHandler), CacheBytes: 1 << 20}, nil)
	require.NoError(t, err)
	require.NoError(t, database.RecoverStaging())
	return database
}

var stepSpace, stepCountKey = kv.GetRowSpace(1), kv.LocalSpace.GetKey([]byte("step count"))

// getStepValue returns values that fit a sector, the watermark, or neither.
func getStepValue(step uint64) []byte {
	return bytes.Repeat([]byte{byte(1 + step)}, []int{20, 9000, 20000, 50000}[step%4])
}

// writeStep atomically adds a row and counts it, by a batch or by either kind of ingestion.
func writeStep(t *testing.T, database *kv.DB, step uint64, beforeCommit func()) {
	batch, row := database.NewBatch(), new(kv.Run)
	defer batch.Close()
	row.Add(kv.EncodeNumbers(step), getStepValue(step))
	require.NoError(t, batch.Set(stepCountKey, kv.EncodeNumbers(step+1), nil))
	writes := kv.Layer{stepSpace: {row}}
	if step%5 > 0 {
		require.NoError(t, writes.WriteTo(batch))
		require.NoError(t, batch.Commit(pebble.NoSync))
		return
	}
	tables := &kv.Ingestion{Database: database}
	require.NoError(t, tables.WriteLayer(concurrent.Pool{Context: t.Context(), Size: 1}, writes))
	if step%10 == 0 {
		require.NoError(t, tables.AvoidSyncs())
	}
	beforeCommit()
	require.NoError(t, tables.Commit(batch))
}

// countSteps requires that the database has whole steps without a gap.
func countSteps(t *testing.T, database *kv.DB) (stepCount uint64) {
	require.NoError(t, kv.State{Snapshot: database}.ScanPrefix(stepSpace, nil, func(key, value []byte) error {
		require.Equal(t, stepCount, binary.BigEndian.Uint64(key))
		require.True(t, bytes.Equal(getStepValue(stepCount), value))
		stepCount++
		return nil
	}))
	stored, err := kv.GetValue(database, stepCountKey)
	require.NoError(t, err)
	if stored != nil || stepCount > 0 {
		require.Equal(t, kv.EncodeNumbers(stepCount), stored)
	}
	return stepCount
}

type crashImage struct {
	disk              *vfs.MemFS
	acknowledgedCount uint64
}

// recordCrashes returns what a power loss or a killed process leaves before each sync of action.
func recordCrashes(disk *vfs.MemFS, acknowledgedCount *atomic.Uint64, action func(vfs.FS)) (images []crashImage) {
	random := rand.New(rand.NewPCG(1, acknowledgedCount.Load()))
	action(storetest.WatchWrites(disk, func(operation errorfs.Op) {
		if count := acknowledgedCount.Load(); operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			images = append(images, crashImage{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * random.IntN(5), RNG: random}), count})
		}
	}))
	return images
}

func recordStepCrashes(t *testing.T) []crashImage {
	var acknowledgedCount atomic.Uint64
	return recordCrashes(vfs.NewCrashableMem(), &acknowledgedCount, func(fileSystem vfs.FS) {
		database := openDatabase(t, fileSystem)
		for step := range uint64(40) {
			writeStep(t, database, step, func() {})
			if step%7 == 3 { // a commit that has not started its round yet
				require.NoError(t, database.LogData(nil, pebble.Sync))
			} else if step%7 != 5 {
				database.SyncLog()
				acknowledgedCount.Store(step + 1)
			}
		}
		require.NoError(t, database.Close())
	})
}

func (c crashImage) requireRecovery(t *testing.T, fileSystem vfs.FS) {
	database := openDatabase(t, fileSystem)
	require.Empty(t, database.Damage.ListFindings())
	require.GreaterOrEqual(t, countSteps(t, database), c.acknowledgedCount)
	require.NoError(t, database.Close())
}

func TestPowerLossAtEachSyncKeepsAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	for index, image := range recordStepCrashes(t) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			var acknowledgedCount atomic.Uint64
			acknowledgedCount.Store(image.acknowledgedCount)
			duringRecovery := recordCrashes(image.disk, &acknowledgedCount, func(fileSystem vfs.FS) { image.requireRecovery(t, fileSystem) })
			second := duringRecovery[index%len(duringRecovery)]
			second.requireRecovery(t, second.disk)
		})
	}
}

func TestLogDamageAfterPowerLossIsRepairedOrReported(t *testing.T) {
	t.Parallel()
	repairedCount, reportedCount := 0, 0
	for index, image := range recordStepCrashes(t) {
		for _, path := range slices.DeleteFunc(damagetest.ListFiles(t, image.disk, ""), func(path string) bool { return !damage.IsLog(path) }) {
			offset := bytes.LastIndex(damagetest.ReadFile(t, image.disk, path), getStepValue(image.acknowledgedCount - 1)[:20])
			if offset < 0 || image.acknowledgedCount == 0 {
				continue
			}
			disk := damagetest.CloneDisk(image.disk)
			damagetest.DamageAt(t, disk, path, []damagetest.Kind{damagetest.ZeroSector, damagetest.Truncate, damagetest.Delete}[index%3], offset)
			database, err := kv.Open(kv.Options{Directory: "store", FileSystem: encryptiontest.EncryptIfEnabled(disk), Logger: slog.New(slog.DiscardHandler), CacheBytes: 1 << 20}, nil)
			if err != nil {
				require.ErrorIs(t, err, damage.ErrDamaged)
				continue
			}
			if len(database.Damage.ListFindings()) > 0 {
				reportedCount++
			} else {
				require.NoError(t, database.RecoverStaging())
				require.GreaterOrEqual(t, countSteps(t, database), image.acknowledgedCount, "image %d, path %s", index, path)
				repairedCount++
			}
			require.NoError(t, database.Close())
		}
	}
	require.Positive(t, repairedCount)
	require.Positive(t, reportedCount)
}

func TestWritesAndIngestionsDoNotWaitForAnyFsync(t *testing.T) {
	var isBlocking atomic.Bool
	resumed := make(chan struct{})
	database := openDatabase(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isBlocking.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			<-resumed
		}
		return nil
	})))
	for step := range uint64(5) {
		writeStep(t, database, step, func() { isBlocking.Store(true) })
		_, err := database.AsyncFlush()
		require.NoError(t, err)
	}
	require.EqualValues(t, 5, countSteps(t, database))
	close(resumed)
	require.NoError(t, database.Close())
}
