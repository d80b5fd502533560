package store

import (
	"bytes"
	"iter"

	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// indexReader finds the shown rows by the leading components of an index.
type indexReader struct {
	cursor     cursor
	table      *schema.Table
	index      *schema.Index
	isWholeKey bool
}

func newIndexReader(source state, table *schema.Table, index *schema.Index, columnCount int) *indexReader {
	isWholeKey := index == table.Primary && columnCount == len(index.Positions)
	return &indexReader{source.newCursor(getIndexSpace(table, index)), table, index, isWholeKey}
}

func (r *indexReader) findRows(prefix []byte) iter.Seq[[]byte] {
	return func(yield func(rowKey []byte) bool) {
		for valid := r.cursor.seek(prefix); valid && bytes.HasPrefix(r.cursor.getKey(), prefix); valid = r.cursor.next() {
			isShown := r.index != r.table.Primary || merge.IsShownEncoding(r.cursor.getValue())
			if isShown && !yield(getRowKey(r.table, r.index, r.cursor.getKey())) {
				return
			}
		}
	}
}

func (r *indexReader) hasRow(prefix []byte) bool {
	if r.isWholeKey {
		return merge.IsShownEncoding(r.cursor.lookup(prefix))
	}
	for range r.findRows(prefix) {
		return true
	}
	return false
}

// getRowKey returns the primary key at the end of an index entry's key.
func getRowKey(table *schema.Table, index *schema.Index, entryKey []byte) []byte {
	if index == table.Primary {
		return entryKey
	}
	length, _ := measureComponents(entryKey, len(index.Positions))
	return entryKey[length:]
}

// measureComponents returns the length of the first count components of a well-formed key.
func measureComponents(key []byte, count int) (length int, hasNull bool) {
	for range count {
		hasNull = hasNull || value.IsNullKey(key[length:])
		length += value.GetKeyLength(key[length:])
	}
	return length, hasNull
}

// FindRows calls visit with the key of each shown row whose entry in index starts with the key
// components in prefix, until visit returns an error. The key is valid during the call.
func (v *View) FindRows(table *schema.Table, index *schema.Index, prefix []byte, visit func(rowKey []byte) error) (err error) {
	reader := indexReader{cursor: v.state.newPrefixCursor(getIndexSpace(table, index), prefix), table: table, index: index}
	defer closeCursor(reader.cursor, &err)
	for rowKey := range reader.findRows(prefix) {
		if err := visit(rowKey); err != nil {
			return err
		}
	}
	return nil
}

// IndexReader is View.FindRows for many prefixes, which are fastest in ascending order. It is not safe
// for concurrent use, and must be closed.
type IndexReader struct{ reader *indexReader }

// NewIndexReader returns a reader of index, which can be table.Primary.
func (v *View) NewIndexReader(table *schema.Table, index *schema.Index) IndexReader {
	return IndexReader{newIndexReader(v.state, table, index, 0)}
}

// FindRows iterates over the keys of the shown rows whose entries start with the key components in
// prefix. A key is valid until the next step. A read error ends the iteration, and Close returns it.
func (r IndexReader) FindRows(prefix []byte) iter.Seq[[]byte] { return r.reader.findRows(prefix) }

// Close releases the reader.
func (r IndexReader) Close() error { return r.reader.cursor.close() }
