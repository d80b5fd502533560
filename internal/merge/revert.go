package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// Revert adds a step that undoes target. Several targets are reverted newest first.
func (d *Draft) Revert(target *Effect) {
	d.beginChange(func(version *Version) relation { return d.relateToTarget(version, target) })
	d.adoptGeneration(target.Superseded.GetGeneration())
	switch {
	case target.IsInsertion():
		d.revertInsertion(target)
	case target.Written.IsDeleted() && target.Superseded.IsDeleted():
		d.revertRepeatedDeletion(target)
	case target.Written.IsDeleted():
		d.revertDeletion(target)
	default:
		d.revertUpdate(target)
	}
}

func (d *Draft) relateToTarget(version *Version, target *Effect) relation {
	if version.Dot == target.Dot || d.isRewrittenByRevert(version, target) {
		return relationExpected
	}
	// A restore writes a pending value exactly where it found a surviving edit, unless that is pending itself.
	written := target.Written.GetRegister(version.Column)
	if isColumn(version.Column) && len(written) > 0 && version.Clock < target.Clock &&
		(written[0].Priority == commit.Pending || version.Priority == commit.Pending) {
		return relationKnown
	}
	return relationEdit
}

// isRewrittenByRevert reports whether a revert wrote version with the value that target had written: in a group,
// with all of its values. A pending version never took effect, so it counts only within one draft, or if it is what
// carryDroppedValues wrote.
func (d *Draft) isRewrittenByRevert(version *Version, target *Effect) bool {
	written := target.Written.GetRegister(version.Column)
	if version.Kind != commit.KindRevert || len(written) == 0 {
		return false
	}
	if version.Priority == commit.Pending && !version.isDrafted() &&
		(d.row.GetRegister(version.Column)[0].GetID() != version.GetID() || !d.row.isCreatedBy(version.Dot)) {
		return false
	}
	// Undoing a write that replaced nothing and was not shown writes nothing back. If that removed any
	// version but the target's own, it could leave a shown row without a value.
	if len(target.Superseded.GetRegister(version.Column)) == 0 && (written[0].Priority == commit.Pending || target.Written.IsDeleted()) {
		return false
	}
	// A schema change can have moved a column into the group since, so either write can lack it.
	differsFromTarget := func(id commit.ColumnID) bool {
		written := target.Written.GetRegister(id)
		return len(written) > 0 && slices.ContainsFunc(d.row.GetRegister(id), func(member Version) bool {
			return member.GetID() == version.GetID() && !bytes.Equal(member.Value, written[0].Value)
		})
	}
	if position := d.table.GetPosition(version.Column); position >= 0 && d.table.Columns[position].Group != "" {
		return !slices.ContainsFunc(d.table.Columns, func(column *schema.Column) bool {
			return column.Group == d.table.Columns[position].Group && differsFromTarget(column.ID)
		})
	}
	return !differsFromTarget(version.Column)
}

func (d *Draft) revertInsertion(target *Effect) {
	if d.row.IsShown() && d.deleteUnlessEdited() {
		d.rewritePriorCells(target, false)
		d.rewriteConflictingPresence(target)
	}
}

// isDeletedOnlyBy reports whether target's deletion is still there, or only resolutions and reverts, which
// can have taken its place, keep the row deleted.
func (d *Draft) isDeletedOnlyBy(target *Effect) bool {
	presence := d.row.GetPresence()
	return slices.ContainsFunc(presence, func(version Version) bool { return version.Dot == target.Dot }) ||
		d.row.IsDeleted() && !slices.ContainsFunc(presence, func(version Version) bool {
			return version.isEffectiveDeletion() && !version.mayRepeatDeletion()
		})
}

func (v *Version) mayRepeatDeletion() bool {
	return v.Kind == commit.KindResolution || v.Kind == commit.KindRevert
}

// revertDeletion writes every column's prior value, so that none is lost whatever arrives later.
func (d *Draft) revertDeletion(target *Effect) {
	isRestored := d.isDeletedOnlyBy(target)
	d.supersedeExpected(isColumn)
	if isRestored {
		if generation := target.Superseded.GetGeneration(); generation != d.generation {
			d.beginGeneration(generation)
		}
		d.supersedeRegister(commit.PresenceColumn)
		d.writePresence(slices.Concat(target.Superseded.GetPresence(), target.Written.GetPresence())[0].Value, false, commit.Derived)
		d.rewriteConflictingPresence(target)
	}
	for _, column := range d.table.Columns {
		priority := commit.Pending
		if isRestored {
			priority = d.getRestorePriority(column.ID)
		}
		d.writeValues(column, target.Superseded.GetRegister(column.ID), priority)
	}
	// Writing a value of a dropped column like any other reopens the schema conflict that it was in.
	for _, column := range d.table.DroppedColumns {
		if target.Superseded.hasColumnDropConflict(column) {
			d.writeValues(column, target.Superseded.GetRegister(column.ID), d.getRestorePriority(column.ID))
		}
	}
	if isRestored {
		d.carryDroppedValues(&target.Superseded)
	}
}

// revertRepeatedDeletion undoes the deletion of a row that was deleted already, as a resolution makes. The
// row stays deleted, and the edits that target discarded return.
func (d *Draft) revertRepeatedDeletion(target *Effect) {
	isRepeated := d.isDeletedOnlyBy(target)
	d.supersedeExpected(isColumn)
	if isRepeated {
		d.supersede(func(version *Version) bool {
			return version.Dot == target.Dot || !isColumn(version.Column) && version.isEffectiveDeletion() && version.mayRepeatDeletion()
		})
		d.writePresence(target.Written.GetPresence()[0].Value, true, commit.Derived)
	}
	d.rewritePriorCells(target, !isRepeated && d.row.IsDeleted())
	d.rewriteConflictingPresence(target)
}

func (d *Draft) revertUpdate(target *Effect) {
	isDeleted := d.row.IsDeleted()
	d.supersedeExpected(isColumn)
	d.rewritePriorCells(target, isDeleted)
	for _, column := range d.table.Columns {
		// An effective write that superseded nothing was the row's first value of a column added later.
		written := target.Written.GetRegister(column.ID)
		if len(written) > 0 && written[0].Priority != commit.Pending && len(target.Superseded.GetRegister(column.ID)) == 0 {
			d.replaceCell(column, []Version{{Value: column.Fill}}, isDeleted)
		}
	}

	isExpected := func(version *Version) bool { return version.Dot == target.Dot || version.Kind == commit.KindRevert }
	written, superseded := target.Written.GetPresence(), target.Superseded.GetPresence()
	if slices.ContainsFunc(written, func(version Version) bool { return version.IsDeletion() != isDeleted }) {
		d.supersede(func(version *Version) bool {
			return !isColumn(version.Column) && version.Priority == commit.Pending && version.IsDeletion() != isDeleted &&
				(version.Dot == target.Dot || version.isDrafted())
		})
	}
	if len(written) > 0 && written[0].Priority != commit.Pending && !isDeleted {
		d.respellKey(superseded[0].Value, isExpected)
	}
	d.rewriteConflictingPresence(target)
}

// rewritePriorCells writes the values that target superseded.
func (d *Draft) rewritePriorCells(target *Effect, isDeletedSince bool) {
	superseded := &target.Superseded
	for start := len(superseded.GetPresence()); start < len(superseded.Versions); {
		id := superseded.Versions[start].Column
		end := superseded.findRegisterEnd(start, id)
		if column := FindColumn(d.table, id); column != nil {
			d.replaceCell(column, superseded.Versions[start:end], isDeletedSince)
		}
		start = end
	}
}

// rewriteConflictingPresence reopens the delete conflict that target closed by superseding a pending deletion
// of a shown row, or a live version of a deleted one.
func (d *Draft) rewriteConflictingPresence(target *Effect) {
	isDeleted := d.row.IsDeleted()
	for _, version := range target.Superseded.GetPresence() {
		if version.IsDeletion() != isDeleted && (version.Priority == commit.Pending || isDeleted && target.Superseded.IsDeleted()) {
			d.write(commit.PresenceColumn, commit.Pending, version.Value)
			return
		}
	}
}
