package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// Iterator merges the entries of a snapshot and a write set. It can read any number of ranges, for which it keeps
// its Pebble iterators and their blocks. It must be closed.
type Iterator struct {
	view      *View
	file      *extsort.File
	table     *schema.Table
	index     *schema.Index
	isReverse bool
	// decoder is nil if the index covers the selected columns. entryColumns then holds the position of each
	// component of an entry's key, or -1 if it is not selected.
	entryColumns []int
	decoder      *merge.ValueReader

	stored                     visibleCursor
	rows                       kv.PebbleCursor
	skipsStored, isStoredValid bool
	hasLookedUpRow             bool
	writes                     *kv.SpillingMap // nil if the transaction has written no row of the table
	remainingWrites            KeyRange
	writtenKey                 []byte // nil at the end
	isStarted, isAtWritten     bool
	key, scratch               []byte
	values, valuesScratch      []value.Value
	err                        error
}

// NewIterator returns an iterator over the snapshot's rows in the order of index, which can be table.Primary. Only the
// values at positions are defined, or all if positions is nil. It has no rows before SetRange, and shows no
// writes before ShowWrites.
func (t *Transaction) NewIterator(table *schema.Table, index *schema.Index, positions []int) *Iterator {
	return t.newIterator(t.view, table, index, positions)
}

func (t *Transaction) newIterator(view *View, table *schema.Table, index *schema.Index, positions []int) *Iterator {
	snapshot := view.state.Snapshot
	iterator := &Iterator{
		view: view.Retain(), file: t.file.Retain(), table: table, index: index, isStarted: true,
		stored: visibleCursor{PebbleCursor: kv.PebbleCursor{Reader: snapshot, Target: kv.GetIndexSpace(table, index)}},
		rows:   kv.PebbleCursor{Reader: snapshot, Target: kv.GetRowSpace(table.ID)},
	}
	if iterator.skipsStored = view.isDetached; !view.isDetached {
		iterator.stored.emptyRanges = kv.GetEmptyRanges(snapshot)
	}
	if positions == nil || !IsCoveringIndex(table, index, positions) {
		iterator.decoder = merge.NewValueReader(table, positions)
		return iterator
	}
	iterator.entryColumns = slices.Concat(index.Positions, table.Primary.Positions)
	for ordinal, position := range iterator.entryColumns {
		if !slices.Contains(positions, position) {
			iterator.entryColumns[ordinal] = -1
		}
	}
	return iterator
}

// IsCoveringIndex reports whether index is a secondary index whose entries hold the values at positions, so that a
// scan of those reads no rows.
func IsCoveringIndex(table *schema.Table, index *schema.Index, positions []int) bool {
	hasPrefixes := len(index.PrefixLengths) > 0 || len(table.Primary.PrefixLengths) > 0
	return index != table.Primary && !slices.ContainsFunc(positions, func(position int) bool {
		isInEntry := slices.Contains(index.Positions, position) || slices.Contains(table.Primary.Positions, position)
		return !isInEntry || hasPrefixes || table.Columns[position].MayHoldOtherTypes || !table.Columns[position].Type.HasReversibleKey()
	})
}

// HideLaterWrites takes a snapshot of the write set. The iterator then shares no state with its transaction.
func (i *Iterator) HideLaterWrites() {
	if i.writes != nil {
		i.writes = i.writes.Copy()
	}
}

// SetRange moves the iterator before the first row in keys.
func (i *Iterator) SetRange(keys KeyRange) {
	i.isReverse, i.isAtWritten, i.isStoredValid, i.writtenKey = keys.Reverse, false, false, nil
	if i.isStarted = keys.Upper != nil && bytes.Compare(keys.Lower, keys.Upper) >= 0; i.isStarted {
		return // the range is empty
	}
	stored := &i.stored
	stored.isReverse = keys.Reverse
	stored.Lower = stored.Target.AppendKey(stored.Lower[:0], keys.Lower)
	if keys.Upper != nil {
		stored.Upper = stored.Target.AppendKey(stored.Upper[:0], keys.Upper)
	} else {
		_, stored.Upper = stored.Target.GetBounds()
	}
	if stored.Iterator != nil {
		stored.Iterator.SetBounds(stored.Lower, stored.Upper)
	}
}

// Get returns the values of the row at a primary key, or nil if no such row is shown. They are valid until the
// iterator moves.
func (i *Iterator) Get(key []byte) ([]value.Value, error) {
	if written, found, err := i.findWrittenRow(key); err != nil {
		return nil, err
	} else if found {
		return i.view.decodeWrittenRow(nil, i.table, key, written)
	}
	return i.readStoredRow(key)
}

// Next moves to the next row, and returns false at the end or on an error, which Err and Close return.
func (i *Iterator) Next() bool {
	for i.err == nil && i.advance() {
		if i.values, i.err = i.loadRow(); i.values != nil {
			return true
		}
	}
	return false
}

// Err returns the first error, without which the end of a range is not certain.
func (i *Iterator) Err() error { return cmp.Or(i.stored.Err, i.rows.Err, i.err, i.file.Err()) }

// GetKey returns the row's primary key. It is valid until the next call of Next.
func (i *Iterator) GetKey() []byte { return i.key }

// GetEntryKey returns the row's key in the iterator's index. It is valid until the next call of Next.
func (i *Iterator) GetEntryKey() []byte {
	if i.isAtWritten {
		return i.writtenKey
	}
	return i.stored.GetKey()
}

// GetValues returns the row's values by position. They are valid until the next call of Next.
func (i *Iterator) GetValues() []value.Value { return i.values }

// Close releases the iterator and returns its first error. It can be called again.
func (i *Iterator) Close() error {
	if i.view != nil {
		i.err = errors.Join(i.stored.Close(), i.rows.Close(), cmp.Or(i.err, i.file.Err()))
		i.file.Release()
		i.view.Release()
		i.view, i.isStarted, i.isStoredValid, i.writtenKey = nil, true, false, nil
	}
	return i.err
}

// advance moves to the next entry of either side.
func (i *Iterator) advance() bool {
	switch {
	case i.view == nil:
		return false
	case !i.isStarted:
		i.start()
	case i.isAtWritten:
		i.advanceWrittenKey()
	case i.isStoredValid:
		i.isStoredValid = i.stored.moveToNext()
	}
	i.isAtWritten = i.writtenKey != nil && (!i.isStoredValid || bytes.Compare(i.writtenKey, i.stored.GetKey()) < 0 != i.isReverse)
	return i.isAtWritten || i.isStoredValid
}

func (i *Iterator) start() {
	i.isStarted = true
	if !i.skipsStored {
		i.isStoredValid = i.stored.moveToFirst()
	}
	if i.writes == nil {
		return
	}
	lower, upper := i.stored.GetBounds()
	if i.remainingWrites = (KeyRange{Lower: lower[kv.SpacePrefixLength:], Reverse: i.isReverse}); len(upper) > kv.SpacePrefixLength {
		i.remainingWrites.Upper = upper[kv.SpacePrefixLength:]
	}
	i.advanceWrittenKey()
}

func (i *Iterator) advanceWrittenKey() {
	i.writtenKey = nil
	if key, found := i.writes.FindFirstKey(i.stored.Target, i.remainingWrites); found {
		i.writtenKey = key
		i.remainingWrites.SkipThrough(key)
	}
}

// loadRow returns the values of the current entry's row, or nil if the entry is stale.
func (i *Iterator) loadRow() ([]value.Value, error) {
	entryKey := i.GetEntryKey()
	i.key = derive.GetRowKey(i.table, i.index, entryKey)
	if written, found, err := i.findWrittenRow(i.key); err != nil {
		return nil, err
	} else if found {
		return i.loadWrittenRow(entryKey, written)
	}
	switch {
	case i.decoder == nil:
		return i.decodeEntry(entryKey)
	case i.index == i.table.Primary:
		return i.decodeRow(i.key, i.stored.row)
	default:
		return i.readStoredRow(i.key)
	}
}

func (i *Iterator) findWrittenRow(key []byte) (written []byte, found bool, _ error) {
	if i.writes == nil {
		return nil, false, nil
	}
	written, found = i.writes.Get(i.rows.Target, key)
	return written, found, i.file.Err()
}

func (i *Iterator) readStoredRow(key []byte) ([]value.Value, error) {
	stored, err := i.readRecord(key)
	if err != nil {
		return nil, err
	}
	return i.decodeRow(key, stored)
}

// readRecord returns the stored value of key, or nil. It is valid until the next call.
func (i *Iterator) readRecord(key []byte) ([]byte, error) {
	rows := &i.rows
	if !i.hasLookedUpRow { // a Pebble iterator opens every level, which pays only if it is used again
		i.hasLookedUpRow = true
		rows.FullKey = rows.Target.AppendKey(rows.FullKey[:0], key)
		return kv.GetValue(rows.Reader, rows.FullKey)
	}
	if !rows.SeekExactly(key) {
		return nil, rows.Err
	}
	stored := rows.GetValue()
	return stored, rows.Err
}

func (i *Iterator) decodeRow(key, stored []byte) ([]value.Value, error) {
	return i.view.decodeValues(i.decoder, i.table, key, stored, i.readRecord)
}

// decodeEntry returns the selected values from the key of a covering index's entry.
func (i *Iterator) decodeEntry(entryKey []byte) ([]value.Value, error) {
	i.valuesScratch, i.scratch = slices.Grow(i.valuesScratch[:0], len(i.table.Columns))[:len(i.table.Columns)], i.scratch[:0]
	for _, position := range i.entryColumns {
		length := value.GetKeyLength(entryKey)
		isValid := length >= 0
		if start := len(i.scratch); isValid && position >= 0 {
			i.scratch, isValid = value.DecodeKey(i.scratch, entryKey[:length])
			i.valuesScratch[position] = i.scratch[start:]
		}
		if !isValid {
			return nil, kv.MarkCorrupt(merge.ErrMalformedKey)
		}
		entryKey = entryKey[length:]
	}
	return i.valuesScratch, nil
}

func (i *Iterator) loadWrittenRow(entryKey, written []byte) (_ []value.Value, err error) {
	if written == nil || !i.isAtWritten {
		return nil, nil
	}
	if i.valuesScratch, err = i.view.decodeWrittenRow(i.valuesScratch[:0], i.table, i.key, written); err != nil {
		return nil, err
	}
	if i.scratch = i.table.AppendKey(i.scratch[:0], i.index, i.valuesScratch); !bytes.HasPrefix(entryKey, i.scratch) {
		return nil, nil
	}
	return i.valuesScratch, nil
}
