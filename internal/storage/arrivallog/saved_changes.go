package arrivallog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/storage/kv"
)

// SavedChangeRetention is how long a scoped store keeps the changes before its horizon, and how long a reader makes it save them.
const SavedChangeRetention = 7 * 24 * time.Hour

// savedChangeSpace has changes in the encoding of package feed. A key starts with the ordinal of the state before the change. The empty
// key has the ordinal from which the space is complete.
var savedChangeSpace = kv.Space{Kind: kv.KindArrivalLog, ID: 4}

// findFirstSaved returns the ordinal from which the saved changes are complete and have not expired. That is the horizon if there are none.
func (r *Reader) findFirstSaved(now time.Time) (uint64, error) {
	horizon, horizonErr := r.FindHorizon()
	first, firstErr := r.findFirstOrdinal()
	stored, err := r.State.Get(savedChangeSpace, nil)
	if err = cmp.Or(horizonErr, firstErr, err); err != nil || stored == nil {
		return horizon, err
	}
	first = max(first, binary.BigEndian.Uint64(stored))
	first += uint64(sort.Search(int(horizon-first), func(offset int) bool {
		record, recordErr := r.GetRecord(first + uint64(offset) + 1)
		err = cmp.Or(err, recordErr)
		return now.Sub(record.GetTime()) < SavedChangeRetention
	}))
	return first, err
}

// ExpireSavedChanges adds to batch the deletion of the expired changes.
func (r *Reader) ExpireSavedChanges(batch *pebble.Batch, now time.Time) error {
	first, err := r.findFirstSaved(now)
	return cmp.Or(err, setFirstSaved(batch, first))
}

// DiscardSavedChanges adds to batch, which has a barrier whose changes are not saved, the deletion of all.
func (r *Reader) DiscardSavedChanges(batch *pebble.Batch) error {
	if stored, err := r.State.Get(savedChangeSpace, nil); stored == nil {
		return err
	}
	return DeleteSavedChanges(batch)
}

// DeleteSavedChanges is DiscardSavedChanges for a batch that has itself saved some.
func DeleteSavedChanges(batch *pebble.Batch) error { return savedChangeSpace.DeleteAll(batch) }

func setFirstSaved(batch *pebble.Batch, first uint64) error {
	lower := savedChangeSpace.GetKey(nil)
	return errors.Join(batch.DeleteRange(lower, getKey(savedChangeSpace, first), nil), batch.Set(lower, kv.EncodeNumbers(first), nil))
}

// SaveChange adds a change to batch, after ExpireSavedChanges.
func SaveChange(batch *pebble.Batch, key, value []byte) error {
	return batch.Set(savedChangeSpace.GetKey(key), value, nil)
}

// ScanSavedChanges visits the saved changes from the key start on, or fails with ErrNotRetained if some are missing.
func (r *Reader) ScanSavedChanges(start []byte, now time.Time, visit func(key, value []byte) error) (err error) {
	if first, err := r.findFirstSaved(now); err != nil || binary.BigEndian.Uint64(start) < first {
		return cmp.Or(err, r.explainHorizon())
	}
	changes := r.State.NewCursor(savedChangeSpace)
	defer kv.CloseCursor(changes, &err)
	for valid := changes.Seek(start); valid && err == nil; valid = changes.Next() {
		err = visit(changes.GetKey(), changes.GetValue())
	}
	return err
}
