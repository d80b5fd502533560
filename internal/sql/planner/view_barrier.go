package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
)

// This file makes a view a security barrier: only a leakproof condition of a query runs on the rows that the view excludes. A plan
// does not tell a view from a derived table, so both are barriers.

// isLeakproof is typing.IsLeakproof for a condition that must read none of computedColumns.
func isLeakproof(ctx *sql.Context, condition sql.Expression, computedColumns sql.ColSet) bool {
	return typing.IsLeakproof(ctx, condition, func(input sql.Expression) bool {
		column, isField := input.(*expression.GetField)
		return isField && !computedColumns.Contains(column.Id()) || isConstantKey(input)
	})
}

// findComputedColumns returns the aliases and derived columns of root that are more than a table's column. A condition that moves below one
// takes its expression along. It includes lazy columns, whose read can fail.
func findComputedColumns(ctx *sql.Context, root sql.Node) sql.ColSet {
	computed := backend.FindLazyColumns(root)
	for _, child := range root.Children() {
		computed.UnionWith(findComputedColumns(ctx, child))
	}
	switch root := root.(type) {
	case *plan.Project:
		for _, projection := range root.Projections {
			if alias, isAlias := projection.(*expression.Alias); isAlias && alias.Id() != 0 && !isLeakproof(ctx, alias.Child, computed) {
				computed.Add(alias.Id())
			}
		}
	case *plan.SubqueryAlias:
		for id, source := range root.ScopeMapping {
			if !isLeakproof(ctx, source, computed) {
				computed.Add(id)
			}
		}
	}
	return computed
}

// pinnedCondition shows no column, so no rule moves it to a table.
type pinnedCondition struct{ sql.Expression }

func (*pinnedCondition) Children() []sql.Expression { return nil }

// pushOnlyLeakproof keeps pushDown from moving any other conjunct into a derived table.
func pushOnlyLeakproof(pushDown analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if !containsNode(root, isDerivedTable) {
			return root, transform.SameTree, nil
		}
		computedColumns := findComputedColumns(ctx, root)
		protected, _, err := rewriteConjuncts(ctx, root, func(_ *plan.Filter, conjunct sql.Expression) sql.Expression {
			if !isLeakproof(ctx, conjunct, computedColumns) {
				return &pinnedCondition{conjunct}
			}
			return nil
		})
		if err != nil {
			return nil, transform.SameTree, err
		}
		pushed, identity, err := pushDown(ctx, a, protected, scope, selector, flags)
		if err != nil || identity == transform.SameTree {
			return root, transform.SameTree, err
		}
		restored, _, err := rewriteConjuncts(ctx, pushed, func(_ *plan.Filter, conjunct sql.Expression) sql.Expression {
			if pinned, isPinned := conjunct.(*pinnedCondition); isPinned {
				return pinned.Expression
			}
			return nil
		})
		return restored, transform.NewTree, err
	}
}

// filterJoinedViews moves each conjunct on one derived table from above its join to the table's result.
func filterJoinedViews(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return rewriteFilters(ctx, root, func(filter *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
		input := filter.Child
		if !isJoin(input) || !containsNode(input, isDerivedTable) {
			return filter, transform.SameTree, nil
		}
		remaining := slices.DeleteFunc(expression.SplitConjunction(ctx, filter.Expression), func(conjunct sql.Expression) bool {
			if hasSubquery(ctx, conjunct) || transform.InspectExpr(ctx, conjunct, isRandomCall) {
				return false
			}
			filtered := filterDerivedTable(ctx, input, conjunct)
			if filtered != nil {
				input = filtered
			}
			return filtered != nil
		})
		if input == filter.Child {
			return filter, transform.SameTree, nil
		} else if len(remaining) > 0 {
			input = plan.NewFilter(ctx, expression.JoinAnd(remaining...), input)
		}
		return input, transform.NewTree, nil
	})
}

// filterDerivedTable returns nil unless a derived table in node has all columns of condition, and no outer join can make them NULL.
func filterDerivedTable(ctx *sql.Context, node sql.Node, condition sql.Expression) sql.Node {
	switch node := node.(type) {
	case *plan.SubqueryAlias:
		columns := binder.ListColumns(ctx, condition)
		if len(columns) > 0 && !node.IsLateral &&
			!slices.ContainsFunc(columns, func(column *expression.GetField) bool { return node.ScopeMapping[column.Id()] == nil }) {
			return plan.NewFilter(ctx, condition, node)
		}
	case *plan.Filter:
		if isDerivedTable(node.Child) && filterDerivedTable(ctx, node.Child, condition) != nil {
			return plan.NewFilter(ctx, expression.NewAnd(node.Expression, condition), node.Child)
		}
	case *plan.JoinNode:
		for index, child := range node.Children() {
			if !isInnerJoin(node) && (node.Op != plan.JoinTypeLeftOuter || index > 0) {
				break
			} else if filtered := filterDerivedTable(ctx, child, condition); filtered != nil {
				children := node.Children()
				children[index] = filtered
				join, _ := node.WithChildren(ctx, children...) // fails only on a wrong count
				return join
			}
		}
	}
	return nil
}
