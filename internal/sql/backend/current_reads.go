package backend

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// This file keeps the reads that take no lock from being older than the locks and statements that precede them.
//
// A write or locking read checks them when it ends, if its snapshot is older than the statement or than one of its locks. A restart keeps
// the locks and takes a new snapshot, so a table that keeps changing does not restart the statement again.

// addUnlockedRead makes the running attempt depend on a read for which no lock has waited.
func (t *Transaction) addUnlockedRead(opened *source, read store.Read) {
	if t.checksUnlockedReads() && !isTemporary(opened.branchName) {
		opened.unlockedReads = opened.unlockedReads.AddRead(read)
	}
}

func (t *Transaction) checksUnlockedReads() bool {
	return t.attempt.checksPlainRead || !t.attempt.isPlainRead && t.Statement.WaitPolicy == WaitForRowLocks
}

// endRanges records the ranges of the scans that the statement has abandoned.
func (t *Transaction) endRanges() {
	for open := range t.cursors {
		if abandoned, isCursor := open.(*cursor); isCursor && abandoned.tracked != nil {
			abandoned.endRange()
		}
	}
}

// checkUnlockedReads fails with store.ErrSerialization if one of the attempt's reads has another result in the latest view, unless it repeats an earlier write's.
func (t *Transaction) checkUnlockedReads(ctx context.Context) error {
	for _, opened := range t.sources {
		for index := range opened.unlockedReads {
			read := &opened.unlockedReads[index]
			if isCurrent, err := opened.IsReadCurrent(read); err != nil || ctx.Err() != nil || !isCurrent && (t.attempt.hasNewLock || !t.Statement.readsInputs() || !opened.repeatsInput(read)) {
				return cmp.Or(err, ctx.Err(), store.ErrSerialization)
			}
		}
	}
	return nil
}

// NoteNamedLock follows a GET_LOCK of a lock that the session did not hold. Like a row lock, it orders the transaction after the lock's previous holder.
func (t *Transaction) NoteNamedLock() { t.attempt.hasNewLock = true }

// RecordUsedObject makes the running write depend on the definition of a view or routine.
func (t *Transaction) RecordUsedObject(used *schema.StoredObject) {
	if !slices.Contains(t.attempt.usedObjects, used.ID) {
		t.attempt.usedObjects = append(t.attempt.usedObjects, used.ID)
	}
}

// hasOutdatedObjects reports whether an object that the attempt has used, or the triggers of a written table, have changed since the snapshot.
func (t *Transaction) hasOutdatedObjects() bool {
	return slices.ContainsFunc(t.sources, func(opened *source) bool {
		latest := opened.GetView().Store.AcquireView()
		defer latest.Release()
		before, after := opened.GetView().GetCatalog(), latest.GetCatalog()
		if before == after {
			return false
		}
		written := opened.ListWrittenTables()
		return !slices.Equal(t.listRelevantObjects(before, written), t.listRelevantObjects(after, written))
	})
}

func (t *Transaction) listRelevantObjects(catalog *schema.Catalog, written []commit.TableID) (ids []schema.ID) {
	for _, database := range catalog.Databases {
		for _, object := range database.Objects {
			isRelevant := slices.Contains(t.attempt.usedObjects, object.ID)
			if object.Kind == schema.ObjectTrigger {
				table := database.GetTable(object.GetTriggerTableName())
				isRelevant = table != nil && slices.Contains(written, table.ID)
			}
			if isRelevant {
				ids = append(ids, object.ID)
			}
		}
	}
	return ids
}

// StartTemporaryWrite precedes a write that names no stored target and has no locking clause. It reads the snapshot of the transaction's queries.
func (t *Transaction) StartTemporaryWrite(ctx context.Context) (err error) {
	needsCheck := false
	if !t.IsSnapshotFixed() {
		needsCheck, err = t.advanceForQuery(ctx)
	}
	t.attempt.writesOnlyTemporaryTables = !needsCheck
	return err
}

// advanceForQuery moves to the latest snapshots if it can. Otherwise needsCheck is true if a lock on existing rows can be newer than they are.
func (t *Transaction) advanceForQuery(ctx context.Context) (needsCheck bool, _ error) {
	if t.hasUsedTable && t.isAnyTableHidden() { // the latest snapshot can have the partial work of LOCK TABLES
		return t.rowLocks.HasLocks(), nil
	} else if err := t.advanceSnapshots(ctx); !errors.Is(err, store.ErrSerialization) {
		return false, err
	}
	return t.attempt.hasNewLock || t.attempt.hadNewLock || slices.ContainsFunc(t.sources, func(opened *source) bool { return opened.hasLockedExistingRows }), nil
}

// IsSnapshotFixed is false under RepeatableRead until a query without locks has read a table, and again after each wait for a row lock.
func (t *Transaction) IsSnapshotFixed() bool {
	return t.isolation != RepeatableRead || t.isSnapshotFixed
}

// FixSnapshot makes the queries of the transaction read the snapshots that it has.
func (t *Transaction) FixSnapshot() { t.isSnapshotFixed = true }

// StartPlainRead precedes a query without locks if the snapshot is not fixed. After advanceForQuery, if
// needsCheck is true, the caller must call CheckPlainRead when the query has ended.
func (t *Transaction) StartPlainRead(ctx context.Context) (needsCheck bool, err error) {
	t.attempt.isPlainRead = true
	t.attempt.checksPlainRead, err = t.advanceForQuery(ctx)
	return t.attempt.checksPlainRead, err
}

// isAnyTableHidden reports whether another session holds a WRITE lock.
func (t *Transaction) isAnyTableHidden() bool {
	for name := range t.provider.hiddenTables.Range {
		if !slices.Contains(t.lockedTables, name.(TableIdentity)) {
			return true
		}
	}
	return false
}

// CancelPlainRead follows StartPlainRead if the query runs as a write.
func (t *Transaction) CancelPlainRead() {
	t.attempt.isPlainRead, t.attempt.checksPlainRead = false, false
}

// CheckPlainRead fails with store.ErrSerialization unless the latest snapshot gives the query the same rows, and so does one that was left.
func (t *Transaction) CheckPlainRead(ctx context.Context) error {
	t.endRanges()
	return cmp.Or(t.attempt.leftSnapshotErr, t.checkUnlockedReads(ctx))
}

// notePlainRead follows each read of a stored or system table.
func (t *Transaction) notePlainRead() {
	t.isSnapshotFixed = t.isSnapshotFixed || t.attempt.isPlainRead && !t.attempt.checksPlainRead
}
