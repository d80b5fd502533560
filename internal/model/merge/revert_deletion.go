package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file holds the reverts that bring a removed row back.

// revertReplacement returns the key to its previous row. If the new row was changed since, it stays whole.
func (d *Draft) revertReplacement(target *Effect) {
	if !d.row.IsShown() && !d.isHiddenByMoveOfReplacedRow(target) || d.limits.KeepsShown || d.isEditedSince(d.generation) {
		// The moved row returns under its previous key, so a conflict holds its removal from this one.
		if target.MovedFrom != nil && (!d.row.IsShown() || d.adoptedGeneration == target.Written.GetGeneration()) {
			d.proposePresence(Version{Value: d.addReverseMove(d.row.Versions[0].Value, true, target)})
		} else if target.MovedFrom != nil {
			d.proposePresence(Version{Value: replaceMoveRecord(d.row.Versions[0].Value, target.getReverseMove(target.Written.GetGeneration()))})
		}
		d.proposeRow(target)
		d.isRemovalPending = true
		return
	}
	presence := target.Superseded.Versions[0]
	presence.Value = d.addReverseMove(presence.Value, false, target)
	d.deleteExpected(presence.Value)
	d.restoreRow(target, presence)
}

// isHiddenByMoveOfReplacedRow reports whether the row that target inserted is the latest with the key, and each deletion that hides it is a
// concurrent primary key update of the row that target replaced.
func (d *Draft) isHiddenByMoveOfReplacedRow(target *Effect) bool {
	return target.MovedFrom == nil && len(d.relations) > 0 && d.relations[0] == relationExpected && target.Written.Versions[0].GetOwnMove() == nil &&
		!slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool {
			return version.isEffectiveDeletion() && (version.Generation != target.Superseded.GetGeneration() || version.GetMove() == nil)
		})
}

// isDeletedOnlyBy reports whether target's deletion is still there, or only resolutions and reverts, which
// can have taken its place, keep the row deleted.
func (d *Draft) isDeletedOnlyBy(target *Effect) bool {
	return slices.Contains(d.row.ListDeletions(), target.Dot) ||
		d.row.IsDeleted() && !slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool {
			return version.isEffectiveDeletion() && (!version.mayRepeatDeletion() || version.hasOtherMove(target))
		})
}

func (v *Version) mayRepeatDeletion() bool {
	return v.Kind == commit.KindResolution || v.Kind == commit.KindRevert
}

// hasOtherMove reports whether v, a presence version, records a primary key update that target did not make, of the
// row that target deleted. The row lives on, or was deleted, under that other key.
func (v *Version) hasOtherMove(target *Effect) bool {
	deletion, move := &target.Written.Versions[0], getMoveRecord(v.Value)
	header, destination := move.decode()
	return destination != nil && uint32(header) == deletion.Generation && !slices.Equal(move, getMoveRecord(deletion.Value))
}

// supersedeDeletion supersedes target's deletion or, if that is gone, those of the resolutions and reverts that can
// have replaced it. Two nodes that revert one commit make the same deletion. It returns false if there is none.
// Another commit's deletion that such a version stands for is written again.
func (d *Draft) supersedeDeletion(target *Effect) (isUndone bool) {
	isReplaced := !slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool { return version.Dot == target.Dot && version.isEffectiveDeletion() })
	// A target that only withdrew a pending presence was made beside the earlier deletions, and repeats none of them.
	isWithdrawal := len(target.Superseded.GetPresence()) > 0 && len(target.Superseded.listArrivals()) == 0
	isEqualRevert := func(version *Version) bool {
		return target.Kind == commit.KindRevert && version.Kind == commit.KindRevert && (!isWithdrawal || version.Clock > target.Clock)
	}
	var others []Version
	d.supersede(func(version *Version) bool {
		isSuperseded := !isColumn(version.Column) && version.isEffectiveDeletion() && (version.Dot == target.Dot ||
			version.Generation >= target.Superseded.getFirstGeneration() && !version.hasOtherMove(target) && (isReplaced && version.mayRepeatDeletion() || isEqualRevert(version)))
		if isSuperseded && version.Dot != target.Dot {
			for _, other := range d.listOtherDeletions(*version, target) {
				other.Value = version.Value
				others = append(others, other)
			}
		}
		isUndone = isUndone || isSuperseded
		return isSuperseded
	})
	for _, other := range others {
		if !slices.ContainsFunc(d.row.GetPresence(), func(held Version) bool { return held.isEffectiveDeletion() && held.GetOrigin() == other.GetOrigin() }) {
			d.rewrite(other, commit.Derived)
		}
	}
	return isUndone
}

// hadLostTo reports whether version, which survived the deletion that removed prior, competed with prior and lost. A
// revert or merge that replaced prior can rank below it too, but is a surviving edit.
func (d *Draft) hadLostTo(column *schema.Column, version, prior *Version) bool {
	// resumeGeneration can have given the version a new stamp.
	if index := slices.IndexFunc(d.previous.Versions, func(held Version) bool {
		return held.Column == version.Column && held.GetOrigin() == version.GetOrigin()
	}); index >= 0 {
		version = &d.previous.Versions[index]
	}
	if version.Priority == commit.Pending {
		return true
	} else if column.MergesByMax || compareVersions(version, prior) < 0 {
		return false
	}
	return !slices.ContainsFunc(d.getTimeline().records, func(record Supersession) bool {
		return record.By.Dot == version.Dot &&
			slices.ContainsFunc(record.Versions, func(replaced Version) bool { return replaced.GetReference() == prior.GetReference() })
	})
}

// revertDeletion writes every column's prior value, so that none is lost whatever arrives later. Another
// commit's deletion of the row stays, in a delete conflict.
func (d *Draft) revertDeletion(target *Effect) {
	d.supersedeExpected(isColumn)
	isUndone, presence := d.supersedeDeletion(target), target.Superseded.Versions[0]
	if move := getMoveRecord(d.previous.Versions[0].Value); move.isAboutRowAfter(presence.Generation) {
		presence.Value = replaceMoveRecord(presence.Value, move)
	}
	presence.Value = changePresence(presence.Value, false, presence.Generation)
	if isUndone && !d.row.hasDeletionOf(&target.Superseded) && (!d.row.IsShown() || d.row.GetGeneration() <= presence.Generation) {
		d.restoreRow(target, presence)
		return
	}
	if isUndone {
		d.writePresence(d.row.Versions[0].Value, false, commit.Pending)
	}
	d.proposeRow(target)
}

// revertAddedDeletion undoes a deletion that was written beside another, and so has no row to bring back.
func (d *Draft) revertAddedDeletion(target *Effect) {
	d.withdrawValues(target)
	d.rewritePriorCells(target, d.row.IsDeleted())
	// An effective deletion of target stays if the row has no other presence; see AddOmittedTombstone.
	hasOther := slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool { return version.Dot != target.Dot })
	d.supersede(func(version *Version) bool {
		return !isColumn(version.Column) && version.Dot == target.Dot && (hasOther || !version.isEffectiveDeletion())
	})
}

// proposeRow holds the values of the row that target removed in conflicts, where the key's current row differs. A row
// without values conflicts by its presence alone.
func (d *Draft) proposeRow(target *Effect) {
	d.adoptGeneration(target.Superseded.GetGeneration())
	for _, column := range d.table.Columns {
		d.writeValues(column, target.Superseded.GetRegister(column.ID), commit.Pending)
	}
	if d.row.IsDeleted() && !d.row.hasDeleteConflict(d.table) {
		d.writePresence(d.row.Versions[0].Value, false, commit.Pending)
	}
	d.reopenDropConflicts(target)
}

// restoreRow shows the row that target removed, whose live version was presence.
func (d *Draft) restoreRow(target *Effect, presence Version) {
	d.keepEarlierRemovals(func() { d.supersedePresenceToRestore(presence.Generation) })
	if presence.Generation != d.generation {
		d.resumeGeneration(presence.Generation)
	}
	presence.Marks = commit.NewMarks(target.Superseded.getKeyMarks().SetIdentity(target.Superseded.GetIdentity(target.key), target.key, d.generation))
	presence.Marks = commit.NewMarks(slices.Concat(presence.getMarks(), target.markReturn(d.generation)))
	d.rewrite(presence, commit.Derived)
	d.rewriteEqualInserts(target, &presence)
	d.reopenSpellingConflict(target)
	d.keepSpellings(d.previous.GetPresence(), presence.Generation)
	d.rewriteConflictingPresence(target)
	d.keepPendingDeletions(target, presence.Generation)
	for _, column := range d.table.Columns {
		prior := d.skipRevertedValues(column, target.Superseded.GetRegister(column.ID))
		if d.isGreatestToRestore(column, prior) {
			greatest := *findGreatest(column, prior)
			greatest.IsComputed = true
			d.rewrite(greatest, d.getRestorePriority(column.ID))
			continue
		}
		d.writeAboveLosers(column, prior, func(version *Version) bool { return d.hadLostTo(column, version, &prior[0]) })
	}
	d.restoreImpliedVersions(target)
	d.reopenDropConflicts(target)
	d.carryDroppedValues(&target.Superseded, &target.Written.Versions[0], target.Dot)
	d.restoreAcceptance(target)
}

// rewriteEqualInserts follows the write of restored, the highest presence that target superseded. The other commits that
// inserted the row keep a version each, so that neither a revert nor a suppression takes the row for that of one alone.
func (d *Draft) rewriteEqualInserts(target *Effect, restored *Version) {
	for _, version := range target.Superseded.listArrivals() {
		isWritten := func(held Version) bool { return held.GetOrigin() == version.GetOrigin() }
		if slices.Equal(version.Value, target.Superseded.Versions[0].Value) && (version.Kind == commit.KindWrite || !version.Origin.IsZero()) &&
			!slices.ContainsFunc(d.row.GetPresence(), isWritten) {
			own := slices.DeleteFunc(slices.Clone(version.getMarks()), isReferenceMark)
			shared := slices.DeleteFunc(slices.Clone(restored.getMarks()), func(mark commit.Mark) bool { return !isReferenceMark(mark) })
			version.Value, version.Marks = restored.Value, commit.NewMarks(append(shared, own...))
			d.rewrite(version, commit.Derived)
		}
	}
}

// keepPendingDeletions keeps in a delete conflict the pending deletions that other commits gave the restored row, which
// had the given generation. One that only repeats a deletion which the step undoes is undone with it.
func (d *Draft) keepPendingDeletions(target *Effect, generation uint32) {
	presence := d.previous.GetPresence()
	for _, version := range presence {
		isRepeated := func(other Version) bool {
			return other.isEffectiveDeletion() && other.GetOrigin() == version.GetOrigin()
		}
		if version.IsDeletion() && version.Generation == generation && version.Dot != target.Dot && !slices.ContainsFunc(presence, isRepeated) {
			d.proposePresence(version)
		}
	}
}

// resumeGeneration passes the key back to the row of the given generation, with the edits that survived its removal.
func (d *Draft) resumeGeneration(generation uint32) {
	d.beginGeneration(generation)
	d.rewriteSelected(func(version *Version) bool {
		return version.Generation == generation && (isColumn(version.Column) || version.Priority == commit.Pending)
	})
}

// reopenDropConflicts writes the values of dropped columns that were in a schema conflict before target removed them.
func (d *Draft) reopenDropConflicts(target *Effect) {
	for _, column := range d.table.DroppedColumns {
		if target.Superseded.hasColumnDropConflict(column) {
			d.writeValues(column, target.Superseded.GetRegister(column.ID), d.getRestorePriority(column.ID))
		}
	}
}

// revertRepeatedDeletion undoes the deletion of a row that was deleted already, as a resolution makes. The
// row stays deleted, and the edits that target discarded return.
func (d *Draft) revertRepeatedDeletion(target *Effect) {
	isRepeated := d.isDeletedOnlyBy(target)
	d.withdrawValues(target)
	// Target can have reopened a delete conflict.
	d.supersede(func(version *Version) bool {
		return version.Dot == target.Dot && !isColumn(version.Column) && !version.IsDeletion()
	})
	if isRepeated {
		d.supersedeDeletion(target)
		for _, deletion := range target.Superseded.GetPresence() {
			if deletion.isEffectiveDeletion() {
				if !target.Superseded.HasCompetingMoves() || deletion.Generation == target.Superseded.GetGeneration() {
					deletion.Generation = d.generation
				}
				d.rewrite(deletion, commit.Derived)
			}
		}
	}
	d.rewritePriorCells(target, !isRepeated && d.row.IsDeleted())
	d.rewriteConflictingPresence(target)
}

// withdrawValues supersedes the values that target wrote to a deleted row. If the row has returned since, a cell keeps them unless it has another value to show.
func (d *Draft) withdrawValues(target *Effect) {
	d.supersedeExpected(func(id commit.ColumnID) bool {
		return isColumn(id) && (!d.previous.IsShown() || len(target.Superseded.GetRegister(id)) > 0 ||
			slices.ContainsFunc(d.previous.GetRegister(id), func(version Version) bool { return version.Dot != target.Dot }))
	})
}
