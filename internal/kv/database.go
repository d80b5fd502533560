// Package kv is the key-value layer on Pebble: key spaces, cursors over pending writes, and sorted tables that are
// staged and then ingested. It interprets no value.
//
// A State is immutable, and reads alike whether its writes are in Pebble, in a Spill or in a Layer.
package kv

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"meshdb/internal/concurrent"
	"meshdb/internal/disk"
)

// DB is a Pebble database on a guarded disk, with a staging directory for the tables that it will ingest.
type DB struct {
	*pebble.DB
	Options          Options
	Disk             *disk.Guard
	cache            *pebble.Cache
	writerOptions    sstable.WriterOptions
	compactions      *disk.CompactionScheduler
	nextStagingID    atomic.Uint64
	releasedLogBytes atomic.Uint64 // what the write-ahead log had received at the last ReleaseMemory that flushed
}

// Open opens or creates a database. Writes that wait for disk space give up when closed is closed.
func Open(options Options, closed <-chan struct{}) (*DB, error) {
	pebbleOptions, compactions := newPebbleOptions(options), disk.NewCompactionScheduler()
	pebbleOptions.Experimental.CompactionScheduler = compactions
	pebbleOptions.AddEventListener(pebble.EventListener{
		CompactionBegin: func(pebble.CompactionInfo) { concurrent.AddBusyCores(1) },
		CompactionEnd:   func(pebble.CompactionInfo) { concurrent.AddBusyCores(-1) },
		FlushBegin:      func(pebble.FlushInfo) { concurrent.AddBusyCores(1) },
		FlushEnd:        func(pebble.FlushInfo) { concurrent.AddBusyCores(-1) },
	})
	defer pebbleOptions.Cache.Unref()
	guard, err := disk.NewGuard(options.FileSystem, options.Directory, pebbleOptions, closed)
	if err != nil {
		return nil, err
	}
	database, err := pebble.Open(options.Directory, pebbleOptions)
	if err != nil {
		return nil, err
	}
	return &DB{
		DB: database, Options: options, Disk: guard, cache: pebbleOptions.Cache, compactions: compactions,
		writerOptions: pebbleOptions.MakeWriterOptions(0, database.TableFormat()),
	}, nil
}

// Close ends the compactions and closes the database.
func (d *DB) Close() error {
	d.compactions.Unregister()
	return d.DB.Close()
}
