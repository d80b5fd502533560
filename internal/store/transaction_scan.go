package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tidwall/btree"

	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// The write set holds index entries only for the indexes that the transaction has scanned, so that a bulk
// load pays for none. Entries are never removed: a scan skips those that no longer match their row.

func getIndexFlagKey(index *schema.Index) string {
	return string(space{kindIndexFlag, index.StorageID}.getKey(nil))
}

func (t *Transaction) hasIndexEntries(index *schema.Index) bool {
	_, found := t.pending.writes.Get(getIndexFlagKey(index))
	return found
}

func (t *Transaction) addIndexEntry(table *schema.Table, index *schema.Index, key []byte, values []value.Value) {
	fullKey := append(table.AppendKey(getIndexSpace(table, index).getKey(nil), index, values), key...)
	t.pending.writes.Set(string(fullKey), nil)
}

// addIndexEntries adds the entries that the snapshot lacks: those of the written rows, or of all rows if
// the transaction created the index.
func (t *Transaction) addIndexEntries(table *schema.Table, index *schema.Index) error {
	stored := t.view.GetCatalog().Tables[table.ID]
	isBuilt := stored == nil || slices.ContainsFunc(stored.Indexes, func(other *schema.Index) bool { return other.StorageID == index.StorageID })
	rows := t.newIterator(table, table.Primary, KeyRange{})
	rows.skipsStored = isBuilt
	rows.hideLaterWrites()
	for rows.Next() {
		t.addIndexEntry(table, index, rows.GetKey(), rows.GetValues())
	}
	t.pending.writes.Set(getIndexFlagKey(index), nil)
	return rows.Close()
}

// KeyRange selects entries of an index by their key components.
type KeyRange struct {
	Lower   []byte // inclusive; nil for no bound
	Upper   []byte // exclusive; nil for no bound
	Reverse bool
}

// GetPrefixRange returns the range of the entries that start with whole key components.
func GetPrefixRange(prefix []byte) KeyRange {
	return KeyRange{Lower: prefix, Upper: append(slices.Clip(prefix), 0xff)}
}

// Get returns the values of the row at key, or nil if no such row is shown.
func (t *Transaction) Get(table *schema.Table, key []byte) ([]value.Value, error) {
	fullKey := getRowSpace(table.ID).getKey(key)
	if written, found := t.pending.writes.Get(string(fullKey)); found {
		return splitValues(nil, written), nil
	}
	stored, err := getValue(t.view.state.snapshot, fullKey)
	if !merge.IsShownEncoding(stored) {
		return nil, err
	}
	decoder := rowDecoder{row: merge.Row{Versions: make([]merge.Version, 0, len(table.Columns)+1)}}
	return decoder.decode(table, key, stored)
}

// Scan returns an iterator over the shown rows in the order of index, which can be table.Primary. It sees
// the transaction's writes up to this call, and no later ones.
func (t *Transaction) Scan(table *schema.Table, index *schema.Index, keys KeyRange) (*Iterator, error) {
	rows, err := t.ScanBetweenWrites(table, index, keys)
	if err == nil {
		rows.hideLaterWrites()
	}
	return rows, err
}

// ScanBetweenWrites is Scan for an iterator that is closed before the transaction's next write. It takes no
// snapshot of the write set, after which each write would copy the tree nodes on its path.
func (t *Transaction) ScanBetweenWrites(table *schema.Table, index *schema.Index, keys KeyRange) (*Iterator, error) {
	if err := t.prepareScan(table, index); err != nil {
		return nil, err
	}
	return t.newIterator(table, index, keys), nil
}

// Reader is the reading half of a Transaction.
type Reader interface {
	Get(table *schema.Table, key []byte) ([]value.Value, error)
	Scan(table *schema.Table, index *schema.Index, keys KeyRange) (*Iterator, error)
}

// Freeze returns a reader that sees the transaction's writes up to this call, and no later ones, for
// several scans of index. It is valid until the transaction ends.
func (t *Transaction) Freeze(table *schema.Table, index *schema.Index) (Reader, error) {
	if err := t.prepareScan(table, index); err != nil {
		return nil, err
	}
	return &Transaction{view: t.view, pending: t.pending.clone()}, nil
}

func (t *Transaction) prepareScan(table *schema.Table, index *schema.Index) error {
	if index != table.Primary && t.HasChanges() && !t.hasIndexEntries(index) {
		return t.addIndexEntries(table, index)
	}
	return nil
}

type rowDecoder struct {
	row        merge.Row
	projection merge.Projection
}

func (d *rowDecoder) decode(table *schema.Table, key, stored []byte) ([]value.Value, error) {
	if err := d.row.Decode(stored); err != nil {
		return nil, markCorrupt(err)
	}
	values, err := d.projection.GetValues(table, key, &d.row)
	return values, markCorrupt(err)
}

// Iterator merges the entries of a snapshot and a write set. It must be closed.
type Iterator struct {
	view  *View
	table *schema.Table
	index *schema.Index
	keys  KeyRange

	stored, rows                 *pebbleCursor
	skipsStored, isStoredValid   bool
	writes                       *btree.Map[string, []byte] // nil if the transaction has written no row of the table
	written                      btree.MapIter[string, []byte]
	writtenKey                   []byte // nil at the end
	isStarted, isAtWritten       bool
	decoder                      rowDecoder
	key, scratch                 []byte
	values, writtenValuesScratch []value.Value
	err                          error
}

func (t *Transaction) newIterator(table *schema.Table, index *schema.Index, keys KeyRange) *Iterator {
	snapshot := t.view.state.snapshot
	iterator := &Iterator{
		view: t.view.Retain(), table: table, index: index, keys: keys,
		stored: newPebbleCursor(snapshot, getIndexSpace(table, index)), rows: newPebbleCursor(snapshot, getRowSpace(table.ID)),
	}
	iterator.stored.keys = keys
	if t.hasWrites(getRowSpace(table.ID)) || t.hasWrites(getIndexSpace(table, index)) {
		iterator.writes = t.pending.writes
	}
	return iterator
}

func (i *Iterator) hideLaterWrites() {
	if i.writes != nil {
		i.writes = i.writes.Copy()
	}
}

func (t *Transaction) hasWrites(target space) (found bool) {
	if t.pending.writes.Len() > 0 {
		prefix := string(target.getKey(nil))
		t.pending.writes.Ascend(prefix, func(fullKey string, _ []byte) bool {
			found = fullKey[:spacePrefixLength] == prefix
			return false
		})
	}
	return found
}

// Next moves to the next row, and returns false at the end or on an error, which Close returns.
func (i *Iterator) Next() bool {
	for i.err == nil && i.advance() {
		if i.values, i.err = i.loadRow(); i.values != nil {
			return true
		}
	}
	return false
}

// GetKey returns the row's primary key. It is valid until the next call of Next.
func (i *Iterator) GetKey() []byte { return i.key }

// GetValues returns the row's values by position. They are valid until the next call of Next.
func (i *Iterator) GetValues() []value.Value { return i.values }

// Close releases the iterator and returns its first error. It can be called again.
func (i *Iterator) Close() error {
	if i.view != nil {
		i.err = errors.Join(i.stored.close(), i.rows.close(), i.err)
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
	case i.isAtWritten && i.keys.Reverse:
		i.setWrittenKey(i.written.Prev())
	case i.isAtWritten:
		i.setWrittenKey(i.written.Next())
	case i.isStoredValid && i.keys.Reverse:
		i.isStoredValid = i.stored.previous()
	case i.isStoredValid:
		i.isStoredValid = i.stored.next()
	}
	i.isAtWritten = i.writtenKey != nil && (!i.isStoredValid || bytes.Compare(i.writtenKey, i.stored.getKey()) < 0 != i.keys.Reverse)
	return i.isAtWritten || i.isStoredValid
}

func (i *Iterator) start() {
	i.isStarted = true
	if i.keys.Upper != nil && bytes.Compare(i.keys.Lower, i.keys.Upper) >= 0 {
		return
	}
	if !i.skipsStored && i.keys.Reverse {
		i.isStoredValid = i.stored.seekBelow(nil)
	} else if !i.skipsStored {
		i.isStoredValid = i.stored.seek(i.keys.Lower)
	}
	if i.writes == nil {
		return
	}
	i.written = i.writes.Iter()
	lower, upper := i.stored.getBounds()
	switch {
	case !i.keys.Reverse:
		i.setWrittenKey(i.written.Seek(string(lower)))
	case i.written.Seek(string(upper)):
		i.setWrittenKey(i.written.Prev())
	default:
		i.setWrittenKey(i.written.Last())
	}
}

func (i *Iterator) setWrittenKey(valid bool) {
	i.writtenKey = nil
	if lower, upper := i.stored.getBounds(); valid && i.written.Key() >= string(lower) && i.written.Key() < string(upper) {
		i.writtenKey = []byte(i.written.Key()[spacePrefixLength:])
	}
}

// loadRow returns the values of the current entry's row, or nil if the entry is stale.
func (i *Iterator) loadRow() ([]value.Value, error) {
	entryKey := i.writtenKey
	if !i.isAtWritten {
		entryKey = i.stored.getKey()
	}
	i.key = getRowKey(i.table, i.index, entryKey)
	if i.writes != nil {
		i.scratch = getRowSpace(i.table.ID).appendKey(i.scratch[:0], i.key)
		if written, found := i.writes.Get(string(i.scratch)); found {
			return i.loadWrittenRow(entryKey, written), nil
		}
	}
	if i.index == i.table.Primary {
		if stored := i.stored.getValue(); merge.IsShownEncoding(stored) {
			return i.decoder.decode(i.table, i.key, stored)
		}
		return nil, nil
	}
	return i.decoder.decode(i.table, i.key, i.rows.lookup(i.key))
}

func (i *Iterator) loadWrittenRow(entryKey, written []byte) []value.Value {
	if written == nil || !i.isAtWritten {
		return nil
	}
	i.writtenValuesScratch = splitValues(i.writtenValuesScratch[:0], written)
	if i.scratch = i.table.AppendKey(i.scratch[:0], i.index, i.writtenValuesScratch); !bytes.HasPrefix(entryKey, i.scratch) {
		return nil
	}
	return i.writtenValuesScratch
}
