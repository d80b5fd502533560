package schema

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"meshdb/internal/model/commit"
)

// buildCatalog derives the valid schema of a state. It reuses the columns, indexes and checks of the
// tables that previous, which can be nil, built from the same table state.
func buildCatalog(s *state, previous *Catalog) *Catalog {
	c := &Catalog{
		Tables: make(map[commit.TableID]*Table, len(s.tables)), state: s, resembledTables: new(sync.Map),
		builtTables: make(map[*tableState]*builtTable, len(s.tables)), allConflicts: slices.Concat(s.conflicts, s.listRepetitionConflicts(), s.listUnseenObjectConflicts(), s.listCredentialConflicts()),
	}
	databases := make(map[ID]*Database, len(s.databases))
	for id, database := range s.databases {
		if !database.isDropped {
			databases[id] = &Database{ID: id, Name: database.name, Collation: database.collation}
			c.Databases = append(c.Databases, databases[id])
		}
	}
	slices.SortFunc(c.Databases, func(a, b *Database) int { return cmp.Compare(a.Name, b.Name) })

	// Foreign keys point from table to table, so every catalog needs its own copy of each Table.
	ids := slices.Sorted(maps.Keys(s.tables))
	for _, id := range ids {
		source := s.tables[id]
		var built *builtTable
		if previous != nil {
			built = previous.builtTables[source]
		}
		if built == nil {
			built = buildTable(source)
		}
		table := built.Table
		table.DatabaseName = s.databases[table.DatabaseID].name
		c.builtTables[source], c.Tables[id] = built, &table
		c.allConflicts = append(c.allConflicts, built.conflicts...)
		if table.Drop == nil {
			databases[table.DatabaseID].Tables = append(databases[table.DatabaseID].Tables, &table)
		}
	}
	for _, database := range c.Databases {
		slices.SortFunc(database.Tables, func(a, b *Table) int { return cmp.Compare(a.Name, b.Name) })
		c.buildObjects(database)
	}
	for _, id := range ids {
		if c.Tables[id].Drop == nil {
			c.buildForeignKeys(c.Tables[id])
		}
	}

	slices.SortStableFunc(c.allConflicts, func(a, b Conflict) int { return cmp.Compare(a.ID, b.ID) })
	for _, conflict := range c.allConflicts {
		if !s.dismissed[conflict.ID] {
			c.Conflicts = append(c.Conflicts, conflict)
		}
	}
	return c
}

func (c *Catalog) buildForeignKeys(child *Table) {
	source := c.state.tables[child.ID]
	for _, declared := range source.foreignKeys {
		if declared.isDropped {
			continue
		}
		definition := c.state.showForeignKey(source, declared.definition)
		report := func(topic string, cause error) {
			change := AddForeignKey(child.ID, definition)
			c.allConflicts = append(c.allConflicts, source.newMemberConflict(declared.id, topic, declared.origin, &change, cause))
		}
		foreignKey, err := c.buildForeignKey(child, definition)
		if err != nil {
			report("invalid", err)
		}
		if foreignKey == nil {
			continue
		}
		if column := foreignKey.FindNotNullColumn(); column != nil {
			report("SET NULL", newError(ErrInvalidForeignKey, "%s cannot set the NOT NULL column %s to NULL", definition.Name, column.Name))
			c.allConflicts[len(c.allConflicts)-1].isAllowed = true // the SQL layer refuses it with MySQL's error
		}
		foreignKey.PreviousDropClock = source.findPreviousDropClock(&definition)
		isTaken := func(name string) bool { return child.GetForeignKey(name) != nil }
		if foreignKey.Name, err = claimName(definition.Name, declared.id, isTaken, ErrConstraintExists); err != nil {
			report("name "+definition.Name, err)
		}
		child.ForeignKeys = append(child.ForeignKeys, foreignKey)
		if foreignKey.Parent != nil {
			foreignKey.Parent.ReferencedBy = append(foreignKey.Parent.ReferencedBy, foreignKey)
		}
	}
}

// buildForeignKey can return both a foreign key that waits for a parent and the reason that it does.
func (c *Catalog) buildForeignKey(child *Table, definition ForeignKeyDefinition) (*ForeignKey, error) {
	childPositions, err := child.findPositions(definition.Columns, "foreign key "+definition.Name)
	if err != nil {
		return nil, err
	}
	foreignKey := &ForeignKey{ForeignKeyDefinition: definition, ColumnCount: len(childPositions), Child: child}
	switch parent := c.Tables[definition.ParentID]; {
	case parent == nil:
	case parent.Drop != nil:
		if !slices.Contains(c.state.tables[parent.ID].knownDependents, definition.ID) {
			err = newError(ErrConcurrentChange, "table %s was dropped", parent.Name)
		}
	case parent.IsLocal != child.IsLocal:
		return nil, newError(ErrInvalidForeignKey, "%s connects the tables %s and %s, of which only one is node-local; make both node-local, or drop it",
			definition.Name, child.Name, parent.Name)
	default:
		parentPositions, err := parent.findPositions(definition.ParentColumns, "foreign key "+definition.Name)
		if err != nil {
			return nil, err
		}
		for i, position := range parentPositions {
			from, to := child.Columns[childPositions[i]], parent.Columns[position]
			if !from.Type.HasSameKeys(to.Type) || !from.Type.HasOrderedKey() {
				return nil, newError(ErrInvalidForeignKey, "in %s, %s.%s (%s) and %s.%s (%s) are incompatible",
					definition.Name, child.Name, from.Name, from.Type, parent.Name, to.Name, to.Type)
			}
		}
		foreignKey.Parent, foreignKey.ParentIndex = parent, parent.ensureIndex(parentPositions)
		c.state.setOtherTargets(foreignKey, c.state.tables[child.ID])
		foreignKey.MayHaveOtherMarks = foreignKey.RefersToUniqueIndex() && (parent.ReplacesParent ||
			slices.ContainsFunc(definition.ParentColumns, func(reference ColumnReference) bool {
				return c.state.tables[parent.ID].findColumn(reference.ID).mayHaveOtherKeys
			}))
	}
	foreignKey.ChildIndex = child.ensureIndex(childPositions)
	return foreignKey, err
}

// findPositions returns the positions of the columns that user needs.
func (t *Table) findPositions(references []ColumnReference, user string) ([]int, error) {
	positions := make([]int, len(references))
	for i, reference := range references {
		positions[i] = t.GetPosition(reference.ID)
		switch {
		case positions[i] >= 0 && t.Columns[positions[i]].MayHoldReferences:
			return nil, newError(ErrInvalidDefinition, "%s cannot use %s.%s together with the policy lazy, even a former one: a node can lack such values",
				user, t.Name, reference.Name)
		case positions[i] >= 0:
		case slices.ContainsFunc(t.DroppedColumns, func(column *Column) bool { return column.ID == reference.ID }):
			return nil, newError(ErrColumnInUse, "%s needs %s.%s", user, t.Name, reference.Name)
		default:
			return nil, newError(ErrUnknownColumn, "%s needs %s.%s", user, t.Name, reference.Name)
		}
	}
	return positions, nil
}

// ensureIndex returns an index that starts with the whole values of the columns at positions: a unique one of just those
// columns, or else the primary key, or else the shortest. It adds a hidden index if there is none.
func (t *Table) ensureIndex(positions []int) *Index {
	if index := t.findUniqueIndex(positions); index != nil {
		return index
	} else if t.Primary.startsWith(positions) {
		return t.Primary
	}
	var best *Index
	for _, index := range t.Indexes {
		if index.startsWith(positions) && (best == nil || len(index.Positions) < len(best.Positions)) {
			best = index
		}
	}
	if best == nil {
		references := t.referToPositions(positions)
		id := hashID("hidden index", t.ID, getColumnIDs(references))
		best = t.newIndex(IndexDefinition{ID: id, Name: "mesh_index_" + id.String(), Columns: references}, positions)
		best.Hidden = true
		t.Indexes = append(slices.Clip(t.Indexes), best)
	}
	return best
}

// findUniqueIndex returns a unique index of just the columns at positions, or nil.
func (t *Table) findUniqueIndex(positions []int) *Index {
	for _, index := range append([]*Index{t.Primary}, t.Indexes...) {
		if index.Unique && len(index.Positions) == len(positions) && index.startsWith(positions) {
			return index
		}
	}
	return nil
}

func (i *Index) startsWith(positions []int) bool {
	return len(i.Positions) >= len(positions) && slices.Equal(i.Positions[:len(positions)], positions) &&
		(len(i.PrefixLengths) == 0 || slices.Max(i.PrefixLengths[:len(positions)]) == 0)
}
