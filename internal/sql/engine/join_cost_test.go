package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newJoinedNode(t *testing.T) *testNode {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, parent INT, k INT, price DOUBLE(9,2), KEY (k)); INSERT INTO t VALUES " +
		joinTerms(200, "(#, NULLIF(#, 0) DIV 3, # * 7 % 100, NULLIF(# * 37 % 200, 74) / 100)", ","))
	return node
}

func TestJoinsDoNotScanForEachRow(t *testing.T) {
	session := newJoinedNode(t).root
	for _, test := range []struct{ query, equivalent, expectedPlan string }{
		{
			"SELECT COUNT(*), SUM(r.id) FROM t p LEFT JOIN (t q, t r) ON p.parent = q.id AND q.k = r.parent",
			"SELECT COUNT(*), SUM(r.id) FROM t p LEFT JOIN (t q JOIN t r ON q.k = r.parent) ON p.parent = q.id", "─ (q.k = r.parent)",
		},
		{
			"WITH RECURSIVE r AS (SELECT 2 id UNION ALL SELECT t.id FROM t JOIN r ON t.parent = r.id) SELECT COUNT(*) FROM r",
			"SELECT 1 + 3 + 9 + 27 + COUNT(*) FROM t WHERE id >= 162", "HashLookup",
		},
		{
			"SELECT SUM(n * a.id) FROM t a, LATERAL (SELECT MAX(id) n FROM t WHERE t.k = a.id) l",
			"SELECT SUM((SELECT MAX(id) FROM t WHERE t.k = a.id) * a.id) FROM t a", "index: [t.k]",
		},
		{
			"SELECT l.id FROM t a, LATERAL (SELECT id FROM t WHERE t.id = a.k AND a.id = 5 LIMIT 3) l", "SELECT 35", "keys: a.k",
		},
	} {
		session.requireRows(test.query, session.execute(test.equivalent)...)
		require.Contains(t, strings.Join(session.execute("EXPLAIN PLAN "+test.query), "\n"), test.expectedPlan)
	}
}

func TestEquijoinWithAFurtherConditionUsesAHashTable(t *testing.T) {
	session := newJoinedNode(t).root
	for _, query := range []string{
		"SELECT COUNT(*), SUM(a.id * b.id) FROM t a JOIN t b ON (%s) AND a.id < b.id",
		"SELECT COUNT(*), SUM(a.id * b.id) FROM t a LEFT JOIN t b ON (%s) AND a.price < b.price AND a.id > 20",
		"SELECT COUNT(*), SUM(a.id * b.id) FROM t a RIGHT JOIN t b ON a.id + b.id > 90 AND (%s)",
		"SELECT COUNT(*), SUM(id) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE (%s) AND a.price <> b.price)",
		"SELECT COUNT(*), SUM(id) FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE (%s) AND a.price < b.price)",
	} {
		hashed, looped := fmt.Sprintf(query, "a.parent = b.parent"), fmt.Sprintf(query, "a.parent = b.parent OR a.id + b.id < 0")
		session.requireRows(hashed, session.execute(looped)...)
		require.Contains(t, strings.Join(session.execute("EXPLAIN PLAN "+hashed), "\n"), "HashLookup", hashed)
	}
}

func TestCorrelatedRecursionHashesAgainForEachOuterRow(t *testing.T) {
	newJoinedNode(t).root.requireRows(`SELECT (WITH RECURSIVE r AS (SELECT 1 id UNION ALL SELECT t.id FROM t JOIN r ON t.parent = r.id WHERE t.id + 0 <= x.id)
		SELECT COUNT(*) FROM r) FROM t x WHERE id IN (3, 4, 9) ORDER BY id`, "2", "3", "5")
}

func TestTolerantJoinFindsEveryPair(t *testing.T) {
	session := newJoinedNode(t).root
	for _, condition := range []string{"a.price * 0.5 = b.price * 0.5", "b.price / 3 = a.price * 0.3"} {
		const query = "SELECT COUNT(*), SUM(a.id * b.id) FROM t a LEFT JOIN t b ON "
		session.requireRows(query+condition, session.execute(query+condition+" OR a.id + b.id < 0")...)
	}
}
