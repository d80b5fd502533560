package typing

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

var dateFunctions = map[string]*definition{
	"year":       newFieldFunction(func(f dateFields) int { return f.year }),
	"month":      newFieldFunction(func(f dateFields) int { return f.month }),
	"day":        newFieldFunction(func(f dateFields) int { return f.day }),
	"quarter":    newFieldFunction(func(f dateFields) int { return (f.month + 2) / 3 }),
	"dayofweek":  newCalendarFunction(types.Int64, func(date time.Time) any { return int64(date.Weekday() + 1) }),
	"weekday":    newCalendarFunction(types.Int64, func(date time.Time) any { return int64(date.Weekday()+6) % 7 }),
	"dayofyear":  newCalendarFunction(types.Int64, func(date time.Time) any { return int64(date.YearDay()) }),
	"to_days":    newCalendarFunction(types.Int64, func(date time.Time) any { return countDays(date) }),
	"dayname":    newCalendarFunction(types.Text, func(date time.Time) any { return date.Weekday().String() }),
	"monthname":  newCalendarFunction(types.Text, func(date time.Time) any { return date.Month().String() }),
	"last_day":   newCalendarFunction(types.Date, func(date time.Time) any { return getLastDay(date.Year(), date.Month()) }),
	"weekofyear": newCalendarFunction(types.Int64, func(date time.Time) any { return int64(findYearWeek(date, isoWeekMode) % 100) }),

	"date":           {parameters: "r", compute: returnArgument, getType: returnType(types.Date)},
	"week":           {parameters: "di", isAdded: true, optionalCount: 1, nullableIndex: 1, compute: computeWeek, getType: returnType(types.Int64)},
	"yearweek":       {parameters: "di", isAdded: true, optionalCount: 1, nullableIndex: 1, compute: computeWeek, getType: returnType(types.Int64)},
	"datediff":       {parameters: "d", compute: computeDateDifference},
	"timestampdiff":  {parameters: "sd", compute: computeUnitDifference},
	"to_seconds":     {parameters: "d", isAdded: true, compute: computeSecondNumber, getType: returnType(types.Int64)},
	"from_days":      {parameters: "i", compute: computeNumberedDay, getType: returnType(types.Date)},
	"makedate":       {parameters: "ii", isAdded: true, compute: computeDayOfYear, getType: returnType(types.Date)},
	"period_add":     {parameters: "ii", isAdded: true, compute: computePeriodSum, getType: returnType(types.Int64)},
	"period_diff":    {parameters: "ii", isAdded: true, compute: computePeriodDifference, getType: returnType(types.Int64)},
	"date_format":    {parameters: "ds", compute: computeDateFormat},
	"str_to_date":    {parameters: "ss", isAdded: true, compute: computeParsedDate, getType: getParsedType},
	"unix_timestamp": {parameters: "p"},
	"from_unixtime":  {parameters: "ns", isAdded: true, optionalCount: 1, compute: computeUnixDate, getType: getUnixDateType},
	"convert_tz":     {parameters: "ds", compute: computeZoneConversion, getType: getDatetimeType},
}

const (
	secondsPerDay = 24 * 60 * 60
	// unixEpochDay is TO_DAYS('1970-01-01').
	unixEpochDay = 719528
)

func returnArgument(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	return arguments[0], nil
}

func isZeroDate(argument any) bool {
	date, ok := argument.(time.Time)
	return ok && date.Equal(types.ZeroTime)
}

func splitDate(date time.Time) dateFields {
	if isZeroDate(date) {
		return dateFields{}
	}
	year, month, dayOfMonth := date.Date()
	return dateFields{year: year, month: int(month), day: dayOfMonth, timeOfDay: getTimeOfDay(date)}
}

func newFieldFunction(getField func(dateFields) int) *definition {
	return &definition{parameters: "d", getType: returnType(types.Int32), compute: func(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
		return int32(getField(splitDate(arguments[0].(time.Time)))), nil
	}}
}

// newCalendarFunction returns a function of a date that is NULL for the zero date.
func newCalendarFunction(resultType sql.Type, compute func(time.Time) any) *definition {
	return &definition{parameters: "d", getType: returnType(resultType), compute: func(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
		if isZeroDate(arguments[0]) {
			return nil, nil
		}
		return compute(arguments[0].(time.Time)), nil
	}}
}

func getLastDay(year int, month time.Month) time.Time {
	return time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC)
}

// countDays is TO_DAYS, for which the year 0 has no leap day.
func countDays(date time.Time) int64 {
	count := date.Truncate(day).Unix()/secondsPerDay + unixEpochDay
	if date.Year() == 0 && date.Month() <= time.February {
		count++
	}
	return count
}

// checkDateRange returns NULL with a warning for a date that no column can hold.
func checkDateRange(ctx *sql.Context, date time.Time) any {
	if date.Year() < 0 || date.Year() > maxYear {
		const datetimeOverflow = 1441
		ctx.Warn(datetimeOverflow, "Datetime function: datetime field overflow")
		return nil
	}
	return date
}

// The bits of the mode of WEEK.
const (
	weekStartsOnMonday = 1
	weekCountsFromOne  = 2
	weekInvertsRule    = 4
	isoWeekMode        = weekStartsOnMonday | weekCountsFromOne
)

// findYearWeek returns 100 times the year of the week of date, plus the number of that week.
func findYearWeek(date time.Time, mode int) int {
	findFirstWeek := func(year int) time.Time {
		included := time.Date(year, time.January, 7, 0, 0, 0, 0, time.UTC) // the first week is the first whole one
		if (mode&weekStartsOnMonday != 0) != (mode&weekInvertsRule != 0) { // or the first with four days
			included = included.AddDate(0, 0, -3)
		}
		return included.AddDate(0, 0, -(int(included.Weekday())+7-mode&weekStartsOnMonday)%7)
	}
	year := date.Year()
	if mode&weekCountsFromOne != 0 {
		for year++; date.Before(findFirstWeek(year)); {
			year--
		}
	}
	return 100*year + int((date.Sub(findFirstWeek(year))+7*day)/(7*day))
}

// computeWeek is WEEK and YEARWEEK.
func computeWeek(_ *sql.Context, call *correctedCall, arguments []any) (any, error) {
	date, mode := arguments[0].(time.Time), 0
	if len(arguments) > 1 && arguments[1] != nil {
		mode = int(arguments[1].(int64))
	}
	if isZeroDate(date) {
		return nil, nil
	} else if call.FunctionName() == "week" {
		return int64(findYearWeek(date, mode) % 100), nil
	}
	return int64(findYearWeek(date, mode|weekCountsFromOne)), nil
}

func computeDateDifference(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	if slices.ContainsFunc(arguments, isZeroDate) {
		return nil, nil
	}
	return countDays(arguments[0].(time.Time)) - countDays(arguments[1].(time.Time)), nil
}

// computeUnitDifference is TIMESTAMPDIFF.
func computeUnitDifference(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	unit, ok := intervalUnits[strings.TrimPrefix(strings.ToUpper(arguments[0].(string)), "SQL_TSI_")]
	start, end, sign := arguments[1].(time.Time), arguments[2].(time.Time), int64(1)
	switch {
	case !ok:
		return nil, sql.ErrInvalidArgumentDetails.New("TIMESTAMPDIFF", fmt.Sprint("unknown unit ", arguments[0]))
	case slices.ContainsFunc(arguments, isZeroDate):
		return nil, nil
	case unit.months == 0:
		return (end.UnixMicro() - start.UnixMicro()) / unit.microseconds, nil
	case end.Before(start):
		start, end, sign = end, start, -1
	}
	months := 12*(end.Year()-start.Year()) + int(end.Month()-start.Month())
	if cmp.Or(cmp.Compare(end.Day(), start.Day()), cmp.Compare(getTimeOfDay(end), getTimeOfDay(start))) < 0 {
		months--
	}
	return sign * int64(months) / unit.months, nil
}

func computeSecondNumber(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	date := arguments[0].(time.Time)
	if isZeroDate(date) {
		return nil, nil
	}
	return countDays(date)*secondsPerDay + int64(getTimeOfDay(date)/time.Second), nil
}

// computeNumberedDay is FROM_DAYS.
func computeNumberedDay(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	date := time.Unix(int64(getCount(arguments[0])-unixEpochDay)*secondsPerDay, 0).UTC()
	if date.Year() < 1 || date.Year() > maxYear {
		return types.ZeroTime, nil
	}
	return date, nil
}

// computeDayOfYear is MAKEDATE.
func computeDayOfYear(ctx *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	year, dayOfYear := getCount(arguments[0]), getCount(arguments[1])
	if year < 0 || dayOfYear < 1 {
		return nil, nil
	}
	return checkDateRange(ctx, time.Date(expandYear(year), time.January, dayOfYear, 0, 0, 0, 0, time.UTC)), nil
}

// countMonths returns the number of months before a period such as 202402 or 2402.
func countMonths(period any) int {
	if number := getCount(period); number > 0 {
		return 12*expandYear(number/100) + number%100 - 1
	}
	return 0
}

func computePeriodSum(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	months := countMonths(arguments[0]) + getCount(arguments[1])
	if getCount(arguments[0]) <= 0 || months <= 0 {
		return int64(0), nil
	}
	return int64(100*expandYear(months/12) + months%12 + 1), nil
}

func computePeriodDifference(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	return int64(countMonths(arguments[0]) - countMonths(arguments[1])), nil
}

func computeZoneConversion(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	if isZeroDate(arguments[0]) {
		return nil, nil
	} else if arguments[0].(time.Time).Unix() < 0 { // as in MySQL, it is not converted
		return arguments[0], nil
	}
	return call.evaluateOriginal(ctx, arguments)
}

func getUnixDateType(ctx *sql.Context, arguments []sql.Expression) sql.Type {
	if len(arguments) > 1 {
		return types.LongText
	}
	return getDatetimeType(ctx, arguments)
}

// computeUnixDate is FROM_UNIXTIME, for which go-mysql-server rounds a fraction of a second.
func computeUnixDate(ctx *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	microseconds, err := convertSeconds(arguments[0])
	if err != nil || microseconds < 0 {
		return nil, err
	}
	original, _ := function.NewFromUnixtime(ctx, expression.NewLiteral(microseconds/1e6, types.Int64)) // fails only on a wrong argument count
	evaluated, err := original.Eval(ctx, nil)
	date, ok := evaluated.(time.Time)
	if date = date.Add(toDuration(microseconds % 1e6)); !ok || date.Year() > maxYear {
		return nil, err
	} else if len(arguments) > 1 {
		return splitDate(date).applyFormat(arguments[1].(string)), nil
	}
	return date, nil
}
