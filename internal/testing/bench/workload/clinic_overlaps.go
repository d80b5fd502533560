package workload

import "fmt"

const (
	// overlapShare is the share of a laptop's operations that meet another writer's.
	overlapShare = 0.02
	// overlapAttemptLimit ends the search for a suitable row when a small base has none left.
	overlapAttemptLimit = 10_000
)

// overlap is a pair of concurrent transactions on related rows.
type overlap struct{ laptop, partner encodedTransaction }

// An overlapBuilder returns the two sides of an overlap on a base row, or nil if the row does not suit it.
type overlapBuilder func(*generator, rowIndex) (first, second encodedTransaction)

var overlapBuilders = []overlapBuilder{
	(*generator).updateSameCell,
	(*generator).updateDifferentCells,
	(*generator).updateToSameValue,
	(*generator).updateDeletedRow,
	(*generator).deleteTwice,
	(*generator).insertUnderDeletedParent,
	(*generator).insertSameKey,
	(*generator).insertSameUniqueValue,
	(*generator).breakCheck,
}

// createOverlaps returns one laptop's overlaps: every kind in turn, with the sides swapped in each
// second round.
func (g *generator) createOverlaps() (overlaps []overlap) {
	for index := range scaleCount(g.options.LaptopBacklog, overlapShare) {
		var first, second encodedTransaction
		for attempt := 0; first == nil && attempt < overlapAttemptLimit; attempt++ {
			first, second = overlapBuilders[index%len(overlapBuilders)](g, g.drawOverlapRow())
		}
		if index/len(overlapBuilders)%2 == 1 {
			first, second = second, first
		}
		if first != nil {
			overlaps = append(overlaps, overlap{first, second})
		}
	}
	return overlaps
}

func (g *generator) drawOverlapRow() rowIndex {
	if g.scopes == nil {
		return g.drawBaseRow()
	}
	return g.scopes.treatedRows[g.random.IntN(len(g.scopes.treatedRows))]
}

func (g *generator) updateSameCell(index rowIndex) (first, second encodedTransaction) {
	return g.updateCellTwice(index, false)
}

// updateCellTwice never gives equal numbers, whose conflict depends on the release that is measured.
func (g *generator) updateCellTwice(index rowIndex, repeatsValue bool) (first, second encodedTransaction) {
	if !g.claimRow(overlapStreamID, index) {
		return nil, nil
	}
	position := g.drawMutablePositions(index)[0]
	column, update, other := g.getTable(index).Columns[position], g.createUpdate(index, position), g.createUpdate(index, position)
	if repeatsValue {
		other = update
	}
	if column.IsQuantity() && update.Values[column.Name] == other.Values[column.Name] {
		other.Values = map[string]any{column.Name: fmt.Sprint("1", update.Values[column.Name])}
	}
	return encodedTransaction{update}, encodedTransaction{other}
}

func (g *generator) updateDifferentCells(index rowIndex) (first, second encodedTransaction) {
	if !g.claimRow(overlapStreamID, index) {
		return nil, nil
	}
	positions := g.getTable(index).mutablePositions
	return encodedTransaction{g.createUpdate(index, positions[0])}, encodedTransaction{g.createUpdate(index, positions[1])}
}

func (g *generator) updateToSameValue(index rowIndex) (first, second encodedTransaction) {
	return g.updateCellTwice(index, true)
}

// updateDeletedRow updates the last row that a deletion reaches, which may be through a cascade.
func (g *generator) updateDeletedRow(index rowIndex) (first, second encodedTransaction) {
	subtree := g.claimSubtree(overlapStreamID, index, maximumTransactionSize)
	if subtree == nil {
		return nil, nil
	}
	target := subtree[len(subtree)-1]
	return encodedTransaction{g.createUpdate(target, g.drawMutablePositions(target)...)}, g.createDeletion(subtree)
}

func (g *generator) deleteTwice(index rowIndex) (first, second encodedTransaction) {
	_, second = g.updateDeletedRow(index)
	return second, second
}

// insertUnderDeletedParent deletes the parent of the row at index, and inserts a sibling of that row.
func (g *generator) insertUnderDeletedParent(index rowIndex) (first, second encodedTransaction) {
	parent := g.rows[index].parent
	if parent == 0 {
		return nil, nil
	}
	subtree := g.claimSubtree(overlapStreamID, parent, maximumTransactionSize)
	if subtree == nil {
		return nil, nil
	}
	return encodedTransaction{g.createInsert(g.addSibling(index))}, g.createDeletion(subtree)
}

func (g *generator) insertSameKey(index rowIndex) (first, second encodedTransaction) {
	if g.getTable(index).keyStyle != keyComposite || g.rows[index].isDeleted {
		return nil, nil
	}
	added := g.addSibling(index)
	return encodedTransaction{g.createInsert(added)}, encodedTransaction{g.createInsert(added)}
}

func (g *generator) insertSameUniqueValue(index rowIndex) (first, second encodedTransaction) {
	table := g.getTable(index)
	position := table.findKind(KindUnique)
	if position < 0 || g.rows[index].isDeleted {
		return nil, nil
	}
	original, duplicate := g.createInsert(g.addSibling(index)), g.createInsert(g.addSibling(index))
	duplicate.Values[table.Columns[position].Name] = original.Values[table.Columns[position].Name]
	return encodedTransaction{original}, encodedTransaction{duplicate}
}

func (g *generator) breakCheck(index rowIndex) (first, second encodedTransaction) {
	table := g.getTable(index)
	position := table.findKind(kindEnd)
	if position < 0 || !g.claimRow(overlapStreamID, index) {
		return nil, nil
	}
	postponement, shortening := g.createOperation(Update, index), g.createOperation(Update, index)
	postponement.Values[table.Columns[position].AtLeast] = lateStartDate
	shortening.Values[table.Columns[position].Name] = earlyEndDate
	return encodedTransaction{postponement}, encodedTransaction{shortening}
}

func (g *generator) addSibling(index rowIndex) rowIndex {
	return g.addRow(g.getTable(index), g.rows[index].parent, overlapStreamID)
}
