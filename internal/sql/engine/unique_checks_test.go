package engine

import "testing"

func TestUncheckedDuplicatesBecomeConflicts(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.execute("SET unique_checks = 0; INSERT INTO t VALUES (4, 0, 1), (5, 0, 9), (6, 0, 9)")
	session.requireRows("SELECT kind, COUNT(*) FROM mesh_conflicts GROUP BY kind", "unique 4")
	session.requireError("INSERT INTO t VALUES (4, 0, 7)", 1062)
	session.execute("INSERT IGNORE INTO t VALUES (7, 0, 2); INSERT INTO t VALUES (7, 0, 2) ON DUPLICATE KEY UPDATE n = 21")
	session.requireRows("REPLACE INTO t VALUES (8, 31, 3); SELECT id, n FROM t WHERE u IN (2, 3) ORDER BY id", "2 21", "8 31")
	session.requireError("SET unique_checks = 1; INSERT INTO t VALUES (9, 0, 2)", 1062)
}

func TestUncommittedDuplicatesAreVisible(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.execute("SET unique_checks = 0; BEGIN; INSERT INTO t VALUES (4, 0, 1)")
	session.requireRows("SELECT id FROM t WHERE u = 1", "1", "4")
	session.requireRows("SELECT b.id FROM t a JOIN t b ON b.u = a.id WHERE a.id = 1", "1", "4")
}

func TestUniqueConflictsFollowEachCorrection(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+"; SET unique_checks = 0")
	for _, step := range [][2]string{
		{"INSERT INTO t VALUES (4, 0, 1)", "[1],[4]"}, {"INSERT INTO t VALUES (0, 0, 1), (5, 0, 1)", "[0],[1],[4],[5]"},
		{"UPDATE t SET u = 7 WHERE id = 4", "[0],[1],[5]"},
		{"BEGIN; DELETE FROM t WHERE id < 2; INSERT INTO t VALUES (6, 0, 1); COMMIT", "[5],[6]"}, {"DELETE FROM t WHERE id = 5", "NULL"},
	} {
		session.requireRows(step[0]+"; SELECT GROUP_CONCAT(k ORDER BY k) FROM (SELECT CONCAT(row_key) k FROM mesh_conflicts) c", step[1])
	}
}
