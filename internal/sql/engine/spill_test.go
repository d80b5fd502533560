package engine

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpilledGroupsEqualThoseInMemory(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (id INT PRIMARY KEY, half TINYINT, k BIGINT UNSIGNED, name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, fee DECIMAL(9,2),
		ratio FLOAT, seen DATETIME(6), wait TIME, tags JSON, data BLOB, kind ENUM('b', 'a'), site POINT, KEY (half));
		INSERT INTO t WITH RECURSIVE n AS (SELECT 0 i UNION ALL SELECT i + 1 FROM n WHERE i < 99)
		SELECT i, i % 2, ~(i % 4999), CONCAT(IF(i % 3, 'ß', 'SS'), i % 4001), NULLIF(i % 7, 0) / -4, i / 3, '2020-01-01' + INTERVAL i MICROSECOND, SEC_TO_TIME(-i),
			JSON_OBJECT('i', JSON_ARRAY(i, 1.50, NULL, TRUE)), REPEAT('x', i % 2), i % 2 + 1, POINT(i, 1) FROM (SELECT a.i * 100 + b.i i FROM n a, n b) numbers`)
	database := node.node.GetDatabase()
	requireNoFiles := func() {
		names, err := database.Options.FileSystem.List(path.Dir(database.NewStagingPath("sort")))
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, "sort") }), names)
	}
	for _, query := range []string{
		`SELECT k, COUNT(*), SUM(fee), MAX(fee), AVG(ratio), MIN(seen), MAX(wait), JSON_ARRAYAGG(tags), HEX(MIN(data)), MAX(kind), COUNT(DISTINCT name),
			GROUP_CONCAT(id), ST_AsText(ANY_VALUE(site)) FROM t GROUP BY k`,
		"SELECT name, COUNT(*), MIN(id), MAX(id), SUM(id) FROM t GROUP BY name",
		"SELECT half, k, COUNT(*), SUM(id) FROM t GROUP BY half, k ORDER BY half LIMIT 9999",
		"SELECT COUNT(*), SUM(n), SUM(total) FROM (SELECT name, k, COUNT(*) n, SUM(id) total FROM t GROUP BY name, k WITH ROLLUP HAVING n > 2) d",
		"SELECT COUNT(*) FROM (SELECT k, COUNT(*), SUM(id) FROM t GROUP BY k LIMIT 4000) d",
	} {
		node.memory.MaxStatementBytes, node.memory.MaxSpilledBytes = maxStatementMemoryBytes, 0
		expected := node.root.execute(query)
		node.memory.MaxStatementBytes = 3 << 20
		require.Contains(t, node.root.requireError(query, 1038).Message, "temporary files")
		requireNoFiles()
		node.memory.MaxSpilledBytes = maxSpilledBytes
		require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(node.root.execute(query))), query)
		requireNoFiles()
	}
}
