package merge

import (
	"slices"

	"meshdb/internal/model/commit"
)

// Affirm adds a step that changes nothing that the row shows, and conflicts with a concurrent deletion of it.
// It does nothing if the row is not live.
func (d *Draft) Affirm() {
	if !d.row.IsShown() || slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool { return version.isDrafted() && !version.IsDeletion() }) {
		return
	}
	d.beginStep()
	affirmation := d.newAffirmation(nil)
	d.supersede(func(version *Version) bool {
		return version.isKeptByResolution() && !version.isAcceptance() && version.Generation == d.generation
	})
	d.rewrite(affirmation, commit.Pending)
}

// newAffirmation returns an unstamped affirmation of the selected row.
func (d *Draft) newAffirmation(marks ReferenceMarks) Version {
	shown := decodePresence(d.row.Versions[0].Value)
	affirmation := presenceValue{move: shown.move, flags: FlagAffirmation, spelling: shown.spelling}
	return Version{Value: affirmation.encode(), Annotation: commit.Annotation{Marks: commit.NewMarks(marks)}}
}

// IsAffirmation reports whether a resolution wrote v by Draft.Affirm, a merge by Draft.mergeAffirmation, or any commit by
// Draft.AcceptParents.
func (v *Version) IsAffirmation() bool {
	return v.HasFlag(FlagAffirmation) || v.isKeptByResolution() || v.isMergedAffirmation() || v.isAcceptance()
}

func (v *Version) isKeptByResolution() bool {
	return v.Column == commit.PresenceColumn && v.Priority == commit.Pending && v.Kind == commit.KindResolution && v.Origin.IsZero() && !v.IsDeletion()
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
