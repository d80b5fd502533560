package derive

import (
	"bytes"
	"iter"

	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// IndexReader finds the shown rows by the leading components of an index.
type IndexReader struct {
	Cursor     kv.Cursor
	Table      *schema.Table
	Index      *schema.Index
	isWholeKey bool
}

func NewIndexReader(source State, table *schema.Table, index *schema.Index, columnCount int) *IndexReader {
	isWholeKey := index == table.Primary && columnCount == len(index.Positions)
	return &IndexReader{source.NewCursor(kv.GetIndexSpace(table, index)), table, index, isWholeKey}
}

func (r *IndexReader) FindRows(prefix []byte) iter.Seq[[]byte] {
	return func(yield func(rowKey []byte) bool) {
		for valid := r.Cursor.Seek(prefix); valid && bytes.HasPrefix(r.Cursor.GetKey(), prefix); valid = r.Cursor.Next() {
			isShown := r.Index != r.Table.Primary || merge.IsShownEncoding(r.Cursor.GetValue())
			if isShown && !yield(GetRowKey(r.Table, r.Index, r.Cursor.GetKey())) {
				return
			}
		}
	}
}

// missingParent exceeds every ParentGeneration.
const missingParent = 1 << 32

// getRequiredGeneration returns the least merge.ReferenceMarks.ParentGeneration with which a row can refer to prefix.
func (r *IndexReader) getRequiredGeneration(prefix []byte) uint64 {
	if !r.isWholeKey {
		for range r.FindRows(prefix) {
			return 0
		}
	} else if stored := r.Cursor.Lookup(prefix); merge.IsShownEncoding(stored) {
		return uint64(merge.DecodeReferenceMarks(stored).KeyGeneration)
	}
	return missingParent
}

// lacksParent reports whether the child with the given index entry or row needs an earlier parent than required.
func lacksParent(entry []byte, required uint64) bool {
	return uint64(merge.DecodeReferenceMarks(entry).ParentGeneration) < required
}

// GetRowKey returns the primary key at the end of an index entry's key.
func GetRowKey(table *schema.Table, index *schema.Index, entryKey []byte) []byte {
	if index == table.Primary {
		return entryKey
	}
	length, _ := MeasureComponents(entryKey, len(index.Positions))
	return entryKey[length:]
}

// MeasureComponents returns the length of the first count components of a well-formed key.
func MeasureComponents(key []byte, count int) (length int, hasNull bool) {
	for range count {
		hasNull = hasNull || value.IsNullKey(key[length:])
		length += value.GetKeyLength(key[length:])
	}
	return length, hasNull
}
