package kv

import (
	"bytes"
	"errors"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// spillReader reads the writes, deletions included, in ascending and disjoint tables of one space. It keeps
// one table open. A read error looks like the end of the writes until close returns it.
type spillReader struct {
	database *DB
	target   Space
	tables   []StagedRange

	// key and value are those of the current write. The value of a deletion is nil.
	key, value []byte

	tableIndex int
	table      *sstable.Reader
	iterator   sstable.Iterator
	fullKey    []byte
	err        error
}

// Seek moves to the first write whose key is not below key.
func (r *spillReader) Seek(key []byte) bool {
	tableIndex := sort.Search(len(r.tables), func(index int) bool { return bytes.Compare(r.tables[index].lastKey, key) >= 0 })
	return r.seekInTable(tableIndex, key)
}

func (r *spillReader) seekInTable(tableIndex int, key []byte) bool {
	if tableIndex == len(r.tables) || r.err != nil {
		return false
	}
	if r.iterator == nil || tableIndex != r.tableIndex {
		if r.Close() == nil {
			r.tableIndex, r.err = tableIndex, r.openTable(r.tables[tableIndex].path)
		}
		if r.err != nil {
			return false
		}
	}
	r.fullKey = r.target.AppendKey(r.fullKey[:0], key)
	if write := r.iterator.SeekGE(r.fullKey, 0); write != nil {
		return r.setWrite(write.K, write.InPlaceValue())
	}
	r.err = r.iterator.Error()
	return false
}

func (r *spillReader) Next() bool {
	if write := r.iterator.Next(); write != nil {
		return r.setWrite(write.K, write.InPlaceValue())
	}
	r.err = r.iterator.Error()
	return r.seekInTable(r.tableIndex+1, nil)
}

// readNext is an extsort.Input.
func (r *spillReader) readNext() (key, value []byte, isValid bool) {
	if r.iterator == nil {
		isValid = r.Seek(nil)
	} else {
		isValid = r.Next()
	}
	return r.key, r.value, isValid
}

func (r *spillReader) setWrite(key pebble.InternalKey, value []byte) bool {
	r.key, r.value = key.UserKey[SpacePrefixLength:], value
	if key.Kind() == pebble.InternalKeyKindDelete {
		r.value = nil
	} else if value == nil {
		r.value = EmptyValue
	}
	return true
}

func (r *spillReader) openTable(path string) (err error) {
	if r.table, err = r.database.openTable(path); err != nil {
		return err
	}
	lower, upper := r.target.GetBounds()
	r.iterator, err = r.table.NewIter(sstable.NoTransforms, lower, upper, sstable.AssertNoBlobHandles)
	return err
}

func (r *spillReader) Close() error {
	if r.iterator != nil {
		r.err = errors.Join(r.err, r.iterator.Close())
	}
	if r.table != nil {
		r.err = errors.Join(r.err, r.table.Close())
	}
	r.table, r.iterator, r.key, r.value = nil, nil, nil, nil
	return r.err
}

func (r *spillReader) GetKey() []byte   { return r.key }
func (r *spillReader) GetValue() []byte { return r.value }
