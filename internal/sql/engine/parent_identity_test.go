package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const recordNumberSetup = `CREATE TABLE p (id INT PRIMARY KEY, name TEXT, mrn VARCHAR(8), KEY (mrn), UNIQUE (mrn));
	INSERT INTO p VALUES (1, 'Ada', 'A'), (2, 'Bob', 'B');
	CREATE TABLE v (id INT PRIMARY KEY, mrn VARCHAR(8), note INT, FOREIGN KEY (mrn) REFERENCES p (mrn) ON UPDATE CASCADE);
	CREATE TABLE tags (mrn VARCHAR(8), label INT, PRIMARY KEY (mrn, label), FOREIGN KEY (mrn) REFERENCES p (mrn) ON UPDATE CASCADE)`

const listBrokenKeys = "SELECT table_name, row_key FROM mesh_conflicts WHERE kind = 'foreign_key' ORDER BY 1, CAST(row_key AS CHAR)"

func TestReferenceToAPassedUniqueValueIsAConflict(t *testing.T) {
	const reference = "INSERT INTO v VALUES (7, 'A', 0); INSERT INTO tags VALUES ('A', 7)"
	const laterReference = "; INSERT INTO v VALUES (8, 'A', 0); INSERT INTO tags VALUES ('A', 8)"
	const renumber = "UPDATE p SET mrn = 'C' WHERE id = 1; UPDATE p SET mrn = 'A' WHERE id = 2"
	expected := []string{`tags ["A", 7]`, "v [7]"}
	for _, passValue := range []string{
		"INSERT INTO v VALUES (9, 'B', 0); INSERT INTO tags VALUES ('B', 9);" + renumber + laterReference,
		"BEGIN;" + renumber + laterReference + "; COMMIT",
		"DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (3, 'Cy', 'A')" + laterReference,
		"REPLACE INTO p VALUES (1, 'Cy', 'A')" + laterReference,
		"CALL mesh_branch('b'); USE `main@b`; REPLACE INTO p VALUES (3, 'Cy', 'A')" + laterReference + "; USE main; CALL mesh_merge('b')",
	} {
		t.Run(passValue, func(t *testing.T) {
			node, peer := mergeScripts(t, recordNumberSetup, passValue, reference)
			peer.root.requireRows(listBrokenKeys, expected...)
			node.root.execute("UPDATE v SET note = 1")
			require.Contains(t, node.root.requireError("UPDATE tags SET label = 70 WHERE label = 7", 1452).Message, "has passed to another row")
			node.root.requireRows(listBrokenKeys, expected...)
			node.root.execute("CALL mesh_resolve_all('keep')")
			node.syncWith(peer)
			peer.root.requireRows(listConflicts)
			node.root.execute("CALL mesh_revert(mesh_last_commit())")
			node.root.requireRows(listBrokenKeys, expected...)
		})
	}
	for _, keepParent := range []string{
		"UPDATE p SET id = 5, name = 'Eda' WHERE id = 1",
		"UPDATE p SET mrn = 'C' WHERE id = 1; UPDATE p SET mrn = 'A' WHERE id = 1",
		"DELETE FROM p; CALL mesh_revert(mesh_last_commit())",
		"REPLACE INTO p VALUES (1, 'Cy', 'A'); CALL mesh_revert(mesh_last_commit())",
	} {
		t.Run(keepParent, func(t *testing.T) {
			node, _ := mergeScripts(t, recordNumberSetup, keepParent+laterReference, reference)
			node.root.requireRows(listConflicts)
		})
	}
}

func TestChildrenOfASharedUniqueValueKeepTheirParent(t *testing.T) {
	const insertCy, insertDi = "INSERT INTO p VALUES (3, 'Cy', 'C')", "INSERT INTO p VALUES (4, 'Di', 'C'); INSERT INTO v VALUES (4, 'C', 0)"
	const insertCyWithVisit, renumber = insertCy + "; INSERT INTO v VALUES (3, 'C', 0)", "UPDATE p SET mrn = 'D' WHERE id = 4"
	const listVisits = "SELECT id, mrn FROM v ORDER BY id"
	// Visit 5 is written while both rows have the value.
	for script, expected := range map[string][]string{
		renumber: {"3 C", "4 D", "5 C"},
		"UPDATE p SET id = 9, mrn = 'D' WHERE id = 3":                      {"3 D", "4 C", "5 C"},
		"UPDATE p SET mrn = CONCAT('N', id) ORDER BY id":                   {"3 N3", "4 N4", "5 N4"},
		"BEGIN; UPDATE v SET id = 9 WHERE id = 4;" + renumber + "; COMMIT": {"3 C", "5 C", "9 D"},
	} {
		t.Run(script, func(t *testing.T) {
			node, _ := mergeScripts(t, recordNumberSetup, insertCyWithVisit, insertDi+"; INSERT INTO tags VALUES ('C', 4)")
			node.root.requireRows("INSERT INTO v VALUES (5, 'C', 0);"+script+";"+listVisits, expected...)
			node.root.requireRows("SELECT name FROM p JOIN tags USING (mrn)", "Di")
			node.root.requireRows(listConflicts)
			node.root.requireRows("CALL mesh_revert(mesh_last_commit());" + listBrokenKeys)
		})
	}
	t.Run("renumbering with SET NULL", func(t *testing.T) {
		node, _ := mergeScripts(t, strings.Replace(recordNumberSetup, "CASCADE", "SET NULL", 1), insertCyWithVisit, insertDi)
		node.root.requireRows(renumber+";"+listVisits, "3 C", "4 NULL")
	})
	t.Run("renumbering with RESTRICT", func(t *testing.T) {
		setup := strings.ReplaceAll(recordNumberSetup, "CASCADE", "RESTRICT")
		node, _ := mergeScripts(t, setup, insertCyWithVisit, insertDi)
		require.Contains(t, node.root.requireError(renumber, 1451).Message, "several rows of table p have the value [C]")
		node.root.requireRows("SET foreign_key_checks = 0;"+renumber+";"+listBrokenKeys, "v [4]")
		node.root.requireRows("UPDATE v SET mrn = 'D' WHERE id = 4;" + listConflicts)

		node, _ = mergeScripts(t, setup, insertCy, insertDi)
		node.root.requireRows("UPDATE p SET mrn = 'D' WHERE id = 3;" + listConflicts)
	})
	t.Run("adoption against a key update", func(t *testing.T) {
		node, _ := mergeScripts(t, recordNumberSetup+"; INSERT INTO v VALUES (7, 'A', 0)",
			"SET foreign_key_checks = 0; REPLACE INTO p VALUES (1, 'Cy', 'A')", "UPDATE p SET id = 5 WHERE id = 1")
		node.root.requireRows("SELECT name FROM p JOIN v USING (mrn)", "Cy")
		node.root.requireRows(listConflicts, "delete [5] NULL")
	})
	t.Run("deletion", func(t *testing.T) {
		node, peer := mergeScripts(t, recordNumberSetup, "SELECT 1", "SELECT 1")
		node.root.execute(insertCy)
		peer.root.execute(insertDi + "; CALL mesh_branch('b'); INSERT INTO `main@b`.v VALUES (6, 'C', 0)")
		node.syncWith(peer)
		node.root.resolveConflict("row_key->>'$[0]' = 4", "delete")
		peer.root.execute("INSERT INTO v VALUES (5, 'C', 0)")
		node.syncWith(peer)
		peer.root.execute("CALL mesh_merge('b')")
		peer.root.requireRows(listConflicts, "foreign_key [6] NULL")
	})
}

func TestReferentialActionsSkipTheChildOfAnotherParent(t *testing.T) {
	for _, action := range []string{"CASCADE", "SET NULL", "RESTRICT"} {
		for _, change := range []string{"UPDATE p SET id = 5 WHERE id = 1", "DELETE FROM p WHERE id = 1"} {
			setup := patientsSetup + "; CREATE TABLE v (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES p (id) ON UPDATE " + action + " ON DELETE " + action + ")"
			node, _ := mergeScripts(t, setup, "REPLACE INTO p VALUES (1, 'Cy', NULL)", "INSERT INTO v VALUES (7, 1)")
			node.root.requireRows(change+"; SELECT * FROM v", "7 1")
			node.root.requireRows(listBrokenKeys, "v [7]")
		}
	}
}

func TestNewParentAdoptsOnlySeenChildren(t *testing.T) {
	const setup = patientsSetup + "; CREATE TABLE v (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES p (id)); INSERT INTO v VALUES (1, 1)"
	const replace = "SET foreign_key_checks = 0; REPLACE INTO p VALUES (1, 'Cy', NULL)"
	for _, adopt := range []string{
		replace,
		"SET foreign_key_checks = 0; DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (1, 'Cy', NULL)",
		"SET foreign_key_checks = 0; UPDATE p SET id = id - 1 ORDER BY id",
		"CALL mesh_branch('b'); USE `main@b`;" + replace + "; REPLACE INTO p VALUES (1, 'Di', NULL); USE main; CALL mesh_merge('b')",
	} {
		t.Run(adopt, func(t *testing.T) {
			node, _ := mergeScripts(t, setup, adopt, "INSERT INTO v VALUES (7, 1)")
			node.root.requireRows(listConflicts, "foreign_key [7] NULL")
			node.root.execute(replace)
			node.root.requireRows(listConflicts, "foreign_key [7] NULL")
		})
	}
	t.Run("revert", func(t *testing.T) {
		node, _ := mergeScripts(t, setup, replace+"; SET @first = mesh_last_commit();"+replace, "INSERT INTO v VALUES (7, 1)")
		node.root.execute("CALL mesh_revert(mesh_last_commit())")
		node.root.requireRows(listConflicts, "foreign_key [7] NULL")
		node.root.execute("CALL mesh_revert(@first)")
		node.root.requireRows(listConflicts)
	})
	t.Run("restore of an earlier row", func(t *testing.T) {
		node, _ := mergeScripts(t, setup, "DELETE FROM v; REPLACE INTO p VALUES (1, 'Cy', NULL); DELETE FROM p", "INSERT INTO v VALUES (7, 1)")
		node.root.requireRows("CALL mesh_resolve_all('restore'); SELECT name FROM p", "Ada")
	})
	t.Run("concurrent foreign key", func(t *testing.T) {
		node, _ := mergeScripts(t, patientsSetup, replace, strings.TrimPrefix(setup, patientsSetup+";"))
		node.root.requireRows(listConflicts, "foreign_key [1] NULL")
	})
}

func TestEachForeignKeyOfARowIsCheckedSeparately(t *testing.T) {
	const parents = patientsSetup + "; CREATE TABLE d (id INT PRIMARY KEY); INSERT INTO d VALUES (1); REPLACE INTO d VALUES (1); REPLACE INTO d VALUES (1);"
	for _, columns := range []string{
		"patient INT, drug INT, PRIMARY KEY (patient, drug), FOREIGN KEY (drug) REFERENCES d (id)",
		"patient INT, drug INT, KEY (patient, drug), FOREIGN KEY (drug) REFERENCES d (id)",
		"patient INT, drug INT, FOREIGN KEY (patient) REFERENCES d (id)",
	} {
		t.Run(columns, func(t *testing.T) {
			setup := parents + "CREATE TABLE rx (" + columns + ", CONSTRAINT has_patient FOREIGN KEY (patient) REFERENCES p (id))"
			node, _ := mergeScripts(t, setup, "REPLACE INTO p VALUES (1, 'Cy', NULL)", "INSERT INTO rx VALUES (1, 1)")
			node.root.requireRows("SELECT detail->>'$.constraint' FROM mesh_conflicts", "has_patient")
			node.root.resolveConflict("TRUE", "keep")
			node.root.requireRows(listConflicts)
		})
	}
}

func TestEqualReferencesToDifferentParentsConflict(t *testing.T) {
	const setup = patientsSetup + `; CREATE TABLE v (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES p (id)); INSERT INTO v VALUES (1, 2);
		CREATE TABLE tags (patient INT PRIMARY KEY, FOREIGN KEY (patient) REFERENCES p (id))`
	const reference = "UPDATE v SET patient = 1; INSERT INTO tags VALUES (1)"
	node, _ := mergeScripts(t, setup, "REPLACE INTO p VALUES (1, 'Cy', NULL);"+reference, reference)
	node.root.requireRows(listBrokenKeys, "tags [1]", "v [1]")
	for _, change := range []string{"CALL mesh_resolve_all('delete')", "UPDATE v SET patient = 2"} {
		node, _ = mergeScripts(t, setup, "REPLACE INTO p VALUES (1, 'Cy', NULL);"+reference, reference)
		node.root.requireRows(change+"; CALL mesh_revert(mesh_last_commit());"+listBrokenKeys, "tags [1]", "v [1]")
	}
}

func TestMergeDeliversTheAdoptionOfARespelledChild(t *testing.T) {
	session := newTestNode(t).root
	session.execute(patientsSetup + `; CREATE TABLE tags (patient INT, label CHAR(1) COLLATE utf8mb4_general_ci, PRIMARY KEY (patient, label),
		FOREIGN KEY (patient) REFERENCES p (id)); INSERT INTO tags VALUES (1, 'a'); CALL mesh_branch('b')`)
	session.execute("USE `main@b`; SET foreign_key_checks = 0; REPLACE INTO p VALUES (1, 'Cy', NULL); UPDATE tags SET label = 'A'")
	session.requireRows("USE main; CALL mesh_merge('b');" + listConflicts)
}

func TestRevertKeepsTheIdentityOfConcurrentInserts(t *testing.T) {
	const setup = patientsSetup + "; CREATE TABLE v (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES p (id) ON DELETE CASCADE)"
	node, _ := mergeScripts(t, setup, "REPLACE INTO p VALUES (1, 'Cy', NULL)", "REPLACE INTO p VALUES (1, 'Di', NULL)")
	node.root.execute("CALL mesh_resolve_all('keep'); INSERT INTO v VALUES (7, 1); REPLACE INTO p VALUES (1, 'Ed', NULL)")
	node.root.requireRows("CALL mesh_revert(mesh_last_commit()); SELECT * FROM v", "7 1")
	node.root.requireRows(listConflicts)
}

func TestRevertedAcceptanceReopensBesideThatOfAPreviousRow(t *testing.T) {
	const setup = patientsSetup + "; CREATE TABLE v (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES p (id)); INSERT INTO v VALUES (7, 1)"
	node, _ := mergeScripts(t, setup, "SET foreign_key_checks = 0; REPLACE INTO p VALUES (1, 'Cy', NULL)", "REPLACE INTO v VALUES (7, 1)")
	node.root.requireRows("CALL mesh_resolve_all('keep');" + listConflicts)
	node.root.requireRows("CALL mesh_revert(mesh_last_commit());"+listBrokenKeys, "v [7]")
}

func TestConflictClosesWhenAReferenceLosesItsMark(t *testing.T) {
	node, peer := mergeScripts(t, patientsSetup+"; CREATE TABLE v (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES p (id))",
		"INSERT INTO v VALUES (7, 1)", "REPLACE INTO p VALUES (1, 'Cy', NULL); SET @replacement = mesh_last_commit()")
	node.root.execute("CALL mesh_resolve_all('keep'); SET @acceptance = mesh_last_commit()")
	peer.root.execute("CALL mesh_revert(@replacement)")
	node.syncWith(peer)
	node.root.requireRows(listConflicts, "foreign_key [7] NULL")
	node.root.execute("CALL mesh_revert(@acceptance)")
	node.root.requireRows(listConflicts)
}
