package intent

import "slices"

// cascadeFact says that a transaction deleted or detached a child only together with its parent. The child must be back
// whenever the parent is, and under no other.
type cascadeFact struct {
	Reference
	author *Request
	// parentKeys are the primary keys under which the author saw the parent.
	parentKeys []int
	// isUntraced is true once isShownDespiteDeletion was.
	isUntraced bool
}

// rowDecision relates a request to the row with tag.
type rowDecision struct {
	tag    int
	author *Request
}

// recordCascades records what the request did to each child. Only a transaction cascades. A resolution that reattaches a
// child decides nothing about it.
func (s Step) recordCascades() {
	for _, before := range s.Before.References {
		if !s.After.Columns[before.Child.Column] || s.hasParentKey(s.After, before) && slices.Contains(s.After.Cells, before.Child) {
			continue
		}
		isAttached := slices.ContainsFunc(s.After.References, func(after Reference) bool { return after.ParentKey != 0 && s.isSameForeignKey(after, before) })
		if s.Request.isWrite && !isAttached && before.ParentTag != 0 && len(s.After.listKeys(before.ParentTag)) == 0 && !s.Before.isOrphan(before.Child) {
			s.cascades = append(s.cascades, cascadeFact{Reference: before, author: s.Request, parentKeys: s.Before.listKeys(before.ParentTag)})
		} else if s.Request.isWrite || s.Request.isRevert || before.ParentKey != 0 || len(s.After.listKeys(before.Child.Tag)) == 0 {
			s.decisions = append(s.decisions, rowDecision{before.Child.Tag, s.Request})
		}
	}
}

// recordDecisions records the rows whose conflicts a resolution decided, and the children that it reattached.
// Choosing a tag gives it to the key's present row.
func (s Step) recordDecisions(resolved []Conflict) {
	for _, after := range s.After.References {
		if after.ParentKey != 0 && slices.Contains(s.Before.References, Reference{Child: after.Child, ParentTable: after.ParentTable}) {
			s.reattachments = append(s.reattachments, referenceFact{Reference: after, author: s.Request})
		}
	}
	for _, open := range resolved {
		for tag, keys := range s.keys {
			if slices.Contains(keys, open.Key) && s.tables[tag] == open.Table {
				s.decisions = append(s.decisions, rowDecision{tag, s.Request})
			}
		}
		for _, cell := range s.listNewCells() {
			if open.Kind == "update" && cell.Name == tagColumn && slices.Contains(open.Values, cell.Value) {
				s.returnsWithoutChildren = append(s.returnsWithoutChildren, rowDecision{cell.Tag, s.Request})
			}
		}
	}
}

// recordRevertedRows records the rows whose insertion a revert undid. If target updated a row's key, the row returns to its
// old key even if it was deleted under the new one, and a revert runs no cascades.
func (s Step) recordRevertedRows(target *Request) {
	for _, inserted := range target.values {
		if inserted.Name == tagColumn {
			s.decisions = append(s.decisions, rowDecision{inserted.Number, s.Request})
			s.revertedInsertions = append(s.revertedInsertions, rowDecision{inserted.Number, s.Request})
		}
	}
	for _, move := range s.departures {
		if move.author == target && len(s.Before.listKeys(move.Tag)) == 0 {
			s.returnsWithoutChildren = append(s.returnsWithoutChildren, rowDecision{move.Tag, s.Request})
		}
	}
}

// recordNodeRows notes the children that a node shows, as opposed to a branch. A merge has only the branch's net changes, so it lacks a child that
// the branch inserted and removed.
func (o *Oracle) recordNodeRows(shown *Observation) {
	for _, reference := range shown.References {
		if !slices.Contains(o.nodeReferences, reference) {
			o.nodeReferences = append(o.nodeReferences, reference)
		}
	}
}

// isShownDespiteDeletion reports whether the parent of cascade is in a delete conflict under a key that it got concurrently with a
// deletion on a node. Such a row stays shown if it cannot be traced, although the deletion is in effect.
func (o *Oracle) isShownDespiteDeletion(cascade *cascadeFact, shown *Observation) bool {
	return !cascade.author.IsOnBranch && !slices.ContainsFunc(shown.listKeys(cascade.ParentTag), func(key int) bool { return slices.Contains(cascade.parentKeys, key) }) &&
		slices.ContainsFunc(shown.Conflicts, func(open Conflict) bool {
			return open.Kind == "delete" && open.Table == o.tables[cascade.ParentTag] && slices.Contains(o.keys[cascade.ParentTag], open.Key)
		})
}

// checkCascades returns each child that is missing although its parent is shown, or that a resolution attached to another row,
// unless somebody has decided about it.
func (o *Oracle) checkCascades(shown *Observation, knows Knowledge) (losses []Loss) {
	o.recordNodeRows(shown)
	isDecided := func(decisions []rowDecision, tag int, isCounted Knowledge) bool {
		return slices.ContainsFunc(decisions, func(made rowDecision) bool { return o.getRow(made.tag) == o.getRow(tag) && isCounted(made.author) })
	}
	for index := range o.cascades {
		cascade := &o.cascades[index]
		child, isParentShown := cascade.Child, len(shown.listKeys(cascade.ParentTag)) > 0
		if !knows(cascade.author) || !slices.ContainsFunc(o.nodeReferences, func(seen Reference) bool {
			return seen.Child.Tag == child.Tag && seen.ParentTag == cascade.ParentTag
		}) {
			continue
		}
		cascade.isUntraced = cascade.isUntraced || isParentShown && o.isShownDespiteDeletion(cascade, shown)
		isUnseen := func(other *Request) bool { return knows(other) && !cascade.author.hasSeen(other) }
		if cascade.isUntraced || !shown.Columns[child.Column] || o.hasRowConflict(shown.Conflicts, child) || isDecided(o.decisions, child.Tag, isUnseen) {
			continue
		}
		attached := slices.IndexFunc(shown.References, func(actual Reference) bool {
			return o.getRow(actual.Child.Tag) == o.getRow(child.Tag) && actual.ParentTable == cascade.ParentTable && actual.ParentKey != 0
		})
		if attached < 0 && isParentShown && !isDecided(o.returnsWithoutChildren, cascade.ParentTag, knows) {
			losses = append(losses, newLoss(MissingChild, "row %d is shown without its child %d, which was removed only with it", cascade.ParentTag, child.Tag))
		} else if attached >= 0 && o.isMisattached(shown.References[attached], knows) {
			losses = append(losses, newLoss(WrongParent, "row %d was detached from row %d, and refers to row %d", child.Tag, cascade.ParentTag, shown.References[attached].ParentTag))
		}
	}
	return losses
}

// isMisattached reports whether a resolution wrote actual, and no transaction had given the child that parent.
func (o *Oracle) isMisattached(actual Reference, knows Knowledge) bool {
	return actual.ParentTag != 0 &&
		slices.ContainsFunc(o.reattachments, func(made referenceFact) bool { return made.Reference == actual && knows(made.author) }) &&
		!slices.ContainsFunc(o.references, func(meant *referenceFact) bool {
			return o.getRow(meant.Child.Tag) == o.getRow(actual.Child.Tag) && o.getRow(meant.ParentTag) == o.getRow(actual.ParentTag)
		})
}
