package changeset

import (
	"iter"
	"slices"

	"meshdb/internal/model/merge"
)

// IterateRowStates yields last, a row of timeline, and then that row with the retained values from before each commit, newest first.
func IterateRowStates(last *merge.Row, timeline *merge.Timeline) iter.Seq[*merge.Row] {
	return func(yield func(*merge.Row) bool) {
		row := last
		for _, effect := range slices.Backward(timeline.ListEffects()) {
			if !yield(row) {
				return
			}
			row = rewindCells(row, effect.Written.SelectRow(last.GetGeneration()).Versions, effect.Superseded.Versions)
		}
		yield(row)
	}
}
