package store_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/encryption"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// crashImages records what a power loss before each write to a disk would leave.
type crashImages struct {
	mutex       sync.Mutex
	isRecording bool
	disks       []*vfs.MemFS
}

func (c *crashImages) configure(options *store.Options) {
	disk, random := options.FileSystem.(*vfs.MemFS), rand.New(rand.NewPCG(1, 1))
	options.FileSystem = storetest.WatchWrites(disk, func(errorfs.Op) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.isRecording {
			// A power loss keeps some or none of the unsynced data, and a killed process all of it.
			c.disks = append(c.disks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
	})
}

func (c *crashImages) record(action func()) []*vfs.MemFS {
	setRecording := func(isRecording bool) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isRecording = isRecording
	}
	setRecording(true)
	action()
	setRecording(false)
	return c.disks
}

func TestCrashAtAnyStepOfStateSyncShowsAllOrNothing(t *testing.T) {
	for _, isFirstCopy := range []bool{true, false} {
		t.Run(fmt.Sprint("first copy ", isFirstCopy), func(t *testing.T) {
			t.Parallel()
			var images crashImages
			clinic, laptop := newWard(t, "clinic", 12, useSmallSteps), storetest.NewNode(t, "laptop", images.configure)
			if !isFirstCopy {
				laptop.Pull(clinic)
				laptop.Write(func(w *storetest.Writer) { w.Update("patients", 0, "name", "unsent") })
			}
			deletePatients(clinic, 0, 6)
			clinic.ChangeSchema("CREATE INDEX by_name ON patients (name)")
			confirmAll(t, clinic)
			clinic.CollectAll()
			clinic.Write(func(w *storetest.Writer) { w.Update("patients", 7, "name", "retained") })
			chunks, before := clinic.ExportSnapshot(laptop.GetCoverage()), laptop.GetDigest()
			disks := images.record(func() { require.NoError(t, joinChunks(laptop, chunks)) })
			after, joinedCount := laptop.GetDigest(), 0

			for index, disk := range append(disks, laptop.CopyDisk()) {
				t.Run(fmt.Sprint(index), func(t *testing.T) {
					recovered := storetest.OpenNode(t, "laptop", disk)
					if digest := recovered.GetDigest(); index == len(disks) || digest.CommitSet != before.CommitSet {
						require.Equal(t, after, digest)
						joinedCount++
					} else {
						require.Equal(t, before, digest)
					}
					require.NoError(t, joinChunks(recovered, chunks))
					recovered.CollectAll()
					require.Equal(t, after, recovered.GetDigest())
				})
			}
			require.Greater(t, joinedCount, 1)
			require.Less(t, joinedCount, len(disks))
		})
	}
}

func TestCrashAtAnyStepOfCollectionChangesNothingShown(t *testing.T) {
	t.Parallel()
	var images crashImages
	clinic := newWard(t, "clinic", 8, images.configure, func(options *store.Options) { options.MaxBatchEntryCount = 1 })
	deletePatients(clinic, 0, 4)
	confirmAll(t, clinic)
	unconfirmed := deletePatients(clinic, 4, 5)
	expected := clinic.GetDigest()
	for index, disk := range images.record(func() { clinic.CollectAll() }) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			recovered := storetest.OpenNode(t, "clinic", disk)
			require.Equal(t, expected, recovered.GetDigest())
			recovered.CollectAll()
			require.Equal(t, expected, recovered.GetDigest())
			require.EqualValues(t, 3, recovered.GetTotalCounts().Tombstones)
			require.NoError(t, getCommitError(recovered, unconfirmed))
		})
	}
}

// smallDisk is a file system of limited size, part of which another program can use.
type smallDisk struct {
	vfs.FS
	foreignBytes atomic.Int64
	// failedLogWriteCount counts the writes to Pebble's log that found no room. If isLogFull is set, all do.
	failedLogWriteCount atomic.Int64
	isLogFull           atomic.Bool
}

const smallDiskBytes = 24 << 20

func (d *smallDisk) configure(options *store.Options) {
	d.FS, options.FileSystem, options.Logger = options.FileSystem, d, slog.New(slog.DiscardHandler)
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usedBytes := d.foreignBytes.Load()
	for _, directory := range []string{"store", "store/staging", "store/snapshots"} {
		names, _ := d.List(directory)
		for _, name := range names {
			if info, err := d.Stat(d.PathJoin(directory, name)); err == nil {
				usedBytes += info.Size()
			}
		}
	}
	return vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: uint64(max(0, smallDiskBytes-usedBytes))}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return &smallDiskFile{file, d, strings.HasSuffix(name, ".log"), category}, err
}

func (d *smallDisk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(oldName, newName, category)
	return &smallDiskFile{file, d, true, category}, err
}

type smallDiskFile struct {
	vfs.File
	disk     *smallDisk
	isLog    bool
	category vfs.DiskWriteCategory
}

func (f *smallDiskFile) Write(data []byte) (int, error) { return f.writeIfItFits(data, f.File.Write) }

// WriteAt is what each Write to an encrypted file becomes. Only the stream layout has such writes.
func (f *smallDiskFile) WriteAt(data []byte, offset int64) (int, error) {
	if !encryptiontest.IsEnabled() || f.category == encryption.RewritableCategory {
		return f.File.WriteAt(data, offset)
	}
	return f.writeIfItFits(data, func(data []byte) (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *smallDiskFile) writeIfItFits(data []byte, write func([]byte) (int, error)) (int, error) {
	if usage, _ := f.disk.GetDiskUsage(""); usage.AvailBytes >= uint64(len(data)) && (!f.isLog || !f.disk.isLogFull.Load()) {
		return write(data)
	}
	if f.isLog {
		f.disk.failedLogWriteCount.Add(1)
	}
	count, _ := write(data[:len(data)/2])
	return count, syscall.ENOSPC
}

func TestFullDiskRefusesWritesUntilCollectionMakesRoom(t *testing.T) {
	t.Parallel()
	var fileSystem smallDisk
	clinic, peer := storetest.NewNode(t, "clinic", fileSystem.configure), storetest.NewNode(t, "peer")
	clinic.ChangeSchema("CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)")
	random, image := rand.NewChaCha8([32]byte{}), make([]byte, 50_000)
	insertScan := func(node *storetest.Node, id int) error {
		_, _ = random.Read(image)
		_, err := node.TryWrite(func(w *storetest.Writer) { w.Insert("scans", id, image) })
		return err
	}
	acknowledgedCount := 0
	err := insertScan(clinic, 0)
	for ; err == nil; err = insertScan(clinic, acknowledgedCount) {
		acknowledgedCount++
	}
	require.ErrorIs(t, err, disk.ErrFull)
	require.Greater(t, acknowledgedCount, 50)

	// Pebble may yet delete files, so another program takes the rest.
	fileSystem.foreignBytes.Store(smallDiskBytes)
	peer.Pull(clinic)
	require.NoError(t, insertScan(peer, -1))
	_, err = clinic.Apply(context.Background(), peer.ReadMissing(clinic.GetCoverage()))
	require.ErrorIs(t, err, disk.ErrFull)
	_, err = clinic.StageSnapshotChunk(peer.ExportSnapshot(nil)[0])
	require.ErrorIs(t, err, disk.ErrFull)
	require.EqualValues(t, acknowledgedCount, clinic.GetTotalCounts().Rows)
	require.Equal(t, clinic.GetDigest(), storetest.OpenNode(t, "crashed", clinic.CopyDisk()).GetDigest())

	fileSystem.foreignBytes.Store(0)
	clinic.CollectAll()
	clinic.Pull(peer)
	for id := range acknowledgedCount / 8 {
		require.NoError(t, insertScan(clinic, acknowledgedCount+id))
	}
	storetest.Sync(clinic, peer)
}

func TestSealingTheLogDoesNotUseTheReserve(t *testing.T) {
	var fileSystem smallDisk
	clinic := newWard(t, "clinic", 1, fileSystem.configure)
	for index := range 3 {
		clinic.Write(func(w *storetest.Writer) { w.Update("patients", 0, "number", 1+index) })
	}
	// A large entry makes the small ones before it due for sealing.
	clinic.ChangeSchema("CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)")
	clinic.Write(func(w *storetest.Writer) { w.Insert("scans", 1, make([]byte, 5<<20)) })
	fileSystem.foreignBytes.Store(smallDiskBytes)
	require.ErrorIs(t, clinic.SealLog(context.Background(), 0), disk.ErrFull)
	fileSystem.foreignBytes.Store(0)
	require.NoError(t, clinic.SealLog(context.Background(), 0))
}

func TestLogWaitsForRoomInsteadOfFailing(t *testing.T) {
	t.Parallel()
	var disk smallDisk
	clinic := newWard(t, "clinic", 2, disk.configure)
	disk.isLogFull.Store(true)
	var writer sync.WaitGroup
	writer.Go(func() { deletePatients(clinic, 0, 1) })
	require.Eventually(t, func() bool { return disk.failedLogWriteCount.Load() > 0 }, time.Minute, time.Millisecond)
	require.Len(t, clinic.ListRows("patients"), 2, "reads continue")
	disk.isLogFull.Store(false)
	writer.Wait()
	clinic.CutPower()
	require.Len(t, clinic.ListRows("patients"), 1)
}

func TestJoinThatRunsOutOfSpaceCanBeRetried(t *testing.T) {
	var fileSystem smallDisk
	clinic, laptop := newWard(t, "clinic", 100), storetest.NewNode(t, "laptop", fileSystem.configure)
	id := laptop.StageSnapshot(clinic.ExportSnapshot(nil))
	fileSystem.foreignBytes.Store(smallDiskBytes - 1<<20)
	_, err := laptop.ApplySnapshot(context.Background(), id)
	require.ErrorIs(t, err, disk.ErrFull)
	require.Empty(t, laptop.GetCoverage())
	fileSystem.foreignBytes.Store(0)
	_, err = laptop.ApplySnapshot(context.Background(), id)
	require.NoError(t, err)
	storetest.RequireConverged(clinic, laptop)
}

func TestBackupSharesNoFileWithTheStore(t *testing.T) {
	clinic := newWard(t, "clinic", 10, useMergeJobs)
	expected := clinic.GetDigest()
	require.NoError(t, clinic.Backup(context.Background(), "backup"))
	require.ErrorContains(t, clinic.Backup(context.Background(), "backup"), "must not exist")
	require.Equal(t, expected, openBackup(t, clinic.CopyDisk()).GetDigest(), "the backup is durable")

	// Damage to a hard-linked file would reach the backup too.
	names, err := clinic.Disk.List("store")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			file, err := clinic.Disk.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	require.Equal(t, expected, openBackup(t, clinic.Disk).GetDigest())
}

func openBackup(t *testing.T, disk *vfs.MemFS) *storetest.Node {
	return storetest.OpenNode(t, "restored", disk, func(options *store.Options) { options.Directory = "backup" })
}
