package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/operator"
)

// This file makes a condition with RAND() or UUID() run for each row. go-mysql-server takes any expression without a column
// or parameter for a constant, and evaluates it while it plans.

func isRandomCall(_ *sql.Context, candidate sql.Expression) bool {
	return typing.IsRandomCall(candidate)
}

// deferredRandomCall hides a call from constant folding by an unused column as its first child. alignOperands removes it.
type deferredRandomCall struct{ sql.Expression }

// WrapsRandomCall is for typing.IsRandomCall.
func (*deferredRandomCall) WrapsRandomCall() {}

func (c *deferredRandomCall) Children() []sql.Expression {
	return append([]sql.Expression{expression.NewGetField(0, types.Int64, "", false)}, c.Expression.Children()...)
}

func (c *deferredRandomCall) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	call, err := c.Expression.WithChildren(ctx, children[1:]...)
	return &deferredRandomCall{call}, err
}

// hideRandomCondition keeps a conjunct with a random call from becoming an index range or a join key. It returns nil for any other.
func hideRandomCondition(ctx *sql.Context, conjunct sql.Expression) sql.Expression {
	switch conjunct.(type) {
	case *typing.OpaqueCondition, *lateralCondition, *operator.GuardedCondition:
		return nil
	}
	if !transform.InspectExpr(ctx, conjunct, isRandomCall) {
		return nil
	}
	return typing.AlignCondition(ctx, &typing.OpaqueCondition{Expression: conjunct})
}

// cacheRandomSample lets an uncorrelated IN subquery with a random condition run once or become a join, as in MySQL. As a
// volatile subquery, it would scan its tables for each outer row. It returns nil for any other test.
func cacheRandomSample(ctx *sql.Context, test *plan.InSubquery) *plan.InSubquery {
	subquery, isSubquery := test.RightChild.(*plan.Subquery)
	if !isSubquery || !subquery.Volatile() || !subquery.Correlated().Empty() || !containsNode(subquery.Query, func(node sql.Node) bool {
		_, isFilter := node.(*plan.Filter)
		return (isFilter || isJoin(node)) && transform.InspectExpr(ctx, expression.Tuple(node.(sql.Expressioner).Expressions()), isRandomCall)
	}) {
		return nil
	}
	return plan.NewInSubquery(ctx, test.LeftChild, plan.NewSubquery(subquery.Query, subquery.QueryString))
}
