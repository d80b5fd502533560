package engine

import "testing"

// The expected values of this file are those of MySQL 8.4.

const createCollatedTexts = `CREATE TABLE d (code VARCHAR(10) PRIMARY KEY, label VARCHAR(40), token VARCHAR(9) COLLATE utf8mb4_0900_bin, document JSON);
	INSERT INTO d VALUES ('E11', 'Diabetes', 'aB3x', '{"a": "Kx", "n": null, "w": 70, "s": "70"}')`

// requireConditions evaluates each condition on the one row of the table d, in a select list and in WHERE.
func (s testSession) requireConditions(expected string, conditions ...string) {
	s.t.Helper()
	for _, condition := range conditions {
		s.requireRows("SELECT ("+condition+") IS TRUE FROM d", expected)
		s.requireRows("SELECT COUNT(*) FROM d WHERE "+condition, expected)
	}
}

func TestBinaryAttributeGivesTheBinaryCollation(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE t (a VARCHAR(3) BINARY UNIQUE, b TEXT); ALTER TABLE t ADD c ENUM('a', 'A') BINARY, MODIFY b TEXT BINARY;
		CREATE TABLE u (d CHAR(2) BINARY, e CHAR(2)) CHARSET latin1; ALTER TABLE u CHANGE e f CHAR(2) BINARY;
		PREPARE creation FROM 'CREATE TABLE v (g VARCHAR(3) BINARY) AS SELECT ''a'' AS g'; EXECUTE creation; DROP TABLE v;
		ALTER DATABASE main CHARACTER SET ascii; EXECUTE creation;
		CREATE TEMPORARY TABLE w (h CHAR(1) BINARY PRIMARY KEY); INSERT INTO w VALUES ('a'), ('A')`)
	root.requireRows("SELECT column_name, collation_name FROM information_schema.columns WHERE table_name IN ('t', 'u', 'v') ORDER BY 1",
		"a utf8mb4_bin", "b utf8mb4_bin", "c utf8mb4_bin", "d latin1_bin", "f latin1_bin", "g ascii_bin")
}

func TestUserVariablesKeepTheirCollation(t *testing.T) {
	root := newTestNode(t).root
	root.execute(createCollatedTexts + `; SET @low = 'e10', @high = 'e14', @word = 'all', @upper = 'AB3X', @copied = (SELECT token FROM d);
		SELECT label, token, CONCAT(label, 'x'), 'text' INTO @label, @token, @joined, @literal FROM d`)
	root.requireConditions("1", "code BETWEEN @low AND @high", "@word = 'ALL'", "@word LIKE 'A%'", "@word IN ('ALL', 'x')", "CONCAT(@word, 'x') = 'ALLX'",
		"@label = 'DIABETES'", "@joined = 'DIABETESX'", "@literal = 'TEXT'", "label COLLATE utf8mb4_general_ci = @label")
	root.requireConditions("0", "token = @upper", "token LIKE @upper", "@token = 'AB3X'", "@copied = @upper", "CONCAT(@token, '') = 'AB3X'")
	root.requireRows("PREPARE s FROM 'SELECT ? = ''ALL'', token = ? FROM d'; EXECUTE s USING @word, @upper", "1 0")
	root.requireRows(useBinaryCollation+"; SET @word = 'all'; SELECT @word = 'ALL', @label = 'DIABETES'", "0 1")
}

func TestDerivedTextHasACollation(t *testing.T) {
	root := newTestNode(t).root
	root.execute(createCollatedTexts)
	const list = `JSON_TABLE('["e11", "E11", "AB3X"]', '$[*]' COLUMNS (o FOR ORDINALITY, NESTED PATH '$' COLUMNS (c VARCHAR(9) PATH '$'))) j`
	root.requireRows("SELECT COUNT(*) FROM d JOIN "+list+" ON j.c = d.code", "2")
	root.requireRows("SELECT COUNT(DISTINCT c) FROM "+list, "2")
	root.requireConditions("0", "token IN (SELECT c FROM "+list+")")
	root.requireRows(`WITH RECURSIVE t (n, s) AS (SELECT 1, CAST('a' AS CHAR(20)) UNION ALL SELECT n + 1, CONCAT(s, 'b') FROM t WHERE s <> 'ABB' AND n < 9)
		SELECT MAX(n), SUM(s LIKE 'AB%') FROM t`, "3 2")
	root.requireConditions("1", "CONCAT(1e30) = '1E30'", "ST_AsText(POINT(1, 1)) LIKE 'point%'", "CHAR(97 USING utf8mb4) = 'A'")
}

func TestBinaryCollationSurvivesSubqueriesAndTriggers(t *testing.T) {
	root := newTestNode(t).root
	root.execute(createCollatedTexts)
	root.requireConditions("0", "(SELECT token FROM d) = 'AB3X'", "'ab3x' = (SELECT UPPER(token) FROM d)", "(SELECT MAX(token) FROM d) BETWEEN 'A' AND 'B'")
	root.requireConditions("1", "(SELECT label FROM d) = 'DIABETES'", "(SELECT token FROM d) = 'aB3x'")
	root.execute(`CREATE TABLE tests (word VARCHAR(9), is_equal INT); INSERT INTO tests VALUES ('AB3X', NULL), ('aB3x', NULL);
		CREATE TRIGGER compare AFTER UPDATE ON d FOR EACH ROW UPDATE tests SET is_equal = (word = NEW.token); UPDATE d SET label = ''`)
	root.requireRows("SELECT is_equal FROM tests ORDER BY BINARY word", "0", "1")
	for _, condition := range []string{"word = NEW.token", "word IN (NEW.token, 'x')", "word LIKE CONCAT(LEFT(NEW.token, 2), '%')", "word BETWEEN NEW.token AND 'b'"} {
		root.execute("DROP TRIGGER compare; CREATE TRIGGER compare AFTER UPDATE ON d FOR EACH ROW SET @count = (SELECT COUNT(*) FROM tests WHERE " + condition + ")")
		root.requireRows("UPDATE d SET label = '' /* "+condition+" */; SELECT @count", "1")
	}
}

func TestJSONTextComparesByBytes(t *testing.T) {
	root := newTestNode(t).root
	root.execute(createCollatedTexts)
	root.requireConditions("0", "JSON_SEARCH(document, 'one', 'kx') IS NOT NULL", "JSON_SEARCH(document, 'all', CONCAT('k', '%')) IS NOT NULL",
		"document REGEXP 'kx'", "LOCATE('kx', document)", "INSTR(document, 'kx')", `JSON_QUOTE('a') = '"A"'`, `JSON_UNQUOTE('"a"') = 'A'`,
		"JSON_UNQUOTE(JSON_QUOTE(label)) = 'DIABETES'", "document->>'$.a' LIKE 'k%'")
	root.requireConditions("1", "JSON_SEARCH(document, 'one', 'Kx') IS NOT NULL", "document REGEXP 'Kx'",
		`JSON_SEARCH('["diabetes"]', 'one', label) IS NOT NULL`, `JSON_UNQUOTE('"diabetes"') = label`)
}

func TestSimpleCaseComparesJSONAsAScalar(t *testing.T) {
	root := newTestNode(t).root
	root.execute(createCollatedTexts)
	root.requireConditions("1", "CASE document->'$.n' WHEN 'null' THEN 1 END", "CASE 'null' WHEN document->'$.n' THEN 1 END",
		`CASE document->'$.a' WHEN 'Kx' THEN 0 WHEN '"kx"' THEN 0 WHEN '"Kx"' THEN 1 END`, "CASE document->'$.s' WHEN 70 THEN 1 END",
		"CASE document->'$.w' WHEN '70' THEN 1 END")
}

func TestFulltextSearchOrdersByRelevanceAndKeepsOperators(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE n (id INT PRIMARY KEY, body TEXT, FULLTEXT (body));
		INSERT INTO n VALUES (1, 'Mary Smith'), (2, 'Mary Jones'), (3, 'Mary O''Brien'), (4, 'John Doe'), (5, 'Brien')`)
	const match = "MATCH (body) AGAINST ('Mary Brien')"
	root.requireRows("SELECT id FROM n WHERE "+match, "3", "5", "1", "2")
	root.requireRows("SELECT id, 'x' AS body FROM n WHERE id > 0 AND ("+match+" > 0) LIMIT 2 OFFSET 1", "5 x", "1 x")
	root.requireRows("SELECT (SELECT n.id FROM n JOIN n m ON m.id = n.id WHERE MATCH (n.body) AGAINST ('Mary Brien') LIMIT 1)", "3")
	root.requireRows("SELECT id, 'x' AS body FROM n JOIN (SELECT 5 AS k) other ON id = k WHERE "+match, "5 x")
	root.requireRows("SELECT COUNT(*) FROM n WHERE "+match+" LIMIT 1", "4")
	root.requireRows("SELECT id FROM n WHERE "+match+" ORDER BY id LIMIT 1", "1")
	for query, expected := range map[string]string{"+Mary +O''Brien": "3", "+Mary -O''Brien": "1,2", "+Mary +O’Bri*": "3", "+Mary.Smith": "1", "+ Mary Smith": "1,2,3"} {
		root.requireRows("SELECT GROUP_CONCAT(id ORDER BY id) FROM n WHERE MATCH (body) AGAINST ('"+query+"' IN BOOLEAN MODE)", expected)
	}
}
