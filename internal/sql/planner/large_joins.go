package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/syntax"
)

const (
	// maxSearchedTableCount bounds the joins for which go-mysql-server tries every order. Each further table
	// multiplies the time of that search by four, and nothing can interrupt it.
	maxSearchedTableCount = 8
	// unsearchedTableCount is the size from which go-mysql-server keeps a join's order, and chooses only its methods.
	unsearchedTableCount = 16
)

// orderLargeJoins orders each join of more than maxTableCount tables greedily. orderJoins has no option to keep an order, so
// the join is padded with tables without columns to the size from which it does.
func orderLargeJoins(orderJoins analyzer.RuleFunc, maxTableCount int) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		padded, paddedIdentity, err := padLargeJoins(ctx, root, maxTableCount)
		if err != nil {
			return nil, paddedIdentity, err
		}
		planned, identity, err := orderJoins(ctx, a, padded, scope, selector, flags)
		if err != nil || paddedIdentity == transform.SameTree {
			return planned, identity, err
		}
		planned, _, err = transform.Node(ctx, planned, removePadding)
		return planned, transform.NewTree, err
	}
}

func padLargeJoins(ctx *sql.Context, node sql.Node, maxTableCount int) (sql.Node, transform.TreeIdentity, error) {
	if sql.IsOpaque(node) {
		return node, transform.SameTree, nil
	} else if !isJoin(node) {
		return rewriteChildren(ctx, node, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) {
			return padLargeJoins(ctx, child, maxTableCount)
		})
	}
	tables := listJoinedTables(node)
	if len(tables) <= maxTableCount {
		return node, transform.SameTree, nil
	} else if err := syntax.CheckJoinedTableCount(len(tables)); err != nil {
		return nil, transform.SameTree, err
	}
	padded, lastID := orderGreedily(ctx, node), slices.Max(listTables(node))
	for range unsearchedTableCount - len(tables) {
		lastID++
		padded = plan.NewJoin(ctx, padded, new(plan.EmptyTable).WithId(lastID), plan.JoinTypeLeftOuter, expression.NewTrue())
	}
	return padded, transform.NewTree, nil
}

func removePadding(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if join, ok := node.(*plan.JoinNode); ok && join.Op.IsLeftOuter() && plan.IsEmptyTable(join.Right()) && len(join.Right().Schema(ctx)) == 0 {
		return join.Left(), transform.NewTree, nil
	}
	return node, transform.SameTree, nil
}

// listJoinedTables returns the tables of a join, in which a derived table counts as one.
func listJoinedTables(node sql.Node) (tables []plan.TableIdNode) {
	if table, isTable := node.(plan.TableIdNode); isTable {
		return []plan.TableIdNode{table}
	}
	for _, child := range node.Children() {
		tables = append(tables, listJoinedTables(child)...)
	}
	return tables
}
