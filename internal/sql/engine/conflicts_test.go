package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// newConflictedNode returns a node whose tables hold a duplicate, an orphan, a NULL in a NOT NULL column
// and a row that fails a CHECK.
func newConflictedNode(t *testing.T) *testNode {
	node := newTestNode(t)
	node.root.execute(`
		CREATE TABLE patients (id INT PRIMARY KEY, number INT NOT NULL UNIQUE, age INT, note TEXT, KEY (age));
		CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, number INT NOT NULL, note TEXT, KEY (number), FOREIGN KEY (patient_id) REFERENCES patients (id));
		INSERT INTO patients VALUES (1, 1, 30, NULL), (2, 2, 40, NULL); INSERT INTO visits VALUES (1, 1, 7, NULL), (2, 1, 30, NULL), (3, NULL, 50, NULL)`)
	peer := node.newPeer()
	node.root.execute("INSERT INTO patients VALUES (3, 7, 1, NULL); DELETE FROM patients WHERE id = 2; ALTER TABLE patients MODIFY age INT NOT NULL, ADD CHECK (age >= 0)")
	peer.root.execute("INSERT INTO patients VALUES (4, 7, NULL, NULL), (5, 8, -1, NULL); INSERT INTO visits VALUES (4, 2, 8, NULL)")
	node.syncWith(peer)
	node.root.requireRows("SELECT kind, table_name, row_key, column_name FROM mesh_conflicts ORDER BY kind, CAST(row_key AS CHAR)",
		"check patients [4] NULL", "check patients [5] NULL", "foreign_key visits [4] NULL", "unique patients [3] NULL", "unique patients [4] NULL")
	return node
}

var joinHints = []string{
	"", "LOOKUP_JOIN(v,p)", "LOOKUP_JOIN(p,v)", "MERGE_JOIN(v,p)", "HASH_JOIN(v,p)", "INNER_JOIN(v,p)",
	"ANTI_JOIN(v,p)", "SEMI_JOIN(v,p)", "LEFT_OUTER_LOOKUP_JOIN(v,p)", "JOIN_ORDER(p,v)",
}

func TestEveryPlanShowsConflictedRows(t *testing.T) {
	session := newConflictedNode(t).root
	for query, expected := range map[string][]string{
		"id FROM patients WHERE number = 7 ORDER BY id":                                                    {"3", "4"},
		"id FROM patients WHERE age IS NULL":                                                               {"4"},
		"COUNT(age), COUNT(DISTINCT number), MIN(age) FROM patients":                                       {"3 3 -1"},
		"DISTINCT number FROM patients ORDER BY number DESC":                                               {"8", "7", "1"},
		"v.id, p.id FROM visits v JOIN patients p ON p.number = v.number ORDER BY 1, 2":                    {"1 3", "1 4", "4 5"},
		"v.id, p.id FROM visits v LEFT JOIN patients p ON p.id = v.patient_id ORDER BY 1":                  {"1 1", "2 1", "3 NULL", "4 NULL"},
		"v.id FROM visits v WHERE v.number IN (SELECT p.number FROM patients p) ORDER BY 1":                {"1", "4"},
		"v.id FROM visits v WHERE v.number NOT IN (SELECT p.age FROM patients p)":                          nil,
		"v.id FROM visits v WHERE NOT EXISTS (SELECT 1 FROM patients p WHERE p.age = v.number) ORDER BY 1": {"1", "3", "4"},
	} {
		for _, hint := range joinHints {
			session.requireRows(fmt.Sprintf("SELECT /*+ %s */ %s", hint, query), expected...)
		}
	}
	definition := session.execute("SHOW CREATE TABLE patients")[0]
	require.Contains(t, definition, "`age` int NOT NULL")
	require.Contains(t, definition, "UNIQUE KEY")
	session.requireRows("SELECT is_nullable FROM information_schema.columns WHERE column_name = 'age' AND table_schema = 'main'", "NO")
}

func TestNotInFollowsNullRuleUnderEveryHint(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE p (id INT PRIMARY KEY, x INT, KEY (x)); CREATE TABLE v (id INT PRIMARY KEY, x INT, KEY (x));
		INSERT INTO p VALUES (1, 1), (2, NULL); INSERT INTO v VALUES (1, 1), (2, NULL), (3, 3)`)
	for condition, expected := range map[string][]string{
		"v.x NOT IN (SELECT p.x FROM p)":                               nil,
		"v.id NOT IN (SELECT p.x FROM p)":                              nil,
		"v.x NOT IN (SELECT p.id FROM p)":                              {"3"},
		"v.id NOT IN (SELECT p.id FROM p)":                             {"3"},
		"v.x NOT IN (SELECT p.x FROM p WHERE p.id > 5)":                {"1", "2", "3"},
		"NOT (v.x = (SELECT p.x FROM p WHERE p.id = 2))":               nil,
		"(v.id, v.x) NOT IN (SELECT p.id, p.x FROM p)":                 {"3"},
		"v.id NOT IN (SELECT q.id FROM p LEFT JOIN p q ON q.id = p.x)": nil,
	} {
		for _, hint := range joinHints {
			session.requireRows(fmt.Sprintf("SELECT /*+ %s */ v.id FROM v WHERE %s ORDER BY 1", hint, condition), expected...)
		}
	}
}

func TestOpenConflictsDoNotBlockUnrelatedWrites(t *testing.T) {
	session := newConflictedNode(t).root
	session.execute("UPDATE patients SET note = 'seen'; UPDATE visits SET note = 'seen'; INSERT INTO visits VALUES (5, 1, 0, NULL)")
	session.execute("INSERT INTO patients VALUES (5, 0, 0, NULL) ON DUPLICATE KEY UPDATE note = 'again'")
	session.requireRows("SELECT COUNT(*) FROM mesh_conflicts", "5")

	session.requireError("INSERT INTO patients VALUES (6, 7, 1, NULL)", 1062)
	session.requireError("INSERT INTO patients VALUES (6, 6, NULL, NULL)", 1048)
	session.requireError("UPDATE patients SET age = NULL WHERE id = 1", 1048)
	session.requireError("UPDATE patients SET age = -1 WHERE id = 1", 3819)
	session.requireError("INSERT INTO visits VALUES (6, 2, 0, NULL)", 1452)
	session.requireError("UPDATE visits SET id = 9 WHERE id = 4", 1452)

	session.execute("UPDATE patients SET number = id + 10, age = 5 WHERE id > 3; UPDATE visits SET patient_id = 1 WHERE id = 4")
	session.requireRows("SELECT * FROM mesh_conflicts")
}

func TestDisabledForeignKeyChecksRecordOrphans(t *testing.T) {
	session, _ := newSessionPair(t, `SET foreign_key_checks = 0;
		CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent (id)); INSERT INTO child VALUES (1, 1), (2, 20);
		CREATE TABLE parent (id INT AUTO_INCREMENT PRIMARY KEY); INSERT INTO parent VALUES (1); SET foreign_key_checks = 1`)
	session.requireRows("SELECT kind, row_key FROM mesh_conflicts", "foreign_key [2]")
	session.execute("INSERT INTO child VALUES (3, 1); INSERT INTO parent VALUES (); INSERT INTO child VALUES (4, LAST_INSERT_ID())")
	session.requireError("INSERT INTO child VALUES (5, 20)", 1452)
}

func TestConflictsAreSelectedByTableName(t *testing.T) {
	session := newConflictedNode(t).root
	for condition, expectedCount := range map[string]string{
		"table_name = 'visits'": "1", "'patients' = table_name AND kind = 'check'": "2", "table_name = 'absent'": "0", "table_name = 'VISITS'": "0",
		"table_name = 'VISITS' COLLATE utf8mb4_0900_ai_ci": "1", "table_name = 'visits' OR kind = 'unique'": "3", "table_name <> 'visits'": "4",
	} {
		session.requireRows("SELECT COUNT(id) FROM mesh_conflicts WHERE "+condition, expectedCount)
		session.requireRows("SELECT COUNT(detail) FROM mesh_conflicts c WHERE "+condition, expectedCount)
	}
}
