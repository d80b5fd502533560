package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/commit"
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
		return version.IsAffirmation() && !version.isAcceptance() && version.Generation == d.generation && bytes.Equal(version.Value, presence)
	})
	d.writePresence(presence, false, commit.Pending)
}

// IsAffirmation reports whether a resolution wrote v by Draft.Affirm, or any commit by Draft.AcceptParents.
func (v *Version) IsAffirmation() bool {
	return v.Column == commit.PresenceColumn && v.Priority == commit.Pending && v.Kind == commit.KindResolution && !v.IsDeletion() || v.isAcceptance()
}

// isAffirmationBefore reports whether v affirms a row that held the key before the given generation. A revert can have
// written it again.
func (v *Version) isAffirmationBefore(generation uint32) bool {
	return v.Generation < generation && !isColumn(v.Column) && v.Priority == commit.Pending && !v.IsDeletion() &&
		(v.Kind == commit.KindResolution || v.Kind == commit.KindRevert && !v.Origin.IsZero())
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
