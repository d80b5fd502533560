package typing

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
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

// readDuration returns false unless argument is a TIME, or the text of one.
func readDuration(argument any) (_ time.Duration, isDuration bool) {
	duration, isDuration := argument.(types.Timespan)
	if text, isText := argument.(string); isText && durationPattern.MatchString(text) {
		var err error
		duration, err = types.Time.ConvertToTimespan(text)
		isDuration = err == nil
	}
	return duration.AsTimeDuration(), isDuration
}

// computeTimeFormat is TIME_FORMAT, for which go-mysql-server loses a sign, and hours from 24 on.
func computeTimeFormat(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	duration, isDuration := readDuration(arguments[0])
	format, isText := arguments[1].(string)
	if !isDuration || !isText {
		return call.evaluateOriginal(ctx, arguments)
	}
	hours := int(duration.Abs() / time.Hour)
	format = strings.NewReplacer("%%", "%%", "%H", fmt.Sprintf("%02d", hours), "%k", fmt.Sprint(hours), "%T", fmt.Sprintf("%02d:%%i:%%s", hours)).Replace(format)
	if duration < 0 {
		format = "-" + format
	}
	return call.evaluateOriginal(ctx, []any{types.Timespan(duration.Abs().Microseconds()), format})
}

// computeDateFormat is DATE_FORMAT, for which go-mysql-server writes the year 2005 with %y as 5.
func computeDateFormat(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	if format, isText := arguments[1].(string); isText && strings.Contains(format, "%y") {
		converted, _, _ := types.DatetimeMaxPrecision.Convert(ctx, arguments[0]) // the original reports the error
		if date, ok := converted.(time.Time); ok {
			arguments[1] = strings.NewReplacer("%%", "%%", "%y", date.Format("06")).Replace(format)
		}
	}
	return call.evaluateOriginal(ctx, arguments)
}

// computeFromDuration applies getPart to the whole seconds of a TIME. go-mysql-server reads one as a time of today,
// so that it loses a sign, and hours from 24 on.
func computeFromDuration(ctx *sql.Context, call *correctedCall, arguments []any, getPart func(seconds int64) int64) (any, error) {
	duration, isDuration := readDuration(arguments[0])
	if !isDuration {
		return call.evaluateOriginal(ctx, arguments)
	}
	part, _, err := call.Type(ctx).Convert(ctx, getPart(int64(duration/time.Second)))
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

// computeWeek is WEEK. In the modes that count from 1 to 53, go-mysql-server's misses a week that spans two years.
func computeWeek(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	const countsFromOne = 2 // a bit of the mode
	mode, err := convertToInteger(ctx, arguments[len(arguments)-1])
	if len(arguments) == 1 || err != nil || mode&countsFromOne == 0 {
		return call.evaluateOriginal(ctx, arguments)
	}
	yearWeek, err := function.NewYearWeek(ctx, expression.NewLiteral(arguments[0], call.arguments[0].Type(ctx)), expression.NewLiteral(mode, types.Int64))
	if err != nil {
		return nil, err
	}
	week, err := yearWeek.Eval(ctx, nil)
	if number, ok := week.(int32); ok {
		return number % 100, err
	}
	return week, err
}
