// Package kv is the key-value layer on Pebble: key spaces, cursors over pending writes, and sorted tables that are
// staged and then ingested. It interprets no value.
//
// A State is immutable, and reads alike whether its writes are in Pebble, in a Spill or in a Layer.
package kv

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/disk"
)

// DB is a Pebble database on a guarded disk, with a staging directory for the tables that it will ingest.
type DB struct {
	*pebble.DB
	Options Options
	Disk    *disk.Guard
	Damage  *damage.Registry
	// ReadFailed is signalled when a read finds a table damaged.
	ReadFailed chan struct{}
	// backgroundReadFailed is signalled at each failure of a compaction, or other background work, on a damaged table.
	backgroundReadFailed chan struct{}

	cache               *pebble.Cache
	minPartitionedBytes uint64
	writerOptions       sstable.WriterOptions
	rows                rowCache
	resident            residentRows
	lookups             *lookupCaches // nil without a budget
	emptyRanges         EmptyRanges
	releasedSnapshots   snapshotCloser
	nextStagingID       atomic.Uint64
	// writeSetBytes is the memory of the SpillingMaps that are not small.
	writeSetBytes    atomic.Int64
	releasedLogBytes atomic.Uint64 // what the write-ahead log had received at the last ReleaseMemory that flushed

	// faultyFiles has the name of each table in which CheckTables has found a fault.
	faultyFiles   sync.Map
	snapshotCount atomic.Uint64
	// firstCompleteSnapshots has, for each group, the number of the first snapshot that lacks none of its keys.
	firstCompleteSnapshots [groupCount]atomic.Uint64
}

// Open opens or creates a database. Writes that wait for disk space give up when closed is closed.
func Open(options Options, closed <-chan struct{}) (*DB, error) {
	pebbleOptions := newPebbleOptions(options)
	pebbleOptions.AddEventListener(pebble.EventListener{
		CompactionBegin: func(pebble.CompactionInfo) { concurrent.AddBusyCores(1) },
		CompactionEnd:   func(pebble.CompactionInfo) { concurrent.AddBusyCores(-1) },
		FlushBegin:      func(pebble.FlushInfo) { concurrent.AddBusyCores(1) },
		FlushEnd:        func(pebble.FlushInfo) { concurrent.AddBusyCores(-1) },
	})
	defer pebbleOptions.Cache.Unref()
	if err := options.getDirectory().FinishReplacement(); err != nil {
		return nil, err
	}
	registry, err := damage.OpenRegistry(options.getDirectory(), options.Logger)
	if err != nil {
		return nil, err
	}
	replayBytes, err := damage.Recover(registry, pebbleOptions)
	if err != nil {
		return nil, err
	}
	d := &DB{Options: options, Damage: registry, ReadFailed: make(chan struct{}, 1), backgroundReadFailed: make(chan struct{}, 1), cache: pebbleOptions.Cache}
	d.rows.shardBytes = max(int(min(options.CacheBytes/rowCacheDivisor, maxRowCacheBytes))/rowCacheShardCount, maxCachedRowBytes)
	d.resident.cache, d.resident.accounts = d.cache, map[uint64]*residentAccount{}
	if options.isServer() {
		d.resident.cacheBytes = int(options.CacheBytes)
	}
	d.minPartitionedBytes, pebbleOptions.Experimental.SpanPolicyFunc = defaultMinPartitionedBytes, d.findPartitionEnd
	d.lookups = newLookupCaches(d)
	pebbleOptions.AddEventListener(pebble.EventListener{
		CompactionEnd: func(pebble.CompactionInfo) { d.lookups.requestMaintenance() },
		FlushEnd:      func(pebble.FlushInfo) { d.lookups.requestMaintenance() },
	})
	// By default Pebble ends the process and prints row keys. The read fails either way, and a node that stays up
	// can still repair itself and send its commits.
	pebbleOptions.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { d.reportReadFailure(info.Path) }
	pebbleOptions.EventListener.BackgroundError = d.handleBackgroundError
	d.Disk, err = disk.NewGuard(disk.Options{
		Directory: options.getDirectory(), Logger: options.Logger, ReportMediaError: d.reportReadFailure, ReplayBytes: replayBytes, Closed: closed,
	}, pebbleOptions)
	if err != nil {
		return nil, err
	}
	if d.DB, err = pebble.Open(options.Directory, pebbleOptions); err != nil {
		return nil, errors.Join(explainOpenError(err), d.Disk.Close())
	}
	d.Disk.SetDatabase(d.DB)
	d.writerOptions = pebbleOptions.MakeWriterOptions(0, d.TableFormat())
	if err := errors.Join(d.checkOpenedFiles(), d.Disk.DeferLogSyncs()); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// PrepareCheckpoint makes Pebble write a manifest, unless it has. After an Open that had nothing to flush, a checkpoint
// would copy none of the old one.
func (d *DB) PrepareCheckpoint(ctx context.Context) error {
	if d.Disk.Tracker.HasSyncedManifest() {
		return nil
	}
	return d.flushMemTable(ctx)
}

// hasDiskRoom reports whether commits may write. Without room, Metrics can block behind a write of the manifest.
func (d *DB) hasDiskRoom() bool { return d.Disk.CheckSpace(disk.WriterCommit, 0) == nil }

// Close ends the compactions and closes the database. It first does the flush that the next Open would, so that
// a stopped node needs no write-ahead log.
func (d *DB) Close() error {
	const flushTimeout = 5 * time.Second
	d.Disk.Compactions.Unregister()
	d.lookups.close()
	d.resident.dropTables()
	d.resident.running.Wait()
	d.releasedSnapshots.closeSnapshots()
	if d.hasDiskRoom() && d.Metrics().WAL.BytesIn > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
		defer cancel()
		_ = d.flushMemTable(ctx) // the log still holds what is not flushed
	}
	d.lookups.saveBeforeClose()
	d.Disk.ResumeLogSyncs()
	return errors.Join(d.DB.Close(), d.Disk.Close())
}
