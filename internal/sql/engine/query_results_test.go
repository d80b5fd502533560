package engine

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

const visitsTables = `CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(40), n INT, day DATE, items JSON);
	INSERT INTO t VALUES (1, 'ann', 10, '2024-01-30', '[]'), (2, 'bob', 20, '2024-02-01', '[7]'), (3, '7', 30, '2024-02-02', '[8, 9]');
	CREATE TABLE visits (id INT PRIMARY KEY, t_id INT); INSERT INTO visits VALUES (7, 2), (8, 3), (9, 3)`

func newVisitsSession(t *testing.T) testSession {
	session := newTestNode(t).root
	session.execute(visitsTables)
	return session
}

func TestLeftLateralJoinKeepsEveryRow(t *testing.T) {
	session := newVisitsSession(t)
	for _, source := range []string{
		"LATERAL (SELECT id AS item FROM visits WHERE t_id = t.id)", "JSON_TABLE(t.items, '$[*]' COLUMNS (item INT PATH '$'))",
	} {
		for clauses, expected := range map[string][]string{
			"ON TRUE":                            {"1 NULL", "2 7", "3 8", "3 9"},
			"ON 1 = 0":                           {"1 NULL", "2 NULL", "3 NULL"},
			"ON x.item = 7 WHERE x.item IS NULL": {"1 NULL", "3 NULL"},
			"ON t.n = 20":                        {"1 NULL", "2 7", "3 NULL"},
			"ON x.item > 7 AND t.n > 10":         {"1 NULL", "2 NULL", "3 8", "3 9"},
			"ON TRUE WHERE x.item = 8":           {"3 8"},
			"ON TRUE WHERE t.id < 3":             {"1 NULL", "2 7"},
			"ON TRUE JOIN t AS u ON u.id = t.id AND COALESCE(x.item, 0) < 8": {"1 NULL", "2 7"},
		} {
			query := "SELECT t.id, x.item FROM t LEFT JOIN " + source + " AS x " + clauses
			session.requireRows(query+" ORDER BY t.id, x.item", expected...)
			session.requireRows("SELECT * FROM ("+query+") AS y WHERE id > 0 ORDER BY 1, 2", expected...)
		}
	}
}

func TestFoundRowsCountsSkippedRows(t *testing.T) {
	session := newVisitsSession(t)
	for _, clauses := range []string{"LIMIT 1", "ORDER BY id LIMIT 1 OFFSET 1", "ORDER BY name DESC LIMIT 2, 5", "GROUP BY id LIMIT 1 OFFSET 9"} {
		session.requireRows("SELECT SQL_CALC_FOUND_ROWS id FROM t "+clauses+"; SELECT FOUND_ROWS()", "3")
	}
	session.requireRows("SELECT SQL_CALC_FOUND_ROWS id FROM t ORDER BY id LIMIT 1 OFFSET 1", "2")
	session.requireError("SELECT SQL_CALC_FOUND_ROWS id FROM t UNION SELECT 0 LIMIT 1", mysql.ERNotSupportedYet)
}

func TestGroupingByCorrelatedSubquery(t *testing.T) {
	session := newVisitsSession(t)
	session.requireRows("SELECT EXISTS (SELECT 1 FROM visits WHERE t_id = t.id) AS seen, COUNT(*) FROM t GROUP BY seen ORDER BY seen", "0 1", "1 2")
	session.requireRows("SELECT (SELECT COUNT(*) FROM visits WHERE t_id = t.id) DIV 2, SUM(n) FROM t GROUP BY 1 ORDER BY 1", "0 30", "1 30")
}

func TestRandomSubqueryRunsForEachRow(t *testing.T) {
	session := newVisitsSession(t)
	for _, subquery := range []string{"(SELECT UUID())", "(SELECT RAND() FROM visits LIMIT 1)", "(SELECT CONCAT(UUID(), id) FROM visits ORDER BY id LIMIT 1)"} {
		session.requireRows("UPDATE t SET name = ''; UPDATE t SET name = "+subquery+"; SELECT COUNT(DISTINCT name) FROM t", "3")
	}
}

func TestDatesKeepTheirType(t *testing.T) {
	session := newVisitsSession(t)
	session.requireRows("WITH RECURSIVE days (d, s) AS (SELECT day, CAST('' AS CHAR(30)) FROM t WHERE id = 1 UNION ALL "+
		"SELECT x.d + INTERVAL 1 DAY, CONCAT(x.d) FROM days AS x WHERE d < '2024-01-31') SELECT * FROM days", "2024-01-30 ", "2024-01-31 2024-01-30")
	session.requireRows("WITH RECURSIVE days AS (SELECT day FROM t WHERE id = 1 UNION ALL SELECT day + INTERVAL 12 HOUR FROM days "+
		"WHERE day < '2024-01-30 01:00') SELECT * FROM days", "2024-01-30 00:00:00", "2024-01-30 12:00:00")
	session.execute("CREATE PROCEDURE p() SELECT day INTO @day FROM t WHERE id = 1")
	for _, assignment := range []string{"SET @day = (SELECT day FROM t WHERE id = 1)", "SELECT day INTO @day FROM t WHERE id = 1", "CALL p()"} {
		session.requireRows("SET @day = NULL; "+assignment+"; SELECT @day, id FROM t WHERE day LIKE CONCAT(@day, '%') AND day = @day", "2024-01-30 1")
	}
}

func TestUnionWithLiteralKeepsCollation(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (city VARCHAR(9) COLLATE utf8mb4_general_ci); INSERT INTO t VALUES ('Oslo')")
	for _, union := range []string{"SELECT city FROM t UNION ALL SELECT 'other'", "SELECT 'other' AS city UNION SELECT city FROM t"} {
		session.requireRows("SELECT * FROM ("+union+") AS x WHERE city = 'oslo'", "Oslo")
	}
}

func TestQualifiedTableIsNotMistakenForItsNamesake(t *testing.T) {
	session := newVisitsSession(t)
	session.execute("CREATE DATABASE other; CREATE TABLE other.t (id INT); INSERT INTO other.t VALUES (1), (9)")
	session.requireError("WITH t AS (SELECT id FROM main.t) SELECT id FROM other.t WHERE id NOT IN (SELECT id FROM t)", mysql.ERNotSupportedYet)
	session.requireError("WITH t AS (SELECT 1 AS id) DELETE FROM visits WHERE id IN (SELECT id FROM other.t)", mysql.ERNotSupportedYet)
	session.requireError("SELECT other.t.* FROM t JOIN other.t ON other.t.id = main.t.id", mysql.ERNotSupportedYet)
	session.requireRows("WITH t AS (SELECT id FROM other.t) SELECT MAX(id) FROM t", "9")
	session.requireRows("SELECT other.t.* FROM t AS own JOIN other.t ON other.t.id = own.id", "1")
}

func TestStrictWriteFailsIfExpressionLosesValue(t *testing.T) {
	session := newVisitsSession(t)
	session.execute("CREATE TABLE notes (body TEXT); SET group_concat_max_len = 4")
	for statement, expectedNumber := range map[string]int{
		"UPDATE t SET n = 0 WHERE name = 0":                             mysql.ERTruncatedWrongValue,
		"DELETE FROM t WHERE name = 0":                                  mysql.ERTruncatedWrongValue,
		"UPDATE t SET n = CAST(name AS SIGNED)":                         mysql.ERTruncatedWrongValue,
		"UPDATE t SET name = 'x' AND n = 5":                             mysql.ERTruncatedWrongValue,
		"UPDATE t SET day = CAST(name AS DATE)":                         mysql.ERTruncatedWrongValue,
		"UPDATE t SET day = STR_TO_DATE(name, '%d.%m.%Y') WHERE id < 3": errorWrongValueForType,
		"UPDATE t SET day = day + INTERVAL 9000 YEAR":                   errorDatetimeOverflow,
		"INSERT INTO notes SELECT GROUP_CONCAT(name) FROM t":            errorConcatenationCut,
		"CREATE TABLE joined AS SELECT GROUP_CONCAT(name) AS s FROM t":  errorConcatenationCut,
		"UPDATE t SET name = (SELECT GROUP_CONCAT(id, id) FROM visits)": errorConcatenationCut,
	} {
		for range 5 { // the later executions can use a cached plan
			session.requireError(statement, expectedNumber)
		}
	}
	session.requireRows("SELECT SUM(n), COUNT(day), MAX(name) FROM t WHERE name = 0 OR name = 7", "60 3 bob")
	session.requireRows("UPDATE t SET n = n + 1 WHERE day > '' AND day < '2024-02-31' AND day >= '2024-02-00'; SELECT SUM(n) FROM t", "62")
	session.requireRows("UPDATE IGNORE t SET n = CAST(name AS SIGNED); SET sql_mode = ''; UPDATE t SET n = n + 1 WHERE name = 0; SELECT SUM(n) FROM t", "9")
}

func TestLargeNumberIsAssignedExactly(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, n BIGINT); INSERT INTO t VALUES (1, 0); CREATE TABLE g (x DOUBLE, n BIGINT AS (x))")
	for _, number := range []string{"'9223372036854775808'", "9223372036854775808e0", "'-9223372036854775809'", "-1e300"} {
		session.requireError("INSERT INTO t VALUES (2, "+number+")", mysql.ERWarnDataOutOfRange)
		session.requireError("INSERT INTO t SELECT 2, "+number, mysql.ERWarnDataOutOfRange)
		session.requireError("UPDATE t SET n = "+number, mysql.ERWarnDataOutOfRange)
	}
	session.requireError("INSERT INTO g (x) VALUES (9223372036854775808e0)", mysql.ERWarnDataOutOfRange)
	session.requireRows("UPDATE t SET n = '12345678901234567.0'; INSERT INTO t VALUES (2, '12345678901234566.5'); "+
		"INSERT IGNORE INTO t VALUES (3, 9223372036854775808e0); SELECT n FROM t", "12345678901234567", "12345678901234567", "9223372036854775807")
}

func TestUpsertReadsColumnsOfItsQuery(t *testing.T) {
	session := newVisitsSession(t)
	session.execute("CREATE TABLE a (id INT PRIMARY KEY, risk ENUM('low', 'high')); CREATE TABLE b (id INT PRIMARY KEY, risk ENUM('high', 'low')); " +
		"INSERT INTO a VALUES (1, 'high'), (2, 'low'); INSERT INTO b VALUES (1, NULL), (2, NULL); " +
		"CREATE DATABASE other; CREATE TABLE other.t (id INT, n INT); INSERT INTO other.t VALUES (1, 3)")
	session.requireRows("INSERT INTO b SELECT id, risk FROM a ON DUPLICATE KEY UPDATE b.risk = a.risk; SELECT risk FROM b ORDER BY id", "high", "low")
	for statement, expected := range map[string]string{
		"(id, n) SELECT * FROM (SELECT 1 AS k, 2.5 AS dose) AS s ON DUPLICATE KEY UPDATE n = s.dose * 10":           "25",
		"(n, id) SELECT * FROM (SELECT 2.0 AS dose, 1 AS k) AS s ON DUPLICATE KEY UPDATE n = dose * 10 + VALUES(n)": "22",
		"(id, n) SELECT id, n FROM other.t ON DUPLICATE KEY UPDATE n = main.t.n + 1":                                "11",
		"(id, n) SELECT id, n FROM other.t ON DUPLICATE KEY UPDATE n = main.t.n * other.t.n":                        "30",
		"(id, n) SELECT x.id, x.n FROM t AS x WHERE id = 1 ON DUPLICATE KEY UPDATE n = t.n + x.n":                   "20",
	} {
		session.requireRows("UPDATE t SET n = 10; INSERT INTO t "+statement+"; SELECT n FROM t WHERE id = 1", expected)
	}
}

func TestUpsertStampsChangeOfCase(t *testing.T) {
	session := newTestNode(t).root
	session.requireRows("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_general_ci, "+
		"at DATETIME DEFAULT '2001-01-01' ON UPDATE CURRENT_TIMESTAMP); INSERT INTO t (id, name) VALUES (1, 'moe'), (2, 'lie'), (3, 'berg'); "+
		"INSERT INTO t (id, name) VALUES (1, 'Moe'), (2, 'lie'), (3, 'Dahl') ON DUPLICATE KEY UPDATE name = VALUES(name); "+
		"SELECT name, at > '2001-01-01' FROM t ORDER BY id", "Moe 1", "lie 0", "Dahl 1")
}

func TestChangeOfCaseCascades(t *testing.T) {
	const code = "code VARCHAR(9) COLLATE utf8mb4_general_ci"
	node := newTestNode(t)
	node.root.requireRows("CREATE TABLE a ("+code+" PRIMARY KEY); CREATE TABLE d (id INT PRIMARY KEY, "+code+" REFERENCES a (code)); "+
		"CREATE TABLE b (id INT PRIMARY KEY, "+code+" UNIQUE, FOREIGN KEY (code) REFERENCES a (code) ON UPDATE CASCADE); "+
		"CREATE TABLE c ("+code+" PRIMARY KEY, FOREIGN KEY (code) REFERENCES b (code) ON UPDATE CASCADE); "+
		"INSERT INTO a VALUES ('icd'); INSERT INTO b VALUES (1, 'Icd'); INSERT INTO c VALUES ('icd'); INSERT INTO d VALUES (1, 'icd'); "+
		"UPDATE a SET code = 'ICD'; SELECT b.code, c.code, d.code FROM b, c, d", "ICD ICD icd")
	node.newPeer().root.requireRows("SELECT code, (SELECT COUNT(*) FROM mesh_conflicts) FROM c", "ICD 0")
}

func TestHandlerKeepsFinishedStatementsOfCall(t *testing.T) {
	newVisitsSession(t).requireRows("CREATE TABLE log (id INT PRIMARY KEY);\nDELIMITER //\n"+
		"CREATE PROCEDURE p() BEGIN INSERT INTO log VALUES (1); INSERT INTO log VALUES (2), (1); INSERT INTO log VALUES (3); END//"+
		"CREATE TRIGGER g AFTER DELETE ON t FOR EACH ROW BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; CALL p(); END//"+
		"DELETE FROM t WHERE id = 1// SELECT id FROM log", "1")
}

func TestStrictWriteFailsIfCheckDividesByZero(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, dose INT, weight INT, note TEXT, CHECK (dose / weight < 5)); INSERT INTO t VALUES (1, 1, 1, '')")
	session.requireError("INSERT INTO t VALUES (2, 900, 0, '')", 1365)
	session.requireError("UPDATE t SET weight = 0", 1365)
	session.requireRows("INSERT IGNORE INTO t VALUES (2, 900, 0, ''); INSERT INTO t VALUES (3, 1, 1, ''); UPDATE t SET note = 'a'; SELECT COUNT(note) FROM t", "3")
}

func TestMixedCollationsAreRefusedWhereCompared(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (a TEXT COLLATE utf8mb4_general_ci, b TEXT COLLATE utf8mb4_0900_as_cs); INSERT INTO t VALUES ('a', 'A')")
	for _, query := range []string{
		"LOCATE(a, b)", "GREATEST(a, b)", "FIND_IN_SET(a, b)", "a REGEXP b", "a FROM t UNION SELECT b", "a FROM t EXCEPT SELECT b",
		"REPLACE(a, b, '')", "SUBSTRING_INDEX(a, b, 1)", "TRIM(a FROM b)", "LOCATE(a, b, 1)", "REGEXP_SUBSTR(a, b)", "REGEXP_REPLACE(a, b, '')",
		"CASE a WHEN b THEN 1 END", "CONCAT(a, b) = 'aa'", "UPPER(COALESCE(a, b)) LIKE 'a'",
	} {
		session.requireError("SELECT "+query+" FROM t", 1267)
	}
	session.requireRows("SELECT CONCAT(a, b), LOCATE(a, b COLLATE utf8mb4_general_ci) FROM t", "aA 1")
	session.requireRows("SELECT CONCAT(a, b) = 'aa' COLLATE utf8mb4_general_ci, MD5(CONCAT(a, b)) = '', REPLACE(a, 'a', 1) FROM t", "1 0 1")
}

func TestMixedCollationsAreRefusedInDeclarations(t *testing.T) {
	session := newTestNode(t).root
	const columns = "a TEXT COLLATE utf8mb4_general_ci, b TEXT COLLATE utf8mb4_0900_as_cs"
	session.execute("CREATE TABLE t (" + columns + ")")
	for _, declaration := range []string{"CHECK (a <> b)", "c INT AS (a IN (b, 'x'))", "c TEXT AS (REPLACE(a, b, ''))", "c INT AS (COALESCE(a, b) = 'x')"} {
		session.requireError("CREATE TABLE u ("+columns+", "+declaration+")", 1267)
		session.requireError("ALTER TABLE t ADD "+declaration, 1267)
	}
	session.execute("ALTER TABLE t ADD CHECK (a <> b COLLATE utf8mb4_general_ci)")

	// A dump can hold such a declaration. Its table accepts writes and other schema changes.
	session.execute("SET foreign_key_checks = 0, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'; CREATE TABLE loaded (" + columns + ", c INT AS (a = b), CHECK (a = b)); " +
		"SET foreign_key_checks = 1, sql_mode = DEFAULT")
	session.requireRows("ALTER TABLE loaded ADD n INT, ADD CHECK (n > 0); INSERT INTO loaded (a, b) VALUES ('a', 'A'); SELECT c FROM loaded", "1")
}

// Go leaves the conversion of such a DOUBLE to an integer to the processor.
func TestLargeDoubleIsClampedAsArgument(t *testing.T) {
	newTestNode(t).root.requireRows("SELECT BIN(9223372036854775808e0) = BIN(9223372036854775808.0), "+
		"INET_NTOA(9223372036854775808e0) <=> INET_NTOA(9223372036854775808.0), CHAR(9223372036854775808e0) <=> CHAR(9223372036854775808.0)", "1 1 1")
}

// Each call has a conversion from a float to an integer whose result in Go differs between amd64 and arm64.
func TestStoredExpressionsDoNotDependOnTheProcessor(t *testing.T) {
	session := newTestNode(t).root
	for declaration, expected := range map[string]string{
		"TEXT AS (JSON_ARRAY(wide, narrow))": "[9223372036854775808, 2147483648]",
		"JSON AS (CAST(wide AS JSON))":       "9223372036854775808",
		"TEXT AS (BIN(digits))":              "1" + strings.Repeat("0", 63),
		"TEXT AS (BIN(-256))":                strings.Repeat("1", 56) + "00000000",
	} {
		session.requireRows("DROP TABLE IF EXISTS t; CREATE TABLE t (wide DOUBLE, narrow FLOAT, digits TEXT, result "+declaration+"); "+
			"INSERT INTO t VALUES (POW(2, 63), POW(2, 31), '9223372036854775808', DEFAULT); SELECT result FROM t", expected)
	}
	session.execute("CREATE TABLE typed (n BIGINT, bits BIT(64), labels SET('a'))")
	for _, assignment := range []string{"n = CAST(POW(2, 63) AS JSON)", "bits = 1e30", "labels = -1.5e0"} {
		_, err := session.run("INSERT INTO typed SET " + assignment)
		require.Error(t, err, assignment)
	}
}

func TestOrderedAndLimitedListsKeepEachMatch(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE patients (id INT PRIMARY KEY, flag INT); INSERT INTO patients VALUES (1, 0), (2, 0), (3, 0), (4, 0);
		CREATE TABLE alerts (id INT PRIMARY KEY, priority INT); INSERT INTO alerts VALUES (1, 7), (2, 8), (4, 9)`)
	for condition, expected := range map[string]string{
		"id IN (SELECT id FROM alerts ORDER BY priority DESC)":                           "1,2,4",
		"id IN (SELECT id FROM alerts ORDER BY priority DESC LIMIT 2)":                   "2,4",
		"id NOT IN (SELECT id FROM alerts ORDER BY priority DESC)":                       "3",
		"id IN (SELECT id FROM alerts WHERE priority < 9 ORDER BY id DESC) AND flag < 2": "1,2",
	} {
		session.requireRows("SELECT GROUP_CONCAT(id ORDER BY id) FROM patients WHERE "+condition, expected)
		session.requireRows("UPDATE patients SET flag = 0; UPDATE patients SET flag = 1 WHERE "+condition+
			"; SELECT GROUP_CONCAT(id ORDER BY id) FROM patients WHERE flag", expected)
	}
}

func TestConditionOnASortedAliasOfADerivedTable(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 6), (2, 5)")
	const derived = "(SELECT id + 1 AS next FROM t ORDER BY n, next) AS d"
	session.requireRows("SELECT next FROM "+derived+" WHERE next > 2", "3")
	session.requireRows("UPDATE t JOIN "+derived+" ON next = id SET n = 0 WHERE next IS NOT NULL; SELECT n FROM t ORDER BY id", "6", "0")
}

func TestWindowOrdersTheRowsOfAQueryWithoutOrderBy(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
	const query = "SELECT id, ROW_NUMBER() OVER (ORDER BY id DESC), COUNT(*) OVER () FROM t "
	session.requireRows(query+"LIMIT 1", "3 1 3")
	session.requireRows(query+"ORDER BY id LIMIT 1", "1 3 3")
}

func TestSubqueryInParenthesesAfterInIsTheList(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
	session.requireRows("SELECT 2 IN ((SELECT id FROM t)), 2 NOT IN (((SELECT id FROM t WHERE id > 5))), 2 IN ((SELECT 1), 2)", "1 1 1")
}
