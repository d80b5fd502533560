package kv

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/disk"
)

const (
	// The filter takes at most 1/filterBudgetDivisor of Options.LookupCacheBytes, and the current rows of the working set 1/rowBudgetDivisor. The
	// rest is for their garbage, and for the hashes of staged rows.
	filterBudgetDivisor = 4
	rowBudgetDivisor    = 2
	stagedBudgetDivisor = 16
)

// lookupCaches answers lookups without Pebble: those of absent keys by a filter, and those of selected rows by a working set. See
// journal/lookup-caches.md.
//
// Each write of rows or index entries has a version, and updates both before a snapshot of that version exists (write_path.go). A stored copy
// lists the immutable tables that it describes, and a start reads the others, so no write of any process or release can invalidate it.
type lookupCaches struct {
	database       *DB
	maxFilterBytes uint64
	maxStagedBytes int64
	rows           workingSet
	// completeFilter is filter while that has the keys of all snapshots, and otherwise nil.
	completeFilter atomic.Pointer[keyFilter]
	selectRows     atomic.Pointer[RowSelector]
	stagedRowCount atomic.Int64
	// flushedVersion is a version whose writes are all in tables.
	flushedVersion atomic.Uint64

	// writeMutex is held during each write that has a version.
	writeMutex sync.Mutex
	version    uint64
	// filter gets the keys of each write, except those of missedVersion. Replacing it takes maintenanceMutex too.
	filter        *keyFilter
	missedVersion uint64
	stagedTables  map[string]*stagedKeys

	maintenanceMutex sync.Mutex
	// filter has the keys of filterTables. The other two are nil unless a stored copy lists them.
	filterTables, savedFilterTables, savedRowTables tableSet
	hasRestoredRows                                 bool
	refreshNumber                                   uint32
	unsavedRowCount                                 int64

	rowFileMutex     sync.Mutex
	isRowFileRemoved bool

	maintenanceRequested chan struct{}
	stopMaintenance      context.CancelFunc
	background           sync.WaitGroup
}

// newLookupCaches returns nil if database has no budget for them. Pebble's Open leaves nothing in the memtables.
func newLookupCaches(database *DB) *lookupCaches {
	budget := database.Options.getLookupCacheBytes()
	if budget == 0 {
		return nil
	}
	c := &lookupCaches{
		database: database, maxFilterBytes: uint64(budget / filterBudgetDivisor), maxStagedBytes: budget / stagedBudgetDivisor,
		version: 1, stagedTables: map[string]*stagedKeys{}, maintenanceRequested: make(chan struct{}, 1), stopMaintenance: func() {},
	}
	c.flushedVersion.Store(c.version)
	c.rows.maxBytes = budget / rowBudgetDivisor
	return c
}

// lookupRow returns the immutable value of a row in a snapshot of version, or nil for an absent row.
func (c *lookupCaches) lookupRow(version uint64, target Space, key []byte) (value []byte, isKnown bool) {
	if c == nil {
		return nil, false
	}
	hash := hashKey(target, key)
	if filter := c.completeFilter.Load(); filter != nil && !filter.mayContain(hash) {
		return nil, true
	}
	return c.rows.lookupRow(version, hash, target, key)
}

// getVersion returns the version of the last write, which has ended.
func (c *lookupCaches) getVersion() uint64 {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.version
}

// newVersionedSnapshot returns a snapshot that has exactly the writes through version.
func (d *DB) newVersionedSnapshot() (_ *pebble.Snapshot, version uint64) {
	if c := d.lookups; c != nil {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		version = c.version
	}
	return d.NewSnapshot(), version
}

// flushAndPinTables is pinCachedTables for tables that have all writes through version.
func (c *lookupCaches) flushAndPinTables(ctx context.Context, version uint64) (_ tableSet, release func(), _ error) {
	if c.flushedVersion.Load() < version {
		if err := c.database.Disk.CheckSpace(disk.WriterCommit, 0); err != nil {
			return nil, nil, err
		} else if err := c.database.flushMemTable(ctx); err != nil {
			return nil, nil, err
		}
		c.flushedVersion.Store(version)
	}
	return c.database.pinCachedTables()
}

func (c *lookupCaches) requestMaintenance() {
	if c != nil {
		concurrent.Signal(c.maintenanceRequested)
	}
}

// SetRowSelector selects the rows of the working set.
func (d *DB) SetRowSelector(selectRows RowSelector) {
	if c := d.lookups; c != nil {
		c.selectRows.Store(&selectRows)
		d.CountSelectionChanges(int(c.rows.maxBytes))
	}
}

// CountSelectionChanges reports that rowCount rows have entered or left the list of the RowSelector.
func (d *DB) CountSelectionChanges(rowCount int) {
	if c := d.lookups; c != nil {
		if c.rows.changeCount.Add(int64(rowCount)); c.rows.needsRefresh() {
			c.requestMaintenance()
		}
	}
}
