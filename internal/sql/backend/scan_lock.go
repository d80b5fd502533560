package backend

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/sql/rowlock"
	"meshdb/internal/storage/store"
)

// This file locks and records the ranges that a Scan reads.

// ReadLock describes a locking clause.
type ReadLock struct {
	IsShared, IsNoWait, SkipsLocked bool
	// TimeoutSeconds is the n of WAIT n, or nil.
	TimeoutSeconds *int64
}

// WithReadLock returns a table whose scans take lock, or nil unless original is a stored table that other sessions can write.
// The clause of an inner query stays, unless lock is stronger.
func WithReadLock(original sql.Table, lock ReadLock) sql.Table {
	stored, isStored := original.(*table)
	if !isStored || stored.past != nil || stored.IsTemporary() {
		return nil
	}
	locked := *stored
	if inner := stored.readLock; inner != nil {
		isShared := lock.IsShared && inner.IsShared
		lock, lock.IsShared = *inner, isShared
	}
	locked.readLock = &lock
	return &locked
}

// isLockingRead is false for the clause of a view, and for a shared lock in a transaction that cannot write.
func (s *Scan) isLockingRead() bool {
	return s.table.readLock != nil && s.transaction.Statement.LocksRows
}

// FormatSearchedTable returns a Statement.SearchedTable. An empty databaseName is the current one.
func FormatSearchedTable(databaseName, tableName string) string {
	return databaseName + "\x00" + tableName
}

// isSearched reports whether t is the Statement.SearchedTable.
func (t *table) isSearched(ctx *sql.Context) bool {
	databaseName, tableName, _ := strings.Cut(getTransaction(ctx).Statement.SearchedTable, "\x00")
	return strings.EqualFold(tableName, t.Name()) && strings.EqualFold(cmp.Or(databaseName, ctx.GetCurrentDatabase()), t.getDatabaseName())
}

// scanLocks says what a Scan locks.
type scanLocks struct {
	rowLocker
	mode rowlock.Mode
	// isRead is true for a locking read, and isInput for the input of a write. Both are false for the search of an UPDATE or DELETE.
	isRead, isInput bool
	// waitsForRanges is true if the scan waits for every lock in its ranges. If it also holdsRanges, it locks them and all of their
	// rows. Otherwise it locks only the rows that it returns.
	waitsForRanges, holdsRanges bool
}

// maxUnheldRestartCost is the cost of restarts from which a ReadCommitted statement holds its ranges, so that inserts cannot starve it.
const maxUnheldRestartCost = 8

// chooseLocks returns nil if s, whose ranges are set, locks nothing.
func (s *Scan) chooseLocks(ctx *sql.Context) *scanLocks {
	t, isRead := s.transaction, s.isLockingRead()
	isWholeTable := len(s.remaining) == 1 && len(s.remaining[0].Lower) == 0 && s.remaining[0].Upper == nil
	// A search of the whole table would stop all other writers. It is locked only if later statements depend on its result.
	if s.table.IsTemporary() || s.table.past != nil || !isRead && (!s.isSearch || isWholeTable && (t.isolation != RepeatableRead || t.Statement.HasSubquery)) {
		if !s.isOnlySearch() && t.locksInput(s.table) {
			return newInputLocks(ctx, s.source, s.table)
		}
		return nil
	}
	locks := &scanLocks{rowLocker: newRowLocker(ctx, s.source), mode: rowlock.Exclusive, isRead: isRead}
	if isRead {
		locks.clause = *s.table.readLock
		t.recordGuardTable(s.source, s.table)
	}
	locks.waitsForRanges = !locks.clause.SkipsLocked
	locks.holdsRanges = locks.waitsForRanges && (t.isolation != ReadCommitted || t.attempt.restartCost >= maxUnheldRestartCost)
	if locks.clause.IsShared && !s.isSearch {
		locks.mode = rowlock.Shared
	}
	return locks
}

// isCheckedAtEnd reports whether no lock keeps the ranges of s current, so that the statement must check them when it ends.
func (s *Scan) isCheckedAtEnd() bool {
	if s.locks != nil {
		return !s.locks.waitsForRanges
	}
	return s.table.past == nil && s.transaction.checksUnlockedReads() && !s.isOnlySearch()
}

// isOnlySearch reports whether s is the only scan of a client's UPDATE or DELETE. Without locks, its snapshot is the statement's own, and it checks each row that it writes.
func (s *Scan) isOnlySearch() bool {
	return s.isSearch && !s.transaction.Statement.HasSubquery && !s.transaction.Statement.IsNested
}

// trackedRange is the part of a cursor's range that its scan has read.
type trackedRange struct {
	scan *Scan
	read store.Read
	// lastEntryKey ends the part, unless isComplete.
	lastEntryKey []byte
	isComplete   bool
}

// startTracking precedes the first read of s.current.
func (s *Scan) startTracking(isRowKey bool) {
	if s.locks == nil && s.transaction.isolation != RepeatableRead && !s.isCheckedAtEnd() {
		return
	}
	keys := store.KeyRange{Lower: bytes.Clone(s.current.Lower), Upper: bytes.Clone(s.current.Upper), Reverse: s.current.Reverse}
	tracked := &trackedRange{scan: s, read: store.Read{Table: s.table.definition, Index: s.index, Keys: keys, IsRowKey: isRowKey, Positions: s.cursor.positions}}
	if s.condition != nil && len(s.current.wholeValues) == 0 && s.skip.remainingCount == 0 {
		tracked.read.TestedPositions = make([]int, len(s.testedColumns))
		for ordinal, column := range s.testedColumns {
			tracked.read.TestedPositions[ordinal] = s.table.positions[column]
		}
	}
	s.cursor.tracked = tracked
}

// extendRange follows each read of the range. entryKey is nil once the scan has read, or is going to read, all of it.
// isOneRow is true if the range is the primary key of a row.
func (r *trackedRange) extendRange(entryKey []byte, isOneRow bool) error {
	if r == nil || r.isComplete {
		return nil
	}
	r.lastEntryKey, r.isComplete = append(r.lastEntryKey[:0], entryKey...), entryKey == nil
	locks := r.scan.locks
	if locks == nil || !locks.waitsForRanges {
		return nil
	}
	if s := r.scan; locks.holdsRanges && !isOneRow && s.transaction.isolation != Autocommit { // the commit checks a written row itself
		s.transaction.recordGuardTable(s.source, s.table)
	}
	space, keys := locks.getSpace(r.read.Table, r.read.Index), r.getKeys()
	var request rowlock.Request
	if r.read.IsRowKey {
		request = rowlock.NewKeyRequest(space, locks.mode, keys.Lower)
	} else {
		request = rowlock.NewRangeRequest(space, locks.mode, keys.Lower, keys.Upper)
	}
	request.IsInstant = !locks.holdsRanges && !isOneRow
	return r.discardIfFailed(locks.acquireLock(request))
}

// discardIfFailed returns err, the result of a lock request. After a timeout the lock's holder changes the range, which the transaction has then not read.
func (r *trackedRange) discardIfFailed(err error) error {
	if err != nil && r != nil && r.scan.transaction.attempt.hasFailedWait {
		r.lastEntryKey, r.isComplete = nil, false
	}
	return err
}

func (r *trackedRange) getKeys() store.KeyRange {
	keys := r.read.Keys
	if !r.isComplete && keys.Reverse {
		keys.Lower = r.lastEntryKey
	} else if !r.isComplete {
		keys.Upper = store.GetPrefixRange(r.lastEntryKey).Upper
	}
	return keys
}

// finishRange records the part that was read.
func (r *trackedRange) finishRange() {
	if !r.isComplete && len(r.lastEntryKey) == 0 {
		return
	}
	r.read.Keys = r.getKeys()
	s, locks := r.scan, r.scan.locks
	switch {
	case locks != nil && locks.isInput:
		s.transaction.recordLockedInput(s.source, r.read)
	case s.isCheckedAtEnd() && locks == nil:
		s.transaction.recordUnlockedRead(s.source, r.read)
	case s.isCheckedAtEnd(): // the rows that SKIP LOCKED omits are about to change
		s.transaction.addUnlockedRead(s.source, r.read)
	default:
		if locks != nil && locks.checkRead(&r.read) != nil {
			s.transaction.attempt.isStale = true // after a read error too, which the next attempt returns
		}
		s.transaction.recordRead(s.source, r.read)
	}
}

// lockScannedRow locks the row at key. It returns false if SKIP LOCKED omits the row.
func (s *Scan) lockScannedRow(key []byte) (isLocked bool, err error) {
	locks, table := s.locks, s.table.definition
	switch {
	case locks.isInput: // finishRange checks the columns that were read
		if s.transaction.attempt.rowCount++; s.index != table.Primary {
			err = locks.acquireLock(rowlock.NewKeyRequest(locks.getSpace(table, table.Primary), locks.mode, key))
		}
		return err == nil, err
	case locks.holdsRanges && s.index == table.Primary:
		err = locks.checkRow(table, key)
	case locks.waitsForRanges || !locks.isEnabled():
		err = locks.lockRow(table, key, locks.mode)
	case locks.tryLock(rowlock.NewKeyRequest(locks.getSpace(table, table.Primary), locks.mode, key)):
		err = locks.checkRow(table, key)
	default:
		return false, nil
	}
	if attempt := &s.transaction.attempt; err == nil && locks.mode == rowlock.Exclusive {
		attempt.scannedTable, attempt.scannedKey = s.table, append(attempt.scannedKey[:0], key...)
	}
	if err == nil && locks.isRead {
		err = s.source.LockForRead(table.ID, key)
	}
	return err == nil, err
}
