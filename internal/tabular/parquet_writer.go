package tabular

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/parquet-go/parquet-go"

	"meshdb/internal/sqlengine"
)

// maxRowGroupBytes bounds the values that the writer holds before it writes them out.
const maxRowGroupBytes = 64 << 20

type parquetWriter struct {
	output        io.Writer
	writer        *parquet.GenericWriter[any]
	columns       []parquetColumn
	row           parquet.Row
	bufferedBytes int
}

type parquetColumn struct {
	name    string
	node    parquet.Node
	convert func(text string) (parquet.Value, error)
}

// NewParquetWriter returns a writer of a Zstandard-compressed Parquet file with typed, nullable columns.
func NewParquetWriter(output io.Writer) Writer { return &parquetWriter{output: output} }

func (w *parquetWriter) WriteColumns(columns []sqlengine.Column) error {
	root := orderedGroup{Group: parquet.Group{}}
	for index, column := range columns {
		if root.Group[column.Name] != nil {
			return &Error{Line: 1, Column: column.Name, Err: fmt.Errorf("a Parquet file needs distinct column names; rename column %d with AS", index+1)}
		}
		converted := newParquetColumn(column)
		root.Group[column.Name], root.names = parquet.Optional(converted.node), append(root.names, column.Name)
		w.columns = append(w.columns, converted)
	}
	w.writer = parquet.NewGenericWriter[any](w.output, parquet.NewSchema("rows", root), parquet.Compression(&parquet.Zstd))
	return nil
}

func (w *parquetWriter) WriteRow(row []sqltypes.Value) error {
	w.row = w.row[:0]
	for index, cell := range row {
		converted, definitionLevel := parquet.NullValue(), 0
		if !cell.IsNull() {
			text := string(cell.Raw())
			if cell.Type() == sqltypes.Bit {
				text = FormatCell(cell)
			}
			var err error
			if converted, err = w.columns[index].convert(text); err != nil {
				return fmt.Errorf("column %s has a value that Parquet cannot hold; CAST it to CHAR in a query", w.columns[index].name)
			}
			definitionLevel = 1
		}
		w.row = append(w.row, converted.Level(0, definitionLevel, index))
		w.bufferedBytes += cell.Len() + 1
	}
	if _, err := w.writer.WriteRows([]parquet.Row{w.row}); err != nil || w.bufferedBytes < maxRowGroupBytes {
		return err
	}
	w.bufferedBytes = 0
	return w.writer.Flush()
}

func (w *parquetWriter) Close() error { return w.writer.Close() }

func newParquetColumn(column sqlengine.Column) parquetColumn {
	converted := parquetColumn{name: column.Name, node: parquet.String(), convert: convertToBytes}
	switch baseType := column.Type; {
	case baseType == sqltypes.Uint64 || baseType == sqltypes.Bit:
		converted.node, converted.convert = parquet.Uint(64), convertToUnsigned
	case sqltypes.IsIntegral(baseType):
		converted.node, converted.convert = parquet.Int(64), convertToInteger
	case sqltypes.IsFloat(baseType):
		converted.node, converted.convert = parquet.Leaf(parquet.DoubleType), convertToDouble
	case baseType == sqltypes.Date:
		converted.node, converted.convert = parquet.Date(), convertToDate
	case baseType == sqltypes.Datetime || baseType == sqltypes.Timestamp:
		converted.node, converted.convert = parquet.TimestampAdjusted(parquet.Microsecond, false), convertToTimestamp
	case isBinary(baseType):
		converted.node = parquet.Leaf(parquet.ByteArrayType)
	}
	return converted
}

func convertToBytes(text string) (parquet.Value, error) {
	return parquet.ByteArrayValue([]byte(text)), nil
}

func convertToUnsigned(text string) (parquet.Value, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	return parquet.Int64Value(int64(number)), err
}

func convertToInteger(text string) (parquet.Value, error) {
	number, err := strconv.ParseInt(text, 10, 64)
	return parquet.Int64Value(number), err
}

func convertToDouble(text string) (parquet.Value, error) {
	number, err := strconv.ParseFloat(text, 64)
	return parquet.DoubleValue(number), err
}

func convertToDate(text string) (parquet.Value, error) {
	const secondsPerDay = 24 * 60 * 60
	date, err := time.Parse(time.DateOnly, text)
	return parquet.Int32Value(int32(date.Unix() / secondsPerDay)), err
}

func convertToTimestamp(text string) (parquet.Value, error) {
	instant, err := time.Parse(time.DateTime, text)
	return parquet.Int64Value(instant.UnixMicro()), err
}

// orderedGroup keeps the columns in the order of the result set. parquet.Group sorts them by name.
type orderedGroup struct {
	parquet.Group
	names []string
}

func (g orderedGroup) Fields() []parquet.Field {
	return slices.SortedFunc(slices.Values(g.Group.Fields()), func(left, right parquet.Field) int {
		return slices.Index(g.names, left.Name()) - slices.Index(g.names, right.Name())
	})
}
