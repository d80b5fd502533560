package typing

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// exactRemainder is % of exact numbers. go-mysql-server's fails if the quotient has more digits than its operands.
type exactRemainder struct {
	sql.Expression
	resultType sql.Type
}

// alignRemainder returns nil unless an operand is a DECIMAL, and the other is exact too.
func alignRemainder(ctx *sql.Context, remainder *expression.Mod) sql.Expression {
	_, isQuotient := remainder.LeftChild.(*expression.Div) // only the original keeps its extra digits
	if common := findChoiceType(ctx, remainder.Children()); types.IsDecimal(common) && !isQuotient {
		return &exactRemainder{remainder, common}
	}
	return nil
}

func (r *exactRemainder) Type(*sql.Context) sql.Type { return r.resultType }

func (r *exactRemainder) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &exactRemainder{expression.NewMod(children[0], children[1]), r.resultType}, nil
}

func (r *exactRemainder) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	var operands [2]*apd.Decimal
	for i, child := range r.Children() {
		evaluated, err := child.Eval(ctx, row)
		if err != nil || evaluated == nil {
			return nil, err
		}
		if operands[i], err = types.InternalDecimalType.ConvertToDecimal(evaluated); err != nil {
			return nil, err
		}
	}
	if operands[1].IsZero() {
		return reportDivisionByZero(ctx)
	}
	remainder := new(apd.Decimal)
	_, err := apd.BaseContext.WithPrecision(2*types.DecimalTypeMaxPrecision).Rem(remainder, operands[0], operands[1])
	remainder.Negative = remainder.Negative && !remainder.IsZero()
	return remainder, err
}
