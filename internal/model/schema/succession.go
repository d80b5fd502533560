package schema

import (
	"cmp"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// This file describes the history of names and foreign keys, for the rules that must outlast a migration.

// Succession is the creation of a table under a name that an older table had.
type Succession struct {
	Previous, Next *Table
	// NameIndex is the index of that name among those that Previous has had, and IsLastName is true if it had no other afterwards.
	NameIndex  int
	IsLastName bool
}

// ListSuccessions returns every Succession between replicated tables, in the order of the creation of Next.
func (c *Catalog) ListSuccessions() (successions []Succession) {
	lastHolders := map[[2]string]*tableState{}
	for _, table := range c.ListTablesByCreation() {
		next := c.state.tables[table.ID]
		for _, name := range next.heldNames {
			previous := lastHolders[c.state.qualifyName(name)]
			if lastHolders[c.state.qualifyName(name)] = next; previous == nil || previous == next {
				continue
			}
			succession := Succession{Previous: c.Tables[previous.id], Next: table}
			for index, held := range previous.heldNames {
				if c.state.qualifyName(held) == c.state.qualifyName(name) {
					succession.NameIndex, succession.IsLastName = index, index == len(previous.heldNames)-1
				}
			}
			successions = append(successions, succession)
		}
	}
	return successions
}

// ListTablesByCreation returns the live and dropped replicated tables, oldest first.
func (c *Catalog) ListTablesByCreation() (tables []*Table) {
	for _, table := range c.Tables {
		if !table.IsLocal {
			tables = append(tables, table)
		}
	}
	slices.SortFunc(tables, func(left, right *Table) int {
		return cmp.Or(c.compareCreations(left.ID, right.ID), cmp.Compare(left.ID, right.ID))
	})
	return tables
}

// GetCreationClock returns the clock of the first creation of table.
func (c *Catalog) GetCreationClock(table *Table) causal.Clock {
	return c.state.tables[table.ID].creationClock
}

// qualifyName returns the lowercase names of the database and the table. A database that is created again has another ID.
func (s *state) qualifyName(name tableName) [2]string {
	return [2]string{strings.ToLower(s.databases[name.database].name), strings.ToLower(name.name)}
}

// FindNameIndex returns the first index of a name among those that table has had, or zero if it never had that name.
func (c *Catalog) FindNameIndex(table *Table, databaseName, name string) int {
	return max(0, slices.IndexFunc(c.state.tables[table.ID].heldNames, func(held tableName) bool {
		return c.state.qualifyName(held) == [2]string{strings.ToLower(databaseName), strings.ToLower(name)}
	}))
}

// FindReplacingColumn returns the column id of table if it is live. Otherwise it returns the live column that has replaced it under one of
// its names, or nil.
func (c *Catalog) FindReplacingColumn(table *Table, id commit.ColumnID) *Column {
	state := c.state.tables[table.ID]
	column := state.findColumn(id)
	for column != nil && column.drop != nil {
		column = cmp.Or(c.findNextHolder(state, column.Name, c.getRecordClock(column.origin)), c.findHolderOfFormerName(state, column))
	}
	if column == nil || table.GetPosition(column.id) < 0 {
		return nil
	}
	return table.Columns[table.GetPosition(column.id)]
}

// findHolderOfFormerName returns the column that took an earlier name of dropped, or nil. Unless the drop is of format 4, no other column may have been
// added between the rename and the drop, since that can be the real replacement.
func (c *Catalog) findHolderOfFormerName(table *tableState, dropped *columnState) *columnState {
	var added []commit.ColumnID // since the last rename
	name := dropped.created.Name
	for _, record := range c.records {
		for _, change := range record.Changes {
			switch {
			case change.Table != table.id:
			case change.Kind == KindAddColumn && !slices.Contains(added, change.Column):
				added = append(added, change.Column)
			case change.Kind == KindModifyColumn && change.Column == dropped.id && change.NewColumn.Name != name:
				added, name = nil, change.NewColumn.Name
			case change.Kind == KindDropColumn && change.Column == dropped.id:
				for _, held := range slices.Backward(dropped.heldNames) {
					holder := c.findNextHolder(table, held, c.getRecordClock(dropped.origin))
					if holder != nil && (change.SeenForeignKeys == nil || slices.Equal(added, []commit.ColumnID{holder.id})) {
						return holder
					}
				}
			}
		}
	}
	return nil
}

// IsDroppedByFormat4 reports whether changes of kind have dropped a column or foreign key of table, or with a zero id the table, and all are of
// formats 1 to 4.
func (c *Catalog) IsDroppedByFormat4(kind Kind, table commit.TableID, id uint64) (isDropped bool) {
	for _, record := range c.records {
		for index := range record.Changes {
			if change := &record.Changes[index]; change.Kind == kind && change.Table == table && uint64(change.Column)|uint64(change.Object) == id {
				if isDropped = change.SeenForeignKeys == nil; !isDropped {
					return false
				}
			}
		}
	}
	return isDropped
}

// FindCopiedColumn returns the ID of the first column of next that has had the last name of the column id of previous, or zero.
func (c *Catalog) FindCopiedColumn(previous *Table, id commit.ColumnID, next *Table) commit.ColumnID {
	column := c.state.tables[previous.ID].findColumn(id)
	if replacing := c.FindReplacingColumn(previous, id); replacing != nil {
		column = c.state.tables[previous.ID].findColumn(replacing.ID)
	}
	if column != nil {
		if copied := c.findNextHolder(c.state.tables[next.ID], column.Name, 0); copied != nil {
			return copied.id
		}
	}
	return 0
}

// findNextHolder returns the oldest column of table that has had name and was created after the clock after, or nil.
func (c *Catalog) findNextHolder(table *tableState, name string, after causal.Clock) (oldest *columnState) {
	for index := range table.columns {
		column := &table.columns[index]
		if !slices.Contains(column.heldNames, strings.ToLower(name)) {
			continue
		}
		if clock := c.getRecordClock(column.origin); clock > after && (oldest == nil || clock < c.getRecordClock(oldest.origin)) {
			oldest = column
		}
	}
	return oldest
}

// getRecordClock returns causal.MaxClock for a change that is only planned.
func (c *Catalog) getRecordClock(dot causal.Dot) causal.Clock {
	if index := slices.IndexFunc(c.records, func(record Record) bool { return record.Dot == dot }); index >= 0 {
		return c.records[index].Clock
	}
	return causal.MaxClock
}

// HasOnlyColumnsOf reports whether other has had the name of each column with which table was created.
func (c *Catalog) HasOnlyColumnsOf(table, other *Table) bool {
	state := c.state.tables[table.ID]
	return !slices.ContainsFunc(state.columns, func(column columnState) bool {
		return column.origin == state.origin && !column.isHidden && c.findNextHolder(c.state.tables[other.ID], column.created.Name, 0) == nil
	})
}

// MayHaveOtherKeys reports whether a node can have encoded the key components of column, of table, under another type.
func (c *Catalog) MayHaveOtherKeys(table *Table, column *Column) bool {
	return c.state.tables[table.ID].findColumn(column.ID).mayHaveOtherKeys
}

// Declaration is one creation of a foreign key, which need not be valid any more.
type Declaration struct {
	ForeignKeyDefinition
	// DroppedAt is causal.MaxClock unless the constraint is dropped.
	DeclaredAt, DroppedAt causal.Clock
	// SeenKeys is the Change.SeenForeignKeys of the creation.
	SeenKeys []ID
}

// ListDeclarations is ListDeclaredForeignKeys with the history of each key.
func (c *Catalog) ListDeclarations(id commit.TableID) (declarations []Declaration) {
	table := c.state.tables[id]
	for _, declared := range table.foreignKeys {
		declaration := Declaration{
			ForeignKeyDefinition: c.state.showForeignKey(table, declared.definition),
			DeclaredAt:           c.getRecordClock(declared.origin), DroppedAt: cmp.Or(declared.dropClock, causal.MaxClock),
		}
		if index := slices.IndexFunc(table.changes, func(applied appliedChange) bool {
			return applied.Kind == KindAddForeignKey && applied.NewForeignKey.ID == declared.id
		}); index >= 0 {
			declaration.SeenKeys = table.changes[index].SeenForeignKeys
		}
		declarations = append(declarations, declaration)
	}
	return declarations
}

// listForeignKeyIDs returns the IDs of the foreign keys that t has or had. The result is not nil.
func (t *tableState) listForeignKeyIDs() []ID {
	ids := []ID{}
	for _, declared := range t.foreignKeys {
		ids = append(ids, declared.id)
	}
	return ids
}
