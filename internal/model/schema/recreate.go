package schema

import "slices"

// GetDefinition returns a definition that creates a table like t. The caller can modify it.
func (t *Table) GetDefinition() TableDefinition {
	definition := TableDefinition{Name: t.Name, TableOptions: t.TableOptions}
	for _, column := range t.Columns {
		if !column.Hidden {
			definition.Columns = append(definition.Columns, column.ColumnDefinition)
		}
	}
	if !t.Columns[t.Primary.Positions[0]].Hidden {
		definition.PrimaryKey = GetColumnNames(t.Primary.Columns)
	}
	for _, index := range slices.Concat(t.Indexes, t.FulltextIndexes) {
		if !index.Hidden {
			copied := index.IndexDefinition
			copied.Columns, copied.PrefixLengths = slices.Clone(copied.Columns), slices.Clone(copied.PrefixLengths)
			definition.Indexes = append(definition.Indexes, copied)
		}
	}
	for _, foreignKey := range t.ForeignKeys {
		copied := foreignKey.ForeignKeyDefinition
		copied.Columns, copied.ParentColumns = slices.Clone(copied.Columns), slices.Clone(copied.ParentColumns)
		definition.ForeignKeys = append(definition.ForeignKeys, copied)
	}
	for _, check := range t.Checks {
		definition.Checks = append(definition.Checks, check.CheckDefinition)
	}
	return definition
}

// RecreateTable returns the changes that replace an empty table by one with another definition, such
// as another primary key. Foreign keys that refer to the table move to its replacement, by name.
func RecreateTable(table *Table, definition TableDefinition) []Change {
	return []Change{DropTable(table.ID), CreateTable(table.DatabaseID, definition)}
}
