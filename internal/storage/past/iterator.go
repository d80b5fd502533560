package past

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// cancellationCheckInterval is the number of keys that a scan reads between checks of its context.
const cancellationCheckInterval = 4096

// Iterator is store.Iterator for a State. It must be closed.
type Iterator struct {
	ctx     context.Context
	view    *store.View // nil after Close
	table   *schema.Table
	index   *schema.Index
	reader  *tableReader
	entries *keyCursor

	history    keyHistory
	projection merge.Projection
	values     []value.Value
	entryKey   []byte
	stepCount  int
	err        error
}

// NewIterator returns an iterator over the rows of a table of s.Catalog, in the order of an index for which HasIndex is true. Only the
// values at positions are defined, or all if positions is nil. It has no rows before SetRange.
func (s *State) NewIterator(ctx context.Context, table *schema.Table, index *schema.Index, positions []int) (*Iterator, error) {
	i := &Iterator{ctx: ctx, view: s.view.Retain(), table: table, index: index, reader: newTableReader(s.view, s.window, table.ID)}
	if positions != nil {
		i.reader.selectColumns(table, slices.Concat(positions, index.Positions))
	}
	if i.reader.rows.UsesFilters = true; index == table.Primary {
		i.entries = i.reader.newRowCursor()
		return i, nil
	}
	i.entries = &keyCursor{stored: kv.PebbleCursor{Reader: i.reader.state.Snapshot, Target: kv.GetIndexSpace(table, index)}, isStarted: true}
	if i.entries.former, i.err = s.getFormerEntries(ctx, table, index); i.err != nil {
		return nil, i.Close()
	}
	return i, nil
}

// HideLaterWrites does nothing, since a state has no writes.
func (*Iterator) HideLaterWrites() {}

// SetRange moves the iterator before the first row in keys.
func (i *Iterator) SetRange(keys kv.KeyRange) { i.entries.setRange(keys) }

// Get returns the values of the row at a primary key, or nil. They are valid until the iterator moves.
func (i *Iterator) Get(key []byte) ([]value.Value, error) {
	if err := i.reader.lookUpKey(&i.history, key); err != nil {
		return nil, err
	}
	return i.history.getValues(&i.projection, i.table, i.reader.first)
}

// Next moves to the next row, and returns false at the end or on an error, which Err and Close return.
func (i *Iterator) Next() bool {
	for i.view != nil && i.err == nil && i.entries.moveToNext() {
		if i.stepCount++; i.stepCount%cancellationCheckInterval == 0 && i.ctx.Err() != nil {
			i.err = i.ctx.Err()
		} else if i.values, i.err = i.loadRow(); i.values != nil && i.err == nil {
			return true
		}
	}
	return false
}

// loadRow returns nil if the state lacks the current entry.
func (i *Iterator) loadRow() ([]value.Value, error) {
	if i.index == i.table.Primary {
		if err := i.reader.loadCurrentKey(&i.history, i.entries); err != nil {
			return nil, err
		}
		return i.history.getValues(&i.projection, i.table, i.reader.first)
	}
	values, err := i.Get(i.GetKey())
	if values == nil || err != nil {
		return nil, err
	} else if i.entryKey = i.table.AppendKey(i.entryKey[:0], i.index, values); !bytes.HasPrefix(i.GetEntryKey(), i.entryKey) {
		return nil, nil
	}
	return values, nil
}

// GetKey returns the row's primary key. It is valid until the next call of Next.
func (i *Iterator) GetKey() []byte { return derive.GetRowKey(i.table, i.index, i.GetEntryKey()) }

// GetEntryKey returns the row's key in the iterator's index. It is valid until the next call of Next.
func (i *Iterator) GetEntryKey() []byte { return i.entries.getKey() }

// GetValues returns the row's values by position. They are valid until the next call of Next.
func (i *Iterator) GetValues() []value.Value { return i.values }

// Err returns the first error, without which the end of a range is not certain.
func (i *Iterator) Err() error { return cmp.Or(i.entries.getError(), i.reader.getError(), i.err) }

// Close releases the iterator and returns its first error. It can be called again.
func (i *Iterator) Close() error {
	if i.view != nil {
		i.err = errors.Join(i.entries.Close(), i.reader.Close(), i.err)
		i.view.Release()
		i.view = nil
	}
	return i.err
}
