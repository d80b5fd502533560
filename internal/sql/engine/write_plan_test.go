package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// TestWritesWithSubqueriesScanNoTable compares each statement with its run on unindexed tables.
func TestWritesWithSubqueriesScanNoTable(t *testing.T) {
	const rows = `INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500) SELECT i, i % 100, 0 FROM n;
		INSERT INTO u VALUES (1, 7), (2, 7), (3, 8), (4, NULL); CREATE TABLE log (id INT PRIMARY KEY, n INT);
		CREATE TRIGGER logging AFTER UPDATE ON t FOR EACH ROW INSERT INTO log VALUES (OLD.id, NEW.k)`
	indexed, plain := newTestNode(t).root, newTestNode(t).root
	indexed.execute("CREATE TABLE t (id INT PRIMARY KEY, k INT, n INT, KEY (k)); CREATE TABLE u (id INT PRIMARY KEY, k INT); " + rows)
	plain.execute("CREATE TABLE t (id INT, k INT, n INT); CREATE TABLE u (id INT, k INT); " + rows)
	for _, statement := range []string{
		"INSERT INTO log SELECT id, k FROM t WHERE k IN (SELECT k FROM u)",
		"INSERT INTO t SELECT id + 500, k, 1 FROM t WHERE k IN (SELECT k FROM u)",
		"INSERT INTO log SELECT id % 2, k FROM t WHERE k IN (SELECT k FROM u) ON DUPLICATE KEY UPDATE n = 1",
		"DELETE t FROM t WHERE k IN (SELECT k FROM u)",
		"DELETE t FROM t JOIN u ON u.id = t.id WHERE t.k IN (SELECT id FROM u x WHERE x.k = 7)",
		"DELETE FROM t WHERE k = (SELECT MAX(k) FROM u)",
		"DELETE FROM t WHERE k = (SELECT MAX(k) FROM u WHERE id = 4)",
		"DELETE FROM t WHERE id = (SELECT MAX(x.id) FROM u x JOIN u y ON x.k = y.k WHERE y.id = 1)",
		"UPDATE t SET k = k + 1 WHERE k = (SELECT MIN(k) FROM u) AND n = 0",
		"UPDATE t SET n = 1 WHERE (id, k) IN ((7, 7), (108, 8), (9, NULL), (10, 1))",
		"UPDATE t SET id = id + 1000 ORDER BY id LIMIT 3",
		"UPDATE t SET k = k + 1 WHERE k IN (3, 4, 5) ORDER BY k LIMIT 10",
		"DELETE FROM t WHERE id < 90 ORDER BY id DESC LIMIT 2",
	} {
		plan := strings.Join(indexed.execute("EXPLAIN PLAN "+statement), "\n")
		plan = strings.TrimPrefix(plan, "Insert(id, k, n)\n ├─ Table") // the destination
		assert.NotRegexp(t, `─ Table\s*\n[^\n]*name: t\b|Sort|TopN`, plan, statement)
		script := "BEGIN; " + statement + "; SELECT 0, t.* FROM t UNION ALL SELECT 1, log.*, 0 FROM log ORDER BY 1, 2"
		assert.Equal(t, plain.execute(script), indexed.execute(script), statement)
		plain.execute("ROLLBACK")
		indexed.execute("ROLLBACK")
	}
	indexed.requireRows("INSERT INTO log SELECT id, k FROM t WHERE k NOT IN (SELECT k FROM u); SELECT * FROM log")
	indexed.requireRows("SELECT k FROM t WHERE id = (SELECT MAX(id) FROM t WHERE k = 7)", "7")
	indexed.requireError("DELETE FROM t WHERE id = (SELECT id + 1 FROM u)", 1242)
}
