package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// RevertTarget is the effect on one record of a commit to undo.
type RevertTarget struct {
	Effect
	// IsOwnOrigin, unless it is nil, selects the origins besides the commit's ID whose writes it was the first to make on a node.
	IsOwnOrigin func(causal.Dot) bool
	// DeletesCopies gives FlagDeletesCopy to the deletions of the rows that the commit inserted.
	DeletesCopies bool
	// IsConcurrent, unless it is nil, reports whether later does not depend on earlier.
	IsConcurrent func(earlier, later causal.Dot) (bool, error)
	// IsKnownAncestor, unless it is nil, reports whether later is known to depend on earlier, which can be pruned.
	IsKnownAncestor func(earlier, later causal.Dot) (bool, error)
	// HasRecord reports whether the table has a record at birthKey.
	HasRecord func(birthKey string) (bool, error)
}

func (t *RevertTarget) wroteFirst(version *Version) bool {
	return version.Origin.IsZero() || t.IsOwnOrigin != nil && t.IsOwnOrigin(version.Origin)
}

// rowEffect is the part of a RevertTarget for one row.
type rowEffect struct {
	*RevertTarget
	Superseded, Written Row
	// concurrentCommits is the result of findConcurrentCommits.
	concurrentCommits []causal.Dot
	// changedParent is the result of findChangedParent.
	changedParent *schema.ForeignKey
	undidDeletion bool
	// isDeleted and isReturned are true once the revert has deleted the row, or has given it back its deleted values.
	isDeleted, isReturned bool
}

// showsRow reports whether the commit inserted or returned the row.
func (e *rowEffect) showsRow() bool {
	return e.Written.findLiveVersion() != nil &&
		(e.Superseded.findLiveVersion() == nil || len(e.Effect.Superseded.ListDeletionsOf(e.Written.GetGeneration())) > 0)
}

// onlyRepeatsRow reports whether the row for which showsRow is true was live already, or stayed in a conflict; see Draft.UndoDeletions.
func (e *rowEffect) onlyRepeatsRow() bool {
	live := e.Written.findLiveVersion()
	return live.HasFlag(FlagRepeated) || live.Priority == commit.Pending && e.Kind == commit.KindResolution
}

// Revert adds a step that undoes target. Several targets are reverted newest first.
func (p *Planner) Revert(target *RevertTarget) error {
	p.beginStep()
	for _, generation := range listChangedGenerations(make([]uint32, 0, 4), target.Written.Versions, target.Superseded.Versions) {
		p.SelectRow(generation)
		row := &rowEffect{RevertTarget: target, Superseded: filterGeneration(target.Superseded.Versions, generation), Written: filterGeneration(target.Written.Versions, generation)}
		p.before.Versions = append(p.before.Versions[:0], p.row.Versions...)
		p.getRelation = func(version *Version) relation { return p.relateToTarget(version, row) }
		p.getOutcome()
		p.hasEqualLosers = target.Kind == commit.KindResolution || p.before.HasCollision(p.table)
		if err := p.findSeenCommits(row); err != nil {
			return err
		} else if err := p.revertRow(row); err != nil {
			return err
		}
		if err := p.revertTerms(row); err != nil {
			return err
		}
		p.keepOutcomesShown(row)
		p.alignGroupWrites()
	}
	p.revertSettledMoves(target)
	p.keepMovedRowsShown()
	p.keepSuppression(target.hasSeenRemoval)
	return nil
}

func (p *Planner) revertRow(target *rowEffect) error {
	if p.row.hasSeparationMarker() {
		if err := p.splitSeparatedEffects(target); err != nil || len(target.Written.Versions)+len(target.Superseded.Versions) == 0 {
			return err
		}
		p.SupersedeInRecord(func(version *Version) bool {
			return version.Dot == target.Dot && (&Row{Versions: p.stored.Strays}).findVersion(version.GetReference()) >= 0
		})
	}
	made, undone := p.compareDeletions(target)
	if target.undidDeletion = len(undone) > 0; target.Kind != commit.KindWrite {
		if err := p.findConcurrentCommits(target); err != nil {
			return err
		}
	}
	live := target.Written.findLiveVersion()
	isInsert := target.showsRow() && !target.onlyRepeatsRow() && len(target.Effect.Written.ListDeletionsOf(p.generation)) == 0 &&
		(target.wroteFirst(live) || live.hidesEarlierRows() || target.Kind == commit.KindResolution && len(target.Effect.Superseded.Versions) == 0)
	switch {
	case len(target.Written.GetRegister(commit.SeparationColumn)) > 0 && len(undone) == 0:
		p.revertSeparation(target)
		return nil
	case isInsert && (len(undone) == 0 || target.Superseded.findLiveVersion() == nil && !slices.ContainsFunc(undone, p.isOfSelectedRow) && target.wroteFirst(live)):
		target.undidDeletion = false
		p.deleteRow(target, nil)
		return nil
	case len(made) > 0:
		return p.returnRow(target, made, undone)
	case p.isHeldForParent(target):
		if p.keepHeldRow(undone) {
			return nil
		}
	}
	if len(undone) > 0 {
		p.deleteRow(target, undone)
		return nil
	}
	if target.changedParent = p.findChangedParent(target); target.changedParent != nil && p.isDeletedFromNewParent(target) {
		return p.returnMovedRow(target)
	}
	p.revertEdits(target)
	p.reopenImpliedConflicts(target)
	return nil
}

func (p *Planner) isOfSelectedRow(deletion Version) bool {
	return deletion.Generation == p.generation && !deletion.HasFlag(FlagRowless)
}

// revertEdits undoes what target did to a row besides deleting or showing it.
func (p *Planner) revertEdits(target *rowEffect) {
	wasDeleted := len(target.Effect.Superseded.ListDeletionsOf(p.generation)) > 0 || target.Written.findLiveVersion() == nil && target.Superseded.findLiveVersion() != nil ||
		slices.ContainsFunc(target.Written.GetPresence(), func(version Version) bool { return version.IsDeletion() && version.HasFlag(FlagRepeated) })
	isDeletedSince := p.row.IsDeleted() && !wasDeleted
	p.visitCells(&target.Superseded, &target.Written, func(column *schema.Column) {
		prior := p.listPriorValues(target, column)
		if !column.HasUpdateConflicts() && len(prior) > 0 {
			prior = p.markUndoneWrites(column, prior, target)
		} else if !column.HasUpdateConflicts() {
			prior = p.reinstateUndoneWrites(column, target)
		}
		p.replaceCell(column, prior, isDeletedSince || len(prior) > 0 && prior[0].ReplacesDeleted && p.row.IsDeleted())
	})
	p.proposeRestOfGroups(target)
	p.contestEditsUnderNewParent(target)
	p.revertPresence(target, isDeletedSince)
	p.revertAcceptedSeparations(target)
}

// listPriorValues returns what target superseded in column. An effective write that superseded nothing replaced the row's birth key, or
// the Fill of a column that was added later.
func (p *Planner) listPriorValues(target *rowEffect, column *schema.Column) []Version {
	prior, written := target.Superseded.GetRegister(column.ID), target.Written.GetRegister(column.ID)
	switch {
	case len(prior) > 0 || column.Drop != nil || column.ID == commit.SeparationColumn || target.Written.findLiveVersion() != nil:
		return prior
	case written[0].ReplacesDeleted && p.before.IsShown():
		// The row has returned with the edit that target made while it was deleted.
		removed, _ := p.getTimeline().readRemoval(p.generation, func(record *Supersession) bool { return record.By.Clock < target.Clock })
		if column.ID == commit.KeyColumn {
			return removed.listKeyVersions(p.table, p.birthKey)
		}
		return removed.GetRegister(column.ID)
	case p.before.HasUncertainChildren(p.table) &&
		slices.ContainsFunc(p.before.GetRegister(column.ID), func(version Version) bool { return version.Clock < target.Clock }):
		// The value of another insert remains.
	case column.ID == commit.KeyColumn && value.IsNullKey(p.birthKey):
		// A separated row has never had its birth key.
	case column.ID == commit.KeyColumn && !written[0].ReplacesDeleted && (p.before.IsShown() || target.wroteFirst(&written[0])):
		row := p.before
		if row.findLiveVersion() == nil {
			row, _ = p.readRemovedRow()
		}
		// A pending key is the row's own if another row had that key.
		if row.findLiveVersion() != nil && (written[0].Priority != commit.Pending || len(row.GetRegister(column.ID)) == len(written)) {
			return (&Row{Versions: row.GetPresence()}).listKeyVersions(p.table, p.birthKey)
		}
	case (column.IsAdded || p.hadNoVersion(target, column)) && written[0].Priority != commit.Pending && !target.Written.IsDeleted() && target.wroteFirst(&written[0]):
		return []Version{{Column: column.ID, Priority: commit.Derived, Value: column.WrittenFill}}
	}
	return nil
}

// hadNoVersion reports whether column showed its Fill before target, which superseded nothing in it. A row has no version of a column that was
// dropped when the row was inserted.
func (p *Planner) hadNoVersion(target *rowEffect, column *schema.Column) bool {
	return p.table.GetPosition(column.ID) >= 0 && (target.Kind == commit.KindWrite ||
		target.Kind == commit.KindMerge && len(p.before.GetRegister(column.ID)) == len(target.Written.GetRegister(column.ID)))
}

// revertPresence undoes the changes of target to the live versions, affirmations and pending deletions.
func (p *Planner) revertPresence(target *rowEffect, isDeletedSince bool) {
	if len(target.Written.GetPresence())+len(target.Superseded.GetPresence()) == 0 {
		return
	}
	staysLive := p.row.IsDeleted() || target.Superseded.findLiveVersion() != nil ||
		slices.ContainsFunc(p.row.GetPresence(), func(version Version) bool { return version.isKeyWrite() && !p.isExpected(&version) })
	p.supersede(func(version *Version) bool {
		return !isColumn(version.Column) && (staysLive || !version.isKeyWrite()) && p.isExpected(version)
	})
	for _, version := range target.Superseded.GetPresence() {
		if !version.isEffectiveDeletion() && !isDeletedSince {
			p.writePresenceVersion(version)
		}
	}
}

// findConcurrentCommits records the writers of the row that are concurrent with target, as far as that can change their relation to it.
func (p *Planner) findConcurrentCommits(target *rowEffect) error {
	affectsAllCells := target.undidDeletion || target.Written.hasSeparationMarker()
	for _, version := range p.before.Versions {
		earlier, later := version.Dot, target.Dot
		isRelevant := isContent(version) || version.Kind == commit.KindRevert // see undoesSameInsert
		if version.Dot == target.Dot || target.IsConcurrent == nil || !isRelevant || !affectsAllCells && len(target.Written.GetRegister(version.Column)) == 0 {
			continue
		} else if version.Clock >= target.Clock {
			if earlier, later = later, earlier; version.Origin.IsZero() && version.Column != commit.KeyColumn || !version.isIndependentKind(target.Kind) {
				continue
			}
		}
		if isConcurrent, err := target.IsConcurrent(earlier, later); err != nil {
			return err
		} else if isConcurrent {
			target.concurrentCommits = append(target.concurrentCommits, version.Dot)
		}
	}
	return nil
}

// isIndependentKind reports whether v and a concurrent commit of kind are two decisions if they write one value again. Two reverts are one.
func (v *Version) isIndependentKind(kind commit.Kind) bool {
	return v.Kind != kind || kind == commit.KindResolution
}

func (p *Planner) relateToTarget(version *Version, target *rowEffect) relation {
	mayBeSeen := version.Clock < target.Clock && !slices.Contains(target.concurrentCommits, version.Dot)
	if version.Dot == target.Dot || p.isCopyOfTarget(version, target) || version.isConversionOf(target) || p.followsNewParent(version, target) {
		if p.hasLaterGroupEdit(version.Column, target) || mayBeSeen && target.Kind != commit.KindWrite {
			return relationKnown
		}
		return relationExpected
	}
	// The return of a row writes a pending value wherever it found a direct edit.
	written := target.Written.GetRegister(version.Column)
	if mayBeSeen && (len(written) == 0 && target.undidDeletion || len(written) > 0 && (isColumn(version.Column) || target.undidDeletion) &&
		(written[0].Priority == commit.Pending || version.Priority == commit.Pending || version.Priority == commit.Derived && target.undidDeletion)) {
		return relationKnown
	}
	return relationEdit
}

// isCopyOfTarget reports whether version only repeats a write of target. A direct copy is the decision of a person, and so an edit,
// unless a repair has committed the whole commit again.
func (p *Planner) isCopyOfTarget(version *Version, target *rowEffect) bool {
	written := target.Written.GetRegister(version.Column)
	index := slices.IndexFunc(written, func(own Version) bool { return version.isCopyOf(&own) })
	switch live := target.Written.findLiveVersion(); {
	case index < 0:
		// The revert of a key update writes the birth key under the origin of the insert.
		return version.Column == commit.KeyColumn && version.Priority != commit.Direct && live != nil && version.Origin == live.GetOrigin()
	case version.Priority == commit.Direct, version.Kind == commit.KindResolution && version.isKeyWrite() && p.before.IsShown(): // a kept duplicate is pending
		return version.Kind == target.Kind && version.Kind != commit.KindResolution && target.wroteFirst(&written[index]) &&
			p.hasGroupOf(version, target, written[index].GetID())
	case version.IsAffirmation():
		return version.Kind == commit.KindRevert && version.Clock > target.Clock
	case version.isIndependentKind(target.Kind) && !target.wroteFirst(&written[index]) &&
		(slices.Contains(target.concurrentCommits, version.Dot) || version.isKeyWrite() && version.HasFlag(FlagRepeated) && version.Clock > target.Clock):
		return false // a revert and a restore return a row independently, also if the second finds it shown
	case !p.hasGroupOf(version, target, written[index].GetID()):
		return false
	case target.showsRow() && (version.Priority == commit.Pending || !target.onlyRepeatsRow()):
		return true
	}
	if editor, isDemoted := p.demotedEditors[version.GetReference()]; isDemoted && editor != target.Dot {
		return false // it stands for a resolution that chose the value
	} else if target.wroteFirst(&written[index]) || !isColumn(version.Column) {
		return true
	}
	// Of a value that target only put back, a copy stands for it if it had the same effect: both undid one commit, or it undid a later edit.
	wasEffective, hasReplaced := written[index].Priority != commit.Pending, len(target.Superseded.GetRegister(version.Column)) > 0
	if version.isDrafted() {
		return wasEffective || hasReplaced || version.Priority == commit.Pending
	}
	return version.Priority == commit.Derived && wasEffective && hasReplaced
}

// hasGroupOf reports whether the write of version has, in each column of its group, the value of the write id of target.
// A schema change can have moved a column into the group since, so either write can lack it.
func (p *Planner) hasGroupOf(version *Version, target *rowEffect, id commit.VersionID) bool {
	column, own := FindColumn(p.table, version.Column), target.Written.GetRegister(version.Column)
	if version.hasSubject(keyGroupSubject) && !slices.Equal(version.getMarks().SelectSubject(keyGroupSubject), own[findWrite(own, id)].getMarks().SelectSubject(keyGroupSubject)) {
		return false // it was written with another key
	}
	return column == nil || !slices.ContainsFunc(column.GroupMembers, func(member *schema.Column) bool {
		held, written := p.before.GetRegister(member.ID), target.Written.GetRegister(member.ID)
		heldIndex, writtenIndex := findWrite(held, version.GetID()), findWrite(written, id)
		return heldIndex >= 0 && writtenIndex >= 0 && !bytes.Equal(held[heldIndex].Value, written[writtenIndex].Value)
	})
}
