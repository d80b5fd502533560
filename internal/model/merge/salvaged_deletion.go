package merge

import "slices"

// A repair commits a deletion again with a closed range, and with a pending deletion of the next row unless its node had reused the key.
// The original can still arrive, as in a bundle. The inserts since the repair have seen only its copy, and so cannot have closed its range.

// isSalvagedOriginal reports whether deletion is an open range beside its own closed copy. Any other writer of a copy supersedes the
// original, or sets FlagRepeated.
func (r *Record) isSalvagedOriginal(deletion *Version) bool {
	return deletion.Origin.IsZero() && slices.ContainsFunc(r.GetPresence(), func(copied Version) bool {
		return copied.Origin == deletion.Dot && copied.Covers(deletion.Generation) && copied.GetRangeEnd() < deletion.GetRangeEnd() && !copied.HasFlag(FlagRepeated)
	})
}

// isBeyondSalvagedRange reports whether deletion is such an original, and none of its copies is for the row of the given generation.
func (r *Record) isBeyondSalvagedRange(generation uint32, deletion *Version) bool {
	return generation > deletion.Generation && r.isSalvagedOriginal(deletion) &&
		!slices.ContainsFunc(r.GetPresence(), func(copied Version) bool { return copied.Origin == deletion.Dot && copied.Generation == generation })
}
