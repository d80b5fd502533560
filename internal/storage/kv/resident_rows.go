package kv

import (
	"bytes"
	"encoding/binary"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
)

const (
	// Resident rows take at most maxResidentPercent of the block cache's memory. Tables are loaded up to maxLoadedPercent, which
	// leaves them room to grow.
	maxResidentPercent = 60
	maxLoadedPercent   = 45
	// estimatedResidentRowBytes is assumed until a table has been loaded once.
	estimatedResidentRowBytes = 200
	// The time of a lookup in Pebble, in rows that a load reads meanwhile.
	sparseLookupCost = 12
	denseLookupCost  = 3
)

// residentRows keeps whole tables of a server in hash indexes, because a lookup in Pebble searches the memtables and every
// level. Pebble holds every row too, so a table can be dropped at any time. See journal/resident-rows.md.
//
// A table is loaded once its lookups have cost as much as the load will, so a workload that drops it at once loses at most that.
// Like the row cache, it has each write before a snapshot does.
type residentRows struct {
	cache *pebble.Cache
	// cacheBytes is zero unless the database keeps resident rows.
	cacheBytes int
	// tables is replaced under the mutex, and never modified.
	tables atomic.Pointer[map[uint64]*residentTable]

	mutex         sync.Mutex
	accounts      map[uint64]*residentAccount
	requestedIDs  []uint64
	reservedBytes int
	// tasks run in order, on one goroutine.
	tasks   []func()
	running sync.WaitGroup
}

// residentAccount is the cost and memory of one table.
type residentAccount struct {
	// lookupCost is that since the table was last dropped, and droppedBytes its live memory then.
	lookupCost    int64
	droppedBytes  int
	isRequested   bool
	reservedBytes int
	restoreCache  []func()
}

func (r *residentRows) getTables() map[uint64]*residentTable {
	if tables := r.tables.Load(); tables != nil {
		return *tables
	}
	return nil
}

// lookupResidentRow returns the immutable value of a key of reader, or nil for an absent row.
func lookupResidentRow(reader pebble.Reader, target Space, key []byte) (value []byte, isKnown bool) {
	checked, isChecked := reader.(*checkedSnapshot)
	if !isChecked || target.Kind != KindRow {
		return nil, false
	} else if value, isKnown = checked.database.lookups.lookupRow(checked.version, target, key); isKnown {
		return value, true
	} else if table := checked.database.resident.getTables()[target.ID]; table != nil {
		return table.lookupRow(checked.number, key)
	}
	return nil, false
}

// lookupCharge is the argument of addLookupCost for one cursor.
type lookupCharge struct {
	resident          *residentRows
	lookupCount, cost int
	rowCount          int64
}

// addLookupCost requests the load of a table with rowCount rows, if that pays and fits.
func (r *residentRows) addLookupCost(tableID uint64, cost, rowCount int64) {
	if r.cacheBytes == 0 || r.getTables()[tableID] != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	account := r.accounts[tableID]
	if account == nil {
		account = new(residentAccount)
		r.accounts[tableID] = account
	}
	expectedBytes := max(int(rowCount)*estimatedResidentRowBytes, account.droppedBytes, residentChunkBytes)
	if account.lookupCost += cost; !account.isRequested && account.lookupCost*estimatedResidentRowBytes >= int64(expectedBytes) &&
		r.reservedBytes+expectedBytes <= r.cacheBytes/100*maxLoadedPercent {
		account.isRequested, r.requestedIDs = true, append(r.requestedIDs, tableID)
		r.reserveLocked(account, expectedBytes)
	}
}

// reserveLocked raises the memory that account takes from the block cache to totalBytes.
func (r *residentRows) reserveLocked(account *residentAccount, totalBytes int) {
	if addedBytes := totalBytes - account.reservedBytes; addedBytes > 0 {
		account.reservedBytes, account.restoreCache = totalBytes, append(account.restoreCache, r.cache.Reserve(addedBytes))
		r.reservedBytes += addedBytes
	}
}

func (r *residentRows) getReservedBytes() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reservedBytes
}

// startLoads loads the requested tables from the state of database, which is that of the given snapshot. The caller excludes writers.
func (r *residentRows) startLoads(database *pebble.DB, snapshot uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, tableID := range r.requestedIDs {
		table, stored := &residentTable{firstSnapshot: snapshot, positions: map[uint64]uint64{}}, database.NewSnapshot()
		r.addTaskLocked(table, func() {
			rows := NewPebbleCursor(stored, Space{KindRow, tableID})
			for isValid := rows.Seek(nil); isValid && !table.isDropped.Load(); isValid = rows.Next() {
				r.setRow(tableID, table, snapshot, rows.GetKey(), rows.GetValue(), false)
			}
			if rows.Close() != nil { // a lookup in Pebble reports it
				r.mutex.Lock()
				r.dropTableLocked(tableID, table)
				r.mutex.Unlock()
			}
			_ = stored.Close() // it cannot fail
		})
		tables := map[uint64]*residentTable{tableID: table}
		maps.Copy(tables, r.getTables())
		r.tables.Store(&tables)
	}
	r.requestedIDs = nil
}

// addTaskLocked makes table answer nothing until addRows has run.
func (r *residentRows) addTaskLocked(table *residentTable, addRows func()) {
	table.pendingCount.Add(1)
	if r.tasks = append(r.tasks, func() { addRows(); table.pendingCount.Add(-1) }); len(r.tasks) == 1 {
		r.running.Go(r.runTasks)
	}
}

func (r *residentRows) runTasks() {
	concurrent.AddBusyCores(1)
	defer concurrent.AddBusyCores(-1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; len(r.tasks) > 0; r.tasks[0], r.tasks = nil, r.tasks[1:] {
		task := r.tasks[0]
		r.mutex.Unlock()
		task()
		r.mutex.Lock()
	}
}

// setRow drops a table that outgrows the budget or is mostly garbage. Its next load is then compact.
func (r *residentRows) setRow(tableID uint64, table *residentTable, firstSnapshot uint64, key, value []byte, isOfBatch bool) {
	if !table.setRow(firstSnapshot, key, value, isOfBatch) {
		return
	}
	totalBytes, garbageBytes := table.measure()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if table.isDropped.Load() {
		return
	}
	if r.reserveLocked(r.accounts[tableID], totalBytes); r.reservedBytes > r.cacheBytes/100*maxResidentPercent || garbageBytes > totalBytes/2+residentChunkBytes {
		r.dropTableLocked(tableID, table)
	}
}

func (r *residentRows) dropTableLocked(tableID uint64, table *residentTable) {
	if table.isDropped.Load() {
		return
	}
	table.pendingCount.Add(1) // its tasks end early, and a lookup can still hold it
	table.isDropped.Store(true)
	tables := maps.Clone(r.getTables())
	delete(tables, tableID)
	r.tables.Store(&tables)
	totalBytes, garbageBytes := table.measure()
	r.resetAccountLocked(r.accounts[tableID], totalBytes-garbageBytes)
}

func (r *residentRows) resetAccountLocked(account *residentAccount, droppedBytes int) {
	for _, restore := range account.restoreCache {
		restore()
	}
	r.reservedBytes -= account.reservedBytes
	*account = residentAccount{droppedBytes: droppedBytes}
}

// dropTables also withdraws the requests.
func (r *residentRows) dropTables() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for tableID, table := range r.getTables() {
		r.dropTableLocked(tableID, table)
	}
	for _, account := range r.accounts {
		r.resetAccountLocked(account, account.droppedBytes)
	}
	r.requestedIDs = nil
}

// recordWrite applies an entry of a batch that nextSnapshot will have.
func (r *residentRows) recordWrite(nextSnapshot uint64, kind pebble.InternalKeyKind, fullKey, value []byte) {
	if kind == pebble.InternalKeyKindRangeDelete {
		if fullKey[0] <= KindRow && bytes.Compare(value, []byte{KindRow}) > 0 {
			r.dropTables()
		}
		return
	} else if fullKey[0] != KindRow {
		return
	}
	tableID := binary.BigEndian.Uint64(fullKey[1:])
	if table := r.getTables()[tableID]; table != nil {
		if kind != pebble.InternalKeyKindSet {
			value = nil
		}
		r.setRow(tableID, table, nextSnapshot, fullKey[SpacePrefixLength:], value, true)
	}
}

// recordIngestion applies, in the background, the rows of tables that nextSnapshot will have.
func (r *residentRows) recordIngestion(nextSnapshot uint64, tables *Ingestion) {
	if tables.writes == nil {
		r.dropTables()
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for tableID, table := range r.getTables() {
		if rows := tables.writes[Space{KindRow, tableID}]; rows != nil {
			r.addTaskLocked(table, func() {
				for key, value := range rows.Iterate() {
					r.setRow(tableID, table, nextSnapshot, key, value, false)
				}
			})
		}
	}
}
