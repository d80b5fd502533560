package sqlengine

import (
	"fmt"
	"testing"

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
		"SELECT (SELECT JSON_EXTRACT(JSON_SET(body, '$.m', 1), '$.n') FROM t)",
		"SELECT * FROM (SELECT CAST('" + largeInteger + "' AS JSON)) AS derived",
		"SELECT CAST('" + largeInteger + "' AS JSON)",
	} {
		session.requireRows(query, largeInteger)
	}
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
