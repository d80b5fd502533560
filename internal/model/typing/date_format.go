package typing

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

var (
	specifierPattern  = regexp.MustCompile(`(?s)%.|.`)
	specifierExpander = strings.NewReplacer("%%", "%%", "%T", "%H:%i:%s", "%r", "%h:%i:%s %p")
)

// weekModes has the mode of WEEK for each specifier of a week or of its year.
var weekModes = map[byte]int{'U': 0, 'u': weekStartsOnMonday, 'V': weekCountsFromOne, 'X': weekCountsFromOne, 'v': isoWeekMode, 'x': isoWeekMode}

func computeDateFormat(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	return splitDate(arguments[0].(time.Time)).applyFormat(arguments[1].(string)), nil
}

func computeTimeFormat(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	duration, format := getDuration(arguments[0]), arguments[1].(string)
	if duration < 0 && format != "" {
		format = "-" + format
	}
	return dateFields{timeOfDay: duration.Abs()}.applyFormat(format), nil
}

// applyFormat returns NULL if format is empty, or needs a day of the calendar and the date is zero.
func (f dateFields) applyFormat(format string) any {
	var text []byte
	for format = specifierExpander.Replace(format); format != ""; format = format[1:] {
		if format[0] != '%' || len(format) == 1 {
			text = append(text, format[0])
			continue
		}
		if format = format[1:]; f.month == 0 && strings.Contains("MbWawjUuVvXx", format[:1]) {
			return nil
		}
		text = append(text, f.formatField(format[0])...)
	}
	if text == nil {
		return nil
	}
	return string(text)
}

func (f dateFields) formatField(specifier byte) string {
	date, _ := f.toTime()
	hours := int(f.timeOfDay / time.Hour)
	pad := func(number, width int) string {
		digits := strconv.Itoa(number)
		return "000000"[:max(width-len(digits), 0)] + digits
	}
	switch specifier {
	case 'Y':
		return pad(f.year, 4)
	case 'y':
		return pad(f.year%100, 2)
	case 'm':
		return pad(f.month, 2)
	case 'c':
		return pad(f.month, 1)
	case 'd':
		return pad(f.day, 2)
	case 'e':
		return pad(f.day, 1)
	case 'D':
		if last := f.day % 10; last <= 3 && f.day/10 != 1 {
			return pad(f.day, 1) + []string{"th", "st", "nd", "rd"}[last]
		}
		return pad(f.day, 1) + "th"
	case 'M':
		return date.Format("January")
	case 'b':
		return date.Format("Jan")
	case 'W':
		return date.Format("Monday")
	case 'a':
		return date.Format("Mon")
	case 'w':
		return pad(int(date.Weekday()), 1)
	case 'j':
		return pad(date.YearDay(), 3)
	case 'U', 'u', 'V', 'v':
		return pad(findYearWeek(date, weekModes[specifier])%100, 2)
	case 'X', 'x':
		return pad(findYearWeek(date, weekModes[specifier])/100, 4)
	case 'H':
		return pad(hours, 2)
	case 'k':
		return pad(hours, 1)
	case 'h', 'I':
		return pad((hours+11)%12+1, 2)
	case 'l':
		return pad((hours+11)%12+1, 1)
	case 'p':
		return []string{"AM", "PM"}[hours/12%2]
	case 'i':
		return pad(int(f.timeOfDay/time.Minute%60), 2)
	case 's', 'S':
		return pad(int(f.timeOfDay/time.Second%60), 2)
	case 'f':
		return pad(int(f.timeOfDay%time.Second/time.Microsecond), maxTimePrecision)
	default:
		return string([]byte{specifier})
	}
}

// getParsedType returns the type of STR_TO_DATE, which has the fields that a constant format names.
func getParsedType(_ *sql.Context, arguments []sql.Expression) sql.Type {
	if !IsLiteral(arguments[1]) {
		return types.DatetimeMaxPrecision
	}
	tokens, precision := specifierPattern.FindAllString(arguments[1].String(), -1), 0
	hasAny := func(specifiers string) bool {
		return slices.ContainsFunc(tokens, func(token string) bool { return token[0] == '%' && strings.ContainsAny(token, specifiers) })
	}
	if hasAny("f") {
		precision = maxTimePrecision
	}
	switch {
	case !hasAny("HkhIlisSfprT"):
		return types.Date
	case hasAny("YymcdeDMbjWawUuVvXx"):
		return newDatetimeType(precision)
	default:
		return newTimeType(precision)
	}
}

// dateScanner reads the fields of STR_TO_DATE from the start of text.
type dateScanner struct {
	dateFields
	text, fraction                     string
	hours, minutes, seconds, dayOfYear int
	hasHalfDay, hasFailed              bool
}

func (s *dateScanner) readDigits(maxCount int) (digits string) {
	length := min(len(s.text)-len(strings.TrimLeft(s.text, "0123456789")), maxCount)
	digits, s.text, s.hasFailed = s.text[:length], s.text[length:], s.hasFailed || length == 0
	return digits
}

// readName returns the index of the name, which getName gives for each index below count.
func (s *dateScanner) readName(count int, getName func(index int) string) int {
	rest := strings.TrimLeftFunc(s.text, unicode.IsLetter)
	for index := range count {
		if strings.EqualFold(s.text[:len(s.text)-len(rest)], getName(index)) {
			s.text = rest
			return index
		}
	}
	s.hasFailed = true
	return 0
}

func (s *dateScanner) readToken(token string) error {
	switch token {
	case "%Y", "%y":
		digits := s.readDigits(map[string]int{"%Y": 4, "%y": 2}[token])
		if s.year = parseField(digits); len(digits) <= 2 {
			s.year = expandYear(s.year)
		}
	case "%m", "%c":
		s.month = parseField(s.readDigits(2))
	case "%d", "%e", "%D":
		if s.day = parseField(s.readDigits(2)); token == "%D" {
			s.text = s.text[min(len("th"), len(s.text)):]
		}
	case "%M", "%b":
		s.month = 1 + s.readName(12, func(index int) string { return dateFields{month: index + 1, day: 1}.formatField(token[1]) })
	case "%W", "%a":
		s.readName(7, func(index int) string { return dateFields{month: 1, day: index + 1}.formatField(token[1]) })
	case "%j":
		s.dayOfYear = parseField(s.readDigits(3))
	case "%H", "%k":
		s.hours = parseField(s.readDigits(2))
	case "%h", "%I", "%l":
		hours := parseField(s.readDigits(2))
		s.hours, s.hasHalfDay, s.hasFailed = hours%12, true, s.hasFailed || hours < 1 || hours > 12
	case "%p":
		s.hours += 12 * s.readName(2, func(index int) string { return []string{"AM", "PM"}[index] })
		s.hasFailed = s.hasFailed || !s.hasHalfDay
	case "%i":
		s.minutes = parseField(s.readDigits(2))
	case "%s", "%S":
		s.seconds = parseField(s.readDigits(2))
	case "%f":
		s.fraction = s.readDigits(maxTimePrecision)
	case "%U", "%u", "%V", "%v", "%X", "%x", "%w", "%#", "%.", "%@":
		return sql.ErrUnsupportedFeature.New("the specifier " + token + " in STR_TO_DATE")
	default:
		rest, ok := strings.CutPrefix(s.text, strings.TrimSpace(strings.Replace(token, "%%", "%", 1)))
		s.text, s.hasFailed = rest, s.hasFailed || !ok
	}
	return nil
}

// computeParsedDate is STR_TO_DATE. As in MySQL, a date that lacks its month or day is NULL.
func computeParsedDate(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	s := dateScanner{text: arguments[0].(string)}
	for _, token := range specifierPattern.FindAllString(specifierExpander.Replace(arguments[1].(string)), -1) {
		if s.text = strings.TrimSpace(s.text); s.text == "" {
			break
		} else if err := s.readToken(token); err != nil {
			return nil, err
		}
	}
	if s.dayOfYear > 0 {
		s.dateFields = splitDate(time.Date(s.year, time.January, s.dayOfYear, 0, 0, 0, 0, time.UTC))
	}
	var isValid bool
	if s.timeOfDay, isValid = joinDuration(s.hours, s.minutes, s.seconds, s.fraction); isValid && !s.hasFailed && s.hours < 24 && s.month <= 12 {
		if getClass(call.resultType) == classTime {
			return fitDuration(ctx, s.timeOfDay, call.resultType), nil
		} else if date, exists := s.toTime(); exists && s.month > 0 {
			return date, nil
		} else if err := s.checkWholeDate(ctx); err != nil {
			return nil, err
		}
	}
	const wrongValueForType = 1411
	ctx.Warn(wrongValueForType, "Incorrect datetime value: '%s' for function str_to_date", arguments[0])
	return nil, nil
}
