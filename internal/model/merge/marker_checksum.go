package merge

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// In place of its clock, a deletion marker has a checksum of the versions that the deletion removed, or zero if those
// are unknown. A node that receives a marker can hold older versions of the row, and uses them only if they match.
// A deletion that only keeps or repeats another has the checksum of that one.
const (
	// MaxMarkerChecksum takes 4 bytes. It is below the clock of any commit made after the first five minutes of 1970.
	MaxMarkerChecksum causal.Clock = 1<<28 - 1
	// minHashChecksum is above the checksums of rows that were never updated, which are version counts and take 1 byte.
	minHashChecksum = 1 << 7
)

// computeMarkerChecksum returns the checksum of removed, the versions that a deletion superseded.
func computeMarkerChecksum(removed []Version) causal.Clock {
	if isUnchangedInsertion(removed) {
		return causal.Clock(len(removed))
	}
	return hashVersionIDs(removed)
}

// isUnchangedInsertion reports whether one INSERT wrote all versions, so that their generation and count identify them.
// An update can write the presence of a key that has a spelling.
func isUnchangedInsertion(versions []Version) bool {
	hasPresence := false
	for _, version := range versions {
		if version.Value == nil || version.Kind != commit.KindWrite || version.Dot != versions[0].Dot {
			return false
		}
		if !isColumn(version.Column) {
			isDeleted, spelling := splitPresence(version.Value)
			hasPresence = !isDeleted && len(spelling) == 0
		}
	}
	return hasPresence && len(versions) < minHashChecksum
}

// hashVersionIDs does not depend on the order of versions.
func hashVersionIDs(versions []Version) causal.Clock {
	var sum uint64
	for _, version := range versions {
		encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 32), uint64(version.Column)<<32|uint64(version.Ordinal))
		sum += xxhash.Sum64(causal.AppendDot(encoded, version.Dot))
	}
	return minHashChecksum + causal.Clock(sum)%(MaxMarkerChecksum+1-minHashChecksum)
}

// matchesMarker reports whether marker removed exactly versions.
func matchesMarker(versions []Version, marker *Version) bool {
	return len(versions) > 0 && (marker.Clock == hashVersionIDs(versions) ||
		marker.Clock == computeMarkerChecksum(versions) && versions[0].Generation == marker.Generation)
}

// selectRemoved returns the entries of a record that can belong to the row of the given generation.
func selectRemoved(versions []Version, generation uint32) []Version {
	return slices.DeleteFunc(slices.Clone(versions), func(version Version) bool { return version.Value != nil && version.Generation != generation })
}

// findRepeatedDeletion returns the only effective deletion among removed if deletion writes it again, or else nil.
func findRepeatedDeletion(removed []Version, deletion *Version) *Version {
	isDeletion := func(version Version) bool {
		return !isColumn(version.Column) && version.Value != nil && version.isEffectiveDeletion()
	}
	if index := slices.IndexFunc(removed, isDeletion); index >= 0 && removed[index].GetOrigin() == deletion.Origin && !slices.ContainsFunc(removed[index+1:], isDeletion) {
		return &removed[index]
	}
	return nil
}

// isLocal reports whether s holds the versions that a node had when it received a deletion without its record.
func (s *Supersession) isLocal() bool { return s.By.Clock == 0 }

// findMarkerChecksum returns the checksum that the marker of deletion has, or zero if that is unknown.
func (t *Timeline) findMarkerChecksum(deletion *Version) causal.Clock {
	if deletion.Clock <= MaxMarkerChecksum {
		return deletion.Clock
	}
	removed, isComplete := t.readSuperseded(deletion.Dot)
	removed.Versions = selectRemoved(append(removed.Versions, t.readLastValues(deletion.Dot)...), deletion.Generation)
	if kept := findRepeatedDeletion(removed.Versions, deletion); kept != nil {
		return t.findMarkerChecksum(kept)
	} else if !isComplete {
		return 0
	}
	return computeMarkerChecksum(removed.Versions)
}

// findRemovedByChecksum returns the versions that marker removed, or nil if the timeline lacks one. It starts from the
// versions in local records, and undoes, newest first, the edits that the deletion may not have seen.
func (t *Timeline) findRemovedByChecksum(marker *Version, generation uint32) []Version {
	var removed []Version
	var edits []*Supersession
	for index := range t.records {
		if record := &t.records[index]; record.isLocal() {
			removed, _ = t.appendCompleted(removed, record)
		} else {
			edits = append(edits, record)
		}
	}
	removed = selectRemoved(removed, generation)
	if kept := findRepeatedDeletion(removed, marker); kept != nil && t.findMarkerChecksum(kept) == marker.Clock {
		sortVersions(removed)
		return removed // this node has the deletion that marker has kept
	}
	edits = slices.DeleteFunc(edits, func(edit *Supersession) bool {
		return slices.ContainsFunc(removed, func(version Version) bool { return version.Dot == edit.By.Dot }) ||
			slices.ContainsFunc(edit.Versions, func(version Version) bool { return version.Dot == marker.Dot })
	})
	slices.SortFunc(edits, func(left, right *Supersession) int { return cmp.Compare(right.By.Clock, left.By.Clock) })
	for ; !matchesMarker(removed, marker); edits = edits[1:] {
		if len(edits) == 0 {
			return nil
		}
		removed = slices.DeleteFunc(removed, func(version Version) bool { return version.Dot == edits[0].By.Dot })
		removed, _ = t.appendCompleted(removed, edits[0])
		removed = selectRemoved(removed, generation)
		sortVersions(removed)
		removed = slices.CompactFunc(removed, func(left, right Version) bool { return left.GetReference() == right.GetReference() })
	}
	sortVersions(removed)
	return removed
}
