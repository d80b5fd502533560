package typing

import (
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// clockCall is the current date or time. go-mysql-server lacks some such functions, and others ignore the session's
// time_zone or declare another precision than they have.
type clockCall struct {
	*namedCall
	resultType sql.Type
}

func listClockFunctions() (functions []sql.Function) {
	getDateType := func(int) sql.Type { return types.Date }
	for name, getType := range map[string]func(precision int) sql.Type{
		"curdate": getDateType, "current_date": getDateType, "utc_date": getDateType,
		"curtime": newTimeType, "current_time": newTimeType, "utc_time": newTimeType, "utc_timestamp": newDatetimeType,
	} {
		functions = append(functions, sql.FunctionN{Name: name, Fn: func(_ *sql.Context, arguments ...sql.Expression) (_ sql.Expression, err error) {
			precision := 0
			if len(arguments) > 0 {
				precision, err = strconv.Atoi(arguments[0].String())
			}
			if err != nil || len(arguments) > 1 || precision < 0 || precision != getScale(getType(precision)) {
				return nil, sql.ErrInvalidArgument.New(name)
			}
			return &clockCall{&namedCall{name: name, arguments: arguments}, getType(precision)}, nil
		}})
	}
	return functions
}

func (c *clockCall) Type(*sql.Context) sql.Type   { return c.resultType }
func (c *clockCall) IsNullable(*sql.Context) bool { return false }
func (c *clockCall) IsNonDeterministic() bool     { return true }

func (c *clockCall) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return c, nil
}

func (c *clockCall) Eval(ctx *sql.Context, _ sql.Row) (_ any, err error) {
	now := ctx.QueryTime().UTC()
	if !strings.HasPrefix(c.name, "utc") {
		if now, err = getSessionTime(ctx); err != nil {
			return nil, err
		}
	}
	return convertToTemporal(ctx, now, types.DatetimeMaxPrecision, c.resultType)
}

func getSessionTime(ctx *sql.Context) (time.Time, error) {
	call, _ := function.NewNow(ctx, expression.NewLiteral(int64(maxTimePrecision), types.Int64)) // fails only on more arguments
	evaluated, err := call.Eval(ctx, nil)
	now, _ := evaluated.(time.Time)
	return now, err
}

// getValueType is operand.Type, except for NOW(n), which declares six fractional digits for any n.
func getValueType(ctx *sql.Context, operand sql.Expression) sql.Type {
	if now, ok := operand.(*function.Now); ok && len(now.Children()) == 1 {
		return newDatetimeType(parseField(now.Children()[0].String()))
	}
	return operand.Type(ctx)
}

// unixTimestamp is a BIGINT for a date without a fraction, where go-mysql-server's UNIX_TIMESTAMP is a DECIMAL.
type unixTimestamp struct{ *function.UnixTimestamp }

func newUnixTimestamp(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
	call, err := function.NewUnixTimestamp(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	return &unixTimestamp{call.(*function.UnixTimestamp)}, nil
}

func (u *unixTimestamp) Type(ctx *sql.Context) sql.Type {
	if declared := u.UnixTimestamp.Type(ctx); getScale(declared) > 0 {
		return declared
	}
	return types.Int64
}

func (u *unixTimestamp) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	if len(children) == 1 { // the date's type can differ from the one that the plan builder gave it
		if converted, isConverted := children[0].(*Conversion); isConverted && getClass(converted.Expression.Type(ctx)) == classDate {
			return newUnixTimestamp(ctx, Coerce(ctx, converted.Expression, newDatetimeType(getTimePrecision(ctx, converted.Expression))))
		}
	}
	return newUnixTimestamp(ctx, children...)
}

func (u *unixTimestamp) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return Coerce(ctx, u.UnixTimestamp, u.Type(ctx)).Eval(ctx, row)
}
