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
// That index outlives the key, whereas meshdb's is hidden and ends with it. isImplicit is false if table never had such a key.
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
		} else if clause.Action == sqlparser.RenameStr {
			return true, changeSchema(ctx, branchName, schema.CreateIndex(table.ID, schema.IndexDefinition{Name: clause.ToName.String(), Columns: key.Columns}))
		} else if live := table.GetForeignKey(key.Name); live != nil && live.ChildIndex.Hidden {
			return true, mysql.NewSQLError(errorIndexNeeded, "", "Cannot drop index '%s': needed in the foreign key constraint %s", name, key.Name)
		}
		return true, nil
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
