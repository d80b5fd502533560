package backend

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"golang.org/x/sync/semaphore"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// This file holds the table locks of a node's sessions. A commit shares the lock of each table that it writes. LOCK
// TABLES, and a statement that keeps losing races, take it exclusively. Sync takes none.

// TableIdentity identifies a table of the node or of a branch.
type TableIdentity struct {
	branchName string
	id         commit.TableID
}

func (n TableIdentity) compare(other TableIdentity) int {
	return cmp.Or(cmp.Compare(n.branchName, other.branchName), cmp.Compare(n.id, other.id))
}

// deadlockTimeout bounds the wait of a session that holds a table lock for another, whose holder can be waiting for it.
const deadlockTimeout = time.Second

// partialLockTimeout bounds how long a statement holds some of the locks that it needs while it waits for another.
const partialLockTimeout = 50 * time.Millisecond

type tableLock struct {
	weights *semaphore.Weighted
	// readableFrom is the least Provider.unlockCount at which a snapshot has no partial work of a WRITE lock's holder.
	readableFrom atomic.Uint64
	// holderCommitCount grows with each commit to the table by the holder of any WRITE lock, who reaches further tables through triggers and cascades.
	holderCommitCount atomic.Uint64
}

// guardVersion changes whenever a session that ignores row locks can have written a table.
type guardVersion struct{ readableFrom, holderCommitCount uint64 }

func (l *tableLock) getGuardVersion() guardVersion {
	return guardVersion{l.readableFrom.Load(), l.holderCommitCount.Load()}
}

func (p *Provider) getTableLock(name TableIdentity) *tableLock {
	found, exists := p.tableLocks.Load(name)
	if !exists {
		found, _ = p.tableLocks.LoadOrStore(name, &tableLock{weights: p.store.GetOptions().TableLocks.GetLock(name.branchName, name.id)})
	}
	return found.(*tableLock)
}

// ListStoredTables returns the tables that resolve, which binds a statement, uses directly or through views.
func ListStoredTables(ctx *sql.Context, resolve func()) (names []TableIdentity) {
	for _, used := range RecordDependencies(ctx, resolve).tables {
		if !isTemporary(used.branchName) {
			names = append(names, TableIdentity{used.branchName, used.definition.ID})
		}
	}
	return names
}

// acquireLocks takes weight of the lock of each table of names, except those that the session holds, and returns them.
//
// The holder of LOCK TABLES can need further tables, through triggers and cascades, and in any order. So this waits for a
// lock that stays taken without holding the earlier ones, and then starts over.
func (t *Transaction) acquireLocks(ctx *sql.Context, names []TableIdentity, weight int64) (acquired []TableIdentity, _ error) {
	slices.SortFunc(names, TableIdentity.compare)
	for index := 0; index < len(names); index++ {
		name := names[index]
		if slices.Contains(t.lockedTables, name) || slices.Contains(acquired, name) {
			continue
		}
		weights := t.provider.getTableLock(name).weights
		if !weights.TryAcquire(weight) && (len(acquired) == 0 || !t.waitBriefly(ctx, weights, weight)) {
			if len(acquired) > 0 {
				t.releaseLocks(acquired, weight)
				acquired, index = nil, -1
			}
			if err := t.waitForLock(ctx, weights, weight); err != nil {
				return nil, err
			}
		}
		acquired = append(acquired, name)
	}
	return acquired, nil
}

// waitBriefly reports whether it has acquired weight within partialLockTimeout.
func (t *Transaction) waitBriefly(ctx *sql.Context, weights *semaphore.Weighted, weight int64) bool {
	limited, cancel := context.WithTimeout(ctx, partialLockTimeout)
	defer cancel()
	return t.waitForLock(ctx.WithContext(limited), weights, weight) == nil
}

func (t *Transaction) waitForLock(ctx *sql.Context, weights *semaphore.Weighted, weight int64) error {
	if slices.ContainsFunc(t.sources, func(opened *source) bool { return opened.isLocked }) {
		return store.ErrSerialization // sync would wait too
	}
	return store.WaitForTableLock(t.LimitLockWaits(ctx), weights, weight)
}

// LimitLockWaits returns ctx with the session's timeout for table locks.
func (t *Transaction) LimitLockWaits(ctx *sql.Context) *sql.Context {
	timeout := store.TableLockTimeout{Duration: deadlockTimeout, Cause: store.ErrSerialization}
	if len(t.lockedTables) == 0 {
		seconds, _ := ctx.GetSessionVariable(ctx, "lock_wait_timeout")
		timeout.Duration = time.Duration(seconds.(int64)) * time.Second
		timeout.Cause = mysql.NewSQLError(mysql.ERLockWaitTimeout, "", "another session held a table lock for lock_wait_timeout = %d seconds", seconds)
	}
	return ctx.WithContext(store.WithTableLockTimeout(ctx, timeout))
}

func (t *Transaction) releaseLocks(names []TableIdentity, weight int64) {
	for _, name := range names {
		t.provider.getTableLock(name).weights.Release(weight)
	}
}

// LockTables makes other sessions' commits to the tables of names wait until unlock, which does not depend on the end of
// the transaction. New snapshots of the tables in hiddenNames, which names must include, wait too.
func (t *Transaction) LockTables(ctx *sql.Context, names, hiddenNames []TableIdentity) (unlock func(), _ error) {
	acquired, err := t.acquireLocks(ctx, names, store.ExclusiveWeight)
	if err != nil {
		return nil, err
	}
	for _, name := range hiddenNames {
		t.provider.getTableLock(name).readableFrom.Store(math.MaxUint64)
		t.provider.hiddenTables.Store(name, nil)
	}
	t.lockedTables = append(t.lockedTables, acquired...)
	return func() {
		t.lockedTables = slices.DeleteFunc(t.lockedTables, func(name TableIdentity) bool { return slices.Contains(acquired, name) })
		for _, name := range hiddenNames {
			t.provider.getTableLock(name).readableFrom.Store(t.provider.unlockCount.Add(1))
			t.provider.hiddenTables.Delete(name)
		}
		t.releaseLocks(acquired, store.ExclusiveWeight)
	}, nil
}

// TableLockedError asks the caller to call WaitForTables and run the statement again.
type TableLockedError struct{ Name TableIdentity }

func (*TableLockedError) Error() string {
	return "another session holds a WRITE lock on a table of the statement"
}

// checkReadable fails if the snapshot can hold partial work under a WRITE lock on a table, and the statement can still take
// another. If it cannot, and writes or locks rows, the transaction's commit will fail.
func (t *Transaction) checkReadable(name TableIdentity) error {
	if isTemporary(name.branchName) {
		return nil
	}
	lock := t.provider.getTableLock(name)
	if t.unlockCount >= lock.readableFrom.Load() || slices.Contains(t.lockedTables, name) || slices.Contains(t.readableTables, name) {
		return nil
	} else if t.Statement.CanRestart && len(t.lockedTables) == 0 {
		return &TableLockedError{name}
	}
	if (t.Statement.IsWrite || t.Statement.LocksRows) && (t.overlapsUnlock || slices.Contains(t.hiddenTables, name)) && !slices.Contains(t.partialTables, name) {
		t.partialTables = append(t.partialTables, name)
	}
	return nil
}

// recordGuardTable precedes a locking read of a table, that of a write's input, or the range lock of a transaction's search for rows to write. The holder of a WRITE lock ignores the row locks.
func (t *Transaction) recordGuardTable(opened *source, read *table) {
	name := TableIdentity{read.branchName, read.definition.ID}
	if _, isRecorded := opened.guardTables[name]; isRecorded || len(t.lockedTables) > 0 || t.Statement.WaitPolicy == IgnoreRowLocks {
		return
	} else if opened.guardTables == nil {
		opened.guardTables = map[TableIdentity]guardVersion{}
	}
	opened.guardTables[name] = t.provider.getTableLock(name).getGuardVersion()
}

// acquireCommitLocks shares the locks of the written tables and of the guardTables of opened. It fails if the guardVersion of one of the latter has changed since its read.
func (t *Transaction) acquireCommitLocks(ctx *sql.Context, opened *source, written []TableIdentity) ([]TableIdentity, error) {
	if len(written) == 0 {
		return nil, nil
	}
	shared, err := t.acquireLocks(ctx, slices.AppendSeq(slices.Clone(written), maps.Keys(opened.guardTables)), store.SharedWeight)
	for name, version := range opened.guardTables {
		if err == nil && t.provider.getTableLock(name).getGuardVersion() != version {
			t.releaseLocks(shared, store.SharedWeight)
			return nil, store.ErrSerialization
		}
	}
	return shared, err
}

// countHolderCommit both precedes and follows a commit to the tables of written, so that a read at any time before its end counts.
func (t *Transaction) countHolderCommit(written []TableIdentity) {
	if !slices.ContainsFunc(t.lockedTables, func(name TableIdentity) bool {
		_, isHidden := t.provider.hiddenTables.Load(name)
		return isHidden
	}) {
		return
	}
	for _, name := range written {
		t.provider.getTableLock(name).holderCommitCount.Add(1)
	}
}

// recordHiddenTables follows the taking of a snapshot, before which Provider.unlockCount was unlockCount.
func (t *Transaction) recordHiddenTables(unlockCount uint64) {
	for name := range t.provider.hiddenTables.Range {
		t.hiddenTables = append(t.hiddenTables, name.(TableIdentity))
	}
	t.overlapsUnlock = t.overlapsUnlock || t.provider.unlockCount.Load() != unlockCount
}

// WaitForTables replaces the transaction's snapshots, which must be unused, by ones taken while nobody has locked any
// table of names.
func (t *Transaction) WaitForTables(ctx *sql.Context, names []TableIdentity) error {
	t.Rollback()
	acquired, err := t.acquireLocks(ctx, names, store.SharedWeight)
	defer t.releaseLocks(acquired, store.SharedWeight)
	for index := 0; err == nil && index < len(names); index++ {
		_, err = t.TakeSnapshot(ctx, names[index].branchName)
	}
	t.readableTables = names
	return err
}

// appendRelatedTables appends the tables that a foreign key connects to any of names.
func appendRelatedTables(names []TableIdentity, catalog *schema.Catalog) []TableIdentity {
	for _, name := range names {
		table := catalog.Tables[name.id]
		for _, key := range slices.Concat(table.ForeignKeys, table.ReferencedBy) {
			if key.Parent != nil {
				names = append(names, TableIdentity{name.branchName, key.Child.ID}, TableIdentity{name.branchName, key.Parent.ID})
			}
		}
	}
	return names
}
