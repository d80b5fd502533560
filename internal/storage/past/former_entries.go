package past

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// An index of an earlier state is its present entries plus the former ones, each checked against its row. Writes keep no former entries.
// The first lookup derives them from the rows whose entry has changed, and later ones add those of newer writes.

type formerEntriesKey struct{ ordinal, indexStorageID uint64 }

// formerEntries has at least the entries of a state that the state at viewOrdinal lacks.
type formerEntries struct {
	entries     *kv.Run
	viewOrdinal uint64
}

func (s *State) getFormerEntries(ctx context.Context, table *schema.Table, index *schema.Index) (*kv.Run, error) {
	key, viewOrdinal := formerEntriesKey{s.window.first, index.StorageID}, s.view.GetOrdinal()
	known, isCached := getCache(s.view).getValue(key).(formerEntries)
	if !isCached || known.viewOrdinal > viewOrdinal {
		known = formerEntries{new(kv.Run), s.window.first}
	}
	if known.viewOrdinal == viewOrdinal {
		return known.entries, nil
	}
	presentTable, presentIndex := findPresentIndex(s.view, table, index)
	changedKeys, err := s.selectKeysToRewind(ctx, presentTable, presentIndex, known.viewOrdinal)
	if err != nil {
		return nil, err
	}
	added, err := s.findFormerEntries(ctx, table, index, changedKeys)
	if err != nil {
		return nil, err
	} else if known.viewOrdinal = viewOrdinal; len(added.Entries) > 0 {
		known.entries = kv.CombineRuns(known.entries, added)
	}
	getCache(s.view).setValue(key, known, known.entries.Measure())
	return known.entries, nil
}

// selectKeysToRewind returns at least the keys that lose an entry of an index of the view after the state at ordinal, or nil if a scan is faster.
func (s *State) selectKeysToRewind(ctx context.Context, table *schema.Table, index *schema.Index, ordinal uint64) (*kv.Run, error) {
	if ordinal > s.window.first { // only the writes since an earlier lookup are new
		if changed, err := listChangedKeys(ctx, s.view, table, index, ordinal, s.view.GetOrdinal(), minListedWeight); changed != nil || err != nil {
			return changed, err
		}
	}
	keys, err := getVolatileKeys(ctx, s.view, table, index, ordinal)
	if err != nil || keys != nil && len(keys.Entries) <= minListedWeight {
		return keys, err
	}
	maxWeight := getMaxListedWeight(s.view, table.ID)
	if keys != nil {
		maxWeight = len(keys.Entries)
	}
	changed, err := listChangedKeys(ctx, s.view, table, index, ordinal, s.view.GetOrdinal(), maxWeight)
	return cmp.Or(changed, keys), err
}

// findFormerEntries returns the entries of the state that the view lacks, among the rows at keys or, if that is nil, all rows.
func (s *State) findFormerEntries(ctx context.Context, table *schema.Table, index *schema.Index, keys *kv.Run) (_ *kv.Run, err error) {
	reader := newTableReader(s.view, s.window, table.ID)
	defer func() { err = errors.Join(err, reader.Close()) }()
	// A later definition can read the same index entry from other registers, such as the terms of a sum.
	presentTable, presentIndex := findPresentIndex(s.view, table, index)
	tables, indexes := [...]*schema.Table{table, presentTable}, [...]*schema.Index{index, presentIndex}
	reader.selectColumns(presentTable, presentIndex.Positions)
	var found kv.Run
	var projections [2]merge.Projection
	var entryKeys [2][]byte
	maxBytes := s.view.Store.GetOptions().MaxRequestBytes / 2 // sorting copies them
	return &found, reader.scanKeys(ctx, keys, kv.KeyRange{}, func(key []byte, history *keyHistory) error {
		if !history.mayDiffer(s.window.first, presentOrdinal) {
			return nil
		}
		for side, ordinal := range [...]uint64{s.window.first, presentOrdinal} {
			values, err := history.getValues(&projections[side], tables[side], ordinal)
			if err != nil || values == nil && side == 0 {
				return err
			} else if entryKeys[side] = entryKeys[side][:0]; values != nil {
				entryKeys[side] = append(tables[side].AppendKey(entryKeys[side], indexes[side], values), key...)
			}
		}
		if !bytes.Equal(entryKeys[0], entryKeys[1]) {
			found.Add(entryKeys[0], kv.EmptyValue)
		}
		if found.Measure() > maxBytes {
			return fmt.Errorf("the entries that index %s of table %s has lost since that state exceed the limit of %d bytes", index.Name, table.Name, maxBytes)
		}
		return nil
	})
}
