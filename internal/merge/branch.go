package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// BranchState says how the commits of a branch relate to those of its node.
type BranchState struct {
	// Held is every commit of the branch, its base included.
	Held causal.Coverage
	// Merged is Held without the branch's commits since its last merge.
	Merged causal.Coverage
	// MergeCommits holds the node's commits that merged the branch.
	MergeCommits map[causal.Dot]bool
}

// IsUnmerged reports whether dot, a commit of the branch, is newer than its last merge.
func (s *BranchState) IsUnmerged(dot causal.Dot) bool { return !s.Merged.Covers(dot) }

// BranchChange is a branch's net change to one row since its last merge.
type BranchChange struct {
	State *BranchState
	// Table is the branch's definition, and Before and After are the branch's rows.
	Table         *schema.Table
	Before, After *Row
}

// getAdded returns the unmerged versions of a register, highest first.
func (c *BranchChange) getAdded(column commit.ColumnID) []Version {
	register := c.After.GetRegister(column)
	isMerged := func(version Version) bool { return !c.State.IsUnmerged(version.Dot) }
	switch {
	case !slices.ContainsFunc(register, isMerged):
		return register
	case len(register) == 1:
		return nil
	}
	return slices.DeleteFunc(slices.Clone(register), isMerged)
}

func (c *BranchChange) hasSameValues(column *schema.Column) bool {
	before, after := c.Before.GetRegister(column.ID), c.After.GetRegister(column.ID)
	if len(before) == 0 && len(after) == 1 {
		return HaveSameValue(column, column.Fill, after[0].Value)
	}
	return slices.EqualFunc(before, after, func(left, right Version) bool { return HaveSameValue(column, left.Value, right.Value) })
}

// isCellChanged reports whether the change writes column: one of its values, or of its group's, differs.
func (c *BranchChange) isCellChanged(column *schema.Column) bool {
	if len(c.getAdded(column.ID)) == 0 {
		return false
	}
	return c.Before.IsShown() != c.After.IsShown() || !c.hasSameValues(column) ||
		column.Group != "" && slices.ContainsFunc(c.Table.Columns, func(member *schema.Column) bool {
			return member.Group == column.Group && !c.hasSameValues(member)
		})
}

func (c *BranchChange) changesCell(id commit.ColumnID) bool {
	position := c.Table.GetPosition(id)
	return position >= 0 && c.isCellChanged(c.Table.Columns[position])
}

// relate classifies a version on the node. A cell expects the base versions that the branch superseded,
// and whatever an earlier merge of the branch wrote.
func (c *BranchChange) relate(version *Version) relation {
	switch {
	case c.State.MergeCommits[version.Dot]:
		return relationExpected
	case !c.State.Held.Covers(version.Dot):
		return relationEdit
	case c.After.findVersion(version.GetReference()) >= 0:
		return relationKnown
	}
	return relationExpected
}

// hasConflictingPresence reports whether the branch added a presence version that opens a delete conflict. A
// refresh does so when it applies unmerged work on top of the node's edits.
func (c *BranchChange) hasConflictingPresence() bool {
	return slices.ContainsFunc(c.getAdded(commit.PresenceColumn), func(version Version) bool {
		return version.IsDeletion() != c.After.IsDeleted()
	})
}

// MergeBranch adds a step that applies a branch's change.
func (d *Draft) MergeBranch(change *BranchChange) {
	if len(d.row.Versions) == 0 {
		if !change.After.IsShown() {
			return
		}
		// The node lacks the whole row, even if an earlier merge skipped it because its table was dropped.
		change = &BranchChange{State: new(BranchState), Table: change.Table, Before: new(Row), After: change.After}
	}
	d.beginChange(change.relate)
	d.adoptGeneration(change.After.GetGeneration())
	wasShown, isShown := change.Before.IsShown(), change.After.IsShown()
	presence := change.After.GetPresence()[0].Value
	if wasShown && !isShown && d.row.IsShown() {
		d.deleteUnlessEdited()
		d.writeBranchCells(change, true)
		return
	}
	isCreated := !wasShown && isShown && !d.row.IsShown() && !d.isDeletedSince()
	if isCreated && len(d.row.Versions) > 0 && change.After.GetGeneration() != change.Before.GetGeneration() {
		d.beginGeneration(change.After.GetGeneration())
	}
	isDeletedSince := d.row.IsDeleted() && !isCreated
	d.supersedeExpected(func(id commit.ColumnID) bool { return change.changesCell(id) || isCreated && !isColumn(id) })
	d.writeBranchCells(change, isDeletedSince)
	switch {
	case isCreated:
		d.writePresence(presence, false, commit.Derived)
	case isDeletedSince && (!wasShown && isShown || !isShown && change.hasConflictingPresence()):
		d.writePresence(presence, false, commit.Pending)
	case wasShown && isShown && d.row.IsShown() && !haveSameSpelling(change.Before, change.After):
		d.respellKey(presence, func(version *Version) bool { return change.relate(version) == relationExpected })
	}
	if isShown && d.row.IsShown() && change.hasConflictingPresence() {
		d.writePresence(presence, true, commit.Pending)
	}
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

func (d *Draft) writeBranchCells(change *BranchChange, isDeletedSince bool) {
	for _, branchColumn := range change.Table.Columns {
		// A column that the node dropped is written too: a schema conflict then keeps the value.
		if column := FindColumn(d.table, branchColumn.ID); column != nil && change.isCellChanged(branchColumn) {
			d.replaceCell(column, change.getAdded(column.ID), isDeletedSince)
		}
	}
}

func haveSameSpelling(left, right *Row) bool {
	_, leftSpelling := splitPresence(left.GetPresence()[0].Value)
	_, rightSpelling := splitPresence(right.GetPresence()[0].Value)
	return bytes.Equal(leftSpelling, rightSpelling)
}
