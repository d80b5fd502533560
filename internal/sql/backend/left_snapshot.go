package backend

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/storage/store"
)

// A write's joins, subqueries and triggers need the latest rows, also if an earlier query's rows have changed. The transaction then leaves
// its snapshot, and in all else behaves as if it had stayed: a statement that shows, locks or changes anything that differs between the two fails,
// and so does a write that reads other rows than a query has.

// leaveSnapshots is advanceSnapshots for a write whose unlocked reads are outdated.
func (t *Transaction) leaveSnapshots(ctx context.Context) error {
	err := t.advanceSnapshots(ctx)
	if !errors.Is(err, store.ErrSerialization) || len(t.lockedTables) > 0 {
		return err
	}
	return t.moveSnapshots(func(opened *source) error {
		if err := opened.advanceSnapshot(ctx); !errors.Is(err, store.ErrSerialization) {
			return err
		}
		return opened.LeaveSnapshot(ctx, opened.writeReads)
	})
}

// HasLeftSnapshot reports whether the caller must call CheckPlainRead at the end of each query.
func (t *Transaction) HasLeftSnapshot() bool {
	return slices.ContainsFunc(t.sources, func(opened *source) bool { return opened.HasLeftSnapshot() })
}

// recordLeftComparison takes the result of a comparison with the snapshot that was left, and returns the error that the attempt will end with.
func (t *Transaction) recordLeftComparison(isUnchanged bool, err error) error {
	if err == nil && !isUnchanged {
		err = store.ErrSerialization
	}
	if t.attempt.leftSnapshotErr == nil {
		t.attempt.leftSnapshotErr = err
	}
	return t.attempt.leftSnapshotErr
}
