package engine

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	largeInteger  = "9007199254740993" // 2^53 + 1, the first integer that a float64 rounds
	largeDocument = `{"n": ` + largeInteger + `}`
)

func TestWritesKeepLargeJSONIntegers(t *testing.T) {
	for _, write := range []string{
		"INSERT INTO t VALUES (2, '%s')",
		"INSERT INTO t (document, id) VALUES (NULL, 0), ('%s', 2)",
		"INSERT INTO t SELECT 2, '%s'",
		"INSERT INTO t SELECT 2, CAST('%s' AS JSON)",
		"REPLACE INTO t VALUES (1, '%s')",
		"INSERT INTO t VALUES (1, NULL) ON DUPLICATE KEY UPDATE document = '%s'",
		"INSERT INTO t VALUES (1, '%s') ON DUPLICATE KEY UPDATE document = VALUES(document)",
		"UPDATE t SET document = '%s'",
		"UPDATE t SET document = JSON_MERGE_PATCH(document, '%s')",
		"ALTER TABLE t ALTER document SET DEFAULT ('%s'); INSERT INTO t (id) VALUES (2)",
		"SET @text = '%s'; PREPARE p FROM 'INSERT INTO t VALUES (2, ?)'; EXECUTE p USING @text",
		"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.id = 2; INSERT INTO t VALUES (0, '%s')",
		"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.document = '%s'; INSERT INTO t VALUES (2, NULL)",
		"CREATE TABLE u (n INT); CREATE TRIGGER g AFTER INSERT ON u FOR EACH ROW INSERT INTO t VALUES (2, '%s'); INSERT INTO u VALUES (1)",
		"CREATE PROCEDURE p(given JSON) INSERT INTO t VALUES (2, given); CALL p('%s')",
	} {
		t.Run(write, func(t *testing.T) {
			session := newTestNode(t).root
			session.execute(`CREATE TABLE t (id INT PRIMARY KEY, document JSON); INSERT INTO t VALUES (1, '{"n": 9007199254740992}')`)
			session.requireRows(fmt.Sprintf(write, largeDocument)+"; SELECT document FROM t ORDER BY id DESC LIMIT 1", largeDocument)
		})
	}
}

func TestQueriesKeepLargeJSONIntegers(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, document JSON, body TEXT)")
	require.NoError(t, session.load("t", "id,document,body", "1,"+largeDocument+","+largeDocument))
	for _, query := range []string{
		"SELECT document->>'$.n' FROM t",
		"SELECT body->'$.n' FROM t WHERE id = 1",
		"SELECT JSON_EXTRACT(body, '$.n') FROM t",
		"SELECT JSON_VALUE(document, '$.n') FROM t",
		"SELECT JSON_VALUE(body, '$.n') FROM t",
		"SELECT JSON_VALUE(body, '$.n', 'signed') FROM t",
		"SELECT n FROM t, JSON_TABLE(body, '$' COLUMNS (n BIGINT PATH '$.n')) j",
		"SELECT n FROM t, JSON_TABLE(document, '$' COLUMNS (n DECIMAL(30) PATH '$.n')) j",
		"SELECT n FROM JSON_TABLE('[" + largeInteger + "]', '$[*]' COLUMNS (n TEXT PATH '$')) j",
		"SELECT (SELECT JSON_EXTRACT(JSON_SET(body, '$.m', 1), '$.n') FROM t)",
		"SELECT * FROM (SELECT CAST('" + largeInteger + "' AS JSON)) AS derived",
		"SELECT CAST('" + largeInteger + "' AS JSON)",
	} {
		session.requireRows(query, largeInteger)
	}
}

func TestJSONValuesCompareExactly(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, document JSON); CREATE TABLE u (id BIGINT PRIMARY KEY); INSERT INTO u VALUES (9007199254740993), (2);
		INSERT INTO t VALUES (1, '[9007199254740993]'), (2, '[9007199254740992]'), (3, '[2.0]'), (4, '["2"]'), (5, '[-9007199254740993]'), (6, '[4503599627370497]')`)
	for condition, expected := range map[string][]string{
		"document->'$[0]' = N": {"1"}, "document->'$[0]' <=> N": {"1"}, "document->'$[0]' < N": {"2", "3", "5", "6"}, "document->'$[0]' IN (N, 2)": {"1", "3"},
		"document->'$[0]' BETWEEN N AND N": {"1"}, "document->'$[0]' = '2'": {"4"}, "document->'$[0]' = 2.00": {"3"}, "document = CAST('[N]' AS JSON)": {"1"},
		"document = JSON_ARRAY(-N)": {"5"}, "document->'$[0]' IN (SELECT id FROM u)": {"1", "3"}, "document->>'$[0]' = '4503599627370497'": {"6"},
		"EXISTS (SELECT 1 FROM u WHERE u.id = document->'$[0]')": {"1", "3"}, "JSON_CONTAINS(document, 'N')": {"1"}, "JSON_CONTAINS(document, '2', '$[0]')": {"3"},
		"JSON_OVERLAPS(document, JSON_ARRAY(N, 2))": {"1", "3"}, "JSON_CONTAINS(JSON_ARRAY(id), '4')": {"4"}, "document LIKE '[2%'": {"3"},
		"NULLIF(document->'$[0]', N) IS NULL": {"1"}, "CASE document->'$[0]' WHEN N THEN TRUE END": {"1"},
	} {
		query := "SELECT id FROM t WHERE " + regexp.MustCompile(`\bN\b`).ReplaceAllString(condition, largeInteger)
		assert.Equal(t, expected, session.execute(query), query)
	}
	session.requireRows("SELECT id FROM t ORDER BY document", "5", "3", "6", "2", "1", "4")
	session.requireRows("SELECT id FROM t ORDER BY document->'$[0]' DESC LIMIT 3", "4", "1", "2")
	session.requireRows("SELECT MIN(document), MAX(document) FROM t WHERE id < 3", "[9007199254740992] [9007199254740993]")
	session.requireRows("SELECT RANK() OVER (ORDER BY document) FROM t WHERE id < 3 ORDER BY id", "2", "1")
	for _, hint := range joinHints {
		session.requireRows("SELECT /*+ "+hint+" */ v.id FROM t v JOIN u p ON p.id = v.document->'$[0]' ORDER BY 1", "1", "3")
	}
	session.requireRows(`SELECT JSON_VALUE('{"a": "b"}', '$.a'), JSON_VALUE('{"a": null}', '$.a')`, "b NULL")
}

func TestConflictKeepsLargeJSONIntegers(t *testing.T) {
	clinic := newTestNode(t)
	clinic.root.execute("CREATE TABLE t (id INT PRIMARY KEY, document JSON); INSERT INTO t VALUES (1, NULL)")
	laptop := clinic.newPeer()
	clinic.root.execute("UPDATE t SET document = '9007199254740992'")
	laptop.root.execute("UPDATE t SET document = '" + largeInteger + "'")
	clinic.syncWith(laptop)
	require.Contains(t, clinic.root.execute("SELECT detail FROM mesh_conflicts")[0], largeInteger)
}

func TestStringFunctionsReadJSONAsText(t *testing.T) {
	const document = `{"a": "b c"}`
	session := newBinaryTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, document JSON, body TEXT); INSERT INTO t VALUES (1, '" + document + "', '" + document + "')")
	for _, call := range []string{
		"LEFT(@, 3)", "RIGHT(@, 3)", "SUBSTRING(@, 2, 3)", "SUBSTR(@, 2)", "MID(@, 2, 3)", "SUBSTRING_INDEX(@, ':', 1)",
		"INSTR(@, 'b')", "LOCATE('b', @)", "POSITION('b' IN @)", "LPAD(@, 20, '.')", "RPAD(@, 20, '.')", "TRIM(@)", "TRIM(LEADING '{' FROM @)",
		"LTRIM(@)", "RTRIM(@)", "LENGTH(@)", "CHAR_LENGTH(@)", "UPPER(@)", "LOWER(@)", "REPLACE(@, 'b', 'x')", "REVERSE(@)", "REPEAT(@, 2)",
		"CONCAT(@, '!')", "CONCAT_WS('-', @, '!')", "@ LIKE '%b c%'", "@ REGEXP 'b c'", "MD5(@)", "SHA2(@, 256)", "HEX(@)", "TO_BASE64(@)",
		"ASCII(@)", "QUOTE(@)", "INSERT(@, 2, 1, 'x')", "STRCMP(@, 'a')", "CRC32(@)", "GROUP_CONCAT(@)",
	} {
		t.Run(call, func(t *testing.T) {
			query := "SELECT " + call + " FROM t"
			expected := session.execute(strings.ReplaceAll(query, "@", "body"))
			actual, err := session.run(strings.ReplaceAll(query, "@", "document"))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}

func TestStringFunctionsReadConflictDetails(t *testing.T) {
	clinic := newTestNode(t)
	clinic.root.execute("CREATE TABLE t (id INT PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, NULL)")
	laptop := clinic.newPeer()
	clinic.root.execute("UPDATE t SET name = 'Ada'")
	laptop.root.execute("UPDATE t SET name = 'Ben'")
	clinic.syncWith(laptop)
	clinic.root.requireRows("SELECT CONCAT(LEFT(detail, 2), RIGHT(row_key, 2)) FROM mesh_conflicts WHERE detail LIKE '%Ada%'", `{"1]`)
	clinic.root.requireRows("SELECT id = id FROM mesh_conflicts ORDER BY SUBSTRING(detail, 2)", "1")
}

func TestJSONKeepsWholeDoubles(t *testing.T) {
	node := newTestNode(t)
	session := node.root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, doc JSON DEFAULT ('{"n": 1e0}'), number INT AS (doc->>'$.n'), text TEXT AS (doc->>'$.n'),
			changed JSON AS (JSON_SET(doc, '$.z', 0)), CHECK (JSON_CONTAINS(doc, '1', '$.n') OR JSON_OVERLAPS(doc, '{"n": 2}')));
		INSERT INTO t (id, doc) VALUES (1, '{"n": 1.0}'), (2, '{"n": 1}'), (3, DEFAULT), (4, '{"n": 1}'); UPDATE t SET doc = '{"n": 2.00}' WHERE id = 4`)
	for _, reader := range []testSession{session, node.newPeer().root} {
		reader.requireRows("SELECT doc, JSON_TYPE(doc->'$.n'), number, text, changed FROM t ORDER BY id", `{"n": 1.0} DOUBLE 1 1.0 {"n": 1.0, "z": 0}`,
			`{"n": 1} INTEGER 1 1 {"n": 1, "z": 0}`, `{"n": 1.0} DOUBLE 1 1.0 {"n": 1.0, "z": 0}`, `{"n": 2.0} DOUBLE 2 2.0 {"n": 2.0, "z": 0}`)
	}
	session.requireRows("SELECT COUNT(DISTINCT doc), SUM(doc->'$.n' = 1), SUM(JSON_CONTAINS('[1]', doc->'$.n')) FROM t", "2 3 3")
	session.requireRows("SELECT CAST('[1.0, 10E1, 0.5, 7]' AS JSON), JSON_TYPE('1.0'), CAST('1e23' AS JSON) = 1e23", "[1.0, 100.0, 0.5, 7] DOUBLE 1")
	session.requireRows("UPDATE t SET id = 10 * id + CAST(doc->'$.n' AS SIGNED); SELECT id FROM t ORDER BY id", "11", "21", "31", "42")
}

func TestJSONFunctionsKeepDecimals(t *testing.T) {
	session := newTestNode(t).root
	for call, expected := range map[string]string{
		"JSON_SET(JSON_SET('{}', '$.a', n), '$.b', 2)":                `{"a": 1.5, "b": 2}`,
		"JSON_INSERT(JSON_ARRAY(n), '$[1]', 2)":                       "[1.5, 2]",
		"JSON_REPLACE(JSON_ARRAY(n, 1), '$[1]', 2)":                   "[1.5, 2]",
		"JSON_REMOVE(JSON_ARRAY(n, 1), '$[1]')":                       "[1.5]",
		"JSON_ARRAY_APPEND(JSON_ARRAY(n), '$', 2)":                    "[1.5, 2]",
		"JSON_ARRAY_INSERT(JSON_ARRAY(n), '$[0]', 2)":                 "[2, 1.5]",
		"JSON_MERGE_PATCH(JSON_OBJECT('a', n), '{}')":                 `{"a": 1.5}`,
		`JSON_MERGE_PRESERVE(JSON_OBJECT('a', n), '{"a": [2]}', '3')`: `[{"a": [1.5, 2]}, 3]`,
		"JSON_PRETTY(JSON_ARRAY(n))":                                  "[\n  1.5\n]",
	} {
		session.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (n DECIMAL(2,1), stored_call TEXT AS (" + call + ")); INSERT INTO t (n) VALUES (1.5)")
		session.requireRows("SELECT "+call+", stored_call FROM t", expected+" "+expected)
	}
}

func TestJSONStringConvertsToDateAndTime(t *testing.T) {
	t.Parallel()
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, d JSON, taken DATETIME); INSERT INTO t VALUES (1, '["2024-03-05 10:11:12"]', NULL)`)
	session.requireRows("SELECT YEAR(d->'$[0]'), HOUR(d->'$[0]') FROM t WHERE DATE(d->'$[0]') = '2024-03-05'", "2024 10")
	session.requireRows("UPDATE t SET taken = d->'$[0]'; SELECT CAST(taken AS CHAR) FROM t", "2024-03-05 10:11:12")
	session.requireRows("SELECT id FROM t WHERE d->'$[0]' = taken") // MySQL compares their JSON types
}

func TestStrictWriteRefusesJSONNullAsNumber(t *testing.T) {
	t.Parallel()
	for _, columnType := range []string{"INT", "DOUBLE", "DECIMAL(4)"} {
		session := newTestNode(t).root
		session.execute("CREATE TABLE t (id INT PRIMARY KEY, d JSON, n " + columnType + "); INSERT INTO t VALUES (1, '[null, 3]', 7)")
		session.requireError("UPDATE t SET n = d->'$[0]'", 1292)
		session.requireError("INSERT INTO t (id, n) SELECT 2, d->'$[0]' FROM t", 1292)
		session.requireRows("UPDATE t SET n = d->'$[1]'; SELECT n FROM t", "3")
		session.requireRows("UPDATE IGNORE t SET n = d->'$[0]'; SELECT n FROM t", "0")
		session.requireRows("UPDATE t SET n = JSON_VALUE(d, '$[0]'); SELECT id FROM t WHERE n IS NULL", "1")
	}
}
