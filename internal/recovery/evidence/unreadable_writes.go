package evidence

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/kv"
)

// UnreadableWrites says what the destroyed parts of the files can have held.
type UnreadableWrites struct {
	keys         damage.UnreadableKeys
	isRolledBack bool
	// Each destroyed write to a node-local table precedes the Pebble sequence number localLossEnd, which is zero if there is none.
	localLossEnd uint64
}

// FindUnreadableWrites takes the findings of directory.
func FindUnreadableWrites(ctx context.Context, directory damage.Directory, findings []damage.Finding) (found UnreadableWrites, err error) {
	if found.keys, err = directory.FindUnreadableKeys(ctx, findings); err != nil {
		return found, err
	}
	lastNumber, err := directory.ReadLocalWriteCount()
	if err != nil {
		return found, err
	}
	for _, finding := range findings {
		if finding.Effect == damage.EffectRolledBack {
			if found.isRolledBack = true; finding.LocalWriteCount == 0 {
				found.localLossEnd = math.MaxUint64 // the watermark is lost, or of an earlier format
				return found, nil
			}
			lastNumber = max(lastNumber, finding.LocalWriteCount)
		}
	}
	// Without a rollback, a missing number was in a table, and keys tells which rows that had.
	if found.isRolledBack || slices.ContainsFunc(findings, func(finding damage.Finding) bool { return finding.Effect == damage.EffectUnreadable }) {
		found.localLossEnd, err = findLocalLossEnd(ctx, directory, lastNumber)
	}
	return found, err
}

// findLocalLossEnd looks for the last of the numbers through lastNumber that no readable write has stored under kv.LocalWriteCountKey.
func findLocalLossEnd(ctx context.Context, directory damage.Directory, lastNumber uint64) (lossEnd uint64, _ error) {
	sequenceNumbers, lastFlushedNumber := map[uint64]uint64{}, uint64(0)
	err := kv.ScanCorrected(ctx, directory, func(target kv.Space, key []byte, entry damage.Entry) {
		if entry.IsUnconfirmed || len(entry.Value) != binary.Size(lastNumber) || !bytes.Equal(target.GetKey(key), kv.LocalWriteCountKey) {
			return
		}
		number := binary.BigEndian.Uint64(entry.Value)
		sequenceNumbers[number], lastNumber = max(sequenceNumbers[number], entry.SequenceNumber), max(lastNumber, number)
		if damage.IsTable(entry.FileName) {
			lastFlushedNumber = max(lastFlushedNumber, number)
		}
	})
	lossEnd = math.MaxUint64
	for number := lastNumber; number > lastFlushedNumber; number-- {
		sequenceNumber, isReadable := sequenceNumbers[number]
		if !isReadable {
			return lossEnd, err
		} else if sequenceNumber > 0 { // the batch of an ingestion has none
			lossEnd = sequenceNumber
		}
	}
	return 0, err
}

// MayIncludeRows reports whether a state of a replicated row can be unreadable.
func (u UnreadableWrites) MayIncludeRows() bool {
	return u.isRolledBack || slices.ContainsFunc([]byte{kv.KindRow, kv.KindArchive, kv.KindLargeValue, kv.SchemaSpace.Kind}, func(kind byte) bool {
		return u.keys.Overlaps([]byte{kind}, []byte{kind + 1})
	})
}

// hasRowsOf reports whether an unreadable part of a file can have rows of table, and there is evidence of some: hasHigherRowCount, or
// a bound of that file that is the key of none of readableRows.
func (u UnreadableWrites) hasRowsOf(table commit.TableID, hasHigherRowCount bool, readableRows map[string]*localRow) bool {
	lower, upper := kv.GetRowSpace(table).GetBounds()
	return u.keys.Overlaps(lower, upper) && (hasHigherRowCount || slices.ContainsFunc(u.keys.ListTableBounds(), func(bound []byte) bool {
		key, isRow := bytes.CutPrefix(bound, lower)
		row := readableRows[string(key)]
		return isRow && (row == nil || row.stored == nil && !row.isDeleted())
	}))
}

// mayReplaceLocalRow reports whether an unreadable write can have followed the one at position to the row at the Pebble key.
func (u UnreadableWrites) mayReplaceLocalRow(key []byte, position damage.EntryPosition) bool {
	return position.SequenceNumber < u.localLossEnd || u.keys.MayReplace(key, position)
}
