package derive

import (
	"bytes"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// rowFinder reads rows of one table for index entries and constraints. The rows stay valid, and lack the large values that neither uses.
// The caller closes Cursor.
type rowFinder struct {
	Cursor kv.Cursor
	source State
	table  *schema.Table
	// selector is that of the last record with several rows that loadRow has read, and selectorKey its key.
	selector    *merge.RowSelector
	selectorKey string
}

// newRowFinder returns a finder for about lookupCount rows.
func newRowFinder(source State, table *schema.Table, lookupCount int) *rowFinder {
	return &rowFinder{Cursor: source.NewLookupCursor(kv.GetRowSpace(table.ID), lookupCount, source.Counts[table.ID].Rows), source: source, table: table}
}

func (r *rowFinder) decodeRecord(key, stored []byte) (*merge.Record, error) {
	record := new(merge.Record)
	return record, DecodeRow(record, &r.source, r.table.ID, key, stored, func(version *merge.Version) bool {
		return len(record.GetRegister(version.Column)) > 1 || hasDerivedData(r.table, version.Column)
	})
}

func (r *rowFinder) loadRecord(key []byte) (*merge.Record, error) {
	return r.decodeRecord(bytes.Clone(key), bytes.Clone(r.Cursor.Lookup(key)))
}

func (r *rowFinder) loadRow(id merge.RowID) (*merge.Row, error) {
	if r.selector == nil || r.selectorKey != id.Key {
		record, err := r.loadRecord([]byte(id.Key))
		if err != nil {
			return nil, err
		} else if record.HasOneRow() {
			return record.SelectRow(id.Generation), nil
		}
		r.selector, r.selectorKey = merge.NewRowSelector(record), id.Key
	}
	return r.selector.SelectRow(id.Generation), nil
}

func (r *rowFinder) loadHolder(presentKey []byte, id merge.RowID) (*merge.Row, error) {
	row, err := r.loadRow(id)
	if err != nil {
		return nil, err
	} else if row.IsVisible() && bytes.Equal(row.GetKey(row.BirthKey), presentKey) {
		return row, nil
	}
	return nil, kv.MarkCorrupt(ErrBrokenForwarding)
}

// loadShownRow returns the row that presentKey shows, or nil.
func (r *rowFinder) loadShownRow(presentKey []byte) (*merge.Row, error) {
	record, err := r.loadRecord(presentKey)
	if err != nil {
		return nil, err
	} else if record.Forwarding == nil {
		return record.SelectResidentRow(), nil
	}
	return r.loadHolder(presentKey, record.Forwarding.ListHolders()[0])
}

// rankHolders returns the rows that have the key of record, which are claimants and its resident row, and the forwarding that it needs.
func (r *rowFinder) rankHolders(record *merge.Record, claimants []merge.RowID) (holders []merge.IdentifiedRow, _ merge.Forwarding, _ error) {
	resident := record.SelectResidentRow()
	if resident != nil {
		holders = append(holders, merge.IdentifiedRow{ID: merge.RowID{Key: string(record.BirthKey), Generation: resident.GetGeneration()}, Row: resident})
	}
	residentCount := len(holders)
	for _, id := range claimants {
		if resident != nil && id == holders[0].ID {
			continue
		} else if id.Key == string(record.BirthKey) {
			// A resident row has no claim to withdraw when it leaves the key.
			if row := record.SelectRow(id.Generation); !row.IsVisible() || !bytes.Equal(row.GetKey(record.BirthKey), record.BirthKey) {
				continue
			}
		}
		row, err := r.loadHolder(record.BirthKey, id)
		if err != nil {
			return nil, nil, err
		}
		holders = append(holders, merge.IdentifiedRow{ID: id, Row: row})
	}
	if len(holders) == residentCount {
		return holders, nil, nil
	}
	merge.RankKeyHolders(holders)
	return holders, merge.NewForwarding(r.table, holders), nil
}
