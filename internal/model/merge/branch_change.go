package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// BranchState says how the commits of a branch relate to those of its node.
type BranchState struct {
	// Held is every commit of the branch, and Base is those that it has from its node.
	Held, Base causal.Coverer
	// Merged is Held without the branch's commits since its last merge.
	Merged causal.Coverer
	// MergeCommits holds the node's commits that merged the branch.
	MergeCommits map[causal.Dot]bool
	// ForeignMerges holds those that merged a state which this copy of the branch lacks, as after a restore from a backup.
	ForeignMerges map[causal.Dot]bool
	// LegacyMergeClock is the clock of the last of those that format 1 or 2 made, and whose record does not say which commits of this
	// copy it covers, or zero. Earlier commits can only open conflicts.
	LegacyMergeClock causal.Clock
	// PartlyMergedCarrier is the commit of a refresh if those merges cover some of the work that it holds, or zero. It too can only open conflicts.
	PartlyMergedCarrier causal.Dot
}

// IsUnmerged reports whether dot, a commit of the branch, is newer than its last merge.
func (s *BranchState) IsUnmerged(dot causal.Dot) bool { return !s.Merged.Covers(dot) }

// HasSeen reports whether the branch holds dot, a commit of its node, or the changes that dot merged.
func (s *BranchState) HasSeen(dot causal.Dot) bool { return s.Held.Covers(dot) || s.MergeCommits[dot] }

// BranchChange is a branch's net change to one row since its last merge.
type BranchChange struct {
	State *BranchState
	// Table is the branch's definition, and Before and After are the branch's rows.
	Table         *schema.Table
	Before, After *Row
	Key           []byte
	// IsRefresh is true if the change is applied to the branch's new base instead of the node.
	IsRefresh bool
	// DeliveredDrops lists the dropped columns whose writes the change has like a live one's, and zero for a dropped table.
	DeliveredDrops []commit.ColumnID

	target *Row // the stored row into which the change is merged
	// clearedReferences and keptReferences are from the ChangeLimits of that row.
	clearedReferences map[commit.ColumnID]value.Value
	keptReferences    []Version
	// removed is the row of Before as the branch removed it, or nil if the branch had not edited it. FollowMoves sets it.
	removed *Row
	// supersededReplacement is the result of findSupersededReplacement, which FollowMoves sets too.
	supersededReplacement value.Value
}

// ListAdded returns the unmerged versions of a register, highest first. A private commit stays the origin only of a
// version that would otherwise stop competing with a higher one.
func (c *BranchChange) ListAdded(column commit.ColumnID) []Version {
	register := c.After.GetRegister(column)
	isMerged := func(version Version) bool { return !c.State.IsUnmerged(version.Dot) }
	switch {
	case len(register) == 1 && isMerged(register[0]):
		return nil
	case len(register) == 1 && register[0].Origin.IsZero():
		return register
	}
	added := slices.DeleteFunc(slices.Clone(register), isMerged)
	for index, version := range slices.Backward(added) {
		if c.competesOnlyByOrigin(&version, added[:index]) {
			added[index].Origin = version.GetOrigin()
		} else if !c.State.Base.Covers(version.Origin) {
			added[index].Origin = causal.Dot{}
		}
	}
	return added
}

// competesOnlyByOrigin reports whether version competes with one of others that has a private origin, and would
// agree with it if both had one origin. Two equal computed values do.
func (c *BranchChange) competesOnlyByOrigin(version *Version, others []Version) bool {
	column := FindColumn(c.Table, version.Column)
	return column != nil && slices.ContainsFunc(others, func(other Version) bool {
		return !c.State.Base.Covers(other.GetOrigin()) && version.Generation == other.Generation &&
			HaveSameValue(column, version.Value, other.Value) && version.competesWith(column, &other)
	})
}

// ListChangedColumns returns the live and dropped columns that the change writes.
func (c *BranchChange) ListChangedColumns() []*schema.Column {
	return slices.DeleteFunc(slices.Concat(c.Table.Columns, c.Table.DroppedColumns), func(column *schema.Column) bool {
		return !c.isCellChanged(column)
	})
}

// IsEmpty reports whether the change has no value, deletion or conflict to deliver.
func (c *BranchChange) IsEmpty() bool {
	return c.isDiscarded() || c.Before.IsShown() == c.After.IsShown() && !c.isReplacement() && !c.changesKeyWrites() &&
		!c.HasConflictingPresence() && !c.RepeatsDeletion() && !c.closesDeleteConflict() && !c.discardsDroppedValues() &&
		len(c.ListChangedColumns()) == 0 && !c.changesAcceptedParents()
}

// RepeatsDeletion reports whether a refresh put the branch's deletion beside that of the node.
func (c *BranchChange) RepeatsDeletion() bool {
	return c.Before.IsDeleted() && len(c.After.ListDeletions()) > 1 &&
		slices.ContainsFunc(c.After.ListDeletions(), c.State.IsUnmerged)
}

// closesDeleteConflict reports whether the branch decided a delete conflict for the state that the row had.
func (c *BranchChange) closesDeleteConflict() bool {
	return len(c.Before.Versions) > 0 && c.Before.IsShown() == c.After.IsShown() && !c.isReplacement() &&
		c.Before.hasPresenceConflict(c.Table) && !c.After.hasPresenceConflict(c.Table)
}

// discardsDroppedValues reports whether discardsDroppedValue is true for any column.
func (c *BranchChange) discardsDroppedValues() bool {
	return slices.ContainsFunc(c.Table.DroppedColumns, func(column *schema.Column) bool { return c.discardsDroppedValue(column.ID) })
}

// discardsDroppedValue reports whether the branch closed the schema conflict of a deleted row by removing its values in the dropped column id.
func (c *BranchChange) discardsDroppedValue(id commit.ColumnID) bool {
	column := FindColumn(c.Table, id)
	return column != nil && column.Drop != nil && c.Before.IsDeleted() && c.After.IsDeleted() &&
		len(c.After.GetRegister(id)) == 0 && c.Before.hasColumnDropConflict(column)
}

// isDiscarded reports whether the branch dropped the table after the change, and DeliveredDrops lacks it. If the drop came with a refresh instead,
// the change is still delivered, and a schema conflict holds it.
func (c *BranchChange) isDiscarded() bool {
	return c.Table.Drop != nil && !slices.Contains(c.DeliveredDrops, 0) && !slices.ContainsFunc(c.After.Versions, func(version Version) bool {
		return c.State.IsUnmerged(version.Dot) && !c.Table.Drop.Seen.Covers(version.Dot)
	})
}

// isAnotherRow reports whether the branch passed the key to a new row, and did not revert that.
func (c *BranchChange) isAnotherRow() bool {
	return len(c.Before.Versions) == 0 || c.After.GetGeneration() != c.Before.GetGeneration() &&
		c.After.Versions[0].GetOrigin() != c.Before.Versions[0].GetOrigin()
}

func (c *BranchChange) isReplacement() bool {
	return c.isAnotherRow() && c.Before.IsShown() && c.After.IsShown()
}

// findPendingReplacement returns the presence value that a refresh wrote by Draft.proposeReplacement. It returns nil
// unless a value of that replacement is still in an update conflict.
func (c *BranchChange) findPendingReplacement() value.Value {
	for _, presence := range c.After.GetPresence() {
		isInConflict := func(column *schema.Column) bool {
			register := c.After.GetRegister(column.ID)
			return c.After.isUpdateConflict(column, register) &&
				slices.ContainsFunc(register, func(version Version) bool { return version.Dot == presence.Dot })
		}
		if presence.Priority == commit.Pending && presence.Kind == commit.KindMerge && !presence.IsDeletion() && !presence.IsAffirmation() &&
			c.State.IsUnmerged(presence.Dot) && c.After.IsShown() && slices.ContainsFunc(c.Table.Columns, isInConflict) {
			return presence.Value
		}
	}
	return nil
}

// findSupersededReplacement returns the pending presence value of a row that a refresh put beside a deletion, if a later row with
// the key has superseded it and is gone too, and its values remain. Without a presence they would count as edits of the deleted row.
func (c *BranchChange) findSupersededReplacement(timeline *Timeline) value.Value {
	if !c.After.IsDeleted() || len(c.After.Versions) == len(c.After.GetPresence()) {
		return nil
	}
	for _, presence := range (&Row{Versions: timeline.listVersions()}).GetPresence() {
		if presence.isPendingReplacement() && c.State.IsUnmerged(presence.Dot) && c.After.findVersion(presence.GetReference()) < 0 &&
			slices.ContainsFunc(c.After.Versions, func(version Version) bool { return isColumn(version.Column) && version.Dot == presence.Dot }) {
			return presence.Value
		}
	}
	return nil
}

// getOnlyValue returns what column shows in row, or nil if the cell is in a conflict.
func getOnlyValue(row *Row, column *schema.Column) value.Value {
	register := row.GetRegister(column.ID)
	if row.isUpdateConflict(column, register) {
		return nil
	}
	if len(register) == 0 || column.MergesByMax {
		return GetShownValue(column, register)
	}
	return register[0].Value
}

// hasSameValues is false for an equal reference that the branch wrote for another parent, and for a column of clearedReferences or keptReferences.
func (c *BranchChange) hasSameValues(column *schema.Column) bool {
	if c.clearedReferences[column.ID] != nil || c.findKeptReference(column.ID) >= 0 {
		return false
	}
	if before, after := getOnlyValue(c.Before, column), getOnlyValue(c.After, column); before != nil && after != nil && c.After.IsShown() {
		return HaveSameValue(column, before, after) && slices.Equal(c.Before.getColumnMarks(column.ID), c.After.getColumnMarks(column.ID))
	}
	return slices.EqualFunc(c.Before.GetRegister(column.ID), c.After.GetRegister(column.ID), func(left, right Version) bool {
		return HaveSameValue(column, left.Value, right.Value)
	})
}

// isCellChanged reports whether the change writes column: one of its values, or of its group's, differs. As with a
// table, the branch's own drop of the column discards its writes, unless DeliveredDrops has it.
func (c *BranchChange) isCellChanged(column *schema.Column) bool {
	if !slices.ContainsFunc(c.After.GetRegister(column.ID), func(version Version) bool {
		return c.State.IsUnmerged(version.Dot) && (column.Drop == nil || slices.Contains(c.DeliveredDrops, column.ID) || c.After.isUnseenByDrop(column, &version) ||
			version.Value.IsNull() && !column.Drop.Seen.Covers(version.Dot))
	}) {
		return false
	}
	// A refresh can have put the branch's value beside an equal one of the node, which the node can still revert.
	isRefreshed := slices.ContainsFunc(c.ListAdded(column.ID), func(version Version) bool { return version.Kind == commit.KindMerge })
	opensDropConflict := column.Drop != nil && c.After.hasColumnDropConflict(column) && !c.Before.hasColumnDropConflict(column)
	return isRefreshed || opensDropConflict || c.Before.IsShown() != c.After.IsShown() || c.isAnotherRow() || !c.hasSameValues(column) ||
		column.Group != "" && slices.ContainsFunc(c.Table.Columns, func(member *schema.Column) bool {
			return member.Group == column.Group && !c.hasSameValues(member)
		})
}

func (c *BranchChange) changesCell(id commit.ColumnID) bool {
	column := FindColumn(c.Table, id)
	return column != nil && c.isCellChanged(column)
}

// relate classifies a version on the node. A cell expects the base versions that the branch superseded, and the
// branch's own values from earlier merges. Such a merge can also have rewritten another author's losing version.
func (c *BranchChange) relate(version *Version) relation {
	if before := c.Before.GetRegister(version.Column); !c.State.Held.Covers(version.Dot) && version.isConversionOfShown(before) {
		// A group's write repeats its unchanged values without their conversions.
		if column := FindColumn(c.Table, version.Column); column != nil && (column.Group == "" || !c.After.IsShown() || c.assignsConvertedValues(column)) {
			return relationExpected
		}
	}
	dot := version.Dot
	if c.State.MergeCommits[dot] || version.isDrafted() || c.State.ForeignMerges[dot] && c.hasMergedValue(version) {
		dot = version.Origin
	}
	isOwn := dot.IsZero()
	// A private origin can be a commit from before a refresh, which Held lacks.
	hasOrigin := func(held Version) bool { return held.Origin == dot }
	switch {
	case !isOwn && !c.State.Held.Covers(dot) && !slices.ContainsFunc(c.Before.GetRegister(version.Column), hasOrigin),
		c.mayRepeatMerge(version.Column):
		return relationEdit
	case slices.ContainsFunc(c.After.GetRegister(version.Column), func(held Version) bool {
		// The base can have two versions of one origin, of which the branch has replaced one.
		isOtherBaseVersion := c.State.Base.Covers(held.Dot) && c.State.Base.Covers(version.Dot) && held.GetID() != version.GetID()
		return !isOtherBaseVersion && !c.State.IsUnmerged(held.Dot) && (isOwn || held.GetOrigin() == version.GetOrigin()) && bytes.Equal(held.Value, version.Value)
	}):
		return relationKnown
	}
	return relationExpected
}

// hasMergedValue reports whether the branch wrote the value of version before its last merge, and then still held it.
// It is false for an equal value of another row that has the key on the node.
func (c *BranchChange) hasMergedValue(version *Version) bool {
	if c.target.GetIdentity(c.Key) != c.Before.GetIdentity(c.Key) {
		return false
	}
	return slices.ContainsFunc(c.Before.GetRegister(version.Column), func(held Version) bool {
		return !c.State.Base.Covers(held.Dot) && bytes.Equal(held.Value, version.Value)
	})
}

// HasConflictingPresence reports whether the branch added a presence version that opens a delete conflict. A
// refresh does so when it applies unmerged work on top of the node's edits.
func (c *BranchChange) HasConflictingPresence() bool { return len(c.listConflictingPresence()) > 0 }

func (c *BranchChange) listConflictingPresence() (conflicting []Version) {
	for _, version := range c.ListAdded(commit.PresenceColumn) {
		if version.IsDeletion() != c.After.IsDeleted() || c.After.HasCompetingMoves() {
			conflicting = append(conflicting, version)
		}
	}
	return conflicting
}
