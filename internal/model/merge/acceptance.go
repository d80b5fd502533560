package merge

import (
	"slices"

	"meshdb/internal/model/commit"
)

// An acceptance is an affirmation with marks. It makes a row a child of other parents than the authors of its
// references saw, without competing with a concurrent edit of those references. See ReferenceMarks.

func (v *Version) isAcceptance() bool {
	return !v.Marks.IsEmpty() && v.Column == commit.PresenceColumn && v.Priority == commit.Pending && (v.Origin.IsZero() || v.HasFlag(FlagAffirmation)) && !v.IsDeletion()
}

// listAcceptedParents returns the parents on which the acceptances among versions agree.
func listAcceptedParents(versions []Version) (marks ReferenceMarks) {
	for index := range versions {
		if !versions[index].isAcceptance() {
			continue
		}
		for _, mark := range versions[index].getMarks() {
			if slices.ContainsFunc(versions, func(other Version) bool {
				return other.isAcceptance() && !slices.Contains(other.getMarks(), mark) && len(other.getMarks().SelectSubject(mark.Subject)) > 0
			}) {
				mark.Identity = noIdentity
			}
			marks = marks.addMarks(mark)
		}
	}
	return marks
}

func (r *Row) listAcceptedParents() ReferenceMarks {
	return listAcceptedParents(selectGeneration(r.GetPresence(), r.GetGeneration()))
}

func (d *Draft) listAcceptedParents() ReferenceMarks {
	return listAcceptedParents(selectGeneration(d.row.GetPresence(), d.generation))
}

// AcceptParents makes the row a child of parents, in place of those that it had accepted for the same
// references. It does nothing if the row is not shown.
func (d *Draft) AcceptParents(parents ...commit.Mark) {
	if len(parents) > 0 {
		d.setAcceptedParents(d.listAcceptedParents().OverrideMarks(parents))
	}
}

func (d *Draft) setAcceptedParents(parents ReferenceMarks) {
	if !d.row.IsShown() || slices.Equal(parents, d.listAcceptedParents()) {
		return
	}
	acceptance := d.newAffirmation(parents)
	d.supersede(func(version *Version) bool { return version.isAcceptance() && version.Generation == d.generation })
	if len(parents) > 0 {
		d.rewrite(acceptance, commit.Pending)
	}
}
