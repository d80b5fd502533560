package tabular

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
)

func TestRefusesWhatItWouldChangeOrSkip(t *testing.T) {
	for _, test := range []struct{ columns, content, encoding, expected string }{
		{"n DOUBLE(9,2)", "n\n0.125\n", "", "exactly"},
		{"n FLOAT(5,1)", "n\n0.04\n", "", "exactly"},
		{"n FLOAT", "n\n16777217\n", "", "exactly"},
		{"n DATETIME", "n\n2026-12-31 23:59:59.9999999\n", "", "exactly"},
		{"n DATETIME(6)", "n\n2026-12-31 23:59:59.0000001\n", "", "exactly"},
		{"n TEXT", "n\nBj\xffrn\n", "iso-8859-8", "UTF-8"},
		{"n TEXT", "\xff\xfen\x00\n\x00\x00\xd8a\x00", "", "UTF-8"},
		{"n DOUBLE", "n\n12345678901234567891\n", "", "exactly"},
		{"n DECIMAL(15,0)", "n\n1.23457E+11\n", "", "scientific notation"},
		{"n DECIMAL(20,2)", "n\n1.23457e11\n", "", "scientific notation"},
		{"n TEXT", "egg\nlatex\nn\nsoy\n", "", "precedes the header"},
		{"n TEXT", "Bj\xf8rn\nn\nsoy\n", "", "precedes the header"},
		{"a TEXT, n INT, b TEXT", "Aas,,\na,n,b\nOlsen,4,x\n", "", "precedes the header"},
		{"a TEXT, n INT, b TEXT", "Patients\n\n,,x\na,n,b\n", "", "line 3: this line precedes the header"},
		{"a TEXT, n INT, b TEXT", "Aas,1\na,n,b\nOlsen,4,x\n", "", "precedes the header"},
		{"n INT", "1\n2\nn\n3\n", "", "precedes the header"},
		{"a TEXT, n INT, b TEXT, c TEXT", "Aas,1,,\na,n,b,c\nOlsen,4,,\n", "", "precedes the header"},
		{"a TEXT, n INT, b TEXT", "a,n\nAas,1\na,n,b\nOlsen,4,x\n", "", "precedes the header"},
	} {
		table := newTable(t, test.columns)
		if len(table.Columns) == 2 { // beside the hidden key; schematest omits a float's scale
			table.Columns[0].Type = value.MustParseType(strings.ToLower(strings.TrimPrefix(test.columns, "n ")))
		}
		_, err := readAll(table, test.content, ReadOptions{Encoding: test.encoding})
		require.ErrorContains(t, err, test.expected, test.content)
	}
	lines, err := readAll(newTable(t, "n INT, x FLOAT, y DOUBLE(5,2), z DATETIME"), "Clinic:,North,,\nn,x,y,z\n1,0.1,1.50,2026-01-01 00:00:00.0000000\n", ReadOptions{})
	require.NoError(t, err)
	require.Len(t, lines, 2)
}

func TestReadsExportedTextOfScaledFloat(t *testing.T) {
	table := newTable(t, "n FLOAT")
	table.Columns[0].Type = value.MustParseType("float(10,2)")
	lines, err := readAll(table, "n\n1234567.88\n-262144.03\n0.10\n", ReadOptions{})
	require.NoError(t, err)
	require.Len(t, lines, 4)
	for _, number := range []string{"1234567.89", "1000000000.00"} {
		_, err = readAll(table, "n\n"+number+"\n", ReadOptions{})
		require.ErrorContains(t, err, "exactly", number)
	}
}

func TestReadsTitlesAndNumbersThatHaveOneReading(t *testing.T) {
	for _, test := range []struct{ columns, content, expected string }{
		{"a TEXT", "Allergens\n\na\negg\n", "egg"},
		{"a TEXT, n INT", "Patients\na,n\nAas,1\n", "Aas|1"},
		{"a TEXT, n INT", "Patients,\nMay,\n,\na,n\nAas,1\n", "Aas|1"},
		{"a TEXT, n INT NOT NULL", "Patients,\na,n\nAas,1\n", "Aas|1"},
		{"a DECIMAL(9,2)", "a\n1.25025E+03\n", "1250.25"},
		{"a DECIMAL(9,6), n DOUBLE", "a,n\n1e-05,9007199254740992\n", "0.000010|9007199254740992"},
	} {
		lines, err := readAll(newTable(t, test.columns), test.content, ReadOptions{})
		require.NoError(t, err, test.content)
		require.Equal(t, []string{test.expected}, lines[1:], test.content)
	}
}

func TestRefusesARepeatedHeader(t *testing.T) {
	table := newTable(t, "name TEXT, drug TEXT, ward TEXT")
	for _, repeated := range []string{"name,drug,ward", "\uFEFFname,drug,ward", `"name","drug","ward"`} {
		_, err := readAll(table, "name,drug,ward\nAas,insulin,1\n"+repeated+"\nBo,aspirin,2\n", ReadOptions{})
		require.ErrorContains(t, err, "repeats the header", repeated)
	}
	lines, err := readAll(table, "Name,drug,ward\nname,drug,ward\n", ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{"name|drug|ward"}, lines[1:])
}
