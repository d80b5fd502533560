package statesync

import (
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/snapshot"
)

// continuedPart says that the receiver has the rows through lastRow as of the commits in base.
type continuedPart struct {
	lastRow snapshot.RowPosition
	base    causal.Coverage
}

// continueParts makes the snapshot continue the leading parts whose commits the view holds, and reports whether there
// are any. ranges is the retained commits outside the base.
func (e *Exporter) continueParts(parts []snapshot.Part, ranges []causal.Range) bool {
	lacksRowHistory := slices.ContainsFunc(ranges, e.view.GetGaps().SelectLackingRowHistory().Overlaps)
	for _, part := range parts {
		if lacksRowHistory && !part.LacksRowHistory || slices.ContainsFunc(part.Vector, func(dot causal.Dot) bool { return !e.coverage.Covers(dot) }) {
			break
		}
		e.parts = append(e.parts, continuedPart{part.LastRow, uniteSets(e.base, e.view.Store.GetGraph().Expand(part.Vector))})
		if e.manifest.Previous, e.manifest.PreviousLastRow, e.manifest.Deferral = part.ID, part.LastRow, snapshot.DeferLog; part.LacksRowHistory {
			e.manifest.Deferral = snapshot.DeferRowHistory
		}
		transfer := part.ID.GetTransferID()
		copy(e.id[:], transfer[:])
	}
	return len(e.parts) > 0
}

// getRowBase returns the commits whose effect on a row the receiver has.
func (e *Exporter) getRowBase(table commit.TableID, key []byte) causal.Coverage {
	for _, part := range slices.Backward(e.parts) {
		if part.lastRow.Compare(snapshot.RowPosition{Table: table, Key: key}) >= 0 {
			return part.base
		}
	}
	return e.base
}
