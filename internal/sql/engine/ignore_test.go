package engine

import "testing"

func TestIgnoreStoresNearestValue(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ columnType, assigned, expected string }{
		{"VARCHAR(3)", "'ééééé'", "ééé"},
		{"VARCHAR(3) CHARACTER SET latin1", "'abcéd'", "abc"},
		{"VARCHAR(3) CHARACTER SET ascii", "'abcé'", "abc"},
		{"DECIMAL(4,1) UNSIGNED", "99999", "999.9"},
		{"CHAR(3)", "123456", "123"},
		{"VARCHAR(4)", "DATE '2024-01-01'", "2024"},
		{"VARBINARY(3)", "12.345", "12."},
		{"INT UNSIGNED", "-1", "0"},
		{"BIGINT UNSIGNED", "'-7'", "0"},
		{"TINYINT", "-300", "-128"},
		{"DECIMAL(4,1)", "12345.6", "999.9"},
		{"DECIMAL(4,1)", "-999.99", "-999.9"},
		{"DECIMAL(2,2)", "'7'", "0.99"},
		{"SET('a','b','c')", "'a,z,c'", "a,c"},
		{"SET('a','b','c')", "9", "a"},
		{"TIME", "'-900:00:00'", "-838:59:59"},
	} {
		session := newTestNode(t).root
		session.execute("CREATE TABLE t (id INT PRIMARY KEY, v " + test.columnType + "); INSERT INTO t (id) VALUES (1), (2)")
		for _, write := range []string{
			"UPDATE IGNORE t SET v = " + test.assigned + " WHERE id = 1",
			"INSERT IGNORE INTO t (id) VALUES (2) ON DUPLICATE KEY UPDATE v = " + test.assigned,
			"INSERT IGNORE INTO t VALUES (3, " + test.assigned + ")",
			"INSERT IGNORE INTO t SELECT 4, " + test.assigned,
		} {
			if warnings := session.execute(write + "; SHOW WARNINGS"); len(warnings) != 1 {
				t.Errorf("%s: expected one warning, got %q", write, warnings)
			}
		}
		session.requireRows("SELECT v FROM t", test.expected, test.expected, test.expected, test.expected)
	}
}

func TestIgnoreRefusesValueOutsideSignDigitsOrCharacterSet(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		columnType, assigned string
		expectedNumber       int
	}{
		{"DECIMAL(4,1) UNSIGNED", "-1", 1264},
		{"FLOAT(5,2)", "999.996", 1264},
		{"VARCHAR(3) CHARACTER SET ascii", "'aé'", 1366},
		{"VARCHAR(3) CHARACTER SET ascii", "'aébcd'", 1366},
	} {
		session := newTestNode(t).root
		session.execute("CREATE TABLE t (id INT PRIMARY KEY, v " + test.columnType + "); INSERT INTO t (id) VALUES (1)")
		session.requireError("UPDATE IGNORE t SET v = "+test.assigned, test.expectedNumber)
		session.requireError("INSERT IGNORE INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE v = "+test.assigned, test.expectedNumber)
		session.requireError("INSERT IGNORE INTO t VALUES (2, NULL), (3, "+test.assigned+")", test.expectedNumber)
		session.requireRows("SELECT * FROM t WHERE v IS NOT NULL")
	}
}

func TestIgnoreKeepsDefaults(t *testing.T) {
	t.Parallel()
	newTestNode(t).root.requireRows(`CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, b INT DEFAULT 5, a INT DEFAULT (b + 1), c INT AS (a * 2));
		INSERT IGNORE INTO t VALUES (DEFAULT, 1, DEFAULT, DEFAULT), (NULL, DEFAULT, DEFAULT, DEFAULT), (0, '2', 1.5, DEFAULT);
		UPDATE IGNORE t SET b = DEFAULT WHERE b = 2; SELECT a, b, c FROM t ORDER BY id`, "2 1 4", "6 5 12", "2 5 4")
}
