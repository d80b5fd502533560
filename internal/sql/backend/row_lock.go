package backend

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/rowlock"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// This file takes the row locks of a node's sessions. They only keep transactions from losing races to each other: each commit is
// still validated, because sync takes none. After each lock, the statement checks that its snapshot is current there (isolation.go).

// RowLockTimeoutVariable holds the seconds that a statement waits for one row lock.
const RowLockTimeoutVariable = "innodb_lock_wait_timeout"

// WaitPolicy says what a statement does about another transaction's row lock.
type WaitPolicy int

// The policies. A schema change has IgnoreRowLocks.
const (
	IgnoreRowLocks WaitPolicy = iota
	WaitForRowLocks
	// ReturnOnRowLock is for a statement that holds table locks or excludes sync, and so must not wait. It gets ErrRowLocked.
	ReturnOnRowLock
)

var (
	// ErrRowLocked asks the caller to run the statement again with WaitForRowLocks.
	ErrRowLocked = fmt.Errorf("another transaction holds a row lock: %w", store.ErrSerialization)
	// ErrDeadlock is the store.ErrSerialization of a deadlock's victim.
	ErrDeadlock error = deadlockError{}

	errNoWait = mysql.NewSQLError(3572, "", "Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set.")
)

type deadlockError struct{}

func (deadlockError) Unwrap() error { return store.ErrSerialization }
func (deadlockError) Error() string {
	return "Deadlock found when trying to get lock; try restarting transaction"
}

// CountRowLockWaiters returns the number of statements that wait for a row lock.
func (p *Provider) CountRowLockWaiters() int { return p.rowLocks.CountWaiters() }

// rowLocker locks the rows of one store for the running statement.
type rowLocker struct {
	ctx         *sql.Context
	transaction *Transaction
	source      *source
	// clause is that of a locking read, or else zero.
	clause ReadLock
	// isForNewEntry is true for the keys and references that a write adds. They protect no read.
	isForNewEntry bool
	// isForSharedInput is true for the shared locks on the inputs of a write.
	isForSharedInput bool
}

func newRowLocker(ctx *sql.Context, locked *source) rowLocker {
	return rowLocker{ctx: ctx, transaction: getTransaction(ctx), source: locked}
}

// kindReference is the kind of the space, for each foreign key, in which new children share the value that they refer to.
// So they exclude the removal of their parent, and not its other updates.
const kindReference = 'f'

// isEnabled is false under LOCK TABLES, because the holder of a row lock can be waiting for the table's at its commit.
func (l rowLocker) isEnabled() bool {
	policy := l.transaction.Statement.WaitPolicy
	return (policy == ReturnOnRowLock || policy == WaitForRowLocks && len(l.transaction.lockedTables) == 0) && !isTemporary(l.source.branchName)
}

func (l rowLocker) getSpace(table *schema.Table, index *schema.Index) rowlock.Space {
	stored := kv.GetIndexSpace(table, index)
	return rowlock.Space{BranchName: l.source.branchName, Kind: stored.Kind, ID: stored.ID}
}

func (l rowLocker) acquireLock(request rowlock.Request) error {
	if !l.isEnabled() || l.tryLock(request) {
		return nil
	}
	err := l.waitForLock(request)
	l.transaction.attempt.hasFailedWait = err != nil && !errors.Is(err, errStaleSnapshot)
	return err
}

// tryLock takes the lock unless that needs a wait.
func (l rowLocker) tryLock(request rowlock.Request) (isGranted bool) {
	t, extensionCount := l.transaction, l.transaction.rowLocks.CountExtensions()
	switch isGranted = t.rowLocks.TryAcquire(request); {
	case t.rowLocks.CountExtensions() == extensionCount || l.isForNewEntry:
	case l.isForSharedInput:
		t.attempt.hasNewInputLock = true
	default:
		t.attempt.hasNewLock = true
	}
	return isGranted
}

func (l rowLocker) waitForLock(request rowlock.Request) error {
	t := l.transaction
	switch {
	case t.attempt.hasLostDeadlock || t.attempt.isStale && t.attempt.rowCount < minLongAttemptRowCount: // the next attempt can need other locks
		return errStaleSnapshot
	case l.clause.IsNoWait:
		return errNoWait
	case t.Statement.WaitPolicy == ReturnOnRowLock:
		return ErrRowLocked
	}
	seconds, _ := l.ctx.GetSessionVariable(l.ctx, RowLockTimeoutVariable)
	timeoutName := RowLockTimeoutVariable
	if override := l.clause.TimeoutSeconds; override != nil {
		timeoutName, seconds = "WAIT", *override
	}
	limited, cancel := context.WithTimeout(l.ctx, time.Duration(seconds.(int64))*time.Second)
	defer cancel()
	t.attempt.checksStaleness = true
	err := t.rowLocks.Acquire(limited, request)
	for errors.Is(err, rowlock.ErrStatementDeadlock) {
		t.rowLocks.ReleaseStatement()
		t.attempt.isStale, t.attempt.hasLostDeadlock, err = true, true, nil
		if !l.isForNewEntry { // the next attempt starts with this lock, since the same order of locks would deadlock again
			err = t.rowLocks.Acquire(limited, request)
		}
	}
	switch {
	case err == nil && t.attempt.hasLostDeadlock:
		return errStaleSnapshot
	case errors.Is(err, rowlock.ErrDeadlock):
		return ErrDeadlock
	case err == nil || l.ctx.Err() != nil:
		t.attempt.hasNewLock, t.isSnapshotFixed = true, t.isSnapshotFixed && l.isForSharedInput
		return l.ctx.Err()
	default:
		return mysql.NewSQLError(mysql.ERLockWaitTimeout, "", "Lock wait timeout exceeded; another transaction held a row lock for %s = %d seconds",
			timeoutName, seconds)
	}
}

// lockRow locks the row at key, which can be absent.
func (l rowLocker) lockRow(table *schema.Table, key []byte, mode rowlock.Mode) error {
	if scanned := l.transaction.attempt.scannedTable; scanned != nil && scanned.definition == table && bytes.Equal(l.transaction.attempt.scannedKey, key) {
		return nil
	}
	if err := l.acquireLock(rowlock.NewKeyRequest(l.getSpace(table, table.Primary), mode, key)); err != nil {
		return err
	}
	return l.checkRow(table, key)
}

// waitForWriters waits for the transactions that add entries which start with prefix to index, or write the rows in found, which
// has the snapshot's rows with such entries. It keeps no lock.
func (l rowLocker) waitForWriters(table *schema.Table, index *schema.Index, prefix []byte, found [][]value.Value) error {
	waitFor := func(request rowlock.Request) error {
		request.IsInstant = true
		return l.acquireLock(request)
	}
	var err error
	if !isUniqueKey(index, prefix) {
		err = waitFor(rowlock.NewRangeRequest(l.getSpace(table, index), rowlock.Shared, prefix, store.GetPrefixRange(prefix).Upper))
	} else if len(found) == 0 { // nobody can add a taken value, and whoever has locked it can be waiting for its row
		err = waitFor(rowlock.NewKeyRequest(l.getSpace(table, index), rowlock.Shared, prefix))
	}
	for ordinal := 0; ordinal < len(found) && err == nil; ordinal++ {
		err = waitFor(rowlock.NewKeyRequest(l.getSpace(table, table.Primary), rowlock.Shared, table.AppendKey(nil, table.Primary, found[ordinal])))
	}
	return err
}

// waitForEntries is waitForWriters, followed by checkEntries.
func (l rowLocker) waitForEntries(table *schema.Table, index *schema.Index, prefix []byte, found ...[]value.Value) error {
	if err := l.waitForWriters(table, index, prefix, found); err != nil {
		return err
	}
	return l.checkEntries(table, index, prefix)
}

// isUniqueKey reports whether prefix has a component for each column of a unique index.
func isUniqueKey(index *schema.Index, prefix []byte) bool {
	componentCount := 0
	for ; len(prefix) > 0; componentCount++ {
		prefix = prefix[value.GetKeyLength(prefix):]
	}
	return index.Unique && componentCount == len(index.Positions)
}

// lockNewEntries locks the keys that a row takes by changing from before, which is nil for an insert, to after.
func (l rowLocker) lockNewEntries(table *schema.Table, before, after []value.Value, hasNewKey bool) (err error) {
	if l.isForNewEntry = true; !l.isEnabled() {
		return nil
	}
	key := table.AppendKey(nil, table.Primary, after)
	if hasNewKey {
		err = l.lockRow(table, key, rowlock.Exclusive)
	}
	for _, index := range table.Indexes {
		if err != nil || !hasNewKey && hasSameKey(table, index, before, after) {
			continue
		}
		space, entry := l.getSpace(table, index), table.AppendKey(l.transaction.entryBuffer[:0], index, after)
		if !index.Unique || hasNull(after, index.Positions) {
			entry = append(entry, key...)
			err = l.acquireLock(rowlock.NewEntryRequest(space, entry))
		} else if err = l.acquireLock(rowlock.NewKeyRequest(space, rowlock.Exclusive, entry)); err == nil {
			err = l.checkEntries(table, index, entry)
		}
		l.transaction.entryBuffer = entry
	}
	return err
}

func (l rowLocker) newReferenceRequest(key *schema.ForeignKey, reference []byte, mode rowlock.Mode) rowlock.Request {
	space := rowlock.Space{BranchName: l.source.branchName, Kind: kindReference, ID: uint64(key.ID)}
	return rowlock.NewKeyRequest(space, mode, reference)
}

// lockParent excludes the removal of the parent of a new child. It first waits for a writer of the parent, which can still remove it.
func (l rowLocker) lockParent(key *schema.ForeignKey, reference []byte, parents [][]value.Value) error {
	if l.isForNewEntry = true; !l.isEnabled() {
		return nil
	} else if err := l.waitForWriters(key.Parent, key.ParentIndex, reference, parents); err != nil {
		return err
	} else if err := l.acquireLock(l.newReferenceRequest(key, reference, rowlock.Shared)); err != nil {
		return err
	}
	return l.checkEntries(key.Parent, key.ParentIndex, reference)
}

// lockRemovedReferences excludes new children of the values that a row loses by changing from before to after, which is nil for a deletion.
func (l rowLocker) lockRemovedReferences(table *schema.Table, before, after []value.Value) (err error) {
	for _, key := range table.ReferencedBy {
		isChanged := func(position int) bool { return !bytes.Equal(before[position], after[position]) }
		if err != nil || after != nil && !slices.ContainsFunc(key.ParentIndex.Positions[:key.ColumnCount], isChanged) {
			continue
		}
		if reference := cascade.EncodeReferenced(key, before); reference != "" {
			err = l.acquireLock(l.newReferenceRequest(key, []byte(reference), rowlock.Exclusive))
		}
	}
	return err
}

func (l rowLocker) checksStaleness() bool {
	attempt, statement := &l.transaction.attempt, &l.transaction.Statement
	return (attempt.checksStaleness || statement.LocksRows || statement.IsNested) && !attempt.isStale && attempt.restartCost < maxRestartCost &&
		statement.WaitPolicy == WaitForRowLocks && !isTemporary(l.source.branchName)
}

func (l rowLocker) checkRow(table *schema.Table, key []byte) error {
	l.transaction.attempt.rowCount++
	if err := l.transaction.recordLeftComparison(l.source.IsRowUnchangedSinceLeaving(table, key)); err != nil || !l.checksStaleness() {
		return err
	}
	return l.recordStaleness(l.source.IsRowCurrent(table, key))
}

func (l rowLocker) checkRead(read *store.Read) error {
	if err := l.transaction.recordLeftComparison(l.source.IsReadUnchangedSinceLeaving(read)); err != nil || !l.checksStaleness() {
		return err
	}
	return l.recordStaleness(l.source.IsReadCurrent(read))
}

// checkEntries is checkRead for the entries of index that start with prefix.
func (l rowLocker) checkEntries(table *schema.Table, index *schema.Index, prefix []byte) error {
	if !l.checksStaleness() && !l.source.HasLeftSnapshot() {
		return nil
	}
	isRowKey := index == table.Primary && isUniqueKey(index, prefix)
	return l.checkRead(&store.Read{Table: table, Index: index, Keys: store.GetPrefixRange(prefix), IsRowKey: isRowKey, Positions: []int{}})
}

// recordStaleness stops a short statement that has read outdated rows. A longer one goes on and takes all of its locks, so that it
// runs only once more.
func (l rowLocker) recordStaleness(isCurrent bool, err error) error {
	attempt := &l.transaction.attempt
	if attempt.isStale = !isCurrent && err == nil; attempt.isStale && attempt.rowCount < minLongAttemptRowCount {
		return errStaleSnapshot
	}
	return err
}
