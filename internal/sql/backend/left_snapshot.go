package backend

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"meshdb/internal/storage/store"
)

// A write's joins, subqueries and triggers need the latest rows, also if an earlier query's rows have changed. The transaction then leaves
// its snapshot, and in all else behaves as if it had stayed: a statement that shows, locks or changes anything that differs between the two fails,
// and so does a write that reads other rows than a query has.

// leaveSnapshots is advanceSnapshots for a write whose inputs are outdated.
func (t *Transaction) leaveSnapshots(ctx context.Context) error {
	err := t.advanceSnapshots(ctx)
	if !errors.Is(err, store.ErrSerialization) || len(t.lockedTables) > 0 {
		return err
	}
	return t.moveSnapshots(func(opened *source) error {
		if err := opened.advanceSnapshot(ctx); !errors.Is(err, store.ErrSerialization) {
			return err
		}
		return opened.LeaveSnapshot(ctx, opened.inputs)
	})
}

// HasLeftSnapshot reports whether the caller must call CheckPlainRead at the end of each query.
func (t *Transaction) HasLeftSnapshot() bool {
	return slices.ContainsFunc(t.sources, func(opened *source) bool { return opened.HasLeftSnapshot() })
}

// compareInputWithQueries keeps a write from reading other rows than a query of the transaction has.
func (t *Transaction) compareInputWithQueries(opened *source, input *store.Read) {
	if opened.HasLeftSnapshot() && slices.ContainsFunc(opened.reads, func(earlier store.Read) bool { return canOverlap(&earlier, input) }) {
		_ = t.recordLeftComparison(opened.IsReadUnchangedSinceLeaving(input)) // IsStale reports it
	}
}

// canOverlap reports whether two reads can have a row in common. Only ranges of the primary key can be told apart.
func canOverlap(left, right *store.Read) bool {
	isBelow := func(lower, upper []byte) bool { return upper == nil || bytes.Compare(lower, upper) < 0 }
	return left.Table.ID == right.Table.ID && (left.Index != left.Table.Primary || right.Index != right.Table.Primary ||
		isBelow(left.Keys.Lower, right.Keys.Upper) && isBelow(right.Keys.Lower, left.Keys.Upper))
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
