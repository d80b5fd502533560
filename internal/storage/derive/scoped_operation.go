package derive

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// applyInScope is merge.Record.Apply on a scoped node. A revert or resolution from another scoped node can make a row live that this one has
// evicted. It lacks that row's other values and deletions, so the row stays outside until a download replaces the record.
func applyInScope(record *merge.Record, operation *commit.Operation, stamp merge.Stamp) {
	if stamp.Kind != commit.KindRevert && stamp.Kind != commit.KindResolution {
		record.Apply(operation, stamp)
		return
	}
	var heldGenerations []uint32
	for _, version := range record.GetPresence() {
		heldGenerations = append(heldGenerations, version.Generation)
	}
	record.Apply(operation, stamp)
	for _, generation := range record.ListGenerations() {
		if !slices.Contains(heldGenerations, generation) && record.SelectRow(generation).IsVisible() {
			record.Verdicts = append(slices.Clip(record.Verdicts), merge.Verdict{Generation: generation, Kind: merge.VerdictOutside})
		}
	}
}
