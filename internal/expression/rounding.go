package expression

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
)

// go-mysql-server's FLOOR and CEIL round a DECIMAL in place, which changes the row that holds it: x = FLOOR(x)
// is then always true. Every function registry of the process is built from this list.
func init() {
	for i, listed := range function.BuiltIns {
		if builtIn, ok := listed.(sql.Function1); ok && (builtIn.Name == "floor" || builtIn.Name == "ceil" || builtIn.Name == "ceiling") {
			function.BuiltIns[i] = sql.Function1{Name: builtIn.Name, Fn: func(ctx *sql.Context, argument sql.Expression) sql.Expression {
				return builtIn.Fn(ctx, &decimalCopy{argument})
			}}
		}
	}
}

// decimalCopy evaluates to a copy of a DECIMAL, and to any other value as it is.
type decimalCopy struct{ sql.Expression }

func (c *decimalCopy) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *decimalCopy) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &decimalCopy{children[0]}, nil
}

func (c *decimalCopy) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	evaluated, err := c.Expression.Eval(ctx, row)
	if decimal, ok := evaluated.(*apd.Decimal); ok {
		return new(apd.Decimal).Set(decimal), err
	}
	return evaluated, err
}
