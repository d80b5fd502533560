package backend

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// A write's joins, subqueries and triggers lock nothing, and show the client nothing, so a change of what they have read does not keep the
// snapshot from moving. The transaction can then no longer change or lock those rows: it could delete one that it has not copied, or find none to delete
// because another transaction has moved it too.

// recordUnlockedRead is recordRead for a read without a lock.
func (t *Transaction) recordUnlockedRead(opened *source, read store.Read) {
	statement := &t.Statement
	if t.addUnlockedRead(opened, read); !statement.IsWrite || statement.IsQuery && !statement.IsNested || t.attempt.writesOnlyTemporaryTables {
		t.recordRead(opened, read)
	} else if t.isolation == RepeatableRead {
		opened.statementWriteReads = opened.statementWriteReads.AddRead(read)
	}
}

// maxAdvanceCount bounds the attempts of advanceSnapshot, each of which a new commit can fail.
const maxAdvanceCount = 8

// advanceSnapshot moves each of writeReads that has changed to outdatedReads.
func (s *source) advanceSnapshot(ctx context.Context) (err error) {
	for range maxAdvanceCount {
		if err = s.AdvanceSnapshot(ctx, slices.Concat(s.reads, s.writeReads)); !errors.Is(err, store.ErrSerialization) {
			return err
		}
		var current store.ReadSet
		for _, read := range s.writeReads {
			if isCurrent, readErr := s.IsReadCurrent(&read); readErr != nil {
				return readErr
			} else if isCurrent {
				current = append(current, read)
			} else {
				s.outdatedReads = s.outdatedReads.AddRead(read)
			}
		}
		if len(current) == len(s.writeReads) {
			return err
		}
		s.writeReads = current
	}
	return err
}

// checkOutdatedReads fails if keys of index can have a row of one of outdatedReads. Only ranges of the primary key can be told apart.
func (s *source) checkOutdatedReads(table *schema.Table, index *schema.Index, keys store.KeyRange) error {
	isBelow := func(lower, upper []byte) bool { return upper == nil || bytes.Compare(lower, upper) < 0 }
	for _, read := range s.outdatedReads {
		if read.Table.ID == table.ID && (read.Index != read.Table.Primary || index != table.Primary || isBelow(keys.Lower, read.Keys.Upper) && isBelow(read.Keys.Lower, keys.Upper)) {
			return store.ErrSerialization
		}
	}
	return nil
}

// selectsWrittenRows reports whether s locks rows, or can select those of an UPDATE or DELETE. A join has no Statement.SearchedTable.
func (s *Scan) selectsWrittenRows() bool {
	statement := &s.transaction.Statement
	return s.locks != nil || s.isSearch || statement.IsWrite && !statement.IsQuery && statement.InsertedTable == "" && statement.SearchedTable == ""
}
