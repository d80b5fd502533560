package intent

import "slices"

// CheckSeparation judges a resolution that gave the insert with the value tag, which collision held, the new key. Each insert must
// keep a row, and the children whose authors had seen only that insert. One that was separated before keeps its key.
func (s Step) CheckSeparation(collision Conflict, tag Value, key int) (losses []Loss) {
	if keys := s.Before.listKeys(tag.Number); len(keys) == 1 && keys[0] != collision.Key {
		key = keys[0]
	}
	separated, remaining := s.After.getTag(rowKey{tag.Table, key}), s.After.getTag(collision.getKey())
	if separated != tag.Number || remaining == tag.Number {
		return []Loss{newLoss(IncompleteSeparation, "%s keys %d and %d show rows %d and %d; expected row %d under only the first",
			tag.Table, key, collision.Key, separated, remaining, tag.Number)}
	}
	for _, actual := range s.After.References {
		if actual.ParentTag == 0 || actual.ParentTag != separated && actual.ParentTag != remaining || s.After.hasConflict(actual.Child) {
			continue
		}
		var meantTags []int
		isChoice := func(other *Request) bool {
			return other != s.Request && s.Knows(other) && !other.step.keepsParent(actual)
		}
		for _, meant := range s.references {
			if isChoice(meant.author) && !slices.ContainsFunc(meant.replacedBy, isChoice) && len(meant.acceptances) == 0 && s.isSameForeignKey(meant.Reference, actual) {
				meantTags = append(meantTags, meant.ParentTag)
			}
		}
		if len(meantTags) > 0 && !slices.ContainsFunc(meantTags, func(meant int) bool { return (meant == separated) == (actual.ParentTag == separated) }) {
			losses = append(losses, newLoss(IncompleteSeparation, "row %d was written for row %d, and refers to row %d", actual.Child.Tag, meantTags[0], actual.ParentTag))
		}
	}
	return losses
}

// keepsParent reports whether the request is a transaction after which the child of reference has the parent that it had, as after a cascade.
func (s Step) keepsParent(reference Reference) bool {
	return s.Request.isWrite && slices.ContainsFunc(s.Before.References, func(before Reference) bool {
		return s.isSameForeignKey(before, reference) &&
			slices.ContainsFunc(s.After.References, func(after Reference) bool {
				return s.isSameForeignKey(after, before) && after.ParentTag == before.ParentTag
			})
	})
}

// RecordSeparation records the separation of the row with tag. It decides the keys of the rows that it moves, and discards no value.
// Its author names the whole key. That decides a reference to one of keyParentTables if a conflict held it, and the key has another.
func (s Step) RecordSeparation(collision Conflict, tag int, keyParentTables []string) {
	for _, known := range s.references {
		isHeld := slices.ContainsFunc(s.Before.Conflicts, func(open Conflict) bool {
			return open.getKey() == collision.getKey() && slices.Contains(open.KeyValues, known.ParentKey)
		})
		if isHeld && known.Child.Tag == tag && slices.Contains(keyParentTables, known.ParentTable) && s.Knows(known.author) && !s.hasParentKey(s.After, known.Reference) {
			known.replacedBy = append(known.replacedBy, s.Request)
		}
	}
	for _, moved := range s.After.Cells {
		for _, open := range s.Before.Conflicts {
			if moved.Name == tagColumn && open.Kind == "update" && open.Key != moved.Key && slices.Contains(open.Values, moved.Value) {
				s.separatedFrom[moved.Tag] = s.After.getTag(open.getKey())
			}
		}
	}
	for _, cell := range s.listNewCells() {
		if cell.Tag == tag && s.isReplaced(cell.Value) {
			s.addFact(factValue, cell)
		}
	}
	s.replaceFacts(func(known *fact) bool { return known.kind == factLocation && s.isRelocated(known) })
	s.recordCascades()
	s.addWrittenReferences()
}

func (o *Oracle) isSeparated(tag int) bool {
	_, isFound := o.separatedFrom[tag]
	return isFound
}

// isReplaced reports whether the node holds a replacement of every fact of written. An update of a collision leaves such a value in its conflict.
func (s Step) isReplaced(written Value) bool {
	return !slices.ContainsFunc(s.listKnownFacts(), func(known *fact) bool {
		return known.kind == factValue && known.Value == written && !slices.ContainsFunc(known.replacedBy, s.Knows)
	})
}

// isKeptBySeparation reports whether target replaced prior in a collision, and a separated row shows it nevertheless. The update stayed with the
// other row, so its revert changes nothing here, and prior is the fact of the separation.
func (s Step) isKeptBySeparation(target *Request, prior Cell) bool {
	return target.step.After.countHeld(prior.Value) > 0 && slices.ContainsFunc(s.Before.Cells, func(shown Cell) bool {
		return shown.Value == prior.Value && s.isSeparated(shown.Tag)
	})
}

// isOnOtherInsert reports whether a transaction wrote current to one insert, which has a row of its own again, and only the row of another shows it.
func (o *Oracle) isOnOtherInsert(current *fact, shown *Observation) bool {
	if current.kind != factValue || !current.author.isWrite || len(shown.listKeys(current.Tag)) == 0 ||
		slices.ContainsFunc(shown.Cells, func(cell Cell) bool { return cell.Value == current.Value && cell.Tag == current.Tag }) {
		return false
	}
	// The author can have meant either row if it held another insert of this one.
	return !slices.ContainsFunc(o.facts, func(insert *fact) bool {
		return insert.kind == factValue && insert.Name == tagColumn && insert.Number != current.Tag && o.getRow(insert.Number) == o.getRow(current.Tag) &&
			current.author.hasSeen(insert.author)
	})
}
