package store

import (
	"bytes"
	"cmp"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// maxSparseReadCount is the number of reads for which a RowReader assumes a small transaction, whose rows are far apart.
const maxSparseReadCount = 32

// RowReader reads the versions and history of rows of one table. Reads in ascending key order are the
// fastest. It is not safe for concurrent use, and must be closed.
type RowReader struct {
	view      *View
	table     commit.TableID
	rows      *kv.PebbleCursor
	row       merge.Record
	readCount int
}

// NewRowReader returns a reader of a table's rows, shown or not.
func (v *View) NewRowReader(table commit.TableID) *RowReader {
	return &RowReader{view: v, table: table, rows: kv.NewPebbleCursor(v.state.Snapshot, kv.GetRowSpace(table))}
}

// GetRow returns the record at key, which has no versions if it was never written. The record and its values
// are valid until the next call.
func (r *RowReader) GetRow(key []byte) (*merge.Record, error) {
	r.readCount++
	r.rows.UsesFilters, r.rows.UsesRowCache = r.readCount <= maxSparseReadCount, r.readCount <= maxSparseReadCount
	stored := r.rows.Lookup(key)
	if r.rows.Err != nil {
		return nil, r.rows.Err
	}
	return &r.row, derive.DecodeRow(&r.row, &r.view.state, r.table, key, stored, derive.SelectAllValues)
}

// FindLastKey returns the highest primary key below upper that a row of table has or had, or nil. A nil upper is no bound.
func (v *View) FindLastKey(table commit.TableID, upper []byte) (key []byte, _ error) {
	rows := kv.NewPebbleCursor(v.state.Snapshot, kv.GetRowSpace(table))
	if rows.SeekBelow(upper) {
		key = bytes.Clone(rows.GetKey())
	}
	return key, rows.Close()
}

// ListKeyHolders returns the live rows whose primary key is presentKey. The first is shown, and the others are hidden duplicates.
// It ends the validity of the previous row.
func (r *RowReader) ListKeyHolders(presentKey []byte) ([]merge.RowID, error) {
	record, err := r.GetRow(presentKey)
	if err != nil {
		return nil, err
	}
	return record.ListKeyHolders(), nil
}

// GetShownRow returns the ID and the record of the row that presentKey shows. The record is nil without one, and valid until the next read.
func (r *RowReader) GetShownRow(presentKey []byte) (id merge.RowID, record *merge.Record, err error) {
	holders, err := r.ListKeyHolders(presentKey)
	if len(holders) == 0 {
		return id, nil, err
	} else if id, record = holders[0], &r.row; id.Key != string(presentKey) {
		record, err = r.GetRow([]byte(id.Key))
	}
	return id, record, err
}

// FindConflictRow is GetShownRow for the row of a conflict that the reader's view has returned.
func (r *RowReader) FindConflictRow(conflict Conflict) (merge.RowID, *merge.Record, error) {
	record, err := r.GetRow(conflict.RowKey)
	return conflict.GetRowID(), record, err
}

// GetHistory returns the retained supersessions of row, which is at key, in no particular order. It fails with
// commitlog.ErrHistoryPending if some have not arrived.
func (r *RowReader) GetHistory(key []byte, row *merge.Record) ([]merge.Supersession, error) {
	return r.view.loadHistory(r.table, key, row)
}

func (v *View) loadHistory(table commit.TableID, key []byte, row *merge.Record) ([]merge.Supersession, error) {
	records, err := derive.LoadHistory(v.state, table, key, row)
	if err = cmp.Or(err, v.checkHistoryComplete(row, records)); err != nil {
		return nil, err
	}
	return records, nil
}

func (v *View) checkHistoryComplete(row *merge.Record, records []merge.Supersession) error {
	if gaps := v.GetGaps().SelectLackingRowHistory(); len(gaps) > 0 && row.HasVersionOf(records, gaps.Contains) {
		return commitlog.ErrHistoryPending
	}
	return nil
}

// ScanHistory is GetHistory in parts; see derive.ScanHistory.
func (r *RowReader) ScanHistory(key []byte, row *merge.Record, visit func(archiveKey []byte, records []merge.Supersession) error) error {
	return derive.ScanRecords(r.view.state, r.table, key, row, func(archiveKey []byte, records []merge.Supersession) error {
		if err := r.view.checkHistoryComplete(row, records); err != nil {
			return err
		}
		return visit(archiveKey, records)
	})
}

// AppendHistoryPart appends the records that ScanHistory passes with archiveKey.
func (r *RowReader) AppendHistoryPart(records []merge.Supersession, row *merge.Record, archiveKey []byte) (_ []merge.Supersession, err error) {
	var encoded []byte
	if archiveKey == nil {
		encoded = row.History.Append(nil)
	} else if encoded, err = r.view.state.Get(kv.GetArchiveSpace(r.table), archiveKey); err != nil {
		return nil, err
	}
	records, err = merge.DecodeHistory(records, encoded)
	return records, kv.MarkCorrupt(err)
}

// Close releases the reader.
func (r *RowReader) Close() error { return r.rows.Close() }

// RowReaders reads rows of any table, with one RowReader for each. It is not safe for concurrent use, and
// must be closed.
type RowReaders struct {
	*View
	readers map[commit.TableID]*RowReader
}

// NewRowReaders returns readers of the view's rows.
func (v *View) NewRowReaders() *RowReaders {
	return &RowReaders{v, map[commit.TableID]*RowReader{}}
}

// GetReader returns the reader of table.
func (r *RowReaders) GetReader(table commit.TableID) *RowReader {
	if r.readers == nil {
		r.readers = map[commit.TableID]*RowReader{}
	}
	if r.readers[table] == nil {
		r.readers[table] = r.NewRowReader(table)
	}
	return r.readers[table]
}

// GetRow is RowReader.GetRow. The row is valid until the next read of the same table.
func (r *RowReaders) GetRow(table commit.TableID, key []byte) (*merge.Record, error) {
	return r.GetReader(table).GetRow(key)
}

// ListKeyHolders is RowReader.ListKeyHolders.
func (r *RowReaders) ListKeyHolders(table commit.TableID, presentKey []byte) ([]merge.RowID, error) {
	return r.GetReader(table).ListKeyHolders(presentKey)
}

// ListKeyHolders is RowReader.ListKeyHolders for one key.
func (v *View) ListKeyHolders(table commit.TableID, presentKey []byte) ([]merge.RowID, error) {
	var record merge.Record
	err := v.state.ReadPresence(&record, table, presentKey)
	return record.ListKeyHolders(), err
}

// GetShownRow is RowReader.GetShownRow.
func (r *RowReaders) GetShownRow(table commit.TableID, presentKey []byte) (merge.RowID, *merge.Record, error) {
	return r.GetReader(table).GetShownRow(presentKey)
}

// FindConflictRow is RowReader.FindConflictRow.
func (r *RowReaders) FindConflictRow(conflict Conflict) (merge.RowID, *merge.Record, error) {
	return r.GetReader(conflict.Table.ID).FindConflictRow(conflict)
}

// GetHistory is RowReader.GetHistory.
func (r *RowReaders) GetHistory(table commit.TableID, key []byte, row *merge.Record) ([]merge.Supersession, error) {
	return r.loadHistory(table, key, row)
}

// IsPruned reports whether the log no longer retains the applied commit dot.
func (v *View) IsPruned(dot causal.Dot) bool {
	record, _ := v.Store.graph.GetRecord(dot.Epoch)
	if dot.Sequence > record.Pruned || v.GetGaps().Contains(dot) {
		return v.IsOutsideCommit(dot)
	}
	keptCount, _ := v.CountRetained(causal.Range{Epoch: dot.Epoch, First: dot.Sequence, Last: dot.Sequence}) // zero after an error
	return keptCount == 0
}

// IsOnPath reports whether earlier is later, or a previous commit of the same node.
func (v *View) IsOnPath(earlier, later causal.Dot) bool {
	return v.Store.graph.Expand(causal.Vector{later}).Covers(earlier)
}

// Close releases the readers. GetRow has returned any read error.
func (r *RowReaders) Close() {
	for _, reader := range r.readers {
		_ = reader.Close()
	}
}

// ScanRows calls visit for every record of a table, in the order of their birth keys, until visit returns an error. Its arguments
// are valid during the call. A node-local table has no replicated versions, and so no such record.
func (v *View) ScanRows(table commit.TableID, visit func(key []byte, row *merge.Record) error) error {
	return v.scanRowsExcept(table, func([]byte) bool { return false }, visit)
}

// ScanDeletedRows is ScanRows for the records without a resident row. It does not decode the others.
func (v *View) ScanDeletedRows(table commit.TableID, visit func(key []byte, row *merge.Record) error) error {
	return v.scanRowsExcept(table, merge.IsShownEncoding, visit)
}

// ScanEditedRows is ScanDeletedRows plus the records that have history.
func (v *View) ScanEditedRows(table commit.TableID, visit func(key []byte, row *merge.Record) error) error {
	return v.scanRowsExcept(table, func(stored []byte) bool { return merge.IsShownEncoding(stored) && !merge.HasHistoryEncoding(stored) }, visit)
}

// ScanKeysWithRemovals is ScanDeletedRows plus the shown rows that have taken the key of another. It can visit further shown rows.
func (v *View) ScanKeysWithRemovals(table commit.TableID, visit func(key []byte, row *merge.Record) error) error {
	return v.scanRowsExcept(table, func(stored []byte) bool { return merge.IsShownEncoding(stored) && !merge.HasMarksEncoding(stored) }, visit)
}

func (v *View) scanRowsExcept(table commit.TableID, isSkipped func(stored []byte) bool, visit func(key []byte, row *merge.Record) error) error {
	if v.isLocalTable(table) {
		return nil
	}
	var row merge.Record
	return v.state.ScanPrefix(kv.GetRowSpace(table), nil, func(key, stored []byte) error {
		if _, record := merge.SplitForwarding(stored); len(record) == 0 || isSkipped(record) {
			return nil
		}
		if err := derive.DecodeRow(&row, &v.state, table, key, stored, derive.SelectAllValues); err != nil {
			return err
		}
		return visit(key, &row)
	})
}
