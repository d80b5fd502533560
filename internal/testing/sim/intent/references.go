package intent

import (
	"slices"
)

// Reference is one foreign key of a shown child, by its tag cell, with its parent's key and the tag of the only row that has that key,
// or zero. A child has at most one foreign key to ParentTable.
type Reference struct {
	Child                Cell
	ParentTable          string
	ParentKey, ParentTag int
}

// isSameForeignKey reports whether two references are the same foreign key of one row.
func (o *Oracle) isSameForeignKey(first, second Reference) bool {
	return first.ParentTable == second.ParentTable && o.isSameRow(first.Child, second.Child)
}

// hasParentKey reports whether shown has the child of reference with its ParentKey.
func (o *Oracle) hasParentKey(shown *Observation, reference Reference) bool {
	return slices.ContainsFunc(shown.References, func(other Reference) bool {
		return other.ParentKey == reference.ParentKey && o.isSameForeignKey(other, reference)
	})
}

// hasParent is hasParentKey, and also compares ParentTag.
func (o *Oracle) hasParent(shown *Observation, reference Reference) bool {
	return slices.ContainsFunc(shown.References, func(other Reference) bool { return o.isSameReference(other, reference) })
}

func (o *Oracle) isSameReference(first, second Reference) bool {
	return first.ParentKey == second.ParentKey && first.ParentTag == second.ParentTag && o.isSameForeignKey(first, second)
}

// referenceFact says that the author of a reference meant the row with ParentTag.
type referenceFact struct {
	Reference
	author *Request
	// isWritten is false if the request only gave the child's reference to another parent.
	isWritten  bool
	replacedBy []*Request
	// chosenBy lists the requests that gave the child this parent, if author only changed the parent's key.
	chosenBy []*Request
	// acceptances lists the requests that saw the reference in a conflict, each with the parent that it left the child.
	acceptances []referenceFact
}

// recordReferences ends the references that a request changed in its author's view, and records those that it wrote.
// Only a transaction chooses a parent by giving a referenced key to another row, and not for a child that it leaves in its conflict.
func (s Step) recordReferences(isWrite bool) {
	choosesParent := func(reference Reference) bool {
		return isWrite && !slices.ContainsFunc(s.Before.References, func(before Reference) bool {
			return before.Child == reference.Child && before.ParentTable == reference.ParentTable && slices.Contains(s.After.Cells, before.Child) &&
				s.hasParentKey(s.After, before) && s.Before.hasOpenReference(before) && s.After.hasOpenReference(before)
		})
	}
	for _, before := range s.Before.References {
		if !s.hasParentKey(s.After, before) || !s.hasParent(s.After, before) && choosesParent(before) {
			s.replaceReferences(before)
		}
	}
	for _, after := range s.After.References {
		if after.ParentTag != 0 && !s.hasParent(s.Before, after) && choosesParent(after) {
			s.references = append(s.references, &referenceFact{
				Reference: after, author: s.Request, isWritten: !s.hasParentKey(s.Before, after), chosenBy: s.listParentChoices(after),
			})
		}
	}
}

// listParentChoices returns the authors of the references that the request replaced by written, and that had the same parent.
func (s Step) listParentChoices(written Reference) (authors []*Request) {
	for _, known := range s.references {
		if known.ParentTag == written.ParentTag && s.isSameForeignKey(known.Reference, written) && slices.Equal(s.filterKnown(known.replacedBy), []*Request{s.Request}) {
			authors = append(append(authors, known.author), known.chosenBy...)
		}
	}
	return authors
}

// filterKnown returns those of requests that the node holds.
func (s Step) filterKnown(requests []*Request) []*Request {
	return slices.DeleteFunc(slices.Clone(requests), func(request *Request) bool { return !s.Knows(request) })
}

// revertReferences ends the references that target wrote. A cascade that only followed such a reference's parent to another key ends
// too, if the child has got back the reference that it had before target.
func (s Step) revertReferences(target *Request) {
	for _, known := range s.references {
		if known.author == target || slices.Contains(known.chosenBy, target) && s.Knows(known.author) &&
			slices.ContainsFunc(target.step.Before.References, func(prior Reference) bool {
				return s.isSameForeignKey(prior, known.Reference) && s.hasParentKey(s.After, prior)
			}) {
			known.replacedBy = append(known.replacedBy, s.Request)
			s.replaceFacts(func(move *fact) bool {
				return move.author == known.author && move.getLossKind() == LostKeyUpdate && move.Tag == known.Child.Tag
			})
			s.recordRevertedParent(known)
		}
	}
}

// recordRevertedParent notes that the revert, which undid known, has returned its deleted child under another parent.
func (s Step) recordRevertedParent(known *referenceFact) {
	if len(s.Before.listKeys(known.Child.Tag)) == 0 && slices.ContainsFunc(s.After.References, func(after Reference) bool {
		return s.isSameForeignKey(after, known.Reference) && after.ParentKey != known.ParentKey
	}) {
		s.decisions = append(s.decisions, rowDecision{known.Child.Tag, s.Request})
	}
}

// addWrittenReferences records the references that the request changed, or whose child it gave another key.
func (s Step) addWrittenReferences() {
	for _, after := range s.After.References {
		if !slices.ContainsFunc(s.Before.References, func(before Reference) bool {
			return before.Child == after.Child && before.ParentTable == after.ParentTable && before.ParentKey == after.ParentKey
		}) {
			s.writtenReferences = append(s.writtenReferences, after)
		}
	}
}

func (s Step) replaceReferences(replaced Reference) {
	for _, known := range s.references {
		if known.author != s.Request && s.Knows(known.author) && known.ParentTable == replaced.ParentTable && s.getRow(known.Child.Tag) == s.getRow(replaced.Child.Tag) {
			known.replacedBy = append(known.replacedBy, s.Request)
		}
	}
}

// discardHiddenReferences ends the references that the resolved conflicts held, and that stay hidden.
func (s Step) discardHiddenReferences(resolved []Conflict) {
	for _, known := range s.references {
		if s.hasRowConflict(resolved, known.Child) && s.Knows(known.author) && !slices.Contains(s.After.Cells, known.Child) &&
			!s.hasParent(s.After, known.Reference) {
			known.replacedBy = append(known.replacedBy, s.Request)
		}
	}
}

// recordDuplicateDeletion ends the references to a UNIQUE value that two rows shared until the request deleted one. The
// children that it saw belong to the other.
func (s Step) recordDuplicateDeletion() {
	for _, after := range s.After.References {
		if after.ParentTag != 0 && slices.Equal(s.Before.listKeys(after.ParentTag), s.After.listKeys(after.ParentTag)) &&
			slices.Contains(s.Before.References, Reference{after.Child, after.ParentTable, after.ParentKey, 0}) {
			s.replaceReferences(after)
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
			if s.isSameForeignKey(known.Reference, after) && s.Knows(known.author) && s.Before.isOrphan(after.Child) && !s.After.isOrphan(after.Child) {
				known.acceptances = append(known.acceptances, referenceFact{Reference: after, author: s.Request})
			}
		}
	}
}

// isAccepted reports whether a request saw the reference meant, and chose actual. Two nodes that make the same key
// update write the same reference, and seeing either is seeing both.
func (o *Oracle) isAccepted(meant, actual Reference, knows Knowledge) bool {
	return slices.ContainsFunc(o.references, func(equal *referenceFact) bool {
		return equal.ParentKey == meant.ParentKey && equal.ParentTag == meant.ParentTag && o.isSameForeignKey(equal.Reference, meant) &&
			slices.ContainsFunc(equal.acceptances, func(accepted referenceFact) bool {
				return o.isSameReference(accepted.Reference, actual) && knows(accepted.author)
			})
	})
}

// hasOpenReference reports whether a foreign_key conflict holds reference.
func (o *Observation) hasOpenReference(reference Reference) bool {
	return slices.ContainsFunc(o.Conflicts, func(open Conflict) bool {
		return open.getKey() == reference.Child.getKey() && open.ParentTable == reference.ParentTable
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

// wasWritten reports whether a request gave the child of actual that key or that parent.
func (o *Oracle) wasWritten(actual Reference) bool {
	return slices.ContainsFunc(o.writtenReferences, func(written Reference) bool {
		return written.ParentTable == actual.ParentTable &&
			(written.ParentKey == actual.ParentKey || actual.ParentTag != 0 && o.getRow(written.ParentTag) == o.getRow(actual.ParentTag)) &&
			(o.getRow(written.Child.Tag) == o.getRow(actual.Child.Tag) || written.Child.getKey() == actual.Child.getKey())
	})
}

// checkReferences returns each child that is shown under another parent than its author meant.
func (o *Oracle) checkReferences(shown *Observation, knows Knowledge) (losses []Loss) {
	for _, actual := range shown.References {
		if actual.ParentKey != 0 && !o.wasWritten(actual) {
			losses = append(losses, newLoss(WrongParent, "row %d has the reference %d, which nobody wrote", actual.Child.Tag, actual.ParentKey))
		}
	}
	for _, meant := range o.references {
		if !knows(meant.author) || slices.ContainsFunc(meant.replacedBy, knows) {
			continue
		}
		for _, actual := range shown.References {
			switch {
			case !o.isSameForeignKey(actual, meant.Reference) || shown.hasConflict(actual.Child) || o.getRow(actual.ParentTag) == o.getRow(meant.ParentTag):
			case actual.Child != meant.Child && o.hasRowConflict(shown.Conflicts, meant.Child):
			case actual.ParentKey != meant.ParentKey:
				if meant.isWritten && len(shown.listKeys(meant.Child.Tag)) == 1 {
					losses = append(losses, newLoss(LostReference, "the reference %d of row %d is neither in effect nor in a conflict", meant.ParentKey, meant.Child.Tag))
				}
			case actual.ParentTag != 0 && !o.isAccepted(meant.Reference, actual, knows):
				losses = append(losses, newLoss(WrongParent, "row %d was written for row %d, and refers to row %d", meant.Child.Tag, meant.ParentTag, actual.ParentTag))
			}
		}
	}
	return losses
}
