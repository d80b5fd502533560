package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/schema"
)

// This file chooses the version of a column's collation; see value.Collation. A declared column gets the current one, unless its
// comment has legacyCollationOption or its keys must equal those of a column with version 1.

// legacyCollationOption is shown at the end of a column's comment, so that a dump keeps the version. The catalog has it in the type.
const legacyCollationOption = "mesh:collation_version=1"

func formatColumnComment(column *schema.Column) string {
	if !column.Type.HasLegacyCollation() {
		return column.Comment
	} else if column.Comment == "" {
		return legacyCollationOption
	}
	return column.Comment + " " + legacyCollationOption
}

// applyCollationOption is the inverse of formatColumnComment.
func applyCollationOption(column *schema.ColumnDefinition) {
	if comment, isLegacy := strings.CutSuffix(column.Comment, legacyCollationOption); isLegacy {
		column.Comment, column.Type = strings.TrimSuffix(comment, " "), column.Type.WithLegacyCollation(true)
	}
}

// adoptCollationVersion gives column the version of other, which can be nil, if their keys differ in nothing else.
func adoptCollationVersion(column *schema.ColumnDefinition, other *schema.ColumnDefinition) (isChanged bool) {
	if column == nil || other == nil || column.Type.HasSameKeys(other.Type) {
		return false
	}
	adopted := column.Type.WithLegacyCollation(other.Type.HasLegacyCollation())
	if isChanged = adopted.HasSameKeys(other.Type); isChanged {
		column.Type = adopted
	}
	return isChanged
}

// findColumnDefinition returns nil if table is nil or lacks the column.
func findColumnDefinition(table *schema.Table, name string) *schema.ColumnDefinition {
	if table == nil || table.GetColumn(name) == nil {
		return nil
	}
	return &table.GetColumn(name).ColumnDefinition
}

// matchReferencedCollations gives the columns of a new table the versions of those that they refer to, and of those whose foreign
// keys await a table with its name.
func matchReferencedCollations(ctx *sql.Context, database *schema.Database, branchName string, table *schema.TableDefinition) error {
	findNewColumn := func(name string) *schema.ColumnDefinition {
		if index := slices.IndexFunc(table.Columns, func(column schema.ColumnDefinition) bool { return strings.EqualFold(column.Name, name) }); index >= 0 {
			return &table.Columns[index]
		}
		return nil
	}
	source, err := getTransaction(ctx).openForWrite(ctx, branchName)
	if err != nil {
		return err
	}
	isNewTable := func(key *schema.ForeignKeyDefinition) bool {
		return strings.EqualFold(key.ParentTable, table.Name) && (key.ParentDatabase == "" || strings.EqualFold(key.ParentDatabase, database.Name))
	}
	for _, child := range source.GetCatalog().Tables {
		for _, key := range child.ForeignKeys {
			for index := 0; index < len(key.Columns) && child.Drop == nil && key.Parent == nil && isNewTable(&key.ForeignKeyDefinition); index++ {
				adoptCollationVersion(findNewColumn(key.ParentColumns[index].Name), findColumnDefinition(child, key.Columns[index].Name))
			}
		}
	}
	for _, refersToItself := range []bool{false, true} {
		for _, key := range table.ForeignKeys {
			parent, _, _ := findTableDefinition(ctx, joinDatabaseName(key.ParentDatabase, branchName), key.ParentTable) // the catalog reports errors
			for index := 0; index < min(len(key.Columns), len(key.ParentColumns)) && isNewTable(&key) == refersToItself; index++ {
				referenced := findColumnDefinition(parent, key.ParentColumns[index].Name)
				if refersToItself {
					referenced = findNewColumn(key.ParentColumns[index].Name)
				}
				adoptCollationVersion(findNewColumn(key.Columns[index].Name), referenced)
			}
		}
	}
	return nil
}

// listCollationChanges returns the changes that give the columns of a new foreign key the versions of those that they refer to.
func (a alteration) listCollationChanges(key schema.ForeignKeyDefinition) (changes []schema.Change) {
	parent, _, _ := findTableDefinition(a.ctx, joinDatabaseName(key.ParentDatabase, a.branchName), key.ParentTable) // the catalog reports errors
	for index := range min(len(key.Columns), len(key.ParentColumns)) {
		if column := a.table.GetColumn(key.Columns[index].Name); column != nil {
			if definition := column.ColumnDefinition; adoptCollationVersion(&definition, findColumnDefinition(parent, key.ParentColumns[index].Name)) {
				changes = append(changes, schema.ModifyColumn(a.table.ID, column.ID, definition, schema.ColumnOrder{}))
			}
		}
	}
	return changes
}

// matchParentCollations applies listCollationChanges, and returns the alteration of the resulting table.
func (a alteration) matchParentCollations(key schema.ForeignKeyDefinition) (_ alteration, err error) {
	changes := a.listCollationChanges(key)
	if slices.ContainsFunc(changes, func(change schema.Change) bool {
		return slices.Contains(a.table.Primary.Positions, a.table.GetPosition(change.Column))
	}) {
		err = a.replacePrimaryKey(func(table *schema.TableDefinition) {
			for _, change := range changes {
				table.Columns[a.table.GetPosition(change.Column)] = *change.NewColumn
			}
		})
	} else {
		err = a.apply(changes...)
	}
	if err == nil {
		a.table, _, err = findTableDefinition(a.ctx, joinDatabaseName(a.table.DatabaseName, a.branchName), a.table.Name)
	}
	return a, err
}

// keepKeyCollation gives the new definition of column its present version, if the primary key or a foreign key has the column.
func (a alteration) keepKeyCollation(column *schema.Column, definition *schema.ColumnDefinition) {
	keyColumns := slices.Clone(a.table.Primary.Columns)
	for _, key := range a.table.ForeignKeys {
		keyColumns = append(keyColumns, key.Columns...)
	}
	for _, key := range a.table.ReferencedBy {
		keyColumns = append(keyColumns, key.ParentColumns...)
	}
	if slices.Contains(schema.GetColumnNames(keyColumns), column.Name) && adoptCollationVersion(definition, &column.ColumnDefinition) {
		a.ctx.Warn(mysql.ERUnknownError, "column %s keeps the version of its collation, because it is in a primary key or foreign key", column.Name)
	}
}
