package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"meshdb/internal/model/commit"
)

// This file holds the table locks of a node's local writers. Sync takes none. A writer takes them in ascending order,
// and never waits for one while it holds the merge lock.

// The weights of a table lock. A commit shares the lock of each table that it writes.
const SharedWeight, ExclusiveWeight = 1, math.MaxInt32

// ErrTableLocked asks the caller of ShareTableLocks to repeat the transaction with BeginRetry.
var ErrTableLocked = errors.New("another session holds the lock of a written table")

// TableLocks holds the table locks of a node and its branches. They outlast a branch's store, which closes when it is idle.
type TableLocks struct{ locks sync.Map }

// GetLock returns the lock of a table of a branch, or of the node if branchName is empty.
func (l *TableLocks) GetLock(branchName string, table commit.TableID) *semaphore.Weighted {
	type lockKey struct {
		branchName string
		table      commit.TableID
	}
	found, _ := l.locks.LoadOrStore(lockKey{strings.ToLower(branchName), table}, semaphore.NewWeighted(ExclusiveWeight))
	return found.(*semaphore.Weighted)
}

// TableLockTimeout bounds each wait for a table lock, which then fails with Cause.
type TableLockTimeout struct {
	Duration time.Duration
	Cause    error
}

type tableLockTimeoutKey struct{}

// WithTableLockTimeout returns a context whose waits for table locks have the given timeout.
func WithTableLockTimeout(ctx context.Context, timeout TableLockTimeout) context.Context {
	return context.WithValue(ctx, tableLockTimeoutKey{}, timeout)
}

// WaitForTableLock acquires weight of lock, unless ctx or its TableLockTimeout ends first.
func WaitForTableLock(ctx context.Context, lock *semaphore.Weighted, weight int64) error {
	timeout, hasTimeout := ctx.Value(tableLockTimeoutKey{}).(TableLockTimeout)
	if !hasTimeout {
		return lock.Acquire(ctx, weight)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout.Duration)
	defer cancel()
	err := lock.Acquire(waitContext, weight)
	if err != nil && ctx.Err() == nil {
		return timeout.Cause
	}
	return err
}

func (s *Store) getTableLock(table commit.TableID) *semaphore.Weighted {
	return s.options.TableLocks.GetLock(s.options.BranchName, table)
}

// ShareTableLocks shares the lock of each written table until the transaction ends, or fails with ErrTableLocked.
func (t *Transaction) ShareTableLocks() error {
	held := t.sharedTables
	t.sharedTables = t.ListWrittenTables()
	for _, table := range t.sharedTables {
		if slices.Contains(held, table) {
			continue
		}
		lock := t.store.getTableLock(table)
		if !lock.TryAcquire(SharedWeight) {
			return ErrTableLocked
		}
		t.unlock = append(t.unlock, func() { lock.Release(SharedWeight) })
	}
	return nil
}

// BeginRetry is BeginSerial for the next attempt of lost, which failed with ErrSerialization or ErrTableLocked. It first
// waits for the table locks that lost needed. Until it ends, other commits lose the race for the rows that the commit
// of lost wrote or locked. Writers of other rows do not wait.
func (s *Store) BeginRetry(ctx context.Context, lost *Transaction) (*Transaction, error) {
	var acquired []*semaphore.Weighted
	releaseLocks := func() {
		for _, lock := range acquired {
			lock.Release(SharedWeight)
		}
	}
	for _, table := range lost.sharedTables {
		lock := s.getTableLock(table)
		if err := WaitForTableLock(ctx, lock, SharedWeight); err != nil {
			releaseLocks()
			return nil, err
		}
		acquired = append(acquired, lock)
	}
	transaction, err := s.beginLocked(ctx, modeSerial, lost.contendedRows)
	if err != nil {
		releaseLocks()
		return nil, err
	}
	transaction.sharedTables, transaction.unlock = lost.sharedTables, append(transaction.unlock, releaseLocks)
	return transaction, nil
}
