package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
)

// columnTracer tells whether the stored value of one column is an operand of a result. A condition that only selects rows or a value does not
// count. Its answer is false where it cannot follow the plan.
type columnTracer struct {
	ctx        *sql.Context
	definition *schema.Table
	column     *schema.Column
}

// isInUpsertOperand takes a value of ON DUPLICATE KEY UPDATE. source has the columns of destination, which it takes from its child by index.
func (t columnTracer) isInUpsertOperand(operand sql.Expression, destination, source sql.Node) bool {
	projection, isProjection := source.(*plan.Project)
	if field, isField := operand.(*expression.GetField); isField || len(operand.Children()) == 0 {
		if isProjection && (!isField || field.Table() == "") {
			source = projection.Child
		}
		return t.isInExpression(operand, []sql.Node{source, destination})
	} else if !typing.IsInsertedValue(operand) {
		return t.isInChildren(operand, func(child sql.Expression) bool { return t.isInUpsertOperand(child, destination, source) })
	}
	inserted, isField := operand.Children()[0].(*expression.GetField)
	if !isField {
		return false
	}
	position := destination.Schema(t.ctx).IndexOfColName(inserted.Name())
	if isProjection && position >= 0 && position < len(projection.Projections) {
		if field, isField := projection.Projections[position].(*expression.GetField); isField {
			return t.isInResult(projection.Child, field.Index(), nil)
		}
	}
	return t.isInResult(source, position, nil)
}

// valueKeepingFunctions return their first argument, rounded or aggregated.
var valueKeepingFunctions = strings.Fields("abs avg ceil ceiling floor max min round sum truncate")

// isInChildren reports whether operator passes on the value of a child for which hasColumn is true. If operator returns one of several
// alternatives, that must hold for each except 0 and NULL, since any other can be a total.
func (t columnTracer) isInChildren(operator sql.Expression, hasColumn func(child sql.Expression) bool) bool {
	if alternatives := typing.ListAlternatives(operator); alternatives != nil {
		alternatives = slices.DeleteFunc(slices.Clone(alternatives), isZeroOrNull)
		return len(alternatives) > 0 && !slices.ContainsFunc(alternatives, func(child sql.Expression) bool { return !hasColumn(child) })
	} else if _, isWindowed := operator.(interface{ GetPartitionKeys() []sql.Expression }); isWindowed ||
		isStoredFunctionCall(operator) || len(operator.Children()) == 0 || types.Boolean.Equals(operator.Type(t.ctx)) {
		return false
	} else if call, isCall := operator.(sql.FunctionExpression); isCall {
		return slices.Contains(valueKeepingFunctions, strings.ToLower(call.FunctionName())) && hasColumn(call.Children()[0])
	}
	return slices.ContainsFunc(operator.Children(), hasColumn)
}

func isZeroOrNull(operand sql.Expression) bool {
	literal, isLiteral := operand.(*expression.Literal)
	return isLiteral && (literal.Value() == nil || strings.Trim(literal.String(), "0.") == "")
}

// isInExpression takes the nodes whose columns operand can name, the innermost first.
func (t columnTracer) isInExpression(operand sql.Expression, inputs []sql.Node) bool {
	switch operand := operand.(type) {
	case *plan.Subquery:
		return t.isInResult(operand.Query, 0, inputs)
	case *expression.GetField:
		for index, input := range inputs {
			if operand.Table() != "" {
				input = assignmentTracer{ctx: t.ctx, root: input}.findSource(operand)
			}
			if input == nil {
				continue
			} else if position := slices.IndexFunc(input.Schema(t.ctx), func(column *sql.Column) bool { return strings.EqualFold(column.Name, operand.Name()) }); position >= 0 {
				return t.isInResult(input, position, inputs[index+1:])
			}
		}
		return false
	}
	return t.isInChildren(operand, func(child sql.Expression) bool { return t.isInExpression(child, inputs) })
}

// isInResult takes a position in the schema of node. Of a set operation, it must hold for both sides.
func (t columnTracer) isInResult(node sql.Node, position int, outerInputs []sql.Node) bool {
	columns, children := node.Schema(t.ctx), node.Children()
	if position < 0 || position >= len(columns) {
		return false
	} else if isTableScan(node) {
		return strings.EqualFold(columns[position].Name, t.column.Name) &&
			slices.ContainsFunc(assignmentTracer{ctx: t.ctx}.listTables(node), func(read *table) bool { return read.definition.ID == t.definition.ID })
	}
	switch node := node.(type) {
	case *plan.SetOp:
		return t.isInResult(node.Left(), position, outerInputs) && t.isInResult(node.Right(), position, outerInputs)
	case *plan.JoinNode:
		if leftCount := len(node.Left().Schema(t.ctx)); position >= leftCount {
			return t.isInResult(node.Right(), position-leftCount, outerInputs)
		}
		return t.isInResult(node.Left(), position, outerInputs)
	case sql.Projector:
		return position < len(node.ProjectedExprs()) && t.isInExpression(node.ProjectedExprs()[position], slices.Concat(children, outerInputs))
	}
	return len(children) == 1 && len(children[0].Schema(t.ctx)) == len(columns) && t.isInResult(children[0], position, outerInputs)
}
