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

	"meshdb/internal/sql/engine"
)

// Error reports input that cannot be imported. Number is the line, and Column a column's name or a field's number.
type Error = engine.RecordError

func newFieldError(line, fieldIndex int, format string, arguments ...any) *Error {
	return &Error{Number: line, Column: strconv.Itoa(fieldIndex + 1), Err: fmt.Errorf(format, arguments...)}
}
