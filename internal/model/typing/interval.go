package typing

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// interval is the value of an INTERVAL. Only one of its fields is set.
type interval struct{ months, microseconds int64 }

var intervalUnits = map[string]interval{
	"YEAR": {months: 12}, "QUARTER": {months: 3}, "MONTH": {months: 1},
	"WEEK": {0, 7 * day.Microseconds()}, "DAY": {0, day.Microseconds()}, "HOUR": {0, time.Hour.Microseconds()},
	"MINUTE": {0, time.Minute.Microseconds()}, "SECOND": {0, time.Second.Microseconds()}, "MICROSECOND": {0, 1},
}

// splitUnit returns the fields of a unit such as DAY_MINUTE, or nil for an unknown one.
func splitUnit(unit string) []string {
	if _, isSimple := intervalUnits[unit]; isSimple {
		return []string{unit}
	}
	first, last, _ := strings.Cut(unit, "_")
	for _, fields := range [][]string{{"YEAR", "MONTH"}, {"DAY", "HOUR", "MINUTE", "SECOND", "MICROSECOND"}} {
		if start, end := slices.Index(fields, first), slices.Index(fields, last); start >= 0 && start < end {
			return fields[start : end+1]
		}
	}
	return nil
}

// dateShift is the sum or difference of a date or TIME and an INTERVAL.
type dateShift struct {
	expression.BinaryExpressionStub // the date and the amount
	unit                            string
	fields                          []string // of unit
	sign                            int64
	resultType                      sql.Type
}

// alignIntervalArithmetic returns nil unless operation adds or subtracts an INTERVAL.
func alignIntervalArithmetic(ctx *sql.Context, operation sql.Expression, isSubtraction bool) (sql.Expression, error) {
	for i, operand := range operation.Children() {
		if delta, ok := operand.(*expression.Interval); ok {
			shift := &dateShift{unit: strings.TrimPrefix(strings.ToUpper(delta.Unit), "SQL_TSI_"), sign: 1}
			if shift.fields = splitUnit(shift.unit); shift.fields == nil {
				return nil, sql.ErrSyntaxError.New("unknown INTERVAL unit " + delta.Unit)
			} else if isSubtraction {
				shift.sign = -1
			}
			return shift.WithChildren(ctx, operation.Children()[1-i], delta.Child)
		}
	}
	return nil, nil
}

func (s *dateShift) Type(*sql.Context) sql.Type   { return s.resultType }
func (s *dateShift) IsNullable(*sql.Context) bool { return true }

func (s *dateShift) String() string {
	return fmt.Sprintf("(%s %c INTERVAL %s %s)", s.LeftChild, "- +"[s.sign+1], s.RightChild, s.unit)
}

func (s *dateShift) hasWholeDays() bool {
	return intervalUnits[s.fields[len(s.fields)-1]].microseconds%day.Microseconds() == 0
}

func (s *dateShift) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	shift, source, precision := *s, children[0].Type(ctx), getTimePrecision(ctx, children[0])
	if shift.LeftChild, shift.RightChild = children[0], children[1]; s.unit == "SECOND" {
		precision = max(precision, getTimePrecision(ctx, children[1]))
	} else if strings.HasSuffix(s.unit, "MICROSECOND") {
		precision = maxTimePrecision
	}
	if shift.resultType = getShiftedType(source, precision); types.IsDateType(source) && s.hasWholeDays() {
		shift.resultType = source
	}
	return &shift, nil
}

var digitsPattern = regexp.MustCompile(`\d+`)

// evaluateInterval returns false for NULL.
func (s *dateShift) evaluateInterval(ctx *sql.Context, row sql.Row) (total interval, ok bool, _ error) {
	amount := Conversion{s.RightChild, types.Int64}
	if len(s.fields) > 1 {
		amount.Target = types.LongText
	} else if s.unit == "SECOND" {
		amount.Target = types.InternalDecimalType
	}
	add := func(count int64, field string) {
		unit := intervalUnits[field]
		limit := maxMicroseconds / max(unit.microseconds, unit.months*day.Microseconds())
		count = s.sign * min(max(count, -limit), limit)
		total.months, total.microseconds = total.months+count*unit.months, total.microseconds+count*unit.microseconds
	}
	evaluated, err := amount.Eval(ctx, row)
	switch evaluated := evaluated.(type) {
	case int64:
		add(evaluated, s.unit)
	case *apd.Decimal:
		microseconds, _ := convertSeconds(evaluated) // cannot fail for a DECIMAL
		add(microseconds, "MICROSECOND")
	case string: // if it has too few numbers, they are the last fields
		numbers := digitsPattern.FindAllString(evaluated, len(s.fields)+1)
		if len(numbers) > len(s.fields) || len(numbers) == 0 {
			return total, false, err
		}
		for i, field := range s.fields[len(s.fields)-len(numbers):] {
			if field == "MICROSECOND" {
				numbers[i] += strings.Repeat("0", max(maxTimePrecision-len(numbers[i]), 0))
			}
			count, _ := strconv.ParseInt(numbers[i], 10, 64) // clamps it
			if strings.HasPrefix(strings.TrimSpace(evaluated), "-") {
				count = -count
			}
			add(count, field)
		}
	}
	return total, evaluated != nil && err == nil, err
}

func (s *dateShift) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	original, err := s.LeftChild.Eval(ctx, row)
	if err != nil || original == nil {
		return nil, err
	}
	delta, ok, err := s.evaluateInterval(ctx, row)
	if !ok {
		return nil, err
	}
	if duration, isDuration := original.(types.Timespan); isDuration {
		if shifted := toDuration(duration.AsMicroseconds() + delta.microseconds); delta.months == 0 && shifted.Abs() <= maxDuration {
			return fitDuration(ctx, shifted, s.resultType), nil
		}
		return nil, nil
	}
	source := s.LeftChild.Type(ctx)
	converted, err := convertValue(ctx, original, source, types.DatetimeMaxPrecision)
	if converted == nil || isZeroDate(converted) {
		return nil, err
	}
	shifted := checkDateRange(ctx, delta.addTo(converted.(time.Time)))
	if date, isDate := shifted.(time.Time); isDate && getClass(source) != classDate && s.hasWholeDays() {
		text, err := formatTemporalText(ctx, original, source)
		if fields, _ := readDateFields(text, source); !fields.hasTime {
			return date.Format(time.DateOnly), err
		}
	}
	return fitShifted(ctx, shifted, s.resultType)
}

// addTo ends at the last day of a month that lacks the day of date.
func (i interval) addTo(date time.Time) time.Time {
	if i.months == 0 {
		return time.UnixMicro(date.UnixMicro() + i.microseconds).UTC()
	}
	last := getLastDay(date.Year(), date.Month()+time.Month(i.months))
	return last.AddDate(0, 0, min(date.Day()-last.Day(), 0)).Add(getTimeOfDay(date))
}
