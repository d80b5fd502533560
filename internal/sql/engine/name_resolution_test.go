package engine

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sql/backend"
)

const errorTableDenied = 1142

func TestWriteTellsViewFromTableOfSameName(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE all_patients (id INT PRIMARY KEY, name TEXT); INSERT INTO all_patients VALUES (1, 'a'), (2, 'b');
		CREATE VIEW patients AS SELECT * FROM all_patients; CREATE DATABASE archive; CREATE TABLE archive.patients LIKE all_patients;
		INSERT INTO archive.patients VALUES (2, 'archived')`)
	const join = " archive.patients JOIN main.patients ON archive.patients.id = main.patients.id "
	root.requireError("UPDATE"+join+"SET archive.patients.name = 'x'", mysql.ERNotSupportedYet)
	root.requireError("DELETE archive.patients FROM"+join, mysql.ERNotSupportedYet)
	root.requireRows(`UPDATE main.patients SET name = (SELECT name FROM archive.patients WHERE archive.patients.id = main.patients.id);
		SELECT name FROM all_patients`, "NULL", "archived")
	root.requireRows(`DELETE FROM main.patients WHERE EXISTS (SELECT 1 FROM archive.patients WHERE archive.patients.id = main.patients.id);
		SELECT id FROM all_patients`, "1")
}

func TestNamesOfStatementDoNotCaptureThoseOfView(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0); CREATE TABLE allowed (id INT PRIMARY KEY); INSERT INTO allowed VALUES (1);
		CREATE VIEW v AS SELECT id, n, (SELECT COUNT(*) FROM allowed old WHERE old.id = t.id) AS total FROM t
			WHERE EXISTS (SELECT 1 FROM allowed new WHERE new.id = t.id) WITH CHECK OPTION;
		CREATE VIEW outer_view AS SELECT id, n FROM v WHERE (WITH allowed AS (SELECT 2 AS id) SELECT v.total) = 0`)
	for _, statement := range []string{
		"WITH allowed AS (SELECT 2 AS id) DELETE FROM v", "WITH t AS (SELECT 2 AS id, 0 AS n) UPDATE v SET n = 1",
		"UPDATE v SET n = (WITH allowed AS (SELECT 2 AS id) SELECT v.total)", "DELETE FROM outer_view",
	} {
		root.requireError(statement, mysql.ERNotSupportedYet)
	}
	root.requireError("INSERT INTO v (id, n) VALUES (3, 0)", errorCheckOptionFailed)
	root.requireRows(`WITH chosen AS (SELECT 1 AS id) UPDATE v SET n = (SELECT v.total FROM (SELECT 2 AS id) mesh_view_table_1) WHERE id IN (SELECT chosen.id FROM chosen);
		SELECT n FROM t`, "1", "0")
}

func TestTriggerChecksViewsThatFollowIt(t *testing.T) {
	for _, body := range []string{"DELETE FROM staging", "UPDATE staging SET id = id + 1", "INSERT INTO staging VALUES (5)", "INSERT INTO copies SELECT id FROM hidden"} {
		node := newTestNode(t)
		node.root.execute(`CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE u LIKE t; CREATE DATABASE scratch; CREATE USER analyst;
			GRANT SELECT ON main.t TO analyst; GRANT SELECT ON main.u TO analyst; GRANT ALL ON scratch.* TO analyst`)
		analyst := node.openSession("analyst", "scratch")
		analyst.execute(`CREATE TABLE runs (id INT); CREATE TABLE copies (id INT); CREATE TRIGGER run AFTER INSERT ON runs FOR EACH ROW ` + body + `;
			CREATE VIEW staging AS SELECT * FROM main.t; CREATE SQL SECURITY INVOKER VIEW hidden AS SELECT * FROM main.u`)
		node.root.execute("REVOKE SELECT ON main.u FROM analyst")
		analyst.requireError("INSERT INTO runs VALUES (1)", errorTableDenied)
		node.root.requireError("INSERT INTO scratch.runs VALUES (1)", errorTableDenied)
		node.root.execute("GRANT ALL ON main.* TO analyst; INSERT INTO scratch.runs VALUES (1)")
	}
}

func TestMissingDefinerHasNoPrivileges(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE copies (id INT); CREATE USER owner@localhost, owner; GRANT ALL ON main.* TO owner@localhost, owner;
		CREATE DEFINER = owner@localhost FUNCTION count_rows() RETURNS INT RETURN (SELECT COUNT(*) FROM t); CREATE PROCEDURE copy_rows() INSERT INTO copies VALUES (1);
		CREATE DEFINER = owner@localhost TRIGGER called AFTER INSERT ON t FOR EACH ROW CALL copy_rows();
		CREATE DEFINER = owner@localhost TRIGGER direct AFTER DELETE ON t FOR EACH ROW DELETE FROM copies;
		INSERT INTO t VALUES (1); SELECT count_rows(); DROP USER owner@localhost`)
	node.root.requireError("SELECT count_rows()", mysql.ERDBAccessDenied)
	node.root.requireError("INSERT INTO t VALUES (2)", mysql.ERDBAccessDenied)
	node.root.requireRows("DELETE FROM t; SELECT COUNT(*) FROM copies", "0")
}

func TestGrantOnNewHolderOfNameHidesDroppedTable(t *testing.T) {
	for _, successor := range []string{
		"CREATE VIEW t AS SELECT 1 AS id", "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE VIEW t AS SELECT 1 AS id; DROP VIEW t", "CREATE TABLE t (id INT PRIMARY KEY); DROP TABLE t",
	} {
		node := newTestNode(t)
		node.root.execute(`CREATE TABLE t (id INT PRIMARY KEY, diagnosis TEXT); CREATE USER nurse, auditor; GRANT SELECT ON main.t TO nurse;
			GRANT SELECT ON main.mesh_conflicts TO nurse; GRANT SELECT ON main.mesh_conflict_authors TO nurse; GRANT SELECT ON main.* TO auditor; INSERT INTO t VALUES (1, 'a')`)
		past, peer := "SELECT diagnosis FROM t AS OF '"+node.root.GetLastCommit().String()+"'", node.newPeer()
		peer.root.execute("UPDATE t SET diagnosis = 'b'")
		node.root.execute("DROP TABLE t")
		node.syncWith(peer)
		nurse, auditor := node.openSession("nurse", "main"), node.openSession("auditor", "main")
		nurse.requireRows("SELECT COUNT(*) FROM mesh_conflicts", "1")
		node.root.execute(successor)
		nurse.requireError(past, errorTableDenied)
		nurse.requireRows("SELECT id FROM mesh_conflicts UNION SELECT 1 FROM mesh_conflict_authors")
		auditor.requireRows(past, "a")
		auditor.requireRows("SELECT COUNT(*) FROM mesh_conflicts", "1")
	}
}

func TestGrantOnOtherDatabaseShowsNothingOfMain(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE PROCEDURE hash_chart(chart TEXT) SELECT 'key'; CREATE DATABASE website; CREATE TABLE website.pages (id INT PRIMARY KEY);
		CREATE USER editor; GRANT ALL ON website.* TO editor; INSERT INTO website.pages VALUES (1)`)
	editor, point := node.openSession("editor", "website"), node.root.GetLastCommit().String()
	editor.requireError("SELECT message FROM mesh_commits", mysql.ERDBAccessDenied)
	for _, listing := range []string{
		"routines WHERE routine_schema", "parameters WHERE specific_schema", "schemata WHERE schema_name", "tables WHERE table_schema", "columns WHERE table_schema",
	} {
		editor.requireRows("SELECT COUNT(*) FROM pages AS OF '"+point+"', information_schema."+listing+" = 'main'", "0")
		editor.requireRows("CREATE OR REPLACE FUNCTION count_objects() RETURNS INT RETURN (SELECT COUNT(*) FROM information_schema."+listing+" = 'main'); SELECT count_objects()", "0")
	}
	node.root.execute("GRANT SELECT ON main.mesh_commits TO editor")
	editor.requireRows("SELECT COUNT(*) > 0 FROM mesh_commits", "1")
}

func TestForeignKeyErrorQuotesOnlyReadableValue(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9) UNIQUE); CREATE TABLE u (code VARCHAR(9), FOREIGN KEY (code) REFERENCES t (code));
		INSERT INTO t VALUES (1, 'secret'); INSERT INTO u VALUES ('secret'); CREATE VIEW v AS SELECT id FROM t;
		CREATE USER clerk; GRANT SELECT, DELETE ON main.v TO clerk; GRANT DELETE ON main.t TO clerk`)
	for _, statement := range []string{"DELETE FROM v", "DELETE FROM t"} {
		require.NotContains(t, node.openSession("clerk", "main").requireError(statement, mysql.ERRowIsReferenced2).Message, "secret")
		require.Contains(t, node.root.requireError(statement, mysql.ERRowIsReferenced2).Message, "secret")
	}
}

func TestOwnPasswordResetNeedsCreateUser(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER nurse IDENTIFIED BY 'first'")
	nurse := node.openSession("nurse", "")
	for _, statement := range []string{"SET PASSWORD = 'x'", "SET PASSWORD FOR nurse = 'x'", "ALTER USER USER() IDENTIFIED BY 'x'", "ALTER USER nurse@'%' IDENTIFIED BY 'x'"} {
		nurse.requireError(statement, mysql.ERSpecifiedAccessDenied)
	}
	nurse.execute("SET PASSWORD = 'second' REPLACE 'first'")
	node.root.execute("GRANT CREATE USER ON *.* TO nurse")
	nurse.execute("SET PASSWORD = 'third'")
}

func TestRefusedFunctionWritesChangeNothing(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0); CREATE TABLE u LIKE t; INSERT INTO u VALUES (1, 0);
		CREATE PROCEDURE add_one() UPDATE t SET n = n + 1; CREATE PROCEDURE read_n(OUT result INT) SET result = (SELECT n FROM t);
		CREATE VIEW v AS SELECT 1`)
	for _, definition := range []string{
		"CREATE FUNCTION take() RETURNS INT BEGIN CALL add_one(); RETURN 1; END", "CREATE FUNCTION peek() RETURNS INT BEGIN DECLARE n INT; CALL read_n(n); RETURN n; END",
		"CREATE FUNCTION add_branch() RETURNS INT BEGIN CALL mesh_branch('b'); RETURN 1; END",
	} {
		_, err := root.Execute(t.Context(), definition, RowHandler{})
		require.NoError(t, err)
	}
	root.execute("ALTER VIEW v AS SELECT take()")
	root.RefuseFunctionWrites()
	for _, query := range []string{"SELECT take()", "SELECT * FROM v", "SELECT take() FROM u FOR UPDATE"} {
		root.requireError(query, 1792)
	}
	_, err := root.run("SELECT add_branch()")
	require.Error(t, err)
	root.requireError("USE `main@b`", mysql.ERBadDb)
	root.requireRows("SELECT peek() FROM u FOR UPDATE", "0")
}

// The statement that is planned differs from the one that was authorized, as if the two stages had resolved a name differently.
func TestRowWriterRefusesUnauthorizedTable(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u LIKE t; INSERT INTO u VALUES (1); CREATE USER ada; GRANT ALL ON main.t TO ada; GRANT SELECT ON main.u TO ada")
	s := node.openSession("ada", "main")
	for _, text := range []string{"DELETE FROM u", "UPDATE u SET id = 2", "INSERT INTO u VALUES (2)"} {
		err := s.runCommand(t.Context(), text, func(ctx *sql.Context) error {
			authorized, _, _ := s.parseText(ctx, "DELETE FROM t", false)
			planned, _, _ := s.parseText(ctx, text, false)
			planned.isAuthorized = true
			_, err := s.runWrite(ctx, backend.Statement{IsWrite: true}, func() (resultSet, error) {
				_, err := s.collectResult(ctx, authorized)
				require.NoError(t, err)
				return s.collectResult(ctx, planned)
			})
			return err
		})
		require.ErrorContains(t, err, "not authorized to write", text)
	}
}

func TestSyncedRevocationStopsRunningProcedure(t *testing.T) {
	for revocation, expected := range map[string]string{"REVOKE INSERT ON main.* FROM ada": "errno 1142", "DROP USER ada": "errno 1045"} {
		node := newTestNode(t)
		node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE USER ada; GRANT SELECT, INSERT, DELETE, EXECUTE ON main.* TO ada;\n" +
			"DELIMITER //\nCREATE PROCEDURE replace_row() BEGIN DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (2); END//")
		peer := node.newPeer()
		node.root.execute("BEGIN; SELECT id FROM t FOR UPDATE")
		finish := node.openSession("ada", "main").startWaiting("CALL replace_row()")
		peer.root.execute(revocation)
		node.syncWith(peer)
		node.root.Close() // a command would load the accounts
		require.Contains(t, strings.Join(finish(), ""), expected)
		node.openSession(RootAccount, "main").requireRows("SELECT id FROM t")
	}
}

func TestValuesAndSortKeysNameColumnsOfWrittenView(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE t (id INT PRIMARY KEY, a TEXT, b TEXT, hidden TEXT DEFAULT ('secret'));
		CREATE VIEW swapped AS SELECT id, a AS b, b AS a FROM t; CREATE VIEW ranked AS SELECT id, a, 1 AS level FROM t`)
	root.requireRows("INSERT INTO swapped SET id = 1, a = 'x', b = CONCAT(a, '1'); INSERT INTO swapped (id, a, b) VALUES (2, 'y', swapped.a); SELECT a, b FROM t", "x1 x", "y y")
	root.requireError("INSERT INTO swapped VALUES (3, hidden, '')", mysql.ERBadFieldError)
	root.requireError("INSERT INTO swapped VALUES (3, t.hidden, '')", mysql.ERBadFieldError)
	root.requireRows("UPDATE ranked SET a = 'last' ORDER BY (level), id DESC LIMIT 1; SELECT a FROM t", "x1", "last")
	root.requireRows("DELETE FROM ranked ORDER BY level, id DESC LIMIT 1; SELECT id FROM t", "1")
}

func TestConflictShowsNewKeyOnlyOfReadableParent(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE patients (id INT PRIMARY KEY); CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id));
		INSERT INTO patients VALUES (1); CREATE USER clerk; GRANT SELECT ON main.visits TO clerk; GRANT SELECT ON main.mesh_conflicts TO clerk`)
	peer := node.newPeer()
	peer.root.execute("INSERT INTO visits VALUES (1, 1), (2, NULL); INSERT INTO patients VALUES (2); UPDATE visits SET patient_id = 2 WHERE id = 2")
	node.root.execute("UPDATE patients SET id = 987654321; INSERT INTO patients VALUES (2)")
	node.syncWith(peer)
	const query = "SELECT GROUP_CONCAT(detail), COUNT(*) FROM mesh_conflicts WHERE kind = 'foreign_key'"
	require.Contains(t, node.root.execute(query)[0], "987654321")
	clerk := node.openSession("clerk", "main")
	require.Contains(t, clerk.execute(query)[0], "parent_moved")
	require.NotContains(t, clerk.execute(query)[0], "987654321")
	node.root.execute("GRANT SELECT ON main.patients TO clerk")
	require.Equal(t, node.root.execute(query), clerk.execute(query))
}
