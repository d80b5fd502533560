package engine

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

const privilegeSchema = `CREATE TABLE t (id INT PRIMARY KEY, a INT); CREATE TABLE u (id INT PRIMARY KEY, b INT); CREATE TABLE audit (n INT);
CREATE TABLE audited (id INT PRIMARY KEY); CREATE DATABASE other; CREATE TABLE other.t (id INT PRIMARY KEY, a INT);
INSERT INTO t VALUES (1, 1); INSERT INTO u VALUES (1, 1); INSERT INTO other.t VALUES (1, 1);
CREATE VIEW v AS SELECT id FROM t; CREATE SQL SECURITY INVOKER VIEW w AS SELECT id FROM t; CREATE VIEW vw AS SELECT id FROM w;
CREATE VIEW foreign_view AS SELECT id FROM other.t; CREATE PROCEDURE p() DELETE FROM t; CREATE PROCEDURE record() INSERT INTO audit VALUES (2);
CREATE TRIGGER g AFTER INSERT ON audited FOR EACH ROW INSERT INTO audit SELECT a FROM other.t;
CREATE TRIGGER h AFTER DELETE ON audited FOR EACH ROW CALL record(); INSERT INTO audited VALUES (9); CREATE USER ada`

// privilegeCases has, for each script, the privileges that it needs: it must run with them all, and fail without any one.
var privilegeCases = []struct{ script, privileges string }{
	{"SELECT * FROM t", "SELECT t"},
	{"SELECT * FROM other.t", "SELECT other.t"},
	{"SELECT 1 FROM u ORDER BY (SELECT a FROM t)", "SELECT t, SELECT u"},
	{"SELECT id FROM u GROUP BY id HAVING SUM(b) > (SELECT a FROM t)", "SELECT t, SELECT u"},
	{"SELECT SUM(b) OVER (ORDER BY (SELECT a FROM t)) FROM u", "SELECT t, SELECT u"},
	{"SELECT 1 FROM u JOIN u x ON x.b > ALL (SELECT a FROM t)", "SELECT t, SELECT u"},
	{"SELECT 1 UNION SELECT a FROM t", "SELECT t"},
	{"SET @x = (SELECT a FROM t)", "SELECT t"},
	{"EXPLAIN SELECT * FROM t", "SELECT t"},
	{"PREPARE s FROM 'SELECT * FROM t'; EXECUTE s", "SELECT t"},
	{"WITH t AS (SELECT * FROM t) SELECT * FROM t", "SELECT t"},
	{"WITH main AS (SELECT 1) SELECT * FROM main.t", "SELECT t"},
	{"WITH x AS (SELECT * FROM t), t AS (SELECT 1) SELECT * FROM x", "SELECT t"},
	{"WITH t AS (SELECT * FROM u) SELECT * FROM t", "SELECT u"},
	{"WITH RECURSIVE r (n) AS (SELECT id FROM u UNION SELECT n + 1 FROM r WHERE n < 3) SELECT * FROM r", "SELECT u"},
	{"SELECT * FROM (WITH t AS (SELECT 1) SELECT * FROM t) x, t", "SELECT t"},

	{"INSERT INTO t VALUES (2, 2)", "INSERT t"},
	{"INSERT INTO t SELECT id + 1, b FROM u", "INSERT t, SELECT u"},
	{"INSERT INTO t SELECT id + 1, a FROM t", "INSERT t, SELECT t"},
	{"INSERT INTO t WITH t AS (SELECT 2, 2) SELECT * FROM t", "INSERT t"},
	{"INSERT INTO t VALUES (2, 2) RETURNING a", "INSERT t, SELECT t"},
	{"REPLACE INTO t VALUES (1, 2)", "INSERT t, DELETE t"},
	{"INSERT INTO t VALUES (1, 2) ON DUPLICATE KEY UPDATE a = 5", "INSERT t, UPDATE t"},
	{"INSERT INTO t VALUES (1, 2) ON DUPLICATE KEY UPDATE a = VALUES(a)", "INSERT t, UPDATE t"},
	{"INSERT INTO t VALUES (1, 2) ON DUPLICATE KEY UPDATE a = a + 1", "INSERT t, UPDATE t, SELECT t"},

	{"UPDATE t SET a = 2", "UPDATE t"},
	{"UPDATE t SET a = a + 1", "UPDATE t, SELECT t"},
	{"UPDATE t x SET a = 2 WHERE x.id = 1", "UPDATE t, SELECT t"},
	{"UPDATE t SET a = 2 ORDER BY a LIMIT 1", "UPDATE t, SELECT t"},
	{"UPDATE t SET a = (SELECT MAX(id) FROM u)", "UPDATE t, SELECT u"},
	{"UPDATE t SET a = (SELECT a FROM u)", "UPDATE t, SELECT t, SELECT u"},
	{"UPDATE t, u SET a = b", "UPDATE t, SELECT u"},
	{"UPDATE t JOIN u USING (id) SET t.a = u.b", "UPDATE t, SELECT t, SELECT u"},
	{"UPDATE t NATURAL JOIN u SET a = 2", "UPDATE t, SELECT t, SELECT u"},
	{"UPDATE t JOIN u ON t.id = u.id SET a = 2, b = 2", "UPDATE t, UPDATE u, SELECT t, SELECT u"},
	{"UPDATE t x, t y SET x.a = y.id", "UPDATE t, SELECT t"},
	{"UPDATE t, other.t o SET o.a = 2", "UPDATE other.t, SELECT t"},
	{"UPDATE t, (SELECT b FROM u) x SET a = b", "UPDATE t, SELECT u"},
	{"DELETE FROM t", "DELETE t"},
	{"DELETE FROM t WHERE a = 1", "DELETE t, SELECT t"},
	{"DELETE t FROM t JOIN u ON t.id = u.id", "DELETE t, SELECT t, SELECT u"},
	{"DELETE FROM t, u USING t JOIN u ON t.id = u.id", "DELETE t, DELETE u, SELECT t, SELECT u"},

	{"SELECT * FROM v", "SELECT v"},
	{"SELECT * FROM foreign_view", "SELECT foreign_view"},
	{"SELECT * FROM w", "SELECT w, SELECT t"},
	{"SELECT * FROM vw", "SELECT vw"},
	{"SELECT * FROM v, t", "SELECT v, SELECT t"},
	{"CREATE VIEW x AS SELECT * FROM t", "CREATE VIEW *, SELECT t"},
	{"CREATE OR REPLACE VIEW v AS SELECT id FROM u", "CREATE VIEW *, DROP v, SELECT u"},
	{"CREATE TABLE x LIKE t", "CREATE *, SELECT t"},
	{"CREATE TABLE x (id INT, FOREIGN KEY (id) REFERENCES t (id))", "CREATE *, REFERENCES t"},
	{"ALTER TABLE u ADD FOREIGN KEY (b) REFERENCES other.t (id)", "ALTER u, REFERENCES other.t"},
	{"DROP TABLE u", "DROP u"},

	{"INSERT INTO audited VALUES (1)", "INSERT audited"},
	{"DELETE FROM audited", "DELETE audited"},
	{"CALL p()", "EXECUTE *, DELETE t"},
	{"CREATE TRIGGER x BEFORE INSERT ON u FOR EACH ROW SET NEW.b = (SELECT id FROM w)", "TRIGGER u, UPDATE u, SELECT w, SELECT t"},
	{"CREATE TRIGGER x BEFORE UPDATE ON u FOR EACH ROW SET @b = OLD.b", "TRIGGER u, SELECT u"},
	{"CREATE TRIGGER x AFTER INSERT ON u FOR EACH ROW INSERT INTO t VALUES (NEW.id, 1)", "TRIGGER u, SELECT u, INSERT t"},
	{"CREATE TRIGGER x AFTER INSERT ON u FOR EACH ROW SET @b = SUBSTRING(NEW.b FROM 1 FOR 2)", "TRIGGER u, SELECT u"},
	{"CREATE TRIGGER x BEFORE UPDATE ON u FOR EACH ROW SET NEW.b = NEW.b + 1", "TRIGGER u, SELECT u, UPDATE u"},
	{"CREATE TRIGGER x BEFORE INSERT ON u FOR EACH ROW UPDATE t SET a = a + 1", "TRIGGER u, UPDATE t, SELECT t"},
	{"CREATE TRIGGER x BEFORE INSERT ON u FOR EACH ROW SET GLOBAL max_connections = 5", "TRIGGER u, SUPER *.*"},
	{"CREATE TRIGGER other.x BEFORE INSERT ON t FOR EACH ROW SET NEW.a = (SELECT MAX(a) FROM t)", "TRIGGER other.t, SELECT other.t, UPDATE other.t"},
	{"DROP TRIGGER g", "TRIGGER audited"},
}

func formatGrant(privilege string) string {
	separator := strings.LastIndex(privilege, " ")
	return "GRANT " + privilege[:separator] + " ON " + privilege[separator+1:] + " TO ada"
}

func TestStatementsNeedExactlyTheirPrivileges(t *testing.T) {
	t.Parallel()
	for _, testCase := range privilegeCases {
		t.Run(testCase.script, func(t *testing.T) {
			node := newTestNode(t)
			node.root.execute(privilegeSchema + "; GRANT SELECT ON audit TO ada")
			ada, privileges := node.openSession("ada", "main"), strings.Split(testCase.privileges, ", ")
			for omitted := 0; omitted <= len(privileges); omitted++ {
				node.root.execute("REVOKE ALL, GRANT OPTION FROM ada; GRANT SELECT ON audit TO ada")
				for index, privilege := range privileges {
					if index != omitted {
						node.root.execute(formatGrant(privilege))
					}
				}
				if omitted == len(privileges) {
					ada.execute(testCase.script)
					break
				}
				// These make each table visible, and allow none of the scripts.
				node.root.execute("GRANT INDEX ON main.* TO ada; GRANT INDEX ON other.* TO ada")
				ada.requireError(testCase.script, 1142)
			}
		})
	}
}

// No statement may take the name of a common table expression for the table that it hides, or write through a query.
func TestQueriesGiveNoAccessToTheirNamesakes(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; UPDATE t SET a = 77; GRANT INDEX ON main.* TO ada; GRANT ALL ON u TO ada; GRANT SELECT, DROP ON v TO ada")
	ada := node.openSession("ada", "main")
	const with = "WITH t AS (SELECT 1 AS id, 5 AS a) "
	for _, script := range []string{
		with + "UPDATE t SET a = 2", with + "DELETE FROM t", with + "DELETE t FROM t, u", with + "UPDATE t, u SET a = 2", with + "INSERT INTO t VALUES (2, 2)",
		with + "UPDATE u SET b = (SELECT a FROM t)", with + "UPDATE u, t SET b = a", with + "INSERT INTO u VALUES (2, (SELECT a FROM t))",
		with + "INSERT INTO u VALUES (1, 1) ON DUPLICATE KEY UPDATE b = (SELECT a FROM t)",
		with + "INSERT INTO u VALUES (3, 1) RETURNING (SELECT a FROM t)", with + "UPDATE u SET b = 1 RETURNING (SELECT a FROM t)",
		with + "SELECT 1 UNION SELECT a FROM t", with + "SELECT 100 AS n UNION SELECT 6 ORDER BY n > (SELECT a FROM t) DESC, n * (SELECT a - 50 FROM t) DESC LIMIT 0",
		with + "SELECT * FROM JSON_TABLE((SELECT JSON_ARRAY(a) FROM t), '$[*]' COLUMNS (n INT PATH '$')) j",
		with + "SELECT * FROM u, LATERAL (SELECT a FROM t) x", with + "SELECT * FROM (VALUES ROW((SELECT a FROM t))) x",
		with + "(SELECT a FROM t)", with + "SELECT * FROM (WITH x AS (SELECT a FROM t) SELECT * FROM x) y",
		with + "SELECT * FROM (WITH t AS (SELECT a FROM t) SELECT * FROM t) y",
		"WITH RECURSIVE t (a) AS (SELECT (SELECT a FROM t) UNION SELECT 1) SELECT * FROM t",
		"WITH RECURSIVE t (a) AS (SELECT a FROM t UNION SELECT a FROM t) SELECT * FROM t",
		"PREPARE `SELECT 1` FROM 'SELECT a FROM t'; SELECT 1",
		"UPDATE v SET id = 2", "DELETE FROM v", "INSERT INTO v VALUES (2)", "DELETE v FROM v, u", "UPDATE v, u SET v.id = 2", "TRUNCATE v",
		"UPDATE (SELECT * FROM v) x SET id = 2", "DELETE x FROM (SELECT * FROM v) x",
	} {
		node.root.execute("DELETE FROM u; INSERT INTO u VALUES (1, 1)")
		rows, _ := ada.run(script)
		require.NotContains(t, strings.Join(append(rows, node.root.execute("SELECT * FROM u")...), " "), "77", script)
		require.Equal(t, []string{"1 77"}, node.root.execute("SELECT * FROM t"), script)
	}
}

func TestViewHasTheCurrentPrivilegesOfItsDefiner(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + `; CREATE DATABASE own; GRANT ALL ON own.* TO ada; GRANT SELECT ON main.t TO ada;
		CREATE USER bob; GRANT SELECT ON own.* TO bob; CREATE DEFINER = bob VIEW own.declared AS SELECT * FROM main.t`)
	ada, bob := node.openSession("ada", "own"), node.openSession("bob", "own")
	ada.execute("CREATE DEFINER = root VIEW report AS SELECT a FROM main.t")
	bob.requireRows("SELECT * FROM report", "1")
	bob.requireError("SELECT * FROM declared", 1044)
	node.root.execute("REVOKE SELECT ON main.t FROM ada")
	ada.requireError("SELECT * FROM report", 1044)
	bob.requireError("SELECT * FROM report", 1044)
}

func TestViewIsAuthorizedInItsOwnDatabaseAndBranch(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; CREATE VIEW qualified AS SELECT id FROM main.t; CALL mesh_branch('study'); GRANT ALL ON other.* TO ada; GRANT SELECT ON main.w TO ada")
	node.openSession("ada", "other").requireError("SELECT * FROM main.w", 1142)
	node.root.execute("GRANT SELECT ON main.t TO ada; REVOKE ALL ON other.* FROM ada; GRANT SELECT ON other.x TO ada")
	node.openSession("ada", "other").requireRows("SELECT * FROM main.w", "1")

	node.root.execute("CREATE USER bob; GRANT ALL ON `main@study`.* TO bob")
	bob := node.openSession("bob", "main@study")
	bob.requireRows("SELECT * FROM v", "1")
	node.root.execute("INSERT INTO main.t (id) VALUES (7); CALL mesh_branch('second'); CREATE VIEW `main@study`.outside AS SELECT id FROM `main@second`.t")
	bob.requireRows("SELECT * FROM qualified", "1")
	bob.requireError("SELECT * FROM outside", 1044)
	bob.requireError("CREATE TRIGGER x BEFORE INSERT ON u FOR EACH ROW SET NEW.b = (SELECT id FROM outside)", 1044)
}

func TestViewIsIndependentOfTheCurrentDatabase(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; GRANT SELECT ON v TO ada")
	ada := node.openSession("ada", "")
	ada.requireRows("SELECT id, DATABASE() FROM main.v WHERE DATABASE() IS NULL", "1 NULL")
	ada.requireError("SELECT * FROM main.v, tables", 1046)
	for _, database := range []string{"", "other"} {
		node.openSession(RootAccount, database).requireRows("SELECT table_name FROM information_schema.views ORDER BY 1", "foreign_view", "v", "vw", "w")
	}
}

func TestRoleOfRoleGivesItsPrivileges(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; CREATE ROLE a, b, c; GRANT SELECT ON t TO a; GRANT a TO b; GRANT b TO c; GRANT c TO a, ada")
	ada := node.openSession("ada", "main")
	ada.requireRows("SELECT * FROM t", "1 1")
	node.root.execute("REVOKE a FROM b")
	ada.requireError("SELECT * FROM t", 1044)
}

func TestTriggerCallsProceduresAsItsDefiner(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; GRANT ALL ON u TO ada; GRANT EXECUTE, CREATE ROUTINE, ALTER ROUTINE ON main.* TO ada")
	node.openSession("ada", "main").execute(`CREATE PROCEDURE fill(OUT n INT) SET n = 5; CREATE TRIGGER x BEFORE INSERT ON u FOR EACH ROW CALL fill(NEW.b);
		DROP PROCEDURE fill; CREATE PROCEDURE fill(OUT n INT) SELECT a INTO n FROM t`)
	node.root.requireError("INSERT INTO u VALUES (2, 0)", 1142)
	node.root.requireRows("GRANT SELECT ON t TO ada; INSERT INTO u VALUES (2, 0); SELECT b FROM u WHERE id = 2", "1")
}

func TestDefinitionsAreListedByPrivilege(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; GRANT ALL ON u TO ada; CREATE TRIGGER own BEFORE INSERT ON u FOR EACH ROW SET NEW.b = 1")
	ada := node.openSession("ada", "main")
	ada.requireRows("SELECT trigger_name FROM information_schema.triggers", "own")
	require.Len(t, ada.execute("SHOW TRIGGERS"), 1)
	ada.requireError("SHOW CREATE VIEW v", 1142)
	ada.requireRows("SHOW TABLES", "u")
	ada.requireRows("SELECT table_name FROM information_schema.tables WHERE table_schema = 'main'", "u")
	for _, script := range []string{"SHOW GRANTS", "SHOW GRANTS FOR ada"} {
		require.Len(t, ada.execute(script), 2)
	}
	ada.requireError("SHOW GRANTS FOR root", 1044)
	node.root.execute("GRANT SELECT, SHOW VIEW ON main.* TO ada")
	ada.requireRows("SELECT table_name FROM information_schema.views WHERE table_name IN ('v', 'w') ORDER BY 1", "v", "w")
}

func TestSuperCoversNoTable(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; GRANT PROCESS, SUPER ON *.* TO ada; CREATE USER bob; GRANT ALL ON *.* TO bob; REVOKE DELETE ON *.* FROM bob")
	ada, bob := node.openSession("ada", "main"), node.openSession("bob", "main")
	for _, script := range []string{"SELECT * FROM t", "SELECT * FROM v", "DROP TABLE t", "CALL mesh_branch('x')", "CREATE USER eve", "GRANT SELECT ON t TO ada"} {
		ada.requireError(script, 1142)
	}
	ada.execute("SET GLOBAL max_connections = @@GLOBAL.max_connections; KILL QUERY 1000")
	bob.requireError("DELETE FROM t", 1142)
	bob.requireRows("SELECT * FROM t", "1 1")
}

func TestSessionConfinedToBranchSetsNoGlobalVariable(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CALL mesh_branch('trial')")
	confined := node.openSession(RootAccount, "main@trial")
	confined.ConfineToBranch("trial")
	for _, script := range []string{"SET GLOBAL max_connections = @@GLOBAL.max_connections", "SET @x = 1, @@GLOBAL.max_connections = @@GLOBAL.max_connections"} {
		confined.requireError(script, 1290)
	}
}

func TestSessionsDoNotShareTheRoutinesTable(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema)
	ada := node.openSession("ada", "")
	for _, table := range []string{"routines", "parameters"} {
		// The analyzer has run for root's statement, and its rows are not read yet, when ada plans the same table.
		query := "SELECT specific_name FROM information_schema." + table
		node.root.execute("DROP PROCEDURE p; CREATE PROCEDURE p(n INT) SELECT 1")
		expected := node.root.execute(query)
		require.NotEmpty(t, expected)
		require.NoError(t, node.root.runCommand(t.Context(), query, func(ctx *sql.Context) error {
			analyzed, err := node.executor.AnalyzeQuery(ctx, query)
			require.NoError(t, err)
			require.Empty(t, ada.execute(query))
			rows, err := node.executor.Analyzer.ExecBuilder.Build(ctx, analyzed, nil)
			require.NoError(t, err)
			actual, err := sql.RowIterToRows(ctx, rows)
			require.Len(t, actual, len(expected))
			return err
		}))
	}
}

func TestPrivilegeOnCurrentDatabaseIsNotGlobal(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; CALL mesh_branch('trial'); GRANT INSERT ON main.t TO ada; CREATE USER bob; GRANT SELECT ON *.* TO bob;" +
		"GRANT ALL ON other.* TO ada WITH GRANT OPTION; GRANT ALL ON `main@trial`.* TO ada WITH GRANT OPTION; GRANT CREATE ON fresh.* TO ada")
	for _, database := range []string{"other", "main@trial"} {
		ada := node.openSession("ada", database)
		for script, number := range map[string]int{
			"DROP DATABASE main": 1044, "DROP SCHEMA IF EXISTS main": 1044, "CREATE DATABASE study": 1044, "ALTER DATABASE main COLLATE utf8mb4_bin": 1044,
			"PREPARE s FROM 'DROP DATABASE main'; EXECUTE s": 1044, "CREATE PROCEDURE remove() DROP DATABASE main; CALL remove()": 1044,
			"GRANT SELECT ON *.* TO ada": 1142, "GRANT ALL ON *.* TO ada": 1142, "REVOKE SELECT ON *.* FROM bob": 1142,
			"GRANT USAGE ON *.* TO ada WITH GRANT OPTION": 1142, "GRANT USAGE ON *.* TO ada": 1142, "GRANT CLONE_ADMIN ON *.* TO ada": 1142, "REVOKE ALL, GRANT OPTION FROM bob": 1142,
			"REVOKE ALL ON *.* FROM bob": 1142, "GRANT INSERT ON main.t TO bob": 1142, "SHOW CREATE PROCEDURE main.p": 1142,
			"GRANT EXECUTE ON PROCEDURE mesh_revert TO ada": 1142, "GRANT EXECUTE ON PROCEDURE main.p TO ada": 1142,
		} {
			ada.requireError(script, number)
		}
		ada.execute("GRANT SELECT ON t TO bob; GRANT ALL ON * TO bob; REVOKE ALL ON * FROM bob; GRANT EXECUTE ON PROCEDURE remove TO bob; SHOW CREATE PROCEDURE remove")
	}
	node.openSession("ada", "main").execute("DROP DATABASE other; CREATE DATABASE fresh")
}

func TestGrantorNeedsThePrivilegeOnAProcedure(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; GRANT SELECT ON main.* TO ada WITH GRANT OPTION; CREATE USER bob; GRANT EXECUTE ON PROCEDURE mesh_branch TO ada WITH GRANT OPTION")
	ada := node.openSession("ada", "main")
	ada.requireError("GRANT EXECUTE ON PROCEDURE p TO ada", 1142)
	ada.execute("GRANT EXECUTE ON PROCEDURE mesh_branch TO bob; REVOKE EXECUTE ON PROCEDURE mesh_branch FROM bob")
}

func TestAlterPrivilegeCoversIndexes(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; GRANT ALTER ON t TO ada; GRANT INDEX ON audit TO ada; GRANT SELECT ON u TO ada")
	ada := node.openSession("ada", "main")
	ada.execute("ALTER TABLE t ADD INDEX i (a); ALTER TABLE main.t RENAME INDEX i TO j; ALTER TABLE t DROP INDEX j; CREATE INDEX i ON audit (n)")
	ada.requireError("ALTER TABLE u ADD INDEX i (b)", 1142)
	ada.requireError("ALTER TABLE audit ADD PRIMARY KEY (n)", 1142)
}

func TestAccountWithoutTablePrivilegesSeesOnlyItsProcesses(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; GRANT EXECUTE ON main.* TO ada; GRANT RELOAD ON *.* TO ada")
	ada := node.openSession("ada", "main")
	ada.requireRows("SHOW TABLES")
	ada.requireRows("SELECT table_name FROM information_schema.columns WHERE table_schema = 'main'")
	ada.requireError("SHOW CREATE TABLE t", 1142)
	ada.requireError("DESCRIBE t", 1142)
	require.Len(t, ada.execute("SHOW PROCESSLIST"), 1)
}

func TestDatabaseWithSlashHasItsOwnPrivileges(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE DATABASE `main/old`; CREATE TABLE `main/old`.t (n INT); CREATE USER ada, bob;" +
		"GRANT ALL ON main.* TO ada; GRANT SELECT ON `main/old`.* TO ada; GRANT ALL ON `main/old`.* TO bob")
	ada, bob := node.openSession("ada", "main/old"), node.openSession("bob", "")
	for _, script := range []string{"ALTER TABLE t ADD m INT", "TRUNCATE t", "CREATE TABLE u (n INT)", "RENAME TABLE u TO v", "DROP TABLE t"} {
		ada.requireError(script, 1142)
		bob.execute("USE `main/old`;" + script)
	}
}

func TestShownDefinitionKeepsItsDefiner(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; CREATE USER `b``ob`; GRANT ALL ON main.* TO `b``ob`")
	bob := node.openSession("b`ob", "main")
	for _, testCase := range []struct {
		creator                          testSession
		clauses, shownClauses, described string
	}{
		{node.root, "", "", "root@%"},
		{node.root, "DEFINER = root@localhost", "", "root@%"},
		{node.root, "DEFINER = 'ada'@'%'", "DEFINER=`ada`@`%` ", "ada@%"},
		{bob, "", "DEFINER=`b``ob`@`%` ", "bob@%"},
		{bob, "DEFINER = CURRENT_USER", "DEFINER=`b``ob`@`%` ", "bob@%"},
		{bob, "DEFINER = root@localhost", "DEFINER=`b``ob`@`%` ", "bob@%"},
	} {
		testCase.creator.execute("DROP TRIGGER IF EXISTS x; CREATE OR REPLACE ALGORITHM = MERGE " + testCase.clauses + " SQL SECURITY DEFINER VIEW x AS SELECT 1;" +
			"CREATE " + testCase.clauses + " TRIGGER x BEFORE INSERT ON t FOR EACH ROW CALL record()")
		require.Contains(t, node.root.execute("SHOW CREATE VIEW x")[0], "CREATE "+testCase.shownClauses+"VIEW `x`")
		require.Regexp(t, "CREATE +"+testCase.shownClauses+"TRIGGER x", node.root.execute("SHOW CREATE TRIGGER x")[0])
		node.root.requireRows("SELECT definer FROM information_schema.views WHERE table_name = 'x' UNION SELECT definer FROM information_schema.triggers WHERE trigger_name = 'x'", testCase.described)
	}
	require.Contains(t, node.root.execute("SHOW CREATE TABLE w")[0], "CREATE SQL SECURITY INVOKER VIEW `w`")
}

func TestDefinerClauseIsNeverIgnoredSilently(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; CREATE USER bob; GRANT ALL ON main.* TO bob; GRANT SELECT ON x TO ada; CREATE DEFINER = root@localhost VIEW x AS SELECT a FROM t")
	node.openSession("ada", "main").requireRows("SELECT * FROM x", "1")
	require.Contains(t, node.root.execute("CREATE DEFINER = eve VIEW y AS SELECT 1; SHOW WARNINGS")[0], "1449")
	bob := node.openSession("bob", "main")
	require.Contains(t, bob.execute("CREATE DEFINER = bob@localhost VIEW z AS SELECT 1; SHOW WARNINGS")[0], "1227")
	bob.requireError("CREATE OR REPLACE DEFINER = ada VIEW z AS SELECT 2", 1227)
	bob.requireError("CREATE DEFINER = ada TRIGGER x BEFORE INSERT ON t FOR EACH ROW CALL record()", 1227)
	bob.requireRows("SELECT * FROM z", "1")
}

// viewObserver calls beforeBinding whenever go-mysql-server starts to bind a view.
type viewObserver struct {
	sql.AuthorizationHandler
	beforeBinding func()
}

func (o viewObserver) HandleAuth(ctx *sql.Context, state sql.AuthorizationQueryState, request sqlparser.AuthInformation) error {
	if request.AuthType == sqlparser.AuthType_CREATE_VIEW {
		o.beforeBinding()
	}
	return o.AuthorizationHandler.HandleAuth(ctx, state, request)
}

func TestViewIsReadDuringAnAccountChange(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(privilegeSchema + "; GRANT SELECT ON vw TO ada; GRANT SELECT ON foreign_view TO ada")
	catalog, ada := node.executor.Analyzer.Catalog, node.openSession("ada", "main")
	catalog.AuthHandler = viewObserver{catalog.AuthHandler, func() { node.root.execute("CREATE ROLE unrelated; DROP ROLE unrelated") }}
	ada.requireRows("SELECT * FROM vw, foreign_view", "1 1")
	ada.requireError("USE other", 1044)
	node.root.execute("GRANT RELOAD ON *.* TO ada")
	ada.execute("SHOW TABLES FROM other")
	node.root.execute("REVOKE RELOAD ON *.* FROM ada")
	ada.requireError("SHOW TABLES FROM other", 1044)
}
