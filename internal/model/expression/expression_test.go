package expression

import (
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
)

func TestParseFindsColumnReferences(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{"a + b > A", "`A` + `B` > `A`"},
		{"t.a = main.`t`.`b c`", "`A` = `B C`"},
		{"`a``b` <> 'a`b' and `é`", "`A``B` <> 'a`b' and `É`"},
		{`a = 'a\' a' /* a */ or a = "a" -- a`, "`A` = 'a\\' a' /* a */ or `A` = \"a\" -- a"},
		{"day(day + interval 1 day) > 0", "day(`DAY` + interval 1 day) > 0"},
		{"cast(date as date) is not null and x <> x'0f'", "cast(`DATE` as date) is not null and `X` <> x'0f'"},
		{"substring('abc' from a for b)", "substring('abc' from `A` for `B`)"},
		{"j->>'$.j'", "`J`->>'$.j'"},
		{"CURRENT_TIMESTAMP(6)", "CURRENT_TIMESTAMP(6)"},
	} {
		template, err := Parse(test.text)
		require.NoError(t, err, test.text)
		var names []string
		for _, name := range template.ColumnNames {
			names = append(names, strings.ToUpper(name))
		}
		require.Equal(t, test.expected, template.Render(names))
	}
}

func TestParseRefusesOtherSQL(t *testing.T) {
	for _, text := range []string{"", "a +", "1), (2", "1) from t where (1", "a in (select 1)", "@a", "@@time_zone", "@@session.time_zone", strings.Repeat("1+", maxTextLength) + "1"} {
		_, err := Parse(text)
		require.Error(t, err, "%.40s", text)
	}
}

// The test table. Each column has one value.
var testColumns = []struct {
	name, typeText string
	sqlValue       any
}{
	{"n", "int", 7}, {"missing", "int", nil}, {"price", "decimal(6,2)", "2.50"}, {"email", "varchar(20)", "ann@example.org"},
	{"name", "varchar(9) collate utf8mb4_0900_ai_ci", "Zoë"}, {"status", "enum('open','done')", "done"},
	{"born", "date", "2000-02-28"}, {"seen", "timestamp", "2024-01-01 23:30:00"}, {"opens", "time", "08:30:00"}, {"j", "json", `{"a": "b"}`},
}

func compileForTest(t testing.TB, text string, resultType *value.Type) (program *Program, values []value.Value, positions []int, err error) {
	template, err := Parse(text)
	require.NoError(t, err, text)
	var inputTypes []*value.Type
	for _, column := range testColumns {
		v, err := value.MustParseType(column.typeText).Encode(column.sqlValue)
		require.NoError(t, err)
		values = append(values, v)
	}
	for _, name := range template.ColumnNames {
		for position, column := range testColumns {
			if column.name == name {
				positions, inputTypes = append(positions, position), append(inputTypes, value.MustParseType(column.typeText))
			}
		}
	}
	program, err = Compile(template, inputTypes, resultType, false)
	return program, values, positions, err
}

var conditions = map[string]bool{
	"n between 1 and 7": true, "n > 7": false, "missing > 0": true, "missing is not null": false, "n - 7": false, "n": true,
	"price * n = 17.5": true, "name = 'ZOE'": true, "email = 'ANN@example.org'": false,
	"status in ('done')": true, "status = 'open'": false, "email like '%@%'": true,
	"email regexp '^[a-z]+@'": true, "regexp_like(email, name)": false, "born < seen": true, "hour(seen) = 23": true,
	"opens < '09:00:00'": true, "hour(opens) = 8": true, "pow(n, 2) = 49": true,
	"json_extract(email, '$.a') is null": false, // an evaluation error
}

func TestIsSatisfiedConcurrently(t *testing.T) {
	var group sync.WaitGroup
	for text, expected := range conditions {
		program, values, positions, err := compileForTest(t, text, nil)
		require.NoError(t, err, text)
		for range 4 {
			group.Go(func() {
				for range 50 {
					assert.Equal(t, expected, program.IsSatisfied(t.Context(), values, positions), text)
				}
			})
		}
	}
	group.Wait()
}

func TestCompute(t *testing.T) {
	for _, test := range []struct{ text, typeText, expected string }{
		{"n / 2", "int", "4"},
		{"price * n", "decimal(8,1)", "17.5"},
		{"concat(name, ' ', n)", "text", "Zoë 7"},
		{"born + interval 1 day", "date", "2000-02-29"},
		{"j->>'$.a'", "char(1)", "b"},
		{"missing + 1", "int", "NULL"},
		{"n / 0", "int", "NULL"},
	} {
		program, values, positions, err := compileForTest(t, test.text, value.MustParseType(test.typeText))
		require.NoError(t, err, test.text)
		result, err := program.Compute(t.Context(), values, positions)
		require.NoError(t, err, test.text)
		require.Equal(t, test.expected, result.String())
	}
	program, values, positions, err := compileForTest(t, "n * 100", value.MustParseType("tinyint"))
	require.NoError(t, err)
	_, err = program.Compute(t.Context(), values, positions)
	require.Error(t, err)
}

func TestCompileRefusesNondeterminism(t *testing.T) {
	for _, text := range []string{
		"born < now()", "born < current_date", "seen < current_timestamp", "rand() > n", "uuid() <> email", "email <> user()",
		"email <> current_user", "unix_timestamp(seen) > 0", "from_unixtime(n) > born", "convert_tz(seen, 'SYSTEM', 'UTC') > born",
		"database() = 'main'", "sleep(1)", "load_file(email) is null", "ln(n) > 0", "pow(n, 0.5) > 1", "sum(n) > 0", "main.abs(n)",
		"opens < seen", "year(opens) > 2000", "cast(opens as datetime) is null", "substring('abc' from rand() for 1)", "n > ?",
	} {
		_, _, _, err := compileForTest(t, text, nil)
		require.ErrorIs(t, err, ErrNotDeterministic, text)
	}
	_, _, _, err := compileForTest(t, "abs(n, n)", nil)
	require.ErrorContains(t, err, "expected 1 arguments")
}

func TestGlobalSettingsDoNotReachPrograms(t *testing.T) {
	ctx := sql.NewEmptyContext()
	for name, setting := range map[string]any{"collation_connection": "utf8mb4_0900_ai_ci", "sql_mode": "PIPES_AS_CONCAT,ANSI_QUOTES", "time_zone": "+09:00"} {
		_, previous, _ := sql.SystemVariables.GetGlobal(name)
		require.NoError(t, sql.SystemVariables.SetGlobal(ctx, name, setting))
		t.Cleanup(func() { require.NoError(t, sql.SystemVariables.SetGlobal(ctx, name, previous)) })
	}
	// Two collections empty the pool of contexts.
	runtime.GC()
	runtime.GC()
	program, values, positions, err := compileForTest(t, `'a' <> "A" and (0 || 1) = 1 and day(seen) = 1`, nil)
	require.NoError(t, err)
	require.True(t, program.IsSatisfied(t.Context(), values, positions))
}

func TestCachedResultsStayCorrect(t *testing.T) {
	program, values, positions, err := compileForTest(t, "n % 3 = missing % 2", nil)
	require.NoError(t, err)
	for range 2 {
		for n := range int64(2 * maxCachedResultCount) {
			values[0], values[1] = value.FromInteger(n/7), value.FromInteger(n%7)
			require.Equal(t, n/7%3 == n%7%2, program.IsSatisfied(t.Context(), values, positions), n)
		}
	}
}

func BenchmarkIsSatisfiedOnDistinctValues(b *testing.B) {
	program, values, positions, err := compileForTest(b, "n between 1 and 7", nil)
	require.NoError(b, err)
	for n := int64(0); b.Loop(); n++ {
		values[0] = value.FromInteger(n)
		program.IsSatisfied(b.Context(), values, positions)
	}
}

func BenchmarkIsSatisfied(b *testing.B) {
	for _, text := range []string{"n between 1 and 7", "price > 0", "email in ('a', 'b', 'c')", "born < seen", "email regexp '^[a-z]+@'"} {
		program, values, positions, err := compileForTest(b, text, nil)
		require.NoError(b, err)
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				program.IsSatisfied(b.Context(), values, positions)
			}
		})
	}
}
