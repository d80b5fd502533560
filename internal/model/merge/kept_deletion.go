package merge

import (
	"slices"

	"meshdb/internal/model/commit"
)

// An insert closes the range of each deletion that its author has seen. A concurrent resolution can write that deletion again with its open
// range, although it decides nothing about the new row.

// hasClosedCopy reports whether deletion is such a copy, beside one with a closed range. It then hides no later row.
func (r *Record) hasClosedCopy(deletion *Version) bool {
	return deletion.Kind == commit.KindResolution && !deletion.Origin.IsZero() && deletion.GetRangeEnd() == OpenRangeEnd &&
		slices.ContainsFunc(r.GetPresence(), func(other Version) bool {
			return other.Origin == deletion.Origin && other.Generation == deletion.Generation && other.isEffectiveDeletion() && other.GetRangeEnd() != OpenRangeEnd
		})
}
