package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
)

// FindFloatScale is typing.GetFloatScale for the column at index in the rows of node.
func FindFloatScale(ctx *sql.Context, node sql.Node, index int) int {
	column := node.Schema(ctx)[index]
	switch node := node.(type) {
	case sql.TableNode:
		return backend.GetFloatScale(node.UnderlyingTable(), column.Name)
	case *plan.TableAlias, *plan.SubqueryAlias:
		return FindFloatScale(ctx, node.Children()[0], index)
	case *plan.SetOp:
		return max(FindFloatScale(ctx, node.Left(), index), FindFloatScale(ctx, node.Right(), index))
	case *plan.Project, *plan.GroupBy, *plan.Window:
		return typing.GetFloatScale(ctx, node.(sql.Projector).ProjectedExprs()[index], newScaleFunc(ctx, func(input sql.Expression) int {
			switch input := input.(type) {
			case *expression.GetField:
				return findInputScale(ctx, node, input.Table(), input.Name())
			case *operator.ResultColumn:
				return FindFloatScale(ctx, node.Children()[0], input.Index)
			}
			return value.UnfixedScale
		}))
	}
	return findInputScale(ctx, node, column.Source, column.Name)
}

func findInputScale(ctx *sql.Context, node sql.Node, tableName, columnName string) int {
	for _, child := range node.Children() {
		for index, input := range child.Schema(ctx) {
			if strings.EqualFold(input.Source, tableName) && strings.EqualFold(input.Name, columnName) {
				return FindFloatScale(ctx, child, index)
			}
		}
	}
	return value.UnfixedScale
}

// newScaleFunc extends getInputScale to subqueries, window functions and the keys of WITH ROLLUP.
func newScaleFunc(ctx *sql.Context, getInputScale typing.FloatScaleFunc) (getScale typing.FloatScaleFunc) {
	return func(operand sql.Expression) int {
		switch operand := operand.(type) {
		case *plan.Subquery:
			return FindFloatScale(ctx, operand.Query, 0)
		case *operator.WindowCall, *operator.RollupValue:
			return typing.GetFloatScale(ctx, operand.Children()[0], getScale)
		}
		return getInputScale(operand)
	}
}

// recordFloatScales records the scale of each floating-point column of table.
func (a aligner) recordFloatScales(ctx *sql.Context, table plan.TableIdNode) {
	firstID, _ := table.Columns().Next(1)
	if columns := table.Schema(ctx); len(columns) == table.Columns().Len() {
		for index, column := range columns {
			if types.IsFloat(column.Type) {
				a.floatScales[firstID+sql.ColumnId(index)] = FindFloatScale(ctx, table, index)
			}
		}
	}
}

// getFloatScales returns the scales of the columns that the aligner has visited.
func (a aligner) getFloatScales(ctx *sql.Context) typing.FloatScaleFunc {
	return newScaleFunc(ctx, func(operand sql.Expression) int {
		if field, isField := operand.(*expression.GetField); isField {
			if scale, isRecorded := a.floatScales[field.Id()]; isRecorded {
				return scale
			}
		}
		return value.UnfixedScale
	})
}

// isStoredColumn is typing.FloatColumns.IsStored. The field of a view has a database too.
func (a aligner) isStoredColumn(field *expression.GetField) bool {
	return a.selectsStoredColumn[field.Id()] || field.Database() != "" && a.tables[field.Id()] == 0
}

// findSubqueryScales returns the scales to which test rounds the left and right value of a column, by the index of each
// column that is compared to a fixed scale.
func (a aligner) findSubqueryScales(ctx *sql.Context, test *plan.InSubquery) map[int][2]int {
	operands, isRow := test.LeftChild.(expression.Tuple)
	if !isRow {
		operands = expression.Tuple{test.LeftChild}
	}
	subquery, isSubquery := test.RightChild.(*plan.Subquery)
	pairs, scales := listComparedTypes(ctx, test), map[int][2]int{}
	if !isSubquery || len(pairs) != len(operands) {
		return nil
	}
	for index, operand := range operands {
		element := sql.Expression(expression.NewGetField(index, pairs[index][1], "", true))
		getScale := func(column sql.Expression) int {
			if typing.IsIdentical(column, element) {
				return FindFloatScale(ctx, subquery.Query, index)
			}
			return a.getFloatScales(ctx)(column)
		}
		if scale := typing.FindComparedScale(ctx, operand, element, getScale); scale != value.UnfixedScale {
			pair := [2]int{scale, scale}
			for side, compared := range []sql.Expression{operand, element} {
				if compared.Type(ctx) == types.Float32 { // its further digits are a rounding error
					pair[side] = typing.GetFloatScale(ctx, compared, getScale)
				}
			}
			scales[index] = pair
		}
	}
	return scales
}
