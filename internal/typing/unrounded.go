package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// UnroundedQuotient is DECIMAL arithmetic with a division, whose values keep more digits than its type has.
type UnroundedQuotient struct {
	sql.Expression
	roundedType sql.Type
}

// Type implements sql.Expression.
func (q *UnroundedQuotient) Type(*sql.Context) sql.Type { return q.roundedType }

// Children implements sql.Expression.
func (q *UnroundedQuotient) Children() []sql.Expression { return []sql.Expression{q.Expression} }

// WithChildren implements sql.Expression.
func (q *UnroundedQuotient) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	disableRounding(children[0])
	return &UnroundedQuotient{children[0], q.roundedType}, nil
}

// AlignUngroupedTotal makes SUM or AVG of quotients round only its result, and returns nil for any other aggregate.
// MariaDB does so without GROUP BY; with it or in a window, it rounds each quotient.
func AlignUngroupedTotal(ctx *sql.Context, aggregate sql.Expression) sql.Expression {
	call, isCall := aggregate.(sql.FunctionExpression)
	if !isCall || call.FunctionName() != "Sum" && call.FunctionName() != "Avg" {
		return nil
	}
	operand, isArithmetic := call.Children()[0].(expression.ArithmeticOp)
	if !isArithmetic || !types.IsDecimal(operand.Type(ctx)) || !transform.InspectExpr(ctx, operand, isDivision) {
		return nil
	}
	unrounded := &UnroundedQuotient{operand, operand.Type(ctx)}
	disableRounding(operand)                        // it changes the type
	aligned, _ := call.WithChildren(ctx, unrounded) // fails only on a wrong number of children
	return aligned
}

func isDivision(_ *sql.Context, candidate sql.Expression) bool {
	_, ok := candidate.(*expression.Div)
	return ok
}
