package syntax

import (
	"reflect"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// maxCopyCount bounds the copies of an operand inside other copied operands. They multiply with each level, and nothing
// can interrupt one pass over them.
const maxCopyCount = 100_000

var errTooManyCopies = mysql.NewSQLError(errorStackOverrun, "",
	"the statement exceeds the limit of %d comparisons for IN, BETWEEN, CASE, <=>, NULLIF, FIELD and STRCMP nested in each other's operands", maxCopyCount)

// listRepeatedOperands returns the operands of node that its plan can have useCount times.
func listRepeatedOperands(node any) (operands []any, useCount int) {
	switch node := node.(type) {
	case *sqlparser.RangeCond:
		return []any{node.Left}, 2
	case *sqlparser.CaseExpr:
		return []any{node.Expr}, len(node.Whens)
	case *sqlparser.ComparisonExpr:
		if list, isList := node.Right.(sqlparser.ValTuple); isList && (node.Operator == sqlparser.InStr || node.Operator == sqlparser.NotInStr) {
			return []any{node.Left}, len(list)
		} else if isList || node.Operator == sqlparser.NullSafeEqualStr {
			return []any{node.Left, node.Right}, 2
		}
	case *sqlparser.FuncExpr:
		switch name := node.Name.Lowered(); {
		case len(node.Exprs) < 2:
		case name == "nullif", name == "field":
			return []any{node.Exprs[0]}, len(node.Exprs)
		case name == "strcmp":
			return []any{node.Exprs[0], node.Exprs[1]}, 3
		}
	}
	return nil, 0
}

// countCopies records the repeated operands of node, which are visited next.
func (c *treeChecker) countCopies(node any) error {
	operands, useCount := listRepeatedOperands(node)
	if c.copyCount > 1 && c.copyCount*useCount > maxCopyCount {
		return errTooManyCopies
	}
	for _, operand := range operands {
		c.setUseCount(operand, useCount)
	}
	return nil
}

func (c *treeChecker) setUseCount(operand any, useCount int) {
	if row, isRow := operand.(sqlparser.ValTuple); isRow {
		for _, element := range row {
			c.setUseCount(element, useCount)
		}
	} else if reflect.ValueOf(operand).Kind() == reflect.Pointer {
		c.useCounts[operand] = useCount
	}
}
