package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// rewriteNullableNotIn rewrites NOT (x IN (subquery)) in a filter to the equivalent (x IN (subquery)) IS FALSE if
// either side can be NULL. The analyzer turns only the former into an anti join, which ignores NULLs
// under a lookup or merge plan, and which a hint can force whatever it costs. The latter runs the
// subquery once, into a hash set.
func rewriteNullableNotIn(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return rewriteConjuncts(ctx, root, func(filter *plan.Filter, condition sql.Expression) sql.Expression {
		if negation, ok := condition.(*expression.Not); ok && isNullableSubqueryTest(ctx, negation.Child, filter.Child) {
			return expression.NewIsFalse(negation.Child)
		}
		return nil
	})
}

func isNullableSubqueryTest(ctx *sql.Context, test sql.Expression, input sql.Node) bool {
	switch test := test.(type) {
	case *plan.InSubquery:
		subquery, ok := test.RightChild.(*plan.Subquery)
		if !ok {
			return false
		}
		projection, ok := subquery.Query.(*plan.Project)
		return !ok || len(projection.Projections) != 1 || canBeNull(ctx, test.LeftChild, input) ||
			canBeNull(ctx, projection.Projections[0], projection.Child)
	case expression.Comparer:
		_, isSubquery := test.Right().(*plan.Subquery) // NULL if it has no row
		return isSubquery
	default:
		return false
	}
}

// canBeNull is false only for a NOT NULL column that reaches it unchanged: an outer join adds NULLs
// without marking its columns as nullable.
func canBeNull(ctx *sql.Context, operand sql.Expression, input sql.Node) bool {
	field, isColumn := operand.(*expression.GetField)
	if !isColumn || field.IsNullable(ctx) {
		return true
	}
	isDeclared, isPlain := false, true
	transform.Inspect(input, func(node sql.Node) bool {
		switch node := node.(type) {
		case *plan.ResolvedTable:
			isDeclared = isDeclared || node.Columns().Contains(field.Id())
		case *plan.TableAlias:
			isDeclared = isDeclared || node.Columns().Contains(field.Id())
		case *plan.JoinNode:
			isPlain = isPlain && (node.Op.IsInner() || node.Op.IsCross())
		case nil, *plan.Filter:
		default:
			isPlain = false
		}
		return isPlain
	})
	return !isDeclared || !isPlain
}
