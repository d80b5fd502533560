package peer

import (
	"strings"

	"meshdb/internal/storage/valuestore"
)

// This file implements valuesync.HeldRecords.

const (
	// heldValueKeyPrefix, with a valuestore.Key, is the local key of a record.
	heldValueKeyPrefix = "values/held/"
	// heldValuesCompleteKey is the local key that MarkHeldComplete sets.
	heldValuesCompleteKey = "values/held-complete"
	// firstHeldRecordFormatVersion is the first format that keeps the records.
	firstHeldRecordFormatVersion = 5
)

func (r valueReplica) ListHeld() (keys map[valuestore.Key]bool, isComplete bool, _ error) {
	records, err := r.store.ListLocal(heldValueKeyPrefix)
	if err != nil {
		return nil, false, err
	}
	keys = make(map[valuestore.Key]bool, len(records))
	for name := range records {
		var key valuestore.Key
		if key.UnmarshalText([]byte(strings.TrimPrefix(name, heldValueKeyPrefix))) == nil {
			keys[key] = true
		}
	}
	mark, err := r.store.GetLocal(heldValuesCompleteKey)
	return keys, mark != nil || r.store.GetInitialFormatVersion() >= firstHeldRecordFormatVersion, err
}

func (r valueReplica) SetHeld(key valuestore.Key, isHeld bool) error {
	var record []byte
	if isHeld {
		record = []byte{1}
	}
	return r.store.SetLocal(heldValueKeyPrefix+key.String(), record, false)
}

func (r valueReplica) MarkHeldComplete() error {
	return r.store.SetLocal(heldValuesCompleteKey, []byte{1}, false)
}
