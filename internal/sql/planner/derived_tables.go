package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/syntax"
)

// restrictDerivedTables spares a query the rows of a view or derived table that cannot match. go-mysql-server computes all
// of one that is joined, or has a window or UNION. Given "x.key = p.id AND p.number = 7", where an index finds few rows
// of p, it adds "key IN (SELECT id FROM p WHERE number = 7)" to the query of x.
func restrictDerivedTables(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, scope *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !scope.IsEmpty() {
		return root, transform.SameTree, nil
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if having, isHaving := node.(*plan.Having); isHaving {
			return restrictGroups(ctx, having)
		}
		filter, isFilter := node.(*plan.Filter)
		if !isFilter {
			return node, transform.SameTree, nil
		}
		restricted, identity, err := restrictJoin(ctx, filter, filter.Child, nil)
		if err != nil || identity == transform.SameTree {
			return node, identity, err
		}
		flags.Set(sql.QFlagScalarSubquery)
		return replaceFirstChild(ctx, filter, restricted), identity, nil
	})
}

// restrictJoin rewrites the derived tables in node, a part of the join below filter. A row of node that fails
// joinCondition, which can be nil, is in no result.
func restrictJoin(ctx *sql.Context, filter *plan.Filter, node sql.Node, joinCondition sql.Expression) (sql.Node, transform.TreeIdentity, error) {
	switch node := node.(type) {
	case *plan.JoinNode:
		if !isInnerJoin(node) && node.Op != plan.JoinTypeLeftOuter {
			break
		}
		return rewriteChildren(ctx, node, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if isInnerJoin(node) || child == node.Right() {
				return restrictJoin(ctx, filter, child, node.Filter)
			}
			return restrictJoin(ctx, filter, child, nil)
		})
	case *plan.SubqueryAlias:
		for _, condition := range expression.SplitConjunction(ctx, expression.JoinAnd(joinCondition, filter.Expression)) {
			column, keys := findRestriction(ctx, filter, node, condition)
			if column == nil || !node.Columns().Contains(column.Id()) || node.IsLateral || node.Volatile || hasRandomValue(ctx, node.Child) {
				continue
			}
			firstID, _ := node.Columns().Next(1)
			if restricted := keys.applyToQuery(ctx, node.Child, int(column.Id()-firstID)); restricted != nil {
				return replaceFirstChild(ctx, node, restricted), transform.NewTree, nil
			}
		}
	}
	return node, transform.SameTree, nil
}

// findRestriction returns the column that condition equates with constants, or with a column of a table other than derived
// that filter narrows. It returns nil if there is none.
func findRestriction(
	ctx *sql.Context, filter *plan.Filter, derived *plan.SubqueryAlias, condition sql.Expression,
) (*expression.GetField, restriction) {
	if equality, isEquality := condition.(*expression.Equals); isEquality {
		own, isLeftField := equality.Left().(*expression.GetField)
		other, isRightField := equality.Right().(*expression.GetField)
		if isLeftField && isRightField && haveSameOrder(own.Type(ctx), other.Type(ctx)) {
			if !derived.Columns().Contains(own.Id()) {
				own, other = other, own
			}
			if keys, keyCount := selectKeys(ctx, filter, other); keys != nil {
				return own, restriction{keys, keyCount, own.Type(ctx)}
			}
		}
	}
	return findConstantRestriction(ctx, condition)
}

// selectKeys returns a subquery of column in the rows of its table that satisfy filter's conditions on constants, and an
// estimate of their number. It returns nil if no index finds them.
func selectKeys(ctx *sql.Context, filter *plan.Filter, column *expression.GetField) (keys *plan.Subquery, keyCount float64) {
	containsNode(filter.Child, func(node sql.Node) bool {
		if getScannedTable(node) == nil || !node.(plan.TableIdNode).Columns().Contains(column.Id()) {
			return false
		} else if strings.HasPrefix(node.(sql.Nameable).Name(), syntax.MergedViewTablePrefix) { // the keys would include those of rows that the view excludes
			return true
		}
		conditions := slices.DeleteFunc(expression.SplitConjunction(ctx, filter.Expression), func(condition sql.Expression) bool {
			return findKeyedIndex(node, []sql.Expression{condition}, isConstantKey) == nil || !isLeakproof(ctx, condition, sql.ColSet{})
		})
		if len(conditions) > 0 {
			query := plan.NewProject(ctx, []sql.Expression{column}, plan.NewFilter(ctx, expression.JoinAnd(conditions...), node))
			keys, keyCount = plan.NewSubquery(query, ""), findKeyedIndex(node, conditions, isConstantKey).EstimateRowCount(ctx, 1)
		}
		return true
	})
	return keys, keyCount
}

// restrictGroups moves the constant keys that HAVING requires of a grouping column below the grouping.
func restrictGroups(ctx *sql.Context, having *plan.Having) (sql.Node, transform.TreeIdentity, error) {
	for _, condition := range expression.SplitConjunction(ctx, having.Cond) {
		if column, keys := findConstantRestriction(ctx, condition); column != nil {
			if restricted := keys.applyToColumn(ctx, having, column); restricted != nil {
				return restricted, transform.NewTree, nil
			}
		}
	}
	return having, transform.SameTree, nil
}
