package mysql_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrailingSpacesMatchMariaDB(t *testing.T) {
	f := newFixture(t)
	server := f.startMariaDB()
	for _, collation := range []string{"utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_bin", "latin1_swedish_ci", "ascii_bin"} {
		reference, tested := f.connect(server, collation), f.connect(f.clinic, collation)
		text := "VARCHAR(6) COLLATE " + collation
		for _, side := range []*session{reference, tested} {
			side.execute("CREATE TABLE units (code "+text+" PRIMARY KEY, name "+text+" UNIQUE, is_gram BOOL AS ((code = 'g')), "+
				"CHECK (name <> ''), CHECK (name NOT IN ('none', 'other')))",
				"CREATE TABLE doses (id INT PRIMARY KEY, unit "+text+", FOREIGN KEY (unit) REFERENCES units (code) ON DELETE CASCADE)")
		}
		requireSameOutcomes(reference, tested, []string{
			"INSERT INTO units (code, name) VALUES ('g ', 'gram'), ('ml', 'milli ')",
			"INSERT INTO units (code, name) VALUES ('g', 'grain')",
			"INSERT INTO units (code, name) VALUES ('mg', 'milli')",
			"INSERT INTO units (code, name) VALUES ('x', '  ')",
			"INSERT INTO units (code, name) VALUES ('x', 'none ')",
			"UPDATE units SET name = 'gram ' WHERE code = 'g        '",
			"INSERT INTO doses VALUES (1, 'g'), (2, 'g  '), (3, 'ml ')",
			"INSERT INTO doses VALUES (4, ' g')",
		}, true)
		requireSameOutcomes(reference, tested, []string{
			"SELECT * FROM units",
			"SELECT id, code FROM doses JOIN units ON unit = code",
			"SELECT id FROM doses WHERE unit LIKE 'g'",
			"SELECT id FROM doses WHERE unit = (SELECT MIN(code) FROM units)",
			"SELECT id, STRCMP(unit, 'g '), FIELD(unit, 'ml', 'g'), NULLIF(unit, 'g'), CASE unit WHEN 'ml' THEN 1 END FROM doses",
			"SELECT id, CONCAT(unit, ' ') = 'g', COALESCE(unit, '') = 'g', IF(id > 0, unit, '') = 'g' FROM doses",
			"SELECT COUNT(*) FROM doses GROUP BY CONCAT('x', unit)",
			"SELECT COUNT(*), SUM(label = 'xg') FROM (SELECT DISTINCT CONCAT('x', unit) AS label FROM doses) d",
			"SELECT GROUP_CONCAT(id ORDER BY unit, id DESC), GROUP_CONCAT(id ORDER BY CONCAT(unit), id DESC) FROM doses",
		}, false)
		requireSameOutcomes(reference, tested, []string{"DELETE FROM units WHERE code = 'g'", "DELETE FROM doses"}, true)
	}
}

func TestListsCompareInOneCollation(t *testing.T) {
	f := newFixture(t)
	reference, tested := f.connect(f.startMariaDB(), "main"), f.connect(f.clinic, "main")
	for _, side := range []*session{reference, tested} {
		side.execute("CREATE TABLE t (id INT, folded VARCHAR(8) COLLATE utf8mb4_general_ci, word VARCHAR(8), bytes VARBINARY(8), urgency ENUM('high'), KEY (folded))",
			"INSERT INTO t VALUES (1, 'A ', 'a', 'a', 'high'), (2, 'HIGH', 'x', 'z', 'high'), (3, 'a', NULL, NULL, NULL)")
	}
	for _, condition := range []string{
		"folded IN ('a', bytes)", "folded NOT IN (word, 'A')", "folded IN ('a', urgency)", "folded IN ('a', 7)", "'high' IN (folded, word)", "'A' IN ('a', folded)",
		"folded BETWEEN 'a' AND word", "folded BETWEEN 'a' AND bytes", "'B' BETWEEN 'a' AND folded", "word IN (folded, 'X' COLLATE utf8mb4_general_ci)",
		"CASE folded WHEN 'a' THEN 1 WHEN word THEN 2 END", "FIELD(folded, 'a', bytes)", "(folded, 1) IN (('a', 1), (word, 1))",
		"folded = x'61'", "folded IN (_binary 'high', 'b')", "folded = BINARY 'A'", "folded = CONCAT(BINARY 'A')", "folded LIKE BINARY 'A%'", "BINARY folded LIKE 'a%'",
		"id = BINARY '1'", "word = x'61'",
	} {
		requireSameOutcomes(reference, tested, []string{"SELECT id, " + condition + " FROM t", "SELECT id FROM t WHERE " + condition}, false)
	}
}

func TestIndexedPatternFindsTextBelowItsPrefix(t *testing.T) {
	f := newFixture(t)
	clinic := f.connect(f.clinic, "main")
	clinic.execute("CREATE TABLE t (code VARCHAR(4) COLLATE utf8mb4_general_ci PRIMARY KEY, id INT)",
		"INSERT INTO t VALUES ('a\t', 1), ('A \t', 2), ('a ', 3), ('a b', 4), ('b', 5)")
	for pattern, expected := range map[string]string{"a%": "1; 2; 3; 4", "a %": "2; 3; 4", "a_": "1; 3", "a": ""} {
		query := "SELECT id FROM t WHERE code LIKE '" + pattern + "' ORDER BY code"
		require.Equal(t, expected, clinic.queryText(query), query)
		require.Contains(t, clinic.queryText("EXPLAIN PLAN "+query), "IndexedTableAccess", query)
	}
}

func TestRetypeToCharRemovesTrailingSpaces(t *testing.T) {
	f := newFixture(t)
	clinic := f.connect(f.clinic, "main")
	clinic.execute("CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(4), KEY (code))", "INSERT INTO t VALUES (1, 'a  '), (2, 'a')",
		"CREATE TABLE u (id INT PRIMARY KEY, code VARCHAR(4) UNIQUE)", "INSERT INTO u SELECT * FROM t",
		"ALTER TABLE t MODIFY code CHAR(4)")
	require.Equal(t, "1|1; 2|1", clinic.queryText("SELECT id, LENGTH(code) FROM t WHERE code = 'a' ORDER BY id"))
	require.Equal(t, "2; 2", clinic.queryText("SELECT /*+ JOIN_ORDER(u, t) LOOKUP_JOIN(u, t) */ u.id FROM u JOIN t ON t.code = u.code"))
	require.Equal(t, []string{"error 1062"}, clinic.getOutcome(statement{text: "ALTER TABLE u MODIFY code CHAR(4)", isWrite: true}).lines)
}
