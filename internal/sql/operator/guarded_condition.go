package operator

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
)

// GuardedCondition is a conjunction that evaluates each of Conditions only if all before it are true. The last is that of a write through a
// view, and the others are the view's. The planner reorders an AND, which also continues after NULL.
type GuardedCondition struct{ Conditions []sql.Expression }

func (g *GuardedCondition) String() string {
	return "guarded" + expression.Tuple(g.Conditions).String()
}
func (g *GuardedCondition) Resolved() bool             { return expression.Tuple(g.Conditions).Resolved() }
func (*GuardedCondition) Type(*sql.Context) sql.Type   { return types.Boolean }
func (*GuardedCondition) IsNullable(*sql.Context) bool { return false }
func (g *GuardedCondition) Children() []sql.Expression { return g.Conditions }

func (*GuardedCondition) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &GuardedCondition{children}, nil
}

// WithResolvedChildren implements sqlparser.Injectable.
func (*GuardedCondition) WithResolvedChildren(_ context.Context, children []any) (any, error) {
	conditions := make([]sql.Expression, len(children))
	for index, child := range children {
		conditions[index] = child.(sql.Expression)
	}
	return &GuardedCondition{conditions}, nil
}

func (g *GuardedCondition) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	for _, condition := range g.Conditions {
		if result, err := sql.EvaluateCondition(ctx, typing.AlignCondition(ctx, condition), row); err != nil || !sql.IsTrue(result) {
			return false, err
		}
	}
	return true, nil
}
