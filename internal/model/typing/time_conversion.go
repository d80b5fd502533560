package typing

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

const (
	day = 24 * time.Hour
	// maxDuration is the greatest TIME.
	maxDuration = 839*time.Hour - time.Microsecond
	maxYear     = 9999
)

// The forms in which MySQL reads a date or a TIME. It ignores the rest of the text, with a warning.
var (
	delimitedDatePattern = regexp.MustCompile(`^(\d{1,4})[[:punct:]](\d+)[[:punct:]](\d+)` +
		`(?:(?:T|\s+|[[:punct:]])(\d+)(?:[[:punct:]](\d+)(?:[[:punct:]](\d+)(?:\.(\d*))?)?)?)?`)
	longDatePattern      = regexp.MustCompile(`^(\d{4})(\d\d)(\d\d)(?:T?(\d\d)(\d\d)(\d\d)(?:\.(\d*))?)?$`)
	shortDatePattern     = regexp.MustCompile(`^(\d\d)(\d\d)(\d\d?)(?:T?(\d\d?)(?:(\d\d?)(?:(\d\d?)(?:\.(\d*))?)?)?)?$`)
	delimitedTimePattern = regexp.MustCompile(`^(?:(\d+)\s+(\d+)|(\d+):(\d+))(?::(\d+))?(?::(\d+))?(?:\.(\d*))?`)
	compactTimePattern   = regexp.MustCompile(`^(\d*)(\d\d)(\d\d)(?:\.(\d*))?`)
)

// dateFields is a date as it is written, which need not exist.
type dateFields struct {
	year, month, day int
	timeOfDay        time.Duration
	hasTime          bool
}

func parseField(digits string) int {
	number, _ := strconv.ParseInt(digits, 10, 32) // clamps it
	return int(number)
}

// joinDuration returns false if minutes or seconds is out of range. The result can be above maxDuration.
func joinDuration(hours, minutes, seconds int, fraction string) (time.Duration, bool) {
	microseconds := parseField((fraction + "000000")[:maxTimePrecision])
	return time.Duration(min(hours, math.MaxInt16)*3600+minutes*60+seconds)*time.Second + time.Duration(microseconds)*time.Microsecond,
		minutes < 60 && seconds < 60
}

// expandYear gives a year of two digits its century.
func expandYear(year int) int {
	if year < 70 {
		return year + 2000
	} else if year < 100 {
		return year + 1900
	}
	return year
}

func parseDate(text string) (fields dateFields, ok bool) {
	text = strings.TrimSpace(text)
	var match []string
	for _, pattern := range []*regexp.Regexp{delimitedDatePattern, longDatePattern, shortDatePattern} {
		if match = pattern.FindStringSubmatch(text); match != nil {
			break
		}
	}
	if match == nil {
		return fields, false
	}
	fields = dateFields{year: parseField(match[1]), month: parseField(match[2]), day: parseField(match[3])}
	if fields.timeOfDay, ok = joinDuration(parseField(match[4]), parseField(match[5]), parseField(match[6]), match[7]); len(match[1]) == 2 &&
		fields != (dateFields{}) {
		fields.year = expandYear(fields.year)
	}
	fields.hasTime = match[4] != ""
	return fields, ok && fields.month <= 12 && fields.day <= 31 && fields.timeOfDay < day
}

// readDateFields parses the text of a string or a number.
func readDateFields(text string, source sql.Type) (dateFields, bool) {
	if getClass(source).isNumber() { // it lacks leading zeros
		whole, fraction, _ := strings.Cut(text, ".")
		switch length := len(whole); {
		case length <= len("YYMMDD"):
			text = fmt.Sprintf("%06s", whole)
		case length <= len("YYYYMMDD"):
			text = fmt.Sprintf("%08s", whole)
		case length <= len("YYMMDDhhmmss"):
			text = fmt.Sprintf("%012s.%s", whole, fraction)
		}
		if whole != "0" && (len(whole) < len("MDD") || whole == "100" || len(whole) == len("YYYMMDD")) {
			return dateFields{}, false
		}
	}
	return parseDate(text)
}

// toTime returns false if the date does not exist. The time then still sorts among the others as the fields do.
func (f dateFields) toTime() (_ time.Time, exists bool) {
	date := time.Date(f.year, time.Month(f.month), f.day, 0, 0, 0, 0, time.UTC)
	if date.Equal(types.ZeroTime) && f.timeOfDay == 0 || f.month > 0 && date.Day() == f.day {
		return date.Add(f.timeOfDay), true
	}
	nextMonth := max(f.month+min(f.day, 1), 1)
	return time.Date(f.year, time.Month(nextMonth), 1, 0, 0, 0, -1, time.UTC), false
}

// hasDate reports whether the text of a value is read as a date where it could also be a TIME.
func hasDate(text string, source sql.Type) bool {
	if whole, _, _ := strings.Cut(text, "."); getClass(source).isNumber() {
		return len(whole) >= len("YYYYMMDD") && len(whole) <= len("YYYYMMDDhhmmss") && whole[0] != '-'
	}
	fields, isDate := parseDate(text)
	return isDate && fields.hasTime && len(text) >= len("YYMMDDhhmmss") && (strings.ContainsAny(text, " T") || !strings.Contains(text, ":"))
}

// parseDuration reads a TIME, or the time of day of a DATETIME.
func parseDuration(text string) (duration time.Duration, ok bool) {
	text, isNegative := strings.CutPrefix(strings.TrimSpace(text), "-")
	if match := delimitedTimePattern.FindStringSubmatch(text); match != nil && match[1] != "" {
		duration, ok = joinDuration(24*parseField(match[1])+parseField(match[2]), parseField(match[5]), parseField(match[6]), match[7])
	} else if match != nil {
		duration, ok = joinDuration(parseField(match[3]), parseField(match[4]), parseField(match[5]), match[7])
	} else if match = compactTimePattern.FindStringSubmatch("000" + text); match != nil {
		duration, ok = joinDuration(parseField(match[1]), parseField(match[2]), parseField(match[3]), match[4])
	}
	if isNegative {
		duration = -duration
	}
	return duration, ok
}

// formatTemporalText returns the text from which a date or TIME is read. That of a JSON string has no quotes.
func formatTemporalText(ctx *sql.Context, original any, source sql.Type) (string, error) {
	if document, isDocument := original.(sql.JSONWrapper); isDocument {
		scalar, err := document.ToInterface(ctx)
		if text, isString := scalar.(string); isString || err != nil {
			return text, err
		}
	}
	return formatText(ctx, original, source)
}

// convertToTemporal returns a time.Time or a types.Timespan, or NULL with a warning. It truncates a fraction.
func convertToTemporal(ctx *sql.Context, original any, source, target sql.Type) (any, error) {
	isDuration := getClass(target) == classTime
	switch original := original.(type) {
	case time.Time:
		if isDuration {
			return fitDuration(ctx, getTimeOfDay(original), target), nil
		}
		return fitDate(original, target), nil
	case types.Timespan:
		if isDuration {
			return fitDuration(ctx, original.AsTimeDuration(), target), nil
		}
		now, err := getSessionTime(ctx)
		return fitDate(now.Truncate(day).Add(original.AsTimeDuration()), target), err
	}
	text, err := formatTemporalText(ctx, original, source)
	if err != nil {
		return nil, err
	}
	if isDuration && !hasDate(text, source) {
		if duration, ok := parseDuration(text); ok {
			return fitDuration(ctx, duration, target), nil
		}
	} else if fields, ok := readDateFields(text, source); ok {
		if date, exists := fields.toTime(); exists {
			return convertToTemporal(ctx, applyZoneOffset(ctx, date, text), source, target)
		}
	}
	ctx.Warn(mysql.ERTruncatedWrongValue, "Incorrect %s value: '%s'", strings.ToLower(target.Type().String()), text)
	return nil, nil
}

var zoneOffsetPattern = regexp.MustCompile(`[T\s]\d+:\d+:[\d.]+([+-](?:0\d|1[0-4]):[0-5]\d)\s*$`)

// applyZoneOffset converts date to the session's time zone if its text ends in an offset. A CHECK or generated column ignores
// the offset, because its results are replicated and must not change.
func applyZoneOffset(ctx *sql.Context, date time.Time, text string) time.Time {
	match := zoneOffsetPattern.FindStringSubmatch(text)
	if session, isStatement := ctx.Session.(StatementSession); match == nil || !isStatement || session.IsInStoredExpression() {
		return date
	}
	zone, _ := function.SessionTimeZone(ctx) // fails only if the variable is no string
	if converted, isValid := sql.ConvertTimeZone(date, match[1], zone); isValid {
		return converted
	}
	return date
}

func getTimeOfDay(date time.Time) time.Duration { return date.Sub(date.Truncate(day)) }

func getResolution(temporal sql.Type) time.Duration {
	if types.IsDateType(temporal) {
		return day
	}
	return time.Second / time.Duration(math.Pow10(getScale(temporal)))
}

func fitDate(date time.Time, target sql.Type) time.Time { return date.Truncate(getResolution(target)) }

func fitDuration(ctx *sql.Context, duration time.Duration, target sql.Type) types.Timespan {
	if duration.Abs() > maxDuration {
		ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect time value: the limit is 838:59:59")
	}
	return types.Timespan(min(max(duration, -maxDuration), maxDuration).Truncate(getResolution(target)).Microseconds())
}

var fractionPattern = regexp.MustCompile(`\.(\d*)\s*$`)

// getTimePrecision returns the number of fractional digits of operand as a date or TIME.
func getTimePrecision(ctx *sql.Context, operand sql.Expression) int {
	source := getValueType(ctx, operand)
	if literal, ok := operand.(*expression.Literal); ok && getClass(source) == classText {
		if match := fractionPattern.FindStringSubmatch(fmt.Sprint(literal.Value())); match != nil {
			return min(len(match[1]), maxTimePrecision)
		}
		return 0
	} else if getClass(source).isString() || getClass(source) == classDouble || getClass(source) == classJSON {
		return maxTimePrecision
	}
	return min(getScale(source), maxTimePrecision)
}

// comparedTime is a string or number that is compared with a date or TIME. If it cannot be read as one it is zero, except
// that a number is then a NULL TIME.
type comparedTime struct{ Conversion }

func (c *comparedTime) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &comparedTime{Conversion{children[0], c.Target}}, nil
}

// ErrInvalidDate reports a constant that is compared with a date and is none. MariaDB would take it for zero, so that a
// mistyped bound would select every row.
var ErrInvalidDate = errors.New("incorrect DATETIME value")

func (c *comparedTime) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	evaluated, err := c.Expression.Eval(ctx, row)
	if err != nil || evaluated == nil {
		return nil, err
	}
	source := c.Expression.Type(ctx)
	if text, isText := evaluated.(string); isText { // MySQL ignores an offset in a comparison
		if match := zoneOffsetPattern.FindStringSubmatchIndex(text); match != nil {
			evaluated = text[:match[2]]
		}
	}
	// A bound such as '2024-02-31' or '' is valid, so it must not raise the warning that fails a strict write.
	if text, isText := evaluated.(string); isText && getClass(c.Target) == classDate && len(c.Expression.Children()) == 0 {
		if _, isColumn := c.Expression.(*expression.GetField); !isColumn {
			fields, isRead := readDateFields(text, source)
			if date, exists := fields.toTime(); isRead && !exists {
				return date, nil
			} else if text == "" {
				return types.ZeroTime, nil
			}
		}
	}
	if converted, err := convertValue(ctx, evaluated, source, c.Target); converted != nil || err != nil ||
		getClass(c.Target) == classTime && getClass(source).isNumber() {
		return converted, err
	} else if getClass(c.Target) == classTime {
		return types.Timespan(0), nil
	}
	text, err := formatText(ctx, evaluated, source)
	if fields, ok := readDateFields(text, source); ok {
		date, _ := fields.toTime()
		return date, err
	} else if IsLiteral(c.Expression) && text != "" {
		return nil, fmt.Errorf("%w: '%s'", ErrInvalidDate, text)
	}
	return types.ZeroTime, err
}
