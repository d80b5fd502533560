package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/sql/operator"
)

// readKeyExtrema makes each MIN or MAX of an indexed column read one row. It replaces go-mysql-server's rule, which
// removes the aggregate and so returns no row, instead of NULL, for an empty table.
func readKeyExtrema(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		grouping, ok := node.(*plan.GroupBy)
		if !ok || len(grouping.GroupByExprs) > 0 || len(grouping.SelectDeps) == 0 {
			return node, transform.SameTree, nil
		}
		var input sql.Node
		for _, selected := range grouping.SelectDeps {
			extremeRow := findExtremeRow(ctx, operator.RemoveAlias(selected), grouping.Child)
			if extremeRow == nil {
				return node, transform.SameTree, nil
			} else if input == nil {
				input = extremeRow
			} else {
				input = plan.NewConcat(input, extremeRow)
			}
		}
		return replaceFirstChild(ctx, grouping, input), transform.NewTree, nil
	})
}

// findExtremeRow returns a node for the one row of input that decides aggregate, or nil if no index finds it.
func findExtremeRow(ctx *sql.Context, aggregate sql.Expression, input sql.Node) sql.Node {
	_, isMinimum := aggregate.(*aggregation.Min)
	_, isMaximum := aggregate.(*aggregation.Max)
	if !isMinimum && !isMaximum {
		return nil
	}
	field, isField := aggregate.Children()[0].(*expression.GetField)
	if !isField || types.IsEnum(field.Type(ctx)) || types.IsSet(field.Type(ctx)) { // their keys are not in the order of their text
		return nil
	}
	table, conditions := input, []sql.Expression{expression.NewNot(expression.NewIsNull(field))}
	filter, isFiltered := input.(*plan.Filter)
	if isFiltered {
		table, conditions = filter.Child, append(conditions, filter.Expression)
	}
	if _, isTable := table.(plan.TableIdNode); !isTable || isFiltered && hasSubquery(ctx, filter.Expression) {
		return nil
	}
	order := rowOrder{fields: []*expression.GetField{field}, isDescending: isMaximum, allowsSecondaryScan: !isFiltered}
	if table = order.applyToNode(ctx, table); table == nil {
		return nil
	}
	return plan.NewLimit(expression.NewLiteral(1, types.Int64), plan.NewFilter(ctx, expression.JoinAnd(conditions...), table))
}

// protectCounts skips the rule that answers COUNT from a table's size, if it would take COUNT(NULL) or the count of an
// outer column for COUNT(*).
func protectCounts(replaceCount analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		isUnsafe := false
		transform.InspectExpressions(ctx, root, func(ctx *sql.Context, inspected sql.Expression) bool {
			if count, ok := inspected.(*aggregation.Count); ok && (count.Child.IsNullable(ctx) || !scope.IsEmpty()) {
				isUnsafe = true
			}
			return !isUnsafe
		})
		if isUnsafe {
			return root, transform.SameTree, nil
		}
		replaced, identity, err := replaceCount(ctx, a, root, scope, selector, flags)
		if err != nil || identity == transform.SameTree {
			return replaced, identity, err
		}
		// The rule adds an alias that refers to itself, which overflows the stack when a condition reaches it.
		replaced, _, err = transform.Node(ctx, replaced, func(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if project, isProject := node.(*plan.Project); isProject {
				if count, isCount := project.Child.(*plan.TableCountLookup); isCount {
					return plan.NewProject(ctx, []sql.Expression{operator.RemoveAlias(project.Projections[0])}, count), transform.NewTree, nil
				}
			}
			return node, transform.SameTree, nil
		})
		return replaced, identity, err
	}
}
