package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
)

// This file adapts the commits and merges of a branch of formats 1 to 3. Those merges delivered net changes: they recorded no origins,
// omitted the rows that the branch had inserted and deleted, and gave a new row the node's next generation.

// findRenumberedRow finds the row that such a merge gave another generation than it has on the branch.
func (c *BranchChange) findRenumberedRow() {
	c.renumbered.onBranch, c.renumbered.onNode = 0, 0
	for _, presence := range c.target.GetPresence() {
		if c.State.MergeCommits[presence.GetOrigin()] && presence.Priority != commit.Pending && !presence.HasFlag(FlagRowless) && !c.State.Held.Covers(presence.GetOrigin()) {
			c.renumbered.onBranch, c.renumbered.onNode = max(c.Before.getLegacyGeneration(), presence.Generation), presence.Generation
		}
	}
	// If the key had another row, the merge left only pending versions in that one.
	onBranch, onNode := c.Before.getLegacyGeneration(), c.target.GetLastGeneration()
	if c.renumbered.onBranch == 0 && onNode < onBranch && slices.ContainsFunc(c.target.Versions, func(version Version) bool {
		return version.Generation == onNode && isColumn(version.Column) && c.State.MergeCommits[version.GetOrigin()] && !c.State.Held.Covers(version.GetOrigin())
	}) {
		c.renumbered.onBranch, c.renumbered.onNode = onBranch, onNode
	}
}

// renumberVersions gives versions, of the branch, the generations of the node.
func (c *BranchChange) renumberVersions(versions []Version) []Version {
	if c.renumbered.onBranch == c.renumbered.onNode {
		return versions
	}
	versions = slices.DeleteFunc(versions, func(version Version) bool {
		return version.Generation < c.renumbered.onBranch && (version.Generation >= c.renumbered.onNode || version.HasFlag(FlagFolded))
	})
	for index := range versions {
		if versions[index].Generation == c.renumbered.onBranch {
			versions[index].Generation = c.renumbered.onNode
		}
	}
	sortVersions(versions)
	return versions
}

// addLegacyDeletions adds to written the deletions of earlier rows for which its presence versions stand; see hidesEarlierRows.
func (c *BranchChange) addLegacyDeletions(written, superseded *Record) {
	end := written.getLegacyGeneration()
	earlier := slices.IndexFunc(superseded.GetPresence(), func(version Version) bool { return version.Generation < end && version.Priority != commit.Pending })
	if earlier < 0 {
		c.addMoveOfDeletedRow(written)
		return
	}
	deletion := superseded.Versions[earlier]
	if !deletion.IsDeletion() {
		index := slices.IndexFunc(c.Timeline.records, func(record Supersession) bool {
			return c.State.IsUnmerged(record.By.Dot) && slices.ContainsFunc(record.Versions, func(version Version) bool { return version.GetReference() == deletion.GetReference() })
		})
		deletion.Stamp, deletion.Origin = c.Timeline.records[index].By, c.Timeline.records[index].By.Dot
	}
	// Without the record of the branch's key update, a concurrent deletion of the moved row would not compete with it.
	deletion.Value = replaceMoveRecord(deletion.Value, legacymove.ReadRecord(written.GetPresence()[0].Value))
	written.AddVersion(deletion.WithRange(deletion.Generation, end))
}

// addDisplacedDeletion applies to a pending deletion in written that a refresh of format 3 made. If the deleted row's key had passed to
// another row, the refresh gave it that row's generation, so it also counts as a deletion of the row before.
func addDisplacedDeletion(written *Record) {
	index := slices.IndexFunc(written.GetPresence(), func(version Version) bool {
		return version.hidesEarlierRows() && version.IsDeletion() && version.Priority == commit.Pending && version.Kind == commit.KindMerge
	})
	if index >= 0 && len(written.GetPresence()) == 1 {
		deletion := written.Versions[index]
		deletion.Priority = commit.Derived
		written.AddVersion(deletion.WithRange(deletion.Generation-1, deletion.Generation))
	}
}

// addMoveOfDeletedRow applies to a key update that a refresh has carried onto the node's deletion of its row, so that it superseded nothing.
func (c *BranchChange) addMoveOfDeletedRow(written *Record) {
	end := written.getLegacyGeneration()
	index := slices.IndexFunc(written.GetPresence(), func(version Version) bool { return version.hidesEarlierRows() && version.HasMovedRow(end-1) })
	if index >= 0 && !slices.ContainsFunc(c.Before.GetPresence(), func(held Version) bool {
		return bytes.Equal(legacymove.ReadRecord(held.Value), legacymove.ReadRecord(written.Versions[index].Value))
	}) {
		written.AddVersion(written.Versions[index].WithRange(end-1, end).WithFlag(FlagRowless, false))
	}
}

// addMissingRow makes the change write the whole row of the given generation, which the node lacks because a merge omitted it.
// It returns false if the branch does not show the row. If another copy of the branch can have deleted it, it gets a pending deletion.
func (r *branchRow) addMissingRow(generation uint32, hasMarker bool) bool {
	row := r.After.SelectRow(generation)
	if !row.IsShown() {
		return false
	}
	r.written = Row{Versions: slices.DeleteFunc(slices.Clone(row.Versions), func(version Version) bool {
		return version.Generation != generation || !r.isDelivered(&version)
	})}
	if len(r.State.ForeignMerges) > 0 && !hasMarker {
		deletion := Version{Priority: commit.Pending, Value: row.Versions[0].WithRange(generation, OpenRangeEnd).Value}
		deletion.Generation = generation
		r.written.AddVersion(deletion)
	}
	return true
}

// hasMergedValue reports whether the branch held, at its last merge, an own version for which version can stand.
func (c *BranchChange) hasMergedValue(version *Version) bool {
	return c.target.SelectRow(version.Generation).GetIdentity(c.target.BirthKey) == c.Before.SelectLastRow().GetIdentity(c.target.BirthKey) &&
		slices.ContainsFunc(c.Before.GetRegister(version.Column), func(held Version) bool { return !c.State.Base.Covers(held.Dot) && version.hasContentOf(&held) })
}

// mayRepeatMerge reports whether a merge of another copy can have covered an unmerged version of register; see BranchState.LegacyMergeClock.
func (c *BranchChange) mayRepeatMerge(register []Version) bool {
	return c.State.LegacyMergeClock != 0 && slices.ContainsFunc(register, func(version Version) bool {
		return c.State.IsUnmerged(version.Dot) && version.Clock < c.State.LegacyMergeClock
	})
}

// MayBeOtherInsert reports whether format 3 has restored the row, which is shown, and hasSeen is false for all its versions. That restore
// could show a concurrent insert of the key in place of the deleted row, with the same identity.
func (r *Row) MayBeOtherInsert(hasSeen func(causal.Dot) bool) bool {
	live := r.findLiveVersion()
	return live != nil && live.Kind == commit.KindResolution && live.Origin.IsZero() && len(r.Versions) > len(r.GetPresence()) &&
		!slices.ContainsFunc(r.Versions, func(version Version) bool { return hasSeen(version.Dot) || hasSeen(version.GetOrigin()) })
}

// doubtReferences adds a step that opens a foreign_key conflict for each reference of the selected row that has one of subjects.
func (p *Planner) doubtReferences(subjects []uint32) {
	for _, subject := range subjects {
		p.beginStep()
		p.addAcceptance(ReferenceMarks{{Subject: subject, Identity: noIdentity}})
	}
}

// outlastsLegacyInsert reports whether version is the pending deletion of the selected row, which has moved away, and onBranch has an insert of
// format 3 above it. That insert superseded the deletion without deciding its conflict.
func (p *Planner) outlastsLegacyInsert(version *Version, onBranch *Record) bool {
	return version.Priority == commit.Pending && !isColumn(version.Column) && version.IsDeletion() &&
		onBranch.getLegacyGeneration() > p.generation && p.before.HasCompetingMoves()
}

// isDisplacedDeletion reports whether version is a deletion that a merge of format 3 put on the key's next row, and that the branch lacks. It is
// the only trace of the moved row's deletion, whatever the branch has written to that key since.
func (p *Planner) isDisplacedDeletion(version *Version, state *BranchState) bool {
	return version.hidesEarlierRows() && version.Generation == p.generation && p.isPendingDeletionOfEarlierRow(version) && !state.Held.Covers(version.Dot)
}
