package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	doseSetup          = "CREATE TABLE rx (id INT PRIMARY KEY, drug VARCHAR(9), dose INT); INSERT INTO rx VALUES (1, 'a', 5), (2, 'b', 6), (3, 'c', 7)"
	copyDoseTable      = "CREATE TABLE rx2 (id BIGINT PRIMARY KEY, drug TEXT, dose INT); INSERT INTO rx2 SELECT * FROM rx"
	copyDoseColumn     = "ALTER TABLE rx ADD mg INT; UPDATE rx SET mg = dose * 10"
	dropDoseTable      = "DROP TABLE rx"
	dropDoseColumn     = "ALTER TABLE rx DROP dose"
	listSchemaConflict = "SELECT row_key FROM mesh_conflicts WHERE kind = 'schema' ORDER BY CAST(row_key AS CHAR)"
)

func TestDropListsTheWritesThatItsCopyMissed(t *testing.T) {
	const edit = "UPDATE rx SET dose = 9 WHERE id = 1"
	for _, test := range []struct {
		copying, write, drop string
		expected             []string
	}{
		{copyDoseTable, edit + "; DELETE FROM rx WHERE id = 2; INSERT INTO rx VALUES (4, 'd', 1)", dropDoseTable, []string{"[1]", "[2]", "[4]"}},
		{copyDoseTable, "UPDATE rx SET id = 8 WHERE id = 1", dropDoseTable, []string{"[8]"}},
		{"CREATE TABLE rx2 AS SELECT * FROM rx", edit, dropDoseTable, []string{"[1]"}},
		{"CREATE TABLE rx2 LIKE rx; INSERT INTO rx2 SELECT * FROM rx WHERE id < 2 UNION SELECT * FROM rx WHERE id >= 2", edit, dropDoseTable, []string{"[1]"}},
		{"CREATE TABLE rx2 LIKE rx; INSERT INTO rx2 VALUES (1, 'a', 5), (2, 'b', 6), (3, 'c', 7)", edit, dropDoseTable, []string{"[1]"}},
		{"CREATE DATABASE other; CREATE TABLE other.rx AS SELECT * FROM rx", edit, "DROP DATABASE main; USE other", []string{"[1]"}},
		{copyDoseTable + "; CREATE TABLE rx3 LIKE rx2; INSERT INTO rx3 SELECT * FROM rx2; DROP TABLE rx2", edit, dropDoseTable, []string{"[1]"}},
		{copyDoseColumn, edit + "; INSERT INTO rx (id, dose) VALUES (4, 1)", dropDoseColumn, []string{"[1]", "[4]"}},
		{copyDoseColumn, "UPDATE rx SET dose = NULL WHERE id = 1", dropDoseColumn, []string{"[1]"}},
		{"CREATE TABLE doses (rx INT PRIMARY KEY, dose INT); INSERT INTO doses SELECT id, dose FROM rx WHERE dose > 0", edit, dropDoseColumn, []string{"[1]"}},
		{"CREATE TABLE d (id INT PRIMARY KEY, mg INT); INSERT INTO d VALUES (1, 0); UPDATE d JOIN rx USING (id) SET d.mg = rx.dose", edit, dropDoseColumn, []string{"[1]"}},
		{"ALTER TABLE rx ADD mg INT; UPDATE rx SET mg = 5 WHERE id = 1; UPDATE rx SET mg = 6 WHERE id = 2", edit, dropDoseColumn, []string{"[1]"}},
		{"ALTER TABLE rx ADD is_high INT DEFAULT 0; UPDATE rx SET is_high = 1 WHERE dose > 6", edit, dropDoseColumn, []string{"[1]"}},
		{"CREATE TABLE d (id INT PRIMARY KEY, n INT); ALTER TABLE rx ADD d INT; UPDATE rx JOIN d ON d.n = rx.dose SET rx.d = d.id", edit, dropDoseColumn, []string{"[1]"}},
		{"CREATE TABLE n (a INT PRIMARY KEY, b TEXT, c INT); INSERT INTO n VALUES (1, 'a', 5), (2, 'b', 6), (3, 'c', 7)", edit, dropDoseTable, []string{"[1]"}},
		{copyDoseTable, edit, "CREATE TABLE backup AS SELECT * FROM rx;" + dropDoseTable, []string{"[1]"}},
		// The column has no later write.
		{copyDoseColumn, "UPDATE rx SET drug = 'e'; DELETE FROM rx WHERE id = 2; INSERT INTO rx (id) VALUES (4)", dropDoseColumn, nil},
		// A later write is listed even if the copy has it.
		{copyDoseTable, edit, "REPLACE INTO rx2 SELECT * FROM rx;" + dropDoseTable, []string{"[1]"}},
		{copyDoseColumn, edit, "UPDATE rx SET mg = dose * 10;" + dropDoseColumn, []string{"[1]"}},
	} {
		t.Run(test.copying+"; "+test.write+"; "+test.drop, func(t *testing.T) {
			node, _ := mergeScripts(t, doseSetup, setCutoff+test.copying, test.write)
			node.root.requireRows(test.drop+";"+listSchemaConflict, test.expected...)

			node, peer := mergeScripts(t, doseSetup, test.copying, setCutoff+"SELECT 1")
			node.root.execute(test.write)
			node.syncWith(peer)
			peer.root.requireRows(test.drop+";"+listSchemaConflict, test.expected...)
			peer.root.requireRows("CALL mesh_resolve_all('keep');" + listConflicts)
		})
	}
}

func TestDropCoversTheWritesOfItsConnection(t *testing.T) {
	session := newTestNode(t).root
	session.requireRows(doseSetup + ";" + setCutoff + copyDoseColumn + "; UPDATE rx SET dose = 1, mg = 10; INSERT INTO rx VALUES (4, 'd', 2, 20);" + dropDoseColumn + ";" + listConflicts)
}

func TestDropListsTheWritesThatACopyOnABranchMissed(t *testing.T) {
	const branch, onBranch, merge = "CALL mesh_branch('b');", "USE `main@b`;", "USE main; CALL mesh_merge('b');"
	for _, steps := range [][2]string{{copyDoseTable, dropDoseTable}, {copyDoseColumn, dropDoseColumn}} {
		copying, drop := steps[0]+";", steps[1]+";"
		for _, scripts := range [][2]string{
			{branch + onBranch + copying, drop + merge},
			{setCutoff + branch + onBranch + copying, merge + drop},
			{setCutoff + branch + onBranch + copying, "USE main; CALL mesh_branch_refresh('b');" + onBranch + drop + merge},
			{setCutoff + copying, branch + onBranch + drop + merge},
		} {
			t.Run(scripts[0]+scripts[1], func(t *testing.T) {
				node := newTestNode(t)
				node.root.execute(doseSetup + ";" + scripts[0] + "SELECT 1")
				node.openSession("root", "main").execute(editDose)
				node.root.requireRows(scripts[1]+listSchemaConflict, "[1]")
			})
		}
	}
}

func TestDropKeepsTheEditOfARestoredRowInAConflict(t *testing.T) {
	const restore = "CALL mesh_resolve_all('restore', '--kind=delete')"
	for _, arrivesBeforeDrop := range []bool{false, true} {
		node, peer := mergeScripts(t, doseSetup, "DELETE FROM rx WHERE id = 1", "UPDATE rx SET dose = 9")
		node.root.execute(setCutoff + copyDoseColumn)
		if peer.root.execute(restore); arrivesBeforeDrop {
			node.syncWith(peer)
		}
		node.root.execute(dropDoseColumn)
		node.syncWith(peer)
		peer.root.requireRows("SELECT row_key, detail->>'$.versions[0].value' FROM mesh_conflicts", "[1] 9")
	}
}

const (
	visitColumns = "(id INT PRIMARY KEY, patient INT, CONSTRAINT owner FOREIGN KEY (patient) REFERENCES p (id) ON UPDATE CASCADE)"
	visitSetup   = "CREATE TABLE p (id INT PRIMARY KEY, name TEXT); INSERT INTO p VALUES (1, 'Ada'), (2, 'Bob'), (3, 'Cy'); CREATE TABLE v " + visitColumns
	moveOwner    = "; ALTER TABLE v DROP FOREIGN KEY owner; ALTER TABLE v ADD CONSTRAINT owner FOREIGN KEY (patient) REFERENCES q (id) ON UPDATE CASCADE"
	copyPatients = "CREATE TABLE q LIKE p; INSERT INTO q SELECT * FROM p" + moveOwner + "; DROP TABLE p"
)

var copyVisitScripts = []string{
	"CREATE TABLE w " + strings.Replace(visitColumns, "owner", "owner2", 1) + "; INSERT INTO w SELECT * FROM v; DROP TABLE v",
	"ALTER TABLE v ADD person INT; UPDATE v SET person = patient; ALTER TABLE v DROP FOREIGN KEY owner; ALTER TABLE v DROP patient",
}

func TestMovedForeignKeyKeepsEachChildWithItsParent(t *testing.T) {
	const reuseKey = "DELETE FROM p WHERE id = 3; INSERT INTO p VALUES (3, 'Di')"
	const visits = "INSERT INTO v VALUES (1, 1), (2, 2), (3, 3)"
	copyAgain := strings.NewReplacer(" q", " r", " p;", " q;", "TABLE p", "TABLE q").Replace(copyPatients)
	for migration, expected := range map[string][]string{
		copyPatients:                   nil,
		copyPatients + ";" + copyAgain: nil,
		"CALL mesh_branch('b'); USE `main@b`;" + copyPatients + "; USE main; CALL mesh_merge('b')":                   nil,
		copyPatients + "; UPDATE q SET id = 9 WHERE id = 2; INSERT INTO q VALUES (2, 'Ed')":                          {"v [2]"},
		"DELETE FROM p WHERE id = 2;" + copyPatients + "; INSERT INTO q VALUES (2, 'Ed')":                            {"v [2]"},
		"CREATE TABLE q LIKE p; INSERT INTO q SELECT 4 - id, name FROM p" + moveOwner:                                {"v [1]", "v [3]"},
		"ALTER TABLE p ADD n INT UNIQUE; UPDATE p SET n = 4 - id" + strings.Replace(moveOwner, "q (id)", "p (n)", 1): {"v [1]", "v [3]"},
	} {
		t.Run(migration, func(t *testing.T) {
			node, _ := mergeScripts(t, visitSetup+";"+reuseKey, migration, visits)
			node.root.requireRows(listBrokenKeys, expected...)
			node.root.requireRows("INSERT INTO v VALUES (4, 1), (5, 2), (6, 3);"+listBrokenKeys, expected...)
			node.root.requireRows("CALL mesh_resolve_all('keep');" + listConflicts)
		})
	}
	t.Run("the children of copied rows are not written", func(t *testing.T) {
		node, _ := mergeScripts(t, visitSetup+";"+reuseKey+";"+visits, copyPatients, "DELETE FROM v")
		node.root.requireRows(listConflicts)
	})
	t.Run("a collision is open", func(t *testing.T) {
		node, _ := mergeScripts(t, visitSetup, "INSERT INTO p VALUES (5, 'Dan'); INSERT INTO v VALUES (1, 5), (3, 1)", "INSERT INTO p VALUES (5, 'Eve'); INSERT INTO v VALUES (2, 5)")
		node.root.requireRows(copyPatients+";"+listBrokenKeys, "v [1]", "v [2]")
	})
	t.Run("the foreign key returns", func(t *testing.T) {
		node, peer := mergeScripts(t, visitSetup+";"+reuseKey, strings.TrimSuffix(copyPatients, "; DROP TABLE p"), "SELECT 1")
		peer.root.execute("INSERT INTO q VALUES (4, 'Ed');" + visits + ", (4, 4)")
		node.root.execute("INSERT INTO p VALUES (4, 'Fay')" + strings.Replace(moveOwner, "q (id)", "p (id)", 1))
		node.syncWith(peer)
		node.root.requireRows(listBrokenKeys, "v [4]")
	})
}

func TestDropKeepsTheChildOfAReusedKeyInAConflict(t *testing.T) {
	for _, migration := range copyVisitScripts {
		node, _ := mergeScripts(t, visitSetup, "REPLACE INTO p VALUES (1, 'Di')", "INSERT INTO v VALUES (1, 1), (2, 2)")
		node.root.requireRows(migration+";"+listSchemaConflict, "[1]")
	}
}

func TestReviewListOutlastsLaterChanges(t *testing.T) {
	const mistake = visitSetup + `; INSERT INTO v VALUES (10, 1), (20, 2), (40, 3);
		BEGIN; UPDATE v SET patient = 1 WHERE patient = 2; DELETE FROM p WHERE id = 2; COMMIT; SET @mistake = mesh_last_commit(); INSERT INTO v VALUES (30, 1);`
	const revert = "CALL mesh_revert(@mistake);"
	listKeys := func(session testSession) (keys []string) {
		for _, row := range session.execute("CALL mesh_review(@mistake)") {
			keys = append(keys, strings.Fields(row)[2])
		}
		return keys
	}
	for _, change := range []string{
		"UPDATE p SET id = 7 WHERE id = 1",
		"UPDATE p SET id = 7 WHERE id = 1; UPDATE p SET id = 8 WHERE id = 7",
		"BEGIN; UPDATE v SET patient = 3 WHERE patient = 1; DELETE FROM p WHERE id = 1; COMMIT",
		"DELETE FROM v WHERE id = 20",
		"UPDATE v SET patient = 3 WHERE id = 20",
		copyPatients,
		"CREATE TABLE q LIKE p; INSERT INTO q SELECT id + 1, name FROM p" + strings.Replace(moveOwner, "owner;", "owner; UPDATE v SET patient = patient + 1;", 1),
	} {
		for _, script := range []string{revert + change, change + ";" + revert} {
			t.Run(script, func(t *testing.T) {
				session := newTestNode(t).root
				session.execute(mistake + script)
				require.Equal(t, []string{"[30]"}, listKeys(session))
				session.execute("UPDATE v SET patient = NULL WHERE id = 30")
				require.Empty(t, listKeys(session))
			})
		}
	}
	for _, migration := range copyVisitScripts {
		newTestNode(t).root.requireRows(mistake+revert+migration+";"+listSchemaConflict, "[30]")
	}
}

func TestApplicationsCopyIsThatOfItsOriginal(t *testing.T) {
	for _, rows := range []string{
		"VALUES (1, 'Ada'), (2, 'Bob'), (3, 'Cy')", "SELECT id + 0, name FROM p", "SELECT * FROM p WHERE id = 1 UNION SELECT * FROM p WHERE id > 1",
	} {
		t.Run(rows, func(t *testing.T) {
			node, _ := mergeScripts(t, visitSetup, strings.Replace(copyPatients, "SELECT * FROM p", rows, 1), "DELETE FROM p WHERE id = 2; INSERT INTO v VALUES (7, 1)")
			node.root.requireRows("SELECT id FROM q ORDER BY id", "1", "3")
			node.root.requireRows(listConflicts, "delete [2] NULL", "schema [2] NULL")
		})
	}
	node, _ := mergeScripts(t, visitSetup, "CREATE TABLE q LIKE p; INSERT INTO q VALUES (2, 'Di'); DROP TABLE v, p", "DELETE FROM p WHERE id = 2")
	node.root.requireRows("SELECT name FROM q", "Di")
}

func TestSecondCopyHidesADeletedRow(t *testing.T) {
	const copyTwice = copyDoseTable + "; DELETE FROM rx; DROP TABLE rx; CREATE TABLE rx3 LIKE rx2; INSERT INTO rx3 SELECT * FROM rx2; DROP TABLE rx2"
	node, _ := mergeScripts(t, doseSetup, strings.Replace(copyTwice, "DELETE FROM rx;", "", 1), "DELETE FROM rx WHERE id = 2")
	node.root.requireRows("SELECT id FROM rx3 ORDER BY id", "1", "3")
	node.root.requireRows("CALL mesh_resolve_all('keep'); SELECT id FROM rx3 ORDER BY id", "1", "3")
	node.root.requireRows(listConflicts)
	// A node that repeats the first migration deletes only rows that it has copied.
	node, _ = mergeScripts(t, doseSetup, copyTwice, copyDoseTable+"; DELETE FROM rx")
	node.root.requireRows("SELECT id FROM rx3 ORDER BY id", "1", "2", "3")
}

func TestAddedForeignKeyKeepsAnOlderChildWithItsParent(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE p (id INT PRIMARY KEY, mrn INT UNIQUE); CREATE TABLE v (id INT PRIMARY KEY, mrn INT); INSERT INTO p VALUES (1, 7); INSERT INTO v VALUES (1, 7);
		ALTER TABLE v ADD FOREIGN KEY (mrn) REFERENCES p (mrn); DELETE FROM v; SET @deletion = mesh_last_commit()`)
	session.requireRows("UPDATE p SET mrn = 8; INSERT INTO p VALUES (2, 7); CALL mesh_revert(@deletion);"+listBrokenKeys, "v [1]")
}

func TestDropOfADifferingColumnKeepsTheCollision(t *testing.T) {
	const replaceName = "; ALTER TABLE p ADD full_name TEXT; UPDATE p SET full_name = name; ALTER TABLE p DROP name"
	const insertDan, insertEve = "INSERT INTO p VALUES (5, 'Dan'); INSERT INTO v VALUES (1, 5)", "INSERT INTO p VALUES (5, 'Eve'); INSERT INTO v VALUES (2, 5)"
	for _, scripts := range [][2]string{{insertDan, "SELECT 1" + replaceName}, {insertDan + replaceName, "SELECT 1"}} {
		node, peer := mergeScripts(t, visitSetup, scripts[0], insertEve)
		node.root.requireRows(scripts[1]+";"+listBrokenKeys, "v [1]", "v [2]")
		node.root.execute("CALL mesh_resolve_all('keep', '--table=p')")
		node.syncWith(peer)
		peer.root.requireRows(listConflicts)
	}
}

func TestConflictOfADroppedTableHasTheEditOfADroppedColumn(t *testing.T) {
	node, _ := mergeScripts(t, doseSetup, dropDoseColumn+";"+dropDoseTable, "UPDATE rx SET dose = 987 WHERE id = 1")
	node.root.requireRows("SELECT row_key, JSON_CONTAINS(detail->'$.versions[*].value', '987') FROM mesh_conflicts", "[1] 1")
}

func TestDropOfADatabaseListsConcurrentStoredObjects(t *testing.T) {
	const drop, create = "DROP DATABASE r; SET @drop = mesh_last_commit()", "CREATE VIEW r.late AS SELECT 2; CREATE PROCEDURE r.run() SELECT 3"
	for _, scripts := range [][2]string{{drop, create}, {create, drop}} {
		node, _ := mergeScripts(t, "CREATE DATABASE r; CREATE VIEW r.seen AS SELECT 1", scripts[0], scripts[1])
		node.root.requireRows("SELECT COUNT(*), SUM(detail LIKE '%late%') FROM mesh_conflicts", "2 1")
		node.root.requireRows("CALL mesh_resolve_all('keep');" + listConflicts)
	}
}

func TestMigrationsInOppositeOrdersKeepAConstraint(t *testing.T) {
	for _, statements := range [][2]string{
		{"ALTER TABLE rx ADD CONSTRAINT rule CHECK (dose > 0 + #)", "ALTER TABLE rx DROP CHECK rule"},
		{"ALTER TABLE rx ADD UNIQUE rule (drug(#))", "ALTER TABLE rx DROP INDEX rule"},
		{"CREATE TRIGGER rule BEFORE INSERT ON rx FOR EACH ROW SET NEW.dose = 1 / (# - #)", "DROP TRIGGER rule"},
	} {
		replace := func(number string) string {
			return ";" + statements[1] + ";" + strings.ReplaceAll(statements[0], "#", number)
		}
		setup := doseSetup + ";" + strings.ReplaceAll(statements[0], "#", "1")
		node, _ := mergeScripts(t, setup, "SELECT 1"+replace("2")+replace("3"), "SELECT 1"+replace("3")+replace("2"))
		_, err := node.root.run("INSERT INTO rx VALUES (9, 'a', 0)")
		require.Error(t, err, statements[0])
		require.NotEmpty(t, node.root.execute(listConflicts))
		// A node that has not got as far repeats nothing.
		node, _ = mergeScripts(t, setup, "SELECT 1"+replace("2")+replace("3")+";"+statements[1], "SELECT 1"+replace("2"))
		node.root.requireRows("INSERT INTO rx VALUES (9, 'a', 0);" + listConflicts)
	}
}

func TestLocalRowThatAMigrationHasNotCopiedIsAConflict(t *testing.T) {
	const setup, list = "CREATE TABLE jobs (id INT PRIMARY KEY, payload TEXT) COMMENT 'mesh:local'", "SELECT row_key, detail->>'$.versions[0].value' FROM mesh_local_conflicts"
	node, peer := mergeScripts(t, setup, "INSERT INTO jobs VALUES (1, 'a'); ALTER TABLE jobs ADD body TEXT; UPDATE jobs SET body = payload; ALTER TABLE jobs DROP payload",
		"INSERT INTO jobs VALUES (1, 'b'), (2, NULL)")
	node.root.requireRows(list)
	peer.root.requireRows(list, "[1] b")
	peer.root.requireRows("UPDATE jobs SET body = 'b' WHERE id = 1;" + list)
}

func TestCollectionKeepsTheParentOfAnOrphanWhileItsForeignKeyIsDropped(t *testing.T) {
	node, peer := mergeScripts(t, visitSetup+"; INSERT INTO v VALUES (2, 2)", "DELETE FROM p WHERE id = 1", "INSERT INTO v VALUES (1, 1)")
	node.root.execute("ALTER TABLE v DROP FOREIGN KEY owner; DELETE FROM p WHERE id = 2")
	node.syncWith(peer)
	require.EqualValues(t, 1, node.node.CollectAll().TombstonesCollected)
	node.root.execute("DELETE FROM v WHERE id = 2; ALTER TABLE v ADD FOREIGN KEY (patient) REFERENCES p (id)")
	node.root.requireRows("CALL mesh_resolve_all('restore'); SELECT name FROM p JOIN v ON patient = p.id", "Ada")
}
