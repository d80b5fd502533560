package mysql_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each query once had a wrong result in a form that the generator writes rarely or never.
func TestKnownQueriesMatchMariaDB(t *testing.T) {
	f := newFixture(t)
	reference, tested := f.connect(f.startMariaDB(), "main"), f.connect(f.clinic, "main")
	for _, side := range []*session{reference, tested} {
		side.execute("CREATE TABLE vacant (id INT PRIMARY KEY)",
			"CREATE TABLE t (id BIGINT PRIMARY KEY, fee DECIMAL(6,2), code VARCHAR(4) COLLATE utf8mb4_general_ci, digest VARBINARY(4), KEY (digest))",
			"INSERT INTO t VALUES (1, 1.5, 'a', 'A'), (2, -0.5, 'A', NULL), (9007199254740993, 2, 'b', '')",
			"CREATE TABLE u (id INT PRIMARY KEY, name VARCHAR(4), ratio DOUBLE, KEY (name), KEY (ratio))",
			"INSERT INTO u VALUES (1, 'z', 1.5), (2, 'a', 7), (3, 'm', 0), (4, 'b', 8)",
			"CREATE TABLE years (y YEAR PRIMARY KEY)", "INSERT INTO years VALUES (2024), (1975), (0), (2000)",
			"CREATE TABLE ranks (id INT PRIMARY KEY, urgency ENUM('low', 'high'))", "INSERT INTO ranks VALUES (1, 'low'), (2, 'high')",
			"CREATE VIEW exact AS SELECT id FROM t WHERE fee = 1.499")
	}
	requireSameOutcomes(reference, tested, []string{
		"SELECT COALESCE(MAX(id), 0) + 1 FROM vacant",
		"SELECT MIN(id) FROM vacant",
		"SELECT MAX(id) FROM t",
		"SELECT (SELECT MIN(id) FROM t), (SELECT MAX(id) FROM vacant)",
		"SELECT GREATEST(fee, 0), LEAST(id, 9007199254740995), GREATEST(code, 'B') = 'b' FROM t",
		"SELECT id, CASE fee WHEN 1.499 THEN 1 WHEN 2 THEN 2 END, NULLIF(fee, 1.499) FROM t",
		"SELECT id FROM t WHERE (id, fee) > (1, 1.499)",
		"SELECT id FROM t WHERE (id, fee) = (1, 1.499) OR (id, code) = (2, 'a')",
		"SELECT LOWER(GROUP_CONCAT(DISTINCT code ORDER BY code)) FROM t",
		"SELECT id, CASE CAST(fee AS DECIMAL(6,1)) WHEN 1.54 THEN 1 END, NULLIF(code, 'b') LIKE 'a%', COALESCE(code, 'x') LIKE 'a%' FROM t",
		"SELECT id FROM t WHERE (id, code) <=> (2, 'a ') OR (id, digest) NOT IN (SELECT id, NULL FROM u)",
		"SELECT id FROM t WHERE id = 9223372036854775807 + 1",
		"SELECT id FROM u WHERE name = LOWER(CONVERT(x'41' USING utf8mb4)) AND CONCAT(DATE('2024-02-29')) = '2024-02-29'",
		"SELECT * FROM exact",
		"SELECT u.id FROM u JOIN ranks USING (id) WHERE u.id = (SELECT r.id FROM ranks r WHERE EXISTS (SELECT SUM(id) FROM vacant v WHERE v.id = r.id) ORDER BY 1 LIMIT 1)",
		"SELECT n FROM (SELECT id AS n FROM u WHERE id > 1) y WHERE n = (SELECT u.id FROM u LEFT JOIN ranks r ON u.id = r.id WHERE EXISTS (SELECT SUM(z.k) FROM " +
			"(SELECT MIN(id) AS id, name FROM u GROUP BY name) y JOIN (SELECT id AS k FROM u WHERE id > 1) z ON y.id = z.k AND z.k = u.id " +
			"WHERE z.k = r.id AND y.name >= u.name) ORDER BY 1 DESC LIMIT 1)",
		"SELECT id, JSON_CONTAINS('[1,2]', list), JSON_OVERLAPS('[2,3]', list), JSON_OVERLAPS('2', list), JSON_CONTAINS('{\"a\":[1,3]}', list, '$.a') " +
			"FROM (SELECT id, CONCAT('[', REPEAT('1,', 40), id, ']') AS list FROM u) d",
		"SELECT (SELECT 1, 2) IN (SELECT 1, 2), (SELECT 1, 2) IN (SELECT 1, 3), (SELECT 1, NULL) IN (SELECT 1, 2), (SELECT 1, 2.5) NOT IN (SELECT 1, 2)",
		"SELECT id FROM u WHERE (SELECT t.id, t.code FROM t WHERE t.id = u.id) IN (SELECT id, 'a' FROM ranks)",
		"SELECT (SELECT id, id FROM vacant) NOT IN (SELECT id, id FROM u), (SELECT 1, 1) IN (SELECT id, id FROM vacant)",
		"SELECT (SELECT id, id FROM u) IN (SELECT 1, 2)",
		"SELECT 0 AS a, 1 AS b, 2 AS b GROUP BY b HAVING b = 1",
		"SELECT id % 2 AS k, COUNT(*) AS k, 'x' AS K FROM u GROUP BY id % 2 ORDER BY k DESC LIMIT 1",
		"SELECT id % 2 AS k, id % 2 AS k, COUNT(*) FROM u GROUP BY k",
		"SELECT name AS k, name AS k, COUNT(*) FROM u GROUP BY k",
		"SELECT name, name, COUNT(*) FROM u GROUP BY name",
		"SELECT -id AS k, id AS k FROM u ORDER BY k LIMIT 1",
		"SELECT name AS k, id AS k FROM u GROUP BY k",
		"SELECT CASE WHEN id = 1 THEN 'a' ELSE UPPER(urgency) END FROM ranks",
		"SELECT id FROM (SELECT id FROM u ORDER BY id LIMIT 3) u ORDER BY id DESC LIMIT 1",
		"SELECT (SELECT y.id FROM (SELECT u.name AS id, 1 AS k FROM ranks JOIN u ON ranks.id = u.id) y ORDER BY 1 LIMIT 1) FROM u y",
		"SELECT COUNT(*), SUM(k = 'B'), SUM(k = '1') FROM (SELECT id AS k FROM u UNION SELECT code FROM t) d",
		"SELECT (id - 900) DIV 200, -3 - id DIV 200, 40000 DIV -id, (id - 900) DIV 200 < 0, (id - 900) % 200 - 1 FROM u",
		"SELECT id, RANK() OVER (ORDER BY NULLIF(urgency, '')), NULLIF(urgency, 'high'), NULLIF(urgency, 'high') < 'm' FROM ranks",
		"SELECT id % 2 AS parity, SUM(ratio) AS ratio FROM u GROUP BY parity HAVING ratio > 8",
		"SELECT id % 2 AS parity, ROUND(AVG(id), 1) AS id, GROUP_CONCAT(name ORDER BY name) AS name FROM u GROUP BY parity HAVING id * 2 > 5 AND name LIKE '%b'",
		"SELECT -MAX(id) AS id FROM u GROUP BY u.id HAVING id = 2",
		"SELECT y + 0, y = 24, y = '24', y > 69, y < 75, y IN (24, 75), y BETWEEN 70 AND 10, y = 0, y = '0', y = '00', y = 100 FROM years",
		"SELECT y + 0 FROM years WHERE y = 24 OR y BETWEEN 70 AND 80",
		"SELECT id FROM t WHERE id NOT IN (SELECT a.ratio FROM u a WHERE EXISTS (SELECT 1 FROM u b WHERE b.ratio IN (SELECT c.id FROM u c WHERE c.id = 2 OR c.name = 'c')))",
		"SELECT id FROM u a WHERE EXISTS (SELECT 1 FROM u b WHERE b.ratio IN (SELECT c.id FROM u c WHERE c.id = 2 OR c.name = 'c'))",
		"SELECT id FROM u a WHERE a.id + 6 NOT IN (SELECT d.ratio FROM u d WHERE EXISTS (SELECT 1 FROM u b WHERE b.ratio IN (SELECT c.id FROM u c WHERE c.id = 2 OR c.name = 'c')))",
		"SELECT a.id, b.id FROM u a JOIN u b ON a.id = b.id WHERE b.id = 2 OR b.name = 'm'",
		"SELECT DISTINCT b.name FROM u a JOIN u b ON a.id > b.ratio AND b.id < 4 ORDER BY b.name LIMIT 1",
		"SELECT id FROM t WHERE digest = x'41' AND digest = x'42'",
		"SELECT a.id, b.id, c.id FROM t a LEFT JOIN t b ON a.id = b.id + 1 JOIN t c ON a.id = c.id AND b.fee > c.fee",
	}, false)
}

func TestScriptsMatchMariaDB(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"reports", "routines", "installers", "fulltext", "view_writes", "functions"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			script, err := os.ReadFile("testdata/" + name + ".sql")
			require.NoError(t, err)
			statements := strings.Split(strings.TrimSuffix(strings.ReplaceAll(string(script), "\n  ", " "), ";\n"), ";\n") // an indented line continues one
			requireSameOutcomes(f.connect(f.startMariaDB(), "main"), f.connect(f.clinic, "main"), statements, false)
		})
	}
}

func TestPreparedStatementsHaveTheWholeGrammar(t *testing.T) {
	f := newFixture(t)
	prepared := statement{text: "SELECT n, COUNT(*) FROM (SELECT 1 AS n UNION SELECT 2) t WHERE n > ALL (SELECT ?) GROUP BY n WITH ROLLUP", arguments: []any{1}}
	require.Equal(t, []string{"2|1", "NULL|1"}, f.connect(f.clinic, "main").getOutcome(prepared).lines)
}

func TestRefusalsNameTheirCause(t *testing.T) {
	f := newFixture(t)
	clinic := f.connect(f.clinic, "main")
	clinic.requireError("ALTER FUNCTION twice NO SQL", 1235, "altering a function")
	clinic.requireError("CREATE TABLE t (code INT(5) ZEROFILL)", 1235, "ZEROFILL")
	clinic.requireError("SELECT @n := 1", 1235, ":=")
	clinic.requireError("SELECT 1 AS n GROUP BY n DESC", 1235, "DESC in GROUP BY")
	clinic.requireError("SELECT 1 AS n GROUP BY n ORDER BY n DESC DESC", 1064, "syntax")
	clinic.requireError("SELECT GROUPING(n) FROM (SELECT 1 AS n) t GROUP BY n WITH ROLLUP", 1235, "GROUPING()")
	clinic.requireError("(SELECT 1 LIMIT 2) ORDER BY 1", 1235, "outside the parentheses")
	clinic.requireError("WITH w AS (SELECT 1) (SELECT * FROM w)", 1235, "outside the parentheses")
	clinic.requireError("SELECT CURDATE() > '2024-13-01'", 1525, "2024-13-01")
	clinic.requireError("SELECT JSON_ARRAY(s, JSON_OBJECT('k', s)) FROM (SELECT REPEAT('x', 34000000) AS s) t", 1301, "64 MiB")
	refusal := clinic.getOutcome(statement{text: "CREATE TABLE t (name VARCHAR(3) COLLATE big5_bin)"}).err
	require.ErrorContains(t, refusal, "big5")
	require.NotContains(t, strings.ToLower(refusal.Error()), "dolthub")
}
