package engine

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const sampledTable = `CREATE TABLE t (id INT PRIMARY KEY, n INT, KEY (n));
	INSERT INTO t WITH RECURSIVE x (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM x WHERE i < 1000) SELECT i, 1 FROM x`

func TestRandomConditionIsEvaluatedForEachRow(t *testing.T) {
	const expectedRowCount, tolerance = 500, 130 // 8 standard deviations
	session := newTestNode(t).root
	session.execute(sampledTable + "; CREATE VIEW sample AS SELECT id FROM t WHERE RAND() < 0.5")
	for _, script := range []string{
		"SELECT COUNT(*) FROM t WHERE RAND() < 0.5",
		"SELECT COUNT(*) FROM t WHERE ROUND(RAND())",
		"SELECT COUNT(*) FROM t WHERE n = FLOOR(RAND() * 2)",
		"SELECT COUNT(*) FROM t WHERE MD5(UUID()) < '8'",
		"SELECT COUNT(*) FROM t WHERE ELT(1 + FLOOR(RAND() * 4), 'a', 'b', 'b', 'c') LIKE 'b%'",
		"SELECT COUNT(*) FROM t WHERE id IN (SELECT id FROM t WHERE RAND() < 0.5)",
		"SELECT COUNT(*) FROM t WHERE id NOT IN (SELECT id FROM t WHERE RAND() < 0.5)",
		"SELECT COUNT(*) FROM sample",
		"SELECT COUNT(*) FROM t a JOIN t b ON a.id = b.id AND RAND() < 0.5",
		"SELECT COUNT(b.id) FROM t a LEFT JOIN t b ON a.id = b.id AND RAND() < 0.5",
		"SELECT COUNT(*) FROM t LEFT JOIN LATERAL (SELECT t.id) b ON RAND() < 0.5 WHERE b.id IS NULL",
		"DELETE FROM t WHERE RAND() < 0.5; SELECT COUNT(*) FROM t",
		"UPDATE t SET n = 0 WHERE RAND() < 0.5; SELECT SUM(n) FROM t",
	} {
		rowCount, err := strconv.Atoi(session.execute("BEGIN; " + script)[0])
		require.NoError(t, err)
		assert.InDelta(t, expectedRowCount, rowCount, tolerance, script)
		session.execute("ROLLBACK")
	}
}

func TestRandomSampleIsNotRepeatedForEachOuterRow(t *testing.T) {
	session := newTestNode(t).root
	session.execute(sampledTable)
	plan := strings.Join(session.execute("EXPLAIN PLAN SELECT id FROM t WHERE id IN (SELECT id FROM t WHERE RAND() < 0.5)"), "\n")
	assert.Contains(t, plan, "rand()")
	assert.NotContains(t, plan, "cacheable: false")
}

func TestRandomConditionRunsAfterGrouping(t *testing.T) {
	session := newTestNode(t).root
	session.execute(sampledTable + "; UPDATE t SET n = id % 100; CREATE VIEW totals AS SELECT n, COUNT(*) AS row_count FROM t GROUP BY n")
	for _, clauses := range []string{
		"totals WHERE n = 0 OR RAND() < 0.5",
		"totals WHERE n < 90 AND (n = 0 OR RAND() < 0.5)",
		"(SELECT * FROM totals) d WHERE n = 0 OR RAND() < 0.5",
		"t JOIN totals s ON t.id = s.n AND (s.n = 1 OR RAND() < 0.5)",
	} {
		session.requireRows("SELECT DISTINCT row_count FROM "+clauses, "10")
		session.requireRows("SELECT DISTINCT row_count + 1 AS incremented, 1 FROM "+clauses, "11 1")
	}
}

func TestRandomValueIsEvaluatedOnce(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t WITH RECURSIVE n AS (SELECT 0 i UNION ALL SELECT i + 1 FROM n WHERE i < 199) SELECT i FROM n")
	for _, condition := range []string{
		"RAND() NOT BETWEEN 0.6 AND 0.4", "(SELECT RAND() FROM t u WHERE u.id = t.id) NOT BETWEEN 0.6 AND 0.4", "FLOOR(RAND() * 2) IN (0, '1')",
		"(FLOOR(RAND() * 2), 1) IN ((0, 1), (1, 1))", "(FLOOR(RAND() * 2), 1) <= (1, 1)", "FIELD(FLOOR(RAND() * 2), 0, 1) > 0",
		"STRCMP(RAND(), '0.5') IS NOT NULL", "CASE FLOOR(RAND() * 2) WHEN 0 THEN 1 WHEN 1 THEN 1 END",
	} {
		session.requireRows("SELECT SUM("+condition+") FROM t WHERE "+condition, "200")
	}
	for _, query := range []string{
		"s a JOIN s b USING (r)", "(SELECT * FROM s UNION SELECT * FROM s) d", "s WHERE r IN (SELECT r FROM s)",
	} {
		session.requireRows("WITH s AS (SELECT id, RAND() r FROM t) SELECT COUNT(*) FROM "+query, "200")
	}
	session.requireRows("WITH s (r) AS (SELECT UUID()) SELECT (SELECT r FROM s) = (SELECT r FROM s)", "1")
	session.requireRows("WITH s AS (SELECT id FROM t) SELECT COUNT(*) FROM (SELECT UUID() r FROM s) a JOIN (SELECT UUID() r FROM s) b USING (r)", "0")
	for range 2 {
		session.requireRows("SELECT ROUND(RAND(3), 4), ROUND(RAND(id), 4) FROM t WHERE id < 2", "0.9058 0.1552", "0.3731 0.4054")
	}
}
