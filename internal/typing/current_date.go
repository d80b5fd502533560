package typing

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
)

// currentDate is CURDATE, for which go-mysql-server ignores the session's time_zone.
type currentDate struct{ function.CurrDate }

func (d currentDate) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return function.NoArgFuncWithChildren(d, children)
}

func (currentDate) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	now, err := new(function.Now).Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return now.(time.Time).Format(time.DateOnly), nil
}
