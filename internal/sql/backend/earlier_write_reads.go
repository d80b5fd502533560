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
// snapshot from moving. The transaction can then no longer change or lock those rows: it could delete one that it has not copied.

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

// isInOutdatedRead is true for every key of a table that was read through a secondary index.
func (s *source) isInOutdatedRead(table *schema.Table, key []byte) bool {
	return slices.ContainsFunc(s.outdatedReads, func(read store.Read) bool {
		return read.Table.ID == table.ID && (read.Index != read.Table.Primary ||
			bytes.Compare(key, read.Keys.Lower) >= 0 && (read.Keys.Upper == nil || bytes.Compare(key, read.Keys.Upper) < 0))
	})
}
