package engine

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestKeysOfOneInsertAreConsecutive(t *testing.T) {
	node := newTestNode(t)
	inserter := node.openSession(RootAccount, "main")
	node.root.execute("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE); INSERT INTO t (n) VALUES (0); SELECT GET_LOCK('resume', 0)")
	var client sync.WaitGroup
	client.Go(func() {
		inserter.execute("INSERT IGNORE INTO t (n) VALUES (1), (0), (GET_LOCK('paused', 0) + GET_LOCK('resume', 60)), (3)")
	})
	node.root.waitForLock("paused")
	node.root.execute("INSERT INTO t (n) VALUES (9); SELECT RELEASE_LOCK('resume')")
	client.Wait()
	inserter.requireRows("SELECT id - LAST_INSERT_ID() FROM t WHERE n BETWEEN 1 AND 3 ORDER BY n", "0", "1", "2")
}

func TestLastInsertIDIsConstantDuringInsert(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE parents (id BIGINT AUTO_INCREMENT PRIMARY KEY); CREATE TABLE items (id BIGINT AUTO_INCREMENT PRIMARY KEY, parent BIGINT);
		CREATE TABLE template (n INT PRIMARY KEY); INSERT INTO template VALUES (1), (2), (3);
		INSERT INTO parents VALUES (NULL); INSERT INTO items (parent) SELECT LAST_INSERT_ID() FROM template`)
	root.requireRows("SELECT COUNT(*), MIN(items.id) = LAST_INSERT_ID() FROM items JOIN parents ON parents.id = parent", "3 1")
	result, err := root.Execute(t.Context(), "UPDATE template SET n = LAST_INSERT_ID(n + 39) WHERE n = 3", RowHandler{})
	require.NoError(t, err)
	require.EqualValues(t, 42, result.LastInsertID)
}

func TestTriggerStatementUsesValuesOfEachRow(t *testing.T) {
	for _, condition := range []string{
		"id IN (NEW.id, NEW.id + 100)", "id IN (NEW.id)", "id NOT IN (NEW.id + 1) AND id = NEW.id", "(id, 1) IN ((NEW.id, 1))",
		"id BETWEEN NEW.id AND NEW.id", "id = LAST_INSERT_ID()", "id = LAST_INSERT_ID() + 0",
	} {
		root := newTestNode(t).root
		root.execute(`CREATE TABLE visits (id INT PRIMARY KEY); CREATE TABLE totals (id INT PRIMARY KEY, visit INT);
			CREATE TRIGGER one AFTER INSERT ON visits FOR EACH ROW UPDATE totals SET visit = NEW.id WHERE ` + condition + `;
			CREATE TRIGGER two AFTER INSERT ON visits FOR EACH ROW PRECEDES one SET @ignored = LAST_INSERT_ID(NEW.id);
			INSERT INTO totals (id) VALUES (1), (2), (3), (4), (5); INSERT INTO visits VALUES (1), (2), (3), (4), (5)`)
		assert.Equal(t, []string{"1,2,3,4,5"}, root.execute("SELECT GROUP_CONCAT(visit ORDER BY id) FROM totals"), condition)
	}
}

func (s testSession) assertInsertID(statement string, expected uint64) {
	s.t.Helper()
	result, err := s.Execute(s.t.Context(), statement, RowHandler{})
	require.NoError(s.t, err)
	assert.Equal(s.t, expected, result.LastInsertID, statement)
}

func TestRepeatedAssignedInsertIDIsReported(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 4), (2, 4), (3, 4), (4, 4); CREATE TABLE audit (n INT)")
	root.assertInsertID("UPDATE t SET n = LAST_INSERT_ID(n + 1) WHERE id = 1", 5)
	root.assertInsertID("UPDATE t SET n = LAST_INSERT_ID(n + 1) WHERE id = 2", 5)
	root.assertInsertID("UPDATE t SET n = LAST_INSERT_ID() WHERE id = 2", 0)
	root.assertInsertID("INSERT INTO t VALUES (3, 1) ON DUPLICATE KEY UPDATE n = LAST_INSERT_ID(n + 1)", 5)
	root.assertInsertID("INSERT INTO t VALUES (5, 1)", 0)
	root.execute("CREATE TRIGGER log AFTER UPDATE ON t FOR EACH ROW INSERT INTO audit VALUES (IF(NEW.n = 0, LAST_INSERT_ID(9), 0))")
	root.assertInsertID("UPDATE t SET n = LAST_INSERT_ID(n + 1) WHERE id = 4", 5)
	root.assertInsertID("UPDATE t SET n = 0", 0)
}

func TestUnchangedUpsertReportsNoInsertID(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, visit INT UNIQUE, n INT)")
	root.assertInsertID("INSERT INTO t VALUES (7, 1, 0)", 7)
	root.assertInsertID("REPLACE INTO t VALUES (7, 1, 0)", 7)
	const upsert = "INSERT INTO t (visit) VALUES (1) ON DUPLICATE KEY UPDATE "
	root.assertInsertID(upsert+"visit = visit", 0)
	root.assertInsertID(upsert+"n = 1", 7)
	for range 2 {
		root.assertInsertID(upsert+"id = LAST_INSERT_ID(id)", 7)
	}
}
