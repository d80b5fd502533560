package schema

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// ListFormerReferences returns the foreign keys to parent that are not in its ReferencedBy, because they, their table or parent
// are dropped. Their indexes have only Positions, and no entries. It omits those of erased tables. If a referring
// column is dropped, Child is a copy of the table in which it is live.
func (c *Catalog) ListFormerReferences(parent *Table) (keys []*ForeignKey) {
	for _, id := range slices.Sorted(maps.Keys(c.Tables)) {
		child := c.Tables[id]
		if c.IsErased(child) {
			continue
		}
		// Of the keys between the same columns, the one that lasted longest is listed.
		for _, declared := range slices.SortedStableFunc(slices.Values(c.state.tables[id].foreignKeys), compareLatestDropFirst) {
			if declared.definition.ParentID != parent.ID {
				continue
			}
			definition := c.state.showForeignKey(c.state.tables[id], declared.definition)
			child := child.includeDroppedColumns(definition.Columns)
			childPositions, childErr := child.findPositions(definition.Columns, definition.Name)
			parentPositions, parentErr := parent.findPositions(definition.ParentColumns, definition.Name)
			isListed := func(key *ForeignKey) bool {
				return key.Child.ID == id && key.HasSameColumns(&ForeignKey{ForeignKeyDefinition: definition}) &&
					slices.Equal(key.ParentIndex.Positions[:key.ColumnCount], parentPositions)
			}
			if childErr != nil || parentErr != nil || slices.ContainsFunc(parent.ReferencedBy, isListed) || slices.ContainsFunc(keys, isListed) ||
				!child.hasSameKeys(childPositions, parent, parentPositions) {
				continue
			}
			keys = append(keys, &ForeignKey{
				ForeignKeyDefinition: definition, ColumnCount: len(childPositions), Drops: c.listForeignKeyDrops(id, declared.id),
				Child: child, ChildIndex: &Index{Positions: childPositions}, Parent: parent, ParentIndex: &Index{Positions: parentPositions},
			})
		}
	}
	return keys
}

// includeDroppedColumns returns t, or a copy of it that has the dropped ones of references as its last live columns.
func (t *Table) includeDroppedColumns(references []ColumnReference) *Table {
	for _, reference := range references {
		index := slices.IndexFunc(t.DroppedColumns, func(column *Column) bool { return column.ID == reference.ID && column.IsStored })
		if index < 0 {
			continue
		}
		column, position := t.DroppedColumns[index], len(t.Columns)
		t = new(*t)
		t.Columns, t.DroppedColumns = append(slices.Clip(t.Columns), column), slices.Delete(slices.Clone(t.DroppedColumns), index, index+1)
		if uint(column.ID) < uint(len(t.creationPositions)) {
			t.creationPositions = slices.Clone(t.creationPositions)
			t.creationPositions[column.ID] = position
		} else {
			t.addedColumns = append([]addedColumn{{id: column.ID, position: position}}, t.addedColumns...)
		}
	}
	return t
}

// HasSameColumns reports whether other, a foreign key of the same table in any catalog, refers by the columns of k.
func (k *ForeignKey) HasSameColumns(other *ForeignKey) bool {
	return slices.EqualFunc(k.Columns, other.Columns, func(left, right ColumnReference) bool { return left.ID == right.ID })
}

func compareLatestDropFirst(left, right member[ForeignKeyDefinition]) int {
	return cmp.Compare(cmp.Or(right.dropClock, causal.MaxClock), cmp.Or(left.dropClock, causal.MaxClock))
}

func (c *Catalog) listForeignKeyDrops(table commit.TableID, key ID) (drops []Record) {
	for _, record := range c.records {
		for index := range record.Changes {
			if change := &record.Changes[index]; change.Kind == KindDropForeignKey && change.Table == table && change.Object == key {
				drops = append(drops, record)
			}
		}
	}
	return drops
}

// ListLastForeignKeys returns the foreign keys of child that have a parent and, for columns without one, the last that was dropped, alone or with child, if its
// parent is live and still has a unique index on the referenced columns. The ChildIndex of a dropped one has only Positions.
func (c *Catalog) ListLastForeignKeys(child *Table) []*ForeignKey {
	keys, state := slices.DeleteFunc(slices.Clone(child.ForeignKeys), func(key *ForeignKey) bool { return key.Parent == nil }), c.state.tables[child.ID]
	for _, declared := range slices.SortedStableFunc(slices.Values(state.foreignKeys), compareLatestDropFirst) {
		definition, parent := c.state.showForeignKey(state, declared.definition), c.Tables[declared.definition.ParentID]
		key := &ForeignKey{ForeignKeyDefinition: definition, ColumnCount: len(definition.Columns), Child: child, Parent: parent, DropClock: declared.dropClock}
		if !declared.isDropped && child.Drop == nil || parent == nil || parent.Drop != nil || slices.ContainsFunc(keys, key.HasSameColumns) {
			continue
		}
		childPositions, childErr := child.findPositions(definition.Columns, definition.Name)
		parentPositions, parentErr := parent.findPositions(definition.ParentColumns, definition.Name)
		if childErr != nil || parentErr != nil || !child.hasSameKeys(childPositions, parent, parentPositions) {
			continue
		}
		if key.ChildIndex, key.ParentIndex = (&Index{Positions: childPositions}), parent.findUniqueIndex(parentPositions); key.ParentIndex != nil {
			c.state.setOtherTargets(key, state)
			keys = append(keys, key)
		}
	}
	return keys
}

// hasSameKeys reports whether the columns at positions can refer to those of parent at parentPositions.
func (t *Table) hasSameKeys(positions []int, parent *Table, parentPositions []int) bool {
	return slices.EqualFunc(positions, parentPositions, func(from, to int) bool {
		return t.Columns[from].Type.HasSameKeys(parent.Columns[to].Type) && t.Columns[from].Type.HasOrderedKey()
	})
}
