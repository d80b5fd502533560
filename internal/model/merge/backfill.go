package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// A join can defer the history records of commits that arrive later. Until then a second Record, the superseded row, holds
// the versions that those commits removed. Replaying their operations on it yields the records.

// DeferHistory removes from d the records of the commits that isDeferred selects. The versions in them, and in the
// sender's own superseded row, that neither base nor a deferred commit supplies go to one record with a zero stamp.
func (d *RowDelta) DeferHistory(base causal.Coverer, isDeferred func(causal.Dot) bool, superseded *Record) {
	var kept []Version
	keepVersions := func(versions []Version) {
		for index := range versions {
			if version := &versions[index]; version.Value != nil && !isDeferred(version.Dot) && !base.Covers(version.Dot) {
				kept = append(kept, *version)
			}
		}
	}
	keepVersions(superseded.Versions)
	d.History = slices.DeleteFunc(d.History, func(record Supersession) bool {
		isRemoved := isDeferred(record.By.Dot)
		if isRemoved {
			keepVersions(record.Versions)
		}
		return isRemoved
	})
	if len(kept) > 0 {
		d.History = append(d.History, Supersession{Versions: kept})
	}
}

// JoinDeferred is Join for a delta after DeferHistory. It adds to superseded the versions that the deferred records need.
func (r *Record) JoinDeferred(delta *RowDelta, localSet, remoteSet causal.Coverer, superseded *Record, isDeferred func(causal.Dot) bool) error {
	if last := len(delta.History) - 1; last >= 0 && delta.History[last].By.Dot.IsZero() {
		for _, version := range delta.History[last].Versions {
			if version.Value == nil || !remoteSet.Covers(version.Dot) {
				return ErrInvalidDelta
			}
			superseded.AddVersion(version)
		}
	}
	// The spare capacity saves an allocation. AddVersion overwrites only the element that the loop has copied.
	removed := Record{Versions: superseded.Versions[len(superseded.Versions):]}
	err := r.joinDelta(delta, localSet, remoteSet, &removed, isDeferred)
	for _, version := range removed.Versions {
		superseded.AddVersion(version)
	}
	superseded.removeDuplicates()
	return err
}

// removeDuplicates keeps one of each run of equal versions.
func (r *Record) removeDuplicates() {
	r.Versions = slices.CompactFunc(r.Versions, func(left, right Version) bool { return left.GetReference() == right.GetReference() })
}

// Backfill adds the deferred record of an operation whose effect r already has, and updates superseded. Operations are
// passed in causal order.
func (r *Record) Backfill(operation *commit.Operation, stamp Stamp, superseded *Record) {
	superseded.History, r.History = r.History, superseded.History
	superseded.Apply(operation, stamp)
	superseded.History, r.History = r.History, superseded.History
	superseded.Versions = slices.DeleteFunc(superseded.Versions, func(version Version) bool {
		return version.Dot == stamp.Dot && r.findVersion(version.GetReference()) >= 0
	})
	// A later join can have superseded a version before its commit arrived.
	superseded.removeDuplicates()
}

// HasVersionOf reports whether a commit that isSelected selects wrote a version of the row, or one in records. While a
// deferred commit has changed a row, that is true of a deferred commit: the last one's version is either current or was
// superseded by a commit with a record.
func (r *Record) HasVersionOf(records []Supersession, isSelected func(causal.Dot) bool) bool {
	isMatch := func(version Version) bool { return isSelected(version.Dot) }
	return slices.ContainsFunc(r.Versions, isMatch) ||
		slices.ContainsFunc(records, func(record Supersession) bool { return slices.ContainsFunc(record.Versions, isMatch) })
}

// Clone returns a copy of d that shares only the values.
func (d *RowDelta) Clone() *RowDelta {
	clone := &RowDelta{slices.Clone(d.Versions), slices.Clone(d.History)}
	for index, record := range clone.History {
		clone.History[index].Versions = slices.Clone(record.Versions)
	}
	return clone
}
