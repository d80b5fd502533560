package backend

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
)

// AlterImplicitIndex drops or renames the index that MySQL gives a foreign key, under the name of the key or of its first column.
// That index outlives the key, whereas meshdb's is hidden and ends with it. isImplicit is false if table never had such a key, or the
// index is gone. The catalog records that as the creation and drop of an index with its name.
func AlterImplicitIndex(ctx *sql.Context, databaseName string, table *schema.Table, clause *sqlparser.IndexSpec) (isImplicit bool, _ error) {
	const errorIndexNeeded = 1553
	_, branchName := SplitDatabaseName(databaseName)
	source, err := getTransaction(ctx).open(ctx, branchName)
	if err != nil {
		return false, err
	}
	name := cmp.Or(clause.FromName.String(), clause.ToName.String())
	for _, key := range slices.Backward(source.GetCatalog().ListDeclaredForeignKeys(table.ID)) {
		if !strings.EqualFold(key.Name, name) && !strings.EqualFold(key.Columns[0].Name, name) {
			continue
		}
		live := table.GetForeignKey(key.Name)
		isNeeded := live != nil && live.ChildIndex.Hidden
		if isNeeded && clause.Action != sqlparser.RenameStr {
			return true, mysql.NewSQLError(errorIndexNeeded, "", "Cannot drop index '%s': needed in the foreign key constraint %s", name, key.Name)
		} else if !isNeeded && (source.GetCatalog().IsIndexDroppedSince(table.ID, key.Name, key.ID) || source.GetCatalog().IsIndexDroppedSince(table.ID, name, key.ID) ||
			slices.ContainsFunc(schema.GetColumnNames(key.Columns), func(column string) bool { return table.GetColumn(column) == nil })) {
			break
		}
		if err := changeSchema(ctx, branchName, schema.CreateIndex(table.ID, schema.IndexDefinition{Name: name, Columns: key.Columns})); err != nil {
			return true, err
		}
		table, _, err := findTableDefinition(ctx, databaseName, table.Name)
		if err != nil {
			return true, err
		}
		changes := []schema.Change{schema.DropIndex(table.ID, table.GetIndex(name).ID)}
		if clause.Action == sqlparser.RenameStr {
			changes = append(changes, schema.CreateIndex(table.ID, schema.IndexDefinition{Name: clause.ToName.String(), Columns: key.Columns}))
		}
		return true, changeSchema(ctx, branchName, changes...)
	}
	return false, nil
}

// listImplicitIndexes returns copies of the hidden indexes of table's foreign keys, with the names that MySQL gives them.
func listImplicitIndexes(table *schema.Table) (indexes []*schema.Index) {
	for _, key := range table.ForeignKeys {
		if key.ChildIndex == nil || !key.ChildIndex.Hidden || slices.ContainsFunc(indexes, func(listed *schema.Index) bool { return listed.ID == key.ChildIndex.ID }) {
			continue
		}
		named := *key.ChildIndex
		if named.Name = key.Name; strings.Contains(key.Name, "_ibfk_") && table.GetIndex(key.Columns[0].Name) == nil {
			named.Name = key.Columns[0].Name
		}
		indexes = append(indexes, &named)
	}
	return indexes
}
