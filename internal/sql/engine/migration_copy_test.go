package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	setCutoff       = "SET mesh_drop_cutoff = 'now';"
	editDose        = "UPDATE rx SET dose = 987 WHERE id = 1"
	listDoseDetails = "SELECT row_key, detail LIKE '%987%' FROM mesh_conflicts ORDER BY CAST(row_key AS CHAR)"
	// An application reads the rows, and writes converted values.
	convertDoseTable  = "CREATE TABLE n (code TEXT, n BIGINT, unit TEXT, k INT PRIMARY KEY); SELECT * FROM rx; INSERT INTO n VALUES ('A', 50, 'mg', 7), ('B', 60, 'mg', 8), ('C', 70, 'mg', 9)"
	convertDoseColumn = "ALTER TABLE rx ADD mg INT; SELECT id, dose FROM rx; UPDATE rx SET mg = 50 WHERE id = 1; UPDATE rx SET mg = 60 WHERE id = 2; UPDATE rx SET mg = 70 WHERE id = 3"
)

// runDropAfterEdit runs copying, write and drop in four ways: write comes from a peer or another connection, and drop from the connection of
// copying or from the peer. Its cutoff precedes copying.
func runDropAfterEdit(t *testing.T, setup, copying, write, drop string, check func(testSession)) {
	for _, isRemoteWrite := range []bool{false, true} {
		for _, isSameConnection := range []bool{false, true} {
			node, peer := mergeScripts(t, doseSetup+";"+setup, setCutoff+copying, setCutoff+"SELECT 1")
			if isRemoteWrite {
				peer.openSession("root", "main").execute(write)
			} else {
				node.openSession("root", "main").execute(write)
			}
			node.syncWith(peer)
			session := peer.root
			if isSameConnection {
				session = node.root
			}
			session.execute(drop)
			node.syncWith(peer)
			check(session)
			session.requireRows("CALL mesh_resolve_all('keep');" + listConflicts)
		}
	}
}

func TestDropListsTheEditThatAnyCopyMissed(t *testing.T) {
	const none, older = "SELECT 1", "RENAME TABLE rx TO old; INSERT INTO old VALUES (9, 'z', 1); CREATE TABLE tmp LIKE old; INSERT INTO tmp VALUES (1, 'a', 5), (2, 'b', 6), (3, 'c', 7)"
	const phones = "CREATE TABLE amounts (k INT AUTO_INCREMENT PRIMARY KEY, rx INT, amount INT); INSERT INTO amounts (rx, amount) VALUES (1, 1)"
	for _, test := range [][3]string{
		{older, "INSERT INTO old SELECT id + 10, drug, dose FROM tmp WHERE id < 2", "DROP TABLE tmp"},
		{phones, "INSERT INTO amounts (rx, amount) SELECT id, dose FROM rx WHERE dose > 0", dropDoseColumn},
		{"CREATE TABLE d (id INT PRIMARY KEY, mg INT); INSERT INTO d VALUES (9, 0)", "INSERT INTO d SELECT id, dose FROM rx WHERE id = 1", dropDoseColumn},
		{none, "ALTER TABLE rx ADD mg INT; CREATE TEMPORARY TABLE c AS SELECT id, dose * 10 n FROM rx; UPDATE rx JOIN c USING (id) SET mg = n; DROP TABLE c", dropDoseColumn},
		{none, "CREATE TEMPORARY TABLE c AS SELECT * FROM rx; CREATE TEMPORARY TABLE d AS SELECT id, dose FROM c; ALTER TABLE rx ADD mg INT; UPDATE rx SET mg = (SELECT dose + 1 FROM d WHERE d.id = rx.id)", dropDoseColumn},
		{phones, "CREATE TEMPORARY TABLE c AS SELECT * FROM rx; INSERT INTO amounts (rx, amount) SELECT id, dose FROM c", dropDoseTable},
		{none, convertDoseTable, dropDoseTable},
		{none, convertDoseColumn, dropDoseColumn},
		{none, strings.Replace(convertDoseColumn, "id, dose", "*", 1), dropDoseColumn},
		{none, "CREATE TABLE d (rx INT PRIMARY KEY, mg INT); SELECT * FROM rx; INSERT INTO d VALUES (1, 50), (2, 60), (3, 70)", dropDoseColumn},
		{none, "SELECT * FROM rx;" + "CREATE TABLE n (k INT PRIMARY KEY, v TEXT); INSERT INTO n VALUES (1, 'a5'); INSERT INTO n VALUES (2, 'b6')", dropDoseTable},
		{none, copyDoseTable, "TRUNCATE rx;" + dropDoseTable},
		{none, copyDoseTable, "DELETE FROM rx;" + dropDoseTable},
		{none, "CREATE TABLE n AS SELECT drug, dose + 1 FROM rx", "DELETE FROM rx;" + dropDoseTable},
		{none, "CREATE TABLE rx2 LIKE rx; INSERT INTO rx2 SELECT * FROM rx WHERE id < 2", "INSERT INTO rx2 SELECT * FROM rx WHERE id >= 2; TRUNCATE rx;" + dropDoseTable},
		{none, convertDoseTable, "INSERT INTO n VALUES ('D', 1, 'mg', 1); TRUNCATE rx;" + dropDoseTable},
		{none, copyDoseColumn, "UPDATE rx SET dose = NULL;" + dropDoseColumn},
	} {
		t.Run(test[1]+";"+test[2], func(t *testing.T) {
			write := editDose
			if test[0] == older {
				write = "UPDATE tmp SET dose = 987 WHERE id = 1"
			}
			runDropAfterEdit(t, test[0], test[1], write, test[2], func(session testSession) { session.requireRows(listDoseDetails, "[1] 1") })
			runDropAfterEdit(t, test[0], test[1], none, test[2], func(session testSession) { session.requireRows(listDoseDetails) })
		})
	}
}

func TestDropListsTheEditThatItsConnectionMissedInAFewRows(t *testing.T) {
	const saveRows = "ALTER TABLE rx ADD mg INT; SELECT * FROM rx; UPDATE rx SET drug = 'a', dose = 5, mg = 50 WHERE id = 1"
	runDropAfterEdit(t, "SELECT 1", saveRows, editDose, dropDoseColumn, func(session testSession) { session.requireRows(listDoseDetails, "[1] 1") })
}

func TestClearingHidesNoMissedInsertOrDeletion(t *testing.T) {
	const writes = "DELETE FROM rx WHERE id = 2; INSERT INTO rx VALUES (4, 'd', 987); UPDATE rx SET id = 8 WHERE id = 3"
	runDropAfterEdit(t, "SELECT 1", "CREATE TABLE rx2 (k INT, id INT, drug TEXT, dose INT, PRIMARY KEY (k, id)); INSERT INTO rx2 SELECT 0, rx.* FROM rx", writes, "TRUNCATE rx;"+dropDoseTable,
		func(session testSession) {
			session.requireRows(listDoseDetails, "[2] 0", "[4] 1", "[8] 0")
		})
}

func TestClearedEditOfABranchOrASumIsListed(t *testing.T) {
	const onBranch, merge = "CALL mesh_branch('b'); USE `main@b`;", "; USE main; CALL mesh_merge('b');"
	for _, steps := range [][2]string{{copyDoseTable, "TRUNCATE rx;" + dropDoseTable}, {copyDoseColumn, "UPDATE rx SET dose = NULL;" + dropDoseColumn}} {
		require.Contains(t, runOnConnections(t, "admin: "+steps[0], "user: "+editDose, "admin: "+onBranch+steps[1]+merge+"SELECT 1").execute(listDoseDetails), "[1] 1")
		runOnConnections(t, "admin: "+steps[0], "admin: "+onBranch+steps[1]+merge+"SELECT 1").requireRows(listConflicts)
		runOnConnections(t, "admin: ALTER TABLE rx MODIFY dose INT COMMENT 'mesh:merge=sum'", "admin: "+steps[0], "user: UPDATE rx SET dose = dose + 982 WHERE id = 1", "admin: "+steps[1]).
			requireRows(listSchemaConflict, "[1]")
	}
}

func TestDropListsTheEditThatARunHasNotReadAlthoughItsCommitFollows(t *testing.T) {
	const createTable, copyFirst, copyRest = "CREATE TABLE rx2 LIKE rx;", "INSERT INTO rx2 SELECT * FROM rx WHERE id > 1;", "INSERT INTO rx2 SELECT * FROM rx WHERE id = 1;"
	for _, steps := range [][2]string{
		{createTable + "CREATE TEMPORARY TABLE c AS SELECT * FROM rx;", "INSERT INTO rx2 SELECT * FROM c;"},
		{createTable + copyFirst + "BEGIN;" + copyRest, "COMMIT;"},
		{createTable + "CALL mesh_branch('b'); USE `main@b`;" + copyFirst + copyRest + "USE main;", "CALL mesh_merge('b');"},
	} {
		for _, clearing := range []string{"", "TRUNCATE rx;"} {
			t.Run(steps[0]+clearing, func(t *testing.T) {
				node, peer := mergeScripts(t, doseSetup, "SELECT 1", "SELECT 1")
				node.root.execute(setCutoff + steps[0] + "SELECT 1")
				peer.root.execute(editDose)
				node.syncWith(peer)
				node.root.requireRows(steps[1]+clearing+dropDoseTable+";"+listDoseDetails, "[1] 1")
			})
		}
	}
}

func TestApplicationsClearingIsAMissedWrite(t *testing.T) {
	const reload = "BEGIN; DELETE FROM rx; INSERT INTO rx VALUES (2, 'b', 6), (3, 'c', 7); COMMIT"
	const renamed = "CREATE TABLE n (k INT AUTO_INCREMENT PRIMARY KEY, v TEXT); INSERT INTO n (v) SELECT CONCAT(drug, dose) FROM rx"
	for _, test := range [][3]string{
		{copyDoseTable, reload, dropDoseTable},
		{copyDoseTable, "TRUNCATE rx; INSERT INTO rx VALUES (1, 'a', 5), (2, 'b', 6), (3, 'c', 7); DELETE FROM rx WHERE id = 1", dropDoseTable},
		{copyDoseTable, "BEGIN; DELETE FROM rx WHERE id = 1; INSERT INTO rx2 VALUES (7, 'g', 1); COMMIT", dropDoseTable},
		{renamed, "BEGIN; DELETE FROM rx WHERE id = 1; INSERT INTO n (v) VALUES ('g'); COMMIT", dropDoseTable},
		{copyDoseColumn, "UPDATE rx SET dose = NULL; UPDATE rx SET dose = 1 WHERE id = 2", dropDoseColumn},
		{"CREATE TABLE rx2 LIKE rx; DELETE FROM rx WHERE id = 1; INSERT INTO rx2 SELECT * FROM rx WHERE id < 3", "INSERT INTO rx VALUES (1, 'z', 0)",
			"INSERT INTO rx2 SELECT * FROM rx WHERE id >= 3; TRUNCATE rx;" + dropDoseTable},
		{copyDoseTable, "DELETE FROM rx WHERE id = 1", "DELETE FROM rx LIMIT 9;" + dropDoseTable},
		{renamed, editDose, "TRUNCATE rx; INSERT INTO n (v) SELECT CONCAT(drug, dose) FROM rx WHERE id > 9;" + dropDoseTable},
		{copyDoseColumn, editDose, "UPDATE rx SET mg = mg + 1; UPDATE rx SET dose = NULL;" + dropDoseColumn},
	} {
		t.Run(test[1]+";"+test[2], func(t *testing.T) {
			runDropAfterEdit(t, "SELECT 1", test[0], test[1], test[2], func(session testSession) {
				require.Contains(t, session.execute("SELECT row_key FROM mesh_conflicts"), "[1]")
			})
		})
	}
	for _, steps := range [][3]string{{copyDoseColumn, "UPDATE rx SET dose = NULL", dropDoseColumn}, {renamed, "DELETE FROM rx", dropDoseTable}} {
		// The clearing is another node's.
		node, _ := mergeScripts(t, doseSetup, setCutoff+steps[0], steps[1])
		node.root.requireRows(steps[2]+";"+listSchemaConflict, "[1]", "[2]", "[3]")

		// Two nodes clear an edit.
		node, peer := mergeScripts(t, doseSetup, setCutoff+steps[0], editDose)
		node.root.execute(steps[1])
		peer.root.execute(steps[1])
		node.syncWith(peer)
		require.Contains(t, node.root.execute(steps[2]+";"+listDoseDetails), "[1] 1")

		node, peer = mergeScripts(t, doseSetup, setCutoff+steps[0], editDose)
		node.root.execute(steps[1])
		node.syncWith(peer)
		node.node.CollectAll()
		_, err := node.root.run(steps[2])
		require.ErrorContains(t, err, "what that replaced after the cutoff is unknown")
	}
}
