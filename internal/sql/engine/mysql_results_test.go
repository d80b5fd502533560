package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected results of this file are those of MySQL 8.4, except for trailing zeros.

func TestTextParameterIsExactInArithmetic(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, fee DECIMAL(30, 2), day DATE); INSERT INTO t VALUES (9007199254740993, 0.3, '2024-01-01')")
	pool := node.connect(node.listen(), RootAccount, testPassword, "")
	for expression, values := range map[string][2]string{
		"fee - ?": {"0.1", "0.20"}, "fee - ? >= 0.2": {"0.1", "1"}, "? + id": {"-2", "9007199254740991"}, "fee + ?": {"12345678901234567890.01", "12345678901234567890.31"},
		"id % ?": {"10", "3"}, "fee * ?": {"1e1", "3"}, "CONCAT(fee, ?)": {"1.50", "0.301.50"}, "? + INTERVAL 1 DAY": {"20240101", "2024-01-02"},
	} {
		for range 2 { // the second can use a cached plan
			var result string
			require.NoError(t, pool.QueryRow("SELECT "+expression+" FROM t", values[0]).Scan(&result))
			require.Equal(t, values[1], result, expression)
		}
		node.root.requireRows("PREPARE p FROM 'SELECT "+expression+" FROM t'; SET @v = '"+values[0]+"'; EXECUTE p USING @v", values[1])
	}
	_, err := pool.Exec("UPDATE t SET fee = fee + ?", "12345678901234567890.01")
	require.NoError(t, err)
	node.root.requireRows("SELECT fee, 0.3 - '0.1' FROM t", "12345678901234567890.31 0.19999999999999998")
}

func TestStatementsRoundAsMySQLDoes(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (a INT, b INT, at DATETIME(1), n INT, second DATETIME AS (CAST(at AS DATETIME)));
		INSERT INTO t (a, b, at) VALUES (1, 3, '2024-01-01 23:59:59.7')`)
	session.requireRows("SELECT CAST(at AS DATETIME), CAST(at AS DATE), CAST('-10:00:00.76' AS TIME(1)), CAST('9999-12-31 23:59:59.7' AS DATETIME) FROM t",
		"2024-01-02 00:00:00 2024-01-01 -10:00:00.8 NULL")
	session.requireRows("SELECT second FROM t", "2024-01-01 23:59:59") // replicated results do not change
	for double, expected := range map[string]string{"2.5e0": "2", "3.5e0": "4", "-2.5e0": "-2", "COALESCE(a, 1) * 0.5e0": "0", "2.5": "3", "'2.5'": "3"} {
		session.requireRows("UPDATE t SET n = "+double+"; INSERT INTO t (n) SELECT "+double+" FROM t LIMIT 1; SELECT DISTINCT n FROM t", expected)
	}
}

func TestSetTakesDigitsForItsBits(t *testing.T) {
	session, _ := newSessionPair(t, "CREATE TABLE t (letters SET('a', 'b'), digits SET('2', 'x'))")
	session.requireRows("INSERT INTO t VALUES ('3', '2'), ('2', '3'); SELECT * FROM t ORDER BY letters", "b 2,x", "a,b 2")
	_, err := session.run("UPDATE t SET letters = '4'")
	require.Error(t, err)
}

func TestInformationSchemaHasPrecisionsAndCollations(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (a TIME, b TIME(3), c FLOAT(7, 2), d DOUBLE(9, 3) UNSIGNED, e FLOAT, f INT AS (e + 1));
		CREATE TRIGGER copy BEFORE INSERT ON t FOR EACH ROW SET NEW.a = NEW.b; SET NAMES utf8mb4 COLLATE utf8mb4_general_ci`)
	session.requireRows("SELECT numeric_precision, numeric_scale, datetime_precision, generation_expression FROM information_schema.columns WHERE table_name = 't' ORDER BY column_name",
		"NULL NULL 0 ", "NULL NULL 3 ", "7 2 NULL ", "9 3 NULL ", "12 NULL NULL ", "10 0 NULL (`e` + 1)")
	for _, query := range []string{"SELECT collation_connection FROM information_schema.triggers", "SHOW TRIGGERS"} {
		require.NotContains(t, session.execute(query)[0], "general_ci")
	}
}

func TestStatementsOnPrefixAndFulltextIndexes(t *testing.T) {
	session, _ := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, body TEXT, KEY (body(10)), FULLTEXT words (body)); INSERT INTO t VALUES (1, 'apple'), (2, NULL)")
	session.requireRows("CREATE VIEW v AS SELECT id FROM t WHERE body IS NOT NULL AND body LIKE 'a%' AND MATCH (body) AGAINST ('apple'); SELECT * FROM v", "1")
	require.Contains(t, session.execute("CREATE TABLE u LIKE t; SHOW CREATE TABLE u")[0], "(`body`(10))")
}

func TestLockingClauseNamesTableOfJoinWithUsing(t *testing.T) {
	for _, join := range []string{"ward w JOIN log USING (id)", "ward w NATURAL JOIN log"} {
		first, second := newSessionPair(t, wardSchema+"; INSERT INTO log VALUES (1, 0)")
		first.requireRows("BEGIN; SELECT id FROM "+join+" FOR UPDATE OF w", "1")
		second.requireRows("SELECT id FROM log FOR UPDATE NOWAIT", "1")
		second.requireError("SELECT id FROM ward WHERE id = 1 FOR UPDATE NOWAIT", 3572)
		_, err := second.run("SELECT id FROM " + join + " FOR UPDATE OF bed")
		require.ErrorContains(t, err, "bed")
	}
}

// MariaDB gives these results. MySQL compares more digits of some operands.
func TestEqualQuotientsAreEqual(t *testing.T) {
	session, _ := newSessionPair(t, "CREATE TABLE t (a INT, b INT); INSERT INTO t VALUES (2, 3)")
	for _, operand := range []string{"2 / 3", "(SELECT MAX(a / b) FROM t)", "COALESCE(a / b, 0)", "ABS(a / b)"} {
		session.requireRows("SELECT COUNT(*) FROM t WHERE a / b = "+operand+" AND NOT a / b < "+operand, "1")
	}
}

func TestImportAndInsertComputeOneDefault(t *testing.T) {
	session, _ := newSessionPair(t, "CREATE TABLE t (at DATETIME(1), second DATETIME DEFAULT (CAST(at AS DATETIME))); INSERT INTO t (at) VALUES ('2024-01-01 23:59:59.7')")
	require.NoError(t, session.load("t", "at", "2024-01-01 23:59:59.7"))
	session.requireRows("SELECT second FROM t", "2024-01-01 23:59:59", "2024-01-01 23:59:59")
}
