package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// minReplannedCost is the cost of a plan below which planning again costs more than it can save.
const minReplannedCost = 1000

// planForLimit orders a join under LIMIT a second time, for its first rows. That plan starts with the table of the
// ORDER BY columns and reads it in index order, so that it can stop at the limit. The cheaper plan is kept.
func planForLimit(orderJoins analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		query, isLimited := findLimitedJoin(ctx, root)
		if !isLimited || !scope.IsEmpty() {
			return orderJoins(ctx, a, root, scope, selector, flags)
		}
		planWith := func(model *coster) (sql.Node, transform.TreeIdentity, error) {
			configured := *a
			configured.Coster, model.recordsRoot = model, true
			return orderJoins(ctx, &configured, root, scope, selector, flags)
		}
		whole := new(coster)
		planned, identity, err := planWith(whole)
		if err != nil || whole.root == nil || whole.root.Cost < minReplannedCost {
			return planned, identity, err
		}
		partial := &coster{firstTable: query.firstTable, readFraction: query.rowCount / whole.estimateGroup(ctx, whole.root).rowCount}
		if partial.firstTable == 0 || partial.readFraction >= 1 {
			return planned, identity, nil
		}
		replanned, _, err := planWith(partial)
		// If fewer rows match than estimated, the second plan reads all of its first table.
		if err != nil || max(partial.root.Cost, partial.firstTableCost) >= whole.root.Cost {
			return planned, identity, err
		}
		if query.isSorted {
			replanned = replaceSortByIndex(ctx, replanned, true)
		}
		if replanned != nil {
			return replanned, transform.NewTree, nil
		}
		return planned, identity, nil
	}
}

// limitedJoin describes a query that returns the first rows of a join.
type limitedJoin struct {
	rowCount   float64     // LIMIT plus OFFSET
	firstTable sql.TableId // that of the first ORDER BY column, or the first of the FROM clause
	isSorted   bool
}

func findLimitedJoin(ctx *sql.Context, node sql.Node) (query limitedJoin, found bool) {
	var order rowOrder
	for ok := true; ok; node = node.Children()[0] {
		switch node := node.(type) {
		case *plan.Limit:
			query.rowCount, ok = getRowCount(ctx, node.Limit)
			found, ok = true, ok && !found && !node.CalcFoundRows
		case *plan.Offset:
			var skippedCount float64
			skippedCount, ok = getRowCount(ctx, node.Offset)
			query.rowCount += skippedCount
		case *plan.Sort:
			order, ok = getRowOrder(node)
			ok = ok && found
		case *plan.Project:
			order.fields = resolveAliases(order.fields, node)
		case *plan.Filter, *plan.Distinct, *plan.Having:
		case *plan.GroupBy: // it can stop early only if its input is sorted
			ok = len(order.fields) > 0
		case *plan.JoinNode:
			if query.isSorted = len(order.fields) > 0; query.isSorted {
				query.firstTable = order.fields[0].TableId()
				// A derived table is planned after the join, so its index cannot be chosen yet.
				found = found && !containsNode(node, func(table sql.Node) bool {
					derived, isDerived := table.(*plan.SubqueryAlias)
					return isDerived && derived.ScopeMapping[order.fields[0].Id()] != nil
				})
			} else if tables := listTables(node); len(tables) > 0 {
				query.firstTable = tables[0]
			}
			return query, found
		default:
			return query, false
		}
	}
	return query, false
}

func getRowCount(ctx *sql.Context, count sql.Expression) (float64, bool) {
	if _, isLiteral := count.(*expression.Literal); !isLiteral {
		return 0, false
	}
	rowCount, err := iters.GetInt64Value(ctx, count)
	return float64(rowCount), err == nil && rowCount >= 0
}
