package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// declareExactSums gives the type DECIMAL to each result column that is a SUM of integers, as MySQL does.
// go-mysql-server's is DOUBLE, which clients refuse to read into an integer.
func declareExactSums(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := node.(type) {
	case *plan.Limit, *plan.Offset, *plan.Sort, *plan.Distinct:
		child, identity, err := declareExactSums(ctx, node.Children()[0])
		if err != nil || identity == transform.SameTree {
			return node, transform.SameTree, err
		}
		declared, err := node.WithChildren(ctx, child)
		return declared, identity, err
	case *plan.Project:
		sums := findIntegerSums(ctx, node)
		if sums.Empty() {
			return node, transform.SameTree, nil
		}
		projections := slices.Clone(node.Projections)
		for i, projection := range projections {
			alias, isAlias := projection.(*expression.Alias)
			if isAlias {
				projection = alias.Child
			}
			if field, ok := projection.(*expression.GetField); ok && sums.Contains(field.Id()) {
				if projections[i] = retypeField(ctx, field, types.InternalDecimalType); isAlias {
					projections[i], _ = alias.WithChildren(ctx, projections[i])
				}
			}
		}
		declared, err := node.WithExpressions(ctx, projections...)
		return declared, transform.NewTree, err
	default:
		return node, transform.SameTree, nil
	}
}

// findIntegerSums returns the columns below node that are a SUM of integers, or an alias of one.
func findIntegerSums(ctx *sql.Context, node sql.Node) (sums sql.ColSet) {
	if sql.IsOpaque(node) || len(node.Children()) != 1 {
		return sums
	}
	sums = findIntegerSums(ctx, node.Children()[0])
	if holder, ok := node.(sql.Expressioner); ok {
		for _, selected := range holder.Expressions() {
			switch selected := selected.(type) {
			case *aggregation.Sum:
				if types.IsInteger(selected.Child.Type(ctx)) {
					sums.Add(selected.Id())
				}
			case *expression.Alias:
				if field, ok := selected.Child.(*expression.GetField); ok && sums.Contains(field.Id()) {
					sums.Add(selected.Id())
				}
			}
		}
	}
	return sums
}
