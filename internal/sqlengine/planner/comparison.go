package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sqlengine/backend"
)

// GetQueryFlags returns the flags to analyze a statement with. A SELECT of one table takes a shortcut that
// runs no added rule, so one that needs correctComparisons or parseJSONExactly is marked as having a subquery.
func GetQueryFlags(statement sqlparser.Statement) *sql.QueryFlags {
	flags := new(sql.QueryFlags)
	if query, ok := statement.(*sqlparser.Select); ok {
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			comparison, ok := node.(*sqlparser.ComparisonExpr)
			if ok && slices.Contains([]string{sqlparser.InStr, sqlparser.NotInStr, sqlparser.NullSafeEqualStr}, comparison.Operator) || readsJSONText(node) {
				flags.Set(sql.QFlagScalarSubquery)
			}
			return true, nil
		}, query.SelectExprs, query.Where)
	}
	return flags
}

// correctComparisons replaces operators where go-mysql-server's ignore an operand's type: IN and <=>
// compare text by bytes whatever its collation, and the hashed IN converts each value to the type of the first.
func correctComparisons(ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node.(type) {
		case *plan.Filter, *plan.Having, *plan.JoinNode, *plan.Project:
			return transform.OneNodeExpressions(ctx, node, correctComparison)
		default:
			return node, transform.SameTree, nil
		}
	})
}

func correctComparison(ctx *sql.Context, comparison sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch comparison := comparison.(type) {
	case *expression.InTuple:
		if list, ok := comparison.Right().(expression.Tuple); ok && isCollated(ctx, comparison.Left()) {
			return expandIn(comparison.Left(), list), transform.NewTree, nil
		}
	case *expression.HashInTuple:
		left, list := comparison.Left(), comparison.Right().Children()
		if isCollated(ctx, left) {
			return expandIn(left, list), transform.NewTree, nil
		}
		getCompareType := func(element sql.Expression) sql.Type { return types.GetCompareType(left.Type(ctx), element.Type(ctx)) }
		hasOtherType := func(element sql.Expression) bool {
			bothIntegers := types.IsInteger(element.Type(ctx)) && types.IsSigned(list[0].Type(ctx)) && types.IsSigned(left.Type(ctx))
			return !bothIntegers && !getCompareType(element).Equals(getCompareType(list[0]))
		}
		if types.NumColumns(left.Type(ctx)) == 1 && slices.ContainsFunc(list, hasOtherType) {
			return expression.NewInTuple(left, comparison.Right()), transform.NewTree, nil
		}
	case *expression.NullSafeEquals:
		if left, right := comparison.Left(), comparison.Right(); isCollated(ctx, left) || isCollated(ctx, right) {
			bothNull := expression.NewAnd(expression.NewIsNull(left), expression.NewIsNull(right))
			return expression.NewOr(expression.NewIsTrue(expression.NewEquals(left, right)), bothNull), transform.NewTree, nil
		}
	}
	return comparison, transform.SameTree, nil
}

// expandIn returns left IN list as a balanced tree of equalities.
func expandIn(left sql.Expression, list []sql.Expression) sql.Expression {
	if len(list) == 1 {
		return expression.NewEquals(left, list[0])
	}
	return expression.NewOr(expandIn(left, list[:len(list)/2]), expandIn(left, list[len(list)/2:]))
}

func isCollated(ctx *sql.Context, operand sql.Expression) bool {
	return backend.IsCollated(operand.Type(ctx))
}
