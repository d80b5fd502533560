package backend

import (
	"bytes"
	"context"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// A write's joins, subqueries and triggers lock nothing, but its changes depend on their rows, so the snapshot never moves past a change of those.
// InnoDB would have delayed that change until the commit. So a later write that only reads those rows again keeps the snapshot, and needs no error.

// recordUnlockedRead is recordRead for a read without a lock.
func (t *Transaction) recordUnlockedRead(opened *source, read store.Read) {
	statement := &t.Statement
	if t.addUnlockedRead(opened, read); !statement.IsWrite || statement.IsQuery && !statement.IsNested || t.attempt.writesOnlyTemporaryTables {
		t.recordRead(opened, read)
	} else if t.isolation == RepeatableRead {
		opened.statementWriteReads = opened.statementWriteReads.AddRead(read)
		if opened.HasLeftSnapshot() && slices.ContainsFunc(opened.reads, func(earlier store.Read) bool { return canOverlap(&earlier, &read) }) {
			_ = t.recordLeftComparison(opened.IsReadUnchangedSinceLeaving(new(read))) // IsStale reports it
		}
	}
}

// keepWriteReads follows a statement. If that has taken a new lock, the lock's previous holder can have changed the rows of earlier reads.
func (s *source) keepWriteReads(hasNewLock bool) {
	if hasNewLock {
		s.repeatableReads, s.hasLockedExistingRows = nil, true
	}
	for _, read := range s.statementWriteReads {
		s.writeReads, s.repeatableReads = s.writeReads.AddRead(read), s.repeatableReads.AddRead(read)
	}
	s.statementWriteReads = nil
}

func (s *source) advanceSnapshot(ctx context.Context) error {
	if s.HasLeftSnapshot() { // each use of the rows of reads is compared with the snapshot that was left
		return s.AdvanceSnapshot(ctx, s.writeReads)
	}
	return s.AdvanceSnapshot(ctx, slices.Concat(s.reads, s.writeReads))
}

// repeatsChangedRead reports whether the statement is a write, an earlier one has read the keys of read, and they have changed since.
func (t *Transaction) repeatsChangedRead(opened *source, read *store.Read) bool {
	isRepeated := t.Statement.IsWrite && slices.ContainsFunc(opened.repeatableReads, func(earlier store.Read) bool {
		if !containsKeys(&earlier, read) {
			return false
		}
		isCurrent, err := opened.IsReadCurrent(&earlier)
		return !isCurrent && err == nil
	})
	if isRepeated && !slices.Contains(opened.outdatedTables, read.Table.ID) {
		opened.outdatedTables = append(opened.outdatedTables, read.Table.ID)
	}
	return isRepeated
}

// writesOutdatedTable reports whether the transaction has written one of outdatedTables. The author of the change that it has
// not read can have relied on not finding that write.
func (s *source) writesOutdatedTable() bool {
	return slices.ContainsFunc(s.outdatedTables, func(table commit.TableID) bool { return slices.Contains(s.ListWrittenTables(), table) })
}

// NoteNamedLock follows a GET_LOCK of a lock that the session did not hold. Like a row lock, it orders the transaction after the lock's previous holder.
func (t *Transaction) NoteNamedLock() { t.attempt.hasNewLock = true }

func containsKeys(outer, inner *store.Read) bool {
	switch {
	case outer.IsHull:
		return false
	case outer.IsRowKey:
		return outer.Index == inner.Index && inner.IsRowKey && bytes.Equal(outer.Keys.Lower, inner.Keys.Lower)
	case len(outer.Keys.Lower) == 0 && outer.Keys.Upper == nil:
		return outer.Table.ID == inner.Table.ID
	}
	return outer.Index == inner.Index && bytes.Compare(outer.Keys.Lower, inner.Keys.Lower) <= 0 &&
		(outer.Keys.Upper == nil || inner.Keys.Upper != nil && bytes.Compare(inner.Keys.Upper, outer.Keys.Upper) <= 0)
}

// canOverlap reports whether two reads can have a row in common. Only ranges of the primary key can be told apart.
func canOverlap(left, right *store.Read) bool {
	isBelow := func(lower, upper []byte) bool { return upper == nil || bytes.Compare(lower, upper) < 0 }
	return left.Table.ID == right.Table.ID && (left.Index != left.Table.Primary || right.Index != right.Table.Primary ||
		isBelow(left.Keys.Lower, right.Keys.Upper) && isBelow(right.Keys.Lower, left.Keys.Upper))
}
