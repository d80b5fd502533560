package binder

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/operator"
)

// This file defers the outer references of a subquery in ON DUPLICATE KEY UPDATE. Only the library's builder knows which names
// those are, so the subquery is bound inside queries whose derived tables have a column for each of its names.

// unqualifiedScope is the alias of the derived table for the names without a qualifier.
const unqualifiedScope = "#outer"

// scopeColumn defines a column of such a derived table. It is no DeferredColumn, which needs a privilege even if unused.
type scopeColumn struct{ *DeferredColumn }

func (c *scopeColumn) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return c, nil
}

func (c *scopeColumn) WithResolvedChildren(context.Context, []any) (any, error) { return c, nil }

// addOuterScopes encloses subquery in one query for each qualifier of the names for which deferName does not return nil.
func addOuterScopes(subquery *sqlparser.Subquery, deferName func(*sqlparser.ColName) *DeferredColumn) {
	columnsByQualifier, isListed := map[string]sqlparser.SelectExprs{}, map[[2]string]bool{}
	typing.RewriteSyntax(subquery, func(node any) any {
		name, _ := node.(*sqlparser.ColName)
		if call, isCall := node.(*sqlparser.SubstrExpr); isCall {
			name = call.Name
		}
		if name == nil || !name.Qualifier.DbQualifier.IsEmpty() {
			return node
		}
		qualifier := strings.ToLower(name.Qualifier.Name.String())
		if deferred, key := deferName(name), [2]string{qualifier, name.Name.Lowered()}; deferred != nil && !isListed[key] {
			column := &sqlparser.AliasedExpr{Expr: typing.InjectSyntax(&scopeColumn{deferred}), As: name.Name}
			columnsByQualifier[qualifier], isListed[key] = append(columnsByQualifier[qualifier], column), true
		}
		return node
	})
	for _, qualifier := range slices.Sorted(maps.Keys(columnsByQualifier)) { // the unqualified names are innermost
		subquery.Select = &sqlparser.Select{
			SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: &sqlparser.Subquery{Select: subquery.Select}}},
			From: sqlparser.TableExprs{&sqlparser.AliasedTableExpr{
				Expr: &sqlparser.Subquery{Select: &sqlparser.Select{SelectExprs: columnsByQualifier[qualifier]}},
				As:   sqlparser.NewTableIdent(cmp.Or(qualifier, unqualifiedScope)),
				Auth: sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE},
			}},
		}
	}
}

// removeOuterScopes undoes addOuterScopes, and replaces each reference to a scopeColumn by the result of resolveName.
func (b *statementBuilder) removeOuterScopes(subquery *plan.Subquery, resolveName func(*DeferredColumn) (sql.Expression, error)) *plan.Subquery {
	deferredByID := map[sql.ColumnId]*DeferredColumn{}
	for b.collectScopeColumns(subquery.Query, deferredByID) {
		subquery = operator.RemoveAlias(subquery.Query.(*plan.Project).Projections[0]).(*plan.Subquery)
	}
	if len(deferredByID) == 0 {
		return subquery
	}
	return b.replaceExpressions(subquery, func(candidate sql.Expression, _ func(sql.ColumnId) bool) sql.Expression {
		if field, isField := candidate.(*expression.GetField); isField && deferredByID[field.Id()] != nil {
			if column, err := resolveName(deferredByID[field.Id()]); !b.recordError(err) {
				return column
			}
		}
		return nil
	}).(*plan.Subquery)
}

// collectScopeColumns reports whether addOuterScopes has made query, and if so adds its columns to deferredByID.
func (b *statementBuilder) collectScopeColumns(query sql.Node, deferredByID map[sql.ColumnId]*DeferredColumn) bool {
	_, input := findClauses(query)
	table, isDerived := input.(*plan.SubqueryAlias)
	if !isDerived {
		return false
	}
	definitions, isProjection := table.Child.(*plan.Project)
	if !isProjection {
		return false
	}
	for index, column := range listInputColumns(b.ctx, table) {
		definition, isScopeColumn := operator.RemoveAlias(definitions.Projections[index]).(*scopeColumn)
		if !isScopeColumn {
			return false
		}
		deferredByID[column.field.Id()] = definition.DeferredColumn
	}
	return true
}
