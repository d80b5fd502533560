package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// newIndexedCopy returns a session with equal rows in t, which has indexes, and plain, which has none. Some are uncommitted.
func newIndexedCopy(t *testing.T) testSession {
	const columns = "id INT, few INT, many INT, name VARCHAR(3) COLLATE utf8mb4_0900_ai_ci, urgency ENUM('low', 'high')"
	session := newTestNode(t).root
	session.execute("CREATE TABLE plain (" + columns + "); CREATE TABLE t (" + columns + `, PRIMARY KEY (id), KEY (few, name), KEY (many), KEY (urgency));
		INSERT INTO plain WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 49)
		SELECT a.i * 50 + b.i, NULLIF(b.i % 4, 2), a.i * 7 + b.i, ELT(a.i % 4, 'a', 'ab', 'é'), 1 + b.i % 2 FROM n a, n b;
		INSERT INTO t SELECT * FROM plain; BEGIN`)
	for _, table := range []string{"t", "plain"} {
		session.execute("UPDATE " + table + " SET few = 9 WHERE few = 0; INSERT INTO " + table + " VALUES (-1, 2, NULL, '', NULL)")
	}
	return session
}

func TestDistinctOfIndexedColumnsMatchesTableScan(t *testing.T) {
	session := newIndexedCopy(t)
	for _, query := range []string{
		"few FROM %s", "many FROM %s", "urgency FROM %s", "name, few FROM %s", "few, many FROM %s", "name FROM %s", "few AS many FROM %s a",
		"few FROM %s WHERE many = 40", "few FROM %s WHERE few > 1", "few, few + id > 2400 FROM %s", "few AS name, name AS few FROM %s",
		"(SELECT COUNT(*) FROM (SELECT DISTINCT o.many FROM %s i) d) FROM plain o WHERE id < 3",
		"1 FROM plain o WHERE id = 7 AND many IN (SELECT DISTINCT many FROM %s)",
	} {
		query = "SELECT DISTINCT " + query
		assert.ElementsMatch(t, session.execute(fmt.Sprintf(query, "plain")), session.execute(fmt.Sprintf(query, "t")), query)
	}
	for _, query := range []string{
		"few FROM %s ORDER BY few", "few FROM %s ORDER BY few DESC LIMIT 3", "many FROM %s ORDER BY many", "many FROM %s ORDER BY many DESC",
		"few AS f, name FROM %s ORDER BY f DESC, name DESC", "name, few FROM %s ORDER BY name, few",
	} {
		query = "SELECT DISTINCT " + query
		assert.Equal(t, session.execute(fmt.Sprintf(query, "plain")), session.execute(fmt.Sprintf(query, "t")), query)
	}
}

func TestDisjunctionWithRangeUsesIndexes(t *testing.T) {
	t.Parallel()
	session := newIndexedCopy(t)
	for _, condition := range []string{"id < 10 OR many IN (7, 300)", "many > 5 OR id = 0", "many > 380 OR id >= 5 AND id < 9 OR few = 2"} {
		assert.Contains(t, strings.Join(session.execute("EXPLAIN PLAN SELECT * FROM t WHERE "+condition), ""), "IndexedTableAccess", condition)
		for _, order := range []string{"id", "id DESC LIMIT 20"} {
			query := "SELECT * FROM %s WHERE " + condition + " ORDER BY " + order
			for range 5 { // a reused plan too
				assert.Equal(t, session.execute(fmt.Sprintf(query, "plain")), session.execute(fmt.Sprintf(query, "t")), query)
			}
		}
	}
}
