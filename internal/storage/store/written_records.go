package store

import (
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// SelectWrittenRecords implements cascade.Source.
func (v *View) SelectWrittenRecords(dot causal.Dot, table commit.TableID) cascade.RecordScan {
	if v.state.Counts[table].Copies > 0 || v.isLocalTable(table) {
		return nil
	}
	selection := v.listChangedRows(v.Store.GetLifetime(), []causal.Range{{Epoch: dot.Epoch, First: dot.Sequence, Last: dot.Sequence}}).sortRows()
	if selection == nil {
		return nil
	}
	return func(visit func(birthKey []byte, record *merge.Record) error) (err error) {
		var record merge.Record
		visitStored := func(key, stored []byte) error {
			if !merge.HasVersionsEncoding(stored) {
				return nil
			} else if err := derive.DecodeRow(&record, &v.state, table, key, stored, derive.SelectAllValues); err != nil {
				return err
			}
			return visit(key, &record)
		}
		err = v.state.ScanPrefix(kv.GetRowSpace(table), value.AppendReversibleKey(nil, value.Null), visitStored) // the separated rows
		rows := v.state.NewSelectedCursor(kv.GetRowSpace(table), selection)
		defer kv.CloseCursor(rows, &err)
		for valid := rows.Seek(nil); valid && err == nil; valid = rows.Next() {
			if !value.IsNullKey(rows.GetKey()) {
				err = visitStored(rows.GetKey(), rows.GetValue())
			}
		}
		return err
	}
}
