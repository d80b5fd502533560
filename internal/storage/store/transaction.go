package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// MaxTransactionBytes bounds the keys and values that one transaction writes. Every node holds a commit
// in memory to apply it. A million rows of 500 bytes fit.
const MaxTransactionBytes = 512 << 20

// Transaction is a snapshot plus a write set. It is not safe for concurrent use, and ends with Commit or
// Rollback.
type Transaction struct {
	// checkEpochReads guards a revert, resolution or merge, whose operations depend on the ancestry of commits.
	checkEpochReads func() error

	store   *Store
	view    *View
	unlock  []func()
	mode    lockMode
	pending Savepoint
	// earlierHeads, unless it is nil, has the heads of a snapshot in which the transaction wrote, and which it left for one with another revert.
	earlierHeads []causal.Dot
	// leftView is nil until LeaveSnapshot, and then the snapshot that its first call left.
	leftView *View
	// evaluatesAtCommit is true if the fold is the first to evaluate a row's expressions, and so must be cancellable.
	evaluatesAtCommit bool
	// contendedRows is set by Commit, to the rows that it validates.
	contendedRows *expectedRows
	// file holds what does not fit in memory. The transaction and each of its iterators retain it.
	file extsort.File
	// readers has an iterator for each table in which the transaction has looked up a row, once readCount is large.
	readers   map[*schema.Table]*Iterator
	readCount int
	// sharedTables lists the tables whose locks the transaction shares or, after ErrTableLocked, needs.
	sharedTables []commit.TableID
	// writesLocalTables is true once an operation on a node-local table was built.
	writesLocalTables bool
	generatedKeys     map[commit.TableID]generatedKeys
	// lease is nil until the transaction writes a lazy value.
	lease *transactionValues
	// fetches is nil unless SetValueFetches was called.
	fetches *ValueFetches
}

type lockMode int

const (
	modeConcurrent lockMode = iota
	modeSerial
	modeExclusive
)

// Savepoint is the uncommitted state of a transaction.
type Savepoint struct {
	// writes maps the key of a row to its values (transaction_values.go), or to nil if it is deleted. It also
	// holds index entries (transaction_scan.go), and the kinds of space below.
	writes              *kv.SpillingMap
	intents             intentMap
	byteCount, keyCount int
	// hasKeyUpdates is true after a Move, and hasLastValues once writes has an entry of kindLastValues.
	hasKeyUpdates, hasLastValues bool
	readLockCount                uint64
	catalog                      *schema.Catalog
	changes                      []schema.Change
	operations                   []byte
	operationCount               int
	// expected, spilled and keptConflicts are as in localCommit; see setOperations.
	expected      expectedRows
	spilled       *spilledBody
	keptConflicts derive.KeptConflicts
	migrationState
}

// Kinds of space that exist only in a write set.
const (
	kindLock       = 'l' // per table: the rows locked
	kindIndexFlag  = 'm' // per index: present once the index's entries are in the write set
	kindComputed   = 'n' // per table: row key -> the positions of MarkComputed, as varints
	kindCopied     = 'o' // per table: row key -> the source of MarkCopied
	kindLastValues = 'u' // per table: a row's key in the snapshot -> the values of recordLastValues
	kindReadLock   = 'q' // sequence number -> the table and row key of LockForRead
)

// Begin starts a transaction on the latest view. It blocks nobody, and its commit can lose a race.
func (s *Store) Begin() *Transaction { return s.beginOnView(s.AcquireView()) }

// beginOnView takes over the reference to view.
func (s *Store) beginOnView(view *View) *Transaction {
	transaction := &Transaction{store: s, view: view, file: extsort.File{Directory: s.database}, checkEpochReads: s.graph.WatchReads()}
	transaction.file.Retain()
	transaction.DiscardChanges()
	return transaction
}

// BeginSerial starts a transaction during which only small local commits are applied: no merge, schema
// change or other serial transaction. It suits DDL, reverts and branch merges.
func (s *Store) BeginSerial(ctx context.Context) (*Transaction, error) {
	return s.beginLocked(ctx, modeSerial, nil)
}

// BeginExclusive starts a transaction during which nothing else is applied, so that it cannot lose a
// race. It is the last resort of a statement that keeps losing.
func (s *Store) BeginExclusive(ctx context.Context) (*Transaction, error) {
	return s.beginLocked(ctx, modeExclusive, nil)
}

func (s *Store) beginLocked(ctx context.Context, mode lockMode, reservedRows *expectedRows) (*Transaction, error) {
	if err := s.mergeLock.acquire(ctx); err != nil {
		return nil, err
	}
	unlock := []func(){s.mergeLock.release}
	if mode == modeExclusive {
		s.exclusiveGate.Lock()
		unlock = append(unlock, s.exclusiveGate.Unlock)
	}
	if reservedRows != nil {
		// The gate waits for the small commits that were validated without the reservation.
		s.exclusiveGate.Lock()
		s.reservedRows.Store(reservedRows)
		s.exclusiveGate.Unlock()
		unlock = slices.Insert(unlock, 0, func() { s.reservedRows.Store(nil) })
	}
	transaction := s.Begin()
	transaction.mode, transaction.unlock = mode, unlock
	return transaction, nil
}

// Rollback ends the transaction. It does nothing if the transaction has ended. Open iterators stay valid.
func (t *Transaction) Rollback() {
	if t.view == nil {
		return
	}
	t.closeReaders()
	if t.lease != nil {
		t.lease.Release()
	}
	t.file.Release()
	t.view.Release()
	if t.leftView != nil {
		t.leftView.Release()
	}
	for _, unlock := range t.unlock {
		unlock()
	}
	t.view, t.leftView = nil, nil
}

func (t *Transaction) closeReaders() {
	for _, reader := range t.readers {
		_ = reader.Close() // each lookup has returned its error
	}
	t.readers, t.readCount = nil, 0
}

// GetView returns the snapshot that the transaction reads. It is valid until the transaction ends or advances.
func (t *Transaction) GetView() *View { return t.view }

// GetCatalog returns the schema, with the transaction's own changes.
func (t *Transaction) GetCatalog() *schema.Catalog { return t.pending.catalog }

// HasChanges reports whether the transaction has written or locked a row or changed the schema or a setting.
func (t *Transaction) HasChanges() bool {
	return t.HasRowChanges() || len(t.pending.changes)+len(t.pending.settings) > 0
}

// HasRowChanges reports whether the transaction has written a row.
func (t *Transaction) HasRowChanges() bool { return t.pending.byteCount > 0 }

// HasWritten reports whether the transaction has put or deleted the row at key.
func (t *Transaction) HasWritten(table *schema.Table, key []byte) bool {
	_, found := t.pending.writes.Get(kv.GetRowSpace(table.ID), key)
	return found
}

// GetLastChange returns the latest change of ChangeSchema, as Catalog.Plan completed it.
func (t *Transaction) GetLastChange() schema.Change {
	return t.pending.changes[len(t.pending.changes)-1]
}

// CreateSavepoint returns the current state, in constant time.
func (t *Transaction) CreateSavepoint() Savepoint { return t.pending.clone() }

// RollbackTo returns to a savepoint, which stays usable.
func (t *Transaction) RollbackTo(savepoint Savepoint) {
	if t.pending = savepoint.clone(); len(savepoint.changes) == 0 {
		t.pending.catalog = t.view.GetCatalog() // AdvanceSnapshot can have replaced it
	}
}

// DiscardChanges undoes every change and lock, and keeps the snapshot.
func (t *Transaction) DiscardChanges() {
	t.pending = Savepoint{writes: t.newWriteSet(), catalog: t.view.GetCatalog()}
}

func (t *Transaction) newWriteSet() *kv.SpillingMap {
	return kv.NewSpillingMap(&t.file, t.store.options.StepBytes)
}

func (s Savepoint) clone() Savepoint {
	s.writes, s.changes, s.operations = s.writes.Copy(), slices.Clip(s.changes), slices.Clip(s.operations)
	s.intents, s.keptConflicts = s.intents.clone(), slices.Clip(s.keptConflicts)
	return s
}

// ChangeSchema validates a schema change and applies it to the transaction's catalog. It must precede
// the transaction's row writes, except that a resolution's can follow AddOperations.
func (t *Transaction) ChangeSchema(change schema.Change) error {
	return t.changeSchema(change, t.collectDots)
}

// AddSchemaChanges adds changes that another store planned. They keep their IDs and apply as a peer's
// would, so one that cannot apply becomes a conflict. It must be the transaction's first change.
func (t *Transaction) AddSchemaChanges(changes []schema.Change) {
	t.pending.changes = changes
	t.pending.catalog = t.pending.catalog.Replay([]schema.Record{{Clock: math.MaxUint64, Changes: changes}})
}

// RevertSchemaChange is ChangeSchema for the inverse of a change of the commit reverted. If that commit undid
// a drop, the new drop has seen only what the original had and what reverts wrote since, so the original's
// conflicts reopen.
func (t *Transaction) RevertSchemaChange(inverse schema.Change, reverted *commit.Header) error {
	return t.changeSchema(inverse, func(table *schema.Table) (causal.Coverage, error) {
		if drop := t.view.GetCatalog().FindUndoneDrop(reverted.Dot, table.ID, inverse.Column); drop != nil {
			return t.view.ExtendDropCoverage(drop.Seen, table.ID, inverse.Column, func(stamp merge.Stamp) bool {
				return stamp.Kind == commit.KindRevert && stamp.Clock >= reverted.Clock
			})
		}
		return t.collectDots(table)
	})
}

// ExtendDropCoverage returns seen with the commits whose versions satisfy isSeen, in column or, if that is zero, in
// all of table. A coverage includes a commit's predecessors, so in each epoch it stops before the first unseen version.
func (v *View) ExtendDropCoverage(
	seen causal.Coverage, table commit.TableID, column commit.ColumnID, isSeen func(merge.Stamp) bool,
) (causal.Coverage, error) {
	uncovered := map[causal.Dot]bool{}
	err := v.ScanRows(table, func(_ []byte, row *merge.Record) error {
		for _, version := range row.Versions {
			if (column == 0 || version.Column.GetOwner() == column) && !seen.Covers(version.Dot) {
				uncovered[version.Dot] = uncovered[version.Dot] || isSeen(version.Stamp)
			}
		}
		return nil
	})
	extended, isStopped := causal.Coverage{}, map[causal.Epoch]bool{}
	maps.Copy(extended, seen)
	for _, dot := range slices.SortedFunc(maps.Keys(uncovered), causal.Dot.Compare) {
		if isStopped[dot.Epoch] = isStopped[dot.Epoch] || !uncovered[dot]; !isStopped[dot.Epoch] {
			extended.Add(dot)
		}
	}
	return extended, err
}

func (t *Transaction) changeSchema(change schema.Change, getSeen func(*schema.Table) (causal.Coverage, error)) error {
	// Finished operations and locks do not depend on the catalog.
	hasRowChanges := t.HasRowChanges()
	if hasRowChanges && (!change.Kind.IsOfResolution() || len(t.pending.writes.ListSpaces(kv.KindRow)) > 0) {
		return errors.New("a schema change cannot follow row changes in one transaction")
	}
	planned, catalog, err := t.pending.catalog.Plan(change, getSeen)
	if err != nil {
		return err
	}
	if t.pending.changes, t.pending.catalog = append(t.pending.changes, planned), catalog; !hasRowChanges {
		t.pending.writes = t.newWriteSet()
	}
	return nil
}

// collectDots returns a coverage of every version in table. For the table's rows it is equivalent to the
// node's version vector, and it needs no ancestry to interpret.
func (t *Transaction) collectDots(table *schema.Table) (causal.Coverage, error) {
	seen := causal.Coverage{}
	return seen, t.view.ScanRows(table.ID, func(_ []byte, row *merge.Record) error {
		for index := range row.Versions {
			seen.Add(row.Versions[index].Dot)
			seen.Add(row.Versions[index].GetOrigin()) // a restored row takes its dropped values along under their origin
		}
		return nil
	})
}

// Put inserts or updates the row whose primary key is in values, which is parallel to table.Columns. After a Delete
// of that key, it inserts another row. Constraints are checked at commit.
func (t *Transaction) Put(table *schema.Table, values []value.Value) (err error) {
	if table.MayHoldReferences {
		if values, err = t.storeLazyValues(table, table.AppendKey(nil, table.Primary, values), values); err != nil {
			return err
		}
	}
	return t.putRow(table, values)
}

func (t *Transaction) putRow(table *schema.Table, values []value.Value) error {
	values = slices.Clone(values)
	table.ComputeGenerated(values)
	key := table.AppendKey(nil, table.Primary, values)
	for _, index := range table.Indexes {
		if t.hasIndexEntries(index) {
			t.addIndexEntry(table, index, key, values)
		}
	}
	if hasNullReference(table, values) {
		if err := t.recordLastValues(table, key, values); err != nil {
			return err
		}
	}
	written, err := t.encodeWrittenRow(table, key, values)
	if err != nil {
		return err
	}
	return t.write(kv.GetRowSpace(table.ID), key, written)
}

// Delete deletes the row at key, if there is one.
func (t *Transaction) Delete(table *schema.Table, key []byte) error {
	return cmp.Or(t.recordLastValues(table, key, nil), t.vacateKey(table, key))
}

func (t *Transaction) vacateKey(table *schema.Table, key []byte) error {
	t.forgetRow(table.ID, key)
	return t.write(kv.GetRowSpace(table.ID), key, nil)
}

// Lock makes the commit fail with ErrSerialization if another commit changes the row at key first.
func (t *Transaction) Lock(table commit.TableID, key []byte) error {
	return t.write(kv.Space{Kind: kindLock, ID: uint64(table)}, key, nil)
}

// LockFingerprint is Lock for a caller that has read the row from the transaction's view, which saves the
// commit that read. fingerprint is the row's merge.Row.GetFingerprint.
func (t *Transaction) LockFingerprint(table commit.TableID, key []byte, fingerprint uint64) error {
	return t.write(kv.Space{Kind: kindLock, ID: uint64(table)}, key, kv.EncodeNumbers(fingerprint))
}

func (t *Transaction) write(target kv.Space, key, values []byte) error {
	if err := t.pending.writes.LimitMemory(); err != nil {
		return err
	}
	previous, replaced := t.pending.writes.Get(target, key)
	t.pending.writes.Set(target, key, values)
	if replaced {
		if target.Kind == kv.KindRow && previous == nil && values != nil {
			t.pending.intents.update(commit.TableID(target.ID), key, func(intent *keyIntent) { intent.isRemoved = true })
		}
		return t.addBytes(len(values) - len(previous))
	}
	t.pending.keyCount++
	return t.addBytes(len(key) + len(values))
}

func (t *Transaction) addBytes(byteCount int) error {
	if t.pending.byteCount += byteCount; t.pending.byteCount > MaxTransactionBytes {
		return ErrTransactionTooLarge
	}
	return nil
}

// AddOperations adds count operations, encoded by commit.AppendOperation, to the commit as they are. The
// transaction's reads do not see them, and they commute with other commits unless their rows are locked.
// A transaction has at most one operation or Put per row.
func (t *Transaction) AddOperations(body []byte, count int) error {
	t.pending.operations, t.pending.operationCount = append(t.pending.operations, body...), t.pending.operationCount+count
	return t.addBytes(len(body))
}

// MergeConcurrentWrites turns the write set into operations that no race validates. Commit, which must follow, then treats
// the commits since the snapshot as concurrent: an overlap opens a conflict. The caller has locked the written tables.
func (t *Transaction) MergeConcurrentWrites() error {
	local, err := t.buildCommit(CommitOptions{})
	if err != nil {
		return err
	}
	local.expected = expectedRows{}
	t.setOperations(local)
	return nil
}

// setOperations replaces the transaction's row changes by those of built. No other change may follow.
func (t *Transaction) setOperations(built *localCommit) {
	pending := &t.pending
	pending.writes, pending.expected, pending.spilled = t.newWriteSet(), built.expected, built.spilled
	pending.keptConflicts = built.keptConflicts
	pending.operations, pending.operationCount, pending.byteCount = built.commit.Body, built.commit.OperationCount, built.commit.GetBodyBytes()
}
