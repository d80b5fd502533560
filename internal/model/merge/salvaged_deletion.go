package merge

import "slices"

// A repair commits a deletion again, and the original can still exist elsewhere. An insert that has seen only one of the two closes only that
// range, and the other must not hide it. Format 4 wrote the copy with a closed range, and with a pending deletion of the next row.

// isSalvagedOriginal reports whether deletion, an original or a repair's repetition of one, is an open range beside its own closed copy. Any other
// writer of a copy supersedes the original, or sets FlagRepeated.
func (r *Record) isSalvagedOriginal(deletion *Version) bool {
	return (deletion.Origin.IsZero() || deletion.HasFlag(flagSalvaged)) && slices.ContainsFunc(r.GetPresence(), func(copied Version) bool {
		return copied.Origin == deletion.GetOrigin() && copied.Covers(deletion.Generation) && copied.GetRangeEnd() < deletion.GetRangeEnd() && !copied.HasFlag(FlagRepeated)
	})
}

// isBeyondSalvagedRange reports whether deletion is such an original, and none of its copies is for the row of the given generation.
func (r *Record) isBeyondSalvagedRange(generation uint32, deletion *Version) bool {
	return generation > deletion.Generation && r.isSalvagedOriginal(deletion) &&
		!slices.ContainsFunc(r.GetPresence(), func(copied Version) bool {
			return copied.Origin == deletion.GetOrigin() && copied.Generation == generation
		})
}
