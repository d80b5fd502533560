package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// correctComparisons replaces two operators where go-mysql-server's ignore an operand's type. The hashed
// IN converts every value to the type of the first and compares text by bytes, as <=> does.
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
	case *expression.HashInTuple:
		left, list := comparison.Left(), comparison.Right().Children()
		getCompareType := func(element sql.Expression) sql.Type { return types.GetCompareType(left.Type(ctx), element.Type(ctx)) }
		hasOtherType := func(element sql.Expression) bool {
			bothIntegers := types.IsInteger(element.Type(ctx)) && types.IsSigned(list[0].Type(ctx)) && types.IsSigned(left.Type(ctx))
			return !bothIntegers && !getCompareType(element).Equals(getCompareType(list[0]))
		}
		if isCollated(ctx, left) || types.NumColumns(left.Type(ctx)) == 1 && slices.ContainsFunc(list, hasOtherType) {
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

// isCollated reports whether values of operand can be equal without having equal bytes.
func isCollated(ctx *sql.Context, operand sql.Expression) bool {
	text, ok := operand.Type(ctx).(sql.StringType)
	return ok && text.Collation() != sql.Collation_Default && text.Collation() != text.CharacterSet().BinaryCollation()
}
