package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file holds the rules for the versions of dropped tables and columns. They stay stored, because any
// node can undo the drop.

// hasTableDropConflict reports whether the row has a write or a deletion that the drop of table does not cover, or
// a conflict that held a value before the drop and that nobody has resolved since.
func (r *Row) hasTableDropConflict(table *schema.Table) bool {
	if !slices.ContainsFunc(r.Versions, func(version Version) bool { return !version.HasFlag(FlagRowless) }) {
		return false // the record of the deleted row has the conflict
	}
	r = &Row{Versions: r.Versions} // IsSuppressed is not maintained while a table is dropped
	if slices.ContainsFunc(r.Versions, func(version Version) bool { return !table.Drop.Seen.Covers(version.Dot) }) {
		return true
	}
	if slices.ContainsFunc(table.Columns, func(column *schema.Column) bool { return r.hasUndecidedValue(table.Drop, column) }) {
		return true
	}
	if !slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return table.Drop.Accepted.Covers(version.Dot) }) {
		return r.hasDeleteConflict(table) || slices.ContainsFunc(table.DroppedColumns, r.hasColumnDropConflict)
	}
	// One resolution can have kept the row while a concurrent one deleted it.
	deletions := r.ListDeletions()
	return r.IsDeleted() && slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		return table.Drop.Accepted.Covers(version.Dot) && !slices.Contains(deletions, version.Dot)
	})
}

// hasUndecidedValue reports whether drop covers a side of a conflict in column. A commit that accepts the drop rewrites
// every version that it has seen, so it has decided no other.
func (r *Row) hasUndecidedValue(drop *schema.Drop, column *schema.Column) bool {
	register := r.GetRegister(column.ID)
	isUndecided := func(version Version) bool { return drop.Seen.Covers(version.Dot) && !drop.Accepted.Covers(version.Dot) }
	return (r.hidesValue(column, register) || wasUnfitAtDrop(drop, column, register)) && slices.ContainsFunc(register, isUndecided) ||
		slices.ContainsFunc(r.GetTerms(column), isUndecided) && r.IsDeleted()
}

// hidesValue reports whether register has a value that only a conflict would list if column were live.
func (r *Row) hidesValue(column *schema.Column, register []Version) bool {
	if len(register) == 0 {
		return false
	}
	hasUnfit := isUnfit(column, register[0].Value) ||
		column.Policy == schema.PolicyMax && slices.ContainsFunc(register, func(version Version) bool { return isUnfit(column, version.Value) })
	_, showsImplied := r.findImpliedVersion(column)
	return hasUnfit || showsImplied || r.IsDeleted() || r.IsSuppressed || r.isUpdateConflict(column, register)
}

func (r *Row) hasColumnDropConflict(column *schema.Column) bool {
	isUnseen := func(version Version) bool { return r.isUnseenByDrop(column, &version) }
	return r.wasDroppedInConflict(column) || slices.ContainsFunc(r.GetRegister(column.ID), isUnseen) || slices.ContainsFunc(r.GetTerms(column), isUnseen)
}

// IsInDropConflict reports whether a schema conflict holds version, of the dropped column.
func (r *Row) IsInDropConflict(column *schema.Column, version *Version) bool {
	return r.isUnseenByDrop(column, version) || r.wasDroppedInConflict(column)
}

// wasDroppedInConflict reports whether a version that the drop of column covers is in an unresolved conflict.
func (r *Row) wasDroppedInConflict(column *schema.Column) bool {
	return r.hasUndecidedValue(column.Drop, column)
}

// isUnseenByDrop reports whether version, of the dropped column, is an edit that the drop does not cover. A
// commit that creates a row writes every column, and two of those writes are no edit: the NULL of a column that
// an INSERT omits, and the value that a restored row, or a row under a new key, takes along.
func (r *Row) isUnseenByDrop(column *schema.Column, version *Version) bool {
	if column.Drop.Seen.Covers(version.Dot) {
		return false
	} else if version.Column.IsTermRegister() {
		return r.isTermUnseenByDrop(column, version)
	}
	creation := r.findCreation(version.Dot)
	// A revert writes a presence for each of the row's equal inserts.
	isOfInsert := func(presence Version) bool {
		return presence.Dot == version.Dot && presence.Origin == version.Origin && presence.Generation == version.Generation &&
			presence.Priority != commit.Pending && !presence.IsDeletion()
	}
	return creation == nil || version.Generation != creation.Generation ||
		!r.isCarried(column, version) && (!version.Value.IsNull() || version.Kind == commit.KindRevert && !slices.ContainsFunc(r.GetPresence(), isOfInsert))
}

// isCarried reports whether version, which a row's creation wrote, only repeats a value that the drop of column covers.
// Beside a value that competes with it, or in a row that is removed, it is a side of a conflict instead.
func (r *Row) isCarried(column *schema.Column, version *Version) bool {
	isCovered := column.Drop.Seen.Covers(version.Origin)
	if version.Origin.IsZero() {
		isCovered = version.Kind == commit.KindRevert || version.Kind == commit.KindResolution
	}
	return version.Priority == commit.Pending && isCovered && r.IsShown() && version.Generation == r.GetGeneration() &&
		!slices.ContainsFunc(r.GetRegister(column.ID), func(other Version) bool {
			return other.Generation == version.Generation && !HaveSameValue(column, other.Value, version.Value)
		})
}

// findCreation returns the effective live version that a commit wrote, or nil if the row does not have one.
func (r *Row) findCreation(dot causal.Dot) *Version {
	for index, presence := range r.GetPresence() {
		if presence.Dot == dot && presence.Priority != commit.Pending && !presence.IsDeletion() {
			return &r.Versions[index]
		}
	}
	return nil
}

// carryDroppedValues gives a row that the step restores the values that it had in its dropped columns, so that it
// is whole if a drop is undone. deleted holds the versions that deletions removed, and presence is what they wrote.
// If the row was deleted, and not just moved, when the column was dropped, a migration cannot have copied its value, and a
// schema conflict holds it.
func (d *Draft) carryDroppedValues(deleted *Row, presence *Version, deletions ...causal.Dot) {
	for _, column := range d.table.DroppedColumns {
		register, priority := deleted.GetRegister(column.ID), commit.Pending
		if len(register) > 0 && !register[0].Value.IsNull() && presence.GetOwnMove() == nil && slices.ContainsFunc(deletions, column.Drop.Seen.Covers) {
			priority = commit.Derived
		}
		if edits := selectGeneration(d.row.GetRegister(column.ID), d.generation); len(edits) == 0 {
			d.writeValues(column, register, priority)
		} else if edits[0].Priority != commit.Pending && presence.GetOwnMove() == nil && slices.ContainsFunc(deletions, column.Drop.Seen.Covers) &&
			d.stored.wasDroppedInConflict(column) && !d.row.hasColumnDropConflict(column) {
			d.rewrite(edits[0], commit.Derived) // the edit was in its conflict only because the row was deleted
		}
	}
}

// isExcusedByCreation reports whether version, of the dropped column, is in no conflict only while the row has the
// presence version of the same commit.
func (r *Row) isExcusedByCreation(column *schema.Column, version *Version) bool {
	return !column.Drop.Seen.Covers(version.Dot) && !r.IsInDropConflict(column, version)
}

// rewriteExcused keeps out of a conflict the versions of dropped columns whose creation the step has superseded.
func (d *Draft) rewriteExcused() {
	d.rewriteSelected(func(version *Version) bool {
		column := FindColumn(d.table, version.Column.GetOwner())
		return column != nil && column.Drop != nil && !version.isDrafted() && version.Generation == d.generation && d.stored.isExcusedByCreation(column, version)
	})
}

// AcceptDrop adds a step that rewrites the versions of a dropped column, or of the whole row if column is nil. With
// schema.AcceptDrop in the same commit, that closes their conflict and keeps their values and ranks, which show again
// if the drop is undone.
func (d *Draft) AcceptDrop(column *schema.Column) {
	d.beginStep()
	defer d.alignGroupWrites()
	if column != nil {
		if implied, isShown := d.row.findImpliedVersion(column); isShown {
			d.rewrite(*implied, commit.Direct)
		}
	} else if d.row.IsShown() {
		d.storeImpliedVersions(d.generation, false, d.row.Versions)
	}
	d.rewriteSelected(func(version *Version) bool {
		if column != nil {
			return version.Column.GetOwner() == column.ID
		}
		return !isColumn(version.Column) || d.table.GetPosition(version.Column) >= 0 || !d.table.Drop.Seen.Covers(version.Dot)
	})
}

// ContestDrop adds a step for a commit that changes the draft's table to after. A migration cannot have carried the selected row over, so the step
// writes to what the commit drops, and a schema conflict holds that. missed lists the versions that a copy lacks, which can be superseded.
func (d *Draft) ContestDrop(after *schema.Table, missed []Version) {
	if len(missed) > 0 {
		d.rewriteMissed(missed)
		return
	} else if after.Drop != nil && d.row.IsShown() {
		d.Affirm()
		return
	}
	d.beginStep()
	d.rewriteSelected(func(version *Version) bool {
		return d.table.GetPosition(version.Column) >= 0 && (after.Drop != nil || after.GetPosition(version.Column) < 0) && !version.Value.IsNull()
	})
}

// rewriteMissed adds a step that writes the values of missed again, or else the row's deletion or an affirmation.
func (d *Draft) rewriteMissed(missed []Version) {
	missed = slices.DeleteFunc(slices.Clone(missed), func(version Version) bool { return d.table.GetPosition(version.Column.GetOwner()) < 0 })
	if len(missed) == 0 && d.row.IsShown() {
		d.Affirm()
		return
	}
	d.beginStep()
	superseded := slices.DeleteFunc(slices.Clone(missed), func(version Version) bool { return d.row.findVersion(version.GetReference()) >= 0 })
	d.rewriteSelected(func(version *Version) bool {
		return len(missed) == 0 && version.isEffectiveDeletion() || slices.ContainsFunc(missed, func(other Version) bool { return other.GetReference() == version.GetReference() })
	})
	for _, version := range superseded {
		d.rewrite(version, commit.Direct)
	}
}
