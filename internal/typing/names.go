package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file rewrites the references that the plan builder resolves to the wrong column, or to none.

// expandShadowedAliases replaces an alias in HAVING by its expression if an aggregate reads a column of that name. For
// "SUM(fee) AS fee ... HAVING fee > 9" the builder would test the fee of one row. MySQL prefers only a grouping column.
func expandShadowedAliases(query *sqlparser.Select) {
	if query.Having == nil {
		return
	}
	references, _ := listColumnNames(query.Having.Expr)
	_, aggregated := listColumnNames(query.SelectExprs, query.Having.Expr, query.OrderBy)
	grouped, _ := listColumnNames(query.GroupBy)
	for _, reference := range references {
		hasSameName := func(other *sqlparser.ColName) bool { return other.Name.Equal(reference.Name) }
		if !reference.Qualifier.IsEmpty() || !slices.ContainsFunc(aggregated, hasSameName) || slices.ContainsFunc(grouped, hasSameName) {
			continue
		}
		for _, selected := range query.SelectExprs {
			if aliased, ok := selected.(*sqlparser.AliasedExpr); ok && aliased.As.Equal(reference.Name) {
				query.Having.Expr = sqlparser.ReplaceExpr(query.Having.Expr, reference, &sqlparser.ParenExpr{Expr: aliased.Expr})
			}
		}
	}
}

// listColumnNames returns the names outside and inside the aggregates of roots, without those of subqueries.
func listColumnNames(roots ...sqlparser.SQLNode) (outside, inside []*sqlparser.ColName) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		var operands sqlparser.SelectExprs
		switch node := node.(type) {
		case *sqlparser.Subquery:
			return false, nil
		case *sqlparser.ColName:
			outside = append(outside, node)
		case *sqlparser.GroupConcatExpr:
			operands = node.Exprs
		case *sqlparser.FuncExpr:
			if isAggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, node.Name.Lowered()); isAggregate { // it ignores its context
				operands = node.Exprs
			}
		}
		if operands != nil {
			names, _ := listColumnNames(operands)
			inside = append(inside, names...)
		}
		return operands == nil, nil
	}, roots...)
	return outside, inside
}

// resolveInsertedValues replaces each VALUES(column) of an INSERT ... SELECT. The builder knows it only after VALUES.
func resolveInsertedValues(insert *sqlparser.Insert) {
	if _, isQuery := insert.Rows.(sqlparser.SelectStatement); !isQuery {
		return
	}
	for _, assignment := range insert.OnDup {
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			if call, isCall := node.(*sqlparser.ValuesFuncExpr); isCall {
				column := &sqlparser.ColName{Qualifier: insert.Table, Name: call.Name.Name}
				assignment.Expr = sqlparser.ReplaceExpr(assignment.Expr, call,
					injectWrapper(column, func(built sql.Expression) sql.Expression { return &insertedValue{built} }))
			}
			_, isSubquery := node.(*sqlparser.Subquery)
			return !isSubquery, nil
		}, assignment.Expr)
	}
}

// insertedValue is VALUES(column). ON DUPLICATE KEY UPDATE sees the existing row followed by the inserted one.
type insertedValue struct{ sql.Expression }

func (v *insertedValue) String() string             { return "VALUES(" + v.Expression.String() + ")" }
func (v *insertedValue) Children() []sql.Expression { return []sql.Expression{v.Expression} }

func (v *insertedValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &insertedValue{children[0]}, nil
}

func (v *insertedValue) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return v.Expression.Eval(ctx, row[len(row)/2:])
}
