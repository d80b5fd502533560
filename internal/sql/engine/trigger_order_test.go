package engine

import "testing"

func TestRevertedDropKeepsTheOrderOfTriggers(t *testing.T) {
	for _, drop := range []string{"DROP TABLE t", "DROP TRIGGER a", "DROP TRIGGER c"} {
		session := newTestNode(t).root
		session.execute(`CREATE TABLE t (id INT PRIMARY KEY, fired TEXT);
			CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW SET NEW.fired = CONCAT(NEW.fired, 'a');
			CREATE TRIGGER c BEFORE INSERT ON t FOR EACH ROW SET NEW.fired = CONCAT(NEW.fired, 'c');
			CREATE TRIGGER d BEFORE INSERT ON t FOR EACH ROW SET NEW.fired = CONCAT(NEW.fired, 'd');
			CREATE TRIGGER b BEFORE INSERT ON t FOR EACH ROW PRECEDES d SET NEW.fired = CONCAT(NEW.fired, 'b')`)
		for range 2 {
			session.execute("CALL mesh_revert('" + session.execute(drop + "; SELECT mesh_last_commit()")[0] + "')")
			session.requireRows("REPLACE INTO t VALUES (1, ''); SELECT fired FROM t", "acbd")
		}
	}
}
