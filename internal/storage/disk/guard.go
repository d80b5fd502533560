// Package disk is the file system under Pebble: it keeps a reserve of free space, writes the write-ahead log, orders
// changes of the manifest, detects stalls, and decides when compactions run.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/damage"
)

const (
	// The reserve is an eighth of the disk, up to maxReserveBytes: room for the memtables to flush, and for
	// the compactions with which a collection returns space.
	maxReserveBytes = 256 << 20
	// A compaction can fit once Pebble has deleted obsolete files, so it gets several attempts before a waiter gives up.
	compactionAttemptCount = 5
	// The base level takes at most 1/baseLevelDivisor of the disk, because commits leave room to rewrite it.
	baseLevelDivisor = 32
	// smallDiskL0Threshold is Pebble's default.
	smallDiskL0Threshold = 4
	minMemTableBytes     = 256 << 10
	// diskRetryDelay spaces out retries. Pebble restarts a failed flush or compaction without any delay.
	diskRetryDelay = time.Second
	// StagedWriteCategory marks the tables that the store writes for an ingestion.
	StagedWriteCategory vfs.DiskWriteCategory = "meshdb-staged"
)

// Writer is a kind of writer. Its value is the sixteenths of the reserve that it must leave free.
type Writer uint64

const (
	WriterCommit Writer = 16
	// WriterFetchedValue stores a lazy value for as long as a statement reads it.
	WriterFetchedValue Writer = 10
	// WriterScopeExport writes the scope index and the files of outgoing downloads, so that a node that accepts no commit still sends.
	WriterScopeExport Writer = 8
	writerIngestion   Writer = 5
	writerCompaction  Writer = 4
	// WriterMaintenance makes the small writes of a collection, and node-local values. A compaction that
	// does not fit is retried forever, and must not lock it out.
	WriterMaintenance Writer = 2
	writerFlush       Writer = 1
	// writerLog is Pebble's write-ahead log and manifest. Pebble cannot continue after either fails.
	writerLog Writer = 0
)

// Options configures a Guard. Every field is required.
type Options struct {
	Directory damage.Directory
	Logger    *slog.Logger
	// ReportMediaError is called with the path of a table that has an unreadable sector or is truncated.
	ReportMediaError func(path string)
	// ReplayBytes is the size of the records that Pebble will replay when it opens.
	ReplayBytes int
	// Closed ends the waits for disk space.
	Closed <-chan struct{}
}

// Guard is the file system under Pebble. As the disk fills, it stops the writers in the order in which
// their failure is harmless. If another process takes the rest, the log waits for room instead of failing.
type Guard struct {
	vfs.FS
	Tracker        *damage.Tracker
	Compactions    *CompactionScheduler
	options        Options
	log            writeAheadLog
	database       atomic.Pointer[pebble.DB]          // nil until it is open
	checkpoint     atomic.Pointer[unsyncedCheckpoint] // set during WriteUnsynced
	baseLevelBytes int64
	reserveBytes   uint64

	stallDetector   io.Closer
	lastStallReport atomic.Pointer[time.Time]
	stallRecipient  atomic.Pointer[Guard] // see ForwardStalls

	// unflushedBytes estimates what the memtables will write as tables. Pebble keeps their log files for
	// reuse, so a flush frees nothing.
	unflushedBytes atomic.Int64
	// hasFailed is set when a flush or compaction runs out of space, and delays the next one.
	hasFailed             atomic.Bool
	BackgroundWriteFailed chan struct{}
	failedCompactionCount atomic.Int64
	activeLog             atomic.Pointer[paddedLogFile]
}

// NewGuard guards the disk of options.Directory, and adapts pebbleOptions to its size. The guard must be closed.
func NewGuard(options Options, pebbleOptions *pebble.Options) (*Guard, error) {
	g := &Guard{options: options, BackgroundWriteFailed: make(chan struct{}, 1)}
	g.log.guard, g.log.roundEnded.L = g, &g.log.mutex
	// Pebble adds this wrapper only to its default file system.
	g.FS, g.stallDetector = vfs.WithDiskHealthChecks(markerOrderFS{checkpointFS{options.Directory.FileSystem, g}}, stallThreshold, nil, g.recordStall)
	usage, err := g.getUsage()
	if err != nil {
		return nil, err
	}
	if g.Tracker, err = damage.NewTracker(options.Directory); err != nil {
		return nil, err
	}
	g.reserveBytes = min(usage.TotalBytes/8, maxReserveBytes)
	unitBytes := max(min(g.reserveBytes/4, uint64(getTargetFileBytes())), minMemTableBytes)
	pebbleOptions.MaxManifestFileSize = min(pebbleOptions.MaxManifestFileSize, getTargetFileBytes())
	pebbleOptions.FS, pebbleOptions.MemTableSize = g, min(pebbleOptions.MemTableSize, unitBytes)
	pebbleOptions.LBaseMaxBytes = min(pebbleOptions.LBaseMaxBytes, int64(max(usage.TotalBytes/baseLevelDivisor, unitBytes)))
	if g.reserveBytes < maxReserveBytes {
		// A compaction of more sublevels would not fit in the reserve.
		pebbleOptions.L0CompactionThreshold = min(pebbleOptions.L0CompactionThreshold, smallDiskL0Threshold)
	}
	pebbleOptions.FlushSplitBytes = min(pebbleOptions.FlushSplitBytes, int64(unitBytes))
	for level, fileBytes := range pebbleOptions.TargetFileSizes {
		pebbleOptions.TargetFileSizes[level] = min(fileBytes, int64(unitBytes))
	}
	g.baseLevelBytes, g.Compactions = pebbleOptions.LBaseMaxBytes, newCompactionScheduler(g, newCompactionPolicy(pebbleOptions))
	pebbleOptions.Experimental.CompactionScheduler = g.Compactions
	pebbleOptions.AddEventListener(pebble.EventListener{FlushEnd: func(flush pebble.FlushInfo) {
		if flush.Err == nil && !flush.Ingest {
			g.unflushedBytes.Add(-min(int64(flush.InputBytes), g.unflushedBytes.Load()))
		}
	}})
	// Pebble does not finish opening until it has flushed the log that it replays.
	return g, g.CheckSpace(writerFlush, min(options.ReplayBytes, int(pebbleOptions.MemTableSize)))
}

// Close releases the guard, after Pebble is closed.
func (g *Guard) Close() error {
	g.Tracker.Close()
	if directory := g.log.directory.Load(); directory != nil {
		_ = directory.Close() // it has nothing to write
	}
	return g.stallDetector.Close()
}

// getUsage returns the usage of the disk that holds, or will hold, the store's directory. A file system
// that has no size, like one in memory, never fills.
func (g *Guard) getUsage() (vfs.DiskUsage, error) {
	for directory := g.options.Directory.Path; ; directory = g.PathDir(directory) {
		usage, err := g.GetDiskUsage(directory)
		if errors.Is(err, vfs.ErrUnsupported) || err == nil && usage.TotalBytes == 0 {
			return vfs.DiskUsage{AvailBytes: math.MaxUint64, TotalBytes: math.MaxUint64}, nil
		} else if !errors.Is(err, fs.ErrNotExist) || directory == g.PathDir(directory) {
			return usage, err
		}
	}
}

// CheckSpace returns ErrFull unless writer may write byteCount more bytes.
func (g *Guard) CheckSpace(writer Writer, byteCount int) error {
	usage, err := g.getUsage()
	if err != nil {
		return err
	}
	return g.checkAvailable(usage, g.getRequiredBytes(writer, byteCount))
}

func (g *Guard) getRequiredBytes(writer Writer, byteCount int) uint64 {
	required := g.reserveBytes/16*uint64(writer) + uint64(byteCount) + uint64(g.log.queuedBytes.Load())
	if writer == WriterCommit {
		required += uint64(g.unflushedBytes.Load())
	}
	return required
}

func (g *Guard) checkAvailable(usage vfs.DiskUsage, required uint64) error {
	if usage.AvailBytes < required {
		return fmt.Errorf("%w: %s has %d KiB available, and this write needs %d KiB including the reserve",
			ErrFull, g.options.Directory.Path, usage.AvailBytes>>10, required>>10)
	}
	return nil
}

// GetCompactionBytes returns the size of a range whose compaction leaves room for other writers: a quarter of
// the free space, or half of the reserve when the disk is nearly full.
func (g *Guard) GetCompactionBytes() uint64 {
	usage, _ := g.getUsage() // CheckSpace reports an error
	return max(usage.AvailBytes/4, g.reserveBytes/2)
}

// waitToRetry returns false at once if the store is closing. A close that begins during the wait allows a last attempt.
func (g *Guard) waitToRetry() bool {
	select {
	case <-g.options.Closed:
		return false
	default:
	}
	select {
	case <-time.After(diskRetryDelay):
	case <-g.options.Closed:
	}
	return true
}

// Unwrap implements vfs.FS.
func (g *Guard) Unwrap() vfs.FS { return g.FS }

// Create implements vfs.FS.
func (g *Guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	open := func() (vfs.File, error) { return g.FS.Create(name, category) }
	writer := writerIngestion
	switch category {
	case vfs.WriteCategoryUnspecified:
		return open()
	case "pebble-wal":
		return g.log.addFile(name, nil, open)
	case "pebble-manifest":
		writer = writerLog
	case "pebble-memtable-flush":
		writer = writerFlush
	case "pebble-compaction":
		writer = writerCompaction
	}
	file, err := g.openGuarded(writer, open)
	switch {
	case err != nil:
		return nil, err
	case writer == writerLog:
		return &manifestFile{guardedFile: file, name: name}, nil
	case damage.IsTable(name):
		return &fingerprintedTable{guardedFile: file}, nil
	}
	return file, nil
}

// ReuseForWrite implements vfs.FS. Pebble reuses only the files of its write-ahead log.
func (g *Guard) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	g.Tracker.RecordRemoval(oldName)
	recycled, err := g.Stat(oldName)
	if err != nil {
		return nil, err
	}
	return g.log.addFile(newName, recycled, func() (vfs.File, error) { return g.FS.ReuseForWrite(oldName, newName, category) })
}

// Remove implements vfs.FS.
func (g *Guard) Remove(name string) error {
	g.Tracker.RecordRemoval(name)
	return g.FS.Remove(name)
}

func (g *Guard) openGuarded(writer Writer, open func() (vfs.File, error)) (_ *guardedFile, err error) {
	file := &guardedFile{guard: g, writer: writer}
	if file.isBackground() && g.hasFailed.Swap(false) {
		g.waitToRetry()
	}
	for file.File, err = open(); file.handleError(err); {
		file.File, err = open()
	}
	if err != nil {
		return nil, MarkFull(err)
	}
	return file, nil
}

type guardedFile struct {
	vfs.File
	guard  *Guard
	writer Writer
	// allowedBytes is what the file may write before it checks the free space again.
	allowedBytes int
}

func (f *guardedFile) isBackground() bool {
	return f.writer == writerFlush || f.writer == writerCompaction
}

// handleError reports whether to retry an operation. It waits before that.
func (f *guardedFile) handleError(err error) (shouldRetry bool) {
	if err == nil || !errors.Is(MarkFull(err), ErrFull) {
		return false
	}
	if f.isBackground() {
		f.guard.hasFailed.Store(true)
	}
	if f.writer == writerFlush || f.writer == writerCompaction && f.guard.failedCompactionCount.Add(1)%compactionAttemptCount == 0 {
		concurrent.Signal(f.guard.BackgroundWriteFailed)
	}
	return f.writer == writerLog && f.guard.waitToRetry()
}

// Write implements vfs.File.
func (f *guardedFile) Write(data []byte) (writtenCount int, err error) {
	for {
		count := 0
		if err = f.reserveSpace(len(data) - writtenCount); err == nil {
			count, err = f.File.Write(data[writtenCount:])
		}
		if writtenCount += count; !f.handleError(err) {
			return writtenCount, MarkFull(err)
		}
	}
}

// Sync implements vfs.File.
func (f *guardedFile) Sync() error { return f.handleSyncError(f.File.Sync()) }

// SyncData implements vfs.File.
func (f *guardedFile) SyncData() error { return f.handleSyncError(f.File.SyncData()) }

// SyncTo implements vfs.File.
func (f *guardedFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.handleSyncError(err)
}

// handleSyncError never retries: the writer of a table discards it, and starts over.
func (f *guardedFile) handleSyncError(err error) error {
	f.handleError(err)
	return MarkFull(err)
}

func (f *guardedFile) reserveSpace(byteCount int) error {
	if f.writer != writerLog && byteCount > f.allowedBytes {
		allowedBytes := max(byteCount, int(f.guard.reserveBytes>>8))
		if err := f.guard.CheckSpace(f.writer, allowedBytes); err != nil {
			return err
		}
		f.allowedBytes = allowedBytes
	}
	f.allowedBytes -= byteCount
	return nil
}
