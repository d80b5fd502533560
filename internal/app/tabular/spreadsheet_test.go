package tabular

import (
	"io"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sql/engine"
)

func TestSpreadsheetWriterGuardsDigitsThatAnImportRestores(t *testing.T) {
	for _, test := range []struct{ columnType, text, expected string }{
		{"BIGINT", "999999999999999", "999999999999999"},
		{"BIGINT", "9007199254740990", "'9007199254740990"},
		{"BIGINT", "-9007199254740991", "'-9007199254740991"},
		{"DECIMAL(30, 18)", "0.500000000000000000", "0.500000000000000000"},
		{"DECIMAL(30, 9)", "1234567.123456789", "'1234567.123456789"},
		{"DOUBLE", "0.30000000000000004", "0.30000000000000004"},
		{"TEXT", "9007199254740991", "'9007199254740991"},
		{"TEXT", "01019012345", "'01019012345"},
		{"TEXT", "'007", "''007"},
	} {
		table := newTable(t, "code "+test.columnType)
		cell := sqltypes.MakeTrusted(table.GetColumn("code").Type.GetSQLType().Type(), []byte(test.text))
		exportCell := func(newWriter func(io.Writer) Writer) string {
			return string(writeAll(t, newWriter, []engine.Column{{Name: "code"}}, []sqltypes.Value{cell}))
		}
		require.Equal(t, byteOrderMark+"code\r\n"+test.expected+"\r\n", exportCell(NewSpreadsheetWriter))
		for _, exported := range []string{exportCell(NewSpreadsheetWriter), exportCell(NewCSVWriter)} {
			lines, err := readAll(table, exported, ReadOptions{})
			require.NoError(t, err)
			require.Equal(t, []string{"code", test.text}, lines)
		}
	}
}
