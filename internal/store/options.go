package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/causal"
)

// Options configures a store. Only Directory and Node are required.
type Options struct {
	Directory string
	// Node is the member name recorded in this process's epochs.
	Node       string
	FileSystem vfs.FS
	Now        func() time.Time
	// GetUptime returns the monotonic time since any fixed moment. Retention uses it, and Now only as a bound.
	GetUptime func() time.Duration
	// Random supplies epochs and snapshot IDs.
	Random io.Reader
	Logger *slog.Logger
	// CacheBytes is the size of the block cache.
	CacheBytes int64
	// WorkerCount is the parallelism of a merge. It defaults to the number of usable cores.
	WorkerCount int
	// BeforePrune is called by each collection with the commits that it is about to prune. It can wait, so
	// that connected peers still get them from the log.
	BeforePrune func(ctx context.Context, expired causal.Coverage)

	// The remaining options let tests and the simulator reach rare paths with little data.

	// MaxBatchEntryCount is the number of keys above which a merge ingests tables.
	MaxBatchEntryCount int
	// MaxGroupedRowCount is the number of rows above which a local commit runs as a merge job.
	MaxGroupedRowCount int
	// StepBytes scales the steps of a collection, a state sync and a large merge, and so their memory. It can only be
	// below the default.
	StepBytes int
	// BeforeInstall is called by each merge job between computing its writes and installing them. The
	// function can make small local commits.
	BeforeInstall func()
	// DisableBackgroundWork leaves SealLog and RecordArrivals to the caller, and all of a join to JoinSnapshot.
	DisableBackgroundWork bool
}

const (
	maxStepBytes      = 32 << 20
	defaultCacheBytes = 48 << 20
	memTableBytes     = 16 << 20
	// maxGroupedRowCount keeps a transaction's time under the write lock to a few milliseconds.
	maxGroupedRowCount = 512
)

func (o Options) withDefaults() Options {
	o.FileSystem = cmp.Or(o.FileSystem, vfs.Default)
	o.Random = cmp.Or(o.Random, rand.Reader)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	o.WorkerCount = cmp.Or(o.WorkerCount, runtime.GOMAXPROCS(0))
	o.MaxBatchEntryCount = cmp.Or(o.MaxBatchEntryCount, maxBatchEntryCount)
	o.MaxGroupedRowCount = cmp.Or(o.MaxGroupedRowCount, maxGroupedRowCount)
	o.StepBytes = min(cmp.Or(o.StepBytes, maxStepBytes), maxStepBytes)
	if o.Now == nil {
		o.Now = time.Now
	}
	if start := time.Now(); o.GetUptime == nil {
		o.GetUptime = func() time.Duration { return time.Since(start) }
	}
	if o.BeforePrune == nil {
		o.BeforePrune = func(context.Context, causal.Coverage) {}
	}
	if o.BeforeInstall == nil {
		o.BeforeInstall = func() {}
	}
	return o
}

// getFoldStepBytes returns the decoded input of one step of a steppedFold.
func (o Options) getFoldStepBytes() int { return o.StepBytes / 8 }

// getMaxFoldedRowBytes returns the size of changed rows above which a merge in memory starts over in steps.
func (o Options) getMaxFoldedRowBytes() int { return o.StepBytes * 3 }

// getPendingIndexBytes returns the index changes that a steppedFold keeps in memory: those of about
// 1,000,000 operations.
func (o Options) getPendingIndexBytes() int { return o.StepBytes * 7 / 2 }

// newPebbleOptions tunes Pebble for merges that read in key order and ingest their result.
func newPebbleOptions(options Options) *pebble.Options {
	result := &pebble.Options{
		FS:                 options.FileSystem,
		Logger:             pebbleLogger{options.Logger},
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Pebble charges the current and the recycled memtable to the cache.
		Cache:        pebble.NewCache(options.CacheBytes + 2*memTableBytes),
		MemTableSize: memTableBytes,
		// An ingestion queues like a memtable, and would block on a flush if the queue were full.
		MemTableStopWritesThreshold: 64,
		// Each batch of a long catch-up adds a sublevel. Local writers must not stall behind them.
		L0StopWritesThreshold: 1000,
		// By default Pebble ends the process and prints row keys. The read fails either way, and a node that
		// stays up can still verify itself and send its other commits.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			options.Logger.Error("a storage file is corrupt; sync, then restore a backup or join again", "path", info.Path)
		}},
	}
	// Ordered seeks look like hot reads, and index updates like dense tombstones. Compacting for either
	// rewrites hundreds of megabytes after every large merge.
	result.Experimental.ReadSamplingMultiplier = -1
	result.Experimental.TombstoneDenseCompactionThreshold = 2
	for level := range result.Levels {
		result.Levels[level].BlockSize = 16 << 10
		result.Levels[level].IndexBlockSize = 32 << 10
		result.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		result.TargetFileSizes[level] = maxTableBytes
	}
	result.EnsureDefaults()
	return result
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf is called when the write-ahead log or manifest cannot be written. Pebble must not continue.
func (pebbleLogger) Fatalf(format string, arguments ...any) {
	stopProcess(fmt.Errorf("unrecoverable storage error: "+format, arguments...))
}

// stopProcess panics where nothing recovers, and never returns. The SQL and HTTP servers recover a panic of
// their own goroutines, which would leave the node serving from a broken store.
func stopProcess(cause error) {
	go panic(cause)
	select {}
}
