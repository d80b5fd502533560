package tabular

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/schema"
)

const (
	// The header must lie within both limits.
	maxPreambleBytes   = 256 << 10
	maxPreambleRecords = 20

	delimiters = ",;\t|"
)

// header is the record that names the columns.
type header struct {
	delimiter byte
	// isSpaced is true if a space follows each delimiter, as in a typed file.
	isSpaced bool
	line     int
	names    []string
	// columns is parallel to names, with nil for a name that is no column.
	columns    []*schema.Column
	matchCount int
	// preceding describes the records above the header.
	preceding []precedingRecord
}

type precedingRecord struct {
	line, matchCount int
	fields           []field
}

// findHeader returns the record of preamble that names the most columns of table, under any delimiter.
func findHeader(preamble []byte, table *schema.Table) (header, error) {
	var best header
	for _, delimiter := range []byte(delimiters) {
		records := newScanner(bufio.NewReader(bytes.NewReader(preamble)), delimiter)
		var preceding []precedingRecord
		for len(preceding) < maxPreambleRecords && records.scanRecord() == nil {
			candidate := matchHeader(records, table)
			if candidate.matchCount > best.matchCount {
				best, best.preceding = candidate, preceding
			}
			preceding = append(preceding, precedingRecord{records.recordLine, candidate.matchCount, slices.Clone(records.fields)})
		}
	}
	if best.matchCount == 0 {
		return best, &Error{Number: 1, Err: fmt.Errorf("found no header row that names a column of table %s (%s)", table.Name, listColumns(table))}
	}
	return best, best.validate(table)
}

func matchHeader(records *scanner, table *schema.Table) header {
	candidate := header{delimiter: records.delimiter, line: records.recordLine, isSpaced: true}
	for index, field := range records.fields {
		if index > 0 && (field.isQuoted || !strings.HasPrefix(field.text, " ")) {
			candidate.isSpaced = false
		}
		name := unescapeFormula(strings.TrimSpace(field.text))
		column := table.GetColumn(name)
		if column == nil {
			column = table.GetColumn(strings.NewReplacer(" ", "_", "-", "_").Replace(name))
		}
		if column != nil {
			candidate.matchCount++
		}
		candidate.names, candidate.columns = append(candidate.names, name), append(candidate.columns, column)
	}
	return candidate
}

func (h *header) validate(table *schema.Table) error {
	for index, column := range h.columns {
		if column == nil && h.names[index] != "" {
			return newFieldError(h.line, index, "table %s has no column %q; its columns are %s", table.Name, h.names[index], listColumns(table))
		}
		if column != nil && slices.Contains(h.columns[:index], column) {
			return newFieldError(h.line, index, "the header names column %s twice", column.Name)
		}
	}
	return nil
}

// checkPreceding refuses data above the header. Sorting a sheet together with its header moves rows there, and skipping
// them as a title would lose them.
func (h *header) checkPreceding(options ReadOptions) error {
	for index, record := range h.preceding {
		hasAllFields, fitCount, hasTypedValue := len(record.fields) == len(h.names), 0, false
		if len(record.fields) <= len(h.names) {
			fitCount, hasTypedValue = h.convertPreceding(record.fields, options)
		}
		if record.matchCount > 1 || hasAllFields && (countValues(record.fields) > max(1, h.matchCount/2) || hasTypedValue) ||
			fitCount > 1 && (hasAllFields || hasTypedValue) {
			return &Error{Number: record.line, Err: errors.New("a row of data precedes the header; move the header to the top")}
		}
		// Sorting moves blank rows to the end, so one above the header ends a title.
		endsAtBlankRow := slices.ContainsFunc(h.preceding[index:], func(later precedingRecord) bool { return countValues(later.fields) == 0 })
		if hasAllFields && fitCount == 1 && !endsAtBlankRow && h.fillsRequiredColumns(record.fields) {
			return &Error{Number: record.line, Err: errors.New(
				"this line precedes the header, and can be a row or a title; move the header to the top, or put a blank line below the title")}
		}
	}
	return nil
}

// convertPreceding returns the number of values of fields, or 0 unless each fits its column. hasTypedValue is true if one is no string.
func (h *header) convertPreceding(fields []field, options ReadOptions) (fitCount int, hasTypedValue bool) {
	for index, input := range fields {
		column := h.columns[index]
		if countValues(fields[index:index+1]) == 0 {
			continue
		} else if column == nil {
			return 0, false
		}
		input.text = strings.ToValidUTF8(input.text, "?") // a wrong encoding makes no title of a row
		if _, err := convertField(input, newConverter(column.Type, options, newNumberFormat(h.delimiter))); err != nil {
			return 0, false
		}
		fitCount, hasTypedValue = fitCount+1, hasTypedValue || !column.Type.IsString()
	}
	return fitCount, hasTypedValue
}

// fillsRequiredColumns reports whether fields, which is parallel to h.columns, has a value for each column that needs one.
func (h *header) fillsRequiredColumns(fields []field) bool {
	for index, column := range h.columns {
		if column != nil && column.NotNull && !column.AutoIncrement && !column.Generated.IsSet() && fields[index].isAbsent() {
			return false
		}
	}
	return true
}

func countValues(fields []field) (count int) {
	for _, field := range fields {
		if field.isQuoted || strings.TrimSpace(field.text) != "" {
			count++
		}
	}
	return count
}

func listColumns(table *schema.Table) string {
	var names []string
	for _, column := range table.Columns {
		if !column.Hidden {
			names = append(names, column.Name)
		}
	}
	return strings.Join(names, ", ")
}
