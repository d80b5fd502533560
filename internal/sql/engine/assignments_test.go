package engine

import "testing"

// The expected rows are MySQL 8.4's.
func TestAssignmentReadsSameValuesAsMySQL(t *testing.T) {
	for statement, expected := range map[string]string{
		"UPDATE t p RIGHT JOIN t q ON p.id = q.id SET p.a = p.a + 1, p.b = p.a":             "1 3 2",
		"UPDATE t p LEFT JOIN t q ON p.id = q.id SET p.a = p.a + 1, p.b = p.a":              "1 3 2",
		"UPDATE u LEFT JOIN t USING (id) SET a = a + 1, b = a":                              "1 3 2",
		"UPDATE t LEFT JOIN u USING (id) SET a = a + 1, b = a":                              "1 3 3",
		"UPDATE t LEFT JOIN u ON t.id = u.id SET t.id = 7, b = t.id":                        "7 2 1",
		"UPDATE IGNORE t SET a = NULL, b = a + 4":                                           "1 0 4",
		"SET sql_mode = ''; UPDATE t SET a = NULL, b = a + 4":                               "1 0 4",
		"INSERT IGNORE INTO t VALUES (1, 1, 1) ON DUPLICATE KEY UPDATE a = NULL, b = a + 9": "1 0 9",
		"REPLACE INTO t VALUES (1, 2.6, a * 2)":                                             "1 3 6",
		"REPLACE INTO t SET id = a + 1, a = b + t.id":                                       "1 9 8",
		"REPLACE INTO t (b, a, id) VALUES (DEFAULT, SUBSTRING(b FROM 1 FOR 1), 1)":          "1 8 8",
		"DELETE FROM t; INSERT IGNORE INTO t VALUES (1, 99999999999, a - 1)":                "1 2147483647 2147483646",
	} {
		session := newTestNode(t).root
		session.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b INT DEFAULT 8); INSERT INTO t VALUES (1, 2, 0); CREATE TABLE u AS SELECT id FROM t")
		session.requireRows(statement+"; SELECT * FROM t", expected)
		session.requireError("INSERT INTO t VALUES (2, 2, missing)", 1054)
	}
}

func TestEnumAndJSONHaveImplicitDefaults(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, e ENUM('x', 'y') NOT NULL); INSERT INTO t VALUES (1, 'y'), (2, DEFAULT)")
	session.requireRows("UPDATE t SET e = DEFAULT WHERE id = 1; ALTER TABLE t ADD j JSON NOT NULL; INSERT IGNORE INTO t (id) VALUES (3);"+
		"INSERT IGNORE INTO t (id, j) VALUES (4, NULL), (5, '[1.0]'); SELECT e, j FROM t", "x null", "x null", "x null", "x null", "x [1.0]")
	session.requireError("UPDATE t SET e = NULL", 1048)
}

func TestYearAcceptsJSONNumber(t *testing.T) {
	newTestNode(t).root.requireRows(`CREATE TABLE t (y YEAR, j JSON); INSERT INTO t (j) VALUES ('5'), ('2020.6'), ('"2022"');
		UPDATE t SET y = j; SELECT y FROM t ORDER BY y`, "2005", "2021", "2022")
}

func TestCopyKeepsScaledDouble(t *testing.T) {
	newTestNode(t).root.requireRows(`CREATE TABLE a (id INT PRIMARY KEY, v DOUBLE(30,25)); CREATE TABLE b LIKE a;
		INSERT INTO a WITH RECURSIVE n AS (SELECT 0 i UNION ALL SELECT i + 1 FROM n WHERE i < 2999) SELECT i, i * 1e-12 / 7 FROM n;
		INSERT INTO b SELECT * FROM a; SELECT SUM(CONCAT(a.v) = CONCAT(b.v)) FROM a JOIN b USING (id)`, "3000")
}

func TestCreatedColumnKeepsOnUpdateAndComment(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, n INT COMMENT 'mesh:merge=max', changed DATETIME(3) ON UPDATE CURRENT_TIMESTAMP(3));
		INSERT INTO t VALUES (1, 0, '2020-01-01'); CREATE TABLE copied AS SELECT n, changed AS stamp FROM t; UPDATE copied SET n = 1`)
	session.requireRows("SELECT YEAR(stamp) > 2020 FROM copied", "1")
	session.requireRows("SELECT column_comment FROM information_schema.columns WHERE table_name = 'copied' AND column_name = 'n'", "mesh:merge=max")
}

func TestSubstitutedNullKeepsUpdateTimeOfUnchangedRow(t *testing.T) {
	newTestNode(t).root.requireRows(`CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, changed DATETIME ON UPDATE CURRENT_TIMESTAMP); INSERT INTO t VALUES (1, 0, '2020-01-01');
		INSERT IGNORE INTO t (id, a) VALUES (1, 1) ON DUPLICATE KEY UPDATE a = NULL; UPDATE IGNORE t SET a = NULL; SELECT YEAR(changed) FROM t`, "2020")
}

func TestNullIsRefusedBeforeALaterAssignment(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b INT); INSERT INTO t VALUES (1, 1, 1)")
	statements := []string{
		"UPDATE t SET a = NULL, a = 3", "UPDATE t JOIN t AS u USING (id) SET u.a = NULL, u.a = 3",
		"INSERT INTO t VALUES (1, 1, 1) ON DUPLICATE KEY UPDATE a = NULL, a = 3",
	}
	for _, statement := range statements {
		session.requireError(statement, 1048)
	}
	session.execute("UPDATE t SET b = NULL, b = 2; UPDATE t LEFT JOIN t AS u ON u.id = t.id + 1 SET u.a = NULL, u.a = 3")
	session.execute("CREATE TRIGGER set_b BEFORE UPDATE ON t FOR EACH ROW SET NEW.b = 5")
	for _, statement := range statements {
		session.requireRows("UPDATE t SET a = 1;"+statement+"; SELECT a FROM t", "3")
	}
}

func TestYearZeroHasFourDigits(t *testing.T) {
	newTestNode(t).root.requireRows("CREATE TABLE t (y YEAR); INSERT INTO t VALUES (0); SELECT y, y + 0 FROM t", "0000 0")
}
