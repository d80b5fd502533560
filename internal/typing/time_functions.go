package typing

import (
	"fmt"
	"regexp"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
)

// computeDateDifference counts days without a time.Duration, which ends at 292 years.
func computeDateDifference(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	const secondsPerDay = 24 * 60 * 60
	var days [2]int64
	for i, argument := range arguments {
		converted, _, err := types.Date.Convert(ctx, argument)
		if date, ok := converted.(time.Time); err == nil && ok && !date.Equal(types.ZeroTime) {
			days[i] = date.Unix() / secondsPerDay
		} else {
			return call.evaluateOriginal(ctx, arguments)
		}
	}
	return days[0] - days[1], nil
}

func canBeDuration(argumentType sql.Type) bool {
	return argumentType.Type() == sqltypes.Time || types.IsTextOnly(argumentType)
}

var durationPattern = regexp.MustCompile(`^-?\d+:\d\d?(:\d\d?(\.\d*)?)?$`)

// computeFromDuration applies getPart to the whole seconds of a TIME. go-mysql-server reads one as a time of today,
// so that it loses a sign, and hours from 24 on.
func computeFromDuration(ctx *sql.Context, call *correctedCall, arguments []any, getPart func(seconds int64) int64) (any, error) {
	duration, isDuration := arguments[0].(types.Timespan)
	if text, isText := arguments[0].(string); isText && durationPattern.MatchString(text) {
		var err error
		duration, err = types.Time.ConvertToTimespan(text)
		isDuration = err == nil
	}
	if !isDuration {
		return call.evaluateOriginal(ctx, arguments)
	}
	part, _, err := call.Type(ctx).Convert(ctx, getPart(int64(duration.AsTimeDuration()/time.Second)))
	return part, err
}

func computeHour(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	return computeFromDuration(ctx, call, arguments, func(seconds int64) int64 { return max(seconds, -seconds) / 3600 })
}

func computeMinute(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	return computeFromDuration(ctx, call, arguments, func(seconds int64) int64 { return max(seconds, -seconds) / 60 % 60 })
}

func computeSecond(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	return computeFromDuration(ctx, call, arguments, func(seconds int64) int64 { return max(seconds, -seconds) % 60 })
}

func computeSeconds(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	return computeFromDuration(ctx, call, arguments, func(seconds int64) int64 { return seconds })
}

var dayOfMonthPattern = regexp.MustCompile(`%[deD]`)

// computeParsedDate is STR_TO_DATE, for which go-mysql-server carries 31 February over into March.
func computeParsedDate(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	const maxCarriedDayCount = 3
	parsed, err := call.evaluateOriginal(ctx, arguments)
	text, format := fmt.Sprint(arguments[0]), fmt.Sprint(arguments[1])
	if date, ok := parsed.(time.Time); ok && date.Day() <= maxCarriedDayCount && dayOfMonthPattern.MatchString(format) {
		// The last of two days counts, so this gives the month as written.
		first, _ := call.evaluateOriginal(ctx, []any{text + "|1", format + "|%e"})
		if first, ok := first.(time.Time); ok && first.Month() != date.Month() {
			ctx.Warn(mysql.ERTruncatedWrongValue, "Incorrect datetime value: '%s' for function str_to_date", text)
			return nil, nil
		}
	}
	return parsed, err
}
