package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/backend"
)

// skipUnusedColumns tells each table of a query which of its columns the query uses. go-mysql-server prunes no
// columns below a subquery, a semi join or HAVING. The rows keep their width, so no other rule is affected.
func skipUnusedColumns(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	var usage columnUsage
	if usage.collectNode(ctx, root); usage.hasStar {
		return root, transform.SameTree, nil
	}
	return usage.narrowTables(ctx, root, true)
}

// columnUsage holds the column references of a query and of its subqueries.
type columnUsage struct {
	fields  []*expression.GetField
	hasStar bool
}

func (u *columnUsage) collectNode(ctx *sql.Context, node sql.Node) {
	if holder, ok := node.(sql.Expressioner); ok {
		for _, root := range holder.Expressions() {
			u.collectExpression(ctx, root)
		}
	}
	for _, child := range node.Children() {
		u.collectNode(ctx, child)
	}
}

func (u *columnUsage) collectExpression(ctx *sql.Context, operand sql.Expression) {
	switch operand := operand.(type) {
	case nil:
	case *expression.GetField:
		u.fields = append(u.fields, operand)
	case *expression.Star:
		u.hasStar = true
	case *plan.Subquery:
		u.collectNode(ctx, operand.Query)
	default:
		for _, child := range operand.Children() {
			u.collectExpression(ctx, child)
		}
	}
}

// isUsed matches by name as well as by ID, as go-mysql-server does when it assigns the indexes of fields.
func (u *columnUsage) isUsed(table plan.TableIdNode, name string) bool {
	for _, field := range u.fields {
		if strings.EqualFold(field.Name(), name) &&
			(field.Table() == "" || strings.EqualFold(field.Table(), table.Name()) || table.Columns().Contains(field.Id())) {
			return true
		}
	}
	return false
}

// narrowTables rewrites the tables below node. needsWholeRows is true if the parent uses columns without naming them.
func (u *columnUsage) narrowTables(ctx *sql.Context, node sql.Node, needsWholeRows bool) (sql.Node, transform.TreeIdentity, error) {
	switch node := node.(type) {
	case *plan.ResolvedTable:
		return u.narrowTable(ctx, node, node, needsWholeRows)
	case *plan.TableAlias:
		if table, ok := node.Child.(*plan.ResolvedTable); ok {
			return rewriteChildren(ctx, node, func(sql.Node) (sql.Node, transform.TreeIdentity, error) {
				return u.narrowTable(ctx, table, node, needsWholeRows)
			})
		}
		return node, transform.SameTree, nil
	case *plan.Project, *plan.GroupBy, *plan.Window:
		needsWholeRows = false
	case *plan.Distinct:
		needsWholeRows = true
	case *plan.Filter, *plan.Having, *plan.Sort, *plan.Limit, *plan.Offset, *plan.Update, *plan.UpdateSource, *plan.DeleteFrom, *plan.Into:
	case *plan.JoinNode:
		return rewriteChildren(ctx, node, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) {
			return u.narrowTables(ctx, child, needsWholeRows && (child == node.Left() || !node.Op.IsPartial()))
		})
	default:
		return node, transform.SameTree, nil
	}
	return rewriteChildren(ctx, node, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return u.narrowTables(ctx, child, needsWholeRows)
	})
}

func (u *columnUsage) narrowTable(
	ctx *sql.Context, table *plan.ResolvedTable, reference plan.TableIdNode, needsWholeRows bool,
) (sql.Node, transform.TreeIdentity, error) {
	columns := table.Schema(ctx)
	narrowed := backend.WithUsedColumns(table.Table, func(column int) bool { return needsWholeRows || u.isUsed(reference, columns[column].Name) })
	if narrowed == nil {
		return table, transform.SameTree, nil
	}
	rewritten, err := table.WithTable(ctx, narrowed)
	return rewritten, transform.NewTree, err
}
