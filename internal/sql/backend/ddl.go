package backend

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/schema"
)

// ExecuteDDL runs node if it changes a table, and otherwise returns a nil iterator. It replaces
// go-mysql-server's executors, which rewrite rows and take several steps for what must be one change.
func ExecuteDDL(ctx *sql.Context, node sql.Node) (sql.RowIter, error) {
	var err error
	switch node := node.(type) {
	case *plan.CreateTable:
		err = createTable(ctx, node, nil)
	case *plan.TableCopier: // the caller inserts the rows
		err = createTable(ctx, node.Destination.(*plan.CreateTable), node.Source.Schema(ctx))
	case *plan.DropTable:
		err = dropTables(ctx, node)
	default:
		var isAlteration bool
		if isAlteration, err = alterTable(ctx, node); !isAlteration {
			return nil, nil
		}
	}
	return NewOkIterator(), err
}

// NewOkIterator returns the result of a statement that affects no rows.
func NewOkIterator() sql.RowIter { return sql.RowsToRowIter(sql.Row{types.NewOkResult(0)}) }

// changeSchema applies changes to the transaction's catalog, and warns of each column that they widen.
func changeSchema(ctx *sql.Context, branchName string, changes ...schema.Change) error {
	if temporary := getTransaction(ctx).temporaryTables[branchName]; temporary != nil {
		return getTransaction(ctx).alterTemporaryTable(ctx, temporary, changes)
	}
	source, err := getTransaction(ctx).openForWrite(ctx, branchName)
	if err != nil {
		return err
	}
	t := getTransaction(ctx)
	origin := schemachange.Origin{
		DroppedTables: t.Statement.droppedTables, Cutoff: t.getDropCutoff(source), RefuseDrop: func(table *schema.Table) error { return t.provider.refuseDrop(source, table) },
	}
	for _, change := range changes {
		before := source.GetCatalog()
		if err := schemachange.Apply(ctx, source.Transaction, change, origin); err != nil {
			return err
		}
		planned := source.GetLastChange()
		if err := validateSetNull(before.Tables[planned.Table], source.GetCatalog().Tables[planned.Table]); err != nil {
			return err
		}
		for _, name := range planned.Widened {
			ctx.Warn(mysql.ERUnknownError, "column %s was widened, because AUTO_INCREMENT keys have 31 bits, or 53 in a BIGINT", name)
		}
		if planned.Kind == schema.KindCreateTable {
			if err := getTransaction(ctx).provider.keys.RecordCreation(planned.Table); err != nil {
				return err
			}
		}
	}
	return nil
}

// validateSetNull refuses a change that makes a foreign key set a NOT NULL column to NULL. Either table can be nil.
func validateSetNull(before, after *schema.Table) error {
	if after == nil {
		return nil
	}
	for _, key := range after.ForeignKeys {
		wasInvalid := func(other *schema.ForeignKey) bool { return other.ID == key.ID && other.FindNotNullColumn() != nil }
		if column := key.FindNotNullColumn(); column != nil && (before == nil || !slices.ContainsFunc(before.ForeignKeys, wasInvalid)) {
			return sql.ErrForeignKeySetNullNonNullable.New(column.Name)
		}
	}
	return nil
}

func validateTableName(name string) error {
	if _, ok := systemTables[strings.ToLower(name)]; ok {
		return sql.ErrTableAlreadyExists.New(name)
	}
	return nil
}

// findDatabaseDefinition returns the current definition of a database, and the branch that it is on.
func findDatabaseDefinition(ctx *sql.Context, name string) (_ *schema.Database, branchName string, _ error) {
	found, err := findDatabase(ctx, name)
	if err != nil {
		return nil, "", err
	}
	definition, err := found.getDefinition(ctx)
	return definition, found.branchName, err
}

// findTableDefinition returns the current definition of a table, and the branch that it is on.
func findTableDefinition(ctx *sql.Context, databaseName, tableName string) (_ *schema.Table, branchName string, _ error) {
	if temporary := resolveTemporaryTable(ctx, TableName{databaseName, tableName}); temporary != nil {
		return getOnlyTable(temporary.GetCatalog()), temporary.branchName, nil
	}
	database, branchName, err := findDatabaseDefinition(ctx, databaseName)
	if err != nil {
		return nil, "", err
	}
	definition := database.GetTable(tableName)
	if definition == nil {
		return nil, "", sql.ErrTableNotFound.New(tableName)
	}
	return definition, branchName, nil
}

// createTable takes the columns of the query that will fill the table, or nil.
func createTable(ctx *sql.Context, node *plan.CreateTable, copiedColumns sql.Schema) error {
	database, branchName, err := findDatabaseDefinition(ctx, node.Db.Name())
	if err != nil {
		return err
	}
	if database.GetTable(node.Name()) != nil && !node.Temporary() || database.GetObject(schema.ObjectView, node.Name()) != nil {
		if node.IfNotExists() {
			return nil
		}
		return sql.ErrTableAlreadyExists.New(node.Name())
	}
	if err := cmp.Or(validateTableName(node.Name()), node.ValidateDefaultPosition(ctx)); err != nil {
		return err
	}
	var definition schema.TableDefinition
	if template := getTransaction(ctx).Statement.TemplateTable; template.Name != "" {
		definition, err = copyDefinition(ctx, template, node.Name())
	} else {
		definition, err = defineTable(ctx, node, cmp.Or(node.Collation, parseCollation(database.Collation)))
	}
	if err == nil && !node.Temporary() {
		err = matchReferencedCollations(ctx, database, branchName, &definition)
	}
	if err != nil {
		return err
	}
	nextKey, hasNextKey := node.TableOpts["auto_increment"].(uint64)
	if node.Temporary() {
		return getTransaction(ctx).createTemporaryTable(node.Db.Name(), definition, nextKey)
	}
	creation := schema.CreateTable(database.ID, definition)
	if creation.Salt, err = getTransaction(ctx).chooseTableSalt(&definition, copiedColumns); err != nil {
		return err
	} else if err := changeSchema(ctx, branchName, creation); err != nil || !hasNextKey {
		return err
	}
	created, _, err := findTableDefinition(ctx, node.Db.Name(), node.Name())
	if err != nil {
		return err
	}
	return setNextKey(ctx, created, branchName, nextKey)
}

// chooseTableSalt returns zero unless the rows of CREATE TABLE ... AS SELECT get generated keys. The same statement on another node would
// then add each row again, so it must create another table.
func (t *Transaction) chooseTableSalt(definition *schema.TableDefinition, copiedColumns sql.Schema) (uint64, error) {
	isGenerated := func(name string) bool { return copiedColumns.IndexOfColName(name) < 0 }
	if copiedColumns == nil || t.Statement.CopiesNoRow || len(definition.PrimaryKey) > 0 && !slices.ContainsFunc(definition.PrimaryKey, isGenerated) {
		return 0, nil
	}
	var random [8]byte
	err := t.provider.store.ReadRandom(random[:])
	t.Statement.HasTableSalt = true
	return binary.BigEndian.Uint64(random[:]) | 1, err
}

// TableName names a table of a database.
type TableName struct{ Database, Name string }

// copyDefinition returns the definition for CREATE TABLE name LIKE template. As in MySQL, it has no foreign keys, and its
// checks get new names.
func copyDefinition(ctx *sql.Context, template TableName, name string) (schema.TableDefinition, error) {
	table, _, err := findTableDefinition(ctx, template.Database, template.Name)
	if err != nil {
		return schema.TableDefinition{}, err
	}
	definition := table.GetDefinition()
	definition.Name, definition.ForeignKeys = name, nil
	for index := range definition.Checks {
		definition.Checks[index].Name = ""
	}
	return definition, nil
}

func defineTable(ctx *sql.Context, node *plan.CreateTable, collation sql.CollationID) (schema.TableDefinition, error) {
	definition := schema.TableDefinition{Name: node.Name(), TableOptions: schema.TableOptions{Collation: formatCollation(collation)}}
	definition.Comment, _ = node.TableOpts["comment"].(string)
	definition.OmitsInvalidForeignKeys = OmitsInvalidForeignKeys(node)
	columns := node.PkSchema()
	for _, column := range columns.Schema {
		defined, err := defineColumn(ctx, column, collation)
		if err != nil {
			return definition, err
		}
		definition.Columns = append(definition.Columns, defined)
	}
	for _, position := range columns.PkOrdinals {
		definition.PrimaryKey = append(definition.PrimaryKey, columns.Schema[position].Name)
	}
	for _, index := range node.Indexes() {
		defined, err := defineIndex(index)
		if err != nil {
			return definition, err
		}
		if !index.IsPrimary() {
			definition.Indexes = append(definition.Indexes, defined)
		}
	}
	for _, key := range node.ForeignKeys() {
		defined, err := defineForeignKey(key)
		if err != nil {
			return definition, err
		}
		if !omitsForeignKey(ctx, definition.TableOptions, key) {
			definition.ForeignKeys = append(definition.ForeignKeys, defined)
		}
	}
	for _, check := range node.Checks() {
		defined, err := defineCheck(ctx, check)
		if err != nil {
			return definition, err
		}
		definition.Checks = append(definition.Checks, defined)
	}
	applyExpressionsOption(&definition)
	return definition, nil
}

func dropTables(ctx *sql.Context, node *plan.DropTable) error {
	var dropped []*schema.Table
	var branchNames []string
	var triggers sql.TriggerDatabase
	for _, tableNode := range node.Tables {
		resolved := tableNode.(*plan.ResolvedTable)
		definition, branchName, err := findTableDefinition(ctx, resolved.SqlDatabase.Name(), resolved.Name())
		if err != nil {
			return err
		}
		dropped, branchNames = append(dropped, definition), append(branchNames, branchName)
		getTransaction(ctx).Statement.droppedTables = append(getTransaction(ctx).Statement.droppedTables, definition.ID)
		triggers = &database{name: definition.DatabaseName, branchName: branchName}
	}
	for i, definition := range dropped {
		for _, key := range definition.ReferencedBy {
			if checksForeignKeys(ctx) && !slices.Contains(dropped, key.Child) {
				return sql.ErrForeignKeyDropTable.New(definition.Name, key.Name)
			}
		}
		if err := changeSchema(ctx, branchNames[i], schema.DropTable(definition.ID)); err != nil {
			return err
		}
	}
	for _, name := range node.TriggerNames {
		if err := triggers.DropTrigger(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// RenameTable renames a table or view. A table can move to another database of its branch.
func RenameTable(ctx *sql.Context, oldDatabaseName, oldName, newDatabaseName, newName string) error {
	oldDatabase, branchName, err := findDatabaseDefinition(ctx, oldDatabaseName)
	if err != nil {
		return err
	}
	newDatabase, newBranchName, err := findDatabaseDefinition(ctx, newDatabaseName)
	if err != nil {
		return err
	}
	if branchName != newBranchName {
		return NewUnsupportedError("renaming a table across branches", "use CREATE TABLE ... AS SELECT")
	}
	if validateTableName(newName) != nil || newDatabase.GetObject(schema.ObjectView, newName) != nil {
		return sql.ErrTableAlreadyExists.New(newName)
	}
	if table := oldDatabase.GetTable(oldName); table != nil {
		return changeSchema(ctx, branchName, schema.RenameTable(table.ID, newDatabase.ID, newName))
	}
	if oldDatabase.GetObject(schema.ObjectView, oldName) != nil {
		return NewUnsupportedError("renaming a view", "drop it and create it under the new name")
	}
	return sql.ErrTableNotFound.New(oldName)
}
