package engine

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
)

// This file implements the variables that a client's safe mode sets: sql_safe_updates and sql_select_limit.

const errorUpdateWithoutKey = 1175

// checkSafeUpdate refuses, under sql_safe_updates, an UPDATE or DELETE without LIMIT that scans a table that it changes.
func checkSafeUpdate(ctx *sql.Context, write sql.Node) error {
	if getVariable[int8](ctx, "sql_safe_updates") == 0 {
		return nil
	}
	var targetNames []string
	if deletion, isDeletion := write.(*plan.DeleteFrom); isDeletion {
		for _, target := range deletion.GetDeleteTargets() {
			targetNames = append(targetNames, target.(sql.Nameable).Name())
		}
	}
	if name := findScannedTarget(ctx, write, targetNames); name != "" {
		return mysql.NewSQLError(errorUpdateWithoutKey, "",
			"sql_safe_updates is on, and the statement has neither LIMIT nor a condition that uses an index of table %s", name)
	}
	return nil
}

// findScannedTarget returns the name of a table that node reads whole, if that is in targetNames or is assigned to.
func findScannedTarget(ctx *sql.Context, node sql.Node, targetNames []string) string {
	switch node := node.(type) {
	case *plan.Limit, *plan.TopN, *plan.SubqueryAlias:
		return ""
	case plan.TableIdNode:
		isTarget := slices.ContainsFunc(targetNames, func(name string) bool { return strings.EqualFold(name, node.Name()) })
		if isTarget && backend.ReadsWholeTable(ctx, node) {
			return node.Name()
		}
		return ""
	case *plan.UpdateSource:
		for _, assignment := range node.UpdateExprs.ExplicitUpdateExprs() {
			if column, isColumn := assignment.Children()[0].(*expression.GetField); isColumn {
				targetNames = append(targetNames, column.Table())
			}
		}
	}
	for _, child := range node.Children() {
		if name := findScannedTarget(ctx, child, targetNames); name != "" {
			return name
		}
	}
	return ""
}

// applySelectLimit applies sql_select_limit to the rows that a client gets for tree. go-mysql-server's rule would
// also truncate the queries of INSERT, CREATE TABLE and procedures.
func applySelectLimit(ctx *sql.Context, tree sqlparser.Statement, rows sql.RowIter) sql.RowIter {
	if !isUnlimitedQuery(tree) {
		return rows
	}
	// The variable's type makes a limit of 2^63 or more negative.
	if isDefault, limit := sql.HasDefaultValue(ctx, ctx.Session, "sql_select_limit"); !isDefault && limit.(int64) >= 0 {
		return &iters.LimitIter{ChildIter: rows, Limit: limit.(int64)}
	}
	return rows
}

func isUnlimitedQuery(tree sqlparser.Statement) bool {
	switch tree := tree.(type) {
	case *sqlparser.Select:
		return tree.Limit == nil && tree.Into == nil
	case *sqlparser.SetOp:
		return tree.Limit == nil && tree.Into == nil
	default:
		return false
	}
}
