package merge

import (
	"slices"

	"meshdb/internal/model/commit"
)

// This file reads the presence versions of formats 1 to 3, in which a key had one row at a time.

// hidesEarlierRows reports whether v is such a version of a generation above zero. It also stands for a deletion of all earlier generations.
func (v *Version) hidesEarlierRows() bool {
	return v.Generation > 0 && v.Column == commit.PresenceColumn && !v.HasFlag(flagExact)
}

// getLegacyGeneration returns the highest generation for which hidesEarlierRows is true, or zero. That row also holds the
// surviving edits of the earlier ones, as losing versions.
func (r *Record) getLegacyGeneration() uint32 {
	for index := 0; index < len(r.Versions) && r.Versions[index].Column == commit.PresenceColumn; index++ {
		if r.Versions[index].hidesEarlierRows() {
			return r.Versions[index].Generation
		}
	}
	return 0
}

// isExemptArrival reports whether a key update of format 3 brought the row of the given generation, and deletion is of another row.
func (r *Record) isExemptArrival(generation uint32, deletion *Version) bool {
	if deletion.Generation >= generation || deletion.GetRangeEnd() != OpenRangeEnd {
		return false
	}
	presence := r.GetPresence()
	start := slices.IndexFunc(presence, func(version Version) bool { return version.Generation == generation })
	return start >= 0 && !presence[start].Marks.IsEmpty() && deletion.Generation < (&Row{Versions: presence[start:]}).ReadMoves().GetFirstGeneration()
}

// carryLegacyDeletions writes a marker for the rows that a superseded version with hidesEarlierRows has hidden. That includes the rows
// that a remaining one hides, because a concurrent commit can supersede it.
func (d *Draft) carryLegacyDeletions(record *Record) {
	start, end := uint32(0), d.storedRecord.getLegacyGeneration()
	if record.getLegacyGeneration() >= end {
		return
	}
	source := d.storedRecord.Versions[slices.IndexFunc(d.storedRecord.Versions, func(version Version) bool { return version.hidesEarlierRows() })]
	for generation := start; generation <= end; generation++ {
		if generation < end && !slices.Contains(d.releasedGenerations, generation) && !record.hasFoldedDeletion(generation) {
			continue
		} else if start < generation {
			record.AddVersion(d.stampVersion(source.WithRange(start, generation).WithFlag(FlagFolded, true), commit.Derived, record.Versions))
		}
		start = generation + 1
	}
}

// hasFoldedDeletion reports whether the row of the given generation is hidden by a marker of format 4 or later that stands for its earlier deletions.
func (r *Record) hasFoldedDeletion(generation uint32) bool {
	return slices.ContainsFunc(r.ListDeletionsOf(generation), func(deletion Version) bool { return deletion.IsFoldedFor(generation) && !deletion.hidesEarlierRows() })
}

// HasLegacyGeneration reports whether the row has a generation above zero that a commit of formats 1 to 3 gave it.
func (r *Row) HasLegacyGeneration() bool { return r.AsRecord().getLegacyGeneration() > 0 }

// isOfReservedColumn reports whether v is in a register that formats 1 to 3 lack. It is never a losing version of a later row.
func (v *Version) isOfReservedColumn() bool {
	return v.Column == commit.KeyColumn || v.Column == commit.SeparationColumn
}
