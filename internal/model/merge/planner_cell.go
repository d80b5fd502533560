package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file holds the rules by which a Planner changes one cell.

// separationRegister is keyRegister for commit.SeparationColumn.
var separationRegister = &schema.Column{ID: commit.SeparationColumn, IsStored: true}

// FindRegister is FindColumn that also knows the registers that are no columns of a table.
func FindRegister(table *schema.Table, id commit.ColumnID) *schema.Column {
	switch id {
	case commit.KeyColumn:
		return keyRegister
	case commit.SeparationColumn:
		return separationRegister
	}
	return FindColumn(table, id)
}

// visitCells calls visit with each column that has a version in one of two rows.
func (p *Planner) visitCells(first, second *Row, visit func(*schema.Column)) {
	for _, row := range [...]*Row{first, second} {
		for start := len(row.GetPresence()); start < len(row.Versions); {
			id := row.Versions[start].Column
			if column := FindRegister(p.table, id); column != nil && (row == first || len(first.GetRegister(id)) == 0) {
				visit(column)
			}
			start = row.findRegisterEnd(start, id)
		}
	}
}

func (p *Planner) getCell(column *schema.Column) []Version {
	return selectGeneration(p.row.GetRegister(column.ID), p.generation)
}

func (p *Planner) supersedeExpected(id commit.ColumnID) {
	revertsShownRow := p.stamp.Kind == commit.KindRevert && p.before.IsShown() && p.row.IsShown()
	p.supersede(func(version *Version) bool {
		return version.Column == id && (p.isExpected(version) || revertsShownRow && p.isReserveOfExpectedValue(version))
	})
}

// isReserveOfExpectedValue reports whether version is a reserve copy, and the change replaces each of its originals. The copy could then be shown.
func (p *Planner) isReserveOfExpectedValue(version *Version) bool {
	if !version.isReserveCopy() || version.isDrafted() {
		return false
	}
	originals := slices.DeleteFunc(slices.Clone(p.before.GetRegister(version.Column)), func(other Version) bool { return other.isReserveCopy() || !other.isCopyOf(version) })
	return len(originals) > 0 && !slices.ContainsFunc(originals, func(original Version) bool { return !p.isExpected(&original) })
}

// replaceCell replaces the expected versions of column by values, which are in rank order. The column then shows the first of
// them, or else the edit that it showed before. isDeletedSince is true if a deletion that the change had not seen hides the row.
func (p *Planner) replaceCell(column *schema.Column, values []Version, isDeletedSince bool) {
	if len(values) == 0 {
		p.withdrawCell(column)
		return
	}
	values, keepsVersions := p.applyReferences(column, values)
	if !keepsVersions {
		p.supersedeReplacedConversions(column)
		p.supersedeExpected(column.ID)
	}
	if values[0].isOutcome() && p.stamp.Kind == commit.KindRevert { // its copy is no outcome, with which alone a reserve copy competes
		values = slices.Concat(values, p.removeHighest(column, len(p.getCell(column)), func(version Version) bool {
			return version.isReserveCopy() && version.competesWith(column, &values[0])
		}))
	}
	switch {
	case isDeletedSince:
		p.writeDeletedCell(column, values)
	case p.showsImpliedEdit(column), column.Drop != nil && values[0].Priority == commit.Pending:
		p.writeValues(column, values, commit.Pending)
	default:
		p.writeAboveLosers(column, values, func(version *Version) bool {
			if column.Policy == schema.PolicyLatest {
				return !p.row.IsDeleted() && (p.isOlderWrite(version, &values[0]) || p.isHiddenByPrior(column, version, &values[0]))
			} else if !p.before.IsShown() {
				return !p.row.IsDeleted() && !p.isSurvivingEdit(version, &values[0])
			}
			return !p.row.IsDeleted() && (p.hadLost(column, version) || p.hadLostToPrior(column, version, &values[0]))
		})
		p.demoteImpliedVersion(column)
	}
}

// withdrawCell supersedes the expected versions of column, unless that leaves a live row without a value that it needs.
func (p *Planner) withdrawCell(column *schema.Column) {
	if !p.row.IsShown() || column.Drop != nil || column.IsAdded || column.ID == commit.SeparationColumn || column.ID == commit.KeyColumn && !value.IsNullKey(p.birthKey) ||
		slices.ContainsFunc(p.getCell(column), func(version Version) bool { return !p.isExpected(&version) }) {
		p.supersedeExpected(column.ID)
	}
}

// applyReferences records values in the row's outcome, and returns them after the cell's entry of RowConstraint.References. The other
// columns of its group repeat their values, because a write has the whole group.
func (p *Planner) applyReferences(column *schema.Column, values []Version) (_ []Version, keepsVersions bool) {
	if column.ID == commit.KeyColumn {
		p.recordKeyClaim(&values[0])
	} else if values[0].Value.IsNull() {
		p.getOutcome().Nulls = append(p.getOutcome().Nulls, values[0])
	}
	shown, isConstrained := values[0], false
	for _, reference := range p.getConstraint().References {
		if member := FindColumn(p.table, reference.Column); member == nil || !isInGroupOf(member, column) {
			continue
		} else if reference.Value == nil {
			return values, true
		} else if isConstrained = true; member == column {
			shown.Value, shown.Marks = reference.Value, reference.Marks
		}
	}
	if isConstrained {
		values = append([]Version{shown}, values...)
	}
	return values, false
}

// isSurvivingEdit reports whether version, of a row that was deleted before the step, is an edit that the change had
// not seen, or had left shown above restored, its own value.
func (p *Planner) isSurvivingEdit(version, restored *Version) bool {
	return (version.Priority != commit.Pending || version.ReplacesDeleted) && (p.getRelation(version) == relationEdit || version.Priority > restored.Priority)
}

// hadLost reports whether version was hidden before the step.
func (p *Planner) hadLost(column *schema.Column, version *Version) bool {
	switch shown := p.before.FindShown(p.table, column); {
	case shown == nil, version.isReserveCopy() && version.GetID() != shown.GetID():
		return true
	case column.Policy == schema.PolicyMax:
		return !HaveSameValue(column, version.Value, shown.Value)
	default:
		return version.GetID() != shown.GetID() && (version.competesWith(column, shown) || p.before.losesInGroup(p.table, column.Group, version.GetID()))
	}
}

// hadLostToPrior reports whether version would be hidden by prior without the reverted write, although it equals that write.
func (p *Planner) hadLostToPrior(column *schema.Column, version, prior *Version) bool {
	return p.stamp.Kind == commit.KindRevert && compareVersions(version, prior) > 0 && p.isExpected(&p.before.GetRegister(column.ID)[0]) &&
		(p.hasEqualLosers || version.Clock <= prior.Clock || p.getRelation(version) == relationKnown) && isPreferred(column, prior, version)
}

// writeAboveLosers writes values, which are derived if isLoser is true for every version left in the column. A loser
// that would now rank first is written again as a pending version, so it stays hidden and in its conflict.
func (p *Planner) writeAboveLosers(column *schema.Column, values []Version, isLoser func(*Version) bool) {
	register, loserCount := p.getCell(column), 0
	for loserCount < len(register) && isLoser(&register[loserCount]) {
		loserCount++
	}
	priority := commit.Pending
	if loserCount == len(register) {
		priority = commit.Derived
	}
	if column.Policy == schema.PolicyMax {
		p.writeAmongConcurrentValues(column, values, priority)
		return
	}
	isOutranked := func(version *Version) bool {
		return version.Priority < priority || version.Priority == priority && (version.IsPriorValue || p.stamp.Kind != commit.KindRevert)
	}
	if priority == commit.Pending && isOutranked(&register[loserCount]) && p.row.IsShown() && column.Drop == nil {
		// The edit is pending itself, and stays shown only as a derived version.
		values = slices.Concat(register[loserCount:loserCount+1], values, register[:loserCount])
		p.removeHighest(column, loserCount+1, func(Version) bool { return true })
		for index, version := range values {
			if priority = commit.Pending; index == 0 {
				priority = commit.Derived
			}
			p.rewrite(version, priority)
		}
		return
	}
	for loserCount > 0 && isOutranked(&register[loserCount-1]) {
		loserCount--
	}
	// A loser that equals the value to show stays as it is. Written as one, both would be undone by one revert.
	// A revert demotes a direct one all the same, or undoing that revert would take it for an edit.
	demoted := p.removeHighest(column, loserCount, func(loser Version) bool {
		return priority == commit.Pending || column.Group != "" || !bytes.Equal(loser.Value, values[0].Value) ||
			p.stamp.Kind == commit.KindRevert && p.before.IsShown() && loser.Priority == commit.Direct
	})
	if all := append(slices.Clip(values), demoted...); column.Group != "" || hasCompetingValues(column, all) {
		values, demoted = all, nil // or else writeValues would write them as one
	} else if column.Policy == schema.PolicyLatest && p.stamp.Kind == commit.KindRevert && priority == commit.Derived {
		demoted = keepSettledOrder(column, all)[len(values):]
	}
	p.writeValues(column, values, priority)
	for _, loser := range demoted {
		p.rewrite(loser, commit.Pending)
	}
}

// removeHighest supersedes and returns those of the first versionCount versions of column for which isRemoved is true.
func (p *Planner) removeHighest(column *schema.Column, versionCount int, isRemoved func(Version) bool) (removed []Version) {
	for index := p.row.findRegister(column.ID); versionCount > 0; versionCount-- {
		if version := p.row.Versions[index]; isRemoved(version) {
			removed, p.row.Versions = append(removed, version), slices.Delete(p.row.Versions, index, index+1)
		} else {
			index++
		}
	}
	return removed
}

// writeDeletedCell holds values, the edit of a row that stays deleted, as pending versions. They cannot supersede the value that they
// replace, which the deletion has removed, so commit.Annotation.ReplacesDeleted records that their author had seen it.
func (p *Planner) writeDeletedCell(column *schema.Column, values []Version) {
	p.writeValues(column, values, commit.Pending)
	// A refresh has made the deleted value part of the branch's base, whether or not the author had seen it.
	if values[0].Priority == commit.Pending && !values[0].ReplacesDeleted || !p.stored.IsDeleted() {
		return
	}
	removed, _ := p.readRemovedRow()
	last, register := removed.GetRegister(column.ID), p.row.GetRegister(column.ID)
	if len(last) > 0 && last[0].Priority != commit.Pending && p.getRelation(&last[0]) == relationExpected || len(last) == 0 && len(removed.Versions) > 0 {
		register[slices.IndexFunc(register, func(version Version) bool { return version.Dot == p.stamp.Dot })].ReplacesDeleted = true
	}
}

// readRemovedRow returns what the last retained deletion of the selected row removed.
func (p *Planner) readRemovedRow() (removed Row, isComplete bool) {
	return p.getTimeline().readRemoval(p.generation, func(*Supersession) bool { return true })
}

// readRemoval returns the row of the given generation as the author of its latest removal saw it, among the records that isSelected selects.
func (t *Timeline) readRemoval(generation uint32, isSelected func(*Supersession) bool) (removed Row, isComplete bool) {
	var latest *Supersession
	for index := range t.records {
		record := &t.records[index]
		if isSelected(record) && (latest == nil || cmp.Or(cmp.Compare(record.By.Clock, latest.By.Clock), record.By.Dot.Compare(latest.By.Dot)) > 0) && slices.ContainsFunc(record.Versions, func(version Version) bool {
			if version.Value == nil { // which of two concurrent removals has the value depends on their order of arrival
				version = *cmp.Or(t.getSuperseded()[version.GetReference()], &version)
			}
			return version.Value != nil && version.Generation == generation && (version.IsLastValue() || version.isKeyWrite())
		}) {
			latest = record
		}
	}
	if latest == nil {
		return removed, false
	}
	superseded, isComplete := t.appendCompleted(nil, latest)
	last, isLoaded := t.loadValues(slices.DeleteFunc(slices.Clone(latest.Versions), func(version Version) bool {
		return !version.IsLastValue() || version.Generation != generation
	}))
	removed.Versions = slices.DeleteFunc(superseded, func(version Version) bool {
		return version.Generation != generation || slices.ContainsFunc(last, func(other Version) bool { return other.Column == version.Column && !other.Column.IsTermRegister() })
	})
	for _, version := range last {
		version.ReplacesDeleted = false
		removed.Versions = append(removed.Versions, version)
	}
	sortVersions(removed.Versions)
	return removed, isComplete && isLoaded
}
