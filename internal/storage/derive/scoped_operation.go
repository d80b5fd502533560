package derive

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// ApplyInScope is merge.Record.Apply on a scoped node. The tail can delete a row that the node has evicted, and a revert or resolution can make it live.
// The node lacks that row's other values and deletions, so the row stays outside until a download replaces the record.
func ApplyInScope(record *merge.Record, operation *commit.Operation, stamp merge.Stamp) {
	canReturnRow := stamp.Kind == commit.KindRevert || stamp.Kind == commit.KindResolution
	if !canReturnRow && (len(operation.Supersedes) == 0 || len(operation.Writes) == 0 || operation.Writes[0].Column != commit.PresenceColumn) {
		record.Apply(operation, stamp)
		return
	}
	var heldGenerations []uint32
	for _, version := range record.GetPresence() {
		heldGenerations = append(heldGenerations, version.Generation)
	}
	record.Apply(operation, stamp)
	for _, generation := range record.ListGenerations() {
		if slices.Contains(heldGenerations, generation) {
			continue
		}
		row := record.SelectRow(generation)
		isDeleted := slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool {
			return version.Generation == generation && version.IsDeletion() && !version.HasFlag(merge.FlagRowless)
		})
		if (canReturnRow && row.IsVisible() || isDeleted && row.IsDeleted()) && !row.HasVerdict(merge.VerdictOutside) {
			record.Verdicts = append(slices.Clip(record.Verdicts), merge.Verdict{Generation: generation, Kind: merge.VerdictOutside})
		}
	}
}
