package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// BranchState says how the commits of a branch relate to those of its node.
type BranchState struct {
	// Held is every commit of the branch, and Base is those that it has from its node.
	Held, Base causal.Coverer
	// Merged is Held without the branch's commits since its last merge.
	Merged causal.Coverer
	// Carrier is the commit in which a refresh has composed the commits in Carried, or zero.
	Carrier causal.Dot
	Carried causal.Coverage
	// Delivered holds the commits, of any copy of the branch, that a merge on the node covers.
	Delivered causal.Set
	// DeliveredBeforeBase is those that a merge in Base covers. The carrier has a value of one only if a later commit wrote it again.
	DeliveredBeforeBase causal.Coverage
	// MergeCommits holds the node's commits that merged the branch.
	MergeCommits map[causal.Dot]bool
	// ForeignMerges holds those that merged a state which this copy of the branch lacks, as after a restore from a backup.
	ForeignMerges map[causal.Dot]bool
	// LegacyMergeClock is the clock of the last of those that format 1 or 2 made, and whose record does not say which commits of this
	// copy it covers, or zero. Earlier commits can only open conflicts.
	LegacyMergeClock causal.Clock
}

// IsUnmerged reports whether dot, a commit of the branch, is newer than its last merge.
func (s *BranchState) IsUnmerged(dot causal.Dot) bool { return !s.Merged.Covers(dot) }

// HasSeen reports whether the branch holds dot, a commit of its node, or the changes that dot merged.
func (s *BranchState) HasSeen(dot causal.Dot) bool { return s.Held.Covers(dot) || s.MergeCommits[dot] }

// IsPrivate reports whether this copy of the branch made the commit dot, since its base or in the work that its carrier holds.
func (s *BranchState) IsPrivate(dot causal.Dot) bool {
	return (s.Held.Covers(dot) || s.Carried.Covers(dot)) && !s.Base.Covers(dot)
}

// BranchChange is what the unmerged commits of a branch did to one record.
type BranchChange struct {
	State *BranchState
	// Table is the branch's definition, and Before and After are the branch's record without and with those commits.
	Table         *schema.Table
	Before, After *Record
	// Timeline is that of After.
	Timeline *Timeline
	// IsRefresh is true if the change is applied to the branch's new base instead of the node.
	IsRefresh bool
	// DeliveredDrops lists the dropped columns whose writes the change has like a live one's, and zero for a dropped table.
	DeliveredDrops []commit.ColumnID
	// ColumnStates replaces State for the columns whose writes earlier merges have omitted.
	ColumnStates map[commit.ColumnID]*BranchState

	target *Record // into which the change is merged
	// renumbered is the result of findRenumberedRow.
	renumbered struct{ onBranch, onNode uint32 }
}

// isUnmerged reports whether the node lacks version, of the branch. Another copy of the branch can have merged part of the carrier.
func (c *BranchChange) isUnmerged(version *Version) bool {
	state := c.State
	if omitted := c.ColumnStates[version.Column.GetOwner()]; omitted != nil {
		state = omitted
	}
	return state.IsUnmerged(version.Dot) && (version.Dot != state.Carrier || !state.Carried.Covers(version.GetOrigin()) ||
		!state.Delivered.Covers(version.Origin) || state.DeliveredBeforeBase.Covers(version.Origin) || !isContent(*version) || version.isDecided())
}

// isDelivered reports whether a merge writes version, which is unmerged. The branch's own drop of a column discards its writes, unless
// DeliveredDrops has it.
func (c *BranchChange) isDelivered(version *Version) bool {
	if len(c.Table.DroppedColumns) == 0 {
		return true
	}
	column := FindColumn(c.Table, version.Column.GetOwner())
	return column == nil || column.Drop == nil || slices.Contains(c.DeliveredDrops, column.ID) || !column.Drop.Seen.Covers(version.Dot)
}

// appendWrites appends the versions that the unmerged commits wrote and did not supersede, in the order of a record.
func (c *BranchChange) appendWrites(versions []Version) []Version {
	for index := range c.After.Versions {
		if version := &c.After.Versions[index]; c.isUnmerged(version) && c.isDelivered(version) {
			versions = append(versions, *version)
			if version.Kind == commit.KindResolution {
				versions[len(versions)-1].Marks = commit.NewMarks(version.getMarks().ReplaceSubject(restoreSubject, version.getResolutionMarks()...))
			}
			c.translateCarriedOrigin(&versions[len(versions)-1])
		}
	}
	return c.renumberVersions(versions)
}

// translateCarriedOrigin applies to a value of a dropped column that a returning row took along. If the branch wrote that value, the
// drop covers only its merge.
func (c *BranchChange) translateCarriedOrigin(version *Version) {
	if version.Priority != commit.Pending || version.Origin.IsZero() || !c.State.IsPrivate(version.Origin) {
		return
	}
	if column := FindColumn(c.Table, version.Column); column != nil && column.Drop != nil && column.Drop.Seen.Covers(version.Origin) {
		for dot := range c.State.MergeCommits {
			if column.Drop.Seen.Covers(dot) && (c.State.IsPrivate(version.Origin) || dot.Compare(version.Origin) > 0) {
				version.Origin = dot
			}
		}
	}
}

// listSuperseded returns the versions from before the unmerged commits that those superseded.
func (c *BranchChange) listSuperseded() *Record {
	return &Record{Versions: c.renumberVersions(slices.DeleteFunc(slices.Clone(c.Before.Versions), func(version Version) bool {
		register := c.After.GetRegister(version.Column)
		return findWrite(register, version.GetID()) >= 0 || len(register) > 0 && c.State.IsUnmerged(register[0].Dot) && !c.isDelivered(&register[0])
	}))}
}

// readLastValues returns the unmerged versions that the branch's deletion removed from the row with the node's generation.
func (c *BranchChange) readLastValues(generation uint32) Row {
	nodeGeneration := generation
	if generation == c.renumbered.onNode {
		generation = c.renumbered.onBranch
	}
	removed, _ := c.Timeline.readRemoval(generation, func(record *Supersession) bool { return c.State.IsUnmerged(record.By.Dot) })
	if columns := listTermColumns(c.Table); columns != nil && len(c.After.ListDeletionsOf(generation)) > 0 {
		// A row that returns has all terms, also those that a resolution has discarded since the deletion.
		tombstone := c.Timeline.GetRowTombstone(c.Table, generation)
		for _, column := range columns {
			for _, version := range tombstone.Last.GetTerms(column) {
				if findWrite(removed.GetTerms(column), version.GetID()) < 0 {
					removed.AddVersion(version)
				}
			}
		}
	}
	lastValues := c.renumberVersions(slices.DeleteFunc(removed.Versions, func(version Version) bool {
		return !c.isUnmerged(&version) || !c.isDelivered(&version) || !isContent(version)
	}))
	c.markRemovedValues(lastValues, nodeGeneration)
	return Row{Versions: lastValues}
}

// isDiscarded reports whether the branch dropped the table after the change, and DeliveredDrops lacks it. If the drop came with a refresh instead,
// the change is still delivered, and a schema conflict holds it.
func (c *BranchChange) isDiscarded() bool {
	return c.Table.Drop != nil && !slices.Contains(c.DeliveredDrops, 0) && !slices.ContainsFunc(c.After.Versions, func(version Version) bool {
		return c.State.IsUnmerged(version.Dot) && !c.Table.Drop.Seen.Covers(version.Dot)
	})
}

// relate classifies a version on the node. The change expects each version that the branch has had and has no more, and the copies of
// those in the branch's earlier merges.
func (c *BranchChange) relate(version *Version) relation {
	register := c.After.GetRegister(version.Column)
	switch {
	case c.mayRepeatMerge(register):
		return relationEdit
	case c.State.Held.Covers(version.Dot):
		if findWrite(register, version.GetID()) >= 0 {
			return relationKnown
		}
	case c.expectsConversion(version):
	case !c.hasHadOriginal(version):
		return relationEdit
	case slices.ContainsFunc(register, func(held Version) bool { return !c.isUnmerged(&held) && version.isMergedCopyOf(&held) }):
		return relationKnown
	}
	return relationExpected
}

// hasHadOriginal reports whether a merge of the branch wrote version as the copy of one that this copy of the branch has had.
// Such a merge can also have written another author's losing version again.
func (c *BranchChange) hasHadOriginal(version *Version) bool {
	isForeign := c.State.ForeignMerges[version.Dot]
	switch {
	case !isForeign && !c.State.MergeCommits[version.Dot]:
		return false
	case version.Origin.IsZero():
		return !isForeign || c.hasMergedValue(version)
	case c.State.IsPrivate(version.Origin) && !version.isDecided() || !isForeign && c.State.Held.Covers(version.Origin):
		return true
	}
	return slices.ContainsFunc(c.Before.GetRegister(version.Column), func(held Version) bool { return version.isMergedCopyOf(&held) })
}

// isMergedCopyOf reports whether v, which a merge wrote, stands for original. Formats 1 to 3 recorded no origin, and could change the generation.
func (v *Version) isMergedCopyOf(original *Version) bool {
	if v.Origin.IsZero() {
		return v.hasContentOf(original)
	}
	return v.isCopyOf(original) && slices.Equal(v.getResolutionMarks(), original.getResolutionMarks())
}

// getResolutionMarks identifies the resolution that wrote v, or that v repeats on behalf of a branch. It returns nil if there is none.
// Without it, another copy of the branch would take the outcome of that resolution for its own earlier write.
func (v *Version) getResolutionMarks() ReferenceMarks {
	if v.Kind == commit.KindResolution && isContent(*v) && !v.IsAffirmation() {
		return ReferenceMarks{{Subject: restoreSubject, Identity: getCommitMark(v.Dot).Identity}}
	}
	return v.getMarks().SelectSubject(restoreSubject)
}

func (v *Version) isDecided() bool { return len(v.getResolutionMarks()) > 0 }

// expectsConversion reports whether a retype on the node wrote version for the value that the branch has replaced.
func (c *BranchChange) expectsConversion(version *Version) bool {
	if version.Kind != commit.KindSchema {
		return false
	}
	// A group's write repeats its unchanged values without their conversions.
	row := BranchChange{Table: c.Table, Before: c.Before.SelectRow(version.Generation).AsRecord(), After: c.After.SelectRow(version.Generation).AsRecord(), target: c.target}
	column := FindColumn(c.Table, version.Column)
	return column != nil && version.isConversionOfShown(row.Before.GetRegister(column.ID)) &&
		(column.Group == "" || !row.After.asRow().IsShown() || row.assignsConvertedValues(column))
}
