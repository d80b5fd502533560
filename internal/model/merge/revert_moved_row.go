package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// A key update can give a row another parent, as when the allergy (2, 'latex') becomes (1, 'latex'). Deleting the row there says nothing
// about its former parent: applications do so whenever they save a list. So the revert of that update returns the row.

// findChangedParent returns the foreign key by which target gave the selected row another parent in its primary key, or nil.
func (p *Planner) findChangedParent(target *rowEffect) *schema.ForeignKey {
	written := target.Written.GetRegister(commit.KeyColumn)
	if len(written) == 0 || !hasReferenceInKey(p.table) {
		return nil
	}
	prior := p.listPriorValues(target, keyRegister)
	for _, key := range p.table.ForeignKeys {
		if len(prior) > 0 && p.findParentInKey(key, &written[0]) != p.findParentInKey(key, &prior[0]) {
			return key
		}
	}
	return nil
}

// isDeletedFromNewParent reports whether every deletion of the selected row removed it from the parent that target gave it.
func (p *Planner) isDeletedFromNewParent(target *rowEffect) bool {
	written := &target.Written.GetRegister(commit.KeyColumn)[0]
	parent := p.findParentInKey(target.changedParent, written)
	return p.row.IsDeleted() && !slices.ContainsFunc(p.listOriginalDeletions(), func(deletion Version) bool {
		return deletion.isDrafted() || written.Priority == commit.Pending && deletion.Clock < target.Clock || !p.isOfSelectedRow(deletion) || p.findParentInKey(target.changedParent, &deletion) != parent
	})
}

// followsNewParent reports whether version differs from the key that target wrote only because its parent has got another key.
// A merge is pending if its branch had not seen that key. A concurrent cascade has continued another reference than that of target.
func (p *Planner) followsNewParent(version *Version, target *rowEffect) bool {
	if version.Column != commit.KeyColumn || target.changedParent == nil || version.Kind == commit.KindMerge && version.Priority == commit.Pending ||
		slices.Contains(target.concurrentCommits, version.Dot) {
		return false
	}
	key, written := target.changedParent, &target.Written.GetRegister(commit.KeyColumn)[0]
	values, writtenValues := p.decodeKeyOf(version), p.decodeKeyOf(written)
	return !slices.Equal(version.Value, written.Value) && p.findParentInKey(key, version) == p.findParentInKey(key, written) &&
		!slices.ContainsFunc(p.table.Primary.Positions, func(position int) bool {
			return !slices.Contains(key.ChildIndex.Positions[:key.ColumnCount], position) && !slices.Equal(values[position], writtenValues[position])
		})
}

// contestEditsUnderNewParent repeats the values that the row had before target. Whoever changes them after target can mean the new parent,
// as an upsert does, so each such edit is a conflict, even if it arrives later.
func (p *Planner) contestEditsUnderNewParent(target *rowEffect) {
	if !p.row.IsShown() || target.changedParent == nil && !p.changesParentInUniqueIndex(target) {
		return
	}
	for _, column := range p.table.Columns {
		if column.MayHaveTerms {
			p.guardTerms(column, target)
		}
		if !column.IsStored || !column.HasUpdateConflicts() && column.OnUpdate.IsSet() || len(target.Written.GetRegister(column.ID)) > 0 {
			continue
		}
		if p.proposeEarlierValue(column, target); column.HasUpdateConflicts() {
			continue
		}
		for index, version := range p.getCell(column) {
			if version.Dot == p.stamp.Dot {
				p.getCell(column)[index].Marks = commit.NewMarks(version.getMarks().addMarks(commit.Mark{Subject: contestedSubject}))
			}
		}
	}
}

// changesParentInUniqueIndex reports whether target gave the selected row another parent by a foreign key with a column in a UNIQUE index. An upsert
// finds the row by that index as by a primary key.
func (p *Planner) changesParentInUniqueIndex(target *rowEffect) bool {
	return slices.ContainsFunc(p.table.ForeignKeys, func(key *schema.ForeignKey) bool {
		positions := key.ChildIndex.Positions[:key.ColumnCount]
		if key.Parent == nil || !slices.ContainsFunc(p.table.Indexes, func(index *schema.Index) bool {
			return index.Unique && slices.ContainsFunc(positions, func(position int) bool { return slices.Contains(index.Positions, position) })
		}) {
			return false
		}
		written := p.findParentInCells(key, &target.Written)
		return written != noIdentity && written != p.findParentInCells(key, &target.Superseded)
	})
}

// findParentInCells is findParentInKey for the highest versions in part, which has the cells that one commit wrote or superseded.
func (p *Planner) findParentInCells(key *schema.ForeignKey, part *Row) uint32 {
	values, err := new(Projection).GetHiddenValues(p.table, p.birthKey, &p.before)
	var reference []byte
	var holder *Version
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		column := p.table.Columns[position]
		if register := part.GetRegister(column.ID); err == nil && len(register) > 0 {
			holder, values[position] = &register[0], coerce(column, register[0].Value)
		}
		if err != nil || values[position].IsNull() {
			return noIdentity
		}
		reference = column.Type.AppendKey(reference, values[position])
	}
	if holder == nil {
		return noIdentity
	}
	return holder.findMeantParent(key, reference)
}

// findMeantParent returns the identity of the parent that v, which holds reference, means.
func (v *Version) findMeantParent(key *schema.ForeignKey, reference []byte) uint32 {
	if meant := v.getMarks().SelectMeantParents(key, reference); len(meant) > 0 {
		return meant[0].Identity
	}
	return GetDefaultIdentity(reference, 0)
}

func (p *Planner) listOriginalDeletions() (deletions []Version) {
	for _, deletion := range p.GetRecord().ListDeletionsOf(p.generation) {
		deletions = append(deletions, p.unfoldDeletion(deletion)...)
	}
	return deletions
}

// findParentInKey returns the identity of the parent that version, a key version or a deletion, refers to by key. It returns
// noIdentity unless the primary key has all columns of key.
func (p *Planner) findParentInKey(key *schema.ForeignKey, version *Version) uint32 {
	values := p.decodeKeyOf(version)
	if key.Parent == nil {
		return noIdentity
	}
	var reference []byte
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		if values[position] == nil {
			return noIdentity
		}
		reference = p.table.Columns[position].Type.AppendKey(reference, values[position])
	}
	return version.findMeantParent(key, reference)
}

// returnMovedRow shows the selected row with its last values, without the changes of target. Its deletions become pending.
func (p *Planner) returnMovedRow(target *rowEffect) error {
	removed, isComplete := p.readRemovedRow()
	if !isComplete {
		return ErrContentCollected
	} else if deletions := p.listOriginalDeletions(); p.hasValues(&removed) && removed.findLiveVersion() != nil {
		target.isReturned = true
		// The return can write the surviving values of other commits again. Such a copy is not target's, even if that repeated the same value.
		getRelation := p.getRelation
		others := slices.DeleteFunc(slices.Clone(p.row.Versions), func(version Version) bool {
			return !isColumn(version.Column) || version.Column == commit.KeyColumn || p.isExpected(&version)
		})
		p.getRelation = func(*Version) relation { return relationKnown }
		p.ReleaseRow(func(*Version) bool { return true })
		for _, version := range removed.GetPresence() {
			if !version.isEffectiveDeletion() {
				p.writePresenceVersion(version)
			}
		}
		p.reclassifyStrays()
		p.visitCells(&removed, new(Row), func(column *schema.Column) { p.restoreCell(column, &removed, deletions[0].GetOrigin(), nil) })
		for _, deletion := range deletions {
			p.withholdDeletion(deletion)
		}
		p.alignGroupWrites()
		p.beginStep()
		p.before.Versions = append(p.before.Versions[:0], p.row.Versions...)
		p.getRelation = func(version *Version) relation {
			related := getRelation(version)
			if related == relationExpected && version.isDrafted() && slices.ContainsFunc(others, func(other Version) bool { return version.isCopyOf(&other) }) {
				return relationKnown
			}
			return related
		}
	}
	p.revertEdits(target)
	return nil
}
