package backend

import (
	"cmp"
	"context"
	"errors"
	"slices"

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

// checkUnlockedReads fails with store.ErrSerialization if one of the attempt's reads has another result in the latest view.
func (t *Transaction) checkUnlockedReads(ctx context.Context) error {
	for _, opened := range t.sources {
		for index := range opened.unlockedReads {
			if isCurrent, err := opened.IsReadCurrent(&opened.unlockedReads[index]); !isCurrent || err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err(), store.ErrSerialization)
			}
		}
	}
	return nil
}

// hasOutdatedObjects reports whether a view, trigger or routine was created, replaced or dropped since the snapshot.
func (t *Transaction) hasOutdatedObjects() bool {
	return slices.ContainsFunc(t.sources, func(opened *source) bool {
		latest := opened.GetView().Store.AcquireView()
		defer latest.Release()
		before, after := opened.GetView().GetCatalog(), latest.GetCatalog()
		return before != after && !slices.Equal(listObjectIDs(before), listObjectIDs(after))
	})
}

func listObjectIDs(catalog *schema.Catalog) (ids []schema.ID) {
	for _, database := range catalog.Databases {
		for _, object := range database.Objects {
			ids = append(ids, object.ID)
		}
	}
	return ids
}

// IsSnapshotFixed is false under RepeatableRead until a query without locks has read a table, and again after each wait for a row lock.
func (t *Transaction) IsSnapshotFixed() bool {
	return t.isolation != RepeatableRead || t.isSnapshotFixed
}

// FixSnapshot makes the queries of the transaction read the snapshots that it has.
func (t *Transaction) FixSnapshot() { t.isSnapshotFixed = true }

// StartPlainRead precedes a query without locks if the snapshot is not fixed. It moves to the latest snapshots. If it cannot,
// needsCheck is true, and the caller must call CheckPlainRead when the query has ended.
func (t *Transaction) StartPlainRead(ctx context.Context) (needsCheck bool, err error) {
	t.attempt.isPlainRead = true
	if t.hasUsedTable && t.isAnyTableHidden() { // the latest snapshot can have the partial work of LOCK TABLES
		t.attempt.checksPlainRead = true
	} else if err = t.advanceSnapshots(ctx); errors.Is(err, store.ErrSerialization) {
		t.attempt.checksPlainRead, err = true, nil
	}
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

// CheckPlainRead fails with store.ErrSerialization unless the latest snapshot gives the query the same rows.
func (t *Transaction) CheckPlainRead(ctx context.Context) error {
	t.endRanges()
	return t.checkUnlockedReads(ctx)
}

// notePlainRead follows each read of a stored or system table.
func (t *Transaction) notePlainRead() {
	t.isSnapshotFixed = t.isSnapshotFixed || t.attempt.isPlainRead && !t.attempt.checksPlainRead
}
