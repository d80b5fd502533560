package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// maxIdleCursorCount bounds the iterators that a statement keeps, since a procedure can plan any number of scans.
const maxIdleCursorCount = 32

// cursor is an iterator that the scans of one plan node share in turn. A join or subquery starts a scan for each outer
// row, and opening Pebble's iterators costs more than a seek.
type cursor struct {
	*store.Iterator
	transaction *Transaction
	table       *table
	index       *schema.Index
	isClosed    bool
}

// acquireCursor returns a cursor that shows the transaction's current writes.
func (t *Transaction) acquireCursor(owner *source, scanned *table, index *schema.Index) (*cursor, error) {
	var acquired *cursor
	if position := slices.IndexFunc(t.idleCursors, func(idle *cursor) bool { return idle.table == scanned && idle.index == index }); position >= 0 {
		acquired = t.idleCursors[position]
		t.idleCursors = slices.Delete(t.idleCursors, position, position+1)
	} else {
		positions := scanned.readPositions
		if len(index.PrefixLengths) > 0 { // for Scan.matchesWholeValues
			positions = slices.Concat(positions, index.Positions)
		}
		acquired = &cursor{Iterator: owner.NewIterator(scanned.definition, index, positions), transaction: t, table: scanned, index: index}
		t.cursors[acquired] = struct{}{}
	}
	return acquired, owner.ShowWrites(acquired.Iterator)
}

func (t *Transaction) releaseCursor(released *cursor) {
	if released.isClosed {
		return
	}
	if t.idleCursors = append(t.idleCursors, released); len(t.idleCursors) > maxIdleCursorCount {
		_ = t.idleCursors[0].Close(nil) // its scan has reported any read error
	}
}

func (c *cursor) Close(*sql.Context) error {
	c.isClosed = true
	delete(c.transaction.cursors, c)
	c.transaction.idleCursors = slices.DeleteFunc(c.transaction.idleCursors, func(idle *cursor) bool { return idle == c })
	return c.Iterator.Close()
}
