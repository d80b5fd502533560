package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected values of this file are those of MySQL 8.4.

func TestAssignmentsReadTextAsCastDoes(t *testing.T) {
	root := newTestNode(t).root
	for _, test := range []struct {
		columnType, assigned, expected string
		// needsIgnore is true if a strict write refuses the value.
		needsIgnore bool
	}{
		{"DATETIME", "'2024/01/02 09:05:00'", "2024-01-02 09:05:00", false},
		{"DATETIME", `' 2024-1-2 9:05\r'`, "2024-01-02 09:05:00", false},
		{"DATETIME", "'2024-01-02 09:05:00 PM'", "2024-01-02 09:05:00", true},
		{"DATETIME", "'2024-02-30'", "0000-00-00 00:00:00", true},
		{"TIMESTAMP NULL", "'24.1.2'", "2024-01-02 00:00:00", false},
		{"DATE", `CAST('2024/01/02\r' AS BINARY)`, "2024-01-02", false},
		{"DATE", "'2024-01-02x'", "2024-01-02", true},
		{"TIME", `' 9:05:00\r'`, "09:05:00", false},
		{"TIME", "'1 2:03'", "26:03:00", false},
		{"TIME", "'9:05 PM'", "09:05:00", true},
		{"TIME", "'900:00:00'", "838:59:59", true},
		{"YEAR", `'2024\r'`, "2024", false},
		{"YEAR", "'2024x'", "2024", true},
		{"DECIMAL(6,2)", "'1.005 mg'", "1.01", true},
		{"DECIMAL(6,2)", "'-99999x'", "-9999.99", true},
		{"DECIMAL(6,2)", "0x32", "50.00", false},
		{"INT", "CAST('12' AS BINARY)", "12", false},
		{"ENUM('a','b')", "'b '", "b", false},
	} {
		root.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, v " + test.columnType + ")")
		for _, template := range []string{
			"INSERT %s INTO t VALUES (2, %s)", "INSERT %s INTO t SELECT 2, %s", "UPDATE %s t SET id = 2, v = %s",
			"INSERT %s INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE id = 2, v = %s",
		} {
			for _, modifier := range []string{"", "IGNORE"} {
				root.execute("DELETE FROM t; INSERT INTO t (id) VALUES (1)")
				write := fmt.Sprintf(template, modifier, test.assigned)
				if _, err := root.run(write); test.needsIgnore && modifier == "" {
					require.Error(t, err, write)
				} else {
					root.requireRows("/* "+write+" */ SELECT v FROM t WHERE id = 2", test.expected)
				}
			}
		}
	}
}

func TestExplicitKeysAreConvertedLikeOtherValues(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT DEFAULT 0)")
	for assigned, expected := range map[string]string{
		"'17.0'": "17", `'60\r'`: "60", "'1e1'": "10", "'-3.5'": "-4", `JSON_EXTRACT('{"id": 17}', '$.id')`: "17", "CAST('17' AS BINARY(2))": "17",
		"DATE '2024-01-02'": "20240102",
	} {
		root.execute("DELETE FROM t; INSERT INTO t (id) VALUES (" + assigned + "); INSERT INTO t (id) SELECT " + assigned + " ON DUPLICATE KEY UPDATE n = 1")
		root.requireRows("SELECT * FROM t", expected+" 1")
	}
	root.execute("DELETE FROM t")
	root.requireError("INSERT INTO t (id) VALUES ('12-B')", 1366)
	root.requireError("INSERT INTO t (id) SELECT 'P17'", 1366)
	root.requireError("INSERT INTO t (id) VALUES (-99999999999)", 1264)
	root.requireRows("INSERT IGNORE INTO t (id) VALUES ('12-B'), (''), ('0'); SELECT COUNT(*), MIN(id) FROM t", "3 12")
}

func TestOnlyAHexadecimalLiteralIsAssignedAsANumber(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE t (i INT, d DECIMAL(6,2), bytes LONGBLOB); INSERT INTO t SET bytes = '12', i = bytes, d = i;
		INSERT INTO t SELECT bytes, bytes, NULL FROM t; INSERT INTO t SELECT 0x41, 0x41, NULL; INSERT INTO t SET i = 0x42, d = i;
		CREATE FUNCTION identity(n INT) RETURNS INT RETURN n`)
	root.requireRows("SELECT i, d FROM t ORDER BY i", "12 12.00", "12 12.00", "65 65.00", "66 66.00")
	root.requireRows("UPDATE t SET i = CONCAT(bytes, '3'); SELECT i, identity(bytes), identity(0x41) FROM t WHERE i > 0", "123 12 65")
	root.requireRows(`CREATE TABLE u (id INT PRIMARY KEY, n INT); INSERT INTO u VALUES (65, 0);
		INSERT INTO u (id) SELECT 0x41 AS code FROM t WHERE i > 0 ON DUPLICATE KEY UPDATE n = t.i; SELECT * FROM u`, "65 123")
	root.requireRows("UPDATE u SET n = (SELECT 0x31); INSERT INTO u VALUES (66, (SELECT 0x32)); SELECT n FROM u ORDER BY id", "49", "50")
	root.execute("DELIMITER $$\nCREATE PROCEDURE p() BEGIN DECLARE a, b INT DEFAULT 0x41; SELECT MAX(bytes) INTO b FROM t; SELECT a, b; END$$")
	root.requireRows("CALL p()", "65 12")
}

func TestJSONColumnRefusesTimesAndLabels(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE TABLE t (document JSON, urgency ENUM('high')); INSERT INTO t VALUES ('1', 'high')")
	for _, assigned := range []string{"TIME '01:02:03'", "DATE '2024-01-02'", "urgency"} {
		_, err := root.run("UPDATE t SET document = " + assigned)
		require.ErrorContains(t, err, "Invalid JSON text")
	}
}

func TestValuesSeeTheEffectsOfEarlierRows(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT DEFAULT 7);
		CREATE FUNCTION get_next() RETURNS INT READS SQL DATA RETURN (SELECT COALESCE(MAX(n), 0) + 1 FROM t);
		INSERT INTO t (n) VALUES (get_next()), (get_next()), (DEFAULT), ((SELECT get_next()));
		CREATE TRIGGER remember AFTER INSERT ON t FOR EACH ROW SET @last = NEW.n;
		INSERT INTO t (n) VALUES (get_next()), (get_next()); INSERT INTO t (n) VALUES (@last + 10), (@last + 10)`)
	root.requireRows("SELECT GROUP_CONCAT(n ORDER BY id) FROM t", "1,2,7,8,9,10,20,30")
}

func TestInexactOperationsAreRefused(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE TABLE t (id INT, flags BINARY(2), road LINESTRING); INSERT INTO t VALUES (1, '12', ST_GeomFromText('LINESTRING(0 0,3 4)'))")
	for _, refused := range []string{
		"flags & flags", "0x0101 | flags", "~flags", "flags << 1", "BIT_COUNT(flags)", "BIT_OR(flags)", "BIT_AND(flags) OVER ()", "INET6_ATON('::1') & INET6_ATON('::1')",
		"ST_Distance(POINT(0, 1), road)", "ST_Length(ST_GeomFromText('LINESTRING(60 10,61 11)', 4326))",
	} {
		root.requireError("SELECT "+refused+" FROM t", 1235)
		root.requireError("SELECT id FROM t WHERE (SELECT "+refused+" FROM t) = 1", 1235)
	}
	root.requireError("DELETE FROM t WHERE flags & flags = flags", 1235)
	root.requireRows("SELECT flags & 4, 0x03 & 0x01, 1 << flags, ST_Length(road), ST_Distance(POINT(0, 0), POINT(3, 4)) FROM t", "4 1 4096 5 5")
	const stored = `CREATE TABLE u (flags BINARY(2), document JSON, bit_count INT AS (BIT_COUNT(flags)),
		is_x INT AS (CASE document WHEN 'x' THEN 1 ELSE 0 END), KEY (is_x), KEY (bit_count))`
	root.requireError(stored, 1235)
	root.requireError("ALTER TABLE t ADD CHECK (CASE CAST(id AS JSON) WHEN 'null' THEN 0 ELSE 1 END = 1)", 1235)
	root.execute("SET foreign_key_checks = 0, sql_mode = NO_AUTO_VALUE_ON_ZERO; " + stored +
		"; CREATE VIEW v AS SELECT BIT_XOR(flags) AS n FROM t; SET foreign_key_checks = 1, sql_mode = DEFAULT")
	root.requireRows("SHOW CREATE VIEW v; SHOW COLUMNS FROM v; SELECT table_name FROM information_schema.views", "v") // as a dump does
	root.requireError("SELECT * FROM v", 1235)
	root.execute(`INSERT INTO u (flags, document) VALUES ('11', '"y"'); UPDATE u SET flags = '12', document = '"x"'`)
	root.requireRows("SELECT bit_count, is_x FROM u WHERE is_x = 1 AND bit_count = 2", "2 1")
}
