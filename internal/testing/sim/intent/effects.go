package intent

import (
	"maps"
	"slices"
)

// The checks in this file judge the effect of one request on its own node, where a conflict is no excuse. Call them before recording it.

// CheckWrite returns each hidden row that a transaction made appear. Every insert has a new tag.
func (s Step) CheckWrite() (losses []Loss) {
	for _, cell := range s.After.Cells {
		if cell.Name == tagColumn && s.tables[cell.Tag] != "" && s.Before.countShown(cell.Value) == 0 {
			losses = append(losses, newLoss(RevealedRow, "the transaction made row %d appear", cell.Tag))
		}
	}
	return losses
}

// CheckResolution returns each row that the resolution of some conflicts deleted, although it is neither theirs nor a child of a deleted row.
func (s Step) CheckResolution(resolved []Conflict) (losses []Loss) {
	for _, row := range s.Before.Cells {
		if row.Name != tagColumn || !s.After.Columns[row.Column] || s.After.getTag(row.getKey()) != 0 || len(s.After.listKeys(row.Tag)) > 0 ||
			s.After.countHeld(row.Value) > 0 {
			continue
		}
		isListed := slices.ContainsFunc(resolved, func(open Conflict) bool {
			// A conflict of competing key updates, or the pending deletion of a moved row, can be listed under the row's old key.
			isUnderOldKey := open.Table == row.Table && (len(open.Destinations) > 1 || len(open.Destinations) == 1 && s.isDeletionRequested(row.Tag))
			return open.getKey() == row.getKey() || slices.Contains(open.Values, row.Value) || isUnderOldKey
		})
		isChild := slices.ContainsFunc(s.Before.References, func(reference Reference) bool {
			return reference.Child == row && reference.ParentKey != 0 && (reference.ParentTag == 0 || s.hasMoved(reference.ParentTable, reference.ParentTag))
		})
		if !isListed && !isChild {
			losses = append(losses, newLoss(UnlistedDeletion, "the resolution deleted %s row %d, which its conflicts do not list", row.Table, row.Tag))
		}
	}
	return losses
}

// isDeletionRequested reports whether the node holds a deletion of the row with tag, or a revert of its insertion.
func (s Step) isDeletionRequested(tag int) bool {
	return slices.ContainsFunc(s.revertedInsertions, func(made rowDecision) bool { return s.getRow(made.tag) == s.getRow(tag) && s.Knows(made.author) }) ||
		slices.ContainsFunc(s.listKnownFacts(), func(known *fact) bool {
			return known.getLossKind() == UndoneDeletion && s.getRow(known.Tag) == s.getRow(tag) && !slices.ContainsFunc(known.replacedBy, s.Knows)
		})
}

// CheckMerge returns each shown value that the merge of a branch hid, although the branch had not seen it.
func (s Step) CheckMerge(branchKnows Knowledge) []Loss {
	return s.findDisplacedEdits(s.Before.Cells, branchKnows)
}

// findDisplacedEdits returns those of cells that are no longer shown, and whose value no request wrote that isSeen accepts.
// A row can lose its key to another, though.
func (s Step) findDisplacedEdits(cells []Cell, isSeen Knowledge) (losses []Loss) {
	s.learnRows(s.After)
	for _, cell := range cells {
		if s.After.Columns[cell.Column] && s.After.countShown(cell.Value) == 0 && !s.After.hasDuplicateKey(cell.Table, s.keys[cell.Tag]) &&
			!s.isSettled(cell.Value, s.After, s.Knows) && (s.Policies[cell.Column] != PolicyMax || !s.After.HoldsValue(cell.Value)) &&
			!slices.ContainsFunc(s.After.Conflicts, func(open Conflict) bool { return open.Kind == "schema" && slices.Contains(open.Values, cell.Value) }) &&
			!slices.ContainsFunc(s.requests, func(writer *Request) bool { return isSeen(writer) && slices.Contains(writer.values, cell.Value) }) {
			losses = append(losses, newLoss(DisplacedEdit, "%s of row %d is no longer shown", cell.Value, cell.Tag))
		}
	}
	return losses
}

// CheckRevert returns each later edit that the revert of targets hid, and each row that it should have put back.
func (s Step) CheckRevert(targets []*Request) []Loss {
	// An edit that was made under the key that a target gave its row can stay there, in a conflict.
	cells := slices.DeleteFunc(slices.Clone(s.Before.Cells), func(cell Cell) bool {
		return slices.ContainsFunc(s.departures, func(move keyChange) bool {
			return slices.Contains(targets, move.author) && s.getRow(move.Tag) == s.getRow(cell.Tag)
		})
	})
	losses := s.findDisplacedEdits(cells, func(other *Request) bool {
		return slices.ContainsFunc(targets, func(target *Request) bool { return target.hasSeen(other) })
	})
	if slices.ContainsFunc(targets, func(target *Request) bool {
		return !target.isWrite || target.IsOnBranch || !maps.Equal(target.step.Before.Columns, s.After.Columns)
	}) {
		return losses
	}
	for _, target := range targets {
		// An earlier target can have inserted the child.
		if !slices.ContainsFunc(targets, func(other *Request) bool { return other != target && target.hasSeen(other) }) {
			losses = append(losses, s.findMissingMovedChildren(target)...)
		}
	}
	return append(losses, s.findUnrevertedRows(targets)...)
}

// listUnseenChanges returns the requests that the node holds, that target had not seen, and that can have written one of keys.
func (s Step) listUnseenChanges(target *Request, keys []rowKey) []*Request {
	return slices.DeleteFunc(slices.Clone(s.requests), func(other *Request) bool {
		return !s.Knows(other) || target.hasSeen(other) || !other.canHaveChanged(keys)
	})
}

// isUnchangedSince reports whether only targets have changed the rows of target, or given them children, and none of them is in a conflict.
func (s Step) isUnchangedSince(target *Request, targets []*Request) bool {
	var keys []rowKey
	for key := range target.changedKeys {
		priorTag, tag := target.step.Before.getTag(key), target.step.After.getTag(key)
		keys = slices.Concat(keys, []rowKey{key}, s.listRowKeys(priorTag), s.listRowKeys(tag))
		if tag != priorTag && slices.ContainsFunc(s.Before.References, func(reference Reference) bool {
			return reference.ParentTable == key.table && reference.ParentKey != 0 && (reference.ParentTag == tag || reference.ParentTag == 0) &&
				!target.changedKeys[reference.Child.getKey()]
		}) {
			return false
		}
	}
	return !target.step.Before.hasConflictUnder(keys) && !s.Before.hasConflictUnder(keys) &&
		!slices.ContainsFunc(s.listUnseenChanges(target, keys), func(other *Request) bool { return !slices.Contains(targets, other) })
}

// findUnrevertedRows returns each key that differs from its state before targets, which are transactions. It judges only a revert
// whose rows nobody else has changed, and whose targets made equal changes wherever they overlap.
func (s Step) findUnrevertedRows(targets []*Request) (losses []Loss) {
	type change struct{ before, after string }
	changes := map[rowKey]change{}
	for _, target := range targets {
		if !s.isUnchangedSince(target, targets) {
			return nil
		}
		before, after := target.step.Before.describeRows(), target.step.After.describeRows()
		for key := range target.changedKeys {
			if other, isChanged := changes[key]; isChanged && other != (change{before[key], after[key]}) {
				return nil
			}
			changes[key] = change{before[key], after[key]}
		}
	}
	actual := s.After.describeRows()
	for _, key := range sortKeys(changes) {
		if expected := changes[key].before; actual[key] != expected && (expected != "" || !s.After.isWithheldForChild(key)) {
			losses = append(losses, newLoss(IncompleteRevert, "%s key %d shows %q; expected %q", key.table, key.key, actual[key], expected))
		}
	}
	return losses
}

// isWithheldForChild reports whether the row under key is in a delete conflict, and has a shown child.
func (o *Observation) isWithheldForChild(key rowKey) bool {
	return slices.ContainsFunc(o.Conflicts, func(open Conflict) bool { return open.Kind == "delete" && open.getKey() == key }) &&
		slices.ContainsFunc(o.References, func(reference Reference) bool { return reference.ParentTag == o.getTag(key) })
}

// findMissingMovedChildren returns each row that the transaction target gave to another parent by a key update, and that its own parent lacks
// after the revert. Editing or deleting the row under the other parent says nothing about the first.
func (s Step) findMissingMovedChildren(target *Request) (losses []Loss) {
	before, after := target.step.Before, target.step.After
	for _, prior := range before.References {
		index := slices.IndexFunc(after.References, func(moved Reference) bool {
			return s.isSameForeignKey(moved, prior) && moved.Child.Key != prior.Child.Key && moved.ParentTag != prior.ParentTag
		})
		child, keys := prior.Child, s.listRowKeys(prior.Child.Tag)
		if index < 0 || after.getTag(child.getKey()) != 0 || before.hasConflictUnder(keys) ||
			!slices.Equal(s.After.listKeys(prior.ParentTag), before.listKeys(prior.ParentTag)) {
			continue
		}
		movedKey := after.References[index].Child.getKey()
		otherKeys := slices.DeleteFunc(slices.Clone(keys), func(key rowKey) bool { return key == movedKey })
		isUndecidable := slices.ContainsFunc(s.listUnseenChanges(target, keys), func(other *Request) bool {
			return !other.isWrite || other.IsOnBranch || !other.hasSeen(target) || other.canHaveChanged(otherKeys)
		})
		if !isUndecidable && !slices.Contains(s.After.Cells, child) {
			losses = append(losses, newLoss(MissingMovedChild, "row %d is shown without its child %d, which the reverted commit had moved", prior.ParentTag, child.Tag))
		}
	}
	return losses
}
