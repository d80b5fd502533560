package value

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"
)

func encode(t testing.TB, typeText string, sqlValue any) Value {
	t.Helper()
	v, err := MustParseType(typeText).Encode(sqlValue)
	require.NoError(t, err, "%s %v", typeText, sqlValue)
	return v
}

var ring = types.LineString{Points: []types.Point{{}, {X: 1}, {Y: 1}, {}}}

var formatCases = []struct {
	typeText string
	sqlValue any
	expected string
}{
	{"int", nil, `null`},
	{"int", "-42", `-42`},
	{"tinyint(1)", true, `1`},
	{"bigint unsigned", uint64(math.MaxUint64), `18446744073709551615`},
	{"year", "1999", `1999`},
	{"float", "0.1", `0.1`},
	{"decimal(6,2)", "1.005", `"1.01"`},
	{"decimal(6,2)", 3, `"3.00"`},
	{"decimal(2,2)", "-0.001", `"0.00"`},
	{"decimal(65,30)", "1e34", `"10000000000000000000000000000000000.000000000000000000000000000000"`},
	{"date", "1969-12-31", `"1969-12-31"`},
	{"date", "0000-00-00", `"0000-00-00"`},
	{"datetime(3)", "2024-02-29 10:00:00", `"2024-02-29 10:00:00.000"`},
	{"timestamp", "2024-02-29T10:00:00.6+02:00", `"2024-02-29 08:00:01"`},
	{"time", "-838:59:59", `"-838:59:59"`},
	{"char(36)", sampleUUID, `"` + sampleUUID + `"`},
	{"char(40)", sampleUUID + "x", `"` + sampleUUID + `x"`},
	{"varchar(2)", "éè", `"éè"`},
	{"binary(3)", "a", `"0x610000"`},
	{"blob", "", `"0x"`},
	{`enum('a\\b','it''s')`, 1, `"a\\b"`},
	{"set('b','a')", "a,b", `"b,a"`},
	{"json", `{"b":9007199254740993,"a":[1.5,null]}`, `"{\"a\": [1.5, null], \"b\": 9007199254740993}"`},
	{"point srid 4326", types.Point{SRID: 4326}, `"0xe6100000010100000000000000000000000000000000000000"`},
}

func getSampleValues(t testing.TB) []Value {
	values := []Value{encode(t, "geometry", types.GeomColl{Geoms: []types.GeometryValue{
		ring, types.MultiPoint{Points: ring.Points}, types.MultiLineString{Lines: []types.LineString{ring}},
		types.MultiPolygon{Polygons: []types.Polygon{{Lines: []types.LineString{ring}}}},
	}})}
	for _, test := range formatCases {
		values = append(values, encode(t, test.typeText, test.sqlValue))
	}
	return values
}

func TestEncodeAndFormat(t *testing.T) {
	for _, test := range formatCases {
		typeJSON, err := json.Marshal(MustParseType(test.typeText))
		require.NoError(t, err)
		var columnType *Type
		require.NoError(t, json.Unmarshal(typeJSON, &columnType))
		wrapped, err := NewType(columnType.GetSQLType())
		require.NoError(t, err)
		require.True(t, wrapped.Equals(MustParseType(test.typeText)), test.typeText)

		v := encode(t, test.typeText, test.sqlValue)
		actual, err := json.Marshal(columnType.ToJSON(v))
		require.NoError(t, err)
		require.Equal(t, test.expected, string(actual), test.typeText)
		sqlValue, err := columnType.Decode(v)
		require.NoError(t, err)
		require.Equal(t, v, encode(t, test.typeText, sqlValue))
	}
}

func TestEncodeRefusesMisfits(t *testing.T) {
	for _, test := range []struct {
		typeText string
		sqlValue any
	}{
		{"tinyint", 128}, {"int unsigned", -1}, {"int", "12abc"}, {"mediumint", 1 << 23}, {"bit(2)", 4},
		{"bigint", "9223372036854775808"}, {"double", math.NaN()}, {"float", 1e300}, {"decimal(3,1)", "99.99"},
		{"decimal(3,1)", "NaN"}, {"date", "2023-02-30"}, {"timestamp", "1960-01-01"}, {"varchar(2)", "abc"},
		{"text", "a\xff"}, {"varchar(35)", sampleUUID}, {"enum('a')", "b"}, {"set('a')", "a,b"}, {"json", "{"},
		{"json", "1e999"}, {"point", ring}, {"point srid 4326", types.Point{}},
		{"linestring", []byte("\x00\x00\x00\x00\x01\x02\x00\x00\x00\xff\xff\xff\xff0123456789abcdef0123456789abcdef")},
	} {
		_, err := MustParseType(test.typeText).Encode(test.sqlValue)
		require.Error(t, err, "%s %v", test.typeText, test.sqlValue)
	}
}

func TestParseTypeRefusesUnsupportedTypes(t *testing.T) {
	for _, text := range []string{"vector(3)", "", "int,", "varchar(3) collate big5_chinese_ci"} {
		_, err := ParseType(text)
		require.ErrorIs(t, err, ErrUnsupportedType, text)
	}
}

func TestCoerce(t *testing.T) {
	const unconvertible = "NULL"
	for _, test := range []struct{ from, text, to, expected string }{
		{"bigint", "127", "tinyint", "127"},
		{"bigint", "128", "tinyint", unconvertible},
		{"int", "-1", "int unsigned", unconvertible},
		{"int", "5", "year", unconvertible},
		{"int", "7", "varchar(1)", "7"},
		{"int", "70", "varchar(1)", unconvertible},
		{"int", "70", "decimal(4,2)", "70.00"},
		{"int", "1", "enum('a')", unconvertible},
		{"int", "1", "enum('2','1')", "1"},
		{"bigint", "9007199254740993", "double", unconvertible},
		{"text", "007", "int", "7"},
		{"text", "-0", "int", "0"},
		{"text", "7 mg", "int", unconvertible},
		{"text", "", "int", unconvertible},
		{"text", "1e999999999", "double", unconvertible},
		{"text", "2024-02-29", "date", "2024-02-29"},
		{"text", "2024-02-29 noon", "date", unconvertible},
		{"text", "10:30:00.5", "time(1)", "10:30:00.500000"},
		{"text", "900:00:00", "time", unconvertible},
		{"text", "[1,2]", "json", "[1, 2]"},
		{"text", "A", "enum('a') collate utf8mb4_0900_ai_ci", "a"},
		{"text", sampleUUID, "char(8)", unconvertible},
		{"decimal(5,2)", "1.50", "decimal(5,1)", "1.5"},
		{"decimal(5,2)", "1.55", "decimal(5,1)", unconvertible},
		{"decimal(5,2)", "100.00", "int", "100"},
		{"float", "0.1", "decimal(5,2)", "0.10"},
		{"double", "0.123456789012", "float", unconvertible},
		{"date", "2024-02-29", "datetime", "2024-02-29 00:00:00"},
		{"datetime", "2024-02-29 00:00:00", "date", "2024-02-29"},
		{"datetime", "2024-02-29 10:00:00", "date", unconvertible},
		{"datetime(6)", "2024-02-29 10:00:00.123456", "datetime(3)", unconvertible},
		{"time", "10:00:00", "datetime", unconvertible},
		{"blob", "a\xff", "text", unconvertible},
		{"blob", "a", "text", "a"},
		{"enum('a','b')", "b", "enum('b')", "b"},
		{"enum('a','b')", "a", "enum('b')", unconvertible},
		{"set('a','b')", "a,b", "set('b','a')", "b,a"},
	} {
		coerced, ok := MustParseType(test.to).Coerce(encode(t, test.from, test.text))
		require.Equal(t, test.expected, coerced.String(), "%+v", test)
		require.Equal(t, test.expected != unconvertible, ok, "%+v", test)
	}
}

// FuzzValue gives every type any bytes that GetLength accepts, as a peer could.
func FuzzValue(f *testing.F) {
	for _, v := range getSampleValues(f) {
		f.Add([]byte(v))
	}
	columnTypes := []*Type{MustParseType("geometry"), MustParseType("json"), MustParseType("timestamp(2)")}
	for typeText := range generators {
		columnTypes = append(columnTypes, MustParseType(typeText))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		length := GetLength(data)
		if length < 0 {
			return
		}
		v := Value(data[:length:length])
		for _, columnType := range columnTypes {
			_, _ = columnType.Decode(v)
			key := columnType.AppendKey(nil, v)
			require.Equal(t, len(key), GetKeyLength(key), columnType)
			_, err := json.Marshal(columnType.ToJSON(v))
			require.NoError(t, err)
			coerced, _ := columnType.Coerce(v)
			require.True(t, columnType.fits(coerced), columnType)
			_, err = columnType.Decode(coerced)
			require.NoError(t, err, columnType)
		}
	})
}
