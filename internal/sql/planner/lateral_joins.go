package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/binder"
)

// This file keeps a LEFT JOIN of a LATERAL table or JSON_TABLE an outer join. The library's rules take it for an inner
// one, and make it a cross join if its condition is constant.

// lateralCondition is the condition of such a join. It has a column among its children, so that no rule evaluates it.
type lateralCondition struct {
	sql.Expression
	column sql.Expression
}

func (c *lateralCondition) Children() []sql.Expression {
	return []sql.Expression{c.Expression, c.column}
}

func (c *lateralCondition) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &lateralCondition{children[0], children[1]}, nil
}

// markLateralCondition returns nil unless node needs a lateralCondition.
func markLateralCondition(ctx *sql.Context, node sql.Node) sql.Node {
	join, isJoin := node.(*plan.JoinNode)
	if !isJoin || join.Op != plan.JoinTypeLateralLeft {
		return nil
	} else if _, isMarked := join.Filter.(*lateralCondition); isMarked {
		return nil
	}
	condition := &lateralCondition{Expression: join.Filter, column: findFirstColumn(ctx, join.Right())}
	if join.Filter == nil {
		condition.Expression = expression.NewTrue()
	}
	return join.WithFilter(condition)
}

// findFirstColumn returns the first column of the first table of input.
func findFirstColumn(ctx *sql.Context, input sql.Node) (column sql.Expression) {
	containsNode(input, func(source sql.Node) bool {
		if table, isTable := source.(plan.TableIdNode); isTable {
			column = binder.ListTableColumns(ctx, table)[0]
		}
		return column != nil
	})
	return column
}

// protectLateralJoins shows each such join to a rule that moves conditions as an ordinary outer join.
func protectLateralJoins(moveConditions analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		shown, isAbsent, err := setLateralJoinType(ctx, root, plan.JoinTypeLeftOuter)
		if err != nil {
			return nil, isAbsent, err
		}
		moved, identity, err := moveConditions(ctx, a, shown, scope, selector, flags)
		if err != nil || isAbsent {
			return moved, identity, err
		} else if identity == transform.SameTree {
			return root, identity, nil
		}
		restored, _, err := setLateralJoinType(ctx, moved, plan.JoinTypeLateralLeft)
		return restored, identity, err
	}
}

func setLateralJoinType(ctx *sql.Context, root sql.Node, joinType plan.JoinType) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if join, isJoin := node.(*plan.JoinNode); isJoin {
			if _, isMarked := join.Filter.(*lateralCondition); isMarked {
				changed := *join
				changed.Op = joinType
				return &changed, transform.NewTree, nil
			}
		}
		return node, transform.SameTree, nil
	})
}

// extendLateralScope marks the derived tables inside a lateral one as lateral, so that their columns are numbered after those of the joined
// row that they receive. The library does that only outside subqueries.
func extendLateralScope(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if table, isDerived := node.(*plan.SubqueryAlias); !isDerived || !table.IsLateral {
		return node, transform.SameTree, nil
	}
	return transform.NodeWithOpaque(ctx, node, func(_ *sql.Context, inner sql.Node) (sql.Node, transform.TreeIdentity, error) {
		derived, isDerived := inner.(*plan.SubqueryAlias)
		if !isDerived || derived.IsLateral {
			return inner, transform.SameTree, nil
		}
		derived = new(*derived)
		derived.IsLateral = true
		return derived, transform.NewTree, nil
	})
}
