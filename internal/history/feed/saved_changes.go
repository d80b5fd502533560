package feed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/history"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/past"
	"meshdb/internal/storage/store"
)

// The download of a scope replaces rows together with their history. While a scoped node has a reader, each download therefore saves
// the changes since the previous one, and its own:
//
//	key   = ordinal (8 bytes), step (8 bytes), row key, whether it is the key's second change (1 byte)
//	value = table ID (8 bytes), Change as JSON

// SaveChanges is a store.ChangeSaver.
func SaveChanges(ctx context.Context, before *store.View, after derive.State, write *arrivallog.Record, save func(key, value []byte) error) error {
	horizon, err := before.NewArrivalReader().FindHorizon()
	if err != nil {
		return err
	}
	saveChange := func(change *past.Change) error {
		tableID := kv.EncodeNumbers(uint64(cmp.Or(change.After.Table, change.Before.Table).ID))
		return convertChange(change, func(at position, converted Change) error {
			return save(at.encodeKey(), slices.Concat(tableID, history.EncodeJSON(converted)))
		})
	}
	if err := past.ScanChanges(ctx, before, past.Position{Ordinal: horizon}, func(*schema.Table) bool { return true }, saveChange); err != nil {
		return err
	}
	return past.CompareStates(ctx, before, after, write, saveChange)
}

func (p position) encodeKey() []byte {
	key := append(kv.EncodeNumbers(p.Ordinal, uint64(p.Step)), p.Key...)
	if p.isSecond {
		return append(key, 1)
	}
	return append(key, 0)
}

// scanSavedChanges visits the changes from start up to the horizon, and returns the position from which the others are computed.
func scanSavedChanges(view *store.View, start position, isSelected func(TableName) bool, visit func(position, Change) error) (past.Position, error) {
	log := view.NewArrivalReader()
	horizon, err := log.FindHorizon()
	if err != nil || start.Ordinal >= horizon {
		return start.Position, err
	}
	return past.Position{Ordinal: horizon}, log.ScanSavedChanges(start.encodeKey(), view.Store.GetOptions().Now(), func(key, value []byte) error {
		keyReader, valueReader := wire.NewReader(key[:len(key)-1]), wire.NewReader(value)
		at := position{past.Position{Ordinal: keyReader.ReadUint64(), Step: int(keyReader.ReadUint64()), Key: keyReader.Remaining()}, bytes.HasSuffix(key, []byte{1})}
		tableID := commit.TableID(valueReader.ReadUint64())
		var change Change
		if err := json.Unmarshal(valueReader.Remaining(), &change); err != nil || !isSelected(TableName{tableID, change.Database, change.Table}) {
			return kv.MarkCorrupt(err)
		}
		return visit(at, change)
	})
}
