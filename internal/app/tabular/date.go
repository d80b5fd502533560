package tabular

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/value"
)

// The values of ReadOptions.DateOrder.
const (
	dayFirst   = "dmy"
	monthFirst = "mdy"
)

// The layouts have four-digit years only: a birth date of 1/2/25 has no single century.
var (
	unambiguousDateLayouts = []string{"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2 Jan 2006", "2-Jan-2006",
		"2 January 2006", "Jan 2, 2006", "January 2, 2006"}
	dayFirstLayouts   = []string{"2/1/2006", "2.1.2006", "2-1-2006"}
	monthFirstLayouts = []string{"1/2/2006", "1.2.2006", "1-2-2006"}
	clockLayouts      = []string{"15:04:05", "15:04:05Z", "15:04", "3:04:05 PM", "3:04 PM"}

	// clockPattern finds the time of day that follows a date.
	clockPattern = regexp.MustCompile(`[ T](\d{1,2}:\d\d.*)$`)
	// nanosecondPattern finds a fraction of a second that no column holds.
	nanosecondPattern = regexp.MustCompile(`:\d\d[.,]\d{6}0*[1-9]`)
)

const clockFormat = "15:04:05.999999999"

type dateParser struct {
	columnType *value.Type
	order      string // empty if unknown
}

// parseDate returns MySQL's text of a date, with or without a time of day, that has one reading.
func (p dateParser) parseDate(text string) (string, error) {
	if p.isCanonical(text) || strings.HasPrefix(text, "0000-00-00") {
		return text, nil
	}
	dateText, clock := text, time.Time{}
	if match := clockPattern.FindStringSubmatchIndex(text); match != nil {
		var isValid bool
		if clock, isValid = parseLayouts(clockLayouts, strings.ToUpper(text[match[2]:])); !isValid {
			return "", fmt.Errorf("%.80q has an invalid time of day or a time zone; write it as YYYY-MM-DD HH:MM:SS", text)
		}
		if nanosecondPattern.MatchString(text) {
			return "", fmt.Errorf("%.80q does not fit type %s exactly", text, p.columnType)
		}
		dateText = text[:match[0]]
	}
	date, err := p.chooseReading(dateText)
	if err != nil {
		return "", err
	}
	return coerceText(p.columnType, date.Format(time.DateOnly)+" "+clock.Format(clockFormat))
}

// isCanonical reports whether text is already in MySQL's form, and has no part that the column would drop.
func (p dateParser) isCanonical(text string) bool {
	layout := time.DateOnly
	if len(text) == len(time.DateTime) && p.columnType.GetSQLType().Type() != sqltypes.Date {
		layout = time.DateTime
	}
	_, err := time.Parse(layout, text)
	return err == nil
}

func (p dateParser) chooseReading(text string) (time.Time, error) {
	var readings []time.Time
	addReading := func(layouts []string) {
		if date, isValid := parseLayouts(layouts, text); isValid && !slices.ContainsFunc(readings, date.Equal) {
			readings = append(readings, date)
		}
	}
	addReading(unambiguousDateLayouts)
	if p.order != monthFirst {
		addReading(dayFirstLayouts)
	}
	if p.order != dayFirst {
		addReading(monthFirstLayouts)
	}
	switch len(readings) {
	case 0:
		return time.Time{}, fmt.Errorf("%.80q is not a valid date with a four-digit year; write it as YYYY-MM-DD", text)
	case 1:
		return readings[0], nil
	}
	return time.Time{}, fmt.Errorf("%q is ambiguous: it can mean %s or %s; give --date-order %s or %s", text,
		readings[0].Format(time.DateOnly), readings[1].Format(time.DateOnly), dayFirst, monthFirst)
}

// parseTime returns MySQL's text of a time of day or a duration.
func parseTime(columnType *value.Type, text string) (string, error) {
	if clock, isValid := parseLayouts(clockLayouts, strings.ToUpper(text)); isValid {
		text = clock.Format(clockFormat)
	}
	return coerceText(columnType, text)
}

func parseLayouts(layouts []string, text string) (time.Time, bool) {
	for _, layout := range layouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, true
		}
	}
	return time.Time{}, false
}
