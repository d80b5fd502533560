package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/sqlengine/backend"
	"meshdb/internal/sqlengine/operator"
)

// FindFloatScale returns D if the column at index in the rows of node has the values of a FLOAT(M,D) or DOUBLE(M,D) column,
// and otherwise 0. go-mysql-server's types cannot carry it.
func FindFloatScale(ctx *sql.Context, node sql.Node, index int) int {
	column := node.Schema(ctx)[index]
	tableName, columnName := column.Source, column.Name
	switch node := node.(type) {
	case sql.TableNode:
		return backend.GetFloatScale(node.UnderlyingTable(), columnName)
	case *plan.TableAlias, *plan.SubqueryAlias:
		return FindFloatScale(ctx, node.Children()[0], index)
	case *plan.SetOp:
		return min(FindFloatScale(ctx, node.Left(), index), FindFloatScale(ctx, node.Right(), index))
	case *plan.Project, *plan.GroupBy, *plan.Window:
		selected := operator.RemoveAlias(node.(sql.Projector).ProjectedExprs()[index])
		switch selected.(type) {
		case *aggregation.Min, *aggregation.Max:
			selected = selected.Children()[0]
		}
		field, isField := selected.(*expression.GetField)
		if !isField {
			return 0
		}
		tableName, columnName = field.Table(), field.Name()
	}
	for _, child := range node.Children() {
		for childIndex, input := range child.Schema(ctx) {
			if strings.EqualFold(input.Source, tableName) && strings.EqualFold(input.Name, columnName) {
				return FindFloatScale(ctx, child, childIndex)
			}
		}
	}
	return 0
}
