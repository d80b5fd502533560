package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/sqlengine/backend"
)

// readKeyExtremum makes MIN or MAX of a primary key read one row. It replaces go-mysql-server's rule, which
// removes the aggregate and so returns no row, instead of NULL, for an empty table.
func readKeyExtremum(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		grouping, ok := node.(*plan.GroupBy)
		if !ok || len(grouping.GroupByExprs) > 0 || len(grouping.SelectDeps) != 1 {
			return node, transform.SameTree, nil
		}
		_, isMinimum := grouping.SelectDeps[0].(*aggregation.Min)
		_, isMaximum := grouping.SelectDeps[0].(*aggregation.Max)
		table, isTable := grouping.Child.(*plan.ResolvedTable)
		if !isTable || !isMinimum && !isMaximum {
			return node, transform.SameTree, nil
		}
		primary := findPrimaryKey(ctx, table, grouping.SelectDeps[0].Children()[0])
		if primary == nil {
			return node, transform.SameTree, nil
		}
		lookup, err := sql.NewMySQLIndexBuilder(ctx, primary).Build(ctx)
		if err != nil {
			return nil, transform.SameTree, err
		}
		lookup.IsReverse = isMaximum
		access, err := plan.NewStaticIndexedAccessForTableNode(ctx, table, lookup)
		if err != nil {
			return nil, transform.SameTree, err
		}
		limited, err := grouping.WithChildren(ctx, plan.NewLimit(expression.NewLiteral(1, types.Int64), access))
		return limited, transform.NewTree, err
	})
}

// findPrimaryKey returns table's primary key if that is in the order in which MIN and MAX compare operand.
func findPrimaryKey(ctx *sql.Context, table *plan.ResolvedTable, operand sql.Expression) sql.Index {
	field, isColumn := operand.(*expression.GetField)
	addressable, hasIndexes := table.UnderlyingTable().(sql.IndexAddressableTable)
	if !isColumn || !hasIndexes || !table.Columns().Contains(field.Id()) || types.IsEnum(field.Type(ctx)) {
		return nil
	}
	indexes, _ := addressable.GetIndexes(ctx) // a table without them is scanned
	for _, listed := range indexes {
		index, isStored := listed.(*backend.Index)
		if isStored && index.IsPrimary() && index.Order(ctx) == sql.IndexOrderAsc &&
			strings.EqualFold(index.Expressions()[0], table.Name()+"."+field.Name()) {
			return index
		}
	}
	return nil
}
