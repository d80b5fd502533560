package scoping

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// maxCopiedRecordBytes is the size from which looking a record up again costs little more than decoding it.
const maxCopiedRecordBytes = 4096

// writeQueue is the store.ChangeWatcher. It keeps what each write has changed until the router takes it. It knows no scope and decodes nothing,
// because it is on the critical path of a merge. It writes nothing to disk: after a crash, the router finds the keys in the log.
type writeQueue struct {
	// The queue has at most maxKeyCount keys and dots, and maxStoredBytes of copied records.
	maxKeyCount, maxStoredBytes int64
	keyCount, storedBytes       atomic.Int64
	// rewriteCount counts the writes that have changed records without a copy. A copy is valid while it is unchanged.
	rewriteCount atomic.Uint64
	// becameLarge receives a value when isLarge is true after a write.
	becameLarge chan struct{}

	mutex  sync.Mutex
	writes []*write // oldest first
}

// write is the derive.Observer of one write. It is immutable once it is in the queue.
type write struct {
	queue                     *writeQueue
	commitCount, rewriteCount uint64
	keyCount, storedBytes     atomic.Int64
	// isUnobserved is true if only the log has the write's keys. isLogged is true if they were read from there; an index can reflect some already.
	isUnobserved, isLogged bool

	mutex sync.Mutex
	runs  []*recordRun // in the order of their edits
	// conflicts has the rows of the conflicts that were opened or closed, and uniquePrefixes the key prefixes of the unique ones.
	conflicts      map[commit.TableID]*recordRun
	uniquePrefixes map[derive.RowID]bool
	// lostTables has the tables whose keys exceeded the queue's limit.
	lostTables map[commit.TableID]bool
	// hasUnknownWriters is true if a record was edited without an operation, as by a state sync.
	hasUnknownWriters bool
}

// recordRun is changed records of one table.
type recordRun struct {
	table commit.TableID
	// rows has the keys. A value is a copy of the stored record, or nil.
	rows  kv.Run
	edits []recordEdit // parallel to rows.Entries
	// writers has the commit of each operation.
	writers []causal.Dot
}

type recordEdit struct {
	writerEnd uint32 // in recordRun.writers
	previous  previousState
	// columns is allColumns, unless the edit has only written its own values to cells of a plain record.
	columns columnMask
}

// columnMask is a superset of some columns.
type columnMask uint64

const allColumns = ^columnMask(0)

func maskColumn(id commit.ColumnID) columnMask { return 1 << (id % 64) }

// previousState describes a record before its edit.
type previousState uint8

const (
	// previousRegular is a shown row, or a record that was not edited.
	previousRegular previousState = iota
	// previousUnknown can be any record.
	previousUnknown
	previousAbsent
)

func (r *recordRun) addRecord(key, stored []byte, previous previousState) {
	r.rows.Add(key, stored)
	r.edits = append(r.edits, recordEdit{uint32(len(r.writers)), previous, allColumns})
}

func (r *recordRun) getWriterStart(index int) uint32 {
	if index == 0 {
		return 0
	}
	return r.edits[index-1].writerEnd
}

// getRun returns the run of table in runs, which it adds if there is none.
func getRun(runs map[commit.TableID]*recordRun, table commit.TableID) *recordRun {
	if runs[table] == nil {
		runs[table] = &recordRun{table: table}
	}
	return runs[table]
}

// StartWrite implements store.ChangeWatcher.
func (q *writeQueue) StartWrite() derive.Observer { return &write{queue: q} }

// FinishWrite implements store.ChangeWatcher.
func (q *writeQueue) FinishWrite(observer derive.Observer, commitCount uint64) {
	finished, isObserved := observer.(*write)
	if !isObserved || finished.queue != q {
		finished = &write{isUnobserved: true}
	}
	finished.commitCount, finished.rewriteCount = commitCount, q.rewriteCount.Load()
	if finished.isUnobserved || finished.hasUnknownWriters || finished.lostTables != nil {
		q.ObserveRewrite()
	}
	q.mutex.Lock()
	q.writes = append(q.writes, finished)
	q.mutex.Unlock()
	// The write itself counts as one key.
	q.keyCount.Add(finished.keyCount.Add(1))
	if q.storedBytes.Add(finished.storedBytes.Load()); q.isLarge() {
		select {
		case q.becameLarge <- struct{}{}:
		default:
		}
	}
}

func (q *writeQueue) isLarge() bool {
	return q.keyCount.Load() > q.maxKeyCount/64 || q.storedBytes.Load() > q.maxStoredBytes/16
}

// ObserveRewrite implements store.ChangeWatcher.
func (q *writeQueue) ObserveRewrite() { q.rewriteCount.Add(1) }

// listWrites returns the oldest writes, through those of a view with commitCount commits.
func (q *writeQueue) listWrites(commitCount uint64) []*write {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.writes[:sort.Search(len(q.writes), func(index int) bool { return q.writes[index].commitCount > commitCount })])
}

// removeWrites removes a result of listWrites.
func (q *writeQueue) removeWrites(removed []*write) {
	for _, routed := range removed {
		q.keyCount.Add(-routed.keyCount.Load())
		q.storedBytes.Add(-routed.storedBytes.Load())
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writes = slices.Delete(q.writes, 0, len(removed))
}

// reserveKeysLocked returns false, and adds table to lostTables, if keyCount more keys exceed the queue's limit.
func (w *write) reserveKeysLocked(table commit.TableID, keyCount int) bool {
	if !w.lostTables[table] && w.queue.keyCount.Load()+w.keyCount.Load()+int64(keyCount) <= w.queue.maxKeyCount {
		w.keyCount.Add(int64(keyCount))
		return true
	} else if w.lostTables == nil {
		w.lostTables = map[commit.TableID]bool{}
	}
	w.lostTables[table] = true
	return false
}

// ObserveConflict implements derive.Observer.
func (w *write) ObserveConflict(conflict derive.Conflict) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	table := conflict.Table.ID
	if !w.reserveKeysLocked(table, 1) {
		return
	} else if w.conflicts == nil {
		w.conflicts, w.uniquePrefixes = map[commit.TableID]*recordRun{}, map[derive.RowID]bool{}
	}
	if getRun(w.conflicts, table).addRecord(conflict.RowKey, nil, previousRegular); conflict.Kind == merge.ConflictUnique {
		w.uniquePrefixes[derive.RowID{Table: table, Key: string(derive.EncodeConflictKey(conflict.Conflict, conflict.ConstraintValue, nil))}] = true
	}
}

// taskObserver implements derive.TaskObserver. Its buffers are reused.
type taskObserver struct {
	recordRun
	write             *write
	copiesRecords     bool
	hasUnknownWriters bool
	columns           columnMask // of the next record
}

var taskObserverPool = sync.Pool{New: func() any { return new(taskObserver) }}

// StartTask implements derive.Observer.
func (w *write) StartTask(table *schema.Table) derive.TaskObserver {
	task := taskObserverPool.Get().(*taskObserver)
	task.write, task.table, task.hasUnknownWriters, task.columns = w, table.ID, false, 0
	task.copiesRecords = w.queue.storedBytes.Load()+w.storedBytes.Load() < w.queue.maxStoredBytes
	return task
}

// ObserveOperation implements derive.TaskObserver.
func (t *taskObserver) ObserveOperation(dot causal.Dot, operation *commit.Operation) {
	t.writers = append(t.writers, dot)
	for index := range operation.Supersedes {
		t.columns |= maskColumn(operation.Supersedes[index].Column)
	}
	for index := range operation.Writes {
		if t.columns |= maskColumn(operation.Writes[index].Column); !operation.Writes[index].Origin.IsZero() { // its author can be of any scope
			t.columns = allColumns
		}
	}
}

// ObserveRecord implements derive.TaskObserver.
func (t *taskObserver) ObserveRecord(key, before, after []byte, isPlain bool) {
	previous, hasOperation := previousRegular, int(t.getWriterStart(len(t.edits))) < len(t.writers)
	if before == nil && after != nil {
		previous = previousAbsent
	} else if mayHaveMarker(before) {
		previous = previousUnknown
	}
	t.hasUnknownWriters = t.hasUnknownWriters || !hasOperation && (before != nil || after != nil)
	keepsOwners := hasOperation && isPlain && previous == previousRegular && !merge.HasForwardingEncoding(after)
	// The parts that are stored apart can be gone when an outdated copy is routed.
	if !hasOperation || !t.copiesRecords || len(after) > maxCopiedRecordBytes || merge.HasLargeValuesEncoding(after) || merge.HasArchiveEncoding(after) ||
		merge.HasForwardingEncoding(after) {
		after = nil
	}
	if t.addRecord(key, after, previous); keepsOwners {
		t.edits[len(t.edits)-1].columns = t.columns
	}
	t.columns = 0
}

// FinishTask implements derive.TaskObserver.
func (t *taskObserver) FinishTask() {
	if w := t.write; len(t.edits) > 0 {
		run := &recordRun{table: t.table, rows: *t.rows.Take(), edits: slices.Clone(t.edits), writers: slices.Clone(t.writers)}
		w.mutex.Lock()
		if w.hasUnknownWriters = w.hasUnknownWriters || t.hasUnknownWriters; w.reserveKeysLocked(t.table, max(len(run.edits), len(run.writers))) {
			w.runs = append(w.runs, run)
			w.storedBytes.Add(int64(len(run.rows.Data)))
		}
		w.mutex.Unlock()
	}
	t.write, t.edits, t.writers = nil, t.edits[:0], t.writers[:0]
	taskObserverPool.Put(t)
}

func mayHaveMarker(stored []byte) bool {
	return !merge.IsShownEncoding(stored) || merge.HasMarksEncoding(stored)
}
