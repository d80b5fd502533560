package planner

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/backend"
)

// If a joined table has fewer columns than column IDs, go-mysql-server's join planner looks for the stored table below it.
// That loop tests only the first child, so it never ends unless the stored table is there. Nothing can interrupt it.

// removeInnerAliases removes an alias below another. When an EXISTS becomes a join, the analyzer renames each table whose
// name the outer query uses too, even if the table has an alias already.
func removeInnerAliases(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if outer, isAlias := node.(*plan.TableAlias); isAlias {
			if inner, isNested := outer.Child.(*plan.TableAlias); isNested {
				return replaceFirstChild(ctx, outer, inner.Child), transform.NewTree, nil
			}
		}
		return node, transform.SameTree, nil
	})
}

// checkJoinedTables refuses a join on which that loop would not end, whichever rule has built it.
func checkJoinedTables(ctx *sql.Context, join *plan.JoinNode) error {
	for _, table := range listJoinedTables(join) {
		named, isNamed := table.(sql.Nameable)
		if !isNamed || len(table.Children()) == 0 {
			continue
		}
		if _, isStored := table.Children()[0].(sql.TableNode); !isStored && len(table.Schema(ctx)) != table.Columns().Len() {
			return backend.NewUnsupportedError(fmt.Sprintf("this join of the table %s", named.Name()), "select its columns by name in a derived table")
		}
	}
	return nil
}
