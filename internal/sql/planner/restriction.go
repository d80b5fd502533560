package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/operator"
)

// restriction is a set of keys that a column of a query's result must be in. It can be added to the filter of the table
// that the column comes from, where an index serves it. The original condition stays, so that is never required.
type restriction struct {
	keys     sql.Expression // a constant, a list of them, or a subquery
	keyCount float64
	keyType  sql.Type // of the result column
}

// findConstantRestriction returns the column that condition equates with constants, or nil.
func findConstantRestriction(ctx *sql.Context, condition sql.Expression) (*expression.GetField, restriction) {
	switch condition.(type) {
	case *expression.Equals, *expression.InTuple:
		if column, isField := condition.Children()[0].(*expression.GetField); isField && isConstantKey(condition.Children()[1]) && isLeakproof(ctx, condition, sql.ColSet{}) {
			return column, restriction{condition.Children()[1], 1, column.Type(ctx)}
		}
	}
	return nil, restriction{}
}

func (r restriction) newCondition(ctx *sql.Context, column sql.Expression) sql.Expression {
	switch r.keys.(type) {
	case *plan.Subquery:
		return plan.NewInSubquery(ctx, column, r.keys)
	case expression.Tuple:
		return expression.NewInTuple(column, r.keys)
	default:
		return expression.NewEquals(column, r.keys)
	}
}

// applyToQuery restricts the result column at ordinal. It returns nil if no index helps, or if that would change other rows.
func (r restriction) applyToQuery(ctx *sql.Context, query sql.Node, ordinal int) sql.Node {
	switch query := query.(type) {
	case *plan.Distinct:
		return replaceFirstChild(ctx, query, r.applyToQuery(ctx, query.Child, ordinal))
	case *plan.SetOp:
		if query.Limit != nil || query.Offset != nil {
			return nil
		}
		restricted, identity, _ := rewriteChildren(ctx, query, func(side sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if restricted := r.applyToQuery(ctx, side, ordinal); restricted != nil {
				return restricted, transform.NewTree, nil
			}
			return side, transform.SameTree, nil
		})
		if identity == transform.NewTree {
			return restricted
		}
	case *plan.Project:
		if column := getProjectedColumn(query.Projections[ordinal]); column != nil {
			return r.applyToColumn(ctx, query, column)
		}
	}
	return nil
}

// applyToColumn is applyToQuery for a column of a table below node.
func (r restriction) applyToColumn(ctx *sql.Context, node sql.Node, column *expression.GetField) sql.Node {
	input, condition := node, r.newCondition(ctx, column)
	switch node := node.(type) {
	case *plan.GroupBy, *plan.Window, *plan.Project, *plan.Having, *plan.Sort:
		if !isPartitionedBy(ctx, node, column) {
			return nil
		}
		return replaceFirstChild(ctx, node, r.applyToColumn(ctx, node.Children()[0], column))
	case *plan.Filter:
		input, condition = node.Child, expression.NewAnd(condition, node.Expression)
	}
	index := findColumnIndex(ctx, input, column)
	if index == nil || !haveSameOrder(column.Type(ctx), r.keyType) || r.keyCount*probeCost >= index.EstimateRowCount(ctx, 0) {
		return nil
	}
	return plan.NewFilter(ctx, condition, input)
}

// isPartitionedBy reports whether each row of node depends only on the input rows with its own value of column.
func isPartitionedBy(ctx *sql.Context, node sql.Node, column *expression.GetField) bool {
	isKey := func(key sql.Expression) bool { return isColumn(key, column) }
	switch node := node.(type) {
	case *plan.GroupBy:
		return slices.ContainsFunc(node.GroupByExprs, isKey) && !operator.HasRollup(node)
	case *plan.Window:
		return !slices.ContainsFunc(node.SelectExprs, func(selected sql.Expression) bool {
			call, isCall := operator.RemoveAlias(selected).(*operator.WindowCall)
			return isCall && !slices.ContainsFunc(call.PartitionBy, isKey)
		})
	default:
		return true
	}
}
