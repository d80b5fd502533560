package backend

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// declaredTable is a table as it was declared, for DDL, SHOW and information_schema. It is never
// shared, because go-mysql-server modifies the columns of a table that it alters.
type declaredTable struct {
	*table
	unusedHooks
}

var (
	_ sql.ForeignKeyTable     = declaredTable{}
	_ sql.IndexAlterableTable = declaredTable{}
	_ sql.CheckTable          = declaredTable{}
	_ sql.TruncateableTable   = declaredTable{}
)

func newDeclaredTable(ctx *sql.Context, definition *schema.Table, branchName string) declaredTable {
	zoneOffset, _ := getTableZoneOffset(ctx, definition) // a zone whose offset varies shows the defaults in UTC
	declared := newTable(definition, branchName, false, zoneOffset, nil)
	for position, column := range declared.columns.Schema {
		// It leaves Virtual unset: go-mysql-server would wrap the table, and then find no key, index or check.
		column.Type, column.Comment = definition.Columns[position].Type.GetDeclaredType(), formatColumnComment(definition.Columns[position])
		if getTransaction(ctx).Statement.IsQuery {
			column.Default, column.Generated = showAsStored(column.Default), showAsStored(column.Generated)
			column.Type = escapeLabels(column.Type)
		}
		if label, ok := getDefaultLabel(definition.Columns[position]); ok {
			column.Default = &sql.ColumnDefaultValue{Expr: expression.NewLiteral(label, types.LongText), Literal: true, OutType: types.LongText}
		}
		if column.Generated != nil && definition.Columns[position].Virtual {
			column.Extra = "VIRTUAL GENERATED"
		} else if column.Generated != nil {
			column.Extra = "STORED GENERATED"
		} else if declared := definition.Columns[position]; declared.OnUpdate.IsSet() {
			column.Extra = describeOnUpdate(declared)
		}
	}
	declared.columns.PkOrdinals = slices.Clone(declared.columns.PkOrdinals)
	declared.indexes = slices.DeleteFunc(declared.indexes, func(listed sql.Index) bool { return listed.(*Index).definition.Hidden })
	if getTransaction(ctx).Statement.ShowsImplicitIndexes {
		for _, index := range listImplicitIndexes(definition) {
			declared.indexes = append(declared.indexes, newIndex(declared, index, false))
		}
	}
	if statement := &getTransaction(ctx).Statement; statement.TemplateTable.Name != "" { // the analyzer would refuse a copy, which lacks the lengths of prefixes
		declared.indexes = slices.DeleteFunc(declared.indexes, func(listed sql.Index) bool { return slices.Max(append(listed.PrefixLengths(), 0)) > 0 })
	} else if !statement.DefinesStoredObject { // the analyzer would take a FULLTEXT index for an ordinary one
		for _, index := range definition.FulltextIndexes {
			declared.indexes = append(declared.indexes, newIndex(declared, index, false))
		}
	}
	for _, listed := range declared.indexes {
		index := listed.(*Index)
		index.isUnique = index.isUnique || index.definition.Unique
	}
	return declaredTable{table: declared}
}

// escapeLabels doubles each backslash in the labels of an ENUM or SET, which the library prints as they are.
func escapeLabels(declared sql.Type) sql.Type {
	labelled, hasLabels := declared.(interface {
		Values() []string
		Collation() sql.CollationID
	})
	if !hasLabels {
		return declared
	}
	labels := slices.Clone(labelled.Values())
	for index, label := range labels {
		labels[index] = strings.ReplaceAll(label, `\`, `\\`)
	}
	if types.IsSet(declared) {
		return types.MustCreateSetType(labels, labelled.Collation())
	}
	return types.MustCreateEnumType(labels, labelled.Collation())
}

// describeOnUpdate returns MySQL's EXTRA for a column with ON UPDATE, which can only be the current time.
func describeOnUpdate(column *schema.Column) string {
	extra := "on update CURRENT_TIMESTAMP"
	if dated, isDated := column.Type.GetDeclaredType().(sql.DatetimeType); isDated && dated.Precision() > 0 {
		extra += fmt.Sprintf("(%d)", dated.Precision())
	}
	if column.Default.IsSet() && !strings.HasPrefix(column.Default.Text, "'") && !strings.EqualFold(column.Default.Text, "NULL") {
		return "DEFAULT_GENERATED " + extra
	}
	return extra
}

// showAsStored keeps an expression in parentheses from being planned, and then printed as its plan.
func showAsStored(stored *sql.ColumnDefaultValue) *sql.ColumnDefaultValue {
	if stored == nil {
		return nil
	}
	text, isParenthesized := strings.CutPrefix(stored.Expr.String(), "(")
	if !isParenthesized {
		return stored
	}
	return newShownDefault(strings.TrimSuffix(text, ")"))
}

// CompleteShowCreateTable returns show with the checks, the AUTO_INCREMENT and the VIRTUAL columns of its table.
func CompleteShowCreateTable(show *plan.ShowCreateTable) (sql.Node, error) {
	resolved, isResolved := show.Child.(*plan.ResolvedTable)
	if !isResolved {
		return show, nil
	}
	declared, isDeclared := resolved.UnderlyingTable().(declaredTable)
	if !isDeclared {
		return show, nil
	}
	var checks sql.CheckConstraints
	for _, check := range declared.definition.Checks {
		checks = append(checks, &sql.CheckConstraint{Name: check.Name, Expr: newShownExpression(check.Expression.Text), Enforced: !check.NotEnforced})
	}
	columns := show.TargetSchema().Copy()
	for position, column := range columns {
		column.Virtual = declared.definition.Columns[position].Virtual
	}
	dumped := *resolved
	dumped.Table = dumpedTable{declared}
	show = show.WithChecks(checks).(*plan.ShowCreateTable)
	show.UnaryNode = &plan.UnaryNode{Child: &dumped}
	return show.WithTargetSchema(columns)
}

// getDefaultLabel returns the literal default of an ENUM or SET column as text. SHOW CREATE TABLE would
// print its ordinal in quotes, which reads back as an error or as another label.
func getDefaultLabel(column *schema.Column) (label string, ok bool) {
	if sqlType := column.Type.GetSQLType(); !types.IsEnum(sqlType) && !types.IsSet(sqlType) {
		return "", false
	}
	tokens := sqlparser.NewStringTokenizer(column.Default.Text)
	kind, literal := tokens.Scan()
	var declared any = string(literal)
	if ordinal, err := strconv.ParseUint(string(literal), 10, 64); kind == sqlparser.INTEGRAL && err == nil {
		declared = ordinal
	} else if kind != sqlparser.STRING {
		return "", false
	}
	encoded, err := column.Type.Encode(declared)
	if err != nil {
		return "", false
	}
	return encoded.String(), true
}

// GetChecks returns none to SHOW CREATE TABLE, which would print their plans; see CompleteShowCreateTable.
func (t declaredTable) GetChecks(ctx *sql.Context) (checks []sql.CheckDefinition, _ error) {
	if statement := &getTransaction(ctx).Statement; statement.IsQuery && statement.NeedsDeclarations {
		return nil, nil
	}
	for _, check := range t.definition.Checks {
		checks = append(checks, sql.CheckDefinition{Name: check.Name, CheckExpression: check.Expression.Text, Enforced: !check.NotEnforced})
	}
	return checks, nil
}

func (t declaredTable) GetDeclaredForeignKeys(*sql.Context) ([]sql.ForeignKeyConstraint, error) {
	return t.convertForeignKeys(t.definition.ForeignKeys), nil
}

func (t declaredTable) GetReferencedForeignKeys(*sql.Context) ([]sql.ForeignKeyConstraint, error) {
	return t.convertForeignKeys(t.definition.ReferencedBy), nil
}

func (t declaredTable) convertForeignKeys(keys []*schema.ForeignKey) (converted []sql.ForeignKeyConstraint) {
	convertAction := func(action string) sql.ForeignKeyReferentialAction {
		if action == "" {
			return sql.ForeignKeyReferentialAction_DefaultAction
		}
		return sql.ForeignKeyReferentialAction(action)
	}
	for _, key := range keys {
		converted = append(converted, sql.ForeignKeyConstraint{
			Name: key.Name, IsResolved: true, OnDelete: convertAction(key.OnDelete), OnUpdate: convertAction(key.OnUpdate),
			Database: joinDatabaseName(key.Child.DatabaseName, t.branchName), Table: key.Child.Name, Columns: schema.GetColumnNames(key.Columns),
			ParentDatabase: joinDatabaseName(key.ParentDatabase, t.branchName),
			ParentTable:    key.ParentTable, ParentColumns: schema.GetColumnNames(key.ParentColumns),
		})
	}
	return converted
}

// Truncate deletes the rows that the transaction sees. Rows that other nodes add meanwhile stay.
// As in MySQL, it reports 0 affected rows.
func (t declaredTable) Truncate(ctx *sql.Context) (int, error) {
	if err := getTransaction(ctx).checkInScope(t.table); err != nil {
		return 0, err
	}
	source, err := getTransaction(ctx).openForWrite(ctx, t.branchName)
	if err != nil {
		return 0, err
	} else if err := getTransaction(ctx).provider.checkRowsChangeable(source, t.definition); err != nil {
		return 0, err
	}
	rows, err := source.Scan(t.definition, t.definition.Primary, store.KeyRange{})
	if err != nil {
		return 0, err
	}
	for err == nil && rows.Next() {
		err = source.Delete(t.definition, rows.GetKey())
	}
	return 0, errors.Join(err, rows.Close())
}

// DropIndex is called by the analyzer, for DROP CONSTRAINT of a UNIQUE index.
func (t declaredTable) DropIndex(ctx *sql.Context, name string) error {
	return alteration{ctx, t.definition, t.branchName}.alterIndex(&plan.AlterIndex{Action: plan.IndexAction_Drop, IndexName: name})
}

// unusedHooks completes the interfaces that the analyzer requires of a table that it alters. ExecuteDDL
// replaces every caller of these methods.
type unusedHooks struct{}

func (unusedHooks) CreateIndexForForeignKey(*sql.Context, sql.IndexDef) error {
	return errors.ErrUnsupported
}

func (unusedHooks) AddForeignKey(*sql.Context, sql.ForeignKeyConstraint) error {
	return errors.ErrUnsupported
}

func (unusedHooks) DropForeignKey(*sql.Context, string, string, string) error {
	return errors.ErrUnsupported
}

func (unusedHooks) UpdateForeignKey(*sql.Context, string, sql.ForeignKeyConstraint) error {
	return errors.ErrUnsupported
}

func (unusedHooks) GetForeignKeyEditor(*sql.Context) sql.ForeignKeyEditor { return nil }
func (unusedHooks) CreateIndex(*sql.Context, sql.IndexDef) error          { return errors.ErrUnsupported }
func (unusedHooks) RenameIndex(*sql.Context, string, string) error        { return errors.ErrUnsupported }

// GetFloatScale returns D if the column is a FLOAT(M,D) or DOUBLE(M,D) of a stored table, and otherwise value.UnfixedScale.
func GetFloatScale(source sql.Table, columnName string) int {
	if stored, isStored := source.(*table); isStored && stored.definition.GetColumn(columnName) != nil {
		return stored.definition.GetColumn(columnName).Type.GetFloatScale()
	}
	return value.UnfixedScale
}
