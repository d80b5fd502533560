package scoping

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// earlierChangeDivisor bounds the earlier changes that a list repeats, as a fraction of its size. They let nodes with slightly
// older cursors share the list.
const earlierChangeDivisor = 512

// listChanges combines the changes of each record after afterSequence, which is at most sequence.
func (i *index) listChanges(sequence uint64) (combined []Change, afterSequence uint64, err error) {
	stored := i.indexer.store.ReadScopeIndex().NewCursor(i.changeSpace)
	defer kv.CloseCursor(stored, &err)
	positions := map[derive.RowID]int{}
	for valid := stored.Seek(kv.EncodeNumbers(sequence + 1)); valid && err == nil; valid = stored.Next() {
		err = decodeChanges(stored.GetValue(), func(change Change) {
			position, isListed := positions[change.RowID]
			if !isListed {
				position = len(combined)
				positions[change.RowID], combined = position, append(combined, change)
			} else if earlier := &combined[position]; len(earlier.Writers) > 0 && len(change.Writers) > 0 {
				earlier.Writers, earlier.Fingerprint = append(earlier.Writers, change.Writers...), change.Fingerprint
			} else {
				earlier.Writers, earlier.IsUnaltered = nil, change.IsUnaltered
			}
			combined[position].LastSequence = binary.BigEndian.Uint64(stored.GetKey())
		})
	}
	if err != nil {
		return nil, 0, err
	}
	earlier, afterSequence, err := i.listEarlierChanges(stored, sequence, len(combined)/earlierChangeDivisor)
	for _, change := range earlier {
		if _, isListed := positions[change.RowID]; !isListed {
			positions[change.RowID], combined = len(combined), append(combined, change)
		}
	}
	slices.SortFunc(combined, func(left, right Change) int {
		return cmp.Or(cmp.Compare(left.Table, right.Table), cmp.Compare(left.Key, right.Key))
	})
	return combined, afterSequence, err
}

// listEarlierChanges returns the changes after afterSequence up to sequence, newest first, and at most maxCount. They have no Writers,
// because a node accounts only for the omitted records that its tail wrote.
func (i *index) listEarlierChanges(stored kv.Cursor, sequence uint64, maxCount int) (changes []Change, afterSequence uint64, err error) {
	for ; sequence > i.state.firstSequence && len(changes) < maxCount; sequence-- {
		laterCount := len(changes)
		for valid := stored.Seek(kv.EncodeNumbers(sequence)); valid && binary.BigEndian.Uint64(stored.GetKey()) == sequence; valid = stored.Next() {
			err = decodeChanges(stored.GetValue(), func(change Change) {
				change.Writers, change.LastSequence = nil, sequence
				changes = append(changes, change)
			})
			if err != nil || len(changes) > maxCount {
				return changes[:laterCount], sequence, err
			}
		}
	}
	return changes, sequence, nil
}
