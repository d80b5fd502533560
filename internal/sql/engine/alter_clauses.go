package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// This file orders the clauses of ALTER TABLE, which run one at a time. MySQL applies them together.

// memberKind is a namespace of a table.
type memberKind int

const (
	memberColumn memberKind = iota
	memberIndex
	memberConstraint
)

// tableMember names a column, index or constraint, in lowercase.
type tableMember struct {
	kind memberKind
	name string
}

func (m tableMember) existsIn(table *schema.Table) bool {
	switch {
	case m.name == "":
		return false
	case m.kind == memberColumn:
		return table.GetColumn(m.name) != nil
	case m.name == sqlparser.PrimaryStr:
		return !table.Columns[table.Primary.Positions[0]].Hidden
	case m.kind == memberIndex:
		return table.GetIndex(m.name) != nil
	default:
		return table.GetForeignKey(m.name) != nil || table.GetCheck(m.name) != nil || table.GetIndex(m.name) != nil && table.GetIndex(m.name).Unique
	}
}

// clauseEffect holds the name of a member before and after a clause, which is empty where it does not exist, and the other
// columns that the clause names.
type clauseEffect struct {
	before, after tableMember
	usedColumns   []sqlparser.ColIdent
}

func describeClause(clause *sqlparser.DDL) (effect clauseEffect) {
	switch index := clause.IndexSpec; {
	case clause.ColumnAction != "":
		effect.before.name, effect.after.name = clause.Column.Lowered(), clause.ToColumn.Lowered()
		if clause.TableSpec != nil {
			effect.after.name = clause.TableSpec.Columns[0].Name.Lowered()
		}
		if clause.ColumnAction == sqlparser.AddStr {
			effect.before.name = ""
		}
		if clause.ColumnOrder != nil && !clause.ColumnOrder.First {
			effect.usedColumns = []sqlparser.ColIdent{clause.ColumnOrder.AfterColumn}
		}
	case clause.DefaultSpec != nil:
		effect.before.name, effect.after.name = clause.DefaultSpec.Column.Lowered(), clause.DefaultSpec.Column.Lowered()
	case index != nil:
		effect.before, effect.after = tableMember{memberIndex, index.FromName.Lowered()}, tableMember{memberIndex, index.ToName.Lowered()}
		if index.Type == sqlparser.PrimaryStr {
			effect.after.name = sqlparser.PrimaryStr
		}
		if index.Action == sqlparser.DropStr {
			effect.before, effect.after = effect.after, effect.before
		}
		for _, field := range index.Fields {
			effect.usedColumns = append(effect.usedColumns, field.Column)
		}
	case clause.ConstraintAction == sqlparser.DropStr:
		effect.before = tableMember{memberConstraint, strings.ToLower(clause.TableSpec.Constraints[0].Name)}
	case clause.ConstraintAction == sqlparser.AddStr:
		effect.after = tableMember{memberConstraint, strings.ToLower(clause.TableSpec.Constraints[0].Name)}
		if key, isForeignKey := clause.TableSpec.Constraints[0].Details.(*sqlparser.ForeignKeyDefinition); isForeignKey {
			effect.usedColumns = key.Source
		}
	}
	return effect
}

// isApplicable is the condition of IF EXISTS and IF NOT EXISTS.
func (e clauseEffect) isApplicable(table *schema.Table) bool {
	if e.before.name != "" {
		return e.before.existsIn(table)
	} else if e.after == (tableMember{kind: memberIndex}) && len(e.usedColumns) > 0 { // an unnamed index has the name of its first column
		e.after.name = e.usedColumns[0].Lowered()
	}
	return !e.after.existsIn(table)
}

func (e clauseEffect) isDrop() bool { return e.before.name != "" && e.after.name == "" }

// namesImplicitIndex reports whether the clause drops or renames an undeclared index, which can be that of a foreign key.
func (e clauseEffect) namesImplicitIndex(table *schema.Table) bool {
	return e.before.kind == memberIndex && e.before.name != "" && !e.before.existsIn(table)
}

// dependsOn reports whether the clause cannot apply to table until other has freed its name, provided one of its columns or dropped a dependent.
func (e clauseEffect) dependsOn(other clauseEffect, table *schema.Table) bool {
	if e.namesImplicitIndex(table) {
		return other.before.kind == memberConstraint || other.after.kind == memberIndex && other.after.name != "" && other.after != e.before
	} else if e.isDrop() && e.before.kind == memberColumn { // which would take the column's indexes and constraints along
		return other.isDrop() && other.before.kind != memberColumn && other.before.name != sqlparser.PrimaryStr
	}
	return other.before != other.after && (other.before == e.after && e.before != e.after && e.after.existsIn(table) ||
		slices.ContainsFunc(e.usedColumns, func(used sqlparser.ColIdent) bool {
			return other.after == tableMember{memberColumn, used.Lowered()} && other.after.name != "" && !other.after.existsIn(table)
		}))
}

// findNextClause returns the index of the first of pending that depends on no other, or 0 if there is none.
func findNextClause(pending []*sqlparser.DDL, table *schema.Table) (index int) {
	return max(0, slices.IndexFunc(pending, func(clause *sqlparser.DDL) bool {
		effect := describeClause(clause)
		return !slices.ContainsFunc(pending, func(other *sqlparser.DDL) bool {
			return other != clause && effect.dependsOn(describeClause(other), table)
		})
	}))
}

// alterTableByClause runs one clause of alteration. table is nil if it does not exist, which the plan builder reports.
func (s *Session) alterTableByClause(ctx *sql.Context, text string, alteration sqlparser.AlterTable, clause *sqlparser.DDL, table *schema.Table) error {
	effect := describeClause(clause)
	if table != nil && !effect.isApplicable(table) && (syntax.IsConditional(clause) || effect.namesImplicitIndex(table)) {
		if err := s.engine.executor.Analyzer.Catalog.AuthorizationHandler().HandleAuth(ctx, nil, alteration.Auth); err != nil || syntax.IsConditional(clause) {
			return err
		}
		databaseName := cmp.Or(alteration.Table.DbQualifier.String(), ctx.GetCurrentDatabase())
		if isImplicit, err := backend.AlterImplicitIndex(ctx, databaseName, table, clause.IndexSpec); isImplicit || err != nil {
			return err
		}
	}
	s.transaction.Statement.ConvertsColumns, alteration.Statements = syntax.IsConversion(clause), []*sqlparser.DDL{clause}
	if table != nil {
		alteration.Statements[0] = resolveBinaryAttributes(clause, backend.GetTableCollation(table))
	}
	defer s.lockWarnings(ctx)()
	_, err := s.collectResult(ctx, parsedStatement{text: text, tree: &alteration})
	return err
}
