package disk

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
)

// faultyFS calls beforeSync before each fsync of a log file, which fails with its error.
type faultyFS struct {
	vfs.FS
	beforeSync func(vfs.File) error
}

type faultyFile struct {
	vfs.File
	beforeSync func(vfs.File) error
}

func (f faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if category == "pebble-wal" {
		file = faultyFile{file, f.beforeSync}
	}
	return file, err
}

func (f faultyFile) SyncData() error { return f.beforeSync(f.File) }

func createLogFile(t *testing.T, beforeSync func(vfs.File) error) (*Guard, vfs.File) {
	directory := damage.Directory{FileSystem: faultyFS{vfs.NewMem(), beforeSync}}
	guard, err := NewGuard(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler)}, pebble.DefaultOptions())
	require.NoError(t, err)
	file, err := guard.Create("000002.log", "pebble-wal")
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, file.Close())
		require.NoError(t, guard.Close())
	})
	_, err = file.Write([]byte("record"))
	require.NoError(t, err)
	return guard, file
}

func TestLogIsWrittenAgainAfterItsSyncRunsOutOfSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		syncCount := 0
		guard, file := createLogFile(t, func(file vfs.File) error {
			if syncCount++; syncCount > 2 {
				return nil
			}
			// The kernel discards the pages that it could not write.
			_, _ = file.WriteAt(make([]byte, len("record")), 0)
			return syscall.ENOSPC
		})
		require.NoError(t, file.SyncData())
		require.Equal(t, 3, syncCount)
		require.Equal(t, "record", string(damagetest.ReadFile(t, guard, "000002.log")))
	})
}

func TestStallIsForwardedToTheNodesGuard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeGuard, _ := createLogFile(t, func(vfs.File) error { return nil })
		branchGuard, file := createLogFile(t, func(vfs.File) error {
			time.Sleep(2 * stallThreshold)
			return nil
		})
		branchGuard.ForwardStalls(nodeGuard)
		require.NoError(t, file.SyncData())
		require.True(t, nodeGuard.IsStalled())
	})
}

func TestStallIsReportedWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, file := createLogFile(t, func(vfs.File) error {
			time.Sleep(2 * stallThreshold)
			return nil
		})
		require.False(t, guard.IsStalled())
		require.NoError(t, file.SyncData())
		require.True(t, guard.IsStalled())
		time.Sleep(stallReportLifetime)
		require.False(t, guard.IsStalled())
	})
}

// limitedFS has availableBytes of 512 MiB free, so that its reserve is 64 MiB. With none free, writes of the log fail.
type limitedFS struct {
	vfs.FS
	availableBytes uint64
}

type limitedFile struct {
	vfs.File
	fileSystem *limitedFS
}

func (f *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 512 << 20, AvailBytes: f.availableBytes}, nil
}

func (f *limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if category == "pebble-wal" {
		file = limitedFile{file, f}
	}
	return file, err
}

func (f limitedFile) Write(data []byte) (int, error) {
	if f.fileSystem.availableBytes == 0 {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func TestWriteThatIsAbandonedAtCloseIsNotRecordedAsSynced(t *testing.T) {
	fileSystem, closed := &limitedFS{vfs.NewMem(), 512 << 20}, make(chan struct{})
	options := Options{Directory: damage.Directory{FileSystem: fileSystem}, Logger: slog.New(slog.DiscardHandler), Closed: closed}
	guard, err := NewGuard(options, pebble.DefaultOptions())
	require.NoError(t, err)
	defer guard.Close()
	file, err := guard.Create("000002.log", "pebble-wal")
	require.NoError(t, err)
	defer file.Close()
	fileSystem.availableBytes = 0
	close(closed)
	_, err = file.Write([]byte("record"))
	require.NoError(t, err)
	require.ErrorIs(t, file.SyncData(), ErrFull)
	damagedNames, err := guard.Tracker.FindDamagedLogs()
	require.NoError(t, err)
	require.Empty(t, damagedNames)
}

func TestOpeningNeedsRoomOnlyForTheReplayedRecords(t *testing.T) {
	for replayBytes, expectedErr := range map[int]error{0: nil, 1 << 20: nil, 16 << 20: ErrFull} {
		pebbleOptions := pebble.DefaultOptions()
		pebbleOptions.MemTableSize = 64 << 20
		directory := damage.Directory{FileSystem: &limitedFS{vfs.NewMem(), 18 << 20}}
		guard, err := NewGuard(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler), ReplayBytes: replayBytes}, pebbleOptions)
		require.ErrorIs(t, err, expectedErr)
		require.NoError(t, guard.Close())
	}
}

func TestLargeDamagedBlockFailsBeforePebbleSearchesIt(t *testing.T) {
	disk, reportCount := vfs.NewMem(), 0
	guard, err := NewGuard(Options{
		Directory: damage.Directory{FileSystem: disk}, Logger: slog.New(slog.DiscardHandler), ReportMediaError: func(string) { reportCount++ },
	}, pebble.DefaultOptions())
	require.NoError(t, err)
	defer guard.Close()
	file, err := disk.Create("000003.sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content := make([]byte, 2*minCheckedBlockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{})
	require.NoError(t, errors.Join(writer.Set([]byte("key"), content), writer.Close()))
	readValue := func() error {
		table, err := guard.Open("000003.sst")
		require.NoError(t, err)
		readable, err := sstable.NewSimpleReadable(table)
		require.NoError(t, err)
		reader, err := sstable.NewReader(t.Context(), readable, sstable.ReaderOptions{})
		require.NoError(t, err)
		defer reader.Close()
		return reader.ValidateBlockChecksums()
	}
	require.NoError(t, readValue())
	damagetest.DamageAt(t, disk, "000003.sst", damagetest.ZeroSector, minCheckedBlockBytes)
	require.ErrorIs(t, readValue(), damage.ErrDamaged)
	require.Equal(t, 1, reportCount)
}

func TestFailedReadOfAStagedTableIsNoDamageOfTheStore(t *testing.T) {
	disk := vfs.NewMem()
	var reported []string
	require.NoError(t, disk.MkdirAll("store/staging", 0o700))
	guard, err := NewGuard(Options{
		Directory: damage.Directory{FileSystem: disk, Path: "./store"}, Logger: slog.New(slog.DiscardHandler),
		ReportMediaError: func(path string) { reported = append(reported, path) },
	}, pebble.DefaultOptions())
	require.NoError(t, err)
	defer guard.Close()
	for _, path := range []string{"store/staging/1.sst", "store/000003.sst"} {
		created, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, created.Close())
		file, err := guard.Open(path)
		require.NoError(t, err)
		_, err = file.ReadAt(make([]byte, 8), 0)
		require.ErrorIs(t, err, ErrUnreadableTable)
		require.NoError(t, file.Close())
	}
	require.Equal(t, []string{"store/000003.sst"}, reported)
}

func TestClientsOfASlowDiskShareEachRound(t *testing.T) {
	const clientCount, commitCount = 64, 20
	synctest.Test(t, func(t *testing.T) {
		syncCount := 0
		guard, file := createLogFile(t, func(vfs.File) error {
			syncCount++
			time.Sleep(200 * time.Millisecond)
			return nil
		})
		var clients sync.WaitGroup
		for index := range clientCount {
			clients.Go(func() {
				for range commitCount {
					time.Sleep(time.Duration(1+index) * 100 * time.Microsecond)
					_, err := file.Write(make([]byte, 1000))
					assert.NoError(t, errors.Join(err, guard.SyncLog()))
				}
			})
		}
		clients.Wait()
		require.LessOrEqual(t, syncCount, commitCount+2)
	})
}
