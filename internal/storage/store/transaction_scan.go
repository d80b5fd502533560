package store

import (
	"errors"
	"slices"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// The write set holds index entries only for the indexes that the transaction has scanned, so that a bulk
// load pays for none. Entries are never removed: a scan skips those that no longer match their row.

func getIndexFlagSpace(index *schema.Index) kv.Space {
	return kv.Space{Kind: kindIndexFlag, ID: index.StorageID}
}

func (t *Transaction) hasIndexEntries(index *schema.Index) bool {
	_, found := t.pending.writes.Get(getIndexFlagSpace(index), nil)
	return found
}

func (t *Transaction) addIndexEntry(table *schema.Table, index *schema.Index, key []byte, values []value.Value) {
	t.pending.writes.Set(kv.GetIndexSpace(table, index), append(table.AppendKey(nil, index, values), key...), nil)
}

// addIndexEntries adds the entries that the snapshot lacks: those of the written rows, or of all rows if
// the transaction created the index.
func (t *Transaction) addIndexEntries(table *schema.Table, index *schema.Index) error {
	stored := t.view.GetCatalog().Tables[table.ID]
	isBuilt := stored == nil || slices.ContainsFunc(stored.Indexes, func(other *schema.Index) bool { return other.StorageID == index.StorageID })
	rows, err := t.Scan(table, table.Primary, KeyRange{})
	if err != nil {
		return err
	}
	rows.skipsStored = isBuilt
	for err == nil && rows.Next() {
		t.addIndexEntry(table, index, rows.GetKey(), rows.GetValues())
		err = t.pending.writes.LimitMemory()
	}
	if err := errors.Join(err, rows.Close()); err != nil {
		return err
	}
	t.pending.writes.Set(getIndexFlagSpace(index), nil, nil)
	return nil
}

// GetPrefixRange returns the range of the entries that start with whole key components.
func GetPrefixRange(prefix []byte) KeyRange {
	return KeyRange{Lower: prefix, Upper: append(slices.Clip(prefix), 0xff)}
}

// Get returns the values of the row at key, or nil if no such row is shown.
func (t *Transaction) Get(table *schema.Table, key []byte) ([]value.Value, error) {
	written, found := t.pending.writes.Get(kv.GetRowSpace(table.ID), key)
	if err := t.file.Err(); err != nil {
		return nil, err
	} else if found {
		return t.view.decodeWrittenRow(nil, table, key, written)
	}
	return t.readValues(table, key)
}

// Scan returns an iterator over the shown rows in the order of index, which can be table.Primary. It sees
// the transaction's writes up to this call, and no later ones.
func (t *Transaction) Scan(table *schema.Table, index *schema.Index, keys KeyRange) (*Iterator, error) {
	rows, err := t.ScanBetweenWrites(table, index, keys)
	if err == nil {
		rows.HideLaterWrites()
	}
	return rows, err
}

// ScanBetweenWrites is Scan for an iterator that is closed before the transaction's next write. It takes no
// snapshot of the write set, after which each write would copy the tree nodes on its path.
func (t *Transaction) ScanBetweenWrites(table *schema.Table, index *schema.Index, keys KeyRange) (*Iterator, error) {
	rows := t.NewIterator(table, index, nil)
	if err := t.ShowWrites(rows); err != nil {
		return nil, errors.Join(err, rows.Close())
	}
	rows.SetRange(keys)
	return rows, nil
}

// ShowWrites makes the transaction's writes visible to the next ranges and lookups of rows, which must be from
// NewIterator of the same transaction. Before the next write, rows must be finished or HideLaterWrites called.
func (t *Transaction) ShowWrites(rows *Iterator) error {
	table, index := rows.table, rows.index
	if index != table.Primary && t.HasChanges() && !t.hasIndexEntries(index) {
		if err := t.addIndexEntries(table, index); err != nil {
			return err
		}
	}
	if rows.writes = nil; t.pending.writes.HasEntries(kv.GetRowSpace(table.ID)) || t.pending.writes.HasEntries(kv.GetIndexSpace(table, index)) {
		rows.writes = t.pending.writes
	}
	return nil
}
