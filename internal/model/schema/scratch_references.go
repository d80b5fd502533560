package schema

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// A change that stays in a merge can name a scratch column: as the one that another column follows, or in an index with further columns.
// The merge delivers it without that column. Such a reduced index has IDs of its own, since another node can have the whole one.

func getReducedID(id ID) ID { return hashID("reduced index", id) }

// detachScratchColumn returns a copy of n.changes in which those before the drop at dropIndex do not name its column in these ways.
func (n *netChanges) detachScratchColumn(dropIndex int) []Change {
	changes, drop := slices.Clone(n.changes), &n.changes[dropIndex]
	for position := range changes[:dropIndex] {
		switch change := &changes[position]; {
		case drop.Column == 0 || change.Table != drop.Table || change.isVoidedBy(drop):
		case change.Order.After.ID == drop.Column:
			change.Order = n.findOrderOf(drop, position, change.Column)
		case change.NewIndex != nil && slices.Contains(drop.Dependents, change.NewIndex.ID) && n.canReduceIndex(change):
			ids := []ID{change.ID, change.NewIndex.ID}
			change.reduceIndex(drop.Column)
			for later := position + 1; later < len(changes); later++ {
				changes[later].referToReducedIndexes(func(id ID) bool { return slices.Contains(ids, id) })
			}
		}
	}
	return changes
}

// canReduceIndex reports whether the index of creation is whole, and has no reduced form that was dropped.
func (n *netChanges) canReduceIndex(creation *Change) bool {
	reduced := n.findReducedIndex(creation.Table, creation.NewIndex.ID)
	return !creation.isReduced && (reduced == nil || !reduced.isDropped && !n.hasReplacedReducedIndex(creation.Table, creation.NewIndex.ID))
}

// findOrderOf returns the order that puts the column moved where the column of drop is after the first changeCount changes.
func (n *netChanges) findOrderOf(drop *Change, changeCount int, moved commit.ColumnID) ColumnOrder {
	replayed := newEditor(n.target)
	for index := range changeCount {
		replayed.apply(&n.changes[index], causal.Dot{})
	}
	order := ColumnOrder{First: true}
	for _, column := range replayed.tables[drop.Table].columns {
		if column.id == drop.Column {
			break
		} else if column.id != moved {
			order = ColumnOrder{After: ColumnReference{column.Name, column.id}}
		}
	}
	return order
}

// reduceIndex removes column from the index that c creates.
func (c *Change) reduceIndex(column commit.ColumnID) {
	index := *c.NewIndex
	position := slices.Index(getColumnIDs(index.Columns), column)
	index.ID, index.Columns = getReducedID(index.ID), slices.Delete(slices.Clone(index.Columns), position, position+1)
	if index.PrefixLengths != nil {
		index.PrefixLengths = slices.Delete(slices.Clone(index.PrefixLengths), position, position+1)
	}
	c.ID, c.NewIndex, c.isReduced = getReducedID(c.ID), &index, true
}

// referToReducedIndexes makes c, a change of the branch, name the reduced form of each index and index creation for whose ID isReduced is true.
func (c *Change) referToReducedIndexes(isReduced func(ID) bool) {
	if c.Object != 0 && isReduced(c.Object) {
		c.ID, c.Object = getReducedID(c.ID), getReducedID(c.Object)
		if c.Reverted.Change != 0 {
			c.Reverted.Change = getReducedID(c.Reverted.Change)
		}
	}
	for _, ids := range []*[]ID{&c.Dependents, &c.SeenChanges} {
		for _, id := range *ids {
			if isReduced(id) {
				*ids = append(slices.Clip(*ids), getReducedID(id))
			}
		}
	}
}

// findEquivalentIndex returns the other form of the index id, or nil, if a node has also dropped the scratch column from the whole index
// and both are live under one name. They then count as one index, which is shown as the whole one.
func (t *tableState) findEquivalentIndex(id ID) (other *member[IndexDefinition], isWhole bool) {
	index := findMember(t.indexes, id)
	if index == nil || index.isDropped {
		return nil, false
	}
	for position := range t.indexes {
		other = &t.indexes[position]
		if other == index || other.isDropped || other.definition.Name != index.definition.Name {
			continue
		} else if t.isReducedAlike(other, index) {
			return other, true
		} else if t.isReducedAlike(index, other) {
			return other, false
		}
	}
	return nil, false
}

// isReducedAlike reports whether reduced is the reduced form of whole, and the column that it lacks has had a drop, even an undone one.
func (t *tableState) isReducedAlike(whole, reduced *member[IndexDefinition]) bool {
	return reduced.id == getReducedID(whole.id) && !slices.ContainsFunc(getColumnIDs(whole.definition.Columns), func(id commit.ColumnID) bool {
		column := t.findColumn(id)
		return !slices.Contains(getColumnIDs(reduced.definition.Columns), id) && (column == nil || column.dropCount == 0)
	})
}

// findReducedIndex returns the reduced form that an earlier merge has given the index id of table, or nil. The branch itself has
// that form only after a refresh.
func (n *netChanges) findReducedIndex(table commit.TableID, id ID) *member[IndexDefinition] {
	if n.target.tables[table] == nil || n.branch.tables[table] != nil && findMember(n.branch.tables[table].indexes, getReducedID(id)) != nil {
		return nil
	}
	return findMember(n.target.tables[table].indexes, getReducedID(id))
}

// followEarlierReductions applies referToReducedIndexes to change for the indexes that are still reduced in the target.
func (n *netChanges) followEarlierReductions(change *Change) {
	change.referToReducedIndexes(func(id ID) bool {
		if id != change.Object {
			return n.target.applied[getReducedID(id)] || n.findReducedIndex(change.Table, id) != nil
		}
		return n.findReducedIndex(change.Table, id) != nil && !n.hasReplacedReducedIndex(change.Table, id)
	})
}

// hasReplacedReducedIndex reports whether this merge or an earlier one has returned its scratch column to the index id of table.
func (n *netChanges) hasReplacedReducedIndex(table commit.TableID, id ID) bool {
	reduced := n.findReducedIndex(table, id)
	return reduced != nil && (reduced.isDropped && findMember(n.target.tables[table].indexes, id) != nil ||
		slices.ContainsFunc(n.changes, func(change Change) bool { return change.Kind == KindDropIndex && change.Object == reduced.id }))
}

// restoreWholeIndex adds the changes that replace the reduced form of the index of creation, unless that was dropped.
func (n *netChanges) restoreWholeIndex(creation Change) {
	id := creation.NewIndex.ID
	reduced := n.findReducedIndex(creation.Table, id)
	if reduced == nil || reduced.isDropped || slices.ContainsFunc(n.changes, func(change Change) bool { return change.Kind == KindDropIndex && change.Object == id }) {
		return
	}
	whole := *creation.NewIndex
	whole.Name, creation.NewIndex = reduced.definition.Name, &whole
	if index := n.findLastChange(func(change Change) bool { return change.Kind == KindRenameIndex && change.Object == id }); index >= 0 {
		whole.Name = n.changes[index].Name
	}
	drop := DropIndex(creation.Table, reduced.id)
	drop.ID, drop.TableName, drop.TargetName = hashID("index drop", reduced.id), creation.TableName, whole.Name
	n.changes = append(n.changes, drop, creation)
}
