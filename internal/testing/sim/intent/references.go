package intent

import (
	"fmt"
	"slices"
)

// Reference is a shown child, by its tag cell, with its parent's key and the tag of the only row that has that key, or zero.
type Reference struct {
	Child                Cell
	ParentKey, ParentTag int
}

// referenceFact says that the author of a reference meant the row with ParentTag.
type referenceFact struct {
	Reference
	author *Request
	// isWritten is false if the request only gave the child's reference to another parent.
	isWritten  bool
	replacedBy []*Request
	// acceptances lists the requests that saw the reference in a conflict, each with the parent that it left the child.
	acceptances []referenceFact
}

// recordReferences ends the references that a request changed in its author's view, and records those that it wrote.
// Only a transaction chooses a parent by giving a referenced key to another row.
func (s Step) recordReferences(isWrite bool) {
	for _, before := range s.Before.References {
		if !slices.ContainsFunc(s.After.References, func(after Reference) bool {
			return after == before || !isWrite && after.Child == before.Child && after.ParentKey == before.ParentKey
		}) {
			s.replaceReferences(before.Child.Tag)
		}
	}
	for _, after := range s.After.References {
		if isWrite && after.ParentTag != 0 && !slices.Contains(s.Before.References, after) {
			s.references = append(s.references, &referenceFact{Reference: after, author: s.Request, isWritten: s.isWritten(after)})
		}
	}
}

// isWritten reports whether the child of after had no reference with that key before the request.
func (s Step) isWritten(after Reference) bool {
	return !slices.ContainsFunc(s.Before.References, func(before Reference) bool { return before.Child == after.Child && before.ParentKey == after.ParentKey })
}

// addWrittenReferences records the references that the request changed.
func (s Step) addWrittenReferences() {
	for _, after := range s.After.References {
		if s.isWritten(after) {
			s.writtenReferences = append(s.writtenReferences, after)
		}
	}
}

func (s Step) replaceReferences(childTag int) {
	for _, known := range s.references {
		if known.author != s.Request && s.Knows(known.author) && s.getRow(known.Child.Tag) == s.getRow(childTag) {
			known.replacedBy = append(known.replacedBy, s.Request)
		}
	}
}

// discardHiddenReferences ends the references that the resolved conflicts held for rows that stay deleted.
func (s Step) discardHiddenReferences(resolved []Conflict) {
	for _, known := range s.references {
		if (&Observation{Conflicts: resolved}).hasConflict(known.Child) && s.Knows(known.author) && len(s.After.listKeys(known.Child.Tag)) == 0 {
			known.replacedBy = append(known.replacedBy, s.Request)
		}
	}
}

// recordDuplicateDeletion ends the references to a UNIQUE value that two rows shared until the request deleted one. The
// children that it saw belong to the other.
func (s Step) recordDuplicateDeletion() {
	for _, after := range s.After.References {
		if after.ParentTag != 0 && slices.Equal(s.Before.listKeys(after.ParentTag), s.After.listKeys(after.ParentTag)) &&
			slices.Contains(s.Before.References, Reference{after.Child, after.ParentKey, 0}) {
			s.replaceReferences(after.Child.Tag)
		}
	}
}

// recordAcceptances notes the parent that a write or resolution gave each child whose foreign_key conflict it closed, by
// changing the child's parent or by resolving a conflict of the child.
func (s Step) recordAcceptances(resolved []Conflict) {
	for _, after := range s.After.References {
		if slices.Contains(s.Before.References, after) && !(&Observation{Conflicts: resolved}).hasConflict(after.Child) {
			continue
		}
		for _, known := range s.references {
			if known.Child == after.Child && s.Knows(known.author) && s.Before.isOrphan(after.Child) && !s.After.isOrphan(after.Child) {
				known.acceptances = append(known.acceptances, referenceFact{Reference: after, author: s.Request})
			}
		}
	}
}

// isAccepted reports whether a request saw the reference meant, and chose actual. Two nodes that make the same key
// update write the same reference, and seeing either is seeing both.
func (o *Oracle) isAccepted(meant, actual Reference, knows Knowledge) bool {
	return slices.ContainsFunc(o.references, func(equal *referenceFact) bool {
		return equal.Reference == meant &&
			slices.ContainsFunc(equal.acceptances, func(accepted referenceFact) bool { return accepted.Reference == actual && knows(accepted.author) })
	})
}

func (o *Observation) isOrphan(row Cell) bool {
	return slices.ContainsFunc(o.Conflicts, func(open Conflict) bool {
		return open.Kind == "foreign_key" && open.Table == row.Table && open.Key == row.Key
	})
}

func (o *Observation) hasConflict(row Cell) bool {
	return slices.ContainsFunc(o.Conflicts, func(open Conflict) bool { return open.Table == row.Table && open.Key == row.Key })
}

// checkReferences describes each child that is shown with the key which its author wrote, but under another parent.
func (o *Oracle) checkReferences(shown *Observation, knows Knowledge) (losses []string) {
	for _, actual := range shown.References {
		if actual.ParentKey != 0 && !slices.ContainsFunc(o.writtenReferences, func(written Reference) bool {
			return written.ParentKey == actual.ParentKey && (o.getRow(written.Child.Tag) == o.getRow(actual.Child.Tag) || written.Child.Table == actual.Child.Table && written.Child.Key == actual.Child.Key)
		}) {
			losses = append(losses, fmt.Sprintf("row %d has the reference %d, which nobody wrote", actual.Child.Tag, actual.ParentKey))
		}
	}
	for _, meant := range o.references {
		if !knows(meant.author) || slices.ContainsFunc(meant.replacedBy, knows) {
			continue
		}
		for _, actual := range shown.References {
			if meant.isWritten && actual.Child == meant.Child && actual.ParentKey != meant.ParentKey && !shown.hasConflict(actual.Child) && len(shown.listKeys(meant.Child.Tag)) == 1 && actual.ParentTag != meant.ParentTag {
				losses = append(losses, fmt.Sprintf("the reference %d of row %d is neither in effect nor in a conflict", meant.ParentKey, meant.Child.Tag))
			}
			if actual.Child == meant.Child && actual.ParentKey == meant.ParentKey && actual.ParentTag != 0 &&
				o.getRow(actual.ParentTag) != o.getRow(meant.ParentTag) && !shown.hasConflict(actual.Child) && !o.isAccepted(meant.Reference, actual, knows) {
				losses = append(losses, fmt.Sprintf("row %d was written for row %d, and refers to row %d", meant.Child.Tag, meant.ParentTag, actual.ParentTag))
			}
		}
	}
	return losses
}
