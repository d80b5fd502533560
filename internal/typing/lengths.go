package typing

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// maxBuiltValueLength bounds a value that REPEAT, SPACE, LPAD or RPAD builds, so that a short statement cannot
// exhaust the node's memory. It is the size of the largest statement.
const maxBuiltValueLength = 64 << 20

// ErrValueTooLong reports a call whose result would exceed maxBuiltValueLength.
var ErrValueTooLong = fmt.Errorf("the result of REPEAT, SPACE, LPAD or RPAD exceeds the limit of %d MiB", maxBuiltValueLength>>20)

// lengthCheck is a call of REPEAT or SPACE. It evaluates the arguments once more, before the call.
type lengthCheck struct{ sql.Expression }

func (c *lengthCheck) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	call, err := c.Expression.WithChildren(ctx, children...)
	return &lengthCheck{call}, err
}

func (c *lengthCheck) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	arguments, unitLength := c.Children(), 1
	count, err := arguments[min(1, len(arguments)-1)].Eval(ctx, row)
	if _, isRepeat := c.Expression.(*function.Repeat); isRepeat && err == nil {
		var unit any
		switch unit, err = arguments[0].Eval(ctx, row); unit := unit.(type) {
		case []byte:
			unitLength = len(unit)
		default:
			unitLength = len(fmt.Sprint(unit))
		}
	}
	if err != nil {
		return nil, err
	}
	// The call itself reports an invalid count.
	if number, _, _ := types.Float64.Convert(ctx, count); number != nil && number.(float64)*float64(unitLength) > maxBuiltValueLength {
		return nil, ErrValueTooLong
	}
	return c.Expression.Eval(ctx, row)
}
