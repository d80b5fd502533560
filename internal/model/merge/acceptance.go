package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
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
		d.setAcceptedParents(d.listAcceptedParents().overrideMarks(parents))
	}
}

func (d *Draft) setAcceptedParents(parents ReferenceMarks) {
	if !d.row.IsShown() || slices.Equal(parents, d.listAcceptedParents()) {
		return
	}
	presence := changePresence(d.row.Versions[0].Value, false, d.generation)
	previous := slices.Clone(d.row.GetPresence())
	d.supersede(func(version *Version) bool { return version.isAcceptance() && version.Generation == d.generation })
	if len(parents) > 0 {
		d.rewrite(Version{Value: presence, Annotation: commit.Annotation{Marks: commit.NewMarks(parents)}}, commit.Pending)
	}
	d.keepCompetingMoves(previous)
}

// changeAcceptedParents applies the difference between before and after to the accepted parents.
func (d *Draft) changeAcceptedParents(before, after ReferenceMarks) {
	d.setAcceptedParents(d.listAcceptedParents().subtractMarks(before.subtractMarks(after)).addMarks(after.subtractMarks(before)...))
}

// revertAcceptance undoes the change that target made to the accepted parents.
func (d *Draft) revertAcceptance(target *Effect) {
	generation := target.Written.GetGeneration()
	written, superseded := listAcceptedParents(target.Written.Versions), listAcceptedParents(selectGeneration(target.Superseded.GetPresence(), generation))
	if len(written)+len(superseded) > 0 && (generation == d.adoptedGeneration || d.isRestoredFrom(generation)) {
		d.changeAcceptedParents(written, superseded)
	}
}

// isRestoredFrom reports whether the row is that of the given generation, which a revert has brought back. It is false
// if the record of that row's removal is collected or unreadable.
func (d *Draft) isRestoredFrom(generation uint32) bool {
	return slices.ContainsFunc(d.getTimeline().listVersions(), func(version Version) bool {
		return !isColumn(version.Column) && version.Generation == generation && version.GetOrigin() == d.row.Versions[0].GetOrigin()
	})
}

// restoreAcceptance gives the row that target removed the parents that it had accepted, or accepted concurrently.
func (d *Draft) restoreAcceptance(target *Effect) {
	concurrent := slices.DeleteFunc(slices.Clone(d.previous.GetPresence()), func(version Version) bool {
		return version.Generation != target.Superseded.GetGeneration()
	})
	d.AcceptParents(target.Superseded.listAcceptedParents().overrideMarks(listAcceptedParents(concurrent))...)
}

// mergeAcceptance delivers the parents that the branch has accepted or withdrawn since its last merge. A write of the presence,
// such as a new spelling of the key, takes over the marks of the acceptances.
func (d *Draft) mergeAcceptance(change *BranchChange) {
	if change.changesAcceptedParents() {
		d.changeAcceptedParents(change.Before.GetPresenceMarks(), change.After.GetPresenceMarks())
	}
	if change.After.HasReferenceMarks() {
		d.AcceptParents(listAcceptedParents(selectGeneration(change.ListAdded(commit.PresenceColumn), change.After.GetGeneration()))...)
	}
}

// contestEqualReferences opens a foreign_key conflict for each reference that the step wrote as a pending version with the shown
// value, if the branch meant another parent. No update conflict holds such a version.
func (d *Draft) contestEqualReferences(change *BranchChange) {
	if !d.row.IsShown() || !d.row.HasReferenceMarks() {
		return
	}
	accepted := d.listAcceptedParents()
	var contested ReferenceMarks
	for _, column := range d.table.Columns {
		added, shown := change.ListAdded(column.ID), d.row.FindShown(d.table, column)
		if len(added) == 0 || added[0].Priority == commit.Pending || shown == nil || shown.isDrafted() ||
			slices.ContainsFunc(d.table.Columns, func(member *schema.Column) bool {
				return isInGroupOf(member, column) && (d.row.isUpdateConflict(member, d.row.GetRegister(member.ID)) ||
					!bytes.Equal(GetShownValue(member, d.row.GetRegister(member.ID)), GetShownValue(member, change.After.GetRegister(member.ID))))
			}) {
			continue
		}
		for _, mark := range ReferenceMarks(nil).addAgreedMarks([]Version{*shown, added[0]}) {
			isAccepted := slices.ContainsFunc(added[0].getMarks().SelectSubject(mark.Subject), func(meant commit.Mark) bool { return slices.Contains(accepted, meant) })
			if mark.Identity == noIdentity && !isAccepted {
				contested = contested.addMarks(mark)
			}
		}
	}
	d.AcceptParents(contested...)
}

func (c *BranchChange) changesAcceptedParents() bool {
	return c.After.IsShown() && !c.isAnotherRow() && !slices.Equal(c.Before.GetPresenceMarks(), c.After.GetPresenceMarks())
}

// ApplyOperation adds a step that applies operation, which was built for the stored row.
func (d *Draft) ApplyOperation(operation *commit.Operation) {
	d.beginStep()
	d.row.Apply(operation, d.stamp)
	d.generation = d.row.GetGeneration()
}
