package schema

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// ListFormerReferences returns the foreign keys to parent that are not in its ReferencedBy, because they, their table or parent
// are dropped. Their indexes have only Positions, and no entries. It omits those of erased tables.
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
			childPositions, childErr := child.findPositions(definition.Columns, definition.Name)
			parentPositions, parentErr := parent.findPositions(definition.ParentColumns, definition.Name)
			isListed := func(key *ForeignKey) bool {
				return key.Child == child && slices.Equal(key.ChildIndex.Positions[:key.ColumnCount], childPositions) &&
					slices.Equal(key.ParentIndex.Positions[:key.ColumnCount], parentPositions)
			}
			if childErr != nil || parentErr != nil || slices.ContainsFunc(parent.ReferencedBy, isListed) || slices.ContainsFunc(keys, isListed) ||
				!slices.EqualFunc(childPositions, parentPositions, func(from, to int) bool {
					return child.Columns[from].Type.HasSameKeys(parent.Columns[to].Type) && child.Columns[from].Type.HasOrderedKey()
				}) {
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
