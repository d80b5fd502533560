package engine

import "testing"

// The expected values of this file are those of MySQL 8.4.

func TestParametersAndConcatenationsKeepTheirMeaning(t *testing.T) {
	const blobType = 252
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), bytes VARBINARY(9), n INT); INSERT INTO t VALUES (1, 'É', x'ff61', 0), (2, 'b', 'a', 0)")
	node.root.requireRows("PREPARE s FROM 'SELECT id, name FROM t ORDER BY ?, id'; SET @position = 2; EXECUTE s USING @position", "1 É", "2 b")
	node.root.requireRows("SELECT HEX(GROUP_CONCAT(bytes ORDER BY id)) FROM t", "FF612C61")
	node.root.requireRows("SELECT GROUP_CONCAT(name, bytes) = 'BA', MAX(ELT(1, bytes) = 'A'), MAX(MAKE_SET(1, bytes) = 'A') FROM t WHERE id = 2", "0 0 0")
	client := connectPacketClient(t, node)
	for _, comment := range []string{"", "/* application */ "} {
		client.executeWithParameter(comment+"UPDATE t SET n = n + 1 WHERE name = ?", blobType, []byte("é"))
	}
	node.root.requireRows("SELECT n FROM t ORDER BY id", "2", "0")
}

func TestJSONValuesAreScalarsInRangesChoicesAndTables(t *testing.T) {
	root := newTestNode(t).root
	root.execute(createCollatedTexts)
	root.requireConditions("1", "document->'$.s' BETWEEN 8 AND 100", "document->'$.w' BETWEEN '8' AND 100", "80 BETWEEN document->'$.s' AND 100",
		"IF(TRUE, document->'$.s', 0) + 1 = 71", "2 * CASE WHEN code > '' THEN document->'$.s' ELSE '' END = 140")
	root.requireConditions("0", "document->'$.w' BETWEEN '8' AND '95'", "document->'$.w' BETWEEN document->'$.w' AND document->'$.s'")
	root.requireRows(`SELECT * FROM JSON_TABLE('[true, "2024/1/2 9:05"]', '$[*]' COLUMNS (t TEXT PATH '$', d DATETIME PATH '$')) j`,
		"true NULL", "2024/1/2 9:05 2024-01-02 09:05:00")
}

func TestCharVariableHasNoTrailingSpaces(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE FUNCTION enclose(word CHAR(5)) RETURNS CHAR(9) RETURN CONCAT('[', word, '] ')")
	root.requireRows("SELECT CONCAT(enclose('a  '), '.')", "[a].")
}
