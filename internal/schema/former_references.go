package schema

import (
	"maps"
	"slices"
)

// ListFormerReferences returns the foreign keys to parent that are not in its ReferencedBy, because they, their table or parent
// are dropped. Their indexes have only Positions, and no entries.
func (c *Catalog) ListFormerReferences(parent *Table) (keys []*ForeignKey) {
	for _, id := range slices.Sorted(maps.Keys(c.Tables)) {
		child := c.Tables[id]
		for _, declared := range c.state.tables[id].foreignKeys {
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
				ForeignKeyDefinition: definition, ColumnCount: len(childPositions),
				Child: child, ChildIndex: &Index{Positions: childPositions}, Parent: parent, ParentIndex: &Index{Positions: parentPositions},
			})
		}
	}
	return keys
}
