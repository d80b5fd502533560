package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file merges a branch's writes of a row's key into a row that the node shows: their spellings, and the rows that they brought.

// hasPresenceConflict reports whether the row has a delete conflict that depends on its own versions.
func (r *Row) hasPresenceConflict(table *schema.Table) bool {
	return r.hasDeleteConflict(table) || len(r.GetPresence()) > 1 && r.HasEqualArrivals()
}

// changesKeyWrites reports whether the branch respelled the key of a row that stays shown, or opened or closed a conflict between
// writes of that key.
func (c *BranchChange) changesKeyWrites() bool {
	if !c.Before.IsShown() || !c.After.IsShown() {
		return false
	}
	lacksAnyOf := func(row, other *Row) bool {
		return slices.ContainsFunc(other.GetPresence(), func(version Version) bool { return other.holdsSpelling(&version) && row.lacksKeyWrite(&version) })
	}
	return !bytes.Equal(getSpelling(c.Before.Versions[0].Value), getSpelling(c.After.Versions[0].Value)) ||
		len(c.Before.GetPresence())+len(c.After.GetPresence()) > 2 && (lacksAnyOf(c.Before, c.After) || lacksAnyOf(c.After, c.Before))
}

// mergeRespelling removes the losing spellings that the branch has replaced, and shows its spelling unless the node has written another.
func (d *Draft) mergeRespelling(change *BranchChange) {
	if !d.row.IsShown() || !change.changesKeyWrites() {
		return
	}
	isExpected := func(version *Version) bool { return change.relate(version) == relationExpected }
	d.supersede(func(version *Version) bool { return d.previous.holdsLosingKeyWrite(version) && isExpected(version) })
	if shown := &change.After.Versions[0]; change.State.IsUnmerged(shown.Dot) {
		d.respellKey(shown.Value, isExpected)
	}
}

// mergeLosingKeyWrites holds in a conflict the branch's writes of the key that the step has not shown.
func (d *Draft) mergeLosingKeyWrites(change *BranchChange) {
	isRespelled := change.changesKeyWrites()
	if !change.After.IsShown() || change.Before.IsShown() && !change.isAnotherRow() && !isRespelled {
		return
	}
	for _, version := range change.After.GetPresence() {
		switch {
		case !change.State.IsUnmerged(version.Dot) || !change.After.holdsSpelling(&version):
		case d.row.IsShown() && d.row.lacksKeyWrite(&version):
			d.addLosingKeyWrite(version)
		case d.row.IsDeleted() && isRespelled:
			d.proposePresence(Version{Value: version.Value, Annotation: commit.Annotation{Origin: version.GetOrigin()}})
		}
	}
}

// mergeDecidedAffirmations removes the base's affirmations of removed rows whose delete conflict the branch has resolved.
func (d *Draft) mergeDecidedAffirmations(change *BranchChange) {
	if removedRowCount := d.row.countRemovedRows(); d.isPresenceKnown() && !d.IsRemovalPending() {
		d.supersede(func(version *Version) bool {
			return version.isAffirmationBefore(removedRowCount) && change.State.Base.Covers(version.Dot) && change.relate(version) == relationExpected
		})
	}
}
