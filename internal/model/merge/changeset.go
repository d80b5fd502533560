package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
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

// ChangeLimits is what the other rows of a revert or branch change require of one row.
type ChangeLimits struct {
	// KeepsShown makes a deletion or replacement of the row pending, and KeptColumns the values written to these columns and their groups.
	KeepsShown  bool
	KeptColumns []commit.ColumnID
	// DeletionOrigin, unless zero, is the origin of the presence versions that a merge gives a deleted row.
	DeletionOrigin causal.Dot
	// LastReferenceKeys lists the foreign keys by which the last values of a merged deletion can refer to another parent, and
	// KeptReferenceKeys those in which it has no last values, because the removal that cleared the reference is pending.
	LastReferenceKeys, KeptReferenceKeys []*schema.ForeignKey
	// ClearedReferences holds, by column, the references that a branch cleared by deleting their parents, and that the node's row lacks.
	// A merge writes these columns even if they were NULL before.
	ClearedReferences map[commit.ColumnID]value.Value
	// KeptReferences holds the values that a merge writes above the branch's NULLs, because the removal that cleared them is pending.
	KeptReferences []Version
}

// SetLimits applies limits to the following steps.
func (d *Draft) SetLimits(limits ChangeLimits) { d.limits = limits }

// applyDeletionOrigin gives ChangeLimits.DeletionOrigin to the step's deletion, or to its pending replacement of a deleted row.
func (d *Draft) applyDeletionOrigin() {
	for index, version := range d.row.GetPresence() {
		if version.Dot == d.stamp.Dot && version.Origin.IsZero() && d.row.IsDeleted() {
			d.row.Versions[index].Origin = d.limits.DeletionOrigin
		}
	}
}

// IsRemovalPending reports whether the row stays shown although a step would have deleted or replaced it.
func (d *Draft) IsRemovalPending() bool { return d.isRemovalPending && d.row.IsShown() }

// IsMovedRowKept reports whether the removal that a step would have made is pending, at a key that a row has left for another.
// A deletion with an origin only reopens a conflict.
func (d *Draft) IsMovedRowKept() bool {
	return slices.ContainsFunc(d.stored.GetPresence(), func(version Version) bool { return version.recordsMove() }) &&
		(d.isRemovalPending || slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool {
			return version.isDrafted() && version.Priority == commit.Pending && version.IsDeletion() && version.Origin.IsZero()
		}))
}

func (d *Draft) isKeptColumn(id commit.ColumnID) bool {
	return slices.ContainsFunc(d.limits.KeptColumns, func(keptID commit.ColumnID) bool {
		member, kept := FindColumn(d.table, id), FindColumn(d.table, keptID)
		return member != nil && kept != nil && isInGroupOf(member, kept)
	})
}

// beginChange starts a step, and classifies the row's versions before the step modifies any.
func (d *Draft) beginChange(classify func(*Version) relation) {
	d.beginStep()
	d.classify = classify
	d.relations, d.previous.Versions = d.relations[:0], append(d.previous.Versions[:0], d.row.Versions...)
	for index := range d.row.Versions {
		related := classify(&d.row.Versions[index])
		if related == relationExpected && d.isKeptColumn(d.row.Versions[index].Column) {
			related = relationKnown
		}
		d.relations = append(d.relations, related)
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

// replaceCell writes values to a column whose expected versions are superseded. The column then shows the first of
// them, or else the edit that it showed before. On a deleted row an empty register means that the deletion was the
// later edit.
func (d *Draft) replaceCell(column *schema.Column, values []Version, isDeletedSince bool) {
	if isDeletedSince && d.row.IsDeleted() {
		d.writeDeletedCell(column, values)
		return
	} else if isDeletedSince || d.showsImpliedEdit(column) {
		d.writeValues(column, values, commit.Pending)
		return
	}
	d.writeAboveLosers(column, values, func(version *Version) bool {
		if !d.previous.IsShown() {
			return !d.row.IsDeleted() && !d.isSurvivingEdit(version, &values[0])
		}
		return !d.row.IsDeleted() && d.hadLost(column, version)
	})
	d.demoteImpliedVersion(column)
}

// isSurvivingEdit reports whether version, of a row that was deleted before the step, is an edit that the change had
// not seen, or had left shown above restored, its own value.
func (d *Draft) isSurvivingEdit(version, restored *Version) bool {
	index := d.previous.findVersion(version.GetReference())
	return index >= 0 && version.Priority != commit.Pending && (d.relations[index] == relationEdit || version.Priority > restored.Priority)
}

// hadLost reports whether version was hidden before the step.
func (d *Draft) hadLost(column *schema.Column, version *Version) bool {
	switch shown := d.previous.FindShown(d.table, column); {
	case shown == nil:
		return true
	case column.MergesByMax:
		return !HaveSameValue(column, version.Value, shown.Value)
	default:
		return version.GetID() != shown.GetID() && (version.competesWith(column, shown) || d.previous.losesInGroup(d.table, column.Group, version.GetID()))
	}
}

// writeAboveLosers writes values, which are derived if isLoser is true for every version left in the column. A loser
// that would now rank first is written again as a pending version, so it stays hidden and in its conflict.
func (d *Draft) writeAboveLosers(column *schema.Column, values []Version, isLoser func(*Version) bool) {
	if len(values) == 0 {
		return
	}
	register, loserCount := selectGeneration(d.row.GetRegister(column.ID), d.generation), 0
	for loserCount < len(register) && isLoser(&register[loserCount]) {
		loserCount++
	}
	priority := commit.Pending
	if loserCount == len(register) {
		priority = commit.Derived
	}
	isOutranked := func(loser *Version) bool {
		// Of two versions that one step writes, the first ranks higher.
		return loser.Priority < priority || loser.Priority == priority && loser.Dot != d.stamp.Dot && (loser.IsPriorValue || d.stamp.Kind != commit.KindRevert)
	}
	for loserCount > 0 && isOutranked(&register[loserCount-1]) {
		loserCount--
	}
	if loserCount > 0 {
		// A loser that equals the value to show stays as it is. Written as one, both would be undone by one revert.
		isDemoted := func(loser Version) bool {
			return priority == commit.Pending || column.Group != "" || !bytes.Equal(loser.Value, values[0].Value)
		}
		changeCount := len(values)
		values = slices.Clip(values)
		for _, loser := range register[:loserCount] {
			if isDemoted(loser) {
				values = append(values, loser)
			}
		}
		start := d.row.findRegister(column.ID)
		keptCount := len(slices.DeleteFunc(register[:loserCount], isDemoted))
		d.row.Versions = slices.Delete(d.row.Versions, start+keptCount, start+loserCount)
		if !column.MergesByMax && column.Group == "" && !hasCompetingValues(column, values) { // writeValues would write them as one
			d.writeValues(column, values[:changeCount], priority)
			for _, loser := range values[changeCount:] {
				d.rewrite(loser, commit.Pending)
			}
			return
		}
	}
	d.writeValues(column, values, priority)
}

// isEditedSince reports whether the step's classification found an edit of a live column or a re-creation, in
// a row of minGeneration or later. So is a merge's affirmation and, for a branch, which had not seen it, any other.
func (d *Draft) isEditedSince(minGeneration uint32) bool {
	for index, related := range d.relations {
		version := &d.row.Versions[index]
		if related == relationEdit && version.Generation >= minGeneration && !d.previous.isRemovalOfEarlierRow(version) &&
			(d.table.GetPosition(version.Column) >= 0 || !isColumn(version.Column) && version.Priority != commit.Pending ||
				version.IsAffirmation() && d.stamp.Kind == commit.KindMerge || version.isMergedAffirmation()) {
			return true
		}
	}
	return false
}

// deleteUnlessEdited deletes the row, which is shown, or else gives it a pending deletion and returns false.
// presence is as in writePresence. It must be the step's first modification.
func (d *Draft) deleteUnlessEdited(presence value.Value) bool {
	if d.limits.KeepsShown || d.isEditedSince(0) {
		d.writePresence(presence, true, commit.Pending)
		d.isRemovalPending = true
		return false
	}
	d.deleteExpected(presence)
	return true
}

// deleteExpected deletes the row with the versions that the change expects. Other versions of dropped columns stay if a
// schema conflict held them before the step.
func (d *Draft) deleteExpected(presence value.Value) {
	d.supersedeExpected(isColumn)
	for _, column := range d.table.DroppedColumns {
		d.supersede(func(version *Version) bool {
			return version.Column == column.ID && !d.previous.IsInDropConflict(column, version)
		})
	}
	d.keepEarlierRemovals(func() { d.supersedePresence(d.generation) })
	d.writePresence(presence, true, commit.Derived)
}

// contradictsPresence reports whether presence has the opposite state of the row or another primary key update, or
// affirms an earlier row.
func (r *Row) contradictsPresence(presence Version) bool {
	return presence.isAffirmationBefore(r.GetGeneration()) ||
		presence.IsDeletion() != r.IsDeleted() || !bytes.Equal(getMoveRecord(presence.Value), getMoveRecord(r.Versions[0].Value))
}

// proposePresence writes presence as a pending version if that opens a delete conflict.
func (d *Draft) proposePresence(presence Version) {
	isWritten := func(version Version) bool {
		return version.isDrafted() && bytes.Equal(version.Value, presence.Value) && d.row.contradictsPresence(version)
	}
	if d.row.contradictsPresence(presence) && !slices.ContainsFunc(d.row.GetPresence(), isWritten) {
		d.rewrite(presence, commit.Pending)
	}
}

// respellKey replaces the live presence versions of a shown row, unless an effective one is not replaceable. A losing
// spelling that is not replaceable stays, and so does the insertion of an earlier row with the key.
func (d *Draft) respellKey(presence value.Value, isReplaceable func(*Version) bool) {
	isLive := func(version *Version) bool {
		return !isColumn(version.Column) && !version.IsDeletion() && !version.isAffirmationBefore(d.generation) &&
			(version.Generation == d.generation || version.Priority == commit.Pending)
	}
	if !slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool {
		return isLive(&version) && version.Priority != commit.Pending && !isReplaceable(&version)
	}) {
		d.supersede(func(version *Version) bool {
			return isLive(version) && (!version.isKeyWrite() || isReplaceable(version))
		})
		d.writePresence(presence, false, commit.Derived)
	}
}
