package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Restore adds a step that shows a deleted row again, with the edits that survived its deletion. It returns
// ErrContentCollected, and changes nothing, if a column has neither such an edit nor a retained value.
//
// Every column is written, so that the outcome is whole even if a concurrent resolution discards the edits.
// For that reason each surviving edit is repeated as a pending version. The deleted value competes with
// an edit only if the edit did not replace it.
func (d *Draft) Restore(tombstone *Tombstone) error {
	isShownEdit := func(column *schema.Column, edit *Version) bool {
		return d.stored.isEditOfDeletedRow(edit) || column.IsAdded && edit.Kind == commit.KindWrite // see repeatImpliedVersions
	}
	err := d.restoreColumns(tombstone, true, func(column *schema.Column, edits, last []Version) {
		priority := commit.Pending
		if len(edits) > 0 && column.IsAdded && tombstone.IsComplete && len(tombstone.Last.Versions) > 0 && len(last) == 0 && !isShownEdit(column, &edits[0]) {
			last = []Version{{Value: column.WrittenFill}} // the deleted row showed that, and the pending value is another row's
		}
		if len(last) > 0 && (len(edits) == 0 || !tombstone.isOverwritten(&last[0], &edits[0]) && !d.stored.replacesDeletedValue(&edits[0])) {
			if len(edits) > 0 && isShownEdit(column, &edits[0]) {
				edits = append(edits, last[0])
			} else {
				edits, priority = slices.Insert(edits, 0, last[0]), commit.Derived
			}
		}
		d.writeValues(column, edits, priority)
	})
	if err == nil {
		d.supersede(func(version *Version) bool { return version.isAffirmationBefore(d.generation) })
	}
	return err
}

// RestoreWithoutEdits is Restore for a row whose own delete conflict nobody has decided. The row shows what it showed
// before its deletion, and each surviving edit stays hidden, in an update conflict.
func (d *Draft) RestoreWithoutEdits(tombstone *Tombstone) error {
	// A row that was inserted concurrently with the deletion of another has no other values than its own.
	isInserted := len(tombstone.Last.Versions) == 0 && slices.ContainsFunc(d.row.GetPresence(), func(presence Version) bool {
		return !presence.IsDeletion() && presence.Generation == tombstone.generation
	})
	if !isInserted && !tombstone.IsComplete && slices.ContainsFunc(d.table.Columns, func(column *schema.Column) bool {
		return column.IsStored && len(tombstone.Last.GetRegister(column.ID)) == 0
	}) {
		return ErrContentCollected
	}
	defer d.keepCompetingMoves(slices.Clone(d.row.GetPresence()))
	return d.restoreColumns(tombstone, false, func(column *schema.Column, edits, last []Version) {
		if len(last) == 0 && len(edits) > 0 && !isInserted {
			last = []Version{{Value: column.WrittenFill}}
		}
		d.supersede(func(version *Version) bool { return version.Column == column.ID && version.Generation == d.generation })
		d.writeValues(column, slices.Concat(last, edits), commit.Derived)
	})
}

// restoreColumns makes the row live, and calls writeColumn with the versions of each column that survived the deletion
// and the one, if any, that the deletion removed. showsEdits is as in Row.chooseRestoredSpelling.
func (d *Draft) restoreColumns(tombstone *Tombstone, showsEdits bool, writeColumn func(column *schema.Column, edits, last []Version)) error {
	lacksValue := func(column *schema.Column) bool {
		return column.IsStored && len(selectGeneration(d.row.GetRegister(column.ID), tombstone.generation))+len(tombstone.Last.GetRegister(column.ID)) == 0
	}
	// A dropped column's value returns with the drop's revert. A concurrent insertion has all of its values.
	needsDroppedValues := tombstone.hasUnknownRemoval && !slices.ContainsFunc(d.row.GetPresence(), func(presence Version) bool {
		return presence.Priority != commit.Pending && !presence.IsDeletion()
	})
	if !tombstone.IsComplete && slices.ContainsFunc(d.table.Columns, lacksValue) || needsDroppedValues && slices.ContainsFunc(d.table.DroppedColumns, lacksValue) {
		return ErrContentCollected
	}
	d.beginStep()
	presence := d.row.chooseRestoredSpelling(markMoveCopied(d.row.choosePresence(), tombstone.generation), tombstone.generation, showsEdits)
	previous := slices.Clone(d.row.GetPresence())
	d.supersedePresenceToRestore(tombstone.generation)
	if tombstone.generation != d.generation {
		d.resumeGeneration(tombstone.generation)
	}
	d.writePresence(presence, false, commit.Direct)
	d.keepSpellings(previous, tombstone.generation)
	for _, column := range d.table.Columns {
		writeColumn(column, slices.Clone(selectGeneration(d.row.GetRegister(column.ID), d.generation)), tombstone.Last.GetRegister(column.ID))
	}
	d.storeImpliedVersions(tombstone.generation, showsEdits, tombstone.inserts, tombstone.Last.Versions, d.stored.Versions[len(d.stored.GetPresence()):])
	d.alignGroupWrites()
	d.rewriteExcused()
	d.carryDroppedValues(&tombstone.Last, &d.stored.Versions[0], tombstone.Deletions...)
	return nil
}
