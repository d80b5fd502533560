package merge

import (
	"slices"

	"meshdb/internal/commit"
)

// An acceptance is an affirmation with marks. It makes a row a child of other parents than the authors of its
// references saw, without competing with a concurrent edit of those references. See ReferenceMarks.

func (v *Version) isAcceptance() bool {
	return !v.Marks.IsEmpty() && v.Column == commit.PresenceColumn && v.Priority == commit.Pending && v.Origin.IsZero() && !v.IsDeletion()
}

func listAcceptedParents(versions []Version) (marks ReferenceMarks) {
	for index := range versions {
		if version := &versions[index]; version.isAcceptance() {
			marks = marks.addMarks(version.getMarks()...)
		}
	}
	return marks
}

func (d *Draft) listAcceptedParents() ReferenceMarks {
	return listAcceptedParents(selectGeneration(d.row.GetPresence(), d.generation))
}

// AcceptParents makes the row a child of parents, in place of those that it had accepted for the same
// references. It does nothing if the row is not shown.
func (d *Draft) AcceptParents(parents ...commit.Mark) {
	if len(parents) > 0 {
		d.setAcceptedParents(d.listAcceptedParents().overrideMarks(parents))
	}
}

func (d *Draft) setAcceptedParents(parents ReferenceMarks) {
	if !d.row.IsShown() || slices.Equal(parents, d.listAcceptedParents()) {
		return
	}
	presence := changePresence(d.row.Versions[0].Value, false, d.generation)
	previous := slices.Clone(d.row.GetPresence())
	d.supersede(func(version *Version) bool {
		return version.isAcceptance() && !version.isAffirmationBefore(d.generation)
	})
	if len(parents) > 0 {
		d.rewrite(Version{Value: presence, Annotation: commit.Annotation{Marks: commit.NewMarks(parents)}}, commit.Pending)
	}
	d.keepCompetingMoves(previous)
}

// revertAcceptance undoes the change that target made to the accepted parents.
func (d *Draft) revertAcceptance(target *Effect) {
	written, superseded := listAcceptedParents(target.Written.Versions), listAcceptedParents(target.Superseded.Versions)
	if len(written)+len(superseded) > 0 && target.Written.GetGeneration() == d.adoptedGeneration {
		d.setAcceptedParents(d.listAcceptedParents().subtractMarks(written.subtractMarks(superseded)).addMarks(superseded.subtractMarks(written)...))
	}
}

// listAcceptedParents returns the parents that the branch has accepted for the row since its last merge.
func (c *BranchChange) listAcceptedParents() ReferenceMarks {
	if !c.After.HasReferenceMarks() {
		return nil
	}
	return listAcceptedParents(selectGeneration(c.ListAdded(commit.PresenceColumn), c.After.GetGeneration()))
}

// ApplyOperation adds a step that applies operation, which was built for the stored row.
func (d *Draft) ApplyOperation(operation *commit.Operation) {
	d.beginStep()
	d.row.Apply(operation, d.stamp)
	d.generation = d.row.GetGeneration()
}
