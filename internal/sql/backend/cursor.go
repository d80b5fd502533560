package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// maxIdleCursorCount bounds the iterators that a statement keeps, since a procedure can plan any number of scans.
const maxIdleCursorCount = 32

// rowIterator is a store.Iterator or a past.Iterator.
type rowIterator interface {
	HideLaterWrites()
	SetRange(store.KeyRange)
	Get(key []byte) ([]value.Value, error)
	Next() bool
	GetKey() []byte
	GetEntryKey() []byte
	GetValues() []value.Value
	Err() error
	Close() error
}

// cursor is an iterator that the scans of one plan node share in turn. A join or subquery starts a scan for each outer
// row, and opening Pebble's iterators costs more than a seek.
type cursor struct {
	rowIterator
	transaction *Transaction
	table       *table
	index       *schema.Index
	positions   []int // of the values that are defined
	isClosed    bool

	rangeRowCount int           // read from the current range
	ahead         *readAhead    // owns rowIterator unless it is nil
	tracked       *trackedRange // nil unless the range is locked or recorded
}

// acquireCursor returns a cursor that shows the transaction's current writes.
func (t *Transaction) acquireCursor(ctx *sql.Context, owner *source, scanned *table, index *schema.Index) (_ *cursor, err error) {
	var acquired *cursor
	if position := slices.IndexFunc(t.idleCursors, func(idle *cursor) bool { return idle.table == scanned && idle.index == index }); position >= 0 {
		acquired = t.idleCursors[position]
		t.idleCursors = slices.Delete(t.idleCursors, position, position+1)
	} else {
		positions := scanned.readPositions
		if len(index.PrefixLengths) > 0 { // for Scan.matchesWholeValues
			positions = slices.Concat(positions, index.Positions)
		}
		if scanned.readsLazyColumn() { // a lazyValue names its row
			positions = slices.Concat(positions, scanned.definition.Primary.Positions)
		}
		acquired = &cursor{transaction: t, table: scanned, index: index, positions: positions}
		if scanned.past == nil {
			acquired.rowIterator = owner.NewIterator(scanned.definition, index, positions)
		} else if acquired.rowIterator, err = scanned.past.newIterator(ctx, owner, index, positions); err != nil {
			return nil, err
		}
		t.cursors[acquired] = struct{}{}
	}
	if rows, isPresent := acquired.rowIterator.(*store.Iterator); isPresent {
		err = owner.ShowWrites(rows)
	}
	return acquired, err
}

func (t *Transaction) releaseCursor(released *cursor) {
	if released.isClosed {
		return
	}
	released.endRange()
	if t.idleCursors = append(t.idleCursors, released); len(t.idleCursors) > maxIdleCursorCount {
		_ = t.idleCursors[0].Close(nil) // its scan has reported any read error
	}
}

// readRow returns the next row of the range, or nil values at its end. The cursor must hide later writes.
func (c *cursor) readRow() (key []byte, values []value.Value, _ error) {
	if c.rangeRowCount++; c.rangeRowCount == readAheadThreshold && !c.isClosed {
		c.ahead = startReadAhead(c.rowIterator, c.positions, len(c.table.definition.Columns))
	}
	if c.ahead != nil {
		key, values = c.ahead.readRow()
	} else if c.Next() {
		key, values = c.GetKey(), c.GetValues()
	}
	if c.tracked != nil {
		var entryKey []byte
		if values != nil && c.ahead == nil {
			entryKey = c.GetEntryKey()
		}
		if err := c.tracked.extendRange(entryKey, false); err != nil {
			return nil, nil, err
		}
	}
	if values != nil {
		return key, values, nil
	}
	c.endRange()
	return nil, nil, c.Err()
}

func (c *cursor) endRange() {
	if c.ahead != nil {
		c.ahead.stop()
	}
	if c.tracked != nil {
		c.tracked.finishRange()
	}
	c.ahead, c.tracked, c.rangeRowCount = nil, nil, 0
}

func (c *cursor) Close(*sql.Context) error {
	c.endRange()
	c.isClosed = true
	delete(c.transaction.cursors, c)
	c.transaction.idleCursors = slices.DeleteFunc(c.transaction.idleCursors, func(idle *cursor) bool { return idle == c })
	return c.rowIterator.Close()
}
