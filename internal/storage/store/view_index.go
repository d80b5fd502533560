package store

import (
	"iter"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// FindRows calls visit with the present key of each shown row whose entry in index starts with the key
// components in prefix, until visit returns an error. The key is valid during the call.
func (v *View) FindRows(table *schema.Table, index *schema.Index, prefix []byte, visit func(rowKey []byte) error) (err error) {
	reader := derive.IndexReader{Cursor: v.state.NewPrefixCursor(kv.GetIndexSpace(table, index), prefix), Table: table, Index: index}
	defer kv.CloseCursor(reader.Cursor, &err)
	for rowKey := range reader.FindRows(prefix) {
		if err := visit(rowKey); err != nil {
			return err
		}
	}
	return nil
}

// FindRowIDs is FindRows with the ID of each row.
func (v *View) FindRowIDs(table *schema.Table, index *schema.Index, prefix []byte, visit func(merge.RowID) error) error {
	return v.FindRows(table, index, prefix, func(presentKey []byte) error {
		id, err := v.state.FindShownRow(table.ID, presentKey)
		if err != nil {
			return err
		}
		return visit(id)
	})
}

// IndexReader is View.FindRows for many prefixes, which are fastest in ascending order. It is not safe
// for concurrent use, and must be closed.
type IndexReader struct{ reader *derive.IndexReader }

// NewIndexReader returns a reader of index, which can be table.Primary.
func (v *View) NewIndexReader(table *schema.Table, index *schema.Index) IndexReader {
	return IndexReader{derive.NewIndexReader(v.state, table, index, 0)}
}

// FindRows iterates over the keys of the shown rows whose entries start with the key components in
// prefix. A key is valid until the next step. A read error ends the iteration, and Close returns it.
func (r IndexReader) FindRows(prefix []byte) iter.Seq[[]byte] { return r.reader.FindRows(prefix) }

// Close releases the reader.
func (r IndexReader) Close() error { return r.reader.Cursor.Close() }
