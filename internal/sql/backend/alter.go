package backend

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/expression"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// alteration is one clause of ALTER TABLE, applied to the table as the earlier clauses left it.
type alteration struct {
	ctx        *sql.Context
	table      *schema.Table
	branchName string
}

// alterTable runs node and returns true if node is a clause of ALTER TABLE. No clause writes a row.
func alterTable(ctx *sql.Context, node sql.Node) (bool, error) {
	run := func(databaseName, tableName string, apply func(alteration) error) (bool, error) {
		table, branchName, err := findTableDefinition(ctx, databaseName, tableName)
		if err != nil {
			return true, err
		}
		return true, apply(alteration{ctx, table, branchName})
	}
	runOn := func(table sql.Node, apply func(alteration) error) (bool, error) {
		resolved := table.(*plan.ResolvedTable)
		return run(resolved.SqlDatabase.Name(), resolved.Name(), apply)
	}
	switch node := node.(type) {
	case *plan.AddColumn:
		return runOn(node.Table, func(a alteration) error { return a.addColumn(node) })
	case *plan.ModifyColumn:
		return runOn(node.Table, func(a alteration) error { return a.modifyColumn(node) })
	case *plan.RenameColumn:
		return runOn(node.Table, func(a alteration) error {
			return a.editColumn(node.ColumnName, func(column *schema.ColumnDefinition) { column.Name = node.NewColumnName })
		})
	case *plan.AlterDefaultSet:
		return runOn(node.Table, func(a alteration) error { return a.setDefault(node.ColumnName, node.Default) })
	case *plan.AlterDefaultDrop:
		return runOn(node.Table, func(a alteration) error { return a.setDefault(node.ColumnName, nil) })
	case *plan.DropColumn:
		return runOn(node.Table, func(a alteration) error { return a.dropColumn(node.Column) })
	case *plan.AlterPK:
		return runOn(node.Table, func(a alteration) error { return a.alterPrimaryKey(node) })
	case *plan.AlterIndex:
		return runOn(node.Table, func(a alteration) error { return a.alterIndex(node) })
	case *plan.CreateForeignKey:
		return run(node.FkDef.Database, node.FkDef.Table, func(a alteration) error { return a.addForeignKey(node.FkDef) })
	case *plan.DropForeignKey:
		return run(node.Database(), node.Table, func(a alteration) error { return a.dropForeignKey(node.Name) })
	case *plan.RenameForeignKey:
		return true, NewUnsupportedError("renaming a foreign key", "drop it and add it under the new name")
	case *plan.CreateCheck:
		return runOn(node.Table, func(a alteration) error { return a.addCheck(node.Check) })
	case *plan.DropCheck:
		return runOn(node.Table, func(a alteration) error { return a.dropCheck(node) })
	case *plan.AlterTableCollation:
		return runOn(node.Table, func(a alteration) error { return a.setCollation(node.Collation) })
	case *plan.AlterAutoIncrement:
		return runOn(node.Table, func(a alteration) error { return setNextKey(ctx, a.table, a.branchName, node.AutoVal) })
	case *plan.AlterTableComment:
		return runOn(node.Table, func(a alteration) error {
			comment, _ := splitTableComment(node.Comment)
			comment, isLocal := cutLocalOption(comment)
			if isLocal && !a.table.IsLocal {
				return NewUnsupportedError(schema.LocalOption+" in ALTER TABLE", "CALL mesh_set_local(table)")
			}
			options := a.table.TableOptions
			options.Comment = comment
			return a.apply(schema.AlterTable(a.table.ID, options))
		})
	default:
		return false, nil
	}
}

func (a alteration) apply(changes ...schema.Change) error {
	return changeSchema(a.ctx, a.branchName, changes...)
}

// requireReplicated refuses feature, which is safe only for some rows, if other nodes can have rows that this one never sees.
func (a alteration) requireReplicated(feature string) error {
	if !a.table.IsLocal {
		return nil
	}
	return NewUnsupportedError(fmt.Sprintf("%s, on the node-local table %s that can have rows on other nodes,", feature, a.table.Name),
		"create a table under a new name and copy the rows on each node, or discard them with DROP TABLE")
}

// requireEmpty refuses feature if the table has a row, or is node-local.
func (a alteration) requireEmpty(feature, alternative string) error {
	if err := a.requireReplicated(feature); err != nil {
		return err
	}
	source, err := getTransaction(a.ctx).openForWrite(a.ctx, a.branchName)
	if err != nil {
		return err
	}
	if hasRows, err := source.hasRows(a.table); err != nil || !hasRows {
		return err
	}
	return NewUnsupportedError(fmt.Sprintf("%s, on table %s that has rows,", feature, a.table.Name), alternative)
}

// replacePrimaryKey recreates the table. Rows on other nodes are identified by the old key, so that is
// possible only while there are none here; any that arrive later are schema conflicts.
func (a alteration) replacePrimaryKey(edit func(*schema.TableDefinition)) error {
	if err := a.requireEmpty("changing the primary key", "create a table under a new name and copy the rows with INSERT ... SELECT"); err != nil && !isTemporary(a.branchName) {
		return err
	}
	definition := a.table.GetDefinition()
	edit(&definition)
	return a.apply(schema.RecreateTable(a.table, definition)...)
}

func (a alteration) alterPrimaryKey(node *plan.AlterPK) error {
	index, err := defineIndex(&sql.IndexDef{Columns: node.Columns, Constraint: sql.IndexConstraint_Primary})
	if err != nil {
		return err
	}
	return a.replacePrimaryKey(func(definition *schema.TableDefinition) { definition.PrimaryKey = schema.GetColumnNames(index.Columns) })
}

func (a alteration) findColumn(name string) (*schema.Column, error) {
	if column := a.table.GetColumn(name); column != nil && !column.Hidden {
		return column, nil
	}
	return nil, sql.ErrTableColumnNotFound.New(a.table.Name, name)
}

func (a alteration) addColumn(node *plan.AddColumn) error {
	if err := node.ValidateDefaultPosition(a.ctx, node.TargetSchema()); err != nil {
		return err
	}
	definition, err := defineColumn(a.ctx, node.Column(), parseCollation(a.table.Collation))
	if err != nil {
		return err
	}
	fill, err := a.computeFill(definition, node.Column().Default)
	if err != nil {
		return err
	}
	if err := a.apply(schema.AddColumn(a.table.ID, definition, defineOrder(node.Order(a.ctx)), fill)); err != nil {
		return err
	}
	return a.promoteToPrimaryKey(node.Column())
}

// computeFill returns the one value that existing rows show in a new column, or nil to let the catalog
// derive it. It refuses a column whose value would differ between rows.
func (a alteration) computeFill(definition schema.ColumnDefinition, declared *sql.ColumnDefaultValue) (value.Value, error) {
	switch {
	case definition.AutoIncrement && !isTemporary(a.branchName):
		return nil, a.requireEmpty("adding an AUTO_INCREMENT column", "create a table under a new name and copy the rows with INSERT ... SELECT")
	case declared == nil || declared.Literal:
		return nil, nil
	case strings.HasPrefix(definition.Default.Text, "CURRENT_TIMESTAMP") || isConstant(definition):
		evaluated, err := evaluateConstantDefault(a.ctx, declared)
		if err != nil {
			return nil, err
		}
		zoneOffset, _ := getZoneOffset(a.ctx) // defineColumn has refused a TIMESTAMP in a zone that has none
		return definition.Type.WithZoneOffset(zoneOffset).Encode(evaluated)
	default:
		return nil, a.requireEmpty("adding a column whose default differs between rows",
			"add it without the default, UPDATE the rows, then ALTER COLUMN ... SET DEFAULT")
	}
}

// evaluateConstantDefault returns the value that an INSERT would get from declared, which is not aligned.
func evaluateConstantDefault(ctx *sql.Context, declared *sql.ColumnDefaultValue) (any, error) {
	aligned, _, err := typing.ApplyStoredCollation(ctx, declared)
	if err == nil {
		aligned, _, err = transform.Expr(ctx, aligned, func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if wrapper, isWrapper := part.(*declaredExpression); isWrapper { // it would hide the digits of a quotient
				return wrapper.Expression, transform.NewTree, nil
			}
			return typing.Align(ctx, part)
		})
	}
	if err != nil {
		return nil, err
	}
	return aligned.Eval(ctx, nil)
}

func isConstant(definition schema.ColumnDefinition) bool {
	template, err := expression.Parse(definition.Default.Text)
	if err != nil || len(template.ColumnNames) > 0 {
		return false
	}
	_, err = expression.Compile(template, nil, definition.Type, false)
	return err == nil
}

// promoteToPrimaryKey applies the PRIMARY KEY attribute of a column that was just added or modified.
func (a alteration) promoteToPrimaryKey(column *sql.Column) (err error) {
	if !column.PrimaryKey {
		return nil
	}
	if a.table, _, err = findTableDefinition(a.ctx, joinDatabaseName(a.table.DatabaseName, a.branchName), a.table.Name); err != nil {
		return err
	}
	for _, keyColumn := range a.table.Primary.Columns {
		if strings.EqualFold(keyColumn.Name, column.Name) {
			return nil
		}
	}
	if !hasHiddenKey(a.table) {
		return sql.ErrMultiplePrimaryKeysDefined.New()
	}
	return a.replacePrimaryKey(func(definition *schema.TableDefinition) { definition.PrimaryKey = []string{column.Name} })
}

func (a alteration) modifyColumn(node *plan.ModifyColumn) error {
	column, err := a.findColumn(node.Column())
	if err != nil {
		return err
	}
	if err := node.ValidateDefaultPosition(a.ctx, node.TargetSchema()); err != nil {
		return err
	}
	definition, err := defineColumn(a.ctx, node.NewColumn(), parseCollation(a.table.Collation))
	if err != nil {
		return err
	}
	if err := checkTimestampConversion(a.ctx, column.Type, definition.Type); err != nil {
		return err
	}
	if err := a.checkBinaryRetype(column, definition.Type); err != nil {
		return err
	}
	a.keepKeyCollation(column, &definition)
	definition.InheritGroup(&column.ColumnDefinition)
	if removed := definition.InheritPolicy(&column.ColumnDefinition); removed != "" {
		a.ctx.Warn(mysql.ERUnknownError, "column %s loses the policy %s, which does not fit the type %s", column.Name, removed, definition.Type)
	}
	err = a.apply(schema.ModifyColumn(a.table.ID, column.ID, definition, defineOrder(node.Order(a.ctx))))
	if errors.Is(err, schema.ErrPrimaryKeyChange) {
		return a.replacePrimaryKey(func(table *schema.TableDefinition) {
			table.Columns[a.table.GetPosition(column.ID)] = definition
			for i, name := range table.PrimaryKey {
				if name == column.Name {
					table.PrimaryKey[i] = definition.Name
				}
			}
		})
	} else if err != nil {
		return err
	}
	return a.promoteToPrimaryKey(node.NewColumn())
}

func (a alteration) editColumn(name string, edit func(*schema.ColumnDefinition)) error {
	column, err := a.findColumn(name)
	if err != nil {
		return err
	}
	definition := column.ColumnDefinition
	edit(&definition)
	return a.apply(schema.ModifyColumn(a.table.ID, column.ID, definition, schema.ColumnOrder{}))
}

func (a alteration) setCollation(collation sql.CollationID) error {
	options := a.table.TableOptions
	options.Collation = formatCollation(collation)
	changes := []schema.Change{schema.AlterTable(a.table.ID, options)}
	for _, column := range a.table.Columns {
		text, isCollated := column.Type.GetSQLType().(sql.TypeWithCollation)
		if !getTransaction(a.ctx).Statement.ConvertsColumns || !isCollated || text.Collation() == sql.Collation_binary ||
			text.Collation() == collation && !column.Type.HasLegacyCollation() {
			continue
		}
		definition := column.ColumnDefinition
		converted, err := text.WithNewCollation(collation)
		if err == nil {
			definition.Type, err = value.NewType(converted)
		}
		if err == nil {
			err = a.checkBinaryRetype(column, definition.Type)
		}
		if err != nil {
			return err
		}
		if a.keepKeyCollation(column, &definition); !definition.Type.Equals(column.Type) {
			changes = append(changes, schema.ModifyColumn(a.table.ID, column.ID, definition, schema.ColumnOrder{}))
		}
	}
	return a.apply(changes...)
}

func (a alteration) setDefault(name string, declared *sql.ColumnDefaultValue) error {
	column, err := a.findColumn(name)
	if err != nil {
		return err
	}
	defined, err := defineExpression(a.ctx, declared)
	if err == nil {
		defined, err = convertDefaultToUTC(a.ctx, column.Type, defined)
	}
	if err != nil {
		return err
	}
	return a.editColumn(name, func(column *schema.ColumnDefinition) { column.Default = defined })
}

func (a alteration) dropColumn(name string) error {
	column, err := a.findColumn(name)
	if err != nil {
		return err
	}
	return a.apply(schema.DropColumn(a.table.ID, column.ID))
}

func (a alteration) alterIndex(node *plan.AlterIndex) error {
	switch node.Action {
	case plan.IndexAction_Create:
		definition, err := defineIndex(&sql.IndexDef{
			Name: node.IndexName, Columns: node.Columns, Constraint: node.Constraint, Comment: node.Comment,
		})
		if err != nil || node.IfNotExists && a.table.GetIndex(node.IndexName) != nil {
			return err
		}
		return a.apply(schema.CreateIndex(a.table.ID, definition))
	case plan.IndexAction_Drop:
		if index := a.table.GetIndex(node.IndexName); index != nil {
			return a.apply(schema.DropIndex(a.table.ID, index.ID))
		} else if !node.IfExists {
			return sql.ErrCantDropFieldOrKey.New(node.IndexName)
		}
	case plan.IndexAction_Rename:
		index := a.table.GetIndex(node.PreviousIndexName)
		if index == nil {
			return sql.ErrCantDropFieldOrKey.New(node.PreviousIndexName)
		}
		return a.apply(schema.RenameIndex(a.table.ID, index.ID, node.IndexName))
	}
	return nil // DISABLE KEYS and ENABLE KEYS, which InnoDB ignores too
}

func (a alteration) addForeignKey(key *sql.ForeignKeyConstraint) error {
	definition, err := defineForeignKey(key)
	if err != nil || omitsForeignKey(a.ctx, a.table.TableOptions, key) {
		return err
	}
	if checksForeignKeys(a.ctx) {
		if _, _, err := findTableDefinition(a.ctx, key.ParentDatabase, key.ParentTable); err != nil {
			return err
		}
	}
	if a, err = a.matchParentCollations(definition); err != nil {
		return err
	}
	return a.apply(schema.AddForeignKey(a.table.ID, definition))
}

func (a alteration) dropForeignKey(name string) error {
	key := a.table.GetForeignKey(name)
	if key == nil {
		return sql.ErrCantDropFieldOrKey.New(name)
	}
	return a.apply(schema.DropForeignKey(a.table.ID, key.ID))
}

func (a alteration) addCheck(check *sql.CheckConstraint) error {
	definition, err := defineCheck(a.ctx, check)
	if err != nil {
		return err
	}
	return a.apply(schema.AddCheck(a.table.ID, definition))
}

func (a alteration) dropCheck(node *plan.DropCheck) error {
	if check := a.table.GetCheck(node.Name); check != nil {
		return a.apply(schema.DropCheck(a.table.ID, check.ID))
	} else if !node.IfExists {
		return sql.ErrCantDropFieldOrKey.New(node.Name)
	}
	return nil
}

// hasRows reports whether the transaction sees a row in table.
func (s *source) hasRows(table *schema.Table) (bool, error) {
	rows, err := s.Scan(table, table.Primary, store.KeyRange{})
	if err != nil {
		return false, err
	}
	hasRows := rows.Next()
	return hasRows, rows.Close()
}
