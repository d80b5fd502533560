package engine

import (
	"strings"
	"testing"
)

func TestResemblingRowsGetNoCommonIdentity(t *testing.T) {
	const columns = " (id INT PRIMARY KEY, name TEXT, clinic INT, is_active INT);"
	const staff = "CREATE TABLE staff" + columns + "CREATE TABLE shifts (id INT PRIMARY KEY, staff INT, FOREIGN KEY (staff) REFERENCES staff (id)); INSERT INTO staff VALUES (1, 'Ada', 1, 1);"
	const patients, visits = "CREATE TABLE p" + columns, "CREATE TABLE v " + visitColumns + ";"
	for _, setup := range []string{
		patients + visits + "INSERT INTO p VALUES (1, 'Eve', 1, 1)",
		patients + visits + "INSERT INTO p VALUES (1, 'Ada', 1, 1)",
		patients + "INSERT INTO p VALUES (1, 'Ada', 1, 1);" + visits + "SELECT 1",
		patients + "INSERT INTO p SELECT * FROM staff;" + visits + "SELECT 1",
	} {
		for _, insert := range []string{"INSERT INTO p VALUES (1, 'Bob', 1, 1)", "INSERT INTO p VALUES (1, 'Ada', 1, 1)", "INSERT INTO p SELECT * FROM staff"} {
			t.Run(setup+";"+insert, func(t *testing.T) {
				for _, removal := range []string{"DELETE FROM p;", "UPDATE p SET id = 2;"} {
					node, _ := mergeScripts(t, staff+setup, removal+insert, "INSERT INTO v VALUES (7, 1)")
					node.root.requireRows(listBrokenKeys, "v [7]")
				}
				newTestNode(t).root.requireRows(staff + setup + "; CALL mesh_branch('b'); USE `main@b`; DELETE FROM p;" + insert + "; USE main; CALL mesh_merge('b');" + listConflicts)
			})
		}
	}
}

func TestMovedForeignKeyGivesNoChildToAResemblingRow(t *testing.T) {
	const setup = visitSetup + "; ALTER TABLE p ADD clinic INT DEFAULT 1, ADD is_active INT DEFAULT 1"
	node, _ := mergeScripts(t, setup, "CREATE TABLE q LIKE p; INSERT INTO q (id, name) VALUES (1, 'Bob'), (2, 'Ada'), (3, 'Cy')"+moveOwner, "INSERT INTO v VALUES (1, 1), (3, 3)")
	node.root.requireRows(listBrokenKeys, "v [1]")
	// The manual's way to catch up.
	const refill = "CREATE TABLE q LIKE p; INSERT INTO q SELECT * FROM p; DELETE FROM q; INSERT INTO q SELECT * FROM p"
	node, _ = mergeScripts(t, setup, refill+moveOwner, "INSERT INTO v VALUES (1, 1)")
	node.root.requireRows(listConflicts)
}

func TestMovedForeignKeyKeepsTheChildOfAParentThatTheCopyMissed(t *testing.T) {
	node, peer := mergeScripts(t, visitSetup, "SELECT 1", "SELECT 1")
	peer.root.execute("REPLACE INTO p VALUES (1, 'Di')")
	node.root.execute(setCutoff + "CREATE TEMPORARY TABLE staging AS SELECT * FROM p")
	node.syncWith(peer)
	node.root.execute("CREATE TABLE q (n TEXT, id INT PRIMARY KEY, k INT); INSERT INTO v VALUES (1, 1), (2, 2); INSERT INTO q SELECT name, id, 0 FROM staging" + moveOwner)
	node.root.requireRows(listBrokenKeys, "v [1]")
}

func TestNewForeignKeyToCopiedRowsAcceptsLateChildren(t *testing.T) {
	const addKey, dropKey = "ALTER TABLE notes ADD CONSTRAINT about FOREIGN KEY (patient) REFERENCES q (id)", "ALTER TABLE notes DROP FOREIGN KEY about"
	const setup = visitSetup + ";" + copyPatients + "; CREATE TABLE notes (id INT PRIMARY KEY, patient INT); INSERT INTO notes VALUES (9, 1)"
	const reuseKey, copyAgain = "; REPLACE INTO q VALUES (2, 'Di'); INSERT INTO q VALUES (4, 'Ed')", "CREATE TABLE r LIKE q; INSERT INTO r SELECT * FROM q;"
	addOtherKey := strings.Replace(addKey, " q ", " r ", 1)
	for _, migration := range []string{addKey, addKey + ";" + dropKey + ";" + addKey, copyAgain + addOtherKey, addKey + ";" + copyAgain + dropKey + ";" + addOtherKey} {
		t.Run(migration, func(t *testing.T) {
			node, _ := mergeScripts(t, setup+reuseKey, migration, "INSERT INTO notes VALUES (1, 1), (4, 4)")
			node.root.requireRows(listConflicts)
			node.root.requireError("DELETE FROM "+migration[strings.LastIndex(migration, "REFERENCES ")+len("REFERENCES "):][:1]+" WHERE id = 1", 1451)
		})
	}
	node, _ := mergeScripts(t, setup, addKey+reuseKey, "INSERT INTO notes VALUES (1, 1), (2, 2)")
	node.root.requireRows(listBrokenKeys, "notes [2]")
	node, _ = mergeScripts(t, setup, addKey, addKey+"; INSERT INTO notes VALUES (1, 1)")
	node.root.requireRows(listConflicts)
}

func TestDeletionOfADuplicateGivesNoChildToTheOtherRow(t *testing.T) {
	for _, action := range []string{"RESTRICT", "CASCADE", "SET NULL"} {
		setup := "CREATE TABLE p (id INT PRIMARY KEY, chart INT UNIQUE); CREATE TABLE v (id INT PRIMARY KEY, chart INT, FOREIGN KEY (chart) REFERENCES p (chart) ON DELETE " + action + ")"
		const left, right = "INSERT INTO p VALUES (1, 7); INSERT INTO v VALUES (10, 7)", "INSERT INTO p VALUES (2, 7); INSERT INTO v VALUES (20, 7)"
		const deleteFirst = "INSERT INTO v VALUES (30, 7); DELETE FROM p WHERE id = 1;"
		for resolution, expected := range map[string]string{"CALL mesh_resolve_all('keep')": "1", "CALL mesh_revert(mesh_last_commit())": "2"} {
			node, peer := mergeScripts(t, setup, left, right)
			node.root.execute(deleteFirst)
			node.syncWith(peer)
			peer.root.requireRows(listBrokenKeys, "v [10]")
			node.root.requireRows(resolution + ";" + listBrokenKeys)
			node.root.requireRows("SELECT COUNT(*) FROM p JOIN v USING (chart) WHERE v.id = 10", expected)
		}
		node, _ := mergeScripts(t, setup, left, right)
		node.root.resolveConflict("row_key->>'$[0]' = '1'", "delete")
		node.root.requireRows(listConflicts)
		if node, _ = mergeScripts(t, setup, left, right); action == "RESTRICT" {
			node.root.requireError("DELETE FROM p", 1451)
		} else {
			node.root.requireRows("DELETE FROM p; SELECT id FROM v WHERE chart = 7")
		}
	}
}

func TestCopyIsNoParentForTheChildOfACollidingInsert(t *testing.T) {
	const insertDan, insertEve = "INSERT INTO p VALUES (5, 'Dan'); INSERT INTO v VALUES (1, 5);", "INSERT INTO p VALUES (5, 'Eve'); INSERT INTO v VALUES (2, 5), (3, 1);"
	copyAgain := strings.NewReplacer(" q", " r", " p;", " q;", "TABLE p", "TABLE q").Replace(copyPatients)
	copyRows, moveKey, _ := strings.Cut(copyPatients, "; ALTER")
	for _, test := range []struct {
		left, right, afterSync string
		expected               []string
	}{
		{copyPatients, "SELECT 1", "SELECT 1", []string{"v [2]"}},
		{copyPatients, "CREATE TABLE other (id INT PRIMARY KEY); INSERT INTO v VALUES (4, 5)", "SELECT 1", []string{"v [2]", "v [4]"}},
		{copyPatients + ";" + copyAgain, "SELECT 1", "SELECT 1", []string{"v [2]"}},
		{copyPatients, "SELECT 1", copyAgain, []string{"v [2]"}},
		{copyRows, "SELECT 1", "ALTER" + moveKey, []string{"v [1]", "v [2]"}},
		{copyPatients, copyPatients, "SELECT 1", []string{"v [1]", "v [2]"}},
	} {
		t.Run(test.left+";"+test.right+";"+test.afterSync, func(t *testing.T) {
			// A node that has no commit of another tags no insert.
			for _, scripts := range [][2]string{{"SELECT 1", insertEve}, {"SELECT 1", "BEGIN;" + insertEve + "COMMIT;"}, {"INSERT INTO p VALUES (4, 'Di')", insertEve}} {
				node, peer := mergeScripts(t, visitSetup, "SELECT 1", scripts[0])
				node.root.execute(insertDan + test.left)
				peer.root.execute(scripts[1] + test.right)
				node.syncWith(peer)
				node.root.execute(test.afterSync)
				node.syncWith(peer)
				peer.root.requireRows(listBrokenKeys, test.expected...)
				peer.root.requireRows("INSERT INTO v VALUES (9, 1); SELECT * FROM mesh_conflicts; CALL mesh_resolve_all('keep', '--kind=foreign_key');" + listBrokenKeys)
			}
		})
	}
	// A dump loads children without the tags of their parents.
	const load = "SET foreign_key_checks = 0; CREATE TABLE v " + visitColumns + "; INSERT INTO v VALUES (1, 1), (2, 1); CREATE TABLE p (id INT PRIMARY KEY, name TEXT); INSERT INTO p VALUES (1, 'Ada'); SET foreign_key_checks = 1"
	node, peer := mergeScripts(t, doseSetup, "SELECT 1", load)
	node.root.execute(copyPatients)
	peer.root.execute("DELETE FROM v WHERE id = 1; INSERT INTO v VALUES (3, 1)")
	node.syncWith(peer)
	node.root.requireRows(listConflicts)
}

func TestMergeDeletesADuplicateWhoseChildItsBranchHadSeen(t *testing.T) {
	for _, action := range []string{"RESTRICT", "CASCADE", "SET NULL"} {
		setup := "CREATE TABLE p (id INT PRIMARY KEY, chart INT UNIQUE); CREATE TABLE v (id INT PRIMARY KEY, chart INT, note TEXT, FOREIGN KEY (chart) REFERENCES p (chart) ON DELETE " + action + ")"
		const left, right = "INSERT INTO p VALUES (1, 7); INSERT INTO v VALUES (10, 7, '')", "INSERT INTO p VALUES (2, 7)"
		const deleteFirst, merge, listParents = "CALL mesh_branch('b'); DELETE FROM `main@b`.p WHERE id = 1;", "CALL mesh_merge('b');", "SELECT id FROM p ORDER BY id"
		for _, refresh := range []string{"", "CALL mesh_branch_refresh('b');"} {
			node, _ := mergeScripts(t, setup, left, right)
			node.root.requireRows(deleteFirst+refresh+merge+listParents, "2")
			node.root.requireRows(listBrokenKeys, "v [10]")
			node.root.requireRows("CALL mesh_revert(mesh_last_commit());"+listParents, "1", "2")
			node.root.requireRows(listBrokenKeys)
		}
		// The deletion is withheld if the other row has gone.
		node, _ := mergeScripts(t, setup, left, right)
		node.root.requireRows(deleteFirst+"DELETE FROM p WHERE id = 2;"+merge+listParents, "1")
	}
}

func TestReloadKeepsTheChildrenThatAPrunedDeletionHadSeen(t *testing.T) {
	for visitsArriveFirst, expected := range map[bool][]string{true: nil, false: {"v [1]"}} {
		node, peer := mergeScripts(t, visitSetup, "SELECT 1", "SELECT 1")
		if peer.root.execute("INSERT INTO v VALUES (1, 1)"); visitsArriveFirst {
			node.syncWith(peer)
		}
		node.root.execute("SET foreign_key_checks = 0; DELETE FROM p")
		node.syncWith(peer)
		node.node.CollectAll()
		node.root.requireRows("INSERT INTO p VALUES (1, 'Ada');"+listBrokenKeys, expected...)
	}
}
