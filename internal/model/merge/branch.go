package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// MergeBranch adds a step that composes the unmerged operations of a branch: it supersedes what they superseded, and writes what they
// wrote and did not supersede. It must be the plan's only step.
func (p *Planner) MergeBranch(change *BranchChange) {
	if change.target = p.storedRecord; change.isDiscarded() {
		return
	}
	p.beginStep()
	p.getRelation = func(version *Version) relation {
		if p.outlastsLegacyInsert(version, change.After) || p.isDisplacedDeletion(version, change.State) {
			return relationKnown
		}
		return change.relate(version)
	}
	change.findRenumberedRow()
	p.buffer = change.appendWrites(p.buffer[:0])
	written, superseded := &Record{Versions: p.buffer}, change.listSuperseded()
	change.addLegacyDeletions(written, superseded)
	addDisplacedDeletion(written)
	if len(written.GetPresence()) > 0 {
		p.mergeDeletions(written)
	}
	for _, generation := range listChangedGenerations(make([]uint32, 0, 4), written.Versions, superseded.Versions, p.storedRecord.GetPresence()) {
		p.SelectRow(generation)
		p.before.Versions = append(p.before.Versions[:0], p.stored.Versions...)
		row := branchRow{BranchChange: change, written: filterGeneration(written.Versions, generation), superseded: filterGeneration(superseded.Versions, generation)}
		// A deletion whose range the branch only closed is no news to the node, which can have withheld or undone it.
		isDecided, earlier := slices.ContainsFunc(row.superseded.Versions, isContent), superseded.ListDeletionsOf(generation)
		if !isDecided && len(earlier) > 0 && len(p.table.TermPositions) > 0 { // the branch can have discarded its own unmerged terms
			isDecided = slices.ContainsFunc(change.readLastValues(generation).Versions, func(version Version) bool { return version.Column.IsTermRegister() })
		}
		row.deletions = slices.DeleteFunc(written.ListDeletionsOf(generation), func(deletion Version) bool {
			return !isDecided && hasOrigin(earlier, deletion.GetOrigin())
		})
		p.mergeRow(&row)
		p.markMergedArrivals(change.State)
		p.keepKeyOfUnseenInsert()
		p.alignGroupWrites()
	}
	p.keepMovedRowsShown()
	p.keepSuppression(func(removal Version) bool { return !removal.isDrafted() })
}

func isContent(version Version) bool { return isColumn(version.Column) || !version.IsDeletion() }

// branchRow is the part of a BranchChange for one row.
type branchRow struct {
	*BranchChange
	written, superseded Row
	// deletions holds the written deletions that cover the row, unless the branch had merged them.
	deletions []Version
}

// mergeDeletions replaces the effective deletions that the branch has superseded by those in written. mergeRow can withhold them.
func (p *Planner) mergeDeletions(written *Record) {
	isReplaced := func(version *Version) bool {
		return !isColumn(version.Column) && version.isEffectiveDeletion() && p.getRelation(version) == relationExpected
	}
	if slices.ContainsFunc(p.storedRecord.GetPresence(), func(version Version) bool { return isReplaced(&version) }) {
		p.SupersedeInRecord(isReplaced)
	}
	for _, deletion := range written.GetPresence() {
		if deletion.isEffectiveDeletion() {
			isRepeated := slices.ContainsFunc(p.storedRecord.ListDeletionsOf(deletion.Generation), func(held Version) bool {
				return held.GetOrigin() == deletion.GetOrigin() && !isReplaced(&held)
			})
			p.WriteVersion(p.repeatMoveRecord(deletion).WithFlag(FlagRepeated, isRepeated), commit.Derived)
		}
	}
}

func (p *Planner) mergeRow(change *branchRow) {
	if len(change.deletions) > 0 {
		p.mergeDeletedRow(change)
		return
	}
	if p.before.IsShown() && p.row.IsDeleted() {
		p.ReleaseRow((*Version).isDrafted)
	}
	if !slices.ContainsFunc(change.written.Versions, isPendingOrContent) && !slices.ContainsFunc(change.superseded.Versions, isPendingOrContent) {
		return
	}
	p.getOutcome()
	if change.written.findLiveVersion() == nil && p.lacksRow(change) && !change.addMissingRow(p.generation, p.row.IsDeleted()) && !p.row.IsDeleted() {
		return
	}
	if len(change.written.GetPresence())+len(change.superseded.GetPresence()) > 0 {
		staysLive := change.written.findLiveVersion() != nil || p.row.IsDeleted() ||
			slices.ContainsFunc(p.row.GetPresence(), func(version Version) bool { return version.isKeyWrite() && !p.isExpected(&version) })
		p.supersede(func(version *Version) bool {
			return !isColumn(version.Column) && (staysLive || !version.isKeyWrite()) && p.isExpected(version)
		})
		p.mergePresence(&change.written)
	}
	isDeletedSince := p.row.IsDeleted() && change.written.findLiveVersion() == nil
	p.visitCells(&change.written, &change.superseded, func(column *schema.Column) {
		p.replaceCell(column, change.written.GetRegister(column.ID), isDeletedSince)
	})
	if p.mergeTerms(change, new(Row)); change.written.findLiveVersion() != nil {
		p.returnUnseenTerms()
	}
}

// lacksRow reports whether an earlier merge has omitted the selected row, or delivered only its marker.
func (p *Planner) lacksRow(change *branchRow) bool {
	if !p.row.IsDeleted() || len(change.State.ForeignMerges) == 0 || p.row.findLiveVersion() != nil {
		return len(p.row.GetPresence()) == 0
	}
	removed, _ := p.readRemovedRow()
	insert := change.After.SelectRow(p.generation).findLiveVersion()
	return len(removed.Versions) == 0 && insert != nil && change.State.IsPrivate(insert.GetOrigin())
}

func isPendingOrContent(version Version) bool {
	return isContent(version) || version.Priority == commit.Pending
}

func (p *Planner) mergePresence(written *Row) {
	for _, version := range written.GetPresence() {
		if !version.isEffectiveDeletion() {
			version.Marks = commit.NewMarks(version.getMergedMarks())
			p.writePresenceVersion(version)
		}
	}
}

// mergeDeletedRow completes or withholds the branch's deletions of the selected row, which the step has written.
func (p *Planner) mergeDeletedRow(change *branchRow) {
	last, constraint, outcome := change.readLastValues(p.generation), p.getConstraint(), p.getOutcome()
	for _, deletion := range change.deletions {
		outcome.Causes = append(outcome.Causes, deletion.GetOrigin())
		p.recordMovedIdentity(&deletion)
	}
	outcome.LastValues = last.Versions
	outcome.IsPrivate = last.findLiveVersion() != nil && change.State.IsPrivate(last.findLiveVersion().GetOrigin()) &&
		!slices.ContainsFunc(change.superseded.Versions, isContent) && !slices.ContainsFunc(p.before.Versions, func(version Version) bool { return p.isExpected(&version) })
	switch {
	case outcome.IsPrivate && p.before.IsShown() && len(change.written.Versions) == len(change.written.GetPresence()):
		// The node has inserted another row under the key, of which the branch's deletion says nothing. It has left no losing value either.
		*outcome = RowOutcome{Generation: p.generation}
		p.ReleaseRow((*Version).isDrafted)
	case p.hasMovedAway() && !outcome.IsPrivate:
		p.SupersedeInRecord(func(version *Version) bool {
			return version.isDrafted() && (version.Covers(p.generation) || version.HasFlag(FlagRowless)) && hasOrigin(change.deletions, version.Origin)
		})
		p.contestMove(change.deletions)
	case p.before.IsShown() && (constraint.WithholdsDeletion || p.hasEdit() || p.hasOtherTerms(&change.superseded)),
		outcome.IsPrivate && constraint.WithholdsDeletion && p.isDeletedOnlyByStep():
		p.ReleaseRow((*Version).isDrafted)
		if !p.before.IsShown() {
			p.mergePresence(&last)
		}
		p.visitCells(&last, &change.written, func(column *schema.Column) {
			if values, losers := last.GetRegister(column.ID), change.written.GetRegister(column.ID); len(values) > 0 {
				p.replaceCell(column, slices.Concat(values, losers), false)
			} else {
				p.writeAboveLosers(column, losers, func(*Version) bool { return false })
			}
		})
		p.mergeTerms(change, &last)
		for _, deletion := range change.deletions {
			p.withholdDeletion(deletion)
		}
	default:
		outcome.HasMovedAway = !outcome.IsPrivate && p.hadMovedAway()
		outcome.IsWithheld = outcome.IsWithheld || p.before.IsRevertedCopy() // the original keeps the children
		if !constraint.WithholdsDeletion {                                   // or else another deletion hides the row, and its conflict keeps the values
			p.removeContent()
			for _, column := range listTermColumns(p.table) {
				p.removeTerms(column, decodeTerms(change.superseded.GetTerms(column)))
			}
		}
		p.mergeTerms(change, new(Row))
		p.mergePresence(&change.written)
		p.visitCells(&change.written, new(Row), func(column *schema.Column) { p.writeSurvivors(column, change.written.GetRegister(column.ID)) })
		if !outcome.IsPrivate || constraint.NeedsValues || change.IsRefresh || slices.ContainsFunc(p.row.Versions, isContent) {
			// A revert on the branch can have put back a value that the deletion supersedes on the node.
			p.recordLastValues(&Row{Versions: slices.DeleteFunc(slices.Clone(last.Versions), func(version Version) bool {
				register := change.superseded.GetRegister(version.Column)
				return len(register) > 0 && version.isCopyOf(&register[0])
			})})
		}
	}
}

func (p *Planner) isDeletedOnlyByStep() bool {
	return !slices.ContainsFunc(p.row.AsRecord().ListDeletionsOf(p.generation), func(deletion Version) bool { return !deletion.isDrafted() })
}

func (p *Planner) recordLastValues(last *Row) {
	for _, version := range last.Versions {
		if version.isKeyWrite() || version.Column.IsTermRegister() {
			p.AddLastValue(version)
		}
	}
	p.visitCells(last, new(Row), func(column *schema.Column) {
		values := last.GetRegister(column.ID)
		if column.Policy == schema.PolicyMax {
			values = []Version{*findGreatest(column, values)}
		}
		if values, keepsVersions := p.applyReferences(column, values); !keepsVersions {
			p.AddLastValue(values[0])
		}
	})
}
