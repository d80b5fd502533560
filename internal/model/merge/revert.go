package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Revert adds a step that undoes target. Several targets are reverted newest first.
func (d *Draft) Revert(target *Effect) {
	defer d.alignGroupWrites()
	d.beginChange(func(version *Version) relation { return d.relateToTarget(version, target) })
	// A later revert can have brought the target's row back under another generation.
	for index, related := range d.relations {
		if version := &d.row.Versions[index]; related == relationExpected && version.Generation == d.generation && version.Dot != target.Dot {
			d.adoptGeneration(target.Written.GetRegister(version.Column)[0].Generation)
		}
	}
	switch {
	case target.IsReplacement():
		d.revertReplacement(target)
	case target.IsInsertion():
		d.revertInsertion(target)
	case target.Written.IsDeleted() && target.Superseded.IsDeleted():
		d.revertRepeatedDeletion(target)
	case target.Written.IsDeleted() && len(target.Superseded.GetPresence()) == 0:
		d.revertAddedDeletion(target)
	case target.Written.IsDeleted():
		d.revertDeletion(target)
		d.reopenSpellingConflict(target)
	default:
		d.revertUpdate(target)
		d.reopenImpliedConflicts(target)
		d.revertAcceptance(target)
		d.revertMergedAffirmations(target)
		d.revertLosingKeyWrites(target)
	}
	d.keepDeletionsOfMovedRow()
	if d.previous.HasCompetingMoves() {
		d.keepCompetingMoves(target.withdrawMove(d.previous.GetPresence()))
	}
}

// withdrawMove returns presence without the side of a conflict between primary key updates that the commit added. A
// move of its own yields to the earlier one that its author knew.
func (e *Effect) withdrawMove(presence []Version) (remaining []Version) {
	for _, version := range presence {
		switch {
		case version.Dot != e.Dot || e.Superseded.HasCompetingMoves():
		case version.Priority == commit.Pending || len(e.Superseded.GetPresence()) == 0 && version.GetOwnMove() != nil:
			continue
		case version.GetOwnMove() == nil && (&Row{Versions: presence}).IsDeletionOfEarlierRow(&version):
			continue
		case version.GetOwnMove() != nil:
			version.Value = e.Superseded.Versions[0].Value
		}
		remaining = append(remaining, version)
	}
	return remaining
}

// FindUnseenEdits precedes Revert. If the commit restored the row, it records the direct edits in stored that the commit had not seen although
// their clocks are earlier, in the columns where it found a surviving edit. isConcurrent reports whether later does not depend on earlier.
func (e *Effect) FindUnseenEdits(stored *Row, isConcurrent func(earlier, later causal.Dot) (bool, error)) error {
	if !e.IsInsertion() {
		return nil
	}
	for _, version := range stored.Versions[len(stored.GetPresence()):] {
		written := e.Written.GetRegister(version.Column)
		if len(written) == 0 || written[0].Priority != commit.Pending || version.Priority != commit.Direct || version.Clock >= e.Clock ||
			slices.ContainsFunc(written, func(repeated Version) bool { return repeated.Origin == version.Dot }) {
			continue
		}
		if isUnseen, err := isConcurrent(version.Dot, e.Dot); err != nil {
			return err
		} else if isUnseen {
			e.unseenEdits = append(e.unseenEdits, version.Dot)
		}
	}
	return nil
}

func (d *Draft) relateToTarget(version *Version, target *Effect) relation {
	if target.MovedFrom != nil && slices.ContainsFunc(d.table.DroppedColumns, func(column *schema.Column) bool {
		return column.ID == version.Column && d.row.wasDroppedInConflict(column)
	}) {
		return relationKnown // under its previous key the value is in no conflict, so the drop would hide it
	}
	if version.Dot == target.Dot || d.isRewrittenByRevert(version, target) || version.isConversionOf(target) {
		if d.hasLaterGroupEdit(version.Column, target) {
			return relationKnown
		}
		return relationExpected
	}
	if isColumn(version.Column) && version.Generation < target.Written.GetGeneration() {
		return relationKnown // an edit of the key's previous row
	}
	// A restore writes a pending value exactly where it found a surviving edit, unless that is pending itself.
	written := target.Written.GetRegister(version.Column)
	if isColumn(version.Column) && len(written) > 0 && version.Clock < target.Clock && !slices.Contains(target.unseenEdits, version.Dot) &&
		(written[0].Priority == commit.Pending || version.Priority == commit.Pending ||
			version.Kind == commit.KindRevert && bytes.Equal(version.Value, written[0].Value)) {
		return relationKnown
	}
	return relationEdit
}

// isRewrittenByRevert reports whether a revert wrote version with the value and the origin that target had written: in
// a group, with all of its values. A pending version never took effect, so it counts only within one draft, or if it is what
// carryDroppedValues wrote.
func (d *Draft) isRewrittenByRevert(version *Version, target *Effect) bool {
	written := target.Written.GetRegister(version.Column)
	if version.Kind != commit.KindRevert || version.Priority == commit.Direct || len(written) == 0 {
		return false
	}
	// A revert can have written the equal values of several authors.
	written = written[max(0, slices.IndexFunc(written, func(own Version) bool {
		return target.Kind == commit.KindRevert && own.Priority == written[0].Priority && own.Origin == version.Origin
	})):]
	if editor, isDemoted := d.demotedEditors[version.GetReference()]; isDemoted && editor != target.Dot {
		return false // it stands for a resolution that chose target's value
	}
	// A revert of format 1 records no origin, nor does one that writes a column's Fill.
	hasOrigin := isColumn(version.Column) && !version.Origin.IsZero() && (target.Kind != commit.KindRevert || !written[0].Origin.IsZero())
	if version.GetOrigin() != written[0].GetOrigin() && (hasOrigin || version.Generation != written[0].Generation) {
		return false
	}
	if len(target.Written.GetPresence()) == 0 && version.Generation != written[0].Generation &&
		!d.isSameRow(target.key, version.Generation, written[0].Generation) {
		return false // a resolution gave the value to another row, which must not get the prior value of target's row
	}
	if version.Priority == commit.Pending && version.isDrafted() && isColumn(version.Column) && version.GetOrigin() != written[0].GetOrigin() {
		return false // an earlier step kept another author's equal value hidden
	}
	isSeen := slices.ContainsFunc(target.Superseded.Versions, func(superseded Version) bool { return superseded.Dot == version.Dot })
	isUpdate := target.Written.findCreation(target.Dot) == nil
	if isUpdate && written[0].Priority == commit.Pending && !version.isDrafted() {
		return false // the version can stand for the edit that outranked target
	}
	// An earlier revert stands for target only if both can have undone the same commit.
	undidOtherCommit := target.Kind == commit.KindRevert && isColumn(version.Column) && isUpdate != (d.row.findCreation(version.Dot) == nil)
	isOfEarlierRow := isColumn(version.Column) && version.Generation < written[0].Generation
	if isSeen || (written[0].Priority == commit.Pending || undidOtherCommit || isOfEarlierRow) && version.Clock < target.Clock {
		return false // target left the version in place
	}
	if version.Priority == commit.Pending && !version.isDrafted() &&
		(d.row.GetRegister(version.Column)[0].GetID() != version.GetID() || d.row.findCreation(version.Dot) == nil) {
		return false
	}
	// Undoing a write that replaced nothing of its row and was not shown writes nothing back. If that removed any
	// version but the target's own, it could leave a shown row without a value. A dropped value that a primary key update
	// took along is an exception, because it goes with the row.
	isCarried := target.Kind == commit.KindWrite && !isUpdate
	if len(selectGeneration(target.Superseded.GetRegister(version.Column), written[0].Generation)) == 0 &&
		(written[0].Priority == commit.Pending && !isCarried || target.Written.IsDeleted()) {
		return false
	}
	if !isColumn(version.Column) && !version.IsDeletion() && !written[0].IsDeletion() {
		if version.GetOrigin() == written[0].GetOrigin() {
			return true // the row can have left its key and returned, which changes only the record of moves
		} else if slices.ContainsFunc(d.row.GetPresence(), func(other Version) bool {
			return other.Dot == version.Dot && other.Priority != commit.Pending && other.Origin == written[0].GetOrigin()
		}) && version.Priority != commit.Pending {
			return false // it stands for another insert; see rewriteEqualInserts
		}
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

// isSameRow reports whether the row that held key under laterGeneration is that of generation, restored. A generation
// whose records are collected or unreadable gets its default identity, which no other row has.
func (d *Draft) isSameRow(key []byte, laterGeneration, generation uint32) bool {
	records := append([]Supersession{{Versions: d.row.Versions}, {Versions: d.stored.Versions}}, d.getTimeline().records...)
	// Concurrent inserts give one generation several identities, and a resolution then their combination.
	listIdentities := func(generation uint32) (identities []uint32) {
		row := &Row{Versions: []Version{{Priority: commit.Pending, Annotation: commit.Annotation{Generation: generation}}}}
		for _, record := range records {
			for _, version := range record.Versions {
				if !isColumn(version.Column) && version.Value != nil && !version.IsDeletion() && version.Generation == generation {
					if row.AddVersion(version); version.Priority != commit.Pending {
						identities = append(identities, (&Row{Versions: []Version{version}}).GetIdentity(key))
					}
				}
			}
		}
		return append(identities, row.GetIdentity(key))
	}
	earlier := listIdentities(generation)
	return slices.ContainsFunc(listIdentities(laterGeneration), func(identity uint32) bool { return slices.Contains(earlier, identity) })
}

func (d *Draft) revertInsertion(target *Effect) {
	presence := d.addReverseMove(d.row.Versions[0].Value, true, target)
	if undone := &target.Superseded; target.MovedFrom == nil && undone.IsDeleted() && undone.GetGeneration() == d.generation {
		// Target can have undone a primary key update.
		index := slices.IndexFunc(undone.GetPresence(), func(version Version) bool { return version.isEffectiveDeletion() && version.Generation == d.generation })
		presence = changePresence(undone.Versions[max(0, index)].Value, true, d.generation)
	}
	if d.row.IsShown() {
		d.combineInsertions(target)
	}
	switch {
	case !d.row.IsShown() && target.MovedFrom != nil:
		// The row returns under its previous key, so a conflict holds the deletion of its new one.
		d.proposePresence(Version{Value: presence})
	case d.row.IsDeleted():
		d.deleteHiddenRow(target)
	case d.row.IsShown() && d.deleteUnlessEdited(presence):
		d.rewritePriorCells(target, false)
		d.rewriteConflictingPresence(target)
	}
}

// combineInsertions makes the step expect the versions of the concurrent inserts that earlier steps have reverted, so that the last
// of them deletes the row. It skips a target that has more to undo than its own versions.
func (d *Draft) combineInsertions(target *Effect) {
	if target.MovedFrom != nil || target.Kind != commit.KindWrite && target.Kind != commit.KindMerge ||
		len(target.Superseded.Versions) > len(target.Superseded.GetPresence()) {
		return
	}
	for index, related := range d.relations {
		if reference := d.row.Versions[index].GetReference(); related == relationExpected {
			d.revertedInsertions = append(d.revertedInsertions, reference)
		} else if slices.Contains(d.revertedInsertions, reference) {
			d.relations[index] = relationExpected
		}
	}
}

// deleteHiddenRow undoes the insertion of a row whose key is deleted. The row must stay deleted if that deletion is
// undone. If it has moved to another key, a conflict holds its deletion.
func (d *Draft) deleteHiddenRow(target *Effect) {
	generation := target.Written.GetGeneration()
	isSameRow := generation == d.generation || generation < d.generation && d.isSameRow(target.key, d.generation, generation)
	switch presence := d.row.Versions[0]; {
	case d.row.HasCompetingMoves() ||
		slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool { return version.isDrafted() && version.isEffectiveDeletion() }):
	case isSameRow && presence.GetMove() != nil || getMoveRecord(presence.Value).getDestination(generation) != nil:
		d.proposeMoveRecord(Version{Value: target.Written.Versions[0].Value})
	case isSameRow:
		d.writePresence(presence.Value, true, commit.Derived)
	}
}

// addReverseMove returns presence with the state isDeleted. If target gave the key to a row by a primary key update,
// it records the opposite update.
func (d *Draft) addReverseMove(presence value.Value, isDeleted bool, target *Effect) value.Value {
	if target.MovedFrom == nil {
		return changePresence(presence, isDeleted, d.generation)
	}
	_, spelling := splitPresence(presence)
	return joinPresence(target.getReverseMove(d.generation), isDeleted, spelling)
}

// getReverseMove returns the record of the return to MovedFrom of the row with the given generation.
func (e *Effect) getReverseMove(generation uint32) moveRecord {
	return getMoveRecord(e.Written.Versions[0].Value).addMove(generation, e.MovedFrom)
}

func (d *Draft) revertUpdate(target *Effect) {
	isDeleted := d.row.IsDeleted()
	if target.Superseded.IsDeleted() && !isDeleted {
		if deletion := target.Superseded.Versions[0]; d.row.IsDeletionOfEarlierRow(&deletion) && d.row.outlastsWrites(&deletion) {
			// The deleted row has left the key to the shown one, and the deletion suppresses it again.
			d.supersedeExpected(func(commit.ColumnID) bool { return true })
			d.rewrite(deletion, commit.Derived)
			return
		}
		// The target undid one of several deletions, and the row has returned since. It can show the target's values.
		d.writePresence(target.Superseded.Versions[0].Value, true, commit.Pending)
		return
	}
	d.supersedeExpected(isColumn)
	d.rewritePriorCells(target, isDeleted)
	d.proposeRestOfGroups(target)
	for _, column := range d.table.Columns {
		// An effective write that superseded nothing was the row's first value of a column added later.
		written := target.Written.GetRegister(column.ID)
		if len(written) > 0 && written[0].Priority != commit.Pending && len(target.Superseded.GetRegister(column.ID)) == 0 {
			d.replaceCell(column, []Version{{Value: column.WrittenFill}}, isDeleted)
		}
	}

	isExpected := func(version *Version) bool { return version.Dot == target.Dot || version.Kind == commit.KindRevert }
	written, superseded := target.Written.GetPresence(), target.Superseded.GetPresence()
	if slices.ContainsFunc(written, d.previous.contradictsPresence) {
		d.supersede(func(version *Version) bool {
			return !isColumn(version.Column) && version.Priority == commit.Pending && d.previous.contradictsPresence(*version) &&
				(version.Dot == target.Dot || version.isDrafted())
		})
		d.recordWithdrawnMove(written)
	}
	if len(written) > 0 && written[0].Priority != commit.Pending && !isDeleted {
		d.respellKey(superseded[0].Value, isExpected)
		d.reopenSpellingConflict(target)
	}
	// The target undid one of several deletions.
	if target.Superseded.IsDeleted() {
		d.writePresence(superseded[0].Value, true, commit.Derived)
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
			prior := superseded.Versions[start:end]
			if !isDeletedSince {
				prior = d.skipRevertedValues(column, prior)
			}
			d.replaceCell(column, prior, isDeletedSince)
		}
		start = end
	}
}

// rewriteConflictingPresence reopens the delete conflict that target closed by superseding a pending deletion
// of a shown row, a live version of a deleted or replaced one, or competing primary key updates.
func (d *Draft) rewriteConflictingPresence(target *Effect) {
	suppressing := target.Superseded.ListSuppressingVersions()
	for _, version := range target.Superseded.GetPresence() {
		if d.row.IsDeleted() && d.row.Versions[0].isDrafted() && version.isEffectiveDeletion() && findWrite(suppressing, version.GetID()) >= 0 &&
			d.row.contradictsPresence(version) {
			d.rewrite(version, commit.Derived) // a pending deletion would not hide the row under its new key
		} else if target.Superseded.outlastsWrites(&version) && d.row.contradictsPresence(version) && d.row.isUnaffectedBy(&version) {
			d.rewrite(version, commit.Derived)
		} else if version.IsDeletion() != target.Superseded.IsDeleted() || target.Superseded.HasCompetingMoves() ||
			version.isAffirmationBefore(target.Superseded.GetGeneration()) ||
			version.Priority == commit.Pending && target.Superseded.Versions[0].Priority == commit.Pending {
			d.proposePresence(version)
		}
	}
}

// GetOwnMove returns the new key of the row that v, a presence version, deleted or replaced, or nil if that row did not move.
func (v *Version) GetOwnMove() []byte {
	if v.IsDeletion() {
		return v.GetMove()
	}
	return getMoveRecord(v.Value).getDestination(v.Generation - 1)
}
