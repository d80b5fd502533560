package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const createCollatedObjects = `CREATE TABLE t (id INT PRIMARY KEY, is_equal INT, day DATE); INSERT INTO t VALUES (1, NULL, '2024-01-01');
	CREATE VIEW statuses AS SELECT id, is_equal, IF(id > 0, 'Active', 'Closed') AS status FROM t;
	CREATE VIEW active AS SELECT id, is_equal FROM statuses WHERE status = 'active' WITH CHECK OPTION;
	CREATE VIEW tests AS SELECT 'a' = 'A', CAST(id AS CHAR) < 'a' AND CAST(1e30 AS CHAR) = '1E30', HEX(id + 9) = LOWER(HEX(10)), MONTHNAME(day) LIKE 'jan%',
		CONCAT(1e30) IN ('1E30', 'x'), (SELECT COUNT(DISTINCT c) = 1 FROM JSON_TABLE('["a", "A"]', '$[*]' COLUMNS (c CHAR(1) PATH '$')) j),
		(SELECT COUNT(*) = 1 FROM (SELECT 'b' UNION SELECT 'B') u), day = DATE '2024-01-01' AND _binary 'a' <> 'A' AND 'a' COLLATE utf8mb4_bin <> 'A' FROM t;
	CREATE TRIGGER compare BEFORE INSERT ON t FOR EACH ROW SET NEW.is_equal = ('a' = 'A');
	CREATE FUNCTION is_equal() RETURNS INT RETURN CAST('a' AS CHAR) = 'A'; CREATE PROCEDURE compare() SELECT 'a' = 'A'`

func TestStoredObjectsKeepTheCollationOfTheirCreator(t *testing.T) {
	collations := []string{"utf8mb4_0900_ai_ci", "utf8mb4_0900_bin", "utf8mb4_general_ci", "utf8mb4_bin"}
	for index, created := range collations {
		node, isEqual := newTestNode(t), []string{"1", "0"}[index%2]
		node.root.execute("SET NAMES utf8mb4 COLLATE " + created + "; " + createCollatedObjects)
		expectedTests, peer := node.root.execute("SELECT * FROM tests"), node.newPeer().root
		require.Equal(t, []string{"1 1 1 1 1 1 1 1", "0 0 0 0 0 0 0 1"}[index%2], expectedTests[0])
		for readerIndex, used := range collations {
			peer.execute("SET NAMES utf8mb4 COLLATE " + used + "; BEGIN")
			peer.requireRows("SELECT * FROM tests", expectedTests...)
			peer.requireRows("SELECT COUNT(*), is_equal(), 'a' = 'A' FROM active", isEqual+" "+isEqual+" "+[]string{"1", "0"}[readerIndex%2])
			peer.requireRows("CALL compare()", isEqual)
			peer.requireRows("UPDATE active SET is_equal = 7; SELECT ROW_COUNT()", isEqual)
			peer.requireRows("INSERT INTO t (id) VALUES (2), (3), (4); SELECT MIN(is_equal), MAX(is_equal) FROM t WHERE id > 1", isEqual+" "+isEqual)
			peer.execute("ROLLBACK")
			for _, shown := range []string{"VIEW active", "TRIGGER compare", "FUNCTION is_equal", "PROCEDURE compare"} { // a dump sets it
				require.Contains(t, peer.execute("SHOW CREATE " + shown)[0], " utf8mb4 "+created)
			}
			peer.requireRows("SELECT collation_connection FROM information_schema.views UNION SELECT collation_connection FROM information_schema.routines", created)
		}
	}
}

func TestViewComparesItsCastWithAColumnForEveryReader(t *testing.T) {
	names := []string{"utf8mb4 COLLATE utf8mb4_general_ci", "utf8mb4", "utf8mb3", "utf8mb4 COLLATE utf8mb4_unicode_ci"}
	for _, created := range names {
		root := newTestNode(t).root
		root.execute("SET NAMES " + created + `; CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9), other VARCHAR(9) COLLATE utf8mb4_unicode_520_ci);
			INSERT INTO t VALUES (1, '1', '1'); CREATE VIEW texts AS SELECT CAST(id AS CHAR) AS code FROM t;
			CREATE VIEW joined AS SELECT code FROM t UNION SELECT CAST(id AS CHAR) FROM t;
			CREATE VIEW matched AS SELECT id, other FROM t WHERE code = CAST(id AS CHAR) AND CONCAT(CAST(id AS CHAR), '') LIKE other AND other IN (CAST(id AS CHAR), 'x')`)
		for _, used := range names {
			root.execute("SET NAMES " + used)
			root.requireRows("UPDATE matched SET other = '1'; SELECT id FROM matched", "1")
			root.requireRows("SELECT * FROM joined", "1")
			root.requireRows("SELECT id FROM t JOIN texts ON texts.code = t.other", "1")
			root.requireError("SELECT id FROM matched JOIN t USING (id) WHERE t.code COLLATE utf8mb4_general_ci = t.other COLLATE utf8mb4_unicode_ci", 1267)
		}
	}
}
