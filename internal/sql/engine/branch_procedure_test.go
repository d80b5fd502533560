package engine

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
)

func TestProcedureOfBranchChangesOnlyThatBranch(t *testing.T) {
	for body, expected := range map[string][]string{
		"DELETE FROM main.t": nil, "INSERT INTO lab.u VALUES (5)": {"1", "5"}, "CALL main.qualified()": nil, "TRUNCATE main.t": nil,
		"INSERT INTO t SELECT main.t.id + 1 FROM main.t": {"1", "2"},
	} {
		for _, call := range []string{"USE main; CALL `main@trial`.tested()", "USE `main@trial`; CALL tested()"} {
			session := newTestNode(t).root
			session.execute(`CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE DATABASE lab; CREATE TABLE lab.u (id INT);
				CREATE PROCEDURE qualified() DELETE FROM main.t; CREATE PROCEDURE tested() ` + body + "; CALL mesh_branch('trial');" + call)
			session.requireRows("SELECT id FROM `main@trial`.t UNION ALL SELECT id FROM `lab@trial`.u", expected...)
			session.requireRows("SELECT id FROM main.t UNION ALL SELECT id FROM lab.u", "1")
			session.requireRows("CALL main.qualified(); SELECT id FROM main.t")
		}
	}
}

func TestProcedureOfBranchPreparesForThatBranch(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE totals (n INT);\nDELIMITER //\nCREATE PROCEDURE run_text(source TEXT) BEGIN " +
		"SET @text = source, @one = 1; PREPARE dynamic FROM @text; EXECUTE dynamic USING @one; END//\nCALL mesh_branch('trial')//")
	session.execute("USE `main@trial`; INSERT INTO t VALUES (1), (2); CALL run_text('INSERT INTO main.totals SELECT COUNT(*) + ? FROM main.t')")
	session.requireRows("SELECT n FROM totals UNION ALL SELECT n FROM main.totals", "3")
	session.requireRows("PREPARE own FROM 'SELECT COUNT(*) FROM main.t'; EXECUTE own", "0")
}

func TestProcedureOfBranchCannotChangeOtherBranch(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE DATABASE lab; CALL mesh_branch('other'); CREATE PROCEDURE fill() INSERT INTO `main@other`.t VALUES (1);" +
		"CREATE PROCEDURE drop_lab() DROP DATABASE lab; CALL mesh_branch('trial')")
	session.requireError("CALL `main@trial`.fill()", mysql.EROptionPreventsStatement)
	session.requireError("CALL `main@trial`.drop_lab()", mysql.EROptionPreventsStatement)
}

func TestStoredObjectsOfBranchReadThatBranch(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1); CREATE TABLE u LIKE t; CREATE DATABASE reports;
		CREATE FUNCTION get_n() RETURNS INT RETURN (SELECT main.t.n FROM main.t); CREATE VIEW reports.plain AS SELECT main.t.* FROM main.t;
		CREATE VIEW reports.nested AS SELECT (SELECT SUM(n) FROM reports.plain) + main.get_n() AS n; CREATE PROCEDURE reports.show_n() SELECT n FROM main.t;
		CREATE TRIGGER fill BEFORE INSERT ON u FOR EACH ROW SET NEW.n = (SELECT n FROM main.t); CREATE USER analyst; CALL mesh_branch('b');` +
		"GRANT SELECT ON `reports@b`.* TO analyst; USE `main@b`; UPDATE t SET n = 5")
	point := node.root.GetLastCommit().String()
	for query, expected := range map[string]string{
		"SELECT n FROM `reports@b`.plain": "5", "SELECT n FROM `reports@b`.nested": "10", "SELECT get_n()": "5", "CALL `reports@b`.show_n()": "5",
		"INSERT INTO u VALUES (1, 0); SELECT n FROM u": "5", "SELECT n FROM `reports@b`.plain AS OF '" + point + "'": "5", "SELECT n FROM reports.nested": "2",
	} {
		node.root.requireRows(query, expected)
	}
	node.openSession("analyst", "reports@b").requireRows("SELECT n FROM plain", "5")
	node.root.requireRows("ALTER TABLE u ADD added INT DEFAULT 3; CREATE VIEW created AS SELECT * FROM main.u; SELECT * FROM created", "1 5 3")
	node.root.requireRows("ALTER VIEW created AS SELECT main.u.added FROM main.u; SELECT * FROM created", "3")
	node.root.requireRows("UPDATE `reports@b`.plain SET n = 7; SELECT n FROM t UNION ALL SELECT n FROM main.t", "7", "1")
}

func TestTriggerOfNodeIsAuthorizedForNodeFromBranch(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u LIKE t; CALL mesh_branch('b'); CREATE USER analyst; GRANT ALL ON `main@b`.* TO analyst; GRANT ALL ON main.u TO analyst")
	analyst := node.openSession("analyst", "main@b")
	analyst.requireError("CREATE TRIGGER clear AFTER INSERT ON main.u FOR EACH ROW DELETE FROM main.t", errorTableDenied)
	analyst.requireError("CREATE TRIGGER main.clear AFTER INSERT ON u FOR EACH ROW DELETE FROM main.t", errorTableDenied)
}
