package typing

import (
	"cmp"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

var timeFunctions = map[string]*definition{
	"hour":        newDurationField(time.Hour, maxDuration+time.Hour),
	"minute":      newDurationField(time.Minute, time.Hour),
	"second":      newDurationField(time.Second, time.Minute),
	"microsecond": newDurationField(time.Microsecond, time.Second),
	"time":        {parameters: "r", compute: returnArgument, getType: getTimeType},
	"time_format": {parameters: "ts", compute: computeTimeFormat},
	"time_to_sec": {parameters: "t", compute: computeSeconds, getType: returnType(types.Int64)},
	"sec_to_time": {parameters: "n", isAdded: true, compute: computeDuration, getType: getSecondsTimeType},
	"maketime":    {parameters: "iin", isAdded: true, compute: computeJoinedTime, getType: getSecondsTimeType},
	"timediff":    {parameters: "-", compute: computeTimeDifference, getType: getTimeType},
	"addtime":     {parameters: "--", isAdded: true, compute: newTimeAddition(1), getType: getTimeSumType},
	"subtime":     {parameters: "--", isAdded: true, compute: newTimeAddition(-1), getType: getTimeSumType},
	"timestamp":   {parameters: "d-", isAdded: true, optionalCount: 1, compute: newTimeAddition(1), getType: getDatetimeType},
	"extract":     {parameters: "s-", compute: computeExtraction},
}

func getDuration(argument any) time.Duration { return argument.(types.Timespan).AsTimeDuration() }

func newDurationField(unit, period time.Duration) *definition {
	return &definition{parameters: "t", getType: returnType(types.Int32), compute: func(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
		return int32(getDuration(arguments[0]).Abs() % period / unit), nil
	}}
}

func findMaxPrecision(ctx *sql.Context, arguments []sql.Expression) (precision int) {
	for _, argument := range arguments {
		precision = max(precision, getTimePrecision(ctx, argument))
	}
	return precision
}

func getTimeType(ctx *sql.Context, arguments []sql.Expression) sql.Type {
	return newTimeType(findMaxPrecision(ctx, arguments))
}

func getDatetimeType(ctx *sql.Context, arguments []sql.Expression) sql.Type {
	return newDatetimeType(findMaxPrecision(ctx, arguments))
}

func getSecondsTimeType(ctx *sql.Context, arguments []sql.Expression) sql.Type {
	return newTimeType(getTimePrecision(ctx, CoerceToNumber(ctx, arguments[len(arguments)-1])))
}

func getTimeSumType(ctx *sql.Context, arguments []sql.Expression) sql.Type {
	return getShiftedType(arguments[0].Type(ctx), findMaxPrecision(ctx, arguments))
}

// getShiftedType returns the type of a value of type source after the addition of a time. For a string or number it
// is text, because only the value tells whether it is a date.
func getShiftedType(source sql.Type, precision int) sql.Type {
	switch getClass(source) {
	case classDate:
		return newDatetimeType(precision)
	case classTime:
		return newTimeType(precision)
	default:
		return types.LongText
	}
}

// fitShifted converts a date, a TIME or NULL to a type that getShiftedType has returned.
func fitShifted(ctx *sql.Context, shifted any, target sql.Type) (any, error) {
	if shifted == nil {
		return nil, nil
	}
	source := sql.Type(types.Time)
	if date, isDate := shifted.(time.Time); isDate {
		source = newDatetimeType(min(date.Nanosecond(), maxTimePrecision))
	}
	return convertValue(ctx, shifted, source, target)
}

// computeSeconds omits the fraction, as in MySQL. MariaDB keeps it, but clients choose their SQL by the server's version.
func computeSeconds(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	return int64(getDuration(arguments[0]) / time.Second), nil
}

// fractionalSeconds is TIME_TO_SEC in a stored expression, whose result for the rows of formats 1 and 2 has the fraction.
var fractionalSeconds = &definition{parameters: "t", compute: computeFractionalSeconds, getType: getSecondsType}

func buildFractionalSeconds(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
	return fractionalSeconds.newCall(ctx, &namedCall{name: "time_to_sec", arguments: arguments}), nil
}

func getSecondsType(ctx *sql.Context, arguments []sql.Expression) sql.Type {
	if precision := findMaxPrecision(ctx, arguments); precision > 0 {
		return newDecimalType(precision)
	}
	return types.Int64
}

func computeFractionalSeconds(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	return call.fitExactResult(ctx, apd.New(getDuration(arguments[0]).Truncate(getResolution(call.resultType)).Microseconds(), -maxTimePrecision))
}

// maxMicroseconds exceeds the distance between any two dates. Sums of a few cannot overflow.
const maxMicroseconds = 1 << 59

// convertSeconds returns a number of seconds in microseconds, up to maxMicroseconds.
func convertSeconds(seconds any) (int64, error) {
	exact, err := convertToDecimal(seconds)
	if err != nil {
		return 0, err
	}
	microseconds := clampInteger(RoundDecimal(exact, maxTimePrecision, apd.RoundDown), false).(int64) // it ignores the exponent
	return min(max(microseconds, -maxMicroseconds), maxMicroseconds), nil
}

// toDuration clamps microseconds to a little more than the range of TIME.
func toDuration(microseconds int64) time.Duration {
	limit := 4 * maxDuration.Microseconds()
	return time.Duration(min(max(microseconds, -limit), limit)) * time.Microsecond
}

// computeDuration is SEC_TO_TIME.
func computeDuration(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	microseconds, err := convertSeconds(arguments[0])
	return fitDuration(ctx, toDuration(microseconds), call.resultType), err
}

// computeJoinedTime is MAKETIME.
func computeJoinedTime(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	hours, minutes := getCount(arguments[0]), getCount(arguments[1])
	microseconds, err := convertSeconds(arguments[2])
	duration, ok := joinDuration(max(hours, -hours), minutes, 0, "")
	if !ok || minutes < 0 || microseconds < 0 || microseconds >= time.Minute.Microseconds() {
		return nil, err
	}
	if duration += toDuration(microseconds); hours < 0 {
		duration = -duration
	}
	return fitDuration(ctx, duration, call.resultType), err
}

// readDateOrTime returns the argument at index as a date if it has one, and otherwise as a TIME or NULL.
func (c *correctedCall) readDateOrTime(ctx *sql.Context, arguments []any, index int) (any, error) {
	source, target := c.arguments[index].Type(ctx), sql.Type(types.Time)
	if getClass(source) == classDate {
		target = types.DatetimeMaxPrecision
	} else if text, err := formatTemporalText(ctx, arguments[index], source); err == nil && hasDate(text, source) {
		target = types.DatetimeMaxPrecision
	}
	return convertValue(ctx, arguments[index], source, target)
}

// computeTimeDifference is TIMEDIFF, which is NULL for a date and a TIME.
func computeTimeDifference(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	left, leftErr := call.readDateOrTime(ctx, arguments, 0)
	right, rightErr := call.readDateOrTime(ctx, arguments, 1)
	if left == nil || reflect.TypeOf(left) != reflect.TypeOf(right) || isZeroDate(left) || isZeroDate(right) {
		return nil, cmp.Or(leftErr, rightErr)
	} else if date, isDate := left.(time.Time); isDate {
		return fitDuration(ctx, toDuration(date.UnixMicro()-right.(time.Time).UnixMicro()), call.resultType), nil
	}
	return fitDuration(ctx, getDuration(left)-getDuration(right), call.resultType), nil
}

// newTimeAddition returns ADDTIME for the sign 1, and SUBTIME for -1.
func newTimeAddition(sign time.Duration) computeFunc {
	return func(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
		origin, err := call.readDateOrTime(ctx, arguments, 0)
		if origin == nil || len(arguments) == 1 {
			return origin, err
		}
		added, err := call.readDateOrTime(ctx, arguments, 1)
		if _, isDuration := added.(types.Timespan); !isDuration || isZeroDate(origin) {
			return nil, err
		} else if date, isDate := origin.(time.Time); isDate {
			return fitShifted(ctx, checkDateRange(ctx, date.Add(sign*getDuration(added))), call.resultType)
		}
		return fitShifted(ctx, fitDuration(ctx, getDuration(origin)+sign*getDuration(added), types.Time), call.resultType)
	}
}

// extractionFormats has the format of DATE_FORMAT that gives the digits of each unit of EXTRACT.
var extractionFormats = map[string]string{
	"YEAR": "%Y", "MONTH": "%m", "QUARTER": "%m", "WEEK": "%U", "DAY": "%d", "HOUR": "%H", "MINUTE": "%i", "SECOND": "%s", "MICROSECOND": "%f",
}

func computeExtraction(ctx *sql.Context, call *correctedCall, arguments []any) (_ any, err error) {
	units, format := splitUnit(arguments[0].(string)), ""
	for _, unit := range units {
		format += extractionFormats[unit]
	}
	var operand any
	var target sql.Type = types.Date
	if strings.ContainsAny(format, "Hisf") {
		target = types.Time
		operand, err = call.readDateOrTime(ctx, arguments, 1)
	} else {
		operand, err = convertValue(ctx, arguments[1], call.arguments[1].Type(ctx), target)
	}
	var fields dateFields
	switch operand := operand.(type) {
	case nil:
		if err == nil {
			err = checkUnconvertedDate(ctx, arguments[1], call.arguments[1].Type(ctx), target)
		}
		return nil, err
	case time.Time:
		fields = splitDate(operand)
	case types.Timespan:
		if operand < 0 {
			format = "-" + format
		}
		fields.day, fields.timeOfDay = int(getDuration(operand).Abs()/day), getDuration(operand).Abs()%day
	}
	digits, ok := fields.applyFormat(format).(string)
	if !ok {
		return nil, nil
	} else if units[0] == "QUARTER" {
		return int64(fields.month+2) / 3, nil
	}
	return strconv.ParseInt(digits, 10, 64)
}
