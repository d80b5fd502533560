package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// bindWorkingColumns gives each column that recursion reads from its working table the ID of that table. The library's
// builder gives it another, so join planning would not see that a condition needs the working table.
func bindWorkingColumns(ctx *sql.Context, recursion *plan.RecursiveCte) (sql.Node, error) {
	var tables recursionTables
	VisitPlan(ctx, recursion.Right(), func(node sql.Node) {
		if table, isTable := node.(plan.TableIdNode); isTable && getWorkingTable(node) == recursion.Working {
			tables.working = append(tables.working, table)
		} else if isTable {
			tables.others = append(tables.others, table)
		}
	}, func(sql.Node, sql.Expression) {})
	bound, _, err := tables.bindColumns(ctx, recursion.Right())
	return bound, err
}

// recursionTables holds the uses of a working table, and all other tables of the recursive query and its subqueries.
type recursionTables struct{ working, others []plan.TableIdNode }

func (r recursionTables) bindColumns(ctx *sql.Context, query sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, query, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return transform.OneNodeExpressions(ctx, node, r.bindColumn)
	})
}

func (r recursionTables) bindColumn(ctx *sql.Context, operand sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if subquery, isSubquery := operand.(*plan.Subquery); isSubquery {
		return rewriteSubquery(ctx, subquery, r.bindColumns)
	}
	field, isField := operand.(*expression.GetField)
	if !isField || slices.ContainsFunc(r.others, func(table plan.TableIdNode) bool {
		return table.Columns().Contains(field.Id()) || getWorkingTable(table) != nil && table.Id() == field.TableId()
	}) {
		return operand, transform.SameTree, nil
	}
	index := slices.IndexFunc(r.working, func(table plan.TableIdNode) bool { return table.Schema(ctx).Contains(field.Name(), field.Table()) })
	if index < 0 || r.working[index].Id() == field.TableId() {
		return operand, transform.SameTree, nil
	}
	return expression.NewGetFieldWithTable(field.Index(), int(r.working[index].Id()), field.Type(ctx), field.Database(), field.Table(), field.Name(),
		field.IsNullable(ctx)).WithId(field.Id()), transform.NewTree, nil
}
