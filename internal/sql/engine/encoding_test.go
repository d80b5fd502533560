package engine

import (
	"strings"
	"testing"
)

const encodedTextTable = `CREATE TABLE t (id INT PRIMARY KEY, u VARCHAR(20), l VARCHAR(20) CHARACTER SET latin1, b VARBINARY(20), KEY (l));
	INSERT INTO t VALUES (1, 'José', 'José', x'4A6F73E9');`

func TestConversionsApplyCharacterSet(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ column, assigned, expectedHex string }{
		{"u", "CONVERT(u USING latin1)", "4A6F73C3A9"},
		{"u", "CONVERT(b USING latin1)", "4A6F73C3A9"},
		{"u", "CAST(b AS CHAR(4) CHARACTER SET latin1)", "4A6F73C3A9"},
		{"u", "CONVERT(CAST(CONVERT('JosÃ©' USING latin1) AS BINARY) USING utf8mb4)", "4A6F73C3A9"},
		{"u", "CONVERT(u USING utf16)", "4A6F73C3A9"},
		{"u", "CONVERT('日é' USING latin1)", "3FC3A9"},
		{"b", "l", "4A6F73E9"},
		{"b", "CONVERT(l USING binary)", "4A6F73E9"},
		{"b", "CONCAT(l, x'00')", "4A6F73E900"},
		{"b", "COALESCE(l, b)", "4A6F73E9"},
		{"l", "x'C3A9'", "C3A9"},
	} {
		t.Run(test.assigned, func(t *testing.T) {
			session := newTestNode(t).root
			session.execute(encodedTextTable + "INSERT INTO t (id, " + test.column + ") SELECT 2, " + test.assigned + " FROM t")
			session.execute("UPDATE t SET " + test.column + " = " + test.assigned + " WHERE id = 1")
			session.requireRows("SELECT HEX("+test.column+") FROM t", test.expectedHex, test.expectedHex)
		})
	}
}

func TestConversionRefusesCharacterSetWithoutEncoder(t *testing.T) {
	t.Parallel()
	session := newTestNode(t).root
	session.requireError("SELECT CONVERT('é' USING cp1250)", 1235)
	session.requireError("SELECT CAST('é' AS CHAR CHARACTER SET cp1250)", 1235)
}

func TestRetypeBetweenLatin1AndBinaryRequiresASCII(t *testing.T) {
	t.Parallel()
	session := newTestNode(t).root
	session.execute(encodedTextTable + "UPDATE t SET b = x'C3A9'; INSERT INTO t (id) VALUES (2)")
	session.requireError("ALTER TABLE t MODIFY l VARBINARY(20)", 1235)
	session.requireError("ALTER TABLE t MODIFY b VARCHAR(20) CHARACTER SET latin1", 1235)
	session.requireRows(`UPDATE t SET l = 'a', b = 'b' WHERE id = 1; ALTER TABLE t MODIFY l VARBINARY(20);
		ALTER TABLE t MODIFY b VARCHAR(20) CHARACTER SET latin1; SELECT HEX(l), b FROM t WHERE id = 1`, "61 b")
}

func TestJSONEncodesBinaryValueAsBase64(t *testing.T) {
	t.Parallel()
	session := newTestNode(t).root
	session.execute(encodedTextTable)
	for _, call := range []string{"JSON_ARRAY(b)", "JSON_ARRAYAGG(b)", "JSON_ARRAY_APPEND('[]', '$', b)"} {
		session.requireRows("SELECT CAST("+call+" AS CHAR) FROM t", `["base64:type15:Sm9z6Q=="]`)
	}
	for _, call := range []string{"JSON_OBJECT('a', b)", "JSON_OBJECTAGG('a', b)", "JSON_SET('{}', '$.a', b)"} {
		session.requireRows("SELECT CAST("+call+" AS CHAR) FROM t", `{"a": "base64:type15:Sm9z6Q=="}`)
	}
}

func TestTextParameterIsNotDecodedAsBinary(t *testing.T) {
	runWithDriverOptions(t, func(_ *testing.T, client driverClient) {
		client.execute("CREATE TABLE encoded (id INT PRIMARY KEY, l TEXT CHARACTER SET latin1, d JSON)")
		for id := 1; id <= 3; id++ { // the later executions use the cached plan
			text := strings.Repeat("é", id)
			client.execute("INSERT INTO encoded VALUES (?, ?, JSON_ARRAY(?))", id, text, text)
			client.assertRows(text+text, "SELECT CONCAT(l, d->>'$[0]') FROM encoded WHERE id = ?", id)
		}
	})
}
