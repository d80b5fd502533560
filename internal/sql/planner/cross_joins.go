package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/binder"
)

// convertCrossJoins moves each conjunct of a filter that compares the two inputs of a cross join into that join. The library's
// rule also moves one into the optional input of an outer join, and into a join that lacks one of its tables.
func convertCrossJoins(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	root, joinIdentity, err := transform.Node(ctx, root, convertJoinedInputs)
	if err != nil {
		return nil, joinIdentity, err
	}
	root, filterIdentity, err := convertFilteredInputs(ctx, root)
	return root, joinIdentity && filterIdentity, err
}

// convertJoinedInputs does the same for the condition of a left join and its optional input, which that condition filters.
func convertJoinedInputs(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	join, isJoined := node.(*plan.JoinNode)
	if !isJoined || join.Op != plan.JoinTypeLeftOuter || join.Filter == nil || !containsNode(join.Right(), isCrossJoin) {
		return node, transform.SameTree, nil
	}
	mover := conjunctMover{expression.SplitConjunction(ctx, join.Filter), join}
	right, identity, err := mover.convertJoins(ctx, join.Right())
	if err != nil || identity == transform.SameTree || len(mover.conjuncts) == 0 {
		return node, transform.SameTree, err
	}
	converted, err := join.WithFilter(expression.JoinAnd(mover.conjuncts...)).WithChildren(ctx, join.Left(), right)
	return converted, transform.NewTree, err
}

func convertFilteredInputs(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return rewriteFilters(ctx, root, func(filter *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
		if !containsNode(filter, isCrossJoin) {
			return filter, transform.SameTree, nil
		}
		reduced, _, err := reduceJoin(ctx, filter.Child, []sql.Expression{filter.Expression})
		if err != nil {
			return nil, transform.SameTree, err
		}
		mover := conjunctMover{expression.SplitConjunction(ctx, filter.Expression), reduced}
		converted, identity, err := mover.convertJoins(ctx, reduced)
		if err != nil || identity == transform.SameTree {
			return filter, transform.SameTree, err
		} else if len(mover.conjuncts) > 0 {
			converted = plan.NewFilter(ctx, expression.JoinAnd(mover.conjuncts...), converted)
		}
		return converted, transform.NewTree, nil
	})
}

func isCrossJoin(node sql.Node) bool {
	join, ok := node.(*plan.JoinNode)
	return ok && join.Op == plan.JoinTypeCross
}

// conjunctMover holds the conjuncts that remain in a filter, and the input of that filter.
type conjunctMover struct {
	conjuncts []sql.Expression
	input     sql.Node
}

// convertJoins visits only the nodes whose rows reach the filter unchanged.
func (m *conjunctMover) convertJoins(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	join, isJoined := node.(*plan.JoinNode)
	switch node.(type) {
	case *plan.JoinNode, *plan.Filter, *plan.Project, *plan.Sort, *plan.Distinct:
	default:
		return node, transform.SameTree, nil
	}
	converted, identity, err := rewriteChildren(ctx, node, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if isJoined && (join.Op.IsFullOuter() || child == join.Right() && !isInnerJoin(join)) {
			return child, transform.SameTree, nil
		}
		return m.convertJoins(ctx, child)
	})
	if err != nil || !isCrossJoin(converted) {
		return converted, identity, err
	}
	join = converted.(*plan.JoinNode)
	var moved []sql.Expression
	m.conjuncts = slices.DeleteFunc(m.conjuncts, func(conjunct sql.Expression) bool {
		isMoved := comparesTables(ctx, conjunct, join.Left(), join.Right()) && m.readsOnly(ctx, conjunct, join)
		if isMoved {
			moved = append(moved, conjunct)
		}
		return isMoved
	})
	if len(moved) == 0 {
		return join, identity, nil
	}
	return plan.NewInnerJoin(ctx, join.Left(), join.Right(), expression.JoinAnd(moved...)).WithComment(join.Comment()), transform.NewTree, nil
}

// readsOnly reports whether each column of conjunct belongs to join or to an enclosing query.
func (m *conjunctMover) readsOnly(ctx *sql.Context, conjunct sql.Expression, join sql.Node) bool {
	return !slices.ContainsFunc(binder.ListColumns(ctx, conjunct), func(column *expression.GetField) bool {
		return !isColumnOf(ctx, column, join) && (column.TableId() == 0 || isColumnOf(ctx, column, m.input))
	})
}

// comparesTables reports whether condition contains a comparison of a column of left with one of right.
func comparesTables(ctx *sql.Context, condition sql.Expression, left, right sql.Node) bool {
	return transform.InspectExpr(ctx, condition, func(ctx *sql.Context, inspected sql.Expression) bool {
		comparison, isComparison := inspected.(expression.Comparer)
		return isComparison && (isColumnOf(ctx, comparison.Left(), left) && isColumnOf(ctx, comparison.Right(), right) ||
			isColumnOf(ctx, comparison.Left(), right) && isColumnOf(ctx, comparison.Right(), left))
	})
}

// isColumnOf reports whether operand is a column of a table in input. The columns of a recursive query's working table have
// a table ID that the table lacks, so they are matched by name.
func isColumnOf(ctx *sql.Context, operand sql.Expression, input sql.Node) bool {
	field, isField := operand.(*expression.GetField)
	return isField && slices.ContainsFunc(listJoinedTables(input), func(table plan.TableIdNode) bool {
		if getWorkingTable(table) != nil {
			return table.Schema(ctx).Contains(field.Name(), field.Table())
		}
		return field.TableId() != 0 && field.TableId() == table.Id()
	})
}
