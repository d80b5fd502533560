package merge

import (
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// This file holds the rules for the versions of dropped tables and columns. They stay stored, because any
// node can undo the drop.

// hasTableDropConflict reports whether the row has a write, or a deletion, that the drop of table does not cover.
func (r *Row) hasTableDropConflict(table *schema.Table) bool {
	return slices.ContainsFunc(r.Versions, func(version Version) bool { return !table.Drop.Seen.Covers(version.Dot) })
}

func (r *Row) hasColumnDropConflict(column *schema.Column) bool {
	return slices.ContainsFunc(r.GetRegister(column.ID), func(version Version) bool { return r.IsUnseenByDrop(column, &version) })
}

// IsUnseenByDrop reports whether version, of the dropped column, is an edit that the drop does not cover. A
// commit that creates a row writes every column, and two of those writes are no edit: the NULL of a column that
// an INSERT omits, and the value that carryDroppedValues returns to a restored row.
func (r *Row) IsUnseenByDrop(column *schema.Column, version *Version) bool {
	if column.Drop.Seen.Covers(version.Dot) {
		return false
	}
	isCarried := version.Priority == commit.Pending && (version.Kind == commit.KindRevert || version.Kind == commit.KindResolution)
	return !isCarried && !version.Value.IsNull() || !r.isCreatedBy(version.Dot)
}

// isCreatedBy reports whether a commit wrote an effective live version that the row still has.
func (r *Row) isCreatedBy(dot causal.Dot) bool {
	return slices.ContainsFunc(r.GetPresence(), func(presence Version) bool {
		return presence.Dot == dot && presence.Priority != commit.Pending && !presence.IsDeletion()
	})
}

// carryDroppedValues gives a row that the step restores the values that it had in its dropped columns, so that it
// is whole if a drop is undone. deleted holds the versions that the deletion removed.
func (d *Draft) carryDroppedValues(deleted *Row) {
	for _, column := range d.table.DroppedColumns {
		if len(d.row.GetRegister(column.ID)) == 0 {
			d.writeValues(column, deleted.GetRegister(column.ID), commit.Pending)
		}
	}
}

// AcceptDrop adds a step that rewrites the versions that the author of a drop had not seen. With
// schema.AcceptDrop in the same commit, that closes their conflict and keeps their values, which show again
// if the drop is undone. column is nil for the drop of the table.
func (d *Draft) AcceptDrop(column *schema.Column) {
	d.beginStep()
	var accepted []Version
	d.supersede(func(version *Version) bool {
		isAccepted := column == nil && !d.table.Drop.Seen.Covers(version.Dot) ||
			column != nil && version.Column == column.ID && d.stored.IsUnseenByDrop(column, version)
		if isAccepted {
			accepted = append(accepted, *version)
		}
		return isAccepted
	})
	for _, version := range accepted {
		d.rewrite(version, version.Priority)
	}
}
