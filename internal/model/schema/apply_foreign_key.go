package schema

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
)

func (t *tableState) addForeignKey(definition ForeignKeyDefinition, origin causal.Dot) {
	if findMember(t.foreignKeys, definition.ID) == nil {
		t.foreignKeys = addMember(t.foreignKeys, definition.ID, origin, definition)
	}
	for _, reference := range definition.Columns {
		// A node with other records may have widened the column, even if this replay never does.
		if column := t.findColumn(reference.ID); column != nil && isNarrowInteger(column.Type) {
			column.mayHoldOtherTypes = true
		}
	}
}

// extendForeignKey adds what the author of change, which adds a foreign key, has recorded. An equal, earlier change can be of an earlier format.
func (t *tableState) extendForeignKey(change *Change) {
	if key := findMember(t.foreignKeys, change.NewForeignKey.ID); key != nil {
		key.predecessor, key.copyMasks = cmp.Or(key.predecessor, change.Predecessor), uniteMasks(key.copyMasks, change.CopyMasks)
	}
}

// findPreviousDropClock returns ForeignKey.PreviousDropClock for definition.
func (t *tableState) findPreviousDropClock(definition *ForeignKeyDefinition) (clock causal.Clock) {
	for _, other := range t.foreignKeys {
		if other.definition.ParentID == definition.ParentID && slices.Equal(getColumnIDs(other.definition.Columns), getColumnIDs(definition.Columns)) &&
			slices.Equal(getColumnIDs(other.definition.ParentColumns), getColumnIDs(definition.ParentColumns)) {
			clock = max(clock, other.dropClock)
		}
	}
	return clock
}

// bindForeignKeys binds each foreign key without a live parent to the table that has the parent's name. One that
// the author of the parent's drop had not seen stays unbound, because nobody chose that table's rows for its children.
// A legacy drop releases every foreign key, since later commits can depend on that binding.
func (e *editor) bindForeignKeys() {
	for id, child := range e.tables {
		for i := 0; i < len(child.foreignKeys) && child.drop == nil; i++ {
			foreignKey := &child.foreignKeys[i]
			parent := e.tables[foreignKey.definition.ParentID]
			if foreignKey.isDropped || parent != nil && (parent.drop == nil || !parent.hasLegacyDrop && !slices.Contains(parent.knownDependents, foreignKey.id)) {
				continue
			}
			definition := e.showForeignKey(child, foreignKey.definition)
			if parent := e.findLiveTable(tableName{e.findLiveDatabase(definition.ParentDatabase), definition.ParentTable}); parent != nil {
				definition.bindParent(parent)
				e.editTable(id).foreignKeys[i].definition = definition
			}
		}
	}
}

// hadReferencedHolder reports whether a live table has or had a foreign key to a dropped table with the given name.
func (s *state) hadReferencedHolder(name tableName) bool {
	for _, child := range s.tables {
		if child.drop == nil && slices.ContainsFunc(child.foreignKeys, func(key member[ForeignKeyDefinition]) bool {
			parent := s.tables[key.definition.ParentID]
			return parent != nil && parent.drop != nil && parent.name.toLower() == name.toLower()
		}) {
			return true
		}
	}
	return false
}

// bindParent leaves the ID of a missing parent column zero, which makes the foreign key a Conflict.
func (d *ForeignKeyDefinition) bindParent(parent *tableState) {
	d.ParentID, d.ParentColumns = parent.id, slices.Clone(d.ParentColumns)
	for i, reference := range d.ParentColumns {
		d.ParentColumns[i].ID = 0
		if column := parent.findLiveColumn(reference.Name); column != nil && !column.isHidden {
			d.ParentColumns[i].ID = column.id
		}
	}
}
