package tabular

import (
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/parquet-go/parquet-go"

	"meshdb/internal/sql/engine"
)

const (
	// maxRowGroupBytes bounds the values that the writer holds before it writes them out.
	maxRowGroupBytes = 64 << 20
	// Most analysis tools read no wider decimal than this one, so a wider one is written as text.
	maxDecimalPrecision, decimalBytes = 38, 16
)

// ErrNotExportable reports a result set that has no Parquet form.
var ErrNotExportable = errors.New("cannot write Parquet")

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

func (w *parquetWriter) WriteColumns(columns []engine.Column) error {
	root := orderedGroup{Group: parquet.Group{}}
	for _, column := range columns {
		if root.Group[column.Name] != nil {
			return fmt.Errorf("%w: two columns are named %s; rename one with AS", ErrNotExportable, column.Name)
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
				return fmt.Errorf("%w: column %s has a value that its type cannot hold; CAST it to CHAR in a query",
					ErrNotExportable, w.columns[index].name)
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

func newParquetColumn(column engine.Column) parquetColumn {
	converted := parquetColumn{name: column.Name, node: parquet.String(), convert: convertToBytes}
	switch baseType := column.Type; {
	case baseType == sqltypes.Uint64 || baseType == sqltypes.Bit:
		converted.node, converted.convert = parquet.Uint(64), convertToUnsigned
	case sqltypes.IsIntegral(baseType):
		converted.node, converted.convert = parquet.Int(64), convertToInteger
	case sqltypes.IsFloat(baseType):
		converted.node, converted.convert = parquet.Leaf(parquet.DoubleType), convertToDouble
	case baseType == sqltypes.Decimal && getPrecision(column) <= maxDecimalPrecision:
		converted.node = parquet.Decimal(column.Scale, maxDecimalPrecision, parquet.FixedLenByteArrayType(decimalBytes))
		converted.convert = func(text string) (parquet.Value, error) { return convertToDecimal(text, column.Scale) }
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

// getPrecision returns the digits of a DECIMAL, whose text also has a sign and, with a fraction, a point.
func getPrecision(column engine.Column) int { return column.MaxLength - 1 - min(column.Scale, 1) }

// convertToDecimal returns the unscaled number in big-endian two's complement.
func convertToDecimal(text string, scale int) (parquet.Value, error) {
	whole, fraction, _ := strings.Cut(text, ".")
	fraction = strings.TrimRight(fraction, "0")
	if len(fraction) > scale || len(strings.TrimLeft(whole, "-0"))+scale > maxDecimalPrecision {
		return parquet.Value{}, strconv.ErrRange
	}
	unscaled, isValid := new(big.Int).SetString(whole+fraction+strings.Repeat("0", scale-len(fraction)), 10)
	if !isValid {
		return parquet.Value{}, strconv.ErrSyntax
	}
	unscaled.Mod(unscaled, new(big.Int).Lsh(big.NewInt(1), 8*decimalBytes))
	return parquet.FixedLenByteArrayValue(unscaled.FillBytes(make([]byte, decimalBytes))), nil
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
