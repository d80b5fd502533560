package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// MergeBranch adds a step that applies a branch's change.
func (d *Draft) MergeBranch(change *BranchChange) {
	if change.isDiscarded() || len(d.row.Versions) == 0 && !change.After.IsShown() {
		return
	}
	isRemovedByForeignMerge := len(d.row.Versions) == 0 &&
		(change.isRemovedByForeignMerge() && !change.isAnotherRow() || change.mayRepeatMerge(commit.PresenceColumn))
	if len(d.row.Versions) == 0 {
		// The node lacks the whole row, even if an earlier merge skipped it because its table was dropped.
		whole := *change
		whole.State, whole.Before, whole.IsRefresh = &BranchState{
			Held: causal.Coverage{}, Merged: causal.Coverage{}, Base: change.State.Base, MergeCommits: change.State.MergeCommits,
		}, new(Row), false
		change = &whole
	}
	change.target, change.clearedReferences, change.keptReferences = d.stored, d.limits.ClearedReferences, d.limits.KeptReferences
	d.beginChange(change.relate)
	defer d.alignGroupWrites()
	// An earlier merge can have given the row another generation than it has on the branch.
	if len(d.relations) == 0 || d.relations[0] != relationEdit {
		d.adoptGeneration(change.After.GetGeneration())
	}
	// Only a resolution decides a removal that an earlier merge left pending.
	isKeyReused, hasOtherRow := d.isReplacedAfterPendingDeletion(change), d.hasReplacedRow(change) || d.hasUnseenReplacement(change)
	isRowKept, isReplacement := isKeyReused || hasOtherRow && d.row.IsShown(), isKeyReused || change.isReplacement()
	d.limits.KeepsShown = d.limits.KeepsShown || isRowKept
	pendingReplacement := change.findPendingReplacement()
	switch wasShown, isShown := change.Before.IsShown(), change.After.IsShown(); {
	case wasShown && !isShown, change.RepeatsDeletion():
		d.mergeDeletion(change)
	case isRowKept && isShown,
		isReplacement && (!d.row.IsShown() && !d.hasDeletedOnlyEarlierRow(change) || d.limits.KeepsShown || d.row.IsShown() && d.isEditedSince(d.generation)),
		!wasShown && isShown && d.isDeletedSince() && !d.hasDeletedOnlyEarlierRow(change):
		d.mergeOutrankedRow(change)
		if isReplacement {
			pendingReplacement, d.isRemovalPending = change.After.Versions[0].Value, true
		}
	case isReplacement, !wasShown && isShown && !d.row.IsShown():
		d.mergeNewRow(change, isReplacement)
	case change.closesDeleteConflict() && d.row.IsShown() == isShown && d.row.hasPresenceConflict(d.table):
		d.mergeKeptPresence(change)
	case change.discardsDroppedValues() && d.row.IsDeleted():
		d.mergeKeptPresence(change)
	default:
		d.supersedeExpected(change.changesCell)
		d.writeBranchCells(change, d.row.IsDeleted())
		d.contestEqualReferences(change)
		d.mergeRespelling(change)
		if !wasShown && isShown && change.isAnotherRow() && d.row.IsShown() {
			d.completeBranchInsert(change, false)
		}
	}
	if (isRowKept || hasOtherRow && d.row.IsDeleted()) && !isReplacement {
		d.markValuesOfOtherRow(change.Before.GetIdentity(change.Key))
	}
	d.mergeEndOfSuppression(change)
	for _, conflicting := range change.listConflictingPresence() {
		if change.After.IsShown() && conflicting.IsDeletion() && d.row.IsDeleted() {
			d.addDeletion(conflicting.Value)
		} else {
			d.proposePresence(Version{Value: conflicting.Value})
		}
	}
	if change.closesDeleteConflict() { // the node can have decided the opposite
		d.proposePresence(Version{Value: change.After.Versions[0].Value})
	}
	if isRemovedByForeignMerge && !d.row.hasDeleteConflict(d.table) {
		d.writePresence(change.After.Versions[0].Value, true, commit.Pending)
	}
	if change.supersededReplacement != nil && d.row.IsDeleted() {
		d.proposePresence(Version{Value: change.supersededReplacement})
	}
	if pendingReplacement != nil {
		d.proposeReplacement(Version{Value: pendingReplacement}, change.IsRefresh)
	}
	d.applyDeletionOrigin()
	d.mergeDecidedAffirmations(change)
	d.keepDeletionsOfMovedRow()
	if !d.isPresenceKnown() || !change.Before.HasCompetingMoves() || change.After.HasCompetingMoves() { // or else the branch has decided them
		d.keepCompetingMoves(d.previous.GetPresence())
	}
	d.mergeAffirmation(change)
	d.mergeAcceptance(change)
	d.mergeLosingKeyWrites(change)
	d.mergeCopyMarks(change)
	d.addClearedReferences()
}

// MergeColumn adds a step that applies only the change of the column id, to a row that is shown or deleted.
func (d *Draft) MergeColumn(change *BranchChange, id commit.ColumnID) {
	column := FindColumn(d.table, id)
	if change.clearedReferences, change.keptReferences = nil, nil; column == nil || !change.changesCell(id) {
		return
	}
	change.target = d.stored
	d.beginChange(change.relate)
	if d.relations[0] != relationEdit {
		d.adoptGeneration(change.After.GetGeneration())
	}
	d.supersedeExpected(func(superseded commit.ColumnID) bool { return superseded == id })
	d.replaceCell(column, change.ListAdded(id), d.row.IsDeleted())
}

// isReplacedAfterPendingDeletion reports whether the branch gave a new row the key of one that it had deleted, and
// that the node still shows because the merge of that deletion was pending.
func (d *Draft) isReplacedAfterPendingDeletion(change *BranchChange) bool {
	return !change.Before.IsShown() && change.After.IsShown() && change.isAnotherRow() && d.row.IsShown() && slices.Contains(d.relations, relationExpected)
}

// hasReplacedRow reports whether the node's row, shown or deleted, is one that the branch had replaced before its last merge, and has not restored.
func (d *Draft) hasReplacedRow(change *BranchChange) bool {
	if d.generation >= change.Before.GetGeneration() {
		return false
	}
	identity := d.row.GetIdentity(change.Key)
	return identity != change.Before.GetIdentity(change.Key) && identity != change.After.GetIdentity(change.Key)
}

// hasUnseenReplacement reports whether the node's row, shown or deleted, has the generation of the branch's, but got the key only by
// commits that the branch has not seen. Both sides count generations separately, and their rows can have equal identities.
func (d *Draft) hasUnseenReplacement(change *BranchChange) bool {
	if d.generation == 0 || d.generation != change.Before.GetGeneration() || d.relations[0] != relationEdit {
		return false
	}
	timeline, hasInsertion := d.getTimeline(), false
	for _, presence := range (&Row{Versions: timeline.listVersions()}).GetPresence() {
		if presence.Generation != d.generation || presence.Priority == commit.Pending {
			continue
		} else if change.relate(&presence) != relationEdit {
			return false
		}
		hasInsertion = hasInsertion || timeline.isInsertion(&presence)
	}
	return hasInsertion
}

// isInsertion reports whether a transaction or a merge is known to have given the key to a new row by presence, an effective version.
func (t *Timeline) isInsertion(presence *Version) bool {
	if presence.IsDeletion() || presence.isRespelling() {
		return false
	} else if record := t.findRecord(presence.Dot); record != nil && presence.Kind == commit.KindMerge {
		return !slices.ContainsFunc(record.Versions, func(superseded Version) bool { return superseded.Generation >= presence.Generation })
	}
	return presence.Kind == commit.KindWrite
}

func (d *Draft) mergeDeletion(change *BranchChange) {
	if presence := change.After.Versions[0].Value; d.row.IsShown() {
		d.deleteUnlessEdited(presence)
		d.addLastValues(change)
	} else {
		d.supersedeExpected(change.changesCell)
		d.addDeletion(presence)
	}
	d.writeBranchCells(change, true)
}

// addDeletion writes presence, a deletion of the deleted row. Beside an equal deletion it is effective, so that undoing
// that one does not undo both.
func (d *Draft) addDeletion(presence value.Value) {
	priority := commit.Derived
	if d.row.contradictsPresence(Version{Value: presence}) {
		priority = commit.Pending
	}
	d.write(commit.PresenceColumn, priority, presence)
}

// mergeKeptPresence discards the pending deletions of a shown row, or the edits of a deleted one, that the branch discarded.
func (d *Draft) mergeKeptPresence(change *BranchChange) {
	presence, isDeleted := change.After.Versions[0].Value, d.row.IsDeleted()
	if d.relations[0] != relationExpected {
		presence = d.row.Versions[0].Value
	}
	d.supersedeExpected(func(id commit.ColumnID) bool {
		return !isColumn(id) || isDeleted && d.table.GetPosition(id) >= 0 || change.changesCell(id) || change.discardsDroppedValue(id)
	})
	kept := Version{Value: changePresence(presence, isDeleted, d.generation)}
	if isDeleted && !change.After.Versions[0].Origin.IsZero() { // the branch has kept the deletion; see KeepDeletion
		kept.Origin = d.previous.findOnlyDeletionOrigin()
	}
	d.rewrite(kept, commit.Derived)
	d.writeBranchCells(change, isDeleted)
}

// mergeOutrankedRow holds the branch's new row in a conflict, because the node changed the key's row since.
func (d *Draft) mergeOutrankedRow(change *BranchChange) {
	if d.row.IsDeleted() {
		// A restore takes the values that have the generation of the pending presence version.
		d.adoptGeneration(change.After.GetGeneration())
		d.supersedeExpected(change.changesCell)
	}
	d.writeBranchCells(change, true)
	d.completeBranchInsert(change, true)
	if change.isAnotherRow() {
		d.markValuesOfOtherRow(change.After.GetIdentity(change.Key))
	}
	d.proposePresence(Version{Value: change.After.Versions[0].Value})
}

// markValuesOfOtherRow gives identity to the step's pending values; see Version.isOfOtherRow.
func (d *Draft) markValuesOfOtherRow(identity uint32) {
	for index, version := range d.row.Versions {
		if version.Dot == d.stamp.Dot && version.Priority == commit.Pending && isColumn(version.Column) {
			d.row.Versions[index].Marks = commit.NewMarks(version.getMarks().ReplaceSubject(ownSubject, commit.Mark{Identity: identity}))
		}
	}
}

// proposeReplacement writes the presence of a replacement whose values are pending. A refresh writes it even if it
// opens no delete conflict, because the node can give the replaced row another key before the merge.
func (d *Draft) proposeReplacement(presence Version, isRefresh bool) {
	if isRefresh && !d.row.contradictsPresence(presence) {
		d.rewrite(presence, commit.Pending)
	} else {
		d.proposePresence(presence)
	}
}

// mergeNewRow shows the row that the branch inserted or restored.
func (d *Draft) mergeNewRow(change *BranchChange, isReplacement bool) {
	if change.isAnotherRow() && len(d.row.Versions) > 0 {
		d.beginGeneration(change.After.GetGeneration())
	}
	d.supersedeExpected(func(id commit.ColumnID) bool { return isReplacement || change.changesCell(id) })
	d.keepEarlierRemovals(func() { d.supersedePresence(d.generation) })
	presence := change.After.Versions[0]
	// The row keeps the identity that it has on the branch, where its generation can be another.
	marks := presence.getMergedMarks().SetIdentity(change.After.GetIdentity(change.Key), change.Key, d.generation)
	if first := change.After.getFirstGeneration(); first > 0 && first == change.After.GetGeneration() {
		marks = marks.setFirstGeneration(d.generation)
	}
	d.rewrite(Version{Value: changePresence(presence.Value, false, d.generation), Annotation: commit.Annotation{Marks: commit.NewMarks(marks)}}, commit.Derived)
	d.writeBranchCells(change, false)
	d.carryMovedValues(change)
}

// hasDeletedOnlyEarlierRow reports whether the key is deleted, and no version that the change does not expect can be of the branch's row.
func (d *Draft) hasDeletedOnlyEarlierRow(change *BranchChange) bool {
	for index, version := range d.row.GetPresence() {
		if d.relations[index] != relationExpected && version.Generation >= change.After.getFirstGeneration() {
			return false
		}
	}
	return d.row.IsDeleted() && change.After.getFirstGeneration() > 0
}

// isDeletedSince reports whether the step's classification found a deletion that the change does not expect.
func (d *Draft) isDeletedSince() bool {
	for index, version := range d.row.GetPresence() {
		if version.isEffectiveDeletion() && d.relations[index] != relationExpected {
			return true
		}
	}
	return false
}

func (d *Draft) writeBranchCells(change *BranchChange, isPending bool) {
	for _, branchColumn := range change.ListChangedColumns() {
		// A column that the node dropped is written too: a schema conflict then keeps the value.
		if column := FindColumn(d.table, branchColumn.ID); column != nil {
			d.replaceCell(column, change.listMergedVersions(column), isPending)
		}
	}
}
