package past

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// tableReader reads what the primary keys of one table show in the states of a window. It is not safe for concurrent use, and must
// be closed before its view is released.
type tableReader struct {
	ordinalIndex
	state                 derive.State
	tableID               commit.TableID
	rows, archives, notes kv.PebbleCursor
	hasNotes              bool
	// needsValue selects the large values that are read.
	needsValue      func(*merge.Version) bool
	checkEpochReads func() error
	versions        []merge.Version
	// history and longHistories belong to scanKeys.
	history       keyHistory
	longHistories map[string]*keyHistory
}

func newTableReader(view *store.View, states *window, table commit.TableID) *tableReader {
	snapshot := view.GetState().Snapshot
	r := &tableReader{
		ordinalIndex: ordinalIndex{window: states, present: view.SelectCommits()}, state: view.GetState(), tableID: table,
		rows:       kv.PebbleCursor{Reader: snapshot, Target: kv.GetRowSpace(table)},
		archives:   kv.PebbleCursor{Reader: snapshot, Target: kv.GetArchiveSpace(table)},
		notes:      kv.PebbleCursor{Reader: snapshot, Target: kv.GetRowNoteSpace(table)},
		needsValue: derive.SelectAllValues, checkEpochReads: view.Store.GetGraph().WatchReads(),
	}
	r.hasNotes = r.notes.Seek(nil)
	return r
}

// selectColumns leaves out the large values that the columns of table at positions do not need.
func (r *tableReader) selectColumns(table *schema.Table, positions []int) {
	selection := merge.NewValueReader(table, positions)
	r.needsValue = func(version *merge.Version) bool { return selection.NeedsColumn(version.Column) }
}

// getError returns the read error, if any, that makes the results so far uncertain.
func (r *tableReader) getError() error {
	return cmp.Or(r.rows.Err, r.archives.Err, r.notes.Err, r.checkEpochReads())
}

func (r *tableReader) Close() error {
	return errors.Join(r.rows.Close(), r.archives.Close(), r.notes.Close(), r.checkEpochReads())
}

func (r *tableReader) readNotes(notes *arrivallog.RowNotes, key []byte) error {
	return scanRowEntries(&r.notes, key, notes.AddEntry)
}

func scanRowEntries(entries *kv.PebbleCursor, rowKey []byte, visit func(key, value []byte) error) (err error) {
	for valid := entries.Seek(rowKey); valid && err == nil && bytes.HasPrefix(entries.GetKey(), rowKey); valid = entries.Next() {
		err = visit(entries.GetKey(), entries.GetValue())
	}
	return cmp.Or(entries.Err, err)
}

// keyHistory has each record whose rows can hold one primary key. The first is the record at that key.
type keyHistory struct {
	records []recordHistory
	holders []merge.IdentifiedRow
}

// lookUpKey is loadKey for a key whose stored value the caller has not read.
func (r *tableReader) lookUpKey(history *keyHistory, key []byte) error {
	return r.loadKey(history, key, r.rows.Lookup(key), r.hasNotes)
}

// loadKey sets history to that of key, whose stored value can be empty.
func (r *tableReader) loadKey(history *keyHistory, key, stored []byte, mayHaveNotes bool) error {
	history.records = slices.Grow(history.records[:0], 1)[:1]
	own := &history.records[0]
	if err := r.loadRecord(own, key, stored, mayHaveNotes); err != nil || own.present.Forwarding == nil && len(own.notes.HolderKeys) == 0 {
		return cmp.Or(r.getError(), err)
	}
	birthKeys, ownKey := own.notes.HolderKeys, string(own.key)
	for _, holder := range own.present.Forwarding.ListHolders() {
		birthKeys = append(birthKeys, holder.Key)
	}
	for _, birthKey := range slices.Compact(slices.Sorted(slices.Values(birthKeys))) {
		if count := len(history.records); birthKey != ownKey {
			history.records = slices.Grow(history.records, 1)[:count+1]
			if err := r.loadRecord(&history.records[count], []byte(birthKey), r.rows.Lookup([]byte(birthKey)), r.hasNotes); err != nil {
				return err
			}
		}
	}
	return r.getError()
}

// mayDiffer is false if the key shows the same versions in the states at two ordinals.
func (h *keyHistory) mayDiffer(earlier, later uint64) bool {
	for index := range h.records {
		if h.records[index].mayDiffer(earlier, later) {
			return true
		}
	}
	return false
}

// getValues returns what the key shows in the state at ordinal, or nil. The result is valid until history is loaded or projection used again.
func (h *keyHistory) getValues(projection *merge.Projection, table *schema.Table, ordinal uint64) ([]value.Value, error) {
	shown := h.findShownRow(ordinal)
	if shown == nil {
		return nil, nil
	}
	values, err := projection.GetValues(table, shown.BirthKey, shown)
	return values, kv.MarkCorrupt(err)
}

func (h *keyHistory) findShownRow(ordinal uint64) *merge.Row {
	h.holders = h.holders[:0]
	for index := range h.records {
		record := h.records[index].rewind(ordinal)
		if len(h.records) == 1 && record.IsPlain() {
			return (*merge.Row)(record)
		}
		for row := range record.IterateRows() {
			if row.IsVisible() && bytes.Equal(row.GetKey(record.BirthKey), h.records[0].key) {
				h.holders = append(h.holders, merge.IdentifiedRow{ID: row.GetID(), Row: row})
			}
		}
	}
	if len(h.holders) == 0 {
		return nil
	}
	merge.RankKeyHolders(h.holders)
	return h.holders[0].Row
}
