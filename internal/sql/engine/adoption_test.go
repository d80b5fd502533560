package engine

import "testing"

const adoptionSetup = `CREATE TABLE p (id INT PRIMARY KEY, name TEXT, mrn INT UNIQUE); INSERT INTO p VALUES (1, 'Ada', 1), (2, 'Bob', 2);
	CREATE TABLE by_id (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES p (id) ON UPDATE CASCADE);
	CREATE TABLE by_mrn (id INT PRIMARY KEY, mrn INT, FOREIGN KEY (mrn) REFERENCES p (mrn) ON UPDATE CASCADE)`

const insertChildrenOfAda = "INSERT INTO by_id VALUES (7, 1); INSERT INTO by_mrn VALUES (7, 1)"

func TestNewRowDoesNotAdoptTheOrphanOfAnother(t *testing.T) {
	for _, removal := range []string{"DELETE FROM p WHERE id = 1", "UPDATE p SET id = 9, mrn = 9 WHERE id = 1"} {
		for _, reuse := range []string{
			"INSERT INTO p VALUES (1, 'Cy', 1)",
			"SET foreign_key_checks = 0; INSERT INTO p VALUES (1, 'Cy', 1)",
			"UPDATE p SET id = 1, mrn = 1 WHERE id = 2",
			"CALL mesh_branch('b'); INSERT INTO `main@b`.p VALUES (1, 'Cy', 1); CALL mesh_merge('b')",
		} {
			t.Run(removal+"; "+reuse, func(t *testing.T) {
				node, peer := mergeScripts(t, adoptionSetup, removal, insertChildrenOfAda)
				node.root.execute(reuse)
				node.syncWith(peer)
				peer.root.requireRows(listBrokenKeys, "by_id [7]", "by_mrn [7]")
				peer.root.requireRows("CALL mesh_resolve_all('keep');" + listConflicts)
			})
		}
	}
}

func TestNewRowAdoptsAChildThatWasWrittenWithoutAParent(t *testing.T) {
	const reload = insertChildrenOfAda + "; INSERT INTO p VALUES (1, 'Ada', 1)"
	for _, script := range []string{
		"DELETE FROM p;" + reload,
		"TRUNCATE p;" + reload,
		insertChildrenOfAda + "; TRUNCATE p; INSERT INTO p VALUES (1, 'Ada', 1)",
		"INSERT INTO by_id VALUES (7, 5); INSERT INTO by_mrn VALUES (7, 5); UPDATE p SET id = 5, mrn = 5 WHERE id = 1",
		insertChildrenOfAda + "; DROP TABLE p; CREATE TABLE p (id INT PRIMARY KEY, name TEXT, mrn INT UNIQUE); INSERT INTO p VALUES (1, 'Ada', 1)",
	} {
		t.Run(script, func(t *testing.T) {
			newTestNode(t).root.requireRows(adoptionSetup + "; SET foreign_key_checks = 0;" + script + ";" + listConflicts)
		})
	}
}

func TestNewRowOfARecreatedTableAdoptsNoLateChild(t *testing.T) {
	node, _ := mergeScripts(t, adoptionSetup,
		"SET foreign_key_checks = 0; DROP TABLE p; CREATE TABLE p (id INT PRIMARY KEY, name TEXT, mrn INT UNIQUE); SET foreign_key_checks = 1", insertChildrenOfAda)
	node.root.requireRows("INSERT INTO p VALUES (1, 'Cy', 1);"+listBrokenKeys, "by_id [7]", "by_mrn [7]")
}
