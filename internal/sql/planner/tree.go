package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/operator"
)

// This file holds the inspections and rewrites of a plan tree that several rules share.

func containsNode(root sql.Node, matches func(sql.Node) bool) (found bool) {
	transform.Inspect(root, func(node sql.Node) bool {
		found = found || matches(node)
		return !found
	})
	return found
}

func isJoin(node sql.Node) bool {
	_, ok := node.(*plan.JoinNode)
	return ok
}

// hasNestedJoin reports whether root, or any of its subqueries or derived tables, has a join.
func hasNestedJoin(ctx *sql.Context, root sql.Node) (hasJoin bool) {
	VisitPlan(ctx, root, func(node sql.Node) { hasJoin = hasJoin || isJoin(node) }, func(sql.Node, sql.Expression) {})
	return hasJoin
}

func isInnerJoin(join *plan.JoinNode) bool { return join.Op.IsInner() || join.Op.IsCross() }

func isLimit(node sql.Node) bool {
	_, ok := node.(*plan.Limit)
	return ok
}

func listTables(root sql.Node) (tables []sql.TableId) {
	transform.Inspect(root, func(node sql.Node) bool {
		if table, ok := node.(plan.TableIdNode); ok {
			tables = append(tables, table.Id())
		}
		return true
	})
	return tables
}

// IsFirstTable reports whether the FROM of root names table first, whichever order its plan has.
func IsFirstTable(root sql.Node, table plan.TableIdNode) bool {
	return !slices.ContainsFunc(listTables(root), func(id sql.TableId) bool { return id != 0 && id < table.Id() })
}

// getScannedTable returns nil unless node is a table or its alias.
func getScannedTable(node sql.Node) *plan.ResolvedTable {
	if alias, isAlias := node.(*plan.TableAlias); isAlias {
		node = alias.Child
	}
	table, _ := node.(*plan.ResolvedTable)
	return table
}

// getWorkingTable returns nil unless node is the working table of a recursive query, or its alias.
func getWorkingTable(node sql.Node) *plan.RecursiveTable {
	if alias, isAlias := node.(*plan.TableAlias); isAlias {
		node = alias.Child
	}
	table, _ := node.(*plan.RecursiveTable)
	return table
}

// isColumn reports whether operand is the same column as field.
func isColumn(operand sql.Expression, field *expression.GetField) bool {
	other, isField := operand.(*expression.GetField)
	return isField && other.Id() == field.Id()
}

// getProjectedColumn returns nil unless projection is a column or an alias of one.
func getProjectedColumn(projection sql.Expression) *expression.GetField {
	column, _ := operator.RemoveAlias(projection).(*expression.GetField)
	return column
}

func hasSubquery(ctx *sql.Context, root sql.Expression) bool {
	return transform.InspectExpr(ctx, root, func(_ *sql.Context, inspected sql.Expression) bool {
		_, isSubquery := inspected.(*plan.Subquery)
		return isSubquery
	})
}

// isConstantSubquery reports whether operand is a subquery with one value for the whole statement.
func isConstantSubquery(operand sql.Expression) bool {
	subquery, ok := removeCollation(operand).(*plan.Subquery)
	return ok && subquery.Correlated().Empty() && !subquery.Volatile()
}

// removeCollation returns operand without its conversion to the collation of a comparison.
func removeCollation(operand sql.Expression) sql.Expression {
	if collated, ok := operand.(*typing.Conversion); ok && types.IsTextOnly(collated.Target) {
		return collated.Expression
	}
	return operand
}

// replaceFirstChild returns nil if child is nil.
func replaceFirstChild(ctx *sql.Context, parent, child sql.Node) sql.Node {
	if child == nil {
		return nil
	}
	replaced, _ := parent.WithChildren(ctx, slices.Concat([]sql.Node{child}, parent.Children()[1:])...) // fails only on a wrong count
	return replaced
}

// rewriteChildren replaces each child of node by its rewrite.
func rewriteChildren(
	ctx *sql.Context, node sql.Node, rewrite func(sql.Node) (sql.Node, transform.TreeIdentity, error),
) (_ sql.Node, identity transform.TreeIdentity, err error) {
	children := append([]sql.Node{}, node.Children()...)
	identity = transform.SameTree
	for i, child := range children {
		var childIdentity transform.TreeIdentity
		if children[i], childIdentity, err = rewrite(child); err != nil {
			return nil, identity, err
		}
		identity = identity && childIdentity
	}
	if identity == transform.NewTree {
		node, err = node.WithChildren(ctx, children...)
	}
	return node, identity, err
}

// rewriteFilters replaces each filter of root, from the leaves up, by its rewrite.
func rewriteFilters(
	ctx *sql.Context, root sql.Node, rewrite func(*plan.Filter) (sql.Node, transform.TreeIdentity, error),
) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if filter, isFilter := node.(*plan.Filter); isFilter {
			return rewrite(filter)
		}
		return node, transform.SameTree, nil
	})
}

// rewriteConjuncts replaces each conjunct of each filter of root by its rewrite, unless that is nil.
func rewriteConjuncts(
	ctx *sql.Context, root sql.Node, rewrite func(*plan.Filter, sql.Expression) sql.Expression,
) (sql.Node, transform.TreeIdentity, error) {
	return rewriteFilters(ctx, root, func(filter *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
		conjuncts, identity := expression.SplitConjunction(ctx, filter.Expression), transform.SameTree
		for i, conjunct := range conjuncts {
			if rewritten := rewrite(filter, conjunct); rewritten != nil {
				conjuncts[i], identity = rewritten, transform.NewTree
			}
		}
		if identity == transform.SameTree {
			return filter, identity, nil
		}
		return plan.NewFilter(ctx, expression.JoinAnd(conjuncts...), filter.Child), identity, nil
	})
}

// rewriteSubquery replaces the query of subquery by its rewrite.
func rewriteSubquery(ctx *sql.Context, subquery *plan.Subquery, rewrite transform.NodeFunc) (sql.Expression, transform.TreeIdentity, error) {
	query, identity, err := rewrite(ctx, subquery.Query)
	if err != nil || identity == transform.SameTree {
		return subquery, transform.SameTree, err
	}
	return subquery.WithQuery(query), identity, nil
}
