package merge

import (
	"slices"

	"meshdb/internal/model/commit"
)

// An insert closes the range of each deletion that its author has seen. A concurrent resolution can write that deletion again with its open
// range, although it decides nothing about the new row.

// flagKeptDeletion is on such a copy. One of format 4 lacks it, and goes on hiding the rows that it hid before the upgrade. A deletion has no other use for the bit.
const flagKeptDeletion = FlagGeneratedKey

// HasGeneratedKey reports whether v is an insert with FlagGeneratedKey.
func (v *Version) HasGeneratedKey() bool { return v.HasFlag(FlagGeneratedKey) && !v.IsDeletion() }

func (v *Version) isKeptDeletion() bool {
	return v.Kind == commit.KindResolution && !v.Origin.IsZero() && !isColumn(v.Column) && v.GetRangeEnd() == OpenRangeEnd
}

// hasClosedCopy reports whether deletion is such a copy, beside one with a closed range. It then hides no later row.
func (r *Record) hasClosedCopy(deletion *Version) bool {
	return deletion.isKeptDeletion() && deletion.HasFlag(flagKeptDeletion) &&
		slices.ContainsFunc(r.GetPresence(), func(other Version) bool {
			return other.Origin == deletion.Origin && other.Generation == deletion.Generation && other.isEffectiveDeletion() && other.GetRangeEnd() != OpenRangeEnd
		})
}
