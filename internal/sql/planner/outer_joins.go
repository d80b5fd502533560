package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// reduceOuterJoins makes a left join an inner join if a condition above it discards the rows without a match. Only
// then can the condition use an index of the right table, and that table be read first.
func reduceOuterJoins(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return rewriteFilters(ctx, root, func(filter *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
		return rewriteChildren(ctx, filter, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) {
			return reduceJoin(ctx, child, []sql.Expression{filter.Expression})
		})
	})
}

// reduceJoin rewrites a tree of joins whose rows must satisfy conditions.
func reduceJoin(ctx *sql.Context, node sql.Node, conditions []sql.Expression) (sql.Node, transform.TreeIdentity, error) {
	join, ok := node.(*plan.JoinNode)
	if !ok || join.Op != plan.JoinTypeLeftOuter && !isInnerJoin(join) && !join.Op.IsPartial() {
		return node, transform.SameTree, nil
	}
	identity := transform.SameTree
	if join.Op == plan.JoinTypeLeftOuter && join.Filter != nil {
		leftTables, rightTables := listTables(join.Left()), listTables(join.Right())
		isOptional := func(operand sql.Expression) bool {
			field, isField := operand.(*expression.GetField)
			return isField && slices.Contains(rightTables, field.TableId()) && !slices.Contains(leftTables, field.TableId())
		}
		if slices.ContainsFunc(conditions, func(condition sql.Expression) bool { return rejectsNull(condition, isOptional) }) {
			inner := *join
			inner.Op = plan.JoinTypeInner
			join, identity = &inner, transform.NewTree
		}
	}
	if isInnerJoin(join) {
		conditions = append(slices.Clip(conditions), join.Filter)
	}
	reduced, childIdentity, err := rewriteChildren(ctx, join, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if child == join.Right() && !isInnerJoin(join) {
			return child, transform.SameTree, nil
		}
		return reduceJoin(ctx, child, conditions)
	})
	return reduced, identity && childIdentity, err
}

// rejectsNull reports whether condition cannot be true while the operands for which isNull holds are NULL.
func rejectsNull(condition sql.Expression, isNull func(sql.Expression) bool) bool {
	switch condition := condition.(type) {
	case *expression.And:
		return rejectsNull(condition.LeftChild, isNull) || rejectsNull(condition.RightChild, isNull)
	case *expression.Or:
		return rejectsNull(condition.LeftChild, isNull) && rejectsNull(condition.RightChild, isNull)
	case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual,
		*expression.InTuple, *expression.Like:
		return slices.ContainsFunc(condition.Children()[:2], isNull)
	case *expression.Not:
		switch negated := condition.Child.(type) {
		case *expression.IsNull, *expression.Equals, *expression.InTuple:
			return isNull(negated.Children()[0])
		}
	}
	return false
}
