package past

import (
	"bytes"
	"cmp"
	"context"

	"meshdb/internal/model/merge"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// CompareStates visits the changes of write, which leads from before to after and is not stored yet. It reads every record of both.
func CompareStates(ctx context.Context, before *store.View, after derive.State, write *arrivallog.Record, visit func(*Change) error) error {
	for index, current := range listSteps(before.GetCatalog(), after.Catalog) {
		change := Change{Position: Position{Ordinal: before.GetOrdinal(), Step: index}, Write: write, Before: Row{Table: current.before}, After: Row{Table: current.after}}
		if err := cmp.Or(ctx.Err(), current.compareTable(before.GetState(), after, &change, visit)); err != nil {
			return err
		}
	}
	return nil
}

// storedSide is the records of one table in one of two compared states.
type storedSide struct {
	state      derive.State
	row        *Row
	records    kv.Cursor
	isValid    bool
	stored     []byte // of the compared key
	record     merge.Record
	projection merge.Projection
	shownID    merge.RowID
}

func (s *step) compareTable(beforeState, afterState derive.State, change *Change, visit func(*Change) error) (err error) {
	before, after := &storedSide{state: beforeState, row: &change.Before}, &storedSide{state: afterState, row: &change.After}
	sides := [...]*storedSide{before, after}
	for _, side := range sides {
		side.records = side.state.NewCursor(kv.GetRowSpace(s.getTable().ID))
		defer kv.CloseCursor(side.records, &err)
		side.isValid = side.records.Seek(nil)
	}
	for err == nil && (before.isValid || after.isValid) {
		least := before
		if !before.isValid || after.isValid && bytes.Compare(after.records.GetKey(), before.records.GetKey()) < 0 {
			least = after
		}
		change.Key = append(change.Key[:0], least.records.GetKey()...)
		for _, side := range sides {
			if side.stored = side.stored[:0]; side.isValid && bytes.Equal(side.records.GetKey(), change.Key) {
				side.stored = append(side.stored, side.records.GetValue()...)
				side.isValid = side.records.Next()
			}
		}
		if !s.changesAllRows && bytes.Equal(before.stored, after.stored) && !merge.HasForwardingEncoding(after.stored) {
			continue
		}
		if err = cmp.Or(before.readRow(change.Key), after.readRow(change.Key)); err != nil || !s.isChange(change) {
			continue
		}
		if change.IsEvicted = false; s.after != nil && change.After.Values == nil {
			change.IsEvicted, err = after.lacksRow(before.shownID)
		}
		err = cmp.Or(err, visit(change))
	}
	return err
}

// readRow sets the values of s.row, and s.shownID.
func (s *storedSide) readRow(key []byte) (err error) {
	table, stored := s.row.Table, s.stored
	if s.row.Values = nil; table == nil || !merge.IsShownEncoding(stored) {
		return nil
	} else if s.shownID, err = s.state.FindShownRow(table.ID, key); err == nil && s.shownID.Key != string(key) {
		key = []byte(s.shownID.Key)
		stored, err = s.state.Get(kv.GetRowSpace(table.ID), key)
	}
	if err = cmp.Or(err, derive.DecodeRow(&s.record, &s.state, table.ID, key, stored, derive.SelectAllValues)); err == nil {
		s.row.Values, err = s.projection.GetValues(table, key, s.record.SelectRow(s.shownID.Generation))
	}
	return err
}

// lacksRow reports whether the state knows neither the values of a row nor that it was deleted.
func (s *storedSide) lacksRow(id merge.RowID) (bool, error) {
	err := s.state.ReadPresence(&s.record, s.row.Table.ID, []byte(id.Key))
	row := s.record.SelectRow(id.Generation)
	return len(row.Versions) == 0 || row.HasVerdict(merge.VerdictOutside) && !row.IsDeleted(), err
}
