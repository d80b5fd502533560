package value

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

const sampleUUID = "0198c3f2-7a41-7b09-8e55-3fd2a90c61be"

type generator func(*rand.Rand) any

func generateInteger(random *rand.Rand) any { return int64(random.Uint64()) >> random.IntN(64) }

func generateText(random *rand.Rand) any {
	alphabet := []rune("aAbBáÄ ßz09-\x00\x01\x02ñ中\ue000😀")
	text := make([]rune, random.IntN(5))
	for i := range text {
		text[i] = alphabet[random.IntN(len(alphabet))]
	}
	return string(text)
}

// limitCharacters returns generateText without the characters above maximum.
func limitCharacters(maximum rune) generator {
	return func(random *rand.Rand) any {
		return string(slices.DeleteFunc([]rune(generateText(random).(string)), func(character rune) bool { return character > maximum }))
	}
}

// generateNearUUID returns UUIDs that share long prefixes, often with one byte replaced, cut or added.
func generateNearUUID(random *rand.Rand) any {
	text := []byte([]string{sampleUUID, "0198c3f2-0000-0000-0000-000000000000", "0198c3f2-ffff-ffff-ffff-ffffffffffff"}[random.IntN(3)])
	const alphabet = "\x00\x01 ,-./019:A`abefg~"
	for range random.IntN(3) {
		text[random.IntN(len(text))] = alphabet[random.IntN(len(alphabet))]
	}
	switch random.IntN(4) {
	case 0:
		text = text[:random.IntN(len(text))]
	case 1:
		text = append(text, alphabet[random.IntN(len(alphabet))])
	}
	return string(text)
}

func generateTime(random *rand.Rand) any {
	return time.UnixMicro(generateInteger(random).(int64) >> 8).In(time.FixedZone("test", 7*3600))
}

func generateDecimal(random *rand.Rand) any {
	return fmt.Sprintf("%de-%d", generateInteger(random).(int64)>>20, random.IntN(6))
}

var generators = map[string][]generator{
	"bigint":           {generateInteger},
	"bigint unsigned":  {func(random *rand.Rand) any { return random.Uint64() >> random.IntN(64) }},
	"mediumint":        {func(random *rand.Rand) any { return generateInteger(random).(int64) >> 40 }},
	"tinyint":          {func(random *rand.Rand) any { return random.IntN(256) - 128 }},
	"year":             {func(random *rand.Rand) any { return 1901 + random.IntN(255) }},
	"bit(9)":           {func(random *rand.Rand) any { return random.IntN(512) }},
	"double":           {generateDecimal, func(*rand.Rand) any { return math.Copysign(0, -1) }},
	"float":            {generateDecimal},
	"decimal(20,3)":    {generateDecimal},
	"decimal(20,0)":    {generateDecimal},
	"date":             {generateTime, func(*rand.Rand) any { return "0000-00-00" }},
	"datetime":         {generateTime},
	"datetime(6)":      {generateTime, func(*rand.Rand) any { return "0000-00-00" }},
	"time":             {func(random *rand.Rand) any { return time.Duration(generateInteger(random).(int64) >> 13) }},
	"varchar(40)":      {generateText, generateNearUUID, generateNearUUID},
	"varbinary(40)":    {generateText, generateNearUUID},
	"binary(20)":       {generateText},
	"enum('z','a')":    {func(random *rand.Rand) any { return 1 + random.IntN(2) }},
	"set('z','a','m')": {func(random *rand.Rand) any { return random.IntN(8) }},

	"text collate utf8mb4_bin":                       {generateText, generateNearUUID, generateSpacedText},
	"varchar(40) collate utf8mb4_0900_ai_ci":         {generateText, generateNearUUID},
	"char(40) collate utf8mb4_general_ci":            {generateText, generateSpacedText},
	"varchar(40) collate utf8mb4_unicode_ci":         {generateText, generateNearUUID, generateSpacedText},
	"varchar(40) collate utf8mb4_0900_as_cs":         {generateText, generateNearUUID},
	"varchar(40) collate utf8mb4_danish_ci":          {generateText, generateNearUUID},
	"text collate utf8mb4_0900_ai_ci" + legacySuffix: {generateText, generateNearUUID},
	"text collate utf8mb4_unicode_ci" + legacySuffix: {generateText, generateSpacedText},
	"varchar(40) collate latin1_swedish_ci":          {limitCharacters(unicode.MaxLatin1), generateSpacedText},
	"varchar(40) collate ascii_bin":                  {limitCharacters(unicode.MaxASCII), generateSpacedText},
}

// generateSpacedText mixes spaces with characters that sort below and above them.
func generateSpacedText(random *rand.Rand) any {
	text := make([]byte, random.IntN(6))
	for i := range text {
		text[i] = "   \t\x1f!aA"[random.IntN(8)]
	}
	return string(text)
}

func TestPadAttributeDecidesOrderOfTrailingSpaces(t *testing.T) {
	texts := []string{"a\t", "a \t", "a", "a  ", "a  b", "a b"}
	for collation, expectedOrders := range map[string][]int{
		"utf8mb4_bin": {-1, -1, 0, -1, -1}, "latin1_swedish_ci": {-1, -1, 0, -1, -1}, "utf8mb4_0900_bin": {-1, 1, -1, -1, -1},
	} {
		columnType := MustParseType("varchar(9) collate " + collation)
		for i, expected := range expectedOrders {
			order := bytes.Compare(columnType.AppendKey(nil, FromText(texts[i])), columnType.AppendKey(nil, FromText(texts[i+1])))
			require.Equal(t, expected, order, "%q and %q under %s", texts[i], texts[i+1], collation)
		}
	}
}

// Nodes of different versions identify a row by these bytes.
func TestPaddedKeyFormatIsStable(t *testing.T) {
	key := MustParseType("varchar(9) collate utf8mb4_bin").AppendKey(nil, FromText("a \t b  "))
	require.Equal(t, []byte{keyCollated, 'a' + 3, ' ' + 1, '\t' + 1, ' ' + 3, 'b' + 3, ' ' + 2, keyTerminator}, key)
}

func TestCharHoldsNoTrailingSpaces(t *testing.T) {
	fixed, varying := MustParseType("char(4)"), MustParseType("varchar(4)")
	encoded, err := fixed.Encode(" a      ")
	require.NoError(t, err)
	require.Equal(t, FromText(" a"), encoded)
	coerced, ok := fixed.Coerce(FromText("a "))
	require.True(t, ok)
	require.Equal(t, FromText("a"), coerced)
	require.False(t, fixed.Contains(varying))
	require.True(t, varying.Contains(fixed))
}

func TestKeysCompareAsSQLValues(t *testing.T) {
	for typeText, typeGenerators := range generators {
		t.Run(typeText, func(t *testing.T) {
			columnType, random := MustParseType(typeText), rand.New(rand.NewPCG(1, 2))
			var sqlValues []any
			var keys [][]byte
			for range 500 {
				v, err := columnType.Encode(typeGenerators[random.IntN(len(typeGenerators))](random))
				require.NoError(t, err)
				sqlValue, err := columnType.Decode(v)
				require.NoError(t, err)
				encodedAgain, err := columnType.Encode(sqlValue)
				require.NoError(t, err)
				require.Equal(t, v, encodedAgain)

				key := columnType.AppendKey(nil, v)
				require.Equal(t, len(key), GetKeyLength(append(key[:len(key):len(key)], "0123456-\x00"...)))
				require.Positive(t, bytes.Compare(key, columnType.AppendKey(nil, Null)))
				require.Less(t, key[0], byte(0xff))
				decoded, ok := DecodeKey(nil, key)
				require.Equal(t, columnType.HasReversibleKey(), ok)
				if ok {
					require.Equal(t, v, Value(decoded))
				}
				sqlValues, keys = append(sqlValues, sqlValue), append(keys, key)
			}
			for i := range keys {
				for j := range i {
					// go-mysql-server's own type is the independent reference, wherever neither expansions nor PAD SPACE can matter.
					comparisonType := columnType.GetSQLType()
					if columnType.HasExpansions() || columnType.class == classText &&
						strings.ContainsFunc(sqlValues[i].(string)+sqlValues[j].(string), func(character rune) bool { return character <= ' ' }) {
						comparisonType = GetCollation(comparisonType).GetComparisonType()
					}
					expected, err := comparisonType.Compare(context.Background(), sqlValues[i], sqlValues[j])
					if err != nil || expected != bytes.Compare(keys[i], keys[j]) {
						t.Fatalf("%q and %q compare as %d (%v), but their keys are %x and %x",
							sqlValues[i], sqlValues[j], expected, err, keys[i], keys[j])
					}
				}
			}
		})
	}
}

func TestCollationWeightsMatchAssumptions(t *testing.T) {
	for _, collation := range []sql.CollationID{sql.Collation_utf8mb4_0900_bin, sql.Collation_utf8mb4_bin} {
		getWeight, previous := collation.Sorter(), int32(-1)
		for character := rune(0); character <= unicode.MaxRune; character++ {
			if !utf8.ValidRune(character) {
				continue
			}
			if getWeight(character) <= previous {
				t.Fatalf("%s does not order %U by code point", collation, character)
			}
			previous = getWeight(character)
		}
	}
	collations := sql.NewCollationsIterator()
	for collation, ok := collations.Next(); ok; collation, ok = collations.Next() {
		for character := rune(0); collation.Sorter != nil && character < 0x500; character++ {
			if collation.Sorter(character) < 0 {
				t.Fatalf("%s gives %U a negative weight", collation.Name, character)
			}
		}
	}
}

func TestRelatedTypesShareKeys(t *testing.T) {
	for _, test := range []struct {
		narrow, wide, text string
		keyLength          int
	}{
		{"tinyint unsigned", "bigint", "200", 1},
		{"int", "bigint", "-70000", 4},
		{"char(36)", "text", sampleUUID, 23},
		{"char(3) collate utf8mb4_0900_ai_ci", "varchar(9) collate utf8mb4_0900_ai_ci", "", 2},
		{"timestamp", "datetime(6)", "2024-02-29 10:00:00", 9},
		{"decimal(4,1)", "decimal(9,1)", "-12.5", 7},
		{"enum('b','a')", "enum('b','a','c')", "a", 2},
	} {
		narrow, wide := MustParseType(test.narrow), MustParseType(test.wide)
		require.True(t, wide.Contains(narrow), test.wide)
		require.False(t, narrow.Contains(wide), test.wide)
		key := narrow.AppendKey(nil, encode(t, test.narrow, test.text))
		require.Equal(t, key, wide.AppendKey(nil, encode(t, test.wide, test.text)))
		require.Len(t, key, test.keyLength, test.narrow)
	}
	require.False(t, MustParseType("enum('a','b')").HasSameKeys(MustParseType("enum('b','a')")))
	require.False(t, MustParseType("char(3)").HasSameKeys(MustParseType("char(3) collate utf8mb4_0900_ai_ci")))
}

func TestAppendPrefixKey(t *testing.T) {
	for _, test := range []struct{ typeText, text, prefix string }{
		{"text", "éèêë", "éèê"},
		{"text", "é", "é"},
		{"text collate utf8mb4_0900_ai_ci", sampleUUID, "019"},
		{"blob", "éè", "é\xc3"},
	} {
		columnType := MustParseType(test.typeText)
		require.Equal(t, columnType.AppendKey(nil, encode(t, test.typeText, test.prefix)),
			columnType.AppendPrefixKey(nil, encode(t, test.typeText, test.text), 3))
	}
}

func FuzzDecodeKey(f *testing.F) {
	for _, v := range getSampleValues(f) {
		f.Add(AppendReversibleKey(nil, v))
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		length := GetKeyLength(key)
		require.LessOrEqual(t, length, len(key))
		if decoded, ok := DecodeKey(nil, key); ok {
			require.Equal(t, len(key), length)
			require.Equal(t, len(decoded), GetLength(decoded))
			require.Equal(t, key, AppendReversibleKey(nil, decoded))
		}
	})
}

var benchmarkCases = []struct{ name, typeText, text string }{
	{"integer", "bigint", "1234567"},
	{"uuid", "char(36)", sampleUUID},
	{"text", "varchar(40)", "Amoxicillin 500 mg"},
	{"collated", "varchar(40) collate utf8mb4_0900_ai_ci", "Amoxicillin 500 mg"},
	{"datetime", "datetime", "2026-03-01 10:30:00"},
	{"decimal", "decimal(10,2)", "1234.50"},
	{"float", "float", "0.1"},
	{"set", "set('a','b','c')", "a,c"},
	{"long", "text", strings.Repeat("note ", 40)},
}

func TestMergePathDoesNotAllocate(t *testing.T) {
	for _, test := range benchmarkCases {
		columnType, v := MustParseType(test.typeText), encode(t, test.typeText, test.text)
		key, buffer := make([]byte, 0, 512), make([]byte, 0, 512)
		require.Zero(t, testing.AllocsPerRun(10, func() {
			coerced, _ := columnType.Coerce(v)
			component := columnType.AppendKey(key, coerced)
			DecodeKey(buffer, component[:GetKeyLength(component)])
			columnType.AppendPrefixKey(key, coerced, 4)
		}), test.name)
	}
}

func BenchmarkMergePath(b *testing.B) {
	for _, test := range benchmarkCases {
		columnType, v := MustParseType(test.typeText), encode(b, test.typeText, test.text)
		key, buffer := columnType.AppendKey(nil, v), make([]byte, 0, 512)
		b.Run("AppendKey/"+test.name, func(b *testing.B) {
			for b.Loop() {
				columnType.AppendKey(buffer, v)
			}
		})
		b.Run("GetKeyLength/"+test.name, func(b *testing.B) {
			for b.Loop() {
				GetKeyLength(key)
			}
		})
		b.Run("DecodeKey/"+test.name, func(b *testing.B) {
			for b.Loop() {
				DecodeKey(buffer, key)
			}
		})
		b.Run("Coerce/"+test.name, func(b *testing.B) {
			for b.Loop() {
				columnType.Coerce(v)
			}
		})
	}
}
