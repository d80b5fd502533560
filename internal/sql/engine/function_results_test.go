package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigestsAreCoercible(t *testing.T) {
	session := newBinaryTestNode(t).root
	session.execute(`CREATE TABLE t (digest TEXT COLLATE utf8mb4_unicode_ci, body TEXT, name TEXT COLLATE utf8mb4_general_ci);
		INSERT INTO t VALUES (UPPER(MD5('x')), 'x', 'x')`)
	for _, condition := range []string{
		"digest = MD5(body)", "digest = MD5(name)", "digest IN (SELECT MD5(name) FROM t)", "digest = (SELECT MD5(body) FROM t)",
		"CONCAT(digest, SHA(name), SHA2(body, 256), HEX(body), TO_BASE64(name)) LIKE '9d%'", "MD5(name) <> UPPER(MD5(name))",
		"HEX(CONCAT(digest, name)) <> digest",
	} {
		session.requireRows("SELECT COUNT(*) FROM t WHERE "+condition, "1")
	}
}

func TestTimeToSecOmitsTheFraction(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (at TIME(6), seconds DECIMAL(9,1) AS (TIME_TO_SEC(at))); INSERT INTO t (at) VALUES ('00:01:00.6')")
	session.requireRows("SELECT TIME_TO_SEC(at) * 1000000 + MICROSECOND(at), TIME_TO_SEC('-00:00:01.9'), seconds FROM t", "60600000 -1 60.6")
}

func TestTimeToSecKeepsTheFractionInStoredExpressions(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, at TIME(3), seconds DECIMAL(9,3) AS (TIME_TO_SEC(at)) STORED,
		milliseconds INT AS (CAST(TIME_TO_SEC(at) * 1000 AS SIGNED)) VIRTUAL, UNIQUE (milliseconds), CHECK (TIME_TO_SEC(at) > 0), CHECK (TIME_TO_SEC(at) <= 1));
		INSERT INTO t (id, at) VALUES (1, '00:00:00.345'), (2, '00:00:00.5'); UPDATE t SET at = '00:00:00.6' WHERE id = 2`)
	session.requireRows("SELECT seconds, milliseconds FROM t ORDER BY id", "0.345 345", "0.600 600")
	session.requireRows("SELECT id FROM t WHERE milliseconds = 345", "1")
	session.requireError("INSERT INTO t (id, at) VALUES (3, '00:00:01.5')", 3819)
	session.requireRows("ALTER TABLE t ADD CHECK (TIME_TO_SEC(at) > 0.1), ADD copied DOUBLE AS (TIME_TO_SEC(at)); SELECT copied FROM t WHERE id = 1", "0.345")
}

func TestDigestsHaveTheCollationOfTheConnection(t *testing.T) {
	session := newBinaryTestNode(t).root
	session.execute(`SET NAMES utf8mb4 COLLATE utf8mb4_general_ci;
		CREATE TABLE t (name TEXT, digest TEXT COLLATE utf8mb4_unicode_ci, exact TEXT); INSERT INTO t VALUES ('a', UPPER(MD5('a')), UPPER(MD5('a')));
		CREATE VIEW v AS SELECT MD5(name) AS hashed, LEFT(MD5(name), 4) AS prefix, HEX(digest) AS code FROM t`)
	const digest = "'0CC175B9C0F1B6A831C399E269772661'"
	for query, expected := range map[string]string{
		"SELECT 1 FROM v WHERE hashed = " + digest:                         "1",
		"SELECT 1 FROM v WHERE prefix = '0CC1'":                            "1",
		"SELECT 1 FROM t WHERE MD5(name) LIKE '0CC1%'":                     "1",
		"SELECT MD5(name) AS hashed FROM t HAVING hashed = " + digest:      "1",
		"SELECT 1 FROM t WHERE digest = (SELECT MAX(MD5(name)) FROM t)":    "1",
		"SELECT 1 FROM t WHERE digest IN (SELECT hashed FROM v)":           "1",
		"SELECT 1 FROM t JOIN v ON hashed = digest":                        "1",
		"SELECT 1 FROM t JOIN v ON hashed = exact":                         "0",
		"SELECT 1 FROM t WHERE exact = (SELECT MAX(MD5(name)) FROM t)":     "0",
		"SELECT 1 FROM t WHERE exact IN (SELECT MD5(name) FROM t)":         "0",
		"SELECT 1 FROM t WHERE exact LIKE MD5(name)":                       "0",
		"SELECT digest FROM t UNION SELECT hashed FROM v":                  "1",
		"SELECT exact FROM t UNION SELECT hashed FROM v":                   "2",
		"SELECT digest FROM t UNION SELECT code FROM v":                    "2",
		"SELECT 1 FROM t WHERE (SELECT MAX(MD5(name)) FROM t) = " + digest: "1",
		"SELECT MAX(MD5(name)) AS hashed FROM t HAVING hashed = " + digest: "1",
	} {
		t.Run(query, func(t *testing.T) {
			require.Equal(t, []string{expected}, session.execute("SELECT COUNT(*) FROM ("+query+") AS found"))
		})
	}
	session.requireRows("SET NAMES utf8mb3; SELECT COUNT(*) FROM t JOIN v ON hashed = exact", "0")
	session.requireRows("SELECT hashed IN (exact, 'x'), hashed IN (SELECT exact FROM t), hashed = (SELECT exact FROM t) FROM t, v", "0 0 0")
}

func TestUnionAllTakesTheCollateClauseOfAnyQuery(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (a TEXT COLLATE utf8mb4_general_ci, b TEXT COLLATE utf8mb4_0900_as_cs); INSERT INTO t VALUES ('a', 'A')")
	for index := range 3 {
		queries := []string{"SELECT a", "SELECT b", "SELECT b"}
		queries[index] += " COLLATE utf8mb4_unicode_ci"
		session.requireRows("SELECT COUNT(*) FROM ("+strings.Join(queries, " AS name FROM t UNION ALL ")+" FROM t) AS names WHERE name = 'a'", "3")
	}
}

func TestUnixTimestampOfWholeSecondsIsAnInteger(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`SET time_zone = '+00:00'; CREATE TABLE t (at DATETIME, exact DATETIME(3)); INSERT INTO t VALUES ('2020-01-01', '2020-01-01 00:00:00.5');
		CREATE TABLE u AS SELECT UNIX_TIMESTAMP(at) AS a, UNIX_TIMESTAMP(NOW()) AS b, UNIX_TIMESTAMP(CURRENT_TIMESTAMP) AS c, UNIX_TIMESTAMP(exact) AS d FROM t`)
	session.requireRows("SELECT data_type FROM information_schema.columns WHERE table_name = 'u' ORDER BY column_name", "bigint", "bigint", "bigint", "decimal")
	session.requireRows("SELECT a, d FROM u", "1577836800 1577836800.500")
	session.execute("CREATE TABLE v (id INT PRIMARY KEY, at DATETIME, stamp TIMESTAMP, note TEXT); INSERT INTO v VALUES (1, '2020-01-01', NULL, '')")
	session.execute("INSERT INTO v (id) SELECT 1 ON DUPLICATE KEY UPDATE note = UNIX_TIMESTAMP(at)")
	session.requireRows("SELECT note, UNIX_TIMESTAMP(COALESCE(at, stamp)) FROM v", "1577836800 1577836800")
	session.requireRows("SELECT UNIX_TIMESTAMP(known) FROM (SELECT COALESCE(at, stamp) AS known FROM v) AS d", "1577836800")
	session.requireRows("SELECT LENGTH(CURRENT_TIMESTAMP + 0), LENGTH(NOW(3) + 0)", "14 18")
}

func TestBetweenComparesJSONWithTextBoundsAsText(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (data JSON); INSERT INTO t VALUES ('{"n": 2, "s": "b"}')`)
	session.requireRows(`SELECT data->'$.n' BETWEEN '1' AND '3', data->'$.n' BETWEEN 1 AND 10, data->'$.s' BETWEEN '"a"' AND '"c"',
		data->'$.s' BETWEEN 'a' AND 'c', data->>'$.s' BETWEEN 'a' AND 'c' FROM t`, "1 1 1 0 1")
}

func TestExtremaOfTheEnumErrorValue(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, e ENUM('a', 'b')); INSERT IGNORE INTO t VALUES (1, 'unknown'), (2, 'b')")
	session.requireRows("SELECT CONCAT('[', MIN(e), ']'), MAX(e) FROM t", "[] b")
	session.requireRows("SELECT CONCAT('[', MAX(e) OVER (ORDER BY id), ']') FROM t ORDER BY id", "[]", "[b]")
}

func TestListWithNullIsHashed(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
	session.requireRows("SELECT id FROM t WHERE id IN (NULL, 1, 3) AND id > 0 ORDER BY id", "1", "3")
	session.requireRows("SELECT id FROM t WHERE id NOT IN (1, NULL, 3)")
	session.requireRows("SELECT id FROM t WHERE id IN (1, 3, NULL) IS NULL", "2")
	plan := strings.Join(session.execute("EXPLAIN PLAN SELECT id FROM t WHERE id IN (1, NULL, 3)"), "\n")
	require.Contains(t, plan, "HASH IN (1, 3)")
	require.NotContains(t, plan, "NULL")
}

func TestUpsertOfJSONNumberTypeSetsTheUpdateTime(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, data JSON, at DATETIME DEFAULT '2001-01-01' ON UPDATE CURRENT_TIMESTAMP); INSERT INTO t (id, data) VALUES (1, '[1]'), (2, '[1]')")
	session.execute("INSERT INTO t (id, data) VALUES (1, '[1.0]'), (2, '[ 1 ]') ON DUPLICATE KEY UPDATE data = VALUES(data)")
	session.requireRows("SELECT data, at > '2001-01-01' FROM t ORDER BY id", "[1.0] 1", "[1] 0")
}

// The expected rows are those of MariaDB 10.11.
func TestCharKeepsItsCharacterSet(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (code INT, letter TEXT AS (CHAR(code USING latin1))); INSERT INTO t (code) VALUES (233)")
	session.requireRows("SELECT letter, CHAR(code USING latin1), CHAR(233 USING utf16), HEX(CHAR(code USING utf32)) FROM t", "é é é 000000E9")
	session.requireRows("SELECT LOWER(CHAR(code - 168 USING utf8mb4)), CHAR(code USING utf8mb4), HEX(CHAR(code USING binary)) FROM t", "a NULL E9")
	session.requireRows("SELECT CHAR(65, NULL, 66 USING utf16)", "AB")
	session.requireError("SELECT CHAR(65 USING ucs2)", 1235)
}

// The expected rows are those of MariaDB 10.11.
func TestConstantQuotientKeepsItsDigitsInAFilter(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (n INT PRIMARY KEY, d DOUBLE(9,2)); INSERT INTO t VALUES (10, 10)")
	for _, condition := range []string{
		"n = 10 / 3 * 3", "d = 10 / 3 * 3", "n * 2 = 10 / 3 * 2 * 3", "n * (1 / 3) = 3.3333", "ROUND(n / 3, 6) = ROUND(10 / 3, 6)", "n = -(10 / 3) * -3",
		"n NOT IN (10 / 3 * 3, 5)", "n * 1e0 / 3 < 10 / 3 + 0.00001", "n * 0.33331e0 < 10 / 3", "n * 0.333331e0 < 10 / 3",
	} {
		for range 5 { // a plan is reused after a few executions
			session.requireRows("SELECT n FROM t WHERE "+condition, "10")
		}
	}
}

func TestDerivedDigestTakesTheCollationOfAColumnInEachOperator(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (name TEXT, digest VARCHAR(40) COLLATE utf8mb4_unicode_ci); INSERT INTO t VALUES ('a', UPPER(MD5('a')));
		CREATE VIEW v AS SELECT MD5(name) AS hashed, 'X' AS letter FROM t; CREATE VIEW nested AS SELECT * FROM v`)
	for _, connection := range []string{"utf8mb4 COLLATE utf8mb4_bin", "utf8mb3"} {
		session.execute("SET NAMES " + connection)
		for _, condition := range []string{
			"hashed IN (digest, 'x')", "digest IN (hashed, 'x')", "digest LIKE CONCAT(hashed, '%')", "hashed BETWEEN digest AND digest",
			"CASE hashed WHEN digest THEN 1 END", "STRCMP(hashed, digest) = 0", "LOCATE(hashed, digest)", "(hashed, 1) = (digest, 1)",
			"digest IN (SELECT hashed FROM nested)", "digest IN (SELECT * FROM (SELECT '0cc175b9c0f1b6a831c399e269772661' UNION ALL SELECT 'x') AS listed)",
			"digest IN (SELECT * FROM (SELECT LOWER('0CC175B9C0F1B6A831C399E269772661')) AS listed)",
			"hashed IN (SELECT digest FROM t)", "COALESCE(hashed, '') = digest", "CONCAT(letter, digest) = CONCAT('x', hashed)",
		} {
			session.requireRows("SELECT COUNT(*) FROM t, nested WHERE "+condition, "1")
		}
	}
}

func TestDateFormatHasTheCollationOfTheConnection(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (folded TEXT COLLATE utf8mb4_unicode_ci, exact TEXT); INSERT INTO t VALUES ('%p', '%p')")
	const query = "SELECT DATE_FORMAT('2020-01-01', folded) = 'am', DATE_FORMAT('2020-01-01', exact) = 'am', TIME_FORMAT('01:00', exact) = 'am' FROM t"
	session.requireRows("SET NAMES utf8mb4 COLLATE utf8mb4_bin;"+query, "0 0 0")
	session.requireRows("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci;"+query, "1 1 1")
	session.requireRows("SELECT DATE_FORMAT('2020-01-01', '%p') LIKE 'a%', half = 'am' FROM (SELECT DATE_FORMAT('2020-01-01', '%p') AS half) AS d", "1 1")
}

func TestQuoteOfNullIsTheWordNull(t *testing.T) {
	newTestNode(t).root.requireRows("SELECT CONCAT('(', QUOTE(NULL), ',', QUOTE(7), ')')", "(NULL,'7')")
}
