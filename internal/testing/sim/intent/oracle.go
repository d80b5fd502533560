package intent

import (
	"fmt"
	"slices"
)

// Request is one acknowledged request. A node knows it if it holds its commit.
type Request struct {
	// IsOnBranch is true if the request reaches a node only through a merge.
	IsOnBranch        bool
	isWrite, isRevert bool
	// values holds what the request wrote, and priors the cells that it overwrote or deleted.
	values []Value
	priors []Cell
	// heldFacts lists, for a revert, the facts that conflicts held or a policy hid before it. Undoing it does not end them.
	heldFacts []*fact
	// revertedBy lists the reverts of the request.
	revertedBy []*Request
	// step is the request's own, and changedKeys holds each key whose row or conflicts it changed.
	step        Step
	changedKeys map[rowKey]bool
}

// Knowledge reports whether a node or branch holds the commit of a request.
type Knowledge func(*Request) bool

type factKind int

const (
	factValue    factKind = iota // the row shows the value
	factLocation                 // the row is shown under no other key than Key, which is zero after a deletion
	factKept                     // a resolution kept the row
)

// fact is something that the author of a request meant to be true. Tag is zero if any row can show the value.
type fact struct {
	kind factKind
	Cell
	author     *Request
	isComputed bool
	// previousKey is where the author of a factLocation saw the row.
	previousKey int
	// isOfCopy is true if that author held the resolution which made the row under previousKey a copy.
	isOfCopy bool
	// Each list holds requests whose authors saw the fact, and ended it in that way.
	replacedBy, erasedBy []*Request
	// restoredBy lists the requests that undid a drop of the fact's column, and whose authors held the fact.
	restoredBy []*Request
}

func (f *fact) String() string {
	switch f.kind {
	case factLocation:
		return fmt.Sprintf("the deletion or key update (to %d) of %s row %d", f.Key, f.Table, f.Tag)
	case factKept:
		return fmt.Sprintf("the decision to keep %s row %d", f.Table, f.Tag)
	default:
		return fmt.Sprintf("the write %s of row %d", f.Value, f.Tag)
	}
}

func (f *fact) getLossKind() LossKind {
	switch {
	case f.kind == factValue:
		return LostWrite
	case f.kind == factKept:
		return LostDecision
	case f.Key == 0:
		return UndoneDeletion
	}
	return LostKeyUpdate
}

// Oracle holds the facts of one history. Its zero value is ready.
type Oracle struct {
	// Policies holds the columns that have one.
	Policies map[Column]Policy
	requests []*Request
	facts    []*fact
	// keys lists each key that a row has been shown under, and tables holds its table.
	keys   map[int][]int
	tables map[int]string
	// sameRows joins the tags that competed in one conflict, as after two inserts of one key. They are one row.
	sameRows map[int]int
	// separatedFrom holds, for the tag of a separated row, that of the insert which kept the key.
	separatedFrom map[int]int
	// drops lists the requests that dropped the column or table of a value while their authors saw it, or discarded it.
	drops []drop
	// copies holds the tag cells that are a second row with their tag: a resolution restored one under a key that the
	// row had left, or the row was shown under two keys beside a conflict that said so.
	copies []keyChange
	// departures holds the tag cells whose row left their key for another.
	departures []keyChange
	// isDuplicated holds the tags that were shown under two keys at once.
	isDuplicated map[int]bool
	references   []*referenceFact
	// writtenReferences holds each reference that a transaction or a resolution gave a child.
	writtenReferences []Reference
	// nodeReferences holds each that a node has shown.
	nodeReferences []Reference
	// reattachments holds the references that a resolution gave to detached children.
	reattachments []referenceFact
	cascades      []cascadeFact
	// decisions holds the children that a request changed apart from their parent. returnsWithoutChildren holds the rows that
	// returned although their deletion stands.
	decisions, returnsWithoutChildren []rowDecision
	revertedInsertions                []rowDecision
}

func (o *Oracle) getRow(tag int) int {
	for o.sameRows[tag] != 0 {
		tag = o.sameRows[tag]
	}
	return tag
}

func (o *Oracle) learnRows(shown *Observation) {
	if o.keys == nil {
		o.keys, o.tables, o.sameRows, o.isDuplicated = map[int][]int{}, map[int]string{}, map[int]int{}, map[int]bool{}
		o.separatedFrom = map[int]int{}
	}
	for _, cell := range shown.Cells {
		if !slices.Contains(o.keys[cell.Tag], cell.Key) {
			o.keys[cell.Tag], o.tables[cell.Tag] = append(o.keys[cell.Tag], cell.Key), cell.Table
		}
		if cell.Name == tagColumn && len(shown.listKeys(cell.Tag)) > 1 {
			o.isDuplicated[cell.Tag] = true
		}
	}
	for _, open := range shown.Conflicts {
		if open.IsDuplicateKey {
			o.learnHiddenKeys(open)
			continue
		}
		// A merge or revert that moves an edited row shows it under both keys, and says so in a conflict.
		for _, cell := range shown.Cells {
			if open.Kind == "delete" && cell.Name == tagColumn && slices.Contains(open.Values, cell.Value) && len(shown.listKeys(cell.Tag)) > 1 {
				o.copies = append(o.copies, keyChange{Cell: cell})
			}
		}
		first := 0
		for _, held := range open.Values {
			if row := o.getRow(held.Number); held.Name == tagColumn && first == 0 {
				first = row
			} else if held.Name == tagColumn && row != first {
				o.sameRows[row] = first
			}
		}
	}
}

// learnHiddenKeys adds the key of a conflict to those of the rows that it lists.
func (o *Oracle) learnHiddenKeys(open Conflict) {
	for _, held := range open.Values {
		if held.Name == tagColumn && !slices.Contains(o.keys[held.Number], open.Key) {
			o.keys[held.Number] = append(o.keys[held.Number], open.Key)
		}
	}
}

// isSameRow reports whether two tag cells are one row, which can have changed its key. Only its key identifies a copy.
func (o *Oracle) isSameRow(first, second Cell) bool {
	return first == second || first.Value == second.Value && !o.isDuplicated[first.Tag] &&
		!slices.ContainsFunc(o.copies, func(copied keyChange) bool { return copied.Tag == first.Tag })
}

// hasRowConflict reports whether one of conflicts is about the row of a tag cell: it has that key or tag, or decides the presence of
// a row under another key that the row had.
func (o *Oracle) hasRowConflict(conflicts []Conflict, row Cell) bool {
	return slices.ContainsFunc(conflicts, func(open Conflict) bool {
		return open.Table == row.Table &&
			(open.Key == row.Key || slices.Contains(open.Values, row.Value) || open.isAboutPresence() && slices.Contains(o.keys[row.Tag], open.Key))
	})
}

// Check returns each fact that shown has lost.
func (o *Oracle) Check(shown *Observation, knows Knowledge) (losses []Loss) {
	o.learnRows(shown)
	computedCounts, computedKeyCounts := map[Value]int{}, map[Cell]int{}
	for _, current := range o.facts {
		if !knows(current.author) || slices.ContainsFunc(current.replacedBy, knows) ||
			!shown.Columns[current.Column] && o.isDropped(current, shown, knows) || o.isInConflict(current, shown, knows) ||
			slices.ContainsFunc(current.erasedBy, knows) && !slices.ContainsFunc(current.restoredBy, knows) {
			continue
		}
		if !o.isShown(current, shown) {
			if current.kind == factValue && o.isSettled(current.Value, shown, knows) {
				continue
			}
			losses = append(losses, newLoss(current.getLossKind(), "%s is neither in effect nor in a conflict", current))
		} else if o.isOnOtherInsert(current, shown) {
			losses = append(losses, newLoss(IncompleteSeparation, "%s is shown only on the row from which its own was separated", current))
		} else if location := (Cell{Key: current.Key, Tag: current.Tag}); current.isComputed && current.kind == factLocation {
			if computedKeyCounts[location]++; computedKeyCounts[location] > 1 && len(shown.listKeys(current.Tag)) > 0 {
				losses = append(losses, newLoss(LostKeyUpdate, "%s was computed twice and counts once", current))
			}
		} else if current.isComputed {
			if computedCounts[current.Value]++; computedCounts[current.Value] > shown.countShown(current.Value) {
				losses = append(losses, newLoss(LostWrite, "%s was computed twice and counts once", current))
			}
		}
	}
	return slices.Concat(losses, o.checkReferences(shown, knows), o.checkCascades(shown, knows))
}

// drop ends the facts that are equal to one, whoever repeats it. If needsRow is true, the row was in a delete
// conflict, which the drop does not decide.
type drop struct {
	kind factKind
	Value
	tag      int
	author   *Request
	needsRow bool
}

func (o *Oracle) isDropped(current *fact, shown *Observation, knows Knowledge) bool {
	return slices.ContainsFunc(o.drops, func(dropped drop) bool {
		return dropped.kind == current.kind && dropped.Value == current.Value && (current.kind == factValue || dropped.tag == current.Tag) &&
			knows(dropped.author) && (!dropped.needsRow || o.isShown(&fact{kind: factKept, Cell: current.Cell}, shown))
	})
}

func (o *Oracle) isShown(current *fact, shown *Observation) bool {
	if current.kind == factLocation {
		return !slices.ContainsFunc(shown.listKeys(current.Tag), func(key int) bool {
			isOtherRow := key != current.previousKey && (current.isOfCopy || slices.ContainsFunc(o.copies, func(copied keyChange) bool {
				return o.getRow(copied.Tag) == o.getRow(current.Tag) && copied.Key == key
			}))
			return key != current.Key && !isOtherRow
		})
	}
	return slices.ContainsFunc(shown.Cells, func(cell Cell) bool {
		return (current.kind == factKept || cell.Value == current.Value) && (current.Tag == 0 || o.getRow(cell.Tag) == o.getRow(current.Tag))
	})
}

func (o *Oracle) isInConflict(current *fact, shown *Observation, knows Knowledge) bool {
	return slices.ContainsFunc(shown.Conflicts, func(open Conflict) bool { return o.isHeldBy(current, open, knows) })
}

// isHeldBy reports whether open puts current before whoever resolves it.
func (o *Oracle) isHeldBy(current *fact, open Conflict, knows Knowledge) bool {
	switch {
	case open.Table != current.Table:
		return false
	case open.Key == 0:
		return slices.ContainsFunc(current.erasedBy, knows)
	case current.kind == factValue:
		return slices.Contains(open.Values, current.Value)
	case open.IsAboutKey && current.getLossKind() != LostKeyUpdate:
		return false
	}
	// A late deletion or key update of a separated row is a conflict of the row that it has left.
	keys := slices.Concat(o.keys[current.Tag], o.keys[o.separatedFrom[current.Tag]])
	return open.isAboutPresence() && slices.Contains(keys, open.Key) ||
		slices.ContainsFunc(open.Values, func(held Value) bool { return held.Name == tagColumn && o.getRow(held.Number) == o.getRow(current.Tag) })
}
