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
		// No write is missed.
		{copyDoseTable, "INSERT INTO rx VALUES (4, 'd', 1); DELETE FROM rx WHERE id = 4", dropDoseTable, nil},
		{copyDoseTable, edit, "REPLACE INTO rx2 SELECT * FROM rx;" + dropDoseTable, nil},
		{copyDoseTable, "DELETE FROM rx WHERE id = 2", "DELETE FROM rx2; INSERT INTO rx2 SELECT * FROM rx;" + dropDoseTable, nil},
		{copyDoseTable, edit, "DROP TABLE rx, rx2", nil},
		{copyDoseTable, edit, "CREATE TABLE rx3 AS SELECT * FROM rx;" + dropDoseTable, nil},
		{copyDoseTable, edit, dropDoseColumn, nil},
		{copyDoseColumn, edit, "UPDATE rx SET mg = dose * 10;" + dropDoseColumn, nil},
		{copyDoseColumn, "UPDATE rx SET drug = 'e'; DELETE FROM rx WHERE id = 2", dropDoseColumn, nil},
		{copyDoseColumn, edit, "ALTER TABLE rx DROP mg;" + dropDoseColumn, nil},
		{"ALTER TABLE rx ADD flag INT; UPDATE rx SET flag = 1", edit, dropDoseColumn, nil},
		{"CREATE TABLE other LIKE rx; INSERT INTO other VALUES (1, 'x', 0)", edit, dropDoseTable, nil},
		{"CREATE TABLE fills (id INT PRIMARY KEY, rx INT); INSERT INTO fills SELECT 7, id FROM rx WHERE drug = 'a' AND dose = 5", edit, dropDoseTable, nil},
	} {
		t.Run(test.copying+"; "+test.write+"; "+test.drop, func(t *testing.T) {
			node, _ := mergeScripts(t, doseSetup, test.copying, test.write)
			node.root.requireRows(test.drop+";"+listSchemaConflict, test.expected...)

			node, peer := mergeScripts(t, doseSetup, test.copying, "SELECT 1")
			node.root.execute(test.write)
			node.syncWith(peer)
			peer.root.requireRows(test.drop+";"+listSchemaConflict, test.expected...)
			peer.root.requireRows("CALL mesh_resolve_all('keep');" + listConflicts)
		})
	}
}

func TestDropListsNoWriteOfBothColumns(t *testing.T) {
	session := newTestNode(t).root
	session.requireRows(doseSetup + ";" + copyDoseColumn + "; UPDATE rx SET dose = 1, mg = 10; INSERT INTO rx VALUES (4, 'd', 2, 20);" + dropDoseColumn + ";" + listConflicts)
}

func TestDropListsTheWritesThatACopyOnABranchMissed(t *testing.T) {
	const edit, onBranch = "USE main; UPDATE rx SET dose = 9 WHERE id = 1;", "USE `main@b`;"
	for _, steps := range [][2]string{{copyDoseTable, dropDoseTable}, {copyDoseColumn, dropDoseColumn}} {
		copying, drop := steps[0]+";", steps[1]+";"
		for _, script := range []string{
			"CALL mesh_branch('b');" + onBranch + copying + edit + "CALL mesh_merge('b');" + drop,
			"CALL mesh_branch('b');" + onBranch + copying + edit + "CALL mesh_branch_refresh('b');" + onBranch + drop + "USE main; CALL mesh_merge('b');",
			copying + edit + "CALL mesh_branch('b');" + onBranch + drop + "USE main; CALL mesh_merge('b');",
		} {
			t.Run(script, func(t *testing.T) { newTestNode(t).root.requireRows(doseSetup+";"+script+listSchemaConflict, "[1]") })
		}
	}
}

func TestDropKeepsTheEditOfARestoredRowInAConflict(t *testing.T) {
	const restore = "CALL mesh_resolve_all('restore', '--kind=delete')"
	for _, arrivesBeforeDrop := range []bool{false, true} {
		node, peer := mergeScripts(t, doseSetup, "DELETE FROM rx WHERE id = 1", "UPDATE rx SET dose = 9")
		node.root.execute(copyDoseColumn)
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
		"CREATE TABLE q LIKE p; INSERT INTO q SELECT 4 - id, name FROM p" + moveOwner:                                {"v [1]", "v [2]", "v [3]"},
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
