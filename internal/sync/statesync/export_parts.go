package statesync

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
	"meshdb/internal/sync/snapshot"
)

// continuedPart says that the receiver has the rows through lastRow as of the commits in base.
type continuedPart struct {
	lastRow snapshot.RowPosition
	base    *causal.CommitSet
	rowBase causal.Coverer // as in Exporter
}

// continueParts makes the snapshot continue the leading parts whose commits the view holds, and reports whether there
// are any. ranges is the retained commits outside the base.
func (e *Exporter) continueParts(parts []snapshot.Part, ranges []causal.Range) bool {
	lacksRowHistory := slices.ContainsFunc(ranges, e.view.GetGaps().SelectLackingRowHistory().Overlaps)
	for _, part := range parts {
		if lacksRowHistory && !part.LacksRowHistory || slices.ContainsFunc(part.Vector, func(dot causal.Dot) bool { return !e.coverage.Covers(dot) }) {
			break
		}
		base := e.view.Store.GetGraph().Expand(part.Vector)
		base.Unite(e.base)
		e.parts = append(e.parts, continuedPart{part.LastRow, base, base.IndexWithin(e.coverage)})
		if e.manifest.Previous, e.manifest.PreviousLastRow, e.manifest.Deferral = part.ID, part.LastRow, snapshot.DeferLog; part.LacksRowHistory {
			e.manifest.Deferral = snapshot.DeferRowHistory
		}
		e.manifest.ParentTables = part.ParentTables
		e.manifest.AssumedParts = append(e.manifest.AssumedParts, snapshot.PartEnd{ID: part.ID, LastRow: part.LastRow})
		transfer := part.ID.GetTransferID()
		copy(e.id[:], transfer[:])
	}
	return len(e.parts) > 0
}

// findPart returns the latest part that has supplied the row at position, or nil.
func (e *Exporter) findPart(position snapshot.RowPosition) *continuedPart {
	for index := len(e.parts) - 1; index >= 0; index-- {
		if e.manifest.ParentTables.CompareRows(e.parts[index].lastRow, position) >= 0 {
			return &e.parts[index]
		}
	}
	return nil
}

// selectRowsChangedSinceParts returns nil, for a scan, if those rows are unknown or many.
func (e *Exporter) selectRowsChangedSinceParts() kv.Layer {
	return e.view.SelectChangedRows(e.view.Store.GetLifetime(), e.parts[0].base)
}

// selectRowsFrom returns the rows to read of a table from first on, or nil for all. A continuation then does not scan what has
// arrived. If endKey is not nil, the selection holds only below it.
func (e *Exporter) selectRowsFrom(first snapshot.RowPosition) (selection kv.Layer, endKey []byte) {
	part := e.findPart(first)
	if part == nil || e.selectPartRows() == nil {
		return e.selectRows(), nil
	}
	if part.lastRow.Table == first.Table {
		endKey = append(slices.Clip(part.lastRow.Key), 0)
	}
	return e.selectPartRows(), endKey
}

// getRowBase returns the commits whose effect on a row the receiver has.
func (e *Exporter) getRowBase(table commit.TableID, key []byte) causal.Coverer {
	if part := e.findPart(snapshot.RowPosition{Table: table, Key: key}); part != nil {
		return part.rowBase
	}
	return e.rowBase
}
