package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// normalizeLimitValues handles the values of LIMIT and OFFSET that only a parameter can have. As in MySQL, NULL is 0 and
// a negative value is an error. It modifies node.
func normalizeLimitValues(node sql.Node) error {
	var operands []*sql.Expression
	switch node := node.(type) {
	case *plan.Limit:
		operands = append(operands, &node.Limit)
	case *plan.Offset:
		operands = append(operands, &node.Offset)
	case *plan.SetOp:
		operands = append(operands, &node.Limit, &node.Offset)
	case *plan.RecursiveCte:
		return normalizeLimitValues(node.Union())
	}
	for _, operand := range operands {
		literal, isLiteral := (*operand).(*expression.Literal)
		if !isLiteral {
			continue
		}
		if literal.Value() == nil {
			*operand = expression.NewLiteral(int64(0), types.Int64)
		} else if rowCount, _ := literal.Value().(int64); rowCount < 0 {
			return mysql.NewSQLError(mysql.ERDataOutOfRange, mysql.SSDataOutOfRange, "the value of LIMIT or OFFSET must not be negative")
		}
	}
	return nil
}
