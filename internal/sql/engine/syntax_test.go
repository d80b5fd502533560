package engine

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

const drugsTable = "CREATE TABLE drugs (id INT PRIMARY KEY, name VARCHAR(20), dose INT, CONSTRAINT positive CHECK (dose > 0)); " +
	"INSERT INTO drugs VALUES (1, 'test_1', 10), (2, 'testosterone', 20), (3, 'glucose 5%', 30), (4, 'a\\\\b', 40)"

// listEntryPoints returns scripts that each run statement once, which must have no double quote.
func listEntryPoints(statement string) []string {
	return []string{
		statement,
		`PREPARE s FROM "` + strings.ReplaceAll(statement, `\`, `\\`) + `"; EXECUTE s`,
		"DROP PROCEDURE IF EXISTS p; CREATE PROCEDURE p() " + statement + "; CALL p()",
		"/*!40101 " + statement + " */",
	}
}

func TestEveryEntryPointReadsTokensAsMySQL(t *testing.T) {
	session := newTestNode(t).root
	session.execute(drugsTable)
	for condition, expected := range map[string][]string{
		`name LIKE 'test\_%'`:                    {"1"},
		`name LIKE '%\%%'`:                       {"3"},
		`name LIKE '%\\%%'`:                      {"3"},
		`HEX('\_\%\q') = '5C5F5C2571'`:           {"1", "2", "3", "4"},
		`dose--10 = 30`:                          {"2"},
		`name = 'test' /* c */ '_1'`:             {"1"},
		`name LIKE 'a\\b' ESCAPE ''`:             {"4"},
		`name LIKE '%!%' ESCAPE '!'`:             {"3"},
		`name LIKE 'a\\_' ESCAPE CONCAT('', '')`: {"4"},
	} {
		query := "SELECT id FROM drugs WHERE " + condition + " ORDER BY id"
		for _, script := range append(listEntryPoints(query), "CREATE OR REPLACE VIEW v AS "+query+"; SELECT * FROM v") {
			for range 5 { // the later executions can use a cached plan
				session.requireRows(script, expected...)
			}
		}
	}
	for _, script := range listEntryPoints("UPDATE drugs SET dose = 500 // 2 WHERE id = 1") {
		_, err := session.run(script)
		require.ErrorContains(t, err, "syntax error")
	}
	session.requireError("SELECT id FROM drugs WHERE name LIKE 'a' ESCAPE name", mysql.ERWrongArguments)
	session.requireRows("SET sql_mode = 'PIPES_AS_CONCAT'; SELECT /*!50003 4 || 2 */ /*!90000 + 1 */", "42")
	session.requireRows("SELECT SUM(dose) FROM drugs", "100")
}

func TestRequestContinuesAfterEmptyStatement(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY)")
	pool := node.connect(node.listen(), RootAccount, testPassword, "multiStatements=true")
	_, err := pool.Exec("; INSERT INTO t VALUES (1);; /* c */; INSERT INTO t VALUES (2); -- c\n; /*M!100616 SET x = 1 */; INSERT INTO t VALUES (3); # c")
	require.NoError(t, err)
	node.root.requireRows("SELECT COUNT(*) FROM t", "3")
	var count int
	require.NoError(t, pool.QueryRow("(SELECT COUNT(*) FROM t WHERE '\\\\' LIKE '\\\\' ESCAPE ? AND id > ?)", "", 1).Scan(&count))
	require.Equal(t, 2, count)
}

func TestOnlyKeywordsChainTransaction(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT)")
	for statement, expectedCount := range map[string]string{
		"COMMIT /* samples and chain of custody */": "2", "COMMIT AND NO CHAIN": "2", "COMMIT AND /* c */ CHAIN": "1",
		"COMMIT WORK AND CHAIN NO RELEASE": "1", "ROLLBACK AND CHAIN": "0", "ROLLBACK /* and chain */": "1",
	} {
		for _, script := range listEntryPoints(statement) {
			preparation, last, _ := strings.Cut(script, "; CALL")
			if last == "" {
				preparation, last = "", script
			} else {
				last = "CALL" + last
			}
			session.execute("DELETE FROM t; " + preparation)
			session.requireRows("BEGIN; INSERT INTO t VALUES (1); "+last+"; INSERT INTO t VALUES (2); ROLLBACK; SELECT COUNT(*) FROM t", expectedCount)
		}
	}
}

func TestOnlyKeywordsTakeSnapshot(t *testing.T) {
	first, second := newSessionPair(t, "CREATE TABLE t (id INT); CREATE PROCEDURE p() START TRANSACTION WITH CONSISTENT SNAPSHOT")
	for statement, expectedCount := range map[string]string{
		"START TRANSACTION /* consistent */": "1", "START TRANSACTION /*!40100 WITH CONSISTENT SNAPSHOT */": "0", "CALL p()": "0",
	} {
		first.execute("DELETE FROM t; " + statement)
		second.execute("INSERT INTO t VALUES (1)")
		first.requireRows("SELECT COUNT(*) FROM t", expectedCount)
		first.execute("ROLLBACK")
	}
}

func TestOnlyKeywordsConvertColumns(t *testing.T) {
	session := newBinaryTestNode(t).root
	check := func(script, expectedCount string) {
		session.requireRows("DROP TABLE IF EXISTS drugs; "+drugsTable+"; "+script+"; SELECT COUNT(*) FROM drugs WHERE name = 'TEST_1'", expectedCount)
	}
	for _, script := range listEntryPoints("ALTER TABLE drugs ADD n INT, CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_general_ci") {
		check(script, "1")
	}
	check("ALTER TABLE drugs COMMENT 'convert to character set', COLLATE utf8mb4_general_ci", "0")
}

func TestUnimplementedSyntaxIsRefusedBeforeAnyChange(t *testing.T) {
	session := newTestNode(t).root
	session.execute(drugsTable)
	for _, statement := range []string{
		"UPDATE drugs SET dose = DEFAULT(dose) + 1",
		"CREATE USER clerk IDENTIFIED BY 'x' PASSWORD EXPIRE",
		"DELETE FROM drugs PARTITION (p)",
		"UPDATE drugs PARTITION (p) SET dose = 1",
		"INSERT INTO drugs PARTITION (p) VALUES (9, '', 1)",
		"DELETE FROM drugs WHERE id IN (SELECT id FROM (SELECT id FROM drugs PARTITION (p)) AS d)",
		"CREATE TABLE t (id INT) PARTITION BY HASH (id) PARTITIONS 2",
		"ALTER TABLE drugs PARTITION BY HASH (id) PARTITIONS 2",
		"ALTER TABLE drugs ADD n INT REFERENCES drugs (id)",
		"ALTER TABLE drugs MODIFY dose INT REFERENCES drugs (id)",
		"ALTER TABLE drugs CHANGE dose n INT CHECK (n < 99)",
		"ALTER TABLE drugs ALTER CHECK positive NOT ENFORCED",
		"ALTER TABLE drugs ADD n INT, ALTER CONSTRAINT `positive` ENFORCED",
		"ALTER TABLE drugs DISCARD TABLESPACE",
		"ALTER TABLE drugs ADD n INT INVISIBLE",
		"ALTER TABLE drugs ADD s TEXT FULLTEXT KEY",
		"ALTER TABLE drugs ENCRYPTION = 'Y'",
		"CREATE TABLE t (id INT) WITH SYSTEM VERSIONING",
		"CREATE TABLE t (id INT) ENGINE = MERGE UNION = (drugs)",
		"FLUSH TABLES WITH READ LOCK",
		"COMMIT RELEASE",
		"REPLACE INTO drugs VALUES (1, '', 1) RETURNING id",
		"WITH d AS (SELECT 1) SELECT * FROM d AS OF 'x'",
		"SELECT MATCH (name) AGAINST ('a' WITH QUERY EXPANSION) FROM drugs",
		"SELECT * FROM abs(1)",
		"UPDATE t SET n = DEFAULT(id)", "INSERT INTO t (id, n) VALUES (9, DEFAULT(id))", "INSERT INTO t SET id = 9, n = DEFAULT(id)",
		"CREATE USER nurse WITH MAX_USER_CONNECTIONS 1",
		"CREATE USER nurse FAILED_LOGIN_ATTEMPTS 3",
	} {
		session.execute("BEGIN; INSERT INTO drugs VALUES (5, '', 50)")
		session.requireError(statement, mysql.ERNotSupportedYet)
		session.execute("ROLLBACK")
		for _, script := range listEntryPoints(statement) {
			session.requireError(script, mysql.ERNotSupportedYet)
		}
		session.requireRows("SELECT COUNT(*), SUM(dose) FROM drugs", "4 100")
	}
	session.execute("CREATE TABLE t (invisible INT, encryption CHAR(1) CHECK (encryption = 'y'), KEY k (invisible) INVISIBLE) ENCRYPTION = 'N'; " +
		"ALTER TABLE t ALTER INDEX k VISIBLE, ALGORITHM = COPY, ADD connection INT, COMMENT 'partition by'; " +
		"CREATE TABLE u AS SELECT 1 AS n UNION (SELECT 2); CREATE USER nurse PASSWORD EXPIRE NEVER")
}

func TestColumnAttributeKeyIsPrimaryKey(t *testing.T) {
	session := newTestNode(t).root
	session.requireError("CREATE TABLE t (id INT KEY); INSERT INTO t VALUES (1), (1)", mysql.ERDupEntry)
	session.requireError("CREATE TABLE u (n INT); ALTER TABLE u MODIFY n INT KEY; INSERT INTO u VALUES (1), (1)", mysql.ERDupEntry)
	session.requireError("CREATE TABLE v (a INT PRIMARY KEY, b INT KEY)", mysql.ERMultiplePriKey)
	session.requireError("CREATE TABLE v (a INT PRIMARY KEY, b INT, PRIMARY KEY (b))", mysql.ERMultiplePriKey)
}

func TestShowAppliesItsClauses(t *testing.T) {
	session := newTestNode(t).root
	session.execute(drugsTable + "; CREATE INDEX by_name ON drugs (name); CREATE DATABASE other; " +
		"CREATE TRIGGER g BEFORE INSERT ON drugs FOR EACH ROW SET NEW.dose = 1")
	all := session.execute("SHOW INDEX FROM drugs")
	session.requireRows("SHOW INDEX FROM drugs WHERE Key_name = 'by_name'", all[1])
	session.requireRows("SHOW KEYS FROM drugs WHERE Non_unique = 0 AND `Table` LIKE 'd%'", all[0])
	session.requireRows("SHOW INDEX FROM drugs WHERE Key_name = 'absent'")
	session.requireRows("SHOW TABLES LIKE ''")
	session.requireRows("SHOW TRIGGERS FROM other")
	require.Len(t, session.execute("USE other; SHOW TRIGGERS FROM main"), 1)
}

func TestFlushAndAnalyzeCommit(t *testing.T) {
	session := newTestNode(t).root
	session.requireRows("CREATE TABLE t (id INT); BEGIN; INSERT INTO t VALUES (1); FLUSH PRIVILEGES; ROLLBACK; "+
		"BEGIN; INSERT INTO t VALUES (2); ANALYZE TABLE t; ROLLBACK; SELECT COUNT(*) FROM t", "2")
}

func TestValuesTableHoldsEveryRow(t *testing.T) {
	session := newTestNode(t).root
	for rows, expected := range map[string][]string{
		"ROW(1), ROW(300), ROW(70000)":                                 {"1", "300", "70000"},
		"ROW(-1), ROW(18446744073709551615)":                           {"-1", "18446744073709551615"},
		"ROW(NULL), ROW(1.5), ROW(300)":                                {"NULL", "1.5", "300.0"},
		"ROW(1.5), ROW(1.25e0)":                                        {"1.5", "1.25"},
		"ROW(DATE '2024-01-01'), ROW(TIMESTAMP '2024-01-01 10:00:00')": {"2024-01-01 00:00:00", "2024-01-01 10:00:00"},
		"ROW(1), ROW('a')":                                             {"1", "a"},
	} {
		session.requireRows("SELECT * FROM (VALUES "+rows+") AS v", expected...)
		session.requireRows("SELECT n FROM (SELECT COALESCE(n) AS n FROM (VALUES "+rows+") AS v (n)) AS w", expected...)
		session.requireRows("VALUES "+rows, expected...)
	}
	session.requireRows("CREATE TABLE t (id INT PRIMARY KEY, dose INT); INSERT INTO t VALUES (1, 10), (127, 10), (300, 10); "+
		"UPDATE t JOIN (VALUES ROW(1, 5), ROW(300, 500)) AS c (id, dose) ON c.id = t.id SET t.dose = c.dose; SELECT * FROM t", "1 5", "127 10", "300 500")
}

func TestCastAppliesItsCharacterSet(t *testing.T) {
	session := newTestNode(t).root
	session.requireRows("SELECT CAST('Mg' AS CHAR CHARSET binary) = 'mg', LENGTH(CAST('é' AS CHAR CHARSET binary)), "+
		"CAST(12 AS CHAR CHARACTER SET latin1), CAST('a€b' AS CHAR(2) CHARACTER SET ascii)", "0 2 12 a?")
}

func TestUnixTimestampReadsVariable(t *testing.T) {
	session := newTestNode(t).root
	session.requireRows("SET time_zone = '+00:00', @day = DATE '1970-01-02'; "+
		"SELECT UNIX_TIMESTAMP(@day) = 86400, UNIX_TIMESTAMP(CONCAT(@day, ' 00:00:01.5')) = 86401.5, UNIX_TIMESTAMP(@unset) IS NULL", "1 1 1")
}

func TestUnionTakesCollateClauseOfOneSide(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (a VARCHAR(9) COLLATE utf8mb4_general_ci, b VARCHAR(9) COLLATE utf8mb4_unicode_ci); INSERT INTO t VALUES ('Ann', 'ann')")
	session.requireRows("SELECT a FROM t UNION SELECT b COLLATE utf8mb4_unicode_ci FROM t", "Ann")
	session.requireRows("SELECT a COLLATE utf8mb4_bin FROM t UNION SELECT b FROM t", "Ann", "ann")
}

func TestSafeUpdatesClientCanSetItsVariables(t *testing.T) {
	newTestNode(t).root.requireRows("SET SQL_SAFE_UPDATES=1,SQL_SELECT_LIMIT=1000,MAX_JOIN_SIZE=1000000; SELECT @@sql_safe_updates", "1")
}

func TestNationalStringIsNoColumn(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (n TEXT); INSERT INTO t VALUES (N'é')")
	session.requireRows("SELECT N'x', n'y', t.n'alias', n 'alias' FROM t WHERE n = N'é'", "x y é é")
}

func TestChangeTakesAColumnWhoseNameIsAKeyword(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (name TEXT, status INT, `change` INT); ALTER TABLE t CHANGE name value TEXT, CHANGE COLUMN status date INT")
	session.requireRows("SELECT value, date FROM t ORDER BY t.change DESC")
}
