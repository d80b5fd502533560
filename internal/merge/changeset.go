package merge

import (
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// This file holds the rules that reverts and branch merges share. Both apply a change that was made
// against an older state, and neither may displace a version that was written since.

// relation says what a version of the row is to the change being applied.
type relation uint8

const (
	relationEdit     relation = iota // written since; it stays shown
	relationKnown                    // older than the change, which leaves it in place
	relationExpected                 // the change replaces it
)

// beginChange starts a step, and classifies the row's versions before the step modifies any.
func (d *Draft) beginChange(classify func(*Version) relation) {
	d.beginStep()
	d.relations = d.relations[:0]
	for index := range d.row.Versions {
		d.relations = append(d.relations, classify(&d.row.Versions[index]))
	}
}

// supersedeExpected supersedes the expected versions of the columns for which isSelected is true. It must
// be the step's first modification.
func (d *Draft) supersedeExpected(isSelected func(commit.ColumnID) bool) {
	index := -1
	d.supersede(func(version *Version) bool {
		index++
		return d.relations[index] == relationExpected && isSelected(version.Column)
	})
}

func isColumn(id commit.ColumnID) bool { return id != commit.PresenceColumn }

// replaceCell writes values to a column whose expected versions are superseded. They are derived if nothing
// else is in the register. On a deleted row an empty register means that the deletion was the later edit.
func (d *Draft) replaceCell(column *schema.Column, values []Version, isDeletedSince bool) {
	priority := commit.Derived
	if isDeletedSince || len(d.row.GetRegister(column.ID)) > 0 {
		priority = commit.Pending
	}
	d.writeValues(column, values, priority)
}

// isEditedSince reports whether the step's classification found an edit of a live column or a re-creation.
func (d *Draft) isEditedSince() bool {
	for index, related := range d.relations {
		version := &d.row.Versions[index]
		if related == relationEdit &&
			(d.table.GetPosition(version.Column) >= 0 || !isColumn(version.Column) && version.Priority != commit.Pending) {
			return true
		}
	}
	return false
}

// deleteUnlessEdited deletes the row, which is shown, or else gives it a pending deletion and returns false.
// It must be the step's first modification.
func (d *Draft) deleteUnlessEdited() bool {
	presence := d.row.GetPresence()[0].Value
	if d.keepsShown || d.isEditedSince() {
		d.writePresence(presence, true, commit.Pending)
		return false
	}
	d.supersedeExpected(isColumn)
	for _, column := range d.table.DroppedColumns {
		d.supersede(func(version *Version) bool {
			return version.Column == column.ID && !d.row.IsUnseenByDrop(column, version)
		})
	}
	d.supersedeRegister(commit.PresenceColumn)
	d.writePresence(presence, true, commit.Derived)
	return true
}

// respellKey replaces the live presence versions of a shown row, unless one of them is not replaceable.
func (d *Draft) respellKey(presence value.Value, isReplaceable func(*Version) bool) {
	isLive := func(version *Version) bool { return !isColumn(version.Column) && !version.IsDeletion() }
	if !slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool {
		return isLive(&version) && version.Priority != commit.Pending && !isReplaceable(&version)
	}) {
		d.supersede(isLive)
		d.writePresence(presence, false, commit.Derived)
	}
}
