package intent

import (
	"maps"
	"slices"
)

// Step is a request with what its node showed before and after it. Knows is the node's knowledge at that time, and must not
// change afterwards.
type Step struct {
	*Oracle
	Request       *Request
	Before, After *Observation
	Knows         Knowledge
	// SwappedTable names the table in which a transaction exchanged the keys 1 and 2, which two equal rows do not show.
	SwappedTable string
}

func (s Step) addFact(kind factKind, cell Cell) *fact {
	if kind == factValue {
		s.Request.values = append(s.Request.values, cell.Value)
	} else {
		cell.Value = Value{Column: Column{Table: cell.Table}}
	}
	s.facts = append(s.facts, &fact{kind: kind, Cell: cell, author: s.Request})
	return s.facts[len(s.facts)-1]
}

// listKnownFacts returns the facts of earlier requests that the node held.
func (s Step) listKnownFacts() []*fact {
	return slices.DeleteFunc(slices.Clone(s.facts), func(known *fact) bool { return known.author == s.Request || !s.Knows(known.author) })
}

func (s Step) replaceFacts(isReplaced func(*fact) bool) {
	for _, known := range s.listKnownFacts() {
		if isReplaced(known) {
			known.replacedBy = append(known.replacedBy, s.Request)
		}
	}
}

// isRemoved reports whether a shown value has gone from a column that still exists.
func (s Step) isRemoved(written Value) bool {
	return s.After.Columns[written.Column] && s.After.countShown(written) < s.Before.countShown(written)
}

func (s Step) hasMoved(table string, tag int) bool {
	return s.Before.Columns[Column{Table: table}] && s.After.Columns[Column{Table: table}] && !slices.Equal(s.Before.listKeys(tag), s.After.listKeys(tag))
}

// isRelocated reports whether the request deleted, moved or restored the row of a fact that is not about a shown column.
func (s Step) isRelocated(known *fact) bool {
	return (known.kind != factValue || !s.Before.Columns[known.Column] && s.isDropped(known, s.Before, s.Knows)) &&
		slices.ContainsFunc(slices.Concat(s.Before.Cells, s.After.Cells), func(cell Cell) bool {
			return cell.Name == tagColumn && s.getRow(cell.Tag) == s.getRow(known.Tag) && s.hasMoved(cell.Table, cell.Tag)
		})
}

// listNewCells returns the cells whose value the request made appear, other than by undoing a drop.
func (s Step) listNewCells() []Cell {
	return slices.DeleteFunc(slices.Clone(s.After.Cells), func(cell Cell) bool {
		return !s.Before.Columns[cell.Column] || s.After.countShown(cell.Value) <= s.Before.countShown(cell.Value) || slices.Contains(s.Before.Cells, cell)
	})
}

func (s Step) addLocations(isWrite bool) {
	for _, cell := range s.Before.Cells {
		// Choosing another of a row's competing tags deletes nothing.
		isChoice := !isWrite && slices.ContainsFunc(s.After.Cells, func(after Cell) bool { return after.Column == cell.Column && after.Key == cell.Key })
		if keys := append(s.After.listKeys(cell.Tag), 0); cell.Name == tagColumn && !isChoice && s.hasMoved(cell.Table, cell.Tag) &&
			len(keys) <= 2 && len(s.Before.listKeys(cell.Tag)) == 1 {
			location := s.addFact(factLocation, cell)
			location.previousKey, location.Key, location.isOfCopy = cell.Key, keys[0], len(s.listKnown(s.copies, cell)) > 0
		}
	}
}

// addPriors records the cells that the request overwrote or deleted. One that a revert, merge or resolution only moved to a
// conflict, or that a policy then hid, is left out, since a later resolution can discard it. It stays the fact of its own author.
func (s Step) addPriors() {
	for _, cell := range s.Before.Cells {
		// A resolution can have given another row the same value.
		if s.isRemoved(cell.Value) && !slices.Contains(s.After.Cells, cell) &&
			(s.Request.isWrite || s.After.countHeld(cell.Value) == 0 && !s.isOnlyOutranked(cell.Value)) {
			s.Request.priors = append(s.Request.priors, cell)
		}
	}
}

// RecordAny notes what every kind of request can do: change the key of a row, remove a row with its dropped
// values, and drop tables and columns.
func (s Step) RecordAny() {
	s.recordChangedKeys()
	s.addPriors()
	s.replaceSettledFacts()
	s.recordReferences(false)
	s.addDepartures()
	s.replaceFacts(func(known *fact) bool { return known.kind == factValue && s.isRelocated(known) })
	for _, known := range s.listKnownFacts() {
		if !s.Before.Columns[known.Column] && s.After.Columns[known.Column] {
			known.restoredBy = append(known.restoredBy, s.Request)
		}
		if !s.Before.Columns[known.Column] || s.After.Columns[known.Column] {
			continue
		}
		isShown := s.isShown(known, s.Before) || s.Before.isInHiddenDuplicate(known.Value)
		if isShown || slices.ContainsFunc(s.Before.Conflicts, func(open Conflict) bool { return open.Kind == "delete" && s.isHeldBy(known, open, s.Knows) }) {
			s.drops = append(s.drops, drop{known.kind, known.Value, known.Tag, s.Request, !isShown})
		}
	}
}

// RecordWrite records a transaction, which computed the values of computedColumn from their previous ones.
func (s Step) RecordWrite(computedColumn string) {
	s.Request.isWrite = true
	s.recordChangedKeys()
	s.learnRows(s.After)
	s.recordAcceptances(nil)
	s.recordReferences(true)
	s.addDepartures()
	newCells := s.listNewCells()
	s.replaceFacts(func(known *fact) bool {
		isAdopted := s.Before.countHeld(known.Value) > 0 && known.Name != computedColumn &&
			slices.ContainsFunc(newCells, func(cell Cell) bool { return cell.Value == known.Value })
		return known.kind == factValue && s.isRemoved(known.Value) || isAdopted || s.isRelocated(known) || s.isSwappedWithCopy(known)
	})
	for _, cell := range newCells {
		s.addFact(factValue, cell).isComputed = cell.Name == computedColumn
	}
	s.recordCascades()
	s.addWrittenReferences()
	firstLocation := len(s.facts)
	s.addLocations(true)
	for _, location := range s.facts[firstLocation:] {
		location.isComputed = computedColumn == KeyColumn
	}
}

// isUndoneWithAncestor reports whether known is the deletion of a row, and the request returned an ancestor that was deleted with it.
// That undoes known, even if another deletion still hides the row.
func (s Step) isUndoneWithAncestor(known *fact, tag int) bool {
	deletion := known.author.step
	return known.getLossKind() == UndoneDeletion && slices.ContainsFunc(deletion.Before.References, func(reference Reference) bool {
		parent := reference.ParentTag
		return reference.Child.Tag == tag && parent != 0 && len(deletion.After.listKeys(parent)) == 0 &&
			(s.countRows(s.After, parent) > s.countRows(s.Before, parent) || s.isUndoneWithAncestor(known, parent))
	})
}

// countRows returns how many rows of shown are the one with tag.
func (o *Oracle) countRows(shown *Observation, tag int) (count int) {
	for row := range shown.Rows {
		if o.getRow(row.Tag) == o.getRow(tag) {
			count++
		}
	}
	return count
}

// RecordResolution records the resolution of some conflicts, which kept the rows of the cells in kept. Unless selectsValues, as
// choose and restore do, a value that it makes appear is still its own author's fact. So are the values of rows that share a key.
func (s Step) RecordResolution(resolved []Conflict, kept []Cell, selectsValues bool) {
	s.learnRows(s.After) // a parent can return as one of several inserts of a row
	isUndecided := func(written Value) bool {
		isRevealed := s.After.countShown(written) > s.Before.countShown(written) && s.Before.countHeld(written) > 0
		return s.After.isInHiddenDuplicate(written) || isRevealed && (!selectsValues || s.Before.isInHiddenDuplicate(written))
	}
	isHeld := func(known *fact) bool {
		return !isUndecided(known.Value) && slices.ContainsFunc(resolved, func(open Conflict) bool { return s.isHeldBy(known, open, s.Knows) })
	}
	for _, known := range s.listKnownFacts() {
		if isHeld(known) && (!s.After.Columns[known.Column] || known.kind == factValue && s.After.countShown(known.Value) == 0) {
			s.drops = append(s.drops, drop{known.kind, known.Value, known.Tag, s.Request, false})
		}
	}
	s.replaceFacts(func(known *fact) bool {
		return isHeld(known) || known.kind == factValue && s.isRemoved(known.Value) && !isUndecided(known.Value) ||
			s.isRelocated(known) || s.isErasureAccepted(known) || s.isUndoneWithAncestor(known, known.Tag) || s.isDeletedWithDuplicate(known, resolved)
	})
	newCells := s.listNewCells()
	s.addCopies(resolved)
	s.recordCascades()
	s.addWrittenReferences()
	s.recordDecisions(resolved)
	s.recordAcceptances(resolved)
	for _, cell := range s.After.Cells {
		if slices.Contains(newCells, cell) && !isUndecided(cell.Value) || slices.ContainsFunc(resolved, func(open Conflict) bool {
			return open.Kind == "update" && open.Key == cell.Key && slices.Contains(open.Values, cell.Value)
		}) {
			s.addFact(factValue, cell)
		}
	}
	for _, reference := range s.Before.References {
		if (&Observation{Conflicts: resolved}).hasConflict(reference.Child) {
			s.replaceReferences(reference)
		}
	}
	s.discardHiddenReferences(resolved)
	s.recordDuplicateDeletion()
	for _, cell := range kept {
		for _, reference := range s.After.References {
			if reference.Child.Tag == cell.Tag {
				s.replaceReferences(reference)
			}
		}
		s.addFact(factKept, cell)
	}
	s.addLocations(false)
	if selectsValues {
		s.addHeldValues()
	}
}

// isDeletedWithDuplicate is isRelocated for a dropped value of a hidden duplicate, which the resolution of one of resolved has deleted.
func (s Step) isDeletedWithDuplicate(known *fact, resolved []Conflict) bool {
	tag := Value{Column{known.Table, tagColumn}, known.Tag}
	return known.kind == factValue && !s.Before.Columns[known.Column] && s.isDropped(known, s.Before, s.Knows) &&
		(&Observation{Conflicts: resolved}).isInHiddenDuplicate(tag) && !s.After.ShowsValue(tag) && !s.After.HoldsValue(tag)
}

// isErasureAccepted reports whether the request undid a drop although its author knew of the erasure of a fact.
func (s Step) isErasureAccepted(known *fact) bool {
	return !s.Before.Columns[known.Column] && s.After.Columns[known.Column] && slices.ContainsFunc(known.erasedBy, s.Knows)
}

// RecordRevert records the revert of target. It can remove only what target wrote, and must put back what it
// overwrote on the node.
func (s Step) RecordRevert(targets ...*Request) {
	s.Request.isRevert = true
	s.recordChangedKeys()
	s.recordCascades()
	for _, target := range targets {
		target.revertedBy = append(target.revertedBy, s.Request)
		maps.Copy(s.Request.changedKeys, target.changedKeys)
		s.recordRevertedRows(target)
		s.revertReferences(target)
		s.replaceFacts(func(known *fact) bool {
			return known.author == target || slices.Contains(target.values, known.Value) && !slices.Contains(target.heldFacts, known) ||
				known.kind == factKept && slices.Contains(target.values, Value{Column{known.Table, tagColumn}, known.Tag}) ||
				s.isRelocated(known) || s.isErasureAccepted(known)
		})
	}
	for _, cell := range s.listNewCells() {
		if cell.Name == tagColumn && len(s.After.listKeys(cell.Tag)) > 1 {
			s.copies = append(s.copies, keyChange{Cell: cell, author: s.Request})
		}
		// A surviving edit that returns with its row, or a write that a policy had hidden, is still its own author's fact.
		if s.Request.values = append(s.Request.values, cell.Value); s.Before.countHeld(cell.Value) == 0 && !s.isSettled(cell.Value, s.Before, s.knewBefore) {
			s.addFact(factValue, cell)
		}
	}
	for _, target := range targets {
		for _, cell := range target.priors {
			switch {
			case slices.ContainsFunc(targets, func(other *Request) bool { return other != target && slices.Contains(other.values, cell.Value) }):
			case s.isKeptBySeparation(target, cell), s.isRevertedUnderPolicy(cell.Value):
			case s.After.Columns[cell.Column]:
				s.addFact(factValue, cell)
			default:
				s.Request.values = append(s.Request.values, cell.Value)
			}
		}
	}
	s.Request.heldFacts = slices.DeleteFunc(s.listKnownFacts(), func(known *fact) bool {
		wasOutranked := known.kind == factValue && !s.Before.ShowsValue(known.Value) && s.isSettled(known.Value, s.Before, s.knewBefore)
		return !wasOutranked && (s.Before.countHeld(known.Value) == 0 || s.After.countShown(known.Value) > 0)
	})
	s.addHeldValues()
}

// addHeldValues counts the hidden values that the request has put in a conflict as its own, so that its revert can remove them.
func (s Step) addHeldValues() {
	for _, open := range s.After.Conflicts {
		for _, held := range open.Values {
			if s.After.countHeld(held) > s.Before.countHeld(held) && s.Before.countShown(held) == 0 && (s.Request.isRevert || !s.Before.HoldsValue(held)) {
				s.Request.values = append(s.Request.values, held)
			}
		}
	}
}

// RecordMerge records the merge of a branch, whose facts are recorded already.
func (s Step) RecordMerge() {
	for _, cell := range s.listNewCells() {
		s.Request.values = append(s.Request.values, cell.Value)
	}
}

// RecordErasure records the erasure of the dropped data of table.
func (s Step) RecordErasure(table string) {
	for tag, tagTable := range s.tables {
		if tagTable == table && !s.Before.Columns[Column{Table: table}] {
			s.decisions = append(s.decisions, rowDecision{tag, s.Request})
		}
	}
	for _, known := range s.listKnownFacts() {
		if known.Table == table && !s.Before.Columns[known.Column] && s.isDropped(known, s.Before, s.Knows) {
			known.erasedBy = append(known.erasedBy, s.Request)
		}
	}
}
