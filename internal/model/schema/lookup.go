package schema

import (
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// findByName returns the item with that name, compared without case, or nil.
func findByName[T any](items []*T, name string, getName func(*T) string) *T {
	for _, item := range items {
		if strings.EqualFold(getName(item), name) {
			return item
		}
	}
	return nil
}

// GetDatabase returns the live database with that name, compared without case, or nil.
func (c *Catalog) GetDatabase(name string) *Database {
	return findByName(c.Databases, name, func(database *Database) string { return database.Name })
}

// GetTable returns the live table with that name, compared without case, or nil.
func (d *Database) GetTable(name string) *Table {
	return findByName(d.Tables, name, func(table *Table) string { return table.Name })
}

// GetObject returns the stored object of that kind and name, compared without case, or nil.
func (d *Database) GetObject(kind ObjectKind, name string) *StoredObject {
	return findObject(d.Objects, kind, name)
}

// GetInactiveObject is GetObject for a view whose name a table has, or a trigger without its table.
func (d *Database) GetInactiveObject(kind ObjectKind, name string) *StoredObject {
	return findObject(d.inactiveObjects, kind, name)
}

func findObject(objects []*StoredObject, kind ObjectKind, name string) *StoredObject {
	for _, object := range objects {
		if object.Kind == kind && strings.EqualFold(object.Name, name) {
			return object
		}
	}
	return nil
}

// GetColumn returns the live column with that name, compared without case, or nil.
func (t *Table) GetColumn(name string) *Column {
	return findByName(t.Columns, name, func(column *Column) string { return column.Name })
}

// GetIndex returns the declared secondary index with that name, compared without case, or nil.
func (t *Table) GetIndex(name string) *Index {
	if index := findByName(t.Indexes, name, func(index *Index) string { return index.Name }); index != nil && !index.Hidden {
		return index
	}
	return findByName(t.FulltextIndexes, name, func(index *Index) string { return index.Name })
}

func (t *Table) isIndexNameTaken(name string) bool {
	return t.GetIndex(name) != nil || strings.EqualFold(name, PrimaryKeyName)
}

// GetForeignKey returns the foreign key with that name, compared without case, or nil.
func (t *Table) GetForeignKey(name string) *ForeignKey {
	return findByName(t.ForeignKeys, name, func(foreignKey *ForeignKey) string { return foreignKey.Name })
}

// GetCheck returns the check with that name, compared without case, or nil.
func (t *Table) GetCheck(name string) *Check {
	return findByName(t.Checks, name, func(check *Check) string { return check.Name })
}

// ListDeclaredForeignKeys returns every foreign key that a table has or had, in the order of their creation.
func (c *Catalog) ListDeclaredForeignKeys(id commit.TableID) (keys []ForeignKeyDefinition) {
	if table := c.state.tables[id]; table != nil {
		for _, declared := range table.foreignKeys {
			keys = append(keys, c.state.showForeignKey(table, declared.definition))
		}
	}
	return keys
}

// IsIndexDroppedSince reports whether an index with the name has been dropped from a table since its foreign key was created.
func (c *Catalog) IsIndexDroppedSince(table commit.TableID, name string, foreignKey ID) (isDropped bool) {
	for _, record := range c.records {
		for _, change := range record.Changes {
			if change.Table == table && change.Kind == KindDropIndex && strings.EqualFold(change.TargetName, name) {
				isDropped = true
			} else if change.Table == table && change.Kind == KindAddForeignKey && change.NewForeignKey.ID == foreignKey {
				isDropped = false
			}
		}
	}
	return isDropped
}

// ListRestoredTables returns the tables whose drop the commit dot has undone.
func (c *Catalog) ListRestoredTables(dot causal.Dot) (tables []*Table) {
	if index := slices.IndexFunc(c.records, func(record Record) bool { return record.Dot == dot }); index >= 0 {
		for _, change := range c.records[index].Changes {
			if table := c.Tables[change.Table]; change.Kind == KindRestoreTable && table != nil {
				tables = append(tables, table)
			}
		}
	}
	return tables
}
