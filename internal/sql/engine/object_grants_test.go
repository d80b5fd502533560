package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store/storetest"
)

func TestDroppedRoutineLosesItsGrants(t *testing.T) {
	for kind, routine := range map[string]struct {
		creation, call string
		errorNumber    int
	}{
		"FUNCTION":  {"CREATE FUNCTION r() RETURNS INT RETURN ", "SELECT r()", 1370},
		"PROCEDURE": {"CREATE PROCEDURE r() SELECT ", "CALL r()", 1142},
	} {
		t.Run(kind, func(t *testing.T) {
			node, drop, grant := newTestNode(t), "DROP "+kind+" r; ", "GRANT EXECUTE ON "+kind+" main.r TO ada"
			node.root.execute("CREATE TABLE t (id INT); CREATE USER ada; GRANT SELECT ON t TO ada; " + routine.creation + "1; " + grant)
			peer, ada := node.newPeer(), node.openSession("ada", "main")
			ada.requireRows(routine.call, "1")

			node.root.execute(drop)
			node.root.execute("CALL mesh_revert('" + node.root.getLastCommit() + "')")
			ada.requireRows(routine.call, "1")

			node.root.execute(drop + routine.creation + "2")
			ada.requireError(routine.call, routine.errorNumber)
			require.NotContains(t, node.root.execute("SHOW GRANTS FOR ada")[1], "EXECUTE")
			node.root.execute(grant)
			ada.requireRows(routine.call, "2")

			peer.syncWith(node)
			peer.root.execute(drop + routine.creation + "3")
			node.root.execute(grant) // it is concurrent with the drop
			node.syncWith(peer)
			ada.requireError(routine.call, routine.errorNumber)

			node.root.execute(grant + "; CALL mesh_branch('trial')")
			node.openSession(RootAccount, "main@trial").execute(drop + routine.creation + "4")
			ada.requireRows(routine.call, "3")
			node.root.execute("CALL mesh_merge('trial')")
			ada.requireError(routine.call, routine.errorNumber)
		})
	}
}

func TestRoutineKeepsItsGrants(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER ada; CREATE FUNCTION f() RETURNS INT RETURN 1; CREATE PROCEDURE f() SELECT 0; GRANT EXECUTE ON FUNCTION main.f TO ada; " +
		"DROP PROCEDURE f; CREATE OR REPLACE FUNCTION f() RETURNS INT RETURN 2")
	ada := node.openSession("ada", "main")
	ada.requireRows("SELECT f()", "2")
	node.root.execute("CALL mesh_revert('" + node.root.getLastCommit() + "')")
	ada.requireRows("SELECT f()", "1")

	peer, migration := node.newPeer(), "DROP FUNCTION f; CREATE FUNCTION f() RETURNS INT RETURN 3"
	node.root.execute(migration + "; GRANT EXECUTE ON FUNCTION main.f TO ada")
	peer.root.execute(migration + "; CREATE OR REPLACE FUNCTION f() RETURNS INT RETURN 4")
	node.syncWith(peer)
	ada.requireRows("SELECT f()", "4")
}

// createLegacyFunction stores f() as formats 1 to 4 did, without Collation and Origin. It replaces an existing f().
func (n *testNode) createLegacyFunction(result string) (commitID string) {
	database := getLatestCatalog(n.options.Store).GetDatabase("main")
	return n.node.Write(func(writer *storetest.Writer) {
		if replaced := database.GetObject(schema.ObjectFunction, "f"); replaced != nil {
			require.NoError(n.root.t, writer.ChangeSchema(schema.DropObject(database.ID, replaced.ID)))
		}
		function := schema.StoredObject{Kind: schema.ObjectFunction, Name: "f", Statement: "CREATE FUNCTION f() RETURNS INT RETURN " + result}
		require.NoError(n.root.t, writer.ChangeSchema(schema.CreateObject(database.ID, function)))
	}).String()
}

func TestRevertOfLegacyReplacementKeepsGrants(t *testing.T) {
	node := newTestNode(t)
	node.createLegacyFunction("1")
	node.root.execute("CREATE USER ada; GRANT EXECUTE ON FUNCTION main.f TO ada")
	replacement := node.createLegacyFunction("2")
	node.root.execute("CALL mesh_revert('" + replacement + "')")
	ada := node.openSession("ada", "main")
	ada.requireRows("SELECT f()", "1")
	node.root.execute("DROP FUNCTION f; CREATE FUNCTION f() RETURNS INT RETURN 3")
	ada.requireError("SELECT f()", 1370)
	require.Equal(t, []schema.ID{schema.LegacyRoutineOrigin}, decodeRoutineGrant(nil, []byte{1}).origins)
}

func TestRevertOfRedeploymentRestoresGrants(t *testing.T) {
	const grant = "GRANT EXECUTE ON FUNCTION main.f TO ada"
	for name, testCase := range map[string]struct {
		before, after string
		isGranted     bool
	}{
		"granted on the first":  {grant, "DO 0", true},
		"granted on both":       {grant, grant, true},
		"granted on the second": {"DO 0", grant, false},
		"revoked on the second": {grant, grant + "; REVOKE EXECUTE ON FUNCTION main.f FROM ada", false},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t)
			node.root.execute("CREATE TABLE t (id INT); CREATE USER ada; GRANT SELECT ON t TO ada; CREATE FUNCTION f() RETURNS INT RETURN 1; " + testCase.before + "; DROP FUNCTION f")
			drop := node.root.getLastCommit()
			node.root.execute("CREATE FUNCTION f() RETURNS INT RETURN 2")
			creation := node.root.getLastCommit()
			node.root.execute(testCase.after + "; CALL mesh_revert('" + creation + "'); CALL mesh_revert('" + drop + "')")
			if ada := node.openSession("ada", "main"); testCase.isGranted {
				ada.requireRows("SELECT f()", "1")
			} else {
				ada.requireError("SELECT f()", 1370)
			}
		})
	}
}

func TestDropOfUnrelatedRoutineKeepsGrants(t *testing.T) {
	node := newTestNode(t)
	peer := node.newPeer()
	peer.root.execute("CREATE FUNCTION f() RETURNS INT RETURN 0; DROP FUNCTION f; CREATE PROCEDURE p() SELECT 0; DROP PROCEDURE p")
	node.root.execute("CREATE USER ada; CREATE FUNCTION f() RETURNS INT RETURN 1; CREATE PROCEDURE p() SELECT 1; " +
		"GRANT EXECUTE ON FUNCTION main.f TO ada; GRANT EXECUTE ON PROCEDURE main.p TO ada; CREATE OR REPLACE FUNCTION f() RETURNS INT RETURN 2")
	node.syncWith(peer)
	ada := node.openSession("ada", "main")
	ada.requireRows("SELECT f()", "2")
	ada.requireRows("CALL p()", "1")
}

func TestGrantDoesNotCoverConcurrentRoutine(t *testing.T) {
	for kind, routine := range map[string]struct {
		creation, call string
		errorNumber    int
	}{
		"FUNCTION":  {"CREATE FUNCTION r() RETURNS INT RETURN ", "SELECT r()", 1370},
		"PROCEDURE": {"CREATE PROCEDURE r() SELECT ", "CALL r()", 1142},
	} {
		grant := "GRANT EXECUTE ON " + kind + " main.r TO "
		for name, testCase := range map[string]struct{ peerResult, followingStatement, expectedResult string }{
			"other body":        {"2", "DO 0", ""},
			"dropped":           {"2", "DROP " + kind + " r; " + routine.creation + "3", ""},
			"granted again":     {"2", grant + "ada", "2"},
			"equal definitions": {"1", "DO 0", "1"},
		} {
			t.Run(kind+" "+name, func(t *testing.T) {
				node := newTestNode(t)
				node.root.execute("CREATE TABLE t (id INT); CREATE USER ada, bob; GRANT SELECT ON t TO ada, bob")
				peer := node.newPeer()
				peer.root.execute(routine.creation + testCase.peerResult + "; " + grant + "bob")
				node.root.execute("INSERT INTO t VALUES (1); INSERT INTO t VALUES (2); " + routine.creation + "1; " + grant + "ada")
				node.syncWith(peer)
				node.openSession("bob", "main").requireRows(routine.call, testCase.peerResult)
				node.root.execute(testCase.followingStatement)
				if ada := node.openSession("ada", "main"); testCase.expectedResult == "" {
					ada.requireError(routine.call, routine.errorNumber)
				} else {
					ada.requireRows(routine.call, testCase.expectedResult)
				}
			})
		}
	}
}

func TestGrantOfFunctionAfterConcurrentChanges(t *testing.T) {
	const (
		grant   = "GRANT EXECUTE ON FUNCTION main.f TO ada; "
		drop    = "DROP FUNCTION f; "
		create1 = "CREATE OR REPLACE FUNCTION f() RETURNS INT RETURN 1; "
		create2 = "CREATE OR REPLACE FUNCTION f() RETURNS INT RETURN 2; "
		create3 = "CREATE OR REPLACE FUNCTION f() RETURNS INT RETURN 3; "
	)
	for name, testCase := range map[string]struct {
		shared    string
		scripts   [2]string
		isGranted bool
	}{
		"stale grant":              {create1, [2]string{drop + create2 + grant, grant}, true},
		"stale redeployment":       {create1, [2]string{drop + create3 + grant + drop + create2 + grant, drop + create3 + grant}, true},
		"stale grant and revoke":   {create1, [2]string{drop + create2 + grant + "REVOKE EXECUTE ON FUNCTION main.f FROM ada", grant}, false},
		"equal replacement":        {"", [2]string{create2, create1 + grant + create2}, true},
		"later equal replacement":  {"", [2]string{create2, create1 + grant + create3 + create2}, true},
		"equal creation":           {"", [2]string{create2, create1 + grant + drop + create2}, false},
		"drop and replacement":     {create1 + grant, [2]string{drop, create2}, false},
		"two equal replacements":   {create1 + grant, [2]string{create2, create2}, true},
		"grant after redeployment": {create1 + grant, [2]string{drop + create2 + grant, create2}, true},
	} {
		for first := range 2 {
			t.Run(fmt.Sprint(name, " ", first), func(t *testing.T) {
				node := newTestNode(t)
				node.root.execute("CREATE TABLE t (id INT); CREATE USER ada; GRANT SELECT ON t TO ada; " + testCase.shared)
				peer := node.newPeer()
				peer.root.execute(testCase.scripts[first])
				node.root.execute(strings.Repeat("INSERT INTO t VALUES (1); ", 8) + testCase.scripts[1-first])
				node.syncWith(peer)
				if ada := node.openSession("ada", "main"); !testCase.isGranted {
					ada.requireError("SELECT f()", 1370)
					node.root.execute(grant)
				}
				node.openSession("ada", "main").requireRows("SELECT f()", "2")
			})
		}
	}
}

func TestRevertedDropOfFunctionKeepsGrantBesideConcurrentReplacement(t *testing.T) {
	for revertCount := 1; revertCount <= 4; revertCount++ {
		for _, isReplacementFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(revertCount, " ", isReplacementFirst), func(t *testing.T) {
				node := newTestNode(t)
				node.root.execute("CREATE TABLE t (id INT); CREATE USER ada; GRANT SELECT ON t TO ada; CREATE FUNCTION f() RETURNS INT RETURN 1; GRANT EXECUTE ON FUNCTION main.f TO ada")
				peer, delay := node.newPeer(), strings.Repeat("INSERT INTO t VALUES (1); ", 16)
				dropScript, replacementScript := "DROP FUNCTION f", "CREATE OR REPLACE FUNCTION f() RETURNS INT RETURN 2"
				if isReplacementFirst {
					peer.root.execute(replacementScript)
					node.root.execute(delay + dropScript)
				} else {
					node.root.execute(dropScript)
				}
				for range revertCount {
					node.root.execute("CALL mesh_revert('" + node.root.getLastCommit() + "')")
				}
				if !isReplacementFirst {
					peer.root.execute(delay + replacementScript)
				}
				node.syncWith(peer)
				if ada := node.openSession("ada", "main"); revertCount%2 == 0 {
					ada.requireError("SELECT f()", 1370)
				} else {
					ada.requireRows("SELECT f()", node.root.execute("SELECT f()")...)
				}
			})
		}
	}
}

func TestReplacementAfterRevertOfDatabaseDropKeepsGrants(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE DATABASE lab; CREATE FUNCTION lab.f() RETURNS INT RETURN 1; CREATE USER ada; GRANT EXECUTE ON FUNCTION lab.f TO ada; DROP DATABASE lab")
	node.root.execute("CALL mesh_revert('" + node.root.getLastCommit() + "'); CREATE OR REPLACE FUNCTION lab.f() RETURNS INT RETURN 2")
	node.openSession("ada", "lab").requireRows("SELECT f()", "2")
}

func TestGrantOnViewCoversOnlyItsPresentTablesAndColumns(t *testing.T) {
	const replacement = "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(9))"
	for change, isCovered := range map[string]bool{
		"RENAME TABLE patients TO records; " + replacement:                                         false,
		"DROP TABLE patients; " + replacement:                                                      false,
		"ALTER TABLE patients RENAME COLUMN name TO real_name; ALTER TABLE patients ADD name TEXT": false,
		"ALTER TABLE patients DROP name; ALTER TABLE patients ADD name TEXT":                       false,
		"ALTER TABLE patients DROP note; ALTER TABLE patients ADD note INT":                        true,
		"ALTER TABLE patients MODIFY name TEXT, MODIFY id BIGINT, ADD INDEX (note)":                true,
		"TRUNCATE patients": true,
	} {
		t.Run(change, func(t *testing.T) {
			node := newTestNode(t)
			node.root.execute(replacement + "; ALTER TABLE patients ADD note INT; INSERT INTO patients VALUES (1, 'Ada', 0); CREATE VIEW cohort AS SELECT id, name FROM patients")
			pastQuery := "SELECT name FROM cohort AS OF '" + node.root.getLastCommit() + "'"
			node.root.execute("CREATE USER analyst; GRANT EXECUTE ON PROCEDURE main.mesh_branch TO analyst")
			node.openSession("analyst", "main").execute("CALL mesh_branch('study')")
			node.root.execute(change + "; GRANT SELECT ON cohort TO analyst")
			for _, query := range []string{pastQuery, "SELECT name FROM `main@study`.cohort"} {
				if analyst := node.openSession("analyst", "main"); isCovered {
					analyst.requireRows(query, "Ada")
				} else {
					analyst.requireError(query, 1142)
				}
			}
		})
	}
}

func TestGrantDoesNotCoverOlderDependencyOfBranch(t *testing.T) {
	const (
		maskView     = "CREATE OR REPLACE VIEW names AS SELECT 'masked' AS name FROM patients"
		maskFunction = "CREATE OR REPLACE FUNCTION mask_name(name TEXT) RETURNS TEXT RETURN 'masked'"
	)
	for name, testCase := range map[string]struct{ query, masking string }{
		"view":                   {"SELECT name FROM names", maskView},
		"nested view":            {"SELECT name FROM `nested names`", maskView},
		"view of other database": {"SELECT name FROM reports.listed", maskView},
		"qualified view":         {"SELECT name FROM MAIN . names", maskView},
		"qualified function":     {"SELECT main.mask_name(name) FROM patients", maskFunction},
		"function":               {"SELECT MASK_NAME(name) FROM patients", maskFunction},
		"table":                  {"SELECT name FROM patients", "RENAME TABLE patients TO records; CREATE TABLE patients AS SELECT 'masked' AS name"},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t)
			node.root.execute("CREATE TABLE patients (name TEXT); INSERT INTO patients VALUES ('Ada'); CREATE VIEW names AS SELECT name FROM patients; " +
				"CREATE VIEW `nested names` AS SELECT name FROM names; CREATE DATABASE reports; CREATE VIEW reports.listed AS SELECT name FROM main.names; " +
				"CREATE FUNCTION mask_name(name TEXT) RETURNS TEXT RETURN name; CREATE VIEW unrelated AS SELECT 1; CREATE VIEW granted AS " + testCase.query +
				"; CREATE TABLE visits (id INT); CREATE USER analyst; GRANT SELECT ON visits TO analyst; GRANT EXECUTE ON PROCEDURE main.mesh_branch TO analyst")
			node.openSession("analyst", "main").execute("CALL mesh_branch('older')")
			node.root.execute(testCase.masking + "; GRANT SELECT ON granted TO analyst")
			node.openSession("analyst", "main").execute("CALL mesh_branch('newer')")
			node.root.execute("CREATE OR REPLACE VIEW unrelated AS SELECT 2; ALTER TABLE patients ADD note TEXT")
			node.openSession("analyst", "main@newer").requireRows("SELECT * FROM granted", "masked")
			analyst := node.openSession("analyst", "main@older")
			analyst.requireError("SELECT * FROM granted", 1142)
			node.root.execute("GRANT SELECT ON `main@older`.granted TO analyst")
			analyst.requireRows("SELECT * FROM granted", "Ada")
		})
	}
}

func TestGrantCoversViewAfterReplacementOfObjectNamedLikeItsColumn(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE stays (ward INT, bed INT, discharge INT); INSERT INTO stays VALUES (1, 2, 3); CREATE TABLE ward (id INT); CREATE VIEW bed AS SELECT 1; " +
		"CREATE PROCEDURE discharge() SELECT 1; CREATE VIEW report AS SELECT ward, s.bed, discharge FROM stays s ORDER BY discharge; CREATE USER analyst; " +
		"GRANT SELECT ON report TO analyst; GRANT EXECUTE ON PROCEDURE main.mesh_branch TO analyst")
	node.openSession("analyst", "main").execute("CALL mesh_branch('study')")
	node.root.execute("RENAME TABLE ward TO wards; CREATE OR REPLACE VIEW bed AS SELECT 2; DROP PROCEDURE discharge; CREATE PROCEDURE discharge() SELECT 2")
	node.openSession("analyst", "main@study").requireRows("SELECT * FROM report", "1 2 3")
}

func TestGrantDoesNotCoverOlderObjectOfBranch(t *testing.T) {
	for name, testCase := range map[string]struct{ before, after string }{
		"view for table":  {"", "RENAME TABLE patients TO records; CREATE VIEW patients AS SELECT id FROM records"},
		"table for table": {"", "RENAME TABLE patients TO records; CREATE TABLE patients (id INT)"},
		"dropped table":   {"", "DROP TABLE patients; CREATE TABLE patients (id INT)"},
		"view for view": {
			"RENAME TABLE patients TO records; CREATE VIEW patients AS SELECT * FROM records", "CREATE OR REPLACE VIEW patients AS SELECT id FROM records",
		},
		"table for view": {"RENAME TABLE patients TO records; CREATE VIEW patients AS SELECT * FROM records", "DROP VIEW patients; CREATE TABLE patients (id INT)"},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t)
			node.root.execute("CREATE TABLE patients (id INT PRIMARY KEY, name TEXT); INSERT INTO patients VALUES (1, 'Ada'); CREATE TABLE visits (id INT); " +
				"CREATE VIEW days AS SELECT id FROM visits; CREATE USER analyst; GRANT SELECT, INSERT ON visits TO analyst; GRANT SELECT ON days TO analyst; " +
				"GRANT EXECUTE ON PROCEDURE main.mesh_branch TO analyst; " + testCase.before)
			node.openSession("analyst", "main").execute("CALL mesh_branch('study')")
			node.root.execute(testCase.after + "; GRANT SELECT, UPDATE ON patients TO analyst; CREATE OR REPLACE VIEW days AS SELECT id FROM visits; " +
				"RENAME TABLE visits TO stays; GRANT SELECT, INSERT ON stays TO analyst")
			analyst := node.openSession("analyst", "main@study")
			for _, statement := range []string{"SELECT * FROM patients", "UPDATE patients SET id = 2", "SELECT * FROM patients AS OF NOW(6)", "SHOW COLUMNS FROM patients"} {
				analyst.requireError(statement, 1142)
			}
			analyst.requireRows("INSERT INTO visits VALUES (7); SELECT * FROM days", "7")
			node.root.execute("GRANT SELECT ON `main@study`.patients TO analyst")
			analyst.requireRows("SELECT * FROM patients", "1 Ada")
		})
	}
}

func TestGrantDoesNotCoverViewOfDroppedDatabase(t *testing.T) {
	node := newTestNode(t)
	const creation = "CREATE DATABASE reports; CREATE VIEW reports.unchanged AS SELECT 1 AS n; CREATE VIEW reports.cohort AS SELECT "
	node.root.execute("CREATE TABLE t (id INT); CREATE USER analyst; GRANT SELECT ON t TO analyst; GRANT EXECUTE ON PROCEDURE main.mesh_branch TO analyst; " + creation + "'Ada' AS name")
	node.openSession("analyst", "main").execute("CALL mesh_branch('study')")
	node.root.execute("DROP DATABASE reports; " + creation + "'masked' AS name; GRANT SELECT ON reports.cohort TO analyst; GRANT SELECT ON reports.unchanged TO analyst")
	analyst := node.openSession("analyst", "main")
	analyst.requireRows("SELECT * FROM reports.cohort", "masked")
	analyst.requireError("SELECT * FROM `reports@study`.cohort", 1142)
	analyst.requireRows("SELECT * FROM `reports@study`.unchanged", "1")
}

func TestTextOfStoredObjectNeedsItsPrivilege(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id TEXT); CREATE VIEW inner_view AS SELECT CONCAT(id, 'secret') AS id FROM t; CREATE VIEW v AS SELECT id FROM inner_view WHERE id <> 'secret'; " +
		"CREATE FUNCTION f() RETURNS TEXT RETURN 'secret'; CREATE PROCEDURE p() SELECT 'secret'; CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.id = 'secret'; " +
		"CREATE TABLE other (id INT); CREATE USER ada; GRANT SELECT ON v TO ada; GRANT INSERT ON t TO ada; GRANT EXECUTE ON main.* TO ada")
	ada := node.openSession("ada", "main")
	for statement, errorNumber := range map[string]int{
		"SHOW CREATE VIEW v": 1142, "SHOW CREATE TABLE v": 1142, "EXPLAIN PLAN SELECT * FROM v": 1345, "EXPLAIN ANALYZE SELECT 1 FROM v": 1345, "ANALYZE TABLE other": 1142,
	} {
		ada.requireError(statement, errorNumber)
	}
	readers := []string{
		"SHOW CREATE FUNCTION f", "SHOW CREATE PROCEDURE p", "SELECT * FROM information_schema.routines WHERE routine_name = 'f'",
		"SELECT * FROM information_schema.routines WHERE routine_name = 'p'", "SELECT * FROM information_schema.views", "SELECT * FROM information_schema.triggers",
		"SHOW CREATE TRIGGER g", "SHOW TRIGGERS", "SHOW CREATE VIEW v", "EXPLAIN PLAN SELECT * FROM v", "EXPLAIN PLAN SELECT * FROM v AS OF NOW(6)",
	}
	for _, statement := range readers {
		rows, _ := ada.run(statement)
		require.NotContains(t, strings.Join(rows, ""), "secret", statement)
	}
	ada.execute("DESCRIBE v")
	node.root.execute("GRANT SHOW VIEW ON v TO ada")
	ada.requireError("EXPLAIN PLAN SELECT * FROM v", 1345)
	node.root.execute("GRANT SELECT, SHOW VIEW, TRIGGER ON main.* TO ada")
	for _, statement := range readers {
		require.Contains(t, strings.Join(ada.execute(statement), ""), "secret", statement)
	}
}

func TestCurrentUserIsTheDefiner(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER ada, bob; GRANT ALL ON main.* TO ada, bob; CREATE TABLE patients (account TEXT, client TEXT)")
	node.openSession("bob", "main").execute("CREATE FUNCTION get_definer() RETURNS TEXT RETURN CONCAT(CURRENT_USER(), ' ', USER()); " +
		"CREATE FUNCTION get_invoker() RETURNS TEXT SQL SECURITY INVOKER RETURN CURRENT_USER(); CREATE FUNCTION get_nested() RETURNS TEXT RETURN get_invoker(); " +
		"CREATE TRIGGER g BEFORE INSERT ON patients FOR EACH ROW SET NEW.account = CURRENT_USER(), NEW.client = USER(); " +
		"CREATE VIEW definers AS SELECT CURRENT_USER(), CURRENT_USER AS account, USER(); CREATE SQL SECURITY INVOKER VIEW invokers AS SELECT CURRENT_USER(); " +
		"CREATE VIEW own AS SELECT * FROM patients WHERE account = CURRENT_USER() WITH CHECK OPTION")
	node.createLegacyView("legacy", "SELECT CURRENT_USER()")
	node.node.Write(func(writer *storetest.Writer) {
		function := schema.StoredObject{Kind: schema.ObjectFunction, Name: "get_legacy", Statement: "CREATE FUNCTION get_legacy() RETURNS TEXT RETURN CURRENT_USER()", Definer: "`bob`@`%`"}
		require.NoError(t, writer.ChangeSchema(schema.CreateObject(writer.GetTable("patients").DatabaseID, function)))
	})
	ada := node.openSession("ada", "main")
	ada.requireRows("SELECT get_definer(), get_invoker(), get_nested(), get_legacy(), CURRENT_USER()", "bob@% ada@% ada@% bob@% ada@% ada@%")
	ada.requireRows("SELECT `CURRENT_USER()` FROM definers", "bob@%")
	ada.requireRows("SELECT * FROM definers, invokers, legacy", "bob@% bob@% ada@% ada@% ada@%")
	ada.requireRows("INSERT INTO own VALUES ('', ''); UPDATE own SET client = CONCAT(client, ' ', CURRENT_USER()); SELECT * FROM own", "bob@% ada@% ada@%")
}

func TestUserMatchesStoredAccountNames(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER ada; GRANT ALL ON main.* TO ada; CREATE TABLE patients (id INT PRIMARY KEY, author VARCHAR(80) DEFAULT (USER())); " +
		"INSERT INTO patients VALUES (1, 'ada@%'), (2, 'bob@%'); CREATE VIEW own AS SELECT id FROM patients WHERE author = USER()")
	node.createLegacyView("legacy", "SELECT id FROM patients WHERE author = USER()")
	ada := node.openSession("ada", "main")
	ada.requireRows("INSERT INTO patients (id) VALUES (3); SELECT author, USER() FROM patients WHERE id = 3", "ada@% ada@%")
	ada.requireRows("SELECT id FROM own ORDER BY id", "1", "3")
	ada.requireRows("SELECT id FROM legacy ORDER BY id", "1", "3")
}
