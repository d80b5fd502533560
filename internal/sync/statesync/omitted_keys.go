package statesync

import (
	"bytes"
	"errors"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// hasCoveredVersion reports whether a commit in coverage wrote a version of row or of its inline history. A node that
// holds those commits then has the row, because markers are permanent.
func hasCoveredVersion(row *merge.Record, coverage causal.Coverer) bool {
	return row.HasVersionOf(nil, coverage.Covers) || row.History.HasVersionOf(coverage.Covers)
}

// newSharedRowFilter returns a function that reports whether a sender with remoteSet has a local row of table too.
func newSharedRowFilter(base *store.View, remoteSet causal.Coverer, table commit.TableID) func(key, stored []byte) bool {
	source := base.GetState()
	var row merge.Record
	return func(key, stored []byte) bool {
		if derive.DecodeRow(&row, &source, table, key, stored, derive.SelectNoValues) != nil {
			return false
		} else if hasCoveredVersion(&row, remoteSet) {
			return true
		}
		return errors.Is(derive.ScanRecords(source, table, key, &row, func(_ []byte, records []merge.Supersession) error {
			if row.HasVersionOf(records, remoteSet.Covers) {
				return errStopScan
			}
			return nil
		}), errStopScan)
	}
}

// decodeBlock decodes block with the keys of the local rows that a sender with remoteSet has too.
func decodeBlock(
	base *store.View, remoteSet causal.Coverer, block *snapshot.RowBlock, columns []snapshot.RankedColumn, visit func([]byte, *merge.RowDelta) error,
) (err error) {
	rows, isShared := base.GetState().NewCursor(kv.GetRowSpace(block.Table)), newSharedRowFilter(base, remoteSet, block.Table)
	defer kv.CloseCursor(rows, &err)
	var current []byte // the cursor's key
	return block.DecodeWithKeys(func(previous []byte, skipCount int) []byte {
		valid := current != nil && bytes.Equal(current, previous) || rows.Seek(previous)
		for ; valid; valid = rows.Next() {
			if !bytes.Equal(rows.GetKey(), previous) && isShared(rows.GetKey(), rows.GetValue()) {
				if skipCount--; skipCount < 0 {
					current = bytes.Clone(rows.GetKey())
					return current
				}
			}
		}
		return nil
	}, columns, visit)
}

// NeedsFullKeys reports whether the last join failed with snapshot.ErrKeyMismatch. That happens if this node has collected
// the history of a deletion that the sender lacks.
func (r *Replica) NeedsFullKeys() bool { return r.needsFullKeys.Load() }
