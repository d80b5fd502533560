package schematest

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

func convertTable(name string, spec *sqlparser.TableSpec) (schema.TableDefinition, error) {
	table := schema.TableDefinition{Name: name}
	for _, parsed := range spec.Columns {
		column, err := convertColumn(parsed)
		if err != nil {
			return table, err
		}
		table.Columns = append(table.Columns, column)
		// The parser does not export its constants for the key options of a column.
		switch option := sqlparser.String(&sqlparser.ColumnType{KeyOpt: parsed.Type.KeyOpt}); {
		case strings.Contains(option, "unique"):
			table.Indexes = append(table.Indexes, schema.IndexDefinition{Columns: schema.ReferToColumns(column.Name), Unique: true})
		case strings.Contains(option, "key"):
			table.PrimaryKey = []string{column.Name}
		}
		if parsed.Type.ForeignKeyDef != nil {
			foreignKey := convertForeignKey("", parsed.Type.ForeignKeyDef)
			foreignKey.Columns = schema.ReferToColumns(column.Name)
			table.ForeignKeys = append(table.ForeignKeys, foreignKey)
		}
	}
	for _, parsed := range spec.Indexes {
		if index := convertIndex(parsed.Info.Name.String(), parsed.Fields, parsed.Info.Unique); parsed.Info.Primary {
			table.PrimaryKey = schema.GetColumnNames(index.Columns)
		} else {
			table.Indexes = append(table.Indexes, index)
		}
	}
	for _, constraint := range spec.Constraints {
		switch details := constraint.Details.(type) {
		case *sqlparser.ForeignKeyDefinition:
			table.ForeignKeys = append(table.ForeignKeys, convertForeignKey(constraint.Name, details))
		case *sqlparser.CheckConstraintDefinition:
			table.Checks = append(table.Checks, convertCheck(constraint.Name, details))
		}
	}
	return table, nil
}

func convertExpression(parsed sqlparser.Expr) schema.Expression {
	if parsed == nil {
		return schema.Expression{}
	}
	return schema.Expression{Text: sqlparser.String(parsed)}
}

func convertColumn(parsed *sqlparser.ColumnDefinition) (schema.ColumnDefinition, error) {
	column := schema.ColumnDefinition{
		Name: parsed.Name.String(), NotNull: bool(parsed.Type.NotNull), AutoIncrement: bool(parsed.Type.Autoincrement),
		Default: convertExpression(parsed.Type.Default), OnUpdate: convertExpression(parsed.Type.OnUpdate),
		Generated: convertExpression(parsed.Type.GeneratedExpr), Virtual: parsed.Type.GeneratedExpr != nil && !bool(parsed.Type.Stored),
	}
	if parsed.Type.Comment != nil {
		column.Comment = string(parsed.Type.Comment.Val)
		column.ApplyPolicyOption()
	}
	sqlType, err := types.ColumnTypeToType(&parsed.Type)
	if err == nil {
		column.Type, err = value.NewType(sqlType)
	}
	return column, err
}

func convertIndex(name string, fields []*sqlparser.IndexField, isUnique bool) schema.IndexDefinition {
	index := schema.IndexDefinition{Name: name, Unique: isUnique, PrefixLengths: make([]int, len(fields))}
	for i, field := range fields {
		index.Columns = append(index.Columns, schema.ColumnReference{Name: field.Column.String()})
		if field.Length != nil {
			index.PrefixLengths[i], _ = strconv.Atoi(string(field.Length.Val))
		}
	}
	return index
}

var referentialActions = map[sqlparser.ReferenceAction]string{
	sqlparser.Restrict: "RESTRICT", sqlparser.Cascade: "CASCADE", sqlparser.NoAction: "NO ACTION",
	sqlparser.SetNull: "SET NULL", sqlparser.SetDefault: "SET DEFAULT",
}

func convertColumnList(columns sqlparser.Columns) (references []schema.ColumnReference) {
	for _, column := range columns {
		references = append(references, schema.ColumnReference{Name: column.String()})
	}
	return references
}

func convertForeignKey(name string, parsed *sqlparser.ForeignKeyDefinition) schema.ForeignKeyDefinition {
	return schema.ForeignKeyDefinition{
		Name: name, Columns: convertColumnList(parsed.Source), ParentColumns: convertColumnList(parsed.ReferencedColumns),
		ParentDatabase: parsed.ReferencedTable.DbQualifier.String(), ParentTable: parsed.ReferencedTable.Name.String(),
		OnDelete: referentialActions[parsed.OnDelete], OnUpdate: referentialActions[parsed.OnUpdate],
	}
}

func convertCheck(name string, parsed *sqlparser.CheckConstraintDefinition) schema.CheckDefinition {
	return schema.CheckDefinition{Name: name, Expression: convertExpression(parsed.Expr), NotEnforced: !parsed.Enforced}
}

func convertAlteration(table *schema.Table, ddl *sqlparser.DDL) (schema.Change, error) {
	switch {
	case ddl.ColumnAction != "":
		return convertColumnAlteration(table, ddl)
	case ddl.IndexSpec != nil:
		return convertIndexAlteration(table, ddl.IndexSpec)
	case ddl.ConstraintAction == sqlparser.AddStr:
		switch constraint := ddl.TableSpec.Constraints[0]; details := constraint.Details.(type) {
		case *sqlparser.ForeignKeyDefinition:
			return schema.AddForeignKey(table.ID, convertForeignKey(constraint.Name, details)), nil
		case *sqlparser.CheckConstraintDefinition:
			return schema.AddCheck(table.ID, convertCheck(constraint.Name, details)), nil
		}
	case ddl.ConstraintAction == sqlparser.DropStr:
		name := ddl.TableSpec.Constraints[0].Name
		if foreignKey := table.GetForeignKey(name); foreignKey != nil {
			return schema.DropForeignKey(table.ID, foreignKey.ID), nil
		}
		if check := table.GetCheck(name); check != nil {
			return schema.DropCheck(table.ID, check.ID), nil
		}
		return schema.Change{}, fmt.Errorf("%w: constraint %s", schema.ErrUnknownObject, name)
	}
	return schema.Change{}, errUnsupported
}

func convertColumnAlteration(table *schema.Table, ddl *sqlparser.DDL) (_ schema.Change, err error) {
	var order schema.ColumnOrder
	if ddl.ColumnOrder != nil {
		order = schema.ColumnOrder{First: ddl.ColumnOrder.First, After: schema.ColumnReference{Name: ddl.ColumnOrder.AfterColumn.String()}}
	}
	var definition schema.ColumnDefinition
	if ddl.TableSpec != nil {
		if definition, err = convertColumn(ddl.TableSpec.Columns[0]); err != nil {
			return schema.Change{}, err
		}
	}
	if ddl.ColumnAction == sqlparser.AddStr {
		return schema.AddColumn(table.ID, definition, order, nil), nil
	}
	column := table.GetColumn(ddl.Column.String())
	switch {
	case column == nil:
		return schema.Change{}, fmt.Errorf("%w: %s", schema.ErrUnknownColumn, ddl.Column)
	case ddl.ColumnAction == sqlparser.DropStr:
		return schema.DropColumn(table.ID, column.ID), nil
	case ddl.ColumnAction == sqlparser.RenameStr:
		definition = column.ColumnDefinition
		definition.Name = ddl.ToColumn.String()
	}
	return schema.ModifyColumn(table.ID, column.ID, definition, order), nil
}

func convertIndexAlteration(table *schema.Table, spec *sqlparser.IndexSpec) (schema.Change, error) {
	name := spec.ToName.String()
	switch {
	case spec.Type == sqlparser.PrimaryStr:
		return schema.Change{}, schema.ErrPrimaryKeyChange
	case spec.Action == sqlparser.CreateStr:
		return schema.CreateIndex(table.ID, convertIndex(name, spec.Fields, spec.Type == sqlparser.UniqueStr)), nil
	case spec.Action == sqlparser.RenameStr:
		name = spec.FromName.String()
	}
	index := table.GetIndex(name)
	switch {
	case index == nil:
		return schema.Change{}, fmt.Errorf("%w: index %s", schema.ErrUnknownObject, name)
	case spec.Action == sqlparser.RenameStr:
		return schema.RenameIndex(table.ID, index.ID, spec.ToName.String()), nil
	default:
		return schema.DropIndex(table.ID, index.ID), nil
	}
}
