package tabular

import (
	"cmp"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/schema/schematest"
)

func newTable(t testing.TB, columns string) *schema.Table {
	return schematest.GetTable(schematest.NewCatalog(t, "CREATE TABLE notes ("+columns+")"), "notes")
}

// readAll returns the column names and then each record, joined by "|", with "<null>" for NULL.
func readAll(table *schema.Table, content string, options ReadOptions) ([]string, error) {
	reader, err := NewCSVReader(iotest.HalfReader(strings.NewReader(content)), table, options)
	if err != nil {
		return nil, err
	}
	lines := []string{strings.Join(reader.GetColumns(), "|")}
	for record, err := range reader.ReadRecords() {
		if err != nil {
			return nil, err
		}
		var texts []string
		for _, field := range record.Fields {
			if field.IsNull {
				field.Text = "<null>"
			}
			texts = append(texts, field.Text)
		}
		lines = append(lines, strings.Join(texts, "|"))
	}
	return lines, nil
}

const noteColumns = "id INT PRIMARY KEY, short_label TEXT, notes TEXT"

func TestReadsSpreadsheetLayouts(t *testing.T) {
	const plain = "id,short_label,notes\n1,café,\n2,\"\",b\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, ",", "\t"))
	require.NoError(t, err)
	for name, content := range map[string]string{
		"plain":               plain,
		"no final newline":    strings.TrimSuffix(plain, "\n"),
		"byte order mark":     "\ufeff" + plain,
		"CRLF":                strings.ReplaceAll(plain, "\n", "\r\n"),
		"CR":                  strings.ReplaceAll(plain, "\n", "\r"),
		"semicolons":          strings.ReplaceAll(plain, ",", ";"),
		"spaces after commas": strings.ReplaceAll(plain, ",", ", "),
		"separator line":      "sep=;\n" + strings.ReplaceAll(plain, ",", ";"),
		"UTF-16 with tabs":    utf16,
		"header spelling":     strings.Replace(plain, "id,short_label,notes", `"ID", Short Label ,NOTES`, 1),
		"blank rows":          "\n" + strings.ReplaceAll(plain, "\n", "\n,,\n\n  \n"),
		"title":               "Exported 3 May, by the north clinic\n\n" + plain,
		"title names column":  "Notes,,\n" + plain,
		"padded columns":      strings.ReplaceAll(plain, "\n", ",,\n"),
	} {
		t.Run(name, func(t *testing.T) {
			lines, err := readAll(newTable(t, noteColumns), content, ReadOptions{})
			require.NoError(t, err)
			require.Equal(t, []string{"id|short_label|notes", "1|café|<null>", "2||b"}, lines)
		})
	}
}

func TestKeepsTextExactly(t *testing.T) {
	lines, err := readAll(newTable(t, noteColumns), "notes,id\n\"a\r\n\"\"b\"\", c\",1\n 5\" disk ,2\nNULL,3\n'quoted',4\n", ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{"notes|id", "a\r\n\"b\", c|1", ` 5" disk |2`, "NULL|3", "'quoted'|4"}, lines)
}

func TestDecodesNamedEncoding(t *testing.T) {
	lines, err := readAll(newTable(t, noteColumns), "id,notes\n1,caf\xe9 \x80\n", ReadOptions{Encoding: "windows-1252"})
	require.NoError(t, err)
	require.Equal(t, "1|café €", lines[1])
}

func TestRefusesMalformedFiles(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                 "line 1: found no header row",
		"1,a,b\n":                          "line 1: found no header row",
		"id,colour\n1,red\n":               `line 1, column 2: table notes has no column "colour"`,
		"id,notes,ID\n":                    "line 1, column 3: the header names column id twice",
		"1,a\nid,notes\n2,b\n":             "line 1: a row of data precedes the header",
		"id,notes\n1,\"a\nb\"\n2\n":        "line 4, column 2: the row ends after field 1 of the header's 2",
		"id,short_label,notes\n1,a, b,\n":  "line 2, column 4: the row has 4 fields",
		"id,,notes\n1,a,b\n":               "line 2, column 2: the header names no column",
		"id,notes\n1,a\n2,\"open\n3,c\n":   "line 3, column 2: the quote is never closed",
		"id,notes\n1,\"a\"b\n":             "line 2, column 2: text follows the closing quote",
		"id,notes\r\n1,a\r\n2,caf\xe9\r\n": "line 3, column notes: the text is not UTF-8",
	} {
		_, err := readAll(newTable(t, noteColumns), content, ReadOptions{})
		require.ErrorContains(t, err, expected, "content %q", content)
	}
}

func TestRefusesOversizedRecord(t *testing.T) {
	_, err := readAll(newTable(t, noteColumns), "id,notes\n1,"+strings.Repeat(",", maxRecordBytes/16), ReadOptions{})
	require.ErrorContains(t, err, "the record exceeds 64 MiB")
}

func TestConvertsValues(t *testing.T) {
	for _, test := range []struct {
		columnType, delimiter, text string
		options                     ReadOptions
		expected, expectedError     string
	}{
		{columnType: "INT", text: " -42 ", expected: "-42"},
		{columnType: "INT", text: `""`, expected: "<null>"},
		{columnType: "INT", text: "12.0", expected: "12"},
		{columnType: "INT", text: `"1,234,567"`, expected: "1234567"},
		{columnType: "INT", text: "1\u00a0234", expected: "1234"},
		{columnType: "INT", text: "1.000", expectedError: "ambiguous"},
		{columnType: "INT", text: "12.5", expectedError: "does not fit"},
		{columnType: "INT", text: "12 mg", expectedError: "not a number"},
		{columnType: "BIGINT", text: "1.23457E+11", expectedError: "scientific notation"},
		{columnType: "BOOLEAN", text: "TRUE", expected: "1"},
		{columnType: "YEAR", text: "24", expectedError: "does not fit"},
		{columnType: "DECIMAL(9,3)", text: "1.234", expected: "1.234"},
		{columnType: "DECIMAL(9,3)", text: `"1,234"`, expectedError: "ambiguous"},
		{columnType: "DECIMAL(9,3)", text: `"1,234"`, options: ReadOptions{DecimalSeparator: "."}, expected: "1234.000"},
		{columnType: "DECIMAL(9,3)", delimiter: ";", text: "1.234", expectedError: "ambiguous"},
		{columnType: "DECIMAL(9,3)", delimiter: ";", text: "1,234", options: ReadOptions{DecimalSeparator: ","}, expected: "1.234"},
		{columnType: "DECIMAL(9,3)", delimiter: ";", text: "0,125", expected: "0.125"},
		{columnType: "DECIMAL(9,2)", delimiter: ";", text: "1.234,5", expected: "1234.50"},
		{columnType: "DECIMAL(9,2)", text: "0.125", expectedError: "does not fit"},
		{columnType: "DOUBLE", delimiter: ";", text: "-1,5E-3", expected: "-1.5E-3"},
		{columnType: "DATE", text: "2026-02-01", expected: "2026-02-01"},
		{columnType: "DATE", text: "13/02/2026", expected: "2026-02-13"},
		{columnType: "DATE", text: "2/13/2026 0:00", expected: "2026-02-13"},
		{columnType: "DATE", text: "1-Feb-2026", expected: "2026-02-01"},
		{columnType: "DATE", text: "01/02/2026", expectedError: "it can mean 2026-02-01 or 2026-01-02"},
		{columnType: "DATE", text: "01/02/2026", options: ReadOptions{DateOrder: monthFirst}, expected: "2026-01-02"},
		{columnType: "DATE", text: "13/02/2026", options: ReadOptions{DateOrder: monthFirst}, expectedError: "not a valid date"},
		{columnType: "DATE", text: "13/02/26", expectedError: "four-digit year"},
		{columnType: "DATE", text: "2026-02-30", expectedError: "not a valid date"},
		{columnType: "DATE", text: "46054", expectedError: "not a valid date"},
		{columnType: "DATE", text: "2026-02-01 10:30", expectedError: "does not fit"},
		{columnType: "DATE", text: "2026-02-01 10:30:00", expectedError: "does not fit"},
		{columnType: "DATETIME", text: "2026-02-13 10:30:00", expected: "2026-02-13 10:30:00"},
		{columnType: "DATETIME", text: "2026-02-30 10:30:00", expectedError: "not a valid date"},
		{columnType: "DATETIME", text: "13.02.2026 1:05 pm", expected: "2026-02-13 13:05:00"},
		{columnType: "DATETIME", text: "2026-02-13T10:30:00+02:00", expectedError: "time zone"},
		{columnType: "DATETIME", text: "2026-02-13 10:30:00.5", expectedError: "does not fit"},
		{columnType: "TIME", text: "9:30", expected: "09:30:00"},
		{columnType: "TIME", text: "soon", expectedError: "does not fit"},
		{columnType: "ENUM('a','b')", text: "2", expectedError: "does not fit"},
		{columnType: "BLOB", text: "0x00ff", expected: "\x00\xff"},
	} {
		t.Run(test.columnType+" "+test.text, func(t *testing.T) {
			content := strings.ReplaceAll("id,cell\n1,", ",", cmp.Or(test.delimiter, ",")) + test.text
			lines, err := readAll(newTable(t, "id INT PRIMARY KEY, cell "+test.columnType), content, test.options)
			if test.expectedError != "" {
				require.ErrorContains(t, err, "line 2, column cell: ")
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, "1|"+test.expected, lines[1])
		})
	}
}

func TestEarlierValuesSettleOnlyAFraction(t *testing.T) {
	table := newTable(t, "id INT PRIMARY KEY, weight DOUBLE")
	lines, err := readAll(table, "id;weight\n1;70,5\n2;64,125\n", ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, "2|64.125", lines[2])
	_, err = readAll(table, "id;weight\n1;70,5\n2;64.125\n", ReadOptions{})
	require.ErrorContains(t, err, "line 3, column weight")
}

func TestContradictedSeparatorIsRefusedInEveryOrder(t *testing.T) {
	table := newTable(t, "id INT PRIMARY KEY, amount DOUBLE, fee DOUBLE")
	for _, rows := range [][]string{
		{`1.200,0`, `"1.234,5",0`}, {`1.200,0`, `1.234.567,0`}, {`1.200,0`, `0,"3,5"`}, {`"3,5",0`, `"1,200",0`, `2.5,0`},
	} {
		for range rows {
			rows = append(rows[1:], rows[0])
			_, err := readAll(table, "amount,fee\n"+strings.Join(rows, "\n"), ReadOptions{})
			require.ErrorContains(t, err, `200" is ambiguous`, "rows %q", rows)
		}
	}
	lines, err := readAll(table, "id,amount\n1,1.200\n2,\"1.234,5\"", ReadOptions{DecimalSeparator: ","})
	require.NoError(t, err)
	require.Equal(t, []string{"id|amount", "1|1200", "2|1234.5"}, lines)
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("id;day;amount\n1;\"01.02.2026\";1.234,5\r\n"))
	table := newTable(f, "id INT PRIMARY KEY, day DATETIME, amount DECIMAL(9,2)")
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := readAll(table, string(content), ReadOptions{}); err != nil {
			require.IsType(t, &Error{}, err)
		}
	})
}

func BenchmarkReadRecords(b *testing.B) {
	table := newTable(b, "id CHAR(36) PRIMARY KEY, patient_id CHAR(36), visited_on DATE, fee INT, notes TEXT")
	const uuid = "0004346a-e59f-4d52-b163-bef1d2deeb33"
	content := "id,patient_id,visited_on,fee,notes\n" + strings.Repeat(uuid+","+uuid+",2026-02-13,117,\"Reports a mild cough, and continues\"\n", 10_000)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		reader, err := NewCSVReader(strings.NewReader(content), table, ReadOptions{})
		require.NoError(b, err)
		for _, err := range reader.ReadRecords() {
			if err != nil {
				b.Fatal(err)
			}
		}
	}
}
