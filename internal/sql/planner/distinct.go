package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/backend"
)

// skipDuplicateRows lets DISTINCT of a table's indexed columns seek from value to value. The operator stays, because
// the scan can still return duplicates.
func skipDuplicateRows(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if distinct, isDistinct := node.(*plan.Distinct); isDistinct && len(distinct.DistinctOn()) == 0 {
			if marked := markDistinctScan(ctx, distinct.Child); marked != nil {
				return replaceFirstChild(ctx, distinct, marked), transform.NewTree, nil
			}
		}
		return node, transform.SameTree, nil
	})
}

// markDistinctScan returns nil unless node only selects and sorts columns of one table, which all lead an index.
func markDistinctScan(ctx *sql.Context, node sql.Node) sql.Node {
	var names []string
	var mark func(sql.Node) sql.Node
	mark = func(node sql.Node) sql.Node {
		switch node := node.(type) {
		case *plan.Project:
			names = nil
			for _, projected := range node.Projections {
				field := getProjectedColumn(projected)
				if field == nil {
					return nil
				}
				names = append(names, field.Name())
			}
		case *plan.Sort, *plan.TableAlias:
		case *plan.ResolvedTable:
			if marked := markTable(ctx, node.Table, names); marked != nil {
				replaced, _ := node.WithTable(ctx, marked) // fails only on another name
				return replaced
			}
			return nil
		case *plan.IndexedTableAccess:
			replaced := *node
			if replaced.Table = markTable(ctx, node.Table, names); replaced.Table == nil {
				return nil
			}
			return &replaced
		default:
			return nil
		}
		return replaceFirstChild(ctx, node, mark(node.Children()[0]))
	}
	return mark(node)
}

// markTable takes every column of table if names is nil.
func markTable(ctx *sql.Context, table sql.Table, names []string) sql.IndexedTable {
	if names == nil {
		for _, column := range table.Schema(ctx) {
			names = append(names, column.Name)
		}
	}
	return backend.WithDistinctColumns(table, names)
}
