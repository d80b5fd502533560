package merge

import (
	"bytes"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// This file holds the rules for a copy of a branch, as from a backup, whose work another copy has merged. That merge delivered net
// changes, so it left no tombstone of a row that the branch had inserted and then deleted or moved.

// isRemovedByForeignMerge applies if the node has no version at the change's key.
func (c *BranchChange) isRemovedByForeignMerge() bool {
	return len(c.State.ForeignMerges) > 0 && c.Before.IsShown() && !c.State.Base.Covers(c.Before.Versions[0].Dot)
}

// mayRepeatMerge reports whether a merge of another copy can have covered an unmerged version of column.
func (c *BranchChange) mayRepeatMerge(column commit.ColumnID) bool {
	return len(c.State.ForeignMerges) > 0 && slices.ContainsFunc(c.After.GetRegister(column), func(version Version) bool {
		return c.State.IsUnmerged(version.Dot) && (version.Clock < c.State.LegacyMergeClock || version.Dot == c.State.PartlyMergedCarrier)
	})
}

// ListSourceIdentities returns the default identities that the shown row had under its last keys.
func (r *Row) ListSourceIdentities() (identities []uint32) {
	for _, arrival := range r.listKeyWrites() {
		for _, mark := range arrival.getMarks().SelectSubject(sourceSubject) {
			identities = append(identities, mark.Identity)
		}
	}
	return identities
}

// AddOmittedTombstone precedes MergeBranch. If both copies of the branch took a row away from the change's key and disagree on where it
// went, it adds a step that writes the other copy's deletion, with which the change then conflicts. findMovedRow returns the key of
// the node's row that has identity among its Row.ListSourceIdentities, or nil.
func (d *Draft) AddOmittedTombstone(change *BranchChange, findMovedRow func(identity uint32) ([]byte, error)) error {
	if len(d.row.Versions) > 0 || change.isDiscarded() {
		return nil
	}
	if carried := change.After.Versions[0]; len(change.Before.Versions) == 0 && carried.Kind == commit.KindMerge &&
		carried.isEffectiveDeletion() && change.After.hasDeleteConflict(change.Table) {
		d.writeOmittedTombstone(carried) // a refresh has written it on the branch
		return nil
	}
	generation := change.Before.GetGeneration()
	ownDestination := getMoveRecord(change.After.Versions[0].Value).getDestination(generation)
	if !change.isRemovedByForeignMerge() || change.After.IsShown() && ownDestination == nil {
		return nil
	}
	destination, err := findMovedRow(GetDefaultIdentity(change.Key, generation))
	if err != nil || bytes.Equal(destination, ownDestination) {
		return err
	}
	presence := change.Before.Versions[0].Value
	move := getMoveRecord(presence)
	if destination != nil {
		move = move.addMove(generation, destination)
	}
	origin := slices.MinFunc(slices.Collect(maps.Keys(change.State.ForeignMerges)), causal.Dot.Compare)
	d.writeOmittedTombstone(Version{Value: joinPresence(move, true, getSpelling(presence)), Annotation: commit.Annotation{Origin: origin, Generation: generation}})
	return nil
}

func (d *Draft) writeOmittedTombstone(deletion Version) {
	d.generation = deletion.Generation
	d.beginStep()
	d.rewrite(deletion, commit.Derived)
}
