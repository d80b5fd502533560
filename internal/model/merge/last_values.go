package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// A branch can edit a row and then delete it. The merge is one operation, so its deletion has those edits as last values; see
// commit.Write.IsLastValue. They are in the deletion's record and never in the row. A restore shows them, and a revert does not.
// An edit is a pending version instead if the deletion is pending, or if the operation has another write of the edit's group.

// IsLastValue is commit.Write.IsLastValue for a version in a record.
func (v *Version) IsLastValue() bool { return v.ReplacesDeleted && v.Priority == commit.Derived }

// CountRowWrites returns the number of versions that operation adds to its row.
func CountRowWrites(operation *commit.Operation) (writeCount int) {
	for index := range operation.Writes {
		if !operation.Writes[index].IsLastValue() {
			writeCount++
		}
	}
	return writeCount
}

// ListLastValues returns the last values of operation, whose commit has stamp.
func ListLastValues(operation *commit.Operation, stamp Stamp) (versions []Version) {
	for index := range operation.Writes {
		if write := &operation.Writes[index]; write.IsLastValue() {
			first := slices.IndexFunc(operation.Writes, func(other commit.Write) bool { return other.Column == write.Column })
			versions = append(versions, Version{})
			versions[len(versions)-1].setWrite(stamp, uint32(index-first), write)
		}
	}
	return versions
}

// readLastValues returns the last values in the record of the deletion by, as ordinary versions.
func (t *Timeline) readLastValues(by causal.Dot) (versions []Version) {
	if record := t.findRecord(by); record != nil {
		for _, version := range record.Versions {
			if version.IsLastValue() && !version.IsClearedReference() {
				version.ReplacesDeleted = false
				versions = append(versions, version)
			}
		}
	}
	versions, _ = t.loadValues(versions)
	return versions
}

// WithLastValues returns the row with those of lastValues that are its own in place of their registers.
func (r *Row) WithLastValues(lastValues []Version) *Row {
	row := &Row{BirthKey: r.BirthKey, Versions: r.Versions}
	for _, last := range lastValues {
		if last.Generation == r.GetGeneration() && isColumn(last.Column) {
			row.removeVersions(func(version *Version) bool { return version.Column == last.Column && !last.Column.IsTermRegister() })
			row.AddVersion(last)
		}
	}
	return row
}

// markRemovedValues names, on each of lastValues, the versions that it replaced on the branch and that a deletion has removed from the target.
// The merge cannot supersede those.
func (c *BranchChange) markRemovedValues(lastValues []Version, generation uint32) {
	if len(c.target.ListDeletionsOf(generation)) == 0 {
		return
	}
	superseded := filterGeneration(c.listSuperseded().Versions, generation)
	for index := range lastValues {
		last := &lastValues[index]
		if !isColumn(last.Column) || last.Column.IsTermRegister() {
			continue
		}
		for _, replaced := range superseded.GetRegister(last.Column) {
			if replaced.GetOrigin() != last.GetOrigin() && c.target.findVersion(replaced.GetReference()) < 0 {
				last.Marks = last.getMarks().withLatestMarks(replacedSubject, ReferenceMarks{replaced.markOrigin(replacedSubject)})
			}
		}
	}
}

// addReplacedValues counts as overwritten the versions in removed that last, a last value, names; see markRemovedValues.
func (t *Tombstone) addReplacedValues(removed *Row, last *Version) {
	for _, version := range removed.GetRegister(last.Column) {
		if last.namesOrigin(replacedSubject, &version) {
			t.overwritten[version.GetReference()] = true
		}
	}
}

// repeatLastValues follows a revert that puts deletions in effect again. The revert that had undone those returned the row without their last values.
func (p *Planner) repeatLastValues(deletions []Version) {
	for _, deletion := range deletions {
		if deletion.isDrafted() {
			continue
		}
		for _, last := range p.getTimeline().readLastValues(deletion.Dot) {
			isRepeated := slices.ContainsFunc(p.lastValues, func(write commit.Write) bool {
				return write.Column == last.Column && write.Generation == last.Generation
			})
			if last.Generation == p.generation && !last.Column.IsTermRegister() && !isRepeated {
				p.AddLastValue(last)
			}
		}
	}
}
