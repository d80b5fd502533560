package tabular

import (
	"bufio"
	"encoding/hex"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/sql/engine"
)

const (
	// byteOrderMark makes spreadsheets read the file as UTF-8.
	byteOrderMark     = "\ufeff"
	hexadecimalPrefix = "0x"
	// nullRowMarker, unquoted in the first field, tells a row of only NULLs from a blank line.
	nullRowMarker = "'"
	// enumErrorMarker is the error value of an ENUM. An import refuses empty text, which in most files is a mistake.
	enumErrorMarker = "#INVALID!"
	csvBufferBytes  = 64 << 10
)

// Writer writes one result set to a file format.
type Writer interface {
	WriteColumns(columns []engine.Column) error
	WriteRow(row []sqltypes.Value) error
	// Close completes the file. It does not close the underlying writer.
	Close() error
}

type csvWriter struct {
	output       *bufio.Writer
	line         []byte
	guardsDigits bool
	columns      []engine.Column
}

// NewCSVWriter returns a writer of RFC 4180 CSV in UTF-8.
func NewCSVWriter(output io.Writer) Writer {
	return &csvWriter{output: bufio.NewWriterSize(output, csvBufferBytes)}
}

// NewSpreadsheetWriter is NewCSVWriter, except that it puts an apostrophe before a value of which a spreadsheet
// would drop digits.
func NewSpreadsheetWriter(output io.Writer) Writer {
	return &csvWriter{output: bufio.NewWriterSize(output, csvBufferBytes), guardsDigits: true}
}

func (w *csvWriter) WriteColumns(columns []engine.Column) error {
	names := make([]sqltypes.Value, len(columns))
	for index, column := range columns {
		names[index] = sqltypes.NewVarChar(column.Name)
	}
	if _, err := w.output.WriteString(byteOrderMark); err != nil {
		return err
	}
	err := w.WriteRow(names)
	w.columns = columns
	return err
}

func (w *csvWriter) WriteRow(row []sqltypes.Value) error {
	w.line = w.line[:0]
	if !slices.ContainsFunc(row, func(cell sqltypes.Value) bool { return !cell.IsNull() }) {
		w.line = append(w.line, nullRowMarker...)
	}
	for index, cell := range row {
		if index > 0 {
			w.line = append(w.line, ',')
		}
		switch {
		case cell.IsNull():
		case cell.Len() == 0 && index < len(w.columns) && w.columns[index].HasErrorValue:
			w.line = append(w.line, enumErrorMarker...)
		case w.guardsDigits && !sqltypes.IsFloat(cell.Type()) && cell.Type() != sqltypes.Year && losesDigits(FormatCell(cell)):
			w.line = appendText(w.line, "'"+FormatCell(cell))
		case IsNumber(cell.Type()) || cell.Type() == sqltypes.Time:
			w.line = append(w.line, FormatCell(cell)...)
		default:
			w.line = appendText(w.line, escapeFormula(FormatCell(cell)))
		}
	}
	w.line = append(w.line, '\r', '\n')
	_, err := w.output.Write(w.line)
	return err
}

func (w *csvWriter) Close() error { return w.output.Flush() }

// appendText quotes text that an import or a spreadsheet in any locale would otherwise split, trim or read as NULL.
func appendText(line []byte, text string) []byte {
	if text != "" && text != nullRowMarker && text == strings.TrimSpace(text) && !strings.ContainsAny(text, delimiters+"\"\r\n") {
		return append(line, text...)
	}
	return append(append(append(line, '"'), strings.ReplaceAll(text, `"`, `""`)...), '"')
}

// FormatCell returns MySQL's text of a value that is not NULL, with binary data in hexadecimal and BIT in decimal.
func FormatCell(cell sqltypes.Value) string {
	switch {
	case isBinary(cell.Type()):
		return hexadecimalPrefix + hex.EncodeToString(cell.Raw())
	case cell.Type() == sqltypes.Bit:
		var bits uint64
		for _, octet := range cell.Raw() {
			bits = bits<<8 | uint64(octet)
		}
		return strconv.FormatUint(bits, 10)
	}
	return string(cell.Raw())
}
