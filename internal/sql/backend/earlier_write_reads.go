package backend

import (
	"bytes"
	"context"
	"slices"

	"meshdb/internal/storage/store"
)

// A write's joins, subqueries and triggers lock nothing, but its changes depend on their rows, so the snapshot never moves past a change of those.
// InnoDB would have delayed that change until the commit. So a later statement that only reads that table again keeps the snapshot, and needs no error.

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

// repeatsChangedRead reports whether an earlier write has read rows of the table of read that have changed since. It is false for a table that
// the transaction has written, because the author of that change can have relied on not finding those writes.
func (s *source) repeatsChangedRead(read *store.Read) bool {
	return !slices.Contains(s.ListWrittenTables(), read.Table.ID) && slices.ContainsFunc(s.repeatableReads, func(earlier store.Read) bool {
		if earlier.Table.ID != read.Table.ID {
			return false
		}
		isCurrent, err := s.IsReadCurrent(&earlier)
		return !isCurrent && err == nil
	})
}

// canOverlap reports whether two reads can have a row in common. Only ranges of the primary key can be told apart.
func canOverlap(left, right *store.Read) bool {
	isBelow := func(lower, upper []byte) bool { return upper == nil || bytes.Compare(lower, upper) < 0 }
	return left.Table.ID == right.Table.ID && (left.Index != left.Table.Primary || right.Index != right.Table.Primary ||
		isBelow(left.Keys.Lower, right.Keys.Upper) && isBelow(right.Keys.Lower, left.Keys.Upper))
}
