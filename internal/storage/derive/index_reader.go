package derive

import (
	"bytes"
	"iter"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// IndexReader finds the shown rows by the leading components of an index.
type IndexReader struct {
	Cursor kv.Cursor
	Table  *schema.Table
	Index  *schema.Index
	// isUniqueKey is true if the reader's columns are all those of a unique index, and isWholeKey if that is the primary key.
	isUniqueKey, isWholeKey bool
}

func NewIndexReader(source State, table *schema.Table, index *schema.Index, columnCount int) *IndexReader {
	isUniqueKey := index.Unique && columnCount == len(index.Positions)
	return &IndexReader{source.NewCursor(kv.GetIndexSpace(table, index)), table, index, isUniqueKey, isUniqueKey && index == table.Primary}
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

// AppendIdentities appends the identity of each shown row with the value reference; see merge.ReferenceMarks. It stops
// after one unless the reader's columns are a unique key.
func (r *IndexReader) AppendIdentities(identities []uint32, reference []byte) []uint32 {
	if r.isWholeKey {
		return r.appendIdentity(identities, reference, r.Cursor.Lookup(reference))
	}
	for rowKey := range r.FindRows(reference) {
		if identities = append(identities, merge.DecodeReferenceMarks(r.Table, rowKey, r.Cursor.GetValue()).GetIdentity(rowKey)); !r.isUniqueKey {
			break
		}
	}
	return identities
}

func (r *IndexReader) appendIdentity(identities []uint32, rowKey, stored []byte) []uint32 {
	if !merge.IsShownEncoding(stored) {
		return identities
	}
	return append(identities, merge.DecodeReferenceMarks(r.Table, rowKey, stored).GetIdentity(rowKey))
}

// parentSet is the shown rows that hold one referenced value.
type parentSet struct {
	// reader is nil while the referenced table does not exist.
	reader     *IndexReader
	reference  []byte
	identities []uint32
	// isFirstRow is true if the parent is the only row that its primary key has had. Every child without marks then
	// belongs to it, and identities is not loaded. A branch can have marked a child for a row that never got the key.
	isFirstRow bool
}

func (p *parentSet) loadParents(reference []byte) {
	p.reference, p.identities, p.isFirstRow = reference, p.identities[:0], false
	if p.reader != nil && p.reader.isWholeKey {
		stored := p.reader.Cursor.Lookup(reference)
		if p.isFirstRow = merge.IsShownEncoding(stored) && !merge.HasMarksEncoding(stored); !p.isFirstRow {
			p.identities = p.reader.appendIdentity(p.identities, reference, stored)
		}
	} else if p.reader != nil {
		p.identities = p.reader.AppendIdentities(p.identities, reference)
	}
}

// hasParentOf reports whether the child with the given entry in key.ChildIndex belongs to one of the rows.
func (p *parentSet) hasParentOf(key *schema.ForeignKey, entryKey, entry []byte) bool {
	if p.isFirstRow && !merge.HasMarksEncoding(entry) {
		return true
	} else if p.isFirstRow {
		p.identities = append(p.identities[:0], merge.GetDefaultIdentity(p.reference, 0))
	}
	return merge.DecodeReferenceMarks(key.Child, GetRowKey(key.Child, key.ChildIndex, entryKey), entry).AcceptsParent(key, p.reference, p.identities)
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
