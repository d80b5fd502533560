package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file holds the reverts that delete a row or return one.

// compareDeletions returns the deletions of the selected row that target put in effect, and those that it undid. A deletion that it
// only closed, folded or repeated is in neither.
func (p *Planner) compareDeletions(target *rowEffect) (made, undone []Version) {
	written, superseded := target.Effect.Written.ListDeletionsOf(p.generation), target.Effect.Superseded.ListDeletionsOf(p.generation)
	for _, deletion := range written {
		// Formats 1 to 3 wrote a deletion again without its origin.
		if len(superseded) > 0 && (p.mayFoldDeletions(&deletion) || deletion.Origin.IsZero() && target.Kind != commit.KindRevert) {
			return nil, nil
		}
		if !hasOrigin(superseded, deletion.GetOrigin()) && !deletion.HasFlag(FlagRepeated) {
			made = append(made, deletion)
		}
	}
	for _, deletion := range superseded {
		if !hasOrigin(written, deletion.GetOrigin()) {
			undone = append(undone, p.unfoldDeletion(deletion)...)
		}
	}
	made = slices.DeleteFunc(made, func(deletion Version) bool { return hasOrigin(undone, deletion.GetOrigin()) })
	return made, slices.DeleteFunc(undone, func(deletion Version) bool { return hasOrigin(written, deletion.GetOrigin()) })
}

// mayFoldDeletions reports whether deletion, which hides the selected row, can stand for deletions of other origins.
func (p *Planner) mayFoldDeletions(deletion *Version) bool {
	return deletion.HasFlag(FlagFolded) || deletion.Generation > p.generation || deletion.Kind == commit.KindResolution && deletion.Origin.IsZero()
}

// unfoldDeletion returns the deletions of the selected row that deletion stands for, as far as their records are retained.
func (p *Planner) unfoldDeletion(deletion Version) (originals []Version) {
	if p.mayFoldDeletions(&deletion) {
		folded := *p.storedRecord
		if !deletion.isDrafted() {
			folded, _ = p.getTimeline().readSuperseded(deletion.Dot)
		}
		for _, version := range folded.ListDeletionsOf(p.generation) {
			originals = append(originals, p.unfoldDeletion(version)...)
		}
	}
	if len(originals) == 0 {
		return []Version{deletion}
	}
	return originals
}

// deleteRow undoes the insert of the selected row or, if undone has any, puts those deletions in effect again.
func (p *Planner) deleteRow(target *rowEffect, undone []Version) {
	outcome := p.getOutcome()
	for _, deletion := range undone {
		outcome.Causes = append(outcome.Causes, deletion.GetOrigin())
	}
	if len(undone) == 0 {
		// A key update of formats 1 to 3 made a copy too.
		isCopy := target.DeletesCopies && p.row.IsShown() || target.Written.HasPreviousKey() || p.isSeparatedBy(target)
		undone = []Version{target.markCopyRemoval(target.omitOwnMove(p.NewDeletion(p.birthKey))).WithFlag(FlagDeletesCopy, isCopy)}
	}
	if p.hasMovedAway() {
		p.contestMove(undone)
		return
	}
	if p.mustWithholdDeletion(target) {
		for index := range p.row.Versions {
			if version := &p.row.Versions[index]; undone[0].Dot.IsZero() && p.isExpected(version) {
				p.revertedInserts = append(p.revertedInserts, version.GetReference())
			}
		}
		for _, deletion := range undone {
			if deletion.Dot.IsZero() && deletion.ListStoredTags() != nil { // it means only the reverted inserts
				deletion = deletion.WithTags(target.Written.GetTags())
			}
			p.withholdDeletion(deletion)
		}
		return
	}
	outcome.IsWithheld, target.isDeleted = false, true
	p.writeDeletions(undone)
	p.removeContent()
	p.recordDeletedCopy(target)
	if target.Kind == commit.KindRevert {
		p.repeatLastValues(undone)
	}
	p.supersede(func(version *Version) bool {
		return !isColumn(version.Column) && version.isDrafted() && version.IsDeletion() && version.Priority == commit.Pending && version.Origin.IsZero()
	})
	p.visitCells(&target.Superseded, new(Row), func(column *schema.Column) { p.writeSurvivors(column, target.Superseded.GetRegister(column.ID)) })
	p.revertPresence(target, false)
}

func (p *Planner) mustWithholdDeletion(target *rowEffect) bool {
	return p.before.IsShown() && p.row.IsShown() && (p.getConstraint().WithholdsDeletion || p.hasEdit() || p.hasOtherTerms(&target.Written))
}

// isHeldForParent reports whether target restored a parent of the selected row, and left that row in a delete conflict; see Draft.UndoDeletions.
func (p *Planner) isHeldForParent(target *rowEffect) bool {
	live := target.Written.findLiveVersion()
	return target.Kind == commit.KindResolution && live != nil && live.Priority == commit.Pending && p.row.IsDeleted()
}

// keepHeldRow applies to a row for which isHeldForParent is true. If the parent stays, so does the conflict: it then only puts the deletions in
// undone in effect again, and returns true.
func (p *Planner) keepHeldRow(undone []Version) bool {
	outcome := p.getOutcome()
	for _, deletion := range slices.Concat(p.listOriginalDeletions(), undone) {
		outcome.Causes = append(outcome.Causes, deletion.GetOrigin())
	}
	if p.getConstraint().WithholdsDeletion {
		p.writeDeletions(undone)
	}
	return p.getConstraint().WithholdsDeletion
}

// writeSurvivors writes values, which a delete conflict of the selected row had held.
func (p *Planner) writeSurvivors(column *schema.Column, values []Version) {
	if values[0].Priority != commit.Pending {
		p.replaceCell(column, values, false)
		return
	}
	p.writeValues(column, values, commit.Pending)
	register := p.row.GetRegister(column.ID)
	register[slices.IndexFunc(register, func(version Version) bool { return version.Dot == p.stamp.Dot })].ReplacesDeleted = values[0].ReplacesDeleted
}

// writeDeletions writes deletions again, for the selected row.
func (p *Planner) writeDeletions(deletions []Version) {
	model := p.NewDeletion(p.birthKey)
	model.Priority = commit.Derived
	for _, deletion := range deletions {
		origin, held := deletion.GetOrigin(), p.row.AsRecord().ListDeletionsOf(p.generation)
		isOwn := p.isOfSelectedRow(deletion) && deletion.IsDeletion()
		// Copies of one deletion can have removed different inserts.
		if slices.ContainsFunc(held, func(other Version) bool {
			return other.isDrafted() && other.Origin == origin && (!isOwn || other.ListStoredTags().Includes(deletion.ListStoredTags()))
		}) {
			continue
		} else if !isOwn {
			deletion.Value, deletion.Annotation = model.Value, model.Annotation
		} else if value.IsNullKey(p.birthKey) && !deletion.HasFlag(flagHasKey) { // it preceded the separation; see addSeparatedEffect
			deletion.Value = model.Value
		}
		deletion.Origin = origin
		p.rewrite(deletion.WithRange(p.generation, model.GetRangeEnd()).WithFlag(FlagRepeated, hasOrigin(held, origin)), commit.Derived)
	}
}

// returnRow undoes the deletions in made, and puts those in undone in effect again. It writes every prior value, so that none is lost
// whatever arrives later. Another commit's deletion of the row stays, in a delete conflict.
func (p *Planner) returnRow(target *rowEffect, made, undone []Version) error {
	target.isReturned = !p.before.IsShown()
	hasRemovedRow := target.Superseded.findLiveVersion() != nil
	isReverted := func(deletion Version) bool {
		return hasOrigin(made, deletion.getFirstWriter()) || hasRemovedRow && made[0].Origin.IsZero() && p.undoesSameInsert(&deletion, target)
	}
	var remaining []Version
	for _, deletion := range p.GetRecord().ListDeletionsOf(p.generation) {
		originals := p.unfoldDeletion(deletion)
		if deletion.Kind == commit.KindResolution && deletion.Origin.IsZero() && !isReverted(deletion) && p.getTimeline().findRecord(deletion.Dot) == nil {
			return ErrContentCollected
		}
		// A resolution confirms only the deletions before it, and not one that target has put in effect again.
		isEarlierDecision := deletion.Kind == commit.KindResolution && deletion.Origin.IsZero() && deletion.Clock < target.Clock && !isReverted(deletion)
		if others := slices.DeleteFunc(slices.Clone(originals), isReverted); len(others) < len(originals) && !isEarlierDecision {
			undone = append(undone, others...)
		} else {
			remaining = append(remaining, deletion)
		}
	}
	isWhole := p.hasValues(&target.Superseded) && (hasRemovedRow || p.row.findLiveVersion() != nil)
	if isWhole || len(remaining)+len(undone) > 0 {
		p.ReleaseRow(func(deletion *Version) bool { return findWrite(remaining, deletion.GetID()) < 0 })
		p.supersede(func(version *Version) bool {
			return !isColumn(version.Column) && version.IsDeletion() && version.Priority == commit.Pending && hasOrigin(made, version.getFirstWriter())
		})
	}
	if len(undone) > 0 && p.mustWithholdDeletion(target) {
		for _, deletion := range undone {
			p.withholdDeletion(deletion)
		}
	} else if len(undone) > 0 {
		p.writeDeletions(undone)
	}
	p.revertPresence(target, false)
	if p.reclassifyStrays(); p.row.IsDeleted() || p.before.IsShown() {
		p.visitCells(&target.Superseded, &target.Written, func(column *schema.Column) {
			if prior := target.Superseded.GetRegister(column.ID); column.Drop == nil || len(prior) == 0 || target.Superseded.hasColumnDropConflict(column) {
				p.replaceCell(column, prior, false)
			}
		})
		return nil
	}
	p.visitCells(&target.Superseded, &target.Written, func(column *schema.Column) {
		p.restoreCell(column, &target.Superseded, target.Dot, nil)
	})
	p.restoreImpliedVersions(target)
	if slices.ContainsFunc(p.stored.GetPresence(), func(deletion Version) bool { return deletion.Kind == commit.KindResolution }) {
		p.markDiscardedInserts(new(p.getTimeline().GetRowTombstone(p.table, p.generation)))
	}
	p.shareSoleValues()
	return nil
}

// undoesSameInsert reports whether deletion and target are concurrent reverts of one insert, which are one deletion.
func (p *Planner) undoesSameInsert(deletion *Version, target *rowEffect) bool {
	if target.Kind != commit.KindRevert || deletion.Kind != commit.KindRevert || !deletion.Origin.IsZero() || deletion.isDrafted() {
		return false
	}
	removed, _ := p.getTimeline().readSuperseded(deletion.Dot)
	insert, mayBeConcurrent := target.Superseded.findLiveVersion(), deletion.Clock >= target.Clock || slices.Contains(target.concurrentCommits, deletion.Dot)
	// Two commits that superseded one version are concurrent, even if the log no longer shows that.
	return slices.ContainsFunc(removed.GetPresence(), func(version Version) bool {
		return version.isCopyOf(insert) && (mayBeConcurrent || version.GetID() == insert.GetID())
	})
}

// hasValues reports whether the selected row or removed has a value in each cell that ever had one. A resolution can have discarded them.
func (p *Planner) hasValues(removed *Row) bool {
	isMissing := func(column *schema.Column) bool {
		return column.IsStored && !column.IsAdded && len(removed.GetRegister(column.ID))+len(p.getCell(column)) == 0 &&
			(len(removed.Versions) == len(removed.GetPresence()) || slices.ContainsFunc(p.getTimeline().listVersions(), func(version Version) bool {
				return version.Column == column.ID && version.Generation == p.generation
			}))
	}
	return !slices.ContainsFunc(p.table.Columns, isMissing) && !p.hasOnlySeparatedValue(removed.Versions) && (!value.IsNullKey(p.birthKey) || !isMissing(keyRegister))
}

// restoreCell gives a row that has returned its values of column in removed, which the commit deleter removed. They hide no version
// of the commits in editors.
func (p *Planner) restoreCell(column *schema.Column, removed *Row, deleter causal.Dot, editors []causal.Dot) {
	prior := removed.GetRegister(column.ID)
	if len(prior) == 0 {
		p.withdrawCell(column)
		return
	}
	p.supersedeExpected(column.ID)
	prior, _ = p.applyReferences(column, p.skipRevertedValues(column, prior))
	switch {
	case column.Drop != nil:
		p.restoreDroppedCell(column, removed, deleter)
	case p.isGreatestToRestore(column, prior):
		settled := listSettledValues(column, prior)
		greatest := settled[0]
		p.demoteVersions(column, func(version Version) bool {
			return version.Priority != commit.Pending && p.wasInConflictWith(column, &version, &greatest)
		})
		greatest.Marks = commit.NewMarks(greatest.getMarks().addMarks(commit.Mark{Subject: greatestSubject}))
		p.rewrite(greatest, p.getRestorePriority(column.ID))
		if len(settled) > 1 {
			p.writeValues(column, settled[1:], commit.Pending)
		}
	default:
		p.writeAboveLosers(column, prior, func(version *Version) bool {
			return !slices.Contains(editors, version.Dot) && (removed.hasReturnedAbove(version) || p.hadLostTo(column, version, &prior[0]))
		})
	}
}

// restoreDroppedCell is restoreCell for a dropped column, so that the row is whole if the drop is undone. If the row was deleted
// when the column was dropped, a migration cannot have copied its value, and a schema conflict holds it.
func (p *Planner) restoreDroppedCell(column *schema.Column, removed *Row, deleter causal.Dot) {
	prior, edits := slices.Clone(removed.GetRegister(column.ID)), p.getCell(column)
	switch wasDeletedAtDrop := column.Drop.Seen.Covers(deleter); {
	case removed.hasColumnDropConflict(column):
		p.writeValues(column, prior, p.getRestorePriority(column.ID))
	case len(edits) > 0:
		if edits[0].Priority != commit.Pending && wasDeletedAtDrop && p.stored.wasDroppedInConflict(column) && !p.row.hasColumnDropConflict(column) {
			p.rewrite(edits[0], commit.Derived) // the edit was in its conflict only because the row was deleted
		}
	case wasDeletedAtDrop && !prior[0].Value.IsNull():
		p.writeValues(column, prior, commit.Derived)
	default:
		for index := range prior {
			// A drop covers the commits of the versions that it saw, which need not include their origins.
			if !column.Drop.Seen.Covers(prior[index].GetOrigin()) {
				prior[index].Origin = prior[index].Dot
			}
		}
		p.writeValues(column, prior, commit.Pending)
	}
}

// hadLostTo reports whether version, which survived the deletion that removed prior, competed with prior and lost. A
// revert or merge that replaced prior can rank below it too, but is a surviving edit.
func (p *Planner) hadLostTo(column *schema.Column, version, prior *Version) bool {
	if column.Policy == schema.PolicyLatest {
		isRestoredEdit := version.Priority == commit.Direct && version.isCopyOf(prior) // a restore repeats the edit that it shows
		return p.isOlderWrite(version, prior) && !isRestoredEdit || !version.ReplacesDeleted && p.wasInConflictWith(column, version, prior)
	} else if version.Priority == commit.Pending {
		return !version.ReplacesDeleted
	} else if column.Policy == schema.PolicyMax || compareVersions(version, prior) < 0 {
		return false
	}
	return !slices.ContainsFunc(p.getTimeline().records, func(record Supersession) bool {
		return record.By.Dot == version.Dot &&
			slices.ContainsFunc(record.Versions, func(replaced Version) bool { return replaced.GetReference() == prior.GetReference() })
	})
}
