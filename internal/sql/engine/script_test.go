package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const dump = "\ufeff/*M!999999\\- enable the sandbox mode */ \r\n" + `-- MariaDB dump; with a semicolon
/*!40101 SET NAMES utf8mb4 */;
CREATE TABLE t (id INT PRIMARY KEY, ` + "`a;b`" + ` TEXT); # two statements; one line
LOCK TABLES t WRITE;
/*!40000 ALTER TABLE t DISABLE KEYS */;
INSERT INTO t VALUES (1, 'x;\'
DELIMITER y'), /* ; */ (2, "--;");;
UNLOCK TABLES;
DELIMITER ;;
/*!50003 CREATE*/ /*!50017 DEFINER=` + "`root`@`localhost`" + `*/ /*!50003 TRIGGER negation BEFORE INSERT ON t FOR EACH ROW BEGIN
  SET NEW.id = 0--NEW.id; SET NEW.id = -NEW.id;
END */;;
delimiter ;
INSERT INTO t VALUES (3, '')`

func TestSplitScriptReportsLines(t *testing.T) {
	var lines []int
	for statement, err := range SplitScript(strings.NewReader(dump)) {
		require.NoError(t, err)
		lines = append(lines, statement.Line)
	}
	require.Equal(t, []int{3, 4, 5, 6, 7, 9, 11, 15}, lines)
}

func TestDumpLoads(t *testing.T) {
	newTestNode(t).root.requireRows(dump+"; SELECT * FROM t", "-3 ", "1 x;'\nDELIMITER y", "2 --;")
}

func TestTwoMinusSignsAreNoComment(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.requireRows("UPDATE t SET n = n--1 WHERE id = 1; SELECT SUM(n), '--x' -- a comment\nFROM t", "61 --x")
}

func TestMariaDBCommentIsIgnored(t *testing.T) {
	newTestNode(t).root.requireRows("SELECT /*M!999999 enable the sandbox mode */ '/*M!'", "/*M!")
}
