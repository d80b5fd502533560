package value

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// TimeType is TIME(Precision), of which go-mysql-server has only TIME(6). Its Convert does not round, so that
// no comparison does; Type.Encode rounds. An operand needs its Promote, the only TIME that the library's
// operators recognize.
type TimeType struct {
	types.TimespanType_
	Precision int
}

// ResolveTimeType makes go-mysql-server take a TimeType for declared, if that is a valid TIME.
func ResolveTimeType(declared *sqlparser.ColumnType) {
	if !strings.EqualFold(declared.Type, "time") {
		return
	}
	if declared.Length == nil {
		declared.ResolvedType = TimeType{}
	} else if precision, err := strconv.Atoi(string(declared.Length.Val)); err == nil && precision <= maxPrecision {
		declared.ResolvedType = TimeType{Precision: precision}
	}
}

// findTimeType returns the TimeType whose String is text.
func findTimeType(text string) (_ TimeType, isFound bool) {
	for precision := range maxPrecision + 1 {
		if candidate := (TimeType{Precision: precision}); strings.EqualFold(text, candidate.String()) {
			return candidate, true
		}
	}
	return TimeType{}, false
}

func (t TimeType) String() string {
	if t.Precision == 0 {
		return "time"
	}
	return fmt.Sprintf("time(%d)", t.Precision)
}

// Equals implements sql.Type. Every precision compares alike.
func (TimeType) Equals(other sql.Type) bool { return other.Type() == sqltypes.Time }

// Convert implements sql.Type. It refuses a value beyond 838:59:59, which go-mysql-server replaces by that limit.
func (t TimeType) Convert(ctx context.Context, sqlValue any) (any, sql.ConvertInRange, error) {
	if decimal, isDecimal := sqlValue.(*apd.Decimal); isDecimal { // go-mysql-server rounds it to whole seconds
		sqlValue = decimal.Text('f')
	}
	if _, isDuration := sqlValue.(types.Timespan); !isDuration {
		const minOverflowingNumber = 1e7 // go-mysql-server wraps the hours of a larger one
		if number, err := strconv.ParseFloat(fmt.Sprint(sqlValue), 64); err == nil && math.Abs(number) >= minOverflowingNumber {
			return types.Timespan(math.Copysign(maxDuration, number)), sql.Overflow, sql.ErrValueOutOfRange.New(sqlValue, t)
		}
	}
	converted, inRange, err := t.TimespanType_.Convert(ctx, sqlValue)
	if duration, ok := converted.(types.Timespan); ok && err == nil && max(duration, -duration) >= maxDuration &&
		!strings.Contains(strings.ReplaceAll(fmt.Sprint(sqlValue), ":", ""), "8385959") {
		return converted, sql.Overflow, sql.ErrValueOutOfRange.New(sqlValue, t)
	}
	return converted, inRange, err
}

// SQL implements sql.Type. It writes Precision fractional digits, and more only if they are not zero.
func (t TimeType) SQL(ctx *sql.Context, buffer []byte, sqlValue any) (sqltypes.Value, error) {
	formatted, err := t.TimespanType_.SQL(ctx, buffer, sqlValue)
	if err != nil || formatted.IsNull() {
		return formatted, err
	}
	text, isExact := strings.CutSuffix(formatted.ToString(), strings.Repeat("0", maxPrecision-t.Precision))
	if !isExact {
		return formatted, nil
	}
	return sqltypes.MakeTrusted(sqltypes.Time, []byte(strings.TrimSuffix(text, "."))), nil
}

// GetOperandType is GetSQLType, but returns go-mysql-server's own type for a TIME.
func (t *Type) GetOperandType() sql.Type {
	if t.class == classDuration {
		return types.Time
	}
	return t.sqlType
}

// roundDuration returns the microseconds of duration, rounded to the precision of t.
func (t *Type) roundDuration(duration types.Timespan) int64 {
	return duration.AsTimeDuration().Round(time.Duration(fractionUnits[t.scale]) * time.Microsecond).Microseconds()
}
