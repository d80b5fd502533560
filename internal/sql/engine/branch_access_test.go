package engine

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
)

func TestConfinedSessionChangesOnlyItsBranch(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE patients (id INT PRIMARY KEY); CREATE PROCEDURE empty_main() DELETE FROM main.patients; CREATE USER ada`)
	insertion := node.root.execute("INSERT INTO patients VALUES (1); SELECT mesh_last_commit()")[0]
	commitCount := node.root.execute("CALL mesh_branch('trial'); CALL mesh_branch('other'); SELECT COUNT(*) FROM mesh_commits")
	confined := node.openSession(RootAccount, "main@trial")
	confined.ConfineToBranch("Trial")
	confined.requireRows("INSERT INTO patients SELECT id + 1 FROM main.patients; CALL mesh_revert('"+insertion+"'); SELECT * FROM patients", "2")
	confined.execute("CALL mesh_merge('trial', '--dry-run')")
	for _, script := range []string{
		"UPDATE main.patients SET id = 5", "DELETE FROM `main@other`.patients", "TRUNCATE main.patients", "DROP TABLE main.patients",
		"ALTER TABLE main.patients ADD age INT", "CREATE VIEW main.everyone AS SELECT 1", "CREATE DATABASE study", "DROP DATABASE main",
		"CREATE USER eve", "ALTER USER ada IDENTIFIED BY 'one'", "GRANT SELECT ON main.* TO ada", "CALL main.empty_main()",
		"CALL mesh_merge('trial')", "CALL mesh_branch_delete('other')", "CALL main.mesh_revert('" + insertion + "')",
		"PREPARE deletion FROM 'DELETE FROM main.patients'; EXECUTE deletion", "USE main; DELETE FROM patients",
	} {
		confined.requireError(script, mysql.EROptionPreventsStatement)
	}
	node.root.requireRows("SELECT COUNT(*) FROM mesh_commits", commitCount...)
}

func TestCreatorHasItsNodePrivilegesOnItsBranch(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE patients (id INT PRIMARY KEY); CREATE TABLE visits (id INT PRIMARY KEY); CREATE USER ada, bob;
		GRANT SELECT, INSERT ON main.visits TO ada, bob; GRANT EXECUTE ON PROCEDURE main.mesh_branch TO ada`)
	ada := node.openSession("ada", "main")
	const readVisits = "SELECT * FROM `main@study`.visits WHERE id = 1"
	ada.requireRows("CALL mesh_branch('Study'); INSERT INTO `main@study`.visits VALUES (1); "+readVisits, "1")
	ada.requireError("SELECT * FROM `main@study`.patients", 1142)
	ada.requireError("DELETE FROM `main@study`.visits", 1142)
	node.openSession("bob", "main").requireError(readVisits, mysql.ERDBAccessDenied)

	node.root.execute("CALL mesh_branch_refresh('study'); REVOKE INSERT ON main.visits FROM ada")
	ada.requireError("INSERT INTO `main@study`.visits VALUES (2)", 1142)
	for range 5 { // until the plan is cached
		ada.requireRows(readVisits, "1")
	}
	node.root.execute("CALL mesh_branch_delete('study', '--force'); CALL mesh_branch('study')")
	ada.requireError(readVisits, mysql.ERDBAccessDenied)
}

func TestNewAccountGetsNoBranchOfItsDroppedNamesake(t *testing.T) {
	node := newTestNode(t)
	const createAccount = "CREATE USER ada; GRANT SELECT ON main.* TO ada; GRANT EXECUTE ON PROCEDURE main.mesh_branch TO ada"
	node.root.execute("CREATE TABLE t (id INT);" + createAccount)
	node.openSession("ada", "main").execute("CALL mesh_branch('first'); SELECT * FROM `main@first`.t")
	node.root.execute("DROP USER ada;" + createAccount)
	ada := node.openSession("ada", "main")
	ada.requireError("SELECT * FROM `main@first`.t", mysql.ERDBAccessDenied)
	ada.execute("CALL mesh_branch('second'); SELECT * FROM `main@second`.t")
}

func TestTriggerOnBranchLendsNoPrivileges(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE visits (id INT PRIMARY KEY); CREATE PROCEDURE note_visit() SET @count = 0; CREATE DATABASE lab; CREATE TABLE lab.samples (id INT);
		CREATE TRIGGER noted AFTER INSERT ON visits FOR EACH ROW CALL note_visit(); CALL mesh_branch('trial');
		CREATE USER analyst IDENTIFIED BY 'password'; GRANT ALL ON ` + "`main@trial`.* TO analyst")
	analyst := node.openSession("analyst", "main@trial")
	analyst.execute("INSERT INTO visits VALUES (1); DROP PROCEDURE note_visit; CREATE PROCEDURE note_visit() SET @count = (SELECT COUNT(*) FROM lab.samples)")
	analyst.requireError("INSERT INTO visits VALUES (2)", 1044)
}

func TestViewWorksOnTheReadersOwnBranch(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (id INT); INSERT INTO t VALUES (1); CREATE USER designer, ada; GRANT ALL ON main.* TO designer;
		CREATE DEFINER = designer VIEW v AS SELECT id FROM t; GRANT SELECT ON v TO ada; GRANT EXECUTE ON PROCEDURE mesh_branch TO ada;
		CALL mesh_branch('private'); GRANT SELECT ON ` + "`main@private`.v TO ada")
	ada := node.openSession("ada", "main")
	ada.requireRows("CALL mesh_branch('Own'); SELECT * FROM `main@own`.v", "1")
	ada.requireError("SELECT * FROM `main@own`.t", 1142)
	ada.requireError("SELECT * FROM `main@private`.v", 1142)
}

func TestAccountDiscardsOnlyItsOwnBranch(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (id INT); CREATE USER ada; GRANT ALL ON main.* TO ada; CALL mesh_branch('study');
		GRANT EXECUTE ON PROCEDURE mesh_branch TO ada; GRANT EXECUTE ON PROCEDURE mesh_branch_delete TO ada`)
	ada := node.openSession("ada", "main")
	ada.execute("CALL mesh_branch('own'); INSERT INTO `main@own`.t VALUES (1); CALL mesh_branch_delete('OWN', '--force')")
	ada.requireError("CALL mesh_branch_delete('study', '--force')", mysql.ERDBAccessDenied)
	node.root.execute("GRANT DROP ON `main@study`.* TO ada")
	ada.execute("CALL mesh_branch_delete('study', '--force')")
}
