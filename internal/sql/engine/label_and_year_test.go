package engine

import (
	"strings"
	"testing"
)

func TestLabelEqualsItsExpansion(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE t (kind ENUM('Straße', 'Weg'), kinds SET('Straße', 'Weg'), KEY (kind));
		INSERT INTO t VALUES ('strasse', 'weg,STRASSE'), ('Weg', ''); UPDATE t SET kinds = 'Strasse' WHERE kind = 'Weg'`)
	root.requireRows("SELECT *, kind = 'Strasse', kind IN ('x', 'strasse'), kinds = 'Strasse', CONCAT(kind) = 'Strasse' FROM t ORDER BY kind",
		"Straße Straße,Weg 1 1 0 1", "Weg Straße 0 0 1 0")
	root.requireRows("SELECT kind FROM t WHERE kind = 'Strasse'", "Straße")
}

func TestYearZeroHasFourDigitsAsText(t *testing.T) {
	newTestNode(t).root.requireRows(`CREATE TABLE t (y YEAR, copied TEXT); INSERT INTO t (y) VALUES (0); UPDATE t SET copied = y;
		SELECT CONCAT(y), CAST(y AS CHAR), LENGTH(y), y LIKE '00%', copied, y + 0, (SELECT GROUP_CONCAT(y) FROM t) FROM t WHERE y = 0`, "0000 0000 4 1 0000 0 0000")
}

func TestEarlierExpressionsKeepTheirLabelsAndYears(t *testing.T) {
	const columns = " (y YEAR, kind ENUM('ß') COLLATE utf8mb4_0900_ai_ci, digits TEXT AS (CONCAT(y)), is_equal INT AS ((kind = 'ss')))"
	node := newTestNode(t)
	node.node.ChangeSchema("CREATE TABLE earlier" + columns) // without NamesCurrentCollation, like format 3
	dumped := strings.TrimPrefix(node.root.execute("SHOW CREATE TABLE earlier")[0], "earlier ")
	node.root.execute("CREATE TABLE later" + columns + "; " + strings.Replace(dumped, "earlier", "restored", 1))
	for table, expected := range map[string]string{"earlier": "0 0", "restored": "0 0", "later": "0000 1"} {
		node.root.requireRows("INSERT INTO "+table+" (y, kind) VALUES (0, 'ß'); SELECT digits, is_equal FROM "+table, expected)
	}
}

func TestUnionViewExemptsOnlyItsOwnCollationMix(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE TABLE t (a TEXT COLLATE utf8mb4_unicode_ci, b TEXT COLLATE utf8mb4_general_ci); CREATE VIEW v AS SELECT a FROM t UNION SELECT a FROM t")
	root.requireError("SELECT a FROM v UNION ALL SELECT b FROM t", 1267)
	root.requireError("SELECT * FROM v, (SELECT a FROM t UNION ALL SELECT b FROM t) d", 1267)
}

func TestStoredCastToYearHasVersions(t *testing.T) {
	const columns = " (n INT, a TEXT AS (CONCAT(CAST(n AS YEAR))), b INT AS (CONVERT(n + 5, YEAR) + 0))"
	node := newTestNode(t)
	node.node.ChangeSchema("CREATE TABLE earlier" + columns) // without NamesCurrentCollation, like format 3
	node.root.execute("CREATE TABLE later" + columns + "; CREATE TABLE copied LIKE earlier")
	for table, expected := range map[string]string{"earlier": "0 5", "copied": "0 5", "later": "0000 2005"} {
		node.root.requireRows("INSERT INTO "+table+" (n) VALUES (0); SELECT a, b FROM "+table, expected)
	}
}
