package intent

import "slices"

// keyChange is a tag cell with the request that gave its row the key or took it away, or nil if that is unknown.
type keyChange struct {
	Cell
	author *Request
	// destination is the row's next key, in a departure.
	destination int
}

func (s Step) addDepartures() {
	for _, cell := range s.Before.Cells {
		if keys := s.After.listKeys(cell.Tag); cell.Name == tagColumn && !slices.Contains(keys, cell.Key) {
			for _, key := range keys {
				s.departures = append(s.departures, keyChange{cell, s.Request, key})
				s.moveCopies(cell, key)
			}
		}
	}
}

// moveCopies keeps the row of a tag cell a copy, if it is one, when the request gives it the key destination.
func (s Step) moveCopies(cell Cell, destination int) {
	for _, copied := range s.copies {
		if moved := (Cell{cell.Value, destination, cell.Tag}); copied.Cell == cell && !slices.Contains(s.Before.Cells, moved) {
			s.copies = append(s.copies, keyChange{Cell: moved, author: copied.author})
		}
	}
}

// listKnown returns the changes that the node held, and that are about the row and key of a tag cell.
func (s Step) listKnown(changes []keyChange, cell Cell) []keyChange {
	return slices.DeleteFunc(slices.Clone(changes), func(made keyChange) bool {
		return made.Key != cell.Key || s.getRow(made.Tag) != s.getRow(cell.Tag) || !s.Knows(made.author)
	})
}

// addCopies records the rows that a resolution restored under a key that they had left, and those that it kept under
// the new keys of competing key updates.
func (s Step) addCopies(resolved []Conflict) {
	for _, cell := range s.After.Cells {
		if cell.Name == tagColumn && !slices.Contains(s.Before.Cells, cell) && len(s.listKnown(s.departures, cell)) > 0 {
			s.copies = append(s.copies, keyChange{Cell: cell, author: s.Request})
			if slices.ContainsFunc(s.cascades, func(cascade cascadeFact) bool {
				return cascade.ParentTag == cell.Tag && !slices.Contains(cascade.parentKeys, cell.Key) && s.Knows(cascade.author) &&
					slices.ContainsFunc(s.listKnown(s.departures, cell), func(move keyChange) bool { return slices.Contains(cascade.parentKeys, move.destination) })
			}) {
				s.returnsWithoutChildren = append(s.returnsWithoutChildren, rowDecision{cell.Tag, s.Request})
			}
		}
	}
	for _, move := range s.departures {
		isCompeting := func(other keyChange) bool { return other.destination != move.destination }
		if (&Observation{Conflicts: resolved}).hasConflict(move.Cell) && s.Knows(move.author) && slices.ContainsFunc(s.listKnown(s.departures, move.Cell), isCompeting) {
			s.copies = append(s.copies, keyChange{Cell: Cell{move.Value, move.destination, move.Tag}, author: s.Request})
		}
	}
}

// isSwappedWithCopy reports whether the request exchanged the keys of two rows with the tag of a factLocation.
func (s Step) isSwappedWithCopy(known *fact) bool {
	keys := s.Before.listKeys(known.Tag)
	return known.kind == factLocation && known.Table == s.SwappedTable && slices.Contains(keys, 1) && slices.Contains(keys, 2)
}
