package past

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// Most rows keep the index entry that their insert wrote. The list of the others is the same for every state, so a lookup in
// another state rewinds only those.

type volatileKeysKey struct{ indexStorageID uint64 }

// volatileKeys has at least the primary keys that lose an entry of one index between the states first and last.
type volatileKeys struct {
	keys        *kv.Run // nil if a scan is faster than their lookups
	first, last uint64
}

var errTooManyVolatileKeys = errors.New("a scan is faster than the lookups of the volatile keys")

// getVolatileKeys returns at least the sorted keys that lose an entry of an index of view after the state at ordinal, or nil if they are many.
func getVolatileKeys(ctx context.Context, view *store.View, table *schema.Table, index *schema.Index, ordinal uint64) (*kv.Run, error) {
	log, key, last := view.NewArrivalReader(), volatileKeysKey{index.StorageID}, view.GetOrdinal()
	horizon, err := log.FindHorizon()
	known, isCached := getCache(view).getValue(key).(volatileKeys)
	if !isCached || known.last < horizon || known.last > last {
		known = volatileKeys{new(kv.Run), last, last}
	}
	if err != nil || known.keys == nil || known.first <= ordinal && known.last == last {
		return known.keys, err
	}
	maxWeight := getMaxListedWeight(view, table.ID)
	earlier, earlierErr := listChangedKeys(ctx, view, table, index, ordinal, known.first, maxWeight)
	later, laterErr := listChangedKeys(ctx, view, table, index, known.last, last, maxWeight)
	states, err := newWindow(log, last, nil)
	if err = cmp.Or(earlierErr, laterErr, err); err != nil {
		return nil, err
	}
	var candidates *kv.Run
	if known.first, known.last = min(known.first, ordinal), last; earlier != nil && later != nil {
		candidates = kv.CombineRuns(earlier, later)
	} else {
		known.first = horizon
	}
	found, err := findVolatileKeys(ctx, newTableReader(view, states, table.ID), listUnrelatedColumns(table, index), candidates, maxWeight)
	switch {
	case errors.Is(err, errTooManyVolatileKeys):
		getCache(view).setValue(key, volatileKeys{nil, known.first, last}, 0)
		return nil, nil
	case err != nil:
		return nil, err
	case len(found.Entries) > 0:
		known.keys = kv.CombineRuns(known.keys, found)
	}
	getCache(view).setValue(key, known, known.keys.Measure())
	return known.keys, nil
}

// findVolatileKeys returns those among candidates or, if that is nil, among all keys. It closes reader.
func findVolatileKeys(ctx context.Context, reader *tableReader, unrelated []commit.ColumnID, candidates *kv.Run, maxCount int) (*kv.Run, error) {
	reader.needsValue = derive.SelectNoValues
	var found kv.Run
	err := reader.scanKeys(ctx, candidates, kv.KeyRange{}, func(key []byte, history *keyHistory) error {
		isVolatile, err := reader.isVolatile(history, unrelated)
		if isVolatile {
			found.Add(key, kv.EmptyValue)
		}
		if len(found.Entries) > maxCount {
			return errTooManyVolatileKeys
		}
		return err
	})
	return &found, cmp.Or(reader.Close(), err)
}

// listUnrelatedColumns returns the registers on which no entry of index depends.
func listUnrelatedColumns(table *schema.Table, index *schema.Index) (unrelated []commit.ColumnID) {
	for position, column := range table.Columns {
		if column.IsStored && !slices.ContainsFunc(index.Positions, func(indexed int) bool {
			return indexed == position || table.Columns[indexed].Generated.IsSet() || column.Group != "" && column.Group == table.Columns[indexed].Group
		}) {
			unrelated = append(unrelated, column.ID, column.ID.GetTermRegister())
		}
	}
	return unrelated
}

// isVolatile is false if a key has had only one plain row, of which one commit wrote every version outside the unrelated registers.
func (r *tableReader) isVolatile(history *keyHistory, unrelated []commit.ColumnID) (isVolatile bool, _ error) {
	record := &history.records[0]
	if len(history.records) > 1 || !record.notes.IsEmpty() || !record.present.IsPlain() {
		return true, nil
	}
	for index := range record.present.Versions {
		if version := &record.present.Versions[index]; version.Dot != record.present.Versions[0].Dot && !slices.Contains(unrelated, version.Column) {
			return true, nil
		}
	}
	err := r.visitHistory(record, func(_ uint64, versions []merge.Version, _ bool) {
		for index := range versions {
			isVolatile = isVolatile || !slices.Contains(unrelated, versions[index].Column)
		}
	})
	return isVolatile, err
}
