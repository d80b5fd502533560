package statesync

import (
	"bytes"
	"errors"

	"meshdb/internal/causal"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/snapshot"
	"meshdb/internal/store"
)

// hasCoveredVersion reports whether a commit in coverage wrote a version of row or of its inline history. A node that
// holds those commits then has the row, because markers are permanent.
func hasCoveredVersion(row *merge.Row, coverage causal.Coverage) bool {
	if row.HasVersionOf(nil, coverage.Covers) {
		return true
	}
	records, _ := merge.DecodeHistory(nil, row.History.Append(nil))
	return row.HasVersionOf(records, coverage.Covers)
}

// decodeBlock decodes block with the keys of the local rows that a sender with remoteSet has too.
func decodeBlock(base *store.View, remoteSet causal.Coverage, block *snapshot.RowBlock, visit func([]byte, *merge.RowDelta) error) (err error) {
	source := base.GetState()
	rows := source.NewCursor(kv.GetRowSpace(block.Table))
	defer kv.CloseCursor(rows, &err)
	var row merge.Row
	isShared := func() bool {
		if derive.DecodeRow(&row, &source, block.Table, rows.GetKey(), rows.GetValue(), derive.SelectNoValues) != nil {
			return false
		} else if hasCoveredVersion(&row, remoteSet) {
			return true
		}
		return errors.Is(derive.ScanRecords(source, block.Table, rows.GetKey(), &row, func(_ []byte, records []merge.Supersession) error {
			if row.HasVersionOf(records, remoteSet.Covers) {
				return errStopScan
			}
			return nil
		}), errStopScan)
	}
	var current []byte // the cursor's key
	return block.DecodeWithKeys(func(previous []byte, skipCount int) []byte {
		valid := current != nil && bytes.Equal(current, previous) || rows.Seek(previous)
		for ; valid; valid = rows.Next() {
			if !bytes.Equal(rows.GetKey(), previous) && isShared() {
				if skipCount--; skipCount < 0 {
					current = bytes.Clone(rows.GetKey())
					return current
				}
			}
		}
		return nil
	}, visit)
}

// NeedsFullKeys reports whether the last join failed with snapshot.ErrKeyMismatch. That happens if this node has collected
// the history of a deletion that the sender lacks.
func (r *Replica) NeedsFullKeys() bool { return r.needsFullKeys.Load() }
