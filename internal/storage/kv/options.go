package kv

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/disk"
)

const (
	// A database with a smaller block cache is tuned for a laptop, and keeps no resident rows.
	minServerCacheBytes = 256 << 20
	// A memtable has 1/memTableDivisor of the block cache's size, within these bounds. A larger one makes fewer sublevels.
	memTableDivisor  = 16
	minMemTableBytes = 16 << 20
	maxMemTableBytes = 64 << 20
	// The base level holds at least two compactions of flushed memtables, which compress to half their size.
	baseLevelMemTableCount = 8
	minBaseLevelBytes      = 256 << 20
	// A lookup decompresses a whole block, and a scope's rows in a server's tables are each in another (journal/table-layout.md).
	laptopBlockBytes = 16 << 10
	serverBlockBytes = 4 << 10
	// filterBitsPerKey gives 1% of false positives.
	filterBitsPerKey = 10
	// The tables that a database keeps open take at most 1/openFileDivisor of the process's file descriptors.
	openFileDivisor  = 8
	maxOpenFileCount = 1000
)

// Options configures a database. CacheOwner and LookupCacheBytes are optional.
type Options struct {
	Directory  string
	FileSystem vfs.FS
	Logger     *slog.Logger
	// CacheBytes is the size of the block cache.
	CacheBytes int64
	// CacheOwner, unless it is nil, is the open database whose block cache this one uses.
	CacheOwner *DB
	// LookupCacheBytes bounds the memory of the key filter and the working set. By default only a server has them, in up to half as much as its block cache.
	LookupCacheBytes int64
}

func (o Options) getLookupCacheBytes() int64 {
	if o.LookupCacheBytes == 0 && o.isServer() && o.CacheOwner == nil {
		return o.CacheBytes / 2
	}
	return o.LookupCacheBytes
}

func (o Options) isServer() bool { return o.CacheBytes >= minServerCacheBytes }

// getBlockBytes returns the size of the data blocks of new tables.
func (o Options) getBlockBytes() int {
	if o.isServer() {
		return serverBlockBytes
	}
	return laptopBlockBytes
}

// newPebbleOptions tunes Pebble for merges that read in key order and ingest their result.
func newPebbleOptions(options Options) *pebble.Options {
	memTableBytes := min(max(options.CacheBytes/memTableDivisor, minMemTableBytes), maxMemTableBytes)
	result := &pebble.Options{
		FS:                 options.FileSystem,
		Logger:             pebbleLogger{options.Logger},
		FormatMajorVersion: pebble.FormatValueSeparation,
		MemTableSize:       uint64(memTableBytes),
		// An ingestion queues like a memtable, and would block on a flush if the queue were full.
		MemTableStopWritesThreshold: 64,
		// Each batch of a long catch-up adds a sublevel. Local writers must not stall behind them.
		L0StopWritesThreshold: 1000,
		// While writes continue, L0 is compacted at half this number of sublevels. Each merge spans the whole key space, so each compaction
		// rewrites all of the next level, and must be shared by several merges (journal/merge-in-pieces.md).
		L0CompactionThreshold: 16,
		LBaseMaxBytes:         max(minBaseLevelBytes, baseLevelMemTableCount*memTableBytes),
		// A missing table can be one that is rebuilt; see checkOpenedFiles.
		DisableConsistencyCheck: true,
		MaxOpenFiles:            min(disk.GetOpenFileLimit()/openFileDivisor, maxOpenFileCount),
	}
	if options.CacheOwner != nil {
		result.Cache = options.CacheOwner.cache
		result.Cache.Ref()
	} else {
		// Pebble charges the current and the recycled memtable to the cache.
		result.Cache = pebble.NewCache(options.CacheBytes + 2*memTableBytes)
	}
	// Ordered seeks look like hot reads, and index updates like dense tombstones. Compacting for either
	// rewrites hundreds of megabytes after every large merge.
	result.Experimental.ReadSamplingMultiplier = -1
	result.Experimental.TombstoneDenseCompactionThreshold = 2
	// A reader prefetches at most 256 KiB. The kernel's read-ahead can take megabytes, most of which a merge skips.
	result.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	result.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	for level := range result.Levels {
		result.Levels[level].BlockSize = options.getBlockBytes()
		result.Levels[level].IndexBlockSize = 32 << 10
		result.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.MinLZCompression }
		result.Levels[level].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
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
	disk.StopProcess(fmt.Errorf("unrecoverable storage error: "+format, arguments...))
}
