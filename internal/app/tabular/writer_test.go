package tabular

import (
	"bytes"
	"encoding/csv"
	"io"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sql/engine"
)

func writeAll(t *testing.T, newWriter func(io.Writer) Writer, columns []engine.Column, rows ...[]sqltypes.Value) []byte {
	var output bytes.Buffer
	writer := newWriter(&output)
	require.NoError(t, writer.WriteColumns(columns))
	for _, row := range rows {
		require.NoError(t, writer.WriteRow(row))
	}
	require.NoError(t, writer.Close())
	return output.Bytes()
}

// FuzzCSVRoundTrip checks that no exported text starts a formula, and that an import restores it and a row of NULLs.
func FuzzCSVRoundTrip(f *testing.F) {
	for _, text := range []string{"", "'", " ", "=1+1", "'=1+1", "''+1", " =1", "-5", "@a", "\t=1", "a;=1", "a\r\nb", `"`, "\ufeffa", "notes"} {
		f.Add(text)
	}
	table := newTable(f, "notes TEXT")
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) {
			t.Skip("a text column holds only UTF-8")
		}
		exported := writeAll(t, NewCSVWriter, []engine.Column{{Name: "notes", Type: sqltypes.Text}},
			[]sqltypes.Value{sqltypes.NewVarChar(text)}, []sqltypes.Value{sqltypes.NULL})

		records, err := csv.NewReader(bytes.NewReader(exported)).ReadAll()
		require.NoError(t, err)
		require.NotRegexp(t, `^ *[=+\-@\t\r]`, records[1][0])

		lines, err := readAll(table, string(exported), ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, []string{"notes", text, "<null>"}, lines)
	})
}

func TestCSVKeepsNegativeNumbersAndEscapesHeadings(t *testing.T) {
	exported := writeAll(t, NewCSVWriter, []engine.Column{{Name: "-a", Type: sqltypes.Int64}, {Name: "b", Type: sqltypes.Blob}},
		[]sqltypes.Value{sqltypes.NewInt64(-5), sqltypes.MakeTrusted(sqltypes.Blob, []byte{0, 255})})
	require.Equal(t, "\ufeff'-a,b\r\n-5,0x00ff\r\n", string(exported))
}

func TestParquetKeepsOrderTypesAndNulls(t *testing.T) {
	columns := []engine.Column{
		{Name: "id", Type: sqltypes.Int32}, {Name: "born", Type: sqltypes.Date}, {Name: "seen", Type: sqltypes.Datetime},
		{Name: "label", Type: sqltypes.VarChar}, {Name: "weight", Type: sqltypes.Float64},
		{Name: "fee", Type: sqltypes.Decimal, MaxLength: 11, Scale: 2},
	}
	var row []sqltypes.Value
	for index, text := range []string{"-7", "1969-12-31", "1970-01-01 00:00:01.5", "=1+1", "70.5", "-2.50"} {
		row = append(row, sqltypes.MakeTrusted(columns[index].Type, []byte(text)))
	}
	exported := writeAll(t, NewParquetWriter, columns, row, make([]sqltypes.Value, len(columns)))

	file, err := parquet.OpenFile(bytes.NewReader(exported), int64(len(exported)))
	require.NoError(t, err)
	var described []string
	for _, field := range file.Schema().Fields() {
		described = append(described, field.Name()+" "+field.Type().String())
	}
	require.Equal(t, "id INT(64,true); born DATE; seen TIMESTAMP(isAdjustedToUTC=false,unit=MICROS); label STRING; weight DOUBLE; fee DECIMAL(38,2)",
		strings.Join(described, "; "))

	rows := make([]parquet.Row, 2)
	reader := file.RowGroups()[0].Rows()
	defer reader.Close()
	rowCount, _ := reader.ReadRows(rows)
	require.Equal(t, 2, rowCount)
	for index, expected := range []string{"-7", "-1", "1500000", "=1+1", "70.5"} {
		require.Equal(t, expected, rows[0][index].String())
		require.True(t, rows[1][index].IsNull())
	}
	require.Equal(t, strings.Repeat("\xff", 15)+"\x06", string(rows[0][5].ByteArray()), "-250 in two's complement")
}
