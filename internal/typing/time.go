package typing

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/value"
)

// promoteTime gives a TIME go-mysql-server's own type, for the operators that test for it. It returns nil if
// operand has that type, or is no TIME.
func promoteTime(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if _, isOwnType := operand.Type(ctx).(value.TimeType); !isOwnType {
		return nil
	} else if field, isField := operand.(*expression.GetField); isField {
		return RetypeField(ctx, field, types.Time)
	}
	return &Conversion{operand, types.Time}
}

// alignWeekExtraction returns nil unless the unit is WEEK, for which go-mysql-server starts weeks on another day.
func alignWeekExtraction(ctx *sql.Context, extraction *function.Extract) sql.Expression {
	if !strings.EqualFold(strings.Trim(extraction.LeftChild.String(), "'"), "WEEK") {
		return nil
	}
	week, _ := function.NewWeek(ctx, extraction.RightChild) // fails only without an argument
	return week
}

// alignIntervalArithmetic returns nil unless operation adds or subtracts an INTERVAL. go-mysql-server's operators,
// unlike its functions, make every operand a DATETIME without a fraction.
func alignIntervalArithmetic(ctx *sql.Context, operation *expression.Arithmetic) sql.Expression {
	date, interval := operation.LeftChild, operation.RightChild
	if _, isSwapped := date.(*expression.Interval); isSwapped {
		date, interval = interval, date
	}
	delta, ok := interval.(*expression.Interval)
	if !ok || operation.Op == sqlparser.MultStr {
		return nil
	}
	shifted := sql.Expression(&function.DateAdd{Date: date, Interval: delta})
	if operation.Op == sqlparser.MinusStr {
		shifted = &function.DateSub{Date: date, Interval: delta}
	}
	return limitPrecision(ctx, shifted, date, delta)
}

// alignDateFunction returns nil unless date is a column: the declared precision of other operands is a guess.
func alignDateFunction(ctx *sql.Context, shifted, date sql.Expression, delta *expression.Interval) sql.Expression {
	if _, isColumn := date.(*expression.GetField); !isColumn {
		return nil
	}
	return limitPrecision(ctx, shifted, date, delta)
}

// limitPrecision gives shifted the precision of date, unless delta has a fraction of a second.
func limitPrecision(ctx *sql.Context, shifted, date sql.Expression, delta *expression.Interval) sql.Expression {
	dateType, isDate := date.Type(ctx).(sql.DatetimeType)
	hasFraction := strings.HasSuffix(delta.Unit, "MICROSECOND") || delta.Unit == "SECOND" && !types.IsInteger(delta.Child.Type(ctx))
	if !isDate || hasFraction || types.IsDateType(shifted.Type(ctx)) {
		return shifted
	}
	return &Conversion{shifted, types.MustCreateDatetimeType(sqltypes.Datetime, dateType.Precision())}
}
