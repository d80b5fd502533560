package binder

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// This file prepares the definition of a table for the library's plan builder.

// prepareDefinitions must run before any other rewrite of statement, so that its expressions are stored as written.
func prepareDefinitions(statement sqlparser.Statement) {
	switch statement := statement.(type) {
	case *sqlparser.DDL:
		prepareDefinition(statement)
	case *sqlparser.AlterTable:
		var clauses []*sqlparser.DDL
		for _, clause := range statement.Statements {
			prepareDefinition(clause)
			clauses = append(clauses, clause)
			if index := extractUniqueIndex(clause); index != nil {
				clauses = append(clauses, index)
			}
		}
		statement.Statements = clauses
	}
}

// extractUniqueIndex moves the UNIQUE of the column that clause changes to a clause of its own, or returns nil. The builder
// would give the index a name that can be taken, and look for the column before it is renamed.
func extractUniqueIndex(clause *sqlparser.DDL) *sqlparser.DDL {
	if clause.ColumnAction != sqlparser.ModifyStr && clause.ColumnAction != sqlparser.ChangeStr {
		return nil
	}
	column := clause.TableSpec.Columns[0]
	if column.Type.KeyOpt != syntax.ColumnUnique && column.Type.KeyOpt != syntax.ColumnUniqueKey || column.Type.Autoincrement { // it must stay a key
		return nil
	}
	column.Type.KeyOpt = 0
	return &sqlparser.DDL{Action: sqlparser.AlterStr, Table: clause.Table, Auth: clause.Auth, IndexSpec: &sqlparser.IndexSpec{
		Action: sqlparser.CreateStr, Type: sqlparser.UniqueStr, Fields: []*sqlparser.IndexField{{Column: column.Name}},
	}}
}

func prepareDefinition(definition *sqlparser.DDL) {
	if definition.DefaultSpec != nil {
		definition.DefaultSpec.Value = recordDefault(definition.DefaultSpec.Value)
	}
	if definition.OptSelect != nil && definition.TableSpec == nil { // else the columns get their types before the analyzer has corrected them
		definition.TableSpec = &sqlparser.TableSpec{}
	}
	if definition.TableSpec == nil {
		return
	}
	qualifyParent := func(key *sqlparser.ForeignKeyDefinition) { // the builder would take the current database
		if key != nil && key.ReferencedTable.DbQualifier.IsEmpty() {
			key.ReferencedTable.DbQualifier = definition.Table.DbQualifier
		}
	}
	for _, column := range definition.TableSpec.Columns {
		if column.Type.KeyOpt == syntax.ColumnKey {
			column.Type.KeyOpt = syntax.ColumnPrimaryKey
		}
		if generated, isGenerated := column.Type.GeneratedExpr.(*sqlparser.ParenExpr); isGenerated {
			generated.Expr = backend.RecordSource(generated.Expr)
		}
		column.Type.Default = recordDefault(column.Type.Default)
		qualifyParent(column.Type.ForeignKeyDef)
	}
	for _, constraint := range definition.TableSpec.Constraints {
		switch details := constraint.Details.(type) {
		case *sqlparser.CheckConstraintDefinition:
			if details.Expr != nil {
				details.Expr = backend.RecordSource(details.Expr)
			}
		case *sqlparser.ForeignKeyDefinition:
			qualifyParent(details)
		}
	}
}

var currentTimeFunctions = []string{"now", "current_timestamp", "localtime", "localtimestamp"}

// recordDefault leaves a literal and CURRENT_TIMESTAMP as they are, because the builder must recognize them.
func recordDefault(declared sqlparser.Expr) sqlparser.Expr {
	inner := declared
	for parenthesized, isParenthesized := inner.(*sqlparser.ParenExpr); isParenthesized; parenthesized, isParenthesized = inner.(*sqlparser.ParenExpr) {
		inner = parenthesized.Expr
	}
	switch typed := inner.(type) {
	case nil, *sqlparser.NullVal, sqlparser.BoolVal:
		return declared
	case *sqlparser.FuncExpr:
		if slices.Contains(currentTimeFunctions, typed.Name.Lowered()) {
			return declared
		}
	}
	_, operand := syntax.CutMarker(declared)
	if _, isLiteral := operand.(*sqlparser.SQLVal); isLiteral {
		return declared
	}
	return &sqlparser.ParenExpr{Expr: backend.RecordSource(inner)}
}
