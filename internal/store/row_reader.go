package store

import (
	"meshdb/internal/commit"
	"meshdb/internal/merge"
)

// RowReader reads the versions and history of rows of one table. Reads in ascending key order are the
// fastest. It is not safe for concurrent use, and must be closed.
type RowReader struct {
	view  *View
	table commit.TableID
	rows  *pebbleCursor
	row   merge.Row
}

// NewRowReader returns a reader of a table's rows, shown or not.
func (v *View) NewRowReader(table commit.TableID) *RowReader {
	return &RowReader{view: v, table: table, rows: newPebbleCursor(v.state.snapshot, getRowSpace(table))}
}

// GetRow returns the row at key, which has no versions if it was never written. The row and its values
// are valid until the next call.
func (r *RowReader) GetRow(key []byte) (*merge.Row, error) {
	stored := r.rows.lookup(key)
	if r.rows.err != nil {
		return nil, r.rows.err
	}
	return &r.row, markCorrupt(r.row.Decode(stored))
}

// GetHistory returns the retained supersessions of row, which is at key, in no particular order.
func (r *RowReader) GetHistory(key []byte, row *merge.Row) ([]merge.Supersession, error) {
	return loadHistory(r.view.state, r.table, key, row)
}

func loadHistory(source state, table commit.TableID, key []byte, row *merge.Row) (_ []merge.Supersession, err error) {
	var encoded []byte
	if row.History.HasArchive {
		if encoded, err = appendArchive(nil, source, table, key); err != nil {
			return nil, err
		}
	}
	records, err := merge.DecodeHistory(nil, row.History.Append(encoded))
	return records, markCorrupt(err)
}

// appendArchive appends the archived history records of the row at key.
func appendArchive(encoded []byte, source state, table commit.TableID, key []byte) ([]byte, error) {
	err := source.scanPrefix(getArchiveSpace(table), key, func(_, records []byte) error {
		encoded = append(encoded, records...)
		return nil
	})
	return encoded, err
}

// Close releases the reader.
func (r *RowReader) Close() error { return r.rows.close() }

// RowReaders reads rows of any table, with one RowReader for each. It is not safe for concurrent use, and
// must be closed.
type RowReaders struct {
	view    *View
	readers map[commit.TableID]*RowReader
}

// NewRowReaders returns readers of the view's rows.
func (v *View) NewRowReaders() *RowReaders {
	return &RowReaders{v, map[commit.TableID]*RowReader{}}
}

// GetReader returns the reader of table.
func (r *RowReaders) GetReader(table commit.TableID) *RowReader {
	if r.readers[table] == nil {
		r.readers[table] = r.view.NewRowReader(table)
	}
	return r.readers[table]
}

// GetRow is RowReader.GetRow. The row is valid until the next read of the same table.
func (r *RowReaders) GetRow(table commit.TableID, key []byte) (*merge.Row, error) {
	return r.GetReader(table).GetRow(key)
}

// Close releases the readers. GetRow has returned any read error.
func (r *RowReaders) Close() {
	for _, reader := range r.readers {
		_ = reader.Close()
	}
}

// ScanRows calls visit for every stored row of a table, shown or not, in key order, until visit returns
// an error. Its arguments are valid during the call.
func (v *View) ScanRows(table commit.TableID, visit func(key []byte, row *merge.Row) error) error {
	var row merge.Row
	return v.state.scanPrefix(getRowSpace(table), nil, func(key, stored []byte) error {
		if err := row.Decode(stored); err != nil {
			return markCorrupt(err)
		}
		return visit(key, &row)
	})
}

// ScanDeletedRows is ScanRows for the rows that are not shown. It does not decode the others.
func (v *View) ScanDeletedRows(table commit.TableID, visit func(key []byte, row *merge.Row) error) error {
	var row merge.Row
	return v.state.scanPrefix(getRowSpace(table), nil, func(key, stored []byte) error {
		if merge.IsShownEncoding(stored) {
			return nil
		}
		if err := row.Decode(stored); err != nil {
			return markCorrupt(err)
		}
		return visit(key, &row)
	})
}
