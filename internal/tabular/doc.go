// Package tabular reads CSV as spreadsheets save it, and writes result sets as CSV or Parquet.
//
// Invariants:
//   - The reader never guesses. A value with two readings, or one that its column would round, is an *Error
//     that names the line and the column.
//   - Exported text cannot run as a spreadsheet formula, and importing an export restores every value exactly.
//   - Memory is bounded by one record, or one Parquet row group.
package tabular

import (
	"fmt"
	"strconv"
)

// Error reports input that cannot be imported.
type Error struct {
	Line int // from 1
	// Column is a column's name or a field's number, and is empty if the error concerns the whole line.
	Column string
	Err    error
}

func (e *Error) Error() string {
	if e.Column == "" {
		return fmt.Sprintf("line %d: %v", e.Line, e.Err)
	}
	return fmt.Sprintf("line %d, column %s: %v", e.Line, e.Column, e.Err)
}

func (e *Error) Unwrap() error { return e.Err }

func newFieldError(line, fieldIndex int, format string, arguments ...any) *Error {
	return &Error{Line: line, Column: strconv.Itoa(fieldIndex + 1), Err: fmt.Errorf(format, arguments...)}
}
