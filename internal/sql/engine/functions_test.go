package engine

import (
	"testing"
)

const feeFunction = `CREATE TABLE fees (id INT PRIMARY KEY, fee INT); INSERT INTO fees VALUES (1, 10);
	CREATE FUNCTION get_fee(sought INT) RETURNS INT RETURN (SELECT fee FROM fees WHERE id = sought)`

const countingFunction = "\nDELIMITER $$\nCREATE FUNCTION raise_fee() RETURNS INT BEGIN UPDATE main.fees SET fee = fee + 1; RETURN ROW_COUNT(); END$$\nDELIMITER ;\n"

func TestFunctionReplicatesAndReverts(t *testing.T) {
	clinic := newTestNode(t)
	clinic.root.execute(feeFunction)
	laptop := clinic.newPeer()
	laptop.root.requireRows("SELECT get_fee(1)", "10")
	laptop.root.execute("CREATE OR REPLACE FUNCTION get_fee(sought INT) RETURNS INT RETURN 0")
	clinic.syncWith(laptop)
	clinic.root.requireRows("SELECT get_fee(1)", "0")
	laptop.root.requireRows("CALL mesh_revert(mesh_last_commit()); SELECT get_fee(1)", "10")

	clinic.root.execute("CREATE FUNCTION get_name() RETURNS TEXT RETURN 'clinic'")
	laptop.root.execute("CREATE FUNCTION get_name() RETURNS TEXT RETURN 'laptop'")
	clinic.syncWith(laptop)
	clinic.root.requireRows("SELECT get_name()", laptop.root.execute("SELECT get_name()")...)
	clinic.root.requireRows("SELECT kind FROM mesh_conflicts", "schema")
}

func TestFunctionOnBranchUsesOnlyThatBranch(t *testing.T) {
	root := newTestNode(t).root
	root.execute(feeFunction + ";" + countingFunction + "CALL mesh_branch('trial'); USE `main@trial`; UPDATE fees SET fee = 20")
	root.requireRows("CREATE FUNCTION get_double() RETURNS INT RETURN 2 * get_fee(1); SELECT get_double(), main.get_fee(1)", "40 10")
	root.requireRows("SELECT raise_fee(); SELECT get_fee(1), main.get_fee(1)", "21 10")
	root.requireRows("USE main; CALL mesh_merge('trial'); SELECT raise_fee(), get_double()", "1 44")
}

func TestFunctionPrivileges(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(feeFunction + `; CREATE FUNCTION get_own() RETURNS INT SQL SECURITY INVOKER RETURN (SELECT fee FROM fees);
		CREATE VIEW v AS SELECT get_fee(1); CREATE USER ada IDENTIFIED BY 'secret'; GRANT SELECT ON v TO ada; GRANT EXECUTE ON PROCEDURE main.get_fee TO ada`)
	ada := node.openSession("ada", "main")
	ada.requireError("SELECT get_fee(1)", 1370)
	ada.requireRows("SELECT * FROM v", "10")
	ada.requireRows("SHOW FUNCTION STATUS")
	node.root.execute("GRANT EXECUTE ON FUNCTION main.get_fee TO ada; GRANT EXECUTE ON FUNCTION main.get_own TO ada")
	ada.requireRows("SELECT get_fee(1)", "10")
	for _, denied := range []string{"SELECT get_own()", "SELECT get_fee(get_own())", "SELECT get_fee((SELECT id FROM fees))", "SELECT get_fee(1) FROM fees"} {
		ada.requireError(denied, 1142)
	}
	for _, denied := range []string{"DROP FUNCTION get_fee", "SHOW CREATE FUNCTION get_fee", "CREATE FUNCTION f() RETURNS INT RETURN 1"} {
		ada.requireError(denied, 1142)
	}
	node.root.execute("REVOKE EXECUTE ON FUNCTION main.get_fee FROM ada; GRANT CREATE ROUTINE ON main.* TO ada; GRANT EXECUTE ON FUNCTION main.f TO ada")
	ada.requireError("SELECT get_fee(1)", 1370)
	ada.requireError("CREATE OR REPLACE FUNCTION get_fee() RETURNS INT RETURN 1", 1142)
	ada.requireError("CREATE DEFINER = root FUNCTION f() RETURNS INT RETURN (SELECT fee FROM fees); SELECT f()", 1142)
	node.root.execute("DROP FUNCTION f; GRANT EXECUTE ON FUNCTION main.f TO ada")
	ada.requireRows("CREATE FUNCTION f() RETURNS INT RETURN (SELECT COUNT(*) FROM information_schema.columns WHERE table_name = 'fees'); SELECT f()", "0")
}

func TestStoredExpressionCannotCallFunction(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE FUNCTION twice(n INT) RETURNS INT DETERMINISTIC RETURN 2 * n; CREATE TABLE t (a INT)")
	for _, refused := range []string{
		"CREATE TABLE u (a INT CHECK (twice(a) > 0))", "CREATE TABLE u (a INT, b INT AS (main.twice(a)))", "CREATE TABLE u (a INT DEFAULT (twice(1)))",
		"ALTER TABLE t ADD CHECK (twice(a) > 0)", "ALTER TABLE t ADD b INT AS (twice(a))", "ALTER TABLE t ALTER a SET DEFAULT (1 + twice(1))",
	} {
		root.requireError(refused, 1235)
	}
}

func TestVariableHasCollationOfDatabase(t *testing.T) {
	newTestNode(t).root.requireRows(`CREATE FUNCTION is_open(state TEXT, exact TEXT COLLATE utf8mb4_bin) RETURNS TEXT RETURN CONCAT(state = 'open', exact = 'open');
		SELECT is_open('OPEN', 'OPEN')`, "10")
}
