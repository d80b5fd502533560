package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
)

// Affirm adds a step that changes nothing that the row shows, and conflicts with a concurrent deletion of it.
// It does nothing if the row is not shown.
func (d *Draft) Affirm() {
	if !d.row.IsShown() || slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool { return version.isDrafted() && !version.IsDeletion() }) {
		return
	}
	d.beginStep()
	presence := d.row.GetPresence()[0].Value
	d.supersede(func(version *Version) bool {
		return version.isKeptByResolution() && !version.isAcceptance() && version.Generation == d.generation && bytes.Equal(version.Value, presence)
	})
	d.writePresence(presence, false, commit.Pending)
}

// IsAffirmation reports whether a resolution wrote v by Draft.Affirm, a merge by Draft.mergeAffirmation, or any commit by
// Draft.AcceptParents.
func (v *Version) IsAffirmation() bool {
	return v.isKeptByResolution() || v.isMergedAffirmation() || v.isAcceptance()
}

func (v *Version) isKeptByResolution() bool {
	return v.Column == commit.PresenceColumn && v.Priority == commit.Pending && v.Kind == commit.KindResolution && !v.IsDeletion()
}

func (v *Version) isMergedAffirmation() bool {
	return v.IsComputed && v.Column == commit.PresenceColumn && v.Priority == commit.Pending && !v.IsDeletion()
}

// mergeAffirmation records that the branch needs a row for which the merge has nothing else to write: a resolution kept it,
// or the branch inserted it, the node has it too, and it has no column outside its key.
func (d *Draft) mergeAffirmation(change *BranchChange) {
	if !change.After.IsShown() {
		return
	}
	added := change.ListAdded(commit.PresenceColumn)
	index := slices.IndexFunc(added, func(version Version) bool { return version.isKeptByResolution() || version.isMergedAffirmation() })
	isWrittenCell := func(version Version) bool { return version.isDrafted() && d.table.GetPosition(version.Column) >= 0 }
	switch {
	case !change.Before.IsShown() && d.row.IsShown() && !slices.ContainsFunc(d.row.Versions, isWrittenCell):
		d.writeMergedAffirmation(d.row.Versions[0])
	case index >= 0 && change.Before.IsShown() && !change.isAnotherRow():
		d.writeMergedAffirmation(added[index])
	}
}

// writeMergedAffirmation affirms the row of presence, unless the step has written that it is live.
func (d *Draft) writeMergedAffirmation(presence Version) {
	generation := presence.Generation
	if generation == d.adoptedGeneration || generation > d.generation {
		generation = d.generation
	}
	if slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool {
		return version.isDrafted() && !version.IsDeletion() && version.Generation == generation
	}) {
		return
	}
	if d.row.IsShown() && generation == d.generation {
		presence.Value = d.row.Versions[0].Value
	}
	d.rewrite(Version{Stamp: d.stamp, Value: presence.Value, Annotation: commit.Annotation{Generation: generation, IsComputed: true}}, commit.Pending)
}

// revertMergedAffirmations withdraws the affirmations that target delivered, and writes again those that it withdrew.
func (d *Draft) revertMergedAffirmations(target *Effect) {
	if slices.ContainsFunc(target.Written.GetPresence(), func(version Version) bool { return version.isMergedAffirmation() }) {
		d.supersede(func(version *Version) bool {
			return version.isMergedAffirmation() && (version.Dot == target.Dot || version.Kind == commit.KindRevert && version.Clock > target.Clock)
		})
	}
	for _, version := range target.Superseded.GetPresence() {
		if version.isMergedAffirmation() && d.row.IsShown() {
			d.writeMergedAffirmation(version)
		}
	}
}

// isAffirmationBefore reports whether v affirms a row that held the key before the given generation. A revert can have
// written it again.
func (v *Version) isAffirmationBefore(generation uint32) bool {
	return v.Generation < generation && !isColumn(v.Column) && v.Priority == commit.Pending && !v.IsDeletion() &&
		(v.Kind == commit.KindResolution || v.Kind == commit.KindRevert && !v.Origin.IsZero() || v.isMergedAffirmation())
}

// HasDisplacedAffirmation reports whether the key has passed from a row that a resolution kept to another row.
func (r *Row) HasDisplacedAffirmation() bool {
	generation := r.GetGeneration()
	return generation > 0 && slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.isAffirmationBefore(generation) })
}

// countRemovedRows returns the lowest generation whose row is neither deleted nor replaced. An affirmation of an
// earlier one is in a delete conflict.
func (r *Row) countRemovedRows() uint32 {
	if r.IsDeleted() {
		return r.GetGeneration() + 1
	}
	return r.GetGeneration()
}

// supersedePresence supersedes the presence versions, except the affirmations of rows before the given generation,
// whose conflict the step does not decide.
func (d *Draft) supersedePresence(generation uint32) {
	d.supersede(func(version *Version) bool {
		return !isColumn(version.Column) && !version.isAffirmationBefore(generation)
	})
}

// supersedePresenceToRestore is supersedePresence for a step that restores the row of the given generation. It
// leaves the affirmations of all other rows.
func (d *Draft) supersedePresenceToRestore(generation uint32) {
	d.supersede(func(version *Version) bool { return !isColumn(version.Column) && version.Generation == generation })
	d.supersedePresence(d.generation + 1)
}
