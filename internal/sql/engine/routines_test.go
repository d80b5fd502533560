package engine

import "testing"

func TestTriggerNeedsOnlyItsCreatorsPrivileges(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (n INT); CREATE TABLE log (n INT); CREATE PROCEDURE empty_log() DELETE FROM log;
		CREATE USER ada; GRANT INSERT, TRIGGER ON main.t TO ada; GRANT SELECT ON main.log TO ada`)
	ada := node.openSession("ada", "main")
	for _, body := range []string{
		"INSERT INTO log VALUES (1)", "UPDATE log SET n = 1", "BEGIN IF NEW.n THEN DELETE FROM log; END IF; END", "CALL empty_log()",
		"SET NEW.n = (SELECT MAX(n) FROM t)", "BEGIN DECLARE n INT DEFAULT ((SELECT MAX(n) FROM t)); END",
	} {
		ada.requireError("DELIMITER //\nCREATE TRIGGER logging BEFORE INSERT ON t FOR EACH ROW "+body, 1142)
	}
	node.root.execute("CREATE TRIGGER logging AFTER INSERT ON t FOR EACH ROW INSERT INTO log VALUES (NEW.n)")
	ada.requireRows("INSERT INTO t VALUES (1), (2); SELECT n FROM log ORDER BY n", "1", "2")
}

func TestRoutinesRefuseWhatTheyCannotRun(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	for script, number := range map[string]int{
		"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.absent = 1":                  1054,
		"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW BEGIN SELECT 1; END":                 1415,
		"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW IF NEW.n THEN SET NEW.n = 1; END IF": 1235,
		"CREATE TRIGGER kept AFTER INSERT ON t FOR EACH ROW SET @n = 1// RENAME TABLE t TO u":  1235,
		"CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW FOLLOWS absent SET @n = 1":            1105,
		"CREATE PROCEDURE p() BEGIN SELECT 1; SELECT 2; END// CALL p()":                        1235,
	} {
		session.requireError("DELIMITER //\n"+script, number)
	}
}
