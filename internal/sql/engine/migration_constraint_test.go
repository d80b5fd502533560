package engine

import (
	"fmt"
	"strings"
	"testing"
)

func TestConstraintThatIsAddedAgainKeepsItsConflicts(t *testing.T) {
	const table = "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, note TEXT); INSERT INTO t VALUES (1, 1, 1, ''), (2, 2, 1, ''); REPLACE INTO t VALUES (1, 1, 1, ''); ALTER TABLE t "
	for _, test := range []struct {
		add, drop, left, right, breaking string
		errorNumber                      int
		expected                         []string
	}{
		{"ADD UNIQUE rule (a)", "DROP INDEX rule", "UPDATE t SET a = 7 WHERE id = 1", "UPDATE t SET id = 5, a = 7 WHERE id = 2", "INSERT INTO t VALUES (3, 7, 0, '')", 1062,
			[]string{"unique [1] NULL", "unique [5] NULL"}},
		{"ADD CONSTRAINT rule CHECK (a + b < 9)", "DROP CHECK rule", "UPDATE t SET a = 5 WHERE id = 1", "UPDATE t SET b = 5 WHERE id = 1", "UPDATE t SET a = 20 WHERE id = 2", 3819,
			[]string{"check [1] NULL"}},
	} {
		for _, separator := range []string{", ", "; UPDATE t SET note = 'x'; ALTER TABLE t "} {
			node, _ := mergeScripts(t, table+test.add, test.left, test.right)
			node.root.requireRows("ALTER TABLE t "+test.drop+separator+test.add+";"+listConflicts, test.expected...)
			node.root.requireError(test.breaking, test.errorNumber)
			node.root.requireError("ALTER TABLE t "+test.drop+";"+test.breaking+"; ALTER TABLE t "+test.add, test.errorNumber)
		}
	}
}

func TestDropOfACopiedLocalTableListsTheRowsOfOtherNodes(t *testing.T) {
	const columns, list = " (id INT PRIMARY KEY, payload TEXT) COMMENT 'mesh:local';", "SELECT row_key, detail LIKE '%kept%' FROM mesh_local_conflicts"
	const setup, copyRows = "CREATE TABLE jobs" + columns + "CREATE TABLE tasks" + columns + "SELECT 1", "INSERT INTO tasks SELECT * FROM jobs;"
	const insert = "INSERT INTO jobs VALUES (1, 'kept');"
	node, peer := mergeScripts(t, setup, insert+copyRows+"INSERT INTO jobs VALUES (2, 'kept'); DROP TABLE jobs", insert+"SELECT 1")
	node.root.requireRows(list, "[2] 1")
	peer.root.requireRows(list, "[1] 1")
	peer.root.requireRows(listConflicts)
	peer.root.requireRows("CALL mesh_erase_dropped('jobs');" + list)
	node.root.requireRows("CALL mesh_revert(mesh_last_commit());" + list)

	node, peer = mergeScripts(t, setup, insert+copyRows+"DROP TABLE jobs", insert+copyRows+"SELECT 1")
	node.root.requireRows(list)
	peer.root.requireRows(list)
	_, peer = mergeScripts(t, setup, insert+"DROP TABLE jobs", insert+"SELECT 1")
	peer.root.requireRows(list)
}

func TestRestoreOfARowThatIsOlderThanItsForeignKeyOpensAConflict(t *testing.T) {
	const migration = `DELETE FROM rx WHERE id = 1; CREATE TABLE clinics (id INT PRIMARY KEY); INSERT INTO clinics VALUES (5);
		ALTER TABLE rx ADD clinic INT NOT NULL; UPDATE rx SET clinic = 5; ALTER TABLE rx ADD FOREIGN KEY (clinic) REFERENCES clinics (id)`
	node, _ := mergeScripts(t, doseSetup, migration, editDose)
	node.root.requireRows("CALL mesh_resolve_all('restore');"+listBrokenKeys, "rx [1]")
	node.root.requireRows("UPDATE rx SET clinic = 5 WHERE dose = 987;" + listConflicts)
}

func TestConflictOfASharedTemporaryNameSaysThatRowsAreMixed(t *testing.T) {
	const create, list = "CREATE TABLE tmp (id INT PRIMARY KEY);", "SELECT detail LIKE '%heights has the rows of all%weights%' OR detail LIKE '%weights has the rows of all%heights%' FROM mesh_conflicts"
	node, _ := mergeScripts(t, "SELECT 1;"+doseSetup, create+"RENAME TABLE tmp TO heights", create+"RENAME TABLE tmp TO weights")
	node.root.requireRows(list, "1")
	node, _ = mergeScripts(t, create+doseSetup, "RENAME TABLE tmp TO heights", "RENAME TABLE tmp TO weights")
	node.root.requireRows(list, "0")
}

func TestConflictOfASharedTemporaryNameListsTheRowsOfTheLosingMigration(t *testing.T) {
	const list = "SELECT SUBSTRING_INDEX(detail->>'$.reason', '; ', -1) FROM mesh_conflicts WHERE kind = 'schema'"
	for _, migration := range []string{
		"CREATE TABLE tmp (id INT PRIMARY KEY); INSERT INTO tmp SELECT id FROM rx WHERE id %s; RENAME TABLE tmp TO %s",
		"ALTER TABLE rx ADD tmp INT; UPDATE rx SET tmp = 70 WHERE id %s; ALTER TABLE rx RENAME COLUMN tmp TO %s",
	} {
		node, peer := mergeScripts(t, doseSetup, fmt.Sprintf(migration, "= 1", "heights"), fmt.Sprintf(migration, "> 1", "weights"))
		expected := "from laptop are the rows [2], [3]"
		if strings.Contains(node.root.execute("SELECT detail->>'$.statement' FROM mesh_conflicts")[0], "heights") {
			expected = "from server are the rows [1]"
		}
		node.root.requireRows(list, expected)
		peer.root.requireRows(list, expected)
	}
}

func TestViewThatAMergeOmittedCanBeCreatedAgain(t *testing.T) {
	const first, second = "CREATE OR REPLACE VIEW v AS SELECT 1;", "CREATE OR REPLACE VIEW v AS SELECT 2;"
	const onBranch = "CALL mesh_branch('b'); USE `main@b`;" + first + second + "USE main; CALL mesh_merge('b');" + first + "SELECT 1"
	for _, scripts := range [][2]string{{onBranch, first + second + "SELECT 1"}, {first + second + "SELECT 1", onBranch}} {
		node, _ := mergeScripts(t, doseSetup, scripts[0], scripts[1])
		node.root.requireRows("SELECT * FROM v", "1")
	}
}
