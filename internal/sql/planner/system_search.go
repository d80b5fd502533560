package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/backend"
)

// narrowSystemScans tells each scan of a system table about the filter and the limited sort above it.
func narrowSystemScans(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node := node.(type) {
		case *plan.Filter:
			return passSearch(ctx, node, backend.SystemSearch{})
		case *plan.TopN:
			if !node.CalcFoundRows {
				child, identity, err := passSearch(ctx, node.Child, backend.SystemSearch{Limit: node.Limit, Order: node.SortConditions[0]})
				if err != nil || identity == transform.SameTree {
					return node, transform.SameTree, err
				}
				sorted, err := node.WithChildren(ctx, child)
				return sorted, transform.NewTree, err
			}
		}
		return node, transform.SameTree, nil
	})
}

// passSearch follows filters and an alias from node down to a table, and adds their conditions to search.
func passSearch(ctx *sql.Context, node sql.Node, search backend.SystemSearch) (sql.Node, transform.TreeIdentity, error) {
	switch node := node.(type) {
	case *plan.ResolvedTable:
		narrowed := backend.WithSystemSearch(node.UnderlyingTable(), search)
		if narrowed == nil || hasOuterField(ctx, node, append(slices.Clip(search.Conditions), search.Order.Expr)) {
			return node, transform.SameTree, nil
		}
		replaced, err := node.WithTable(ctx, narrowed)
		return replaced, transform.NewTree, err
	case *plan.Filter:
		search.Conditions = append(slices.Clip(search.Conditions), expression.SplitConjunction(ctx, node.Expression)...)
	case *plan.TableAlias:
	default:
		return node, transform.SameTree, nil
	}
	child, identity, err := passSearch(ctx, node.Children()[0], search)
	if err != nil || identity == transform.SameTree {
		return node, transform.SameTree, err
	}
	replaced, err := node.WithChildren(ctx, child)
	return replaced, transform.NewTree, err
}

// hasOuterField reports whether any of operands, which can be nil, reads a column that is not one of table's.
func hasOuterField(ctx *sql.Context, table plan.TableIdNode, operands []sql.Expression) bool {
	return slices.ContainsFunc(operands, func(operand sql.Expression) bool {
		return operand != nil && transform.InspectExpr(ctx, operand, func(_ *sql.Context, part sql.Expression) bool {
			field, isField := part.(*expression.GetField)
			return isField && !table.Columns().Contains(field.Id())
		})
	})
}
