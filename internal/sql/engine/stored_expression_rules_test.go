package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// literalConditions are true in MySQL 8.4 for id 1, in a stored expression of any connection.
var literalConditions = []string{
	"IF(id, 'High', 'Low') = 'high'", "IF(id, 'High', 'Low') LIKE 'h%'", "FIELD(IF(id, 'a', 'b'), 'A') = 1", "HEX(id + 9) = 'a'", "IF(id, 'ß', 'y') IN ('ss', 'z')",
	"CAST(CONCAT('a', id) AS CHAR) = 'A1'", "LOCATE('A', IF(id, 'ba', 'y')) = 2", "CASE IF(id, 'x', 'y') WHEN 'X' THEN 1 ELSE 0 END", "IF(id, 'a', 'y') REGEXP 'A'",
	"JSON_EXTRACT(JSON_ARRAY(CONCAT(id)), '$[0]') BETWEEN 1 AND 10",
}

func TestStoredExpressionsCompareLikeAQuery(t *testing.T) {
	for _, condition := range literalConditions {
		for _, collation := range []string{"utf8mb4_0900_ai_ci", "utf8mb4_bin", "utf8mb4_0900_bin"} {
			node := newTestNode(t)
			node.root.execute(fmt.Sprintf(`SET NAMES utf8mb4 COLLATE %s; CREATE TABLE t (id INT, n INT PRIMARY KEY, g INT AS (%[2]s), d INT DEFAULT (%[2]s), KEY (g), CHECK (%[2]s));
				INSERT INTO t (id, n) VALUES (1, 1); INSERT INTO t (id, n, d) VALUES (1, 2, DEFAULT), (1, 3, 0); UPDATE t SET d = DEFAULT WHERE n = 3`, collation, condition))
			require.NoError(t, node.root.load("t", "id,n", "1,4"), condition)
			for _, session := range []testSession{node.root, node.newPeer().root} {
				require.Equal(t, []string{"4 4"}, session.execute("SELECT COUNT(*), SUM(d) FROM t WHERE g = 1"), "%s, %s", condition, collation)
			}
			require.NotContains(t, node.root.execute("SHOW CREATE TABLE t")[0], "mesh:")
		}
	}
}

func TestEarlierStoredExpressionKeepsBinaryLiterals(t *testing.T) {
	node := newTestNode(t)
	node.node.ChangeSchema("CREATE TABLE earlier (id INT PRIMARY KEY, s VARCHAR(9), g INT AS ((IF(id, 'a', 'b') = 'A')), h INT AS ((s = 'A')), CHECK (IF(id, 'a', 'b') <> 'A'))") // like format 4
	const insert = "INSERT INTO earlier (id) VALUES (1) RETURNING g"
	node.root.requireRows(insert, "0")
	node.root.requireRows("ALTER TABLE earlier RENAME COLUMN id TO n; ALTER TABLE earlier RENAME COLUMN n TO id; ALTER TABLE earlier COMMENT 'old'; SELECT g FROM earlier", "0")
	shown := node.root.execute("SHOW CREATE TABLE earlier")[0]
	require.Contains(t, shown, "COMMENT='old mesh:collation_version=1&binary_check=earlier_chk_1&binary_generated=g'")
	node.root.requireRows("CREATE DATABASE loaded; USE loaded;"+strings.TrimPrefix(shown, "earlier ")+";"+insert, "0")
	node.root.requireRows("CREATE DATABASE copied; USE copied; CREATE TABLE earlier LIKE main.earlier;"+insert, "0")
	node.root.requireRows("ALTER TABLE earlier MODIFY g INT AS (IF(id, 'a', 'b') = 'A'); SELECT g FROM earlier", "1")
}

// An expression whose results no rule changes has one definition in formats 4 and 5, so that a migration under both is the same.
func TestOrdinaryStoredExpressionHasNoQueryRules(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9) DEFAULT 'a', e ENUM('a', 'b'), j JSON, d DATE, label TEXT AS (CONCAT(s, '-', id)),
		CHECK (s IN ('a', 'b') AND s LIKE 'a%' AND e <> 'b' AND id > '0' AND d > '2020-01-01' AND j->>'$.a' = 'x' AND UPPER(TRIM(s)) <> ''))`)
	view := node.node.AcquireView()
	defer view.Release()
	table := view.GetCatalog().GetDatabase("main").GetTable("t")
	require.False(t, table.Checks[0].Expression.ComparesLikeQuery || table.GetColumn("label").Generated.ComparesLikeQuery || table.GetColumn("s").Default.ComparesLikeQuery)
}

func TestAddedColumnFillsRowsLikeAnInsert(t *testing.T) {
	for declaration, expected := range map[string]string{
		"BIGINT DEFAULT (DATE '2020-01-01')": "20200101", "DECIMAL(10, 6) DEFAULT (1 / 3)": "0.333333", "INT DEFAULT ('a' = 'A')": "1",
		"VARCHAR(30) DEFAULT (DATE '2020-01-01' + INTERVAL 1 DAY)": "2020-01-02",
	} {
		newTestNode(t).root.requireRows("SET NAMES utf8mb4 COLLATE utf8mb4_bin; CREATE TABLE t (id INT); INSERT INTO t VALUES (1); ALTER TABLE t ADD added "+declaration+
			"; INSERT INTO t (id) VALUES (2); SELECT added FROM t", expected, expected)
	}
}

func TestNumberOrDateIsNoJSONText(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, j JSON); INSERT INTO t VALUES (1, NULL, '5'), (2, 7, CAST(7 AS JSON)); UPDATE t SET j = n WHERE id = 1")
	for _, statement := range []string{
		"INSERT INTO t VALUES (3, 0, 5)", "INSERT INTO t SELECT 3, 0, 1.5", "INSERT INTO t VALUES (3, 0, DATE '2020-01-01')", "UPDATE t SET j = n", "UPDATE t SET j = j + 1",
	} {
		session.requireError(statement, 3140)
	}
	session.requireRows("SELECT j FROM t", "NULL", "7")
}

func TestElementOfBinaryStringsKeepsItsBytes(t *testing.T) {
	newTestNode(t).root.requireRows("SELECT HEX(ELT(1, x'ff', 'a')), HEX(ELT(2, x'ff', 'é')), HEX(ELT(1.6, x'ff', 5)), ELT(0, x'ff'), ELT(NULL, x'ff')", "FF C3A9 35 NULL NULL")
}

func TestDistinctRowsAreSortedByRelevance(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, body TEXT, FULLTEXT (body));
		INSERT INTO t VALUES (1, 'fever cough'), (2, 'fever fever fever'), (3, 'rash'), (4, 'fever fever'), (5, 'other'), (6, 'none')`)
	session.requireRows("SELECT DISTINCT id FROM t WHERE MATCH (body) AGAINST ('fever')", "2", "4", "1")
	session.requireRows("SELECT DISTINCT id % 2 FROM t WHERE MATCH (body) AGAINST ('fever') LIMIT 5", "0", "1")
}
