package engine

import "testing"

func TestDivisionByZeroFailsStrictWrites(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, divisor INT NOT NULL, dose DECIMAL(6,2));
		CREATE TABLE derived (id INT PRIMARY KEY, ratio DOUBLE AS (1 / id));
		CREATE TRIGGER copy_id AFTER DELETE ON t FOR EACH ROW INSERT INTO derived (id) VALUES (1 DIV OLD.divisor);
		INSERT INTO t VALUES (1, 2, 1), (2, 0, 1); BEGIN; INSERT INTO t VALUES (3, 4, 1)`)
	for _, write := range []string{
		"INSERT INTO t VALUES (4, 1, 1), (5, 1, 1 / 0)", "REPLACE INTO t VALUES (1, 1 DIV 0, 1)", "UPDATE t SET dose = 1e0 / divisor",
		"UPDATE t SET dose = dose % divisor", "UPDATE t SET dose = MOD(7, divisor)", "UPDATE t SET dose = 9 WHERE 1 / divisor > 0",
		"INSERT INTO t SELECT id + 10, 1, 1 / divisor FROM t", "INSERT INTO t VALUES (2, 0, 0) ON DUPLICATE KEY UPDATE dose = 1 / divisor",
		"INSERT INTO derived (id) VALUES (0)", "DELETE FROM t", "CREATE TABLE quotient AS SELECT 1 / divisor AS q FROM t",
	} {
		session.requireError(write, 1365)
	}
	session.requireError("SELECT * FROM quotient", 1146)
	session.requireRows("SELECT id, dose, 1 DIV divisor FROM t", "1 1.00 0", "2 1.00 NULL", "3 1.00 0")
	session.requireRows(`UPDATE t SET dose = 1 / divisor WHERE divisor <> 0 AND 1 / divisor > 0; UPDATE t SET dose = IF(divisor = 0, 7, dose / divisor);
		INSERT INTO t VALUES (4, 0, 1 / NULLIF(0, 0)); INSERT IGNORE INTO t VALUES (5, 0, 1 / 0); UPDATE IGNORE t SET dose = 1 / 0 WHERE id = 3;
		SET sql_mode = ''; INSERT INTO t VALUES (6, 0, 1 / 0); SELECT dose FROM t`, "0.25", "7.00", "NULL", "NULL", "NULL", "NULL")
}
