package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

const (
	operandColumns = "id INT PRIMARY KEY, n INT, code VARCHAR(9), day DATETIME, document JSON"
	operandRows    = `(id, n, code, day, document) VALUES (1, 5, 'A1%', '2024-02-29 10:30:00', '{"drugs": [1, 2, 3]}'), ` +
		`(2, NULL, 'b_2', NULL, '{"drugs": []}'), (3, -2, NULL, '2020-01-01', NULL)`
)

var storedExpressions = []string{
	"(n > 0) = (day IS NULL)", "(n IS NULL) = (day IS NULL)", "1 + (n IS NULL)", "2 * (n IS NOT TRUE)", "1 + (code LIKE 'A%')",
	"code LIKE '%!%' ESCAPE '!'", `code LIKE '_\_%'`, "n / 3e0", "-(-n)", "n--1", "n NOT BETWEEN 0 AND 9", "NOT n = 5", "~n & 7",
	"JSON_LENGTH(document, '$.drugs')", "document->>'$.drugs[0]'", "MINUTE(day)", "FIND_IN_SET(code, 'x,b_2')",
	"TIMESTAMPDIFF(YEAR, day, '2030-01-01')", "EXTRACT(MONTH FROM day)", "day > DATE '2024-01-01'", "day + INTERVAL 1 DAY",
	"code REGEXP '^A[0-9]'", "LEFT(code, 1)", "SUBSTRING(code FROM 2 FOR 1)", "CONCAT(code, '\\\\', '''')", "ABS(n)", "GREATEST(n, 1)",
	"TRIM(LEADING 'A' FROM code)", "CAST(n AS DECIMAL(5, 2))", "code COLLATE utf8mb4_general_ci = 'B_2'", "CASE WHEN n IS NULL THEN 1 ELSE n END",
}

// The result of a query is the reference for the same expression in each kind of definition, and in each copy of that.
func TestStoredExpressionKeepsItsMeaning(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	session := node.root
	session.execute("CREATE TABLE source (" + operandColumns + "); INSERT INTO source " + operandRows)
	for _, text := range storedExpressions {
		expected := session.execute("SELECT CONCAT((" + text + ")) FROM source ORDER BY id")
		call := "CONCAT((" + text + "))"
		session.execute(fmt.Sprintf("DROP TABLE IF EXISTS t, copied, altered; "+
			"CREATE TABLE t (%[1]s, a TEXT AS (%[2]s), b TEXT AS (%[2]s) STORED, c TEXT DEFAULT (%[2]s), CHECK (c <=> %[2]s)); "+
			"CREATE TABLE copied LIKE t; CREATE TABLE altered (%[1]s, c TEXT); "+
			"ALTER TABLE altered ADD a TEXT AS (%[2]s), ADD b TEXT AS (%[2]s) STORED, ALTER c SET DEFAULT (%[2]s), ADD CHECK (c <=> %[2]s)",
			operandColumns, call))
		shown := strings.TrimPrefix(session.execute("SHOW CREATE TABLE t")[0], "t ")
		session.execute("ALTER TABLE t DROP CONSTRAINT t_chk_1; DROP TABLE t; " + shown)
		session.requireRows("SHOW CREATE TABLE t", "t "+shown)
		for _, table := range []string{"t", "copied", "altered"} {
			session.execute("INSERT INTO " + table + " " + operandRows)
			for _, column := range []string{"a", "b", "c"} {
				require.Equal(t, expected, session.execute("SELECT "+column+" FROM "+table+" ORDER BY id"), "%s in %s.%s", text, table, column)
			}
			session.requireError("UPDATE "+table+" SET c = 'other'", 3819)
		}
	}
}

func TestCheckKeepsParentheses(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (status TEXT, closed DATE, CHECK ((status = 'open') = (closed IS NULL))); " +
		"INSERT INTO t VALUES ('open', NULL), ('closed', '2024-01-01')")
	session.requireError("INSERT INTO t VALUES ('closed', NULL)", 3819)
	session.requireError("ALTER TABLE t ADD CHECK (closed + INTERVAL '1:30' HOUR_MINUTE > '2020-01-01')", mysql.ERNotSupportedYet)
	session.requireRows("CREATE TABLE u (n INT, angle DOUBLE DEFAULT (ATAN(0, 1)), raw BLOB DEFAULT (_binary '\xff'), "+
		"bytes VARBINARY(2) DEFAULT '\xfe'); INSERT INTO u (n) VALUES (1); SELECT angle, HEX(raw), HEX(bytes) FROM u", "0 FF FE")
}

func TestCreateTableLikeCopiesWholeDefinition(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE a (x INT, y INT, code VARCHAR(9), grams INT CHECK (grams > 0), kg INT AS (grams DIV 1000), " +
		"PRIMARY KEY (y, x), UNIQUE (code(3))) COMMENT 'weights'; CREATE TABLE b LIKE a")
	shown := session.execute("SHOW CREATE TABLE a")[0]
	for _, clause := range []string{"PRIMARY KEY (`y`,`x`)", "(`code`(3))", "CHECK ((`grams` > 0))", "DIV 1000)),"} {
		require.Contains(t, strings.ToUpper(shown), strings.ToUpper(clause))
	}
	session.requireRows("SHOW CREATE TABLE b", "b"+strings.NewReplacer("`a`", "`b`", "a_chk", "b_chk").Replace(shown)[1:])
}

func TestCreateTableFromQueryKeepsTypesAndDefaults(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, day DATE, at TIMESTAMP NULL DEFAULT '2020-01-01 10:00:00', " +
		"score INT DEFAULT (1 + (day IS NULL))); INSERT INTO t (id, day) VALUES (1, '2024-01-30'); SET time_zone = '+01:00'; " +
		"CREATE TABLE copied AS SELECT * FROM t; INSERT INTO copied (id) VALUES (2); SET time_zone = '+00:00'")
	session.requireRows("SELECT at, score FROM copied ORDER BY id", "2020-01-01 10:00:00 1", "2020-01-01 10:00:00 2")
	session.requireRows("CREATE TABLE due AS SELECT day + INTERVAL 1 DAY AS day FROM t; SELECT * FROM due", "2024-01-31")
	session.requireRows("CREATE TABLE v AS SELECT * FROM (VALUES ROW(1), ROW(300)) AS v (n); SELECT * FROM v ORDER BY n", "1", "300")
	session.requireRows("CREATE TABLE j AS SELECT a.id, b.id AS other FROM t a LEFT JOIN t b ON b.id = a.id + 1; SELECT * FROM j", "1 NULL")
}

func TestForeignKeyRefersToDatabaseOfItsTable(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE DATABASE other; CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE other.t LIKE t; INSERT INTO other.t VALUES (9); " +
		"CREATE TABLE other.c (a INT REFERENCES t (id), b INT, c INT, FOREIGN KEY (b) REFERENCES t (id)); " +
		"ALTER TABLE other.c ADD FOREIGN KEY (c) REFERENCES t (id); INSERT INTO other.c VALUES (9, 9, 9)")
}
