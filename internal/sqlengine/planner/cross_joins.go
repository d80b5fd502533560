package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sqlengine/binder"
)

// convertCrossJoins moves each conjunct of a filter that compares the two inputs of a cross join into that join. The library's
// rule also moves one into the optional input of an outer join, and into a join that lacks one of its tables.
func convertCrossJoins(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return rewriteFilters(ctx, root, func(filter *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
		if !containsNode(filter, isCrossJoin) {
			return filter, transform.SameTree, nil
		}
		reduced, _, err := reduceJoin(ctx, filter.Child, []sql.Expression{filter.Expression})
		if err != nil {
			return nil, transform.SameTree, err
		}
		mover := conjunctMover{expression.SplitConjunction(ctx, filter.Expression), listTables(reduced)}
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

// conjunctMover holds the conjuncts that remain in a filter, and the tables below that filter.
type conjunctMover struct {
	conjuncts []sql.Expression
	tables    []sql.TableId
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
	leftTables, rightTables := listTables(join.Left()), listTables(join.Right())
	m.conjuncts = slices.DeleteFunc(m.conjuncts, func(conjunct sql.Expression) bool {
		isMoved := comparesTables(ctx, conjunct, leftTables, rightTables) && m.readsOnly(ctx, conjunct, slices.Concat(leftTables, rightTables))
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

// readsOnly reports whether each column of conjunct belongs to joinedTables or to an enclosing query.
func (m *conjunctMover) readsOnly(ctx *sql.Context, conjunct sql.Expression, joinedTables []sql.TableId) bool {
	return !slices.ContainsFunc(binder.ListColumns(ctx, conjunct), func(column *expression.GetField) bool {
		return column.TableId() == 0 || slices.Contains(m.tables, column.TableId()) && !slices.Contains(joinedTables, column.TableId())
	})
}

// comparesTables reports whether condition contains a comparison of a column of leftTables with one of rightTables.
func comparesTables(ctx *sql.Context, condition sql.Expression, leftTables, rightTables []sql.TableId) bool {
	isColumnOf := func(operand sql.Expression, tables []sql.TableId) bool {
		field, isField := operand.(*expression.GetField)
		return isField && slices.Contains(tables, field.TableId())
	}
	return transform.InspectExpr(ctx, condition, func(_ *sql.Context, inspected sql.Expression) bool {
		comparison, isComparison := inspected.(expression.Comparer)
		return isComparison && (isColumnOf(comparison.Left(), leftTables) && isColumnOf(comparison.Right(), rightTables) ||
			isColumnOf(comparison.Left(), rightTables) && isColumnOf(comparison.Right(), leftTables))
	})
}
