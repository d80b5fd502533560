package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
)

// minWideRowCount is the estimate from which counting a lookup's entries first costs little beside reading its rows.
const minWideRowCount = 64

// allowTableScans runs after replaceSort, and lets each lookup whose rows are all read, in any order, scan the table
// instead if it turns out to hold much of it. go-mysql-server takes an index for any condition, even "x <> 7".
func allowTableScans(replaceSort analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		sorted, sortIdentity, err := replaceSort(ctx, a, root, scope, selector, flags)
		if err != nil || !scope.IsEmpty() {
			return sorted, sortIdentity, err
		}
		// An enclosing query can rely on the order of a derived table.
		isUnordered := sortIdentity == transform.SameTree && scope.RecursionDepth() == 0
		marked, identity, err := markWideRanges(ctx, sorted, isUnordered)
		return marked, identity && sortIdentity, err
	}
}

// markWideRanges rewrites the lookups below node. isUnordered is true if its parent reads all its rows in any order.
func markWideRanges(ctx *sql.Context, node sql.Node, isUnordered bool) (sql.Node, transform.TreeIdentity, error) {
	switch node := node.(type) {
	case *plan.GroupBy:
		isUnordered = !slices.ContainsFunc(node.GroupByExprs, operator.IsSortedKey)
	case *plan.Sort:
		isUnordered = true
	case *plan.Limit:
		isUnordered = false
	case *plan.Filter:
		if marked := markLookup(ctx, node.Child, isUnordered); marked != nil {
			return replaceFirstChild(ctx, node, marked), transform.NewTree, nil
		}
	case *plan.JoinNode:
		if node.Op.IsMerge() || node.Op.IsRange() {
			return node, transform.SameTree, nil
		}
	case *plan.Project, *plan.Having, *plan.Offset, *plan.Distinct, *plan.HashLookup, *plan.Update, *plan.UpdateSource, *plan.DeleteFrom:
	default:
		return node, transform.SameTree, nil
	}
	return rewriteChildren(ctx, node, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return markWideRanges(ctx, child, isUnordered)
	})
}

// markLookup returns nil unless node, whose filter repeats its ranges, is a lookup that can be wide.
func markLookup(ctx *sql.Context, node sql.Node, isUnordered bool) sql.Node {
	if alias, isAlias := node.(*plan.TableAlias); isAlias {
		return replaceFirstChild(ctx, alias, markLookup(ctx, alias.Child, isUnordered))
	}
	access, isLookup := node.(*plan.IndexedTableAccess)
	if !isLookup || !isUnordered {
		return nil
	}
	index, ranges := getStaticRanges(ctx, access)
	if index == nil || index.IsPrimary() || index.Covers(access.Table) || estimateRanges(ctx, index, ranges) < minWideRowCount {
		return nil
	}
	marked := *access
	marked.Table = backend.WithTableScanFallback(access.Table)
	return &marked
}
