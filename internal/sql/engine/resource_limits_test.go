package engine

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestSelectIntoStopsAtSecondRow(t *testing.T) {
	t.Parallel()
	session, _ := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES "+joinTerms(100, "(#)", ","))
	session.requireError("SELECT IF(id > 2, GET_LOCK('third_row', 0), 0) INTO @a FROM t", 1172)
	session.requireRows("SELECT IS_FREE_LOCK('third_row')", "1")
	session.requireError("SELECT * INTO @a FROM (SELECT id FROM t UNION ALL SELECT 1) u", 1172)
	session.requireRows("SELECT id INTO @a FROM t WHERE id = 7; SELECT @a", "7")
}

func TestSubqueryResultsStayCharged(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE log (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES " + joinTerms(100, "(#)", ","))
	node.memory.MaxStatementBytes = 2 << 20
	for _, test := range []string{
		"'a' IN (SELECT CONCAT(id, REPEAT('#', 2000)) FROM t)",
		"'a' IN (SELECT CONCAT(id + x.id, REPEAT('#', 2000)) FROM t)",
		"'0' > ANY (SELECT CONCAT(id, REPEAT('#', 2000)) FROM t)",
	} {
		node.root.requireRows("SELECT id FROM t x WHERE id < 0 OR " + joinTerms(2, test, " OR "))
		node.root.requireError("SELECT id FROM t x WHERE "+joinTerms(30, test, " OR "), 1038)
	}
	// Each firing of the trigger releases its own result.
	node.root.execute("CREATE TRIGGER search BEFORE INSERT ON log FOR EACH ROW SET NEW.n = 'a' IN (SELECT CONCAT(id, REPEAT('b', 2000)) FROM t)")
	node.root.requireRows("INSERT INTO log SELECT id, NULL FROM t; SELECT COUNT(n) FROM log", "100")
}

func TestExpandingFunctionsAreBounded(t *testing.T) {
	t.Parallel()
	session, _ := newSessionPair(t, "SET @megabytes = REPEAT('a', 2000000)")
	const wideDocument = "CONCAT(REPEAT('[', 5000), REPEAT('1,', 10000), '1', REPEAT(']', 5000))"
	for _, call := range []string{
		"JSON_PRETTY(" + wideDocument + ")", "EXPORT_SET(5, 'a', @megabytes)", "EXPORT_SET(5, 'a', 'b', @megabytes)",
		"MAKE_SET(~0" + strings.Repeat(", @megabytes", 40) + ")", "JSON_EXTRACT(JSON_QUOTE(@megabytes)" + strings.Repeat(", '$'", 40) + ")",
		"HEX(REPEAT(@megabytes, 17))", "CAST('a' AS BINARY(2000000000))",
	} {
		session.requireError("SELECT LENGTH("+call+")", 1301)
	}
	session.requireRows("SELECT EXPORT_SET(5, 'Y', 'N', '', 4), EXPORT_SET(NULL, 'Y', 'N'), MAKE_SET(5, 'a', @megabytes, 'c'), JSON_PRETTY('1'), TO_BASE64('a')",
		"YNYN NULL a,c 1 YQ==")
	session.execute("CREATE TABLE forms (id INT PRIMARY KEY, document JSON, CHECK (LENGTH(JSON_PRETTY(document)) > 0))")
	session.requireError("INSERT INTO forms VALUES (1, "+wideDocument+")", 3819)
}

func TestNestingOfBuiltDocumentsIsBounded(t *testing.T) {
	t.Parallel()
	const doubling = "SET @document = JSON_REPLACE(@document, CONCAT('$', @path), @document), @path = CONCAT(@path, @path);"
	session, _ := newSessionPair(t, "SET @document = CAST('[1]' AS JSON), @path = '[0]';"+strings.Repeat(doubling, 13))
	session.requireError(doubling, 3157)
}

func TestIndexRangesOfConditionsAreBounded(t *testing.T) {
	t.Parallel()
	session, _ := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT, KEY (a, b, c)); INSERT INTO t VALUES "+joinTerms(300, "(#, #, #, #)", ","))
	even := joinTerms(100, "# * 2", ",")
	for condition, expected := range map[string]string{
		fmt.Sprintf("a NOT IN (%s) AND b NOT IN (%[1]s) AND c NOT IN (%[1]s)", joinTerms(250, "#0", ",")):                   "270",
		fmt.Sprintf("a NOT IN (%s) OR b NOT IN (%[1]s) OR c NOT IN (%[1]s)", joinTerms(250, "#0", ",")):                     "270",
		fmt.Sprintf("a IN (%s) AND b IN (%s) AND c NOT IN (%s)", joinTerms(20, "#0", ","), even, joinTerms(20, "#00", ",")): "18",
		joinTerms(80, "a <> #0 AND b <> #0 AND c <> #0", " AND "):                                                           "270",
		joinTerms(200, "(a IN ("+joinTerms(20, "#0", ",")+") AND b > #)", " OR "):                                           "20",
		joinTerms(100, "(a BETWEEN # AND #0 AND b BETWEEN # AND #00 AND c < #)", " OR "):                                    "0",
		"a IN (" + joinTerms(9000, "#0", ",") + ") AND b > 100":                                                             "20",
		"a IN (" + joinTerms(9000, "#0", ",") + ") OR a IS NULL":                                                            "30",
	} {
		session.requireRows("SELECT COUNT(*) FROM t WHERE "+condition, expected)
	}
}

func TestKillEndsWaitForNamedLock(t *testing.T) {
	t.Parallel()
	session, killer := newSessionPair(t, "SELECT 1")
	killer.execute("SELECT GET_LOCK('held', 0)")
	session.requireRows("SELECT GET_LOCK('held', 0.01), GET_LOCK('free', 600), GET_LOCK('held', NULL)", "0 1 NULL")
	var query sync.WaitGroup
	query.Go(func() { session.requireError("SELECT GET_LOCK('held', -GET_LOCK('started', 0))", 1317) })
	killer.waitForLock("started")
	killer.execute(fmt.Sprintf("KILL QUERY %d", session.id))
	query.Wait()
	require.Equal(t, []string{"0"}, killer.execute("SELECT IS_FREE_LOCK('held')"))
}

func TestWarningsAreBounded(t *testing.T) {
	t.Parallel()
	session, _ := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, body TEXT); INSERT INTO t VALUES "+joinTerms(50, "(#, REPEAT('note', 500))", ","))
	for _, statement := range []string{
		"SELECT COUNT(*) FROM t x JOIN t y ON x.body + y.id < 0", "INSERT IGNORE INTO t SELECT x.id, '' FROM t x, t y", "SET @sum = (SELECT SUM(x.body + y.id) FROM t x, t y)",
	} {
		session.execute("SELECT 1; " + statement)
		require.GreaterOrEqual(t, session.state.WarningCount(), uint16(2500), statement)
		require.NotEmpty(t, session.state.Warnings(), statement)
		require.LessOrEqual(t, len(session.state.Warnings()), maxWarningCount, statement)
		require.LessOrEqual(t, len(session.state.Warnings()[0].Message), maxWarningBytes, statement)
	}
}

func TestKillEndsQueryWhoseClientDoesNotRead(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES " + joinTerms(100, "(#)", ","))
	connection, err := node.connect(node.listen(), RootAccount, testPassword, "").Conn(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	var connectionID int
	require.NoError(t, connection.QueryRowContext(t.Context(), "SELECT CONNECTION_ID() + 0 * GET_LOCK('held', 0)").Scan(&connectionID))
	// The first row fills a batch, and the second is more than the sockets hold.
	rows, err := connection.QueryContext(t.Context(), "SELECT REPEAT('a', IF(id = 1, 300000, 30000000)), IF(id = 2, GET_LOCK('started', 0), 0) FROM t")
	require.NoError(t, err)
	defer rows.Close()
	require.NoError(t, rows.Err())
	node.root.waitForLock("started")
	node.root.requireRows(fmt.Sprintf("KILL QUERY %d; SELECT GET_LOCK('held', 60)", connectionID), "1")
}

func TestUserVariablesAndPreparedStatementsAreBounded(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.sessionMemory.maxSessionBytes, node.sessionMemory.maxTotalBytes = 3<<20, 5<<19
	first, second := node.openSession(RootAccount, "main"), node.openSession(RootAccount, "main")
	const setLarge, prepareLarge = "SET @%s = REPEAT('a', 1000000);", "SET @text = CONCAT('SELECT ''', REPEAT('a', 200000), ''''); PREPARE %s FROM @text;"
	first.execute(fmt.Sprintf(strings.Repeat(setLarge, 4), "a", "A", "b", "c"))
	first.requireError("SET @a = 1, @d = REPEAT('a', 1500000)", 1038)
	first.requireRows("SELECT LENGTH(@a), @d", "1000000 NULL")
	first.requireError("PREPARE p FROM 'SELECT "+strings.Repeat("1,", 20000)+"1'", 1038)
	second.execute(fmt.Sprintf(setLarge, "a"))
	second.requireError(fmt.Sprintf(setLarge, "b"), 1038)
	first.Close()
	second.execute(fmt.Sprintf(prepareLarge+"DEALLOCATE PREPARE p;"+prepareLarge, "p", "q"))
	second.Close()
	require.Zero(t, node.sessionMemory.totalBytes.Load())

	connection, err := node.connect(node.listen(), RootAccount, testPassword, "").Conn(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	text := "SELECT '" + strings.Repeat("a", 250000) + "'"
	for range 3 {
		prepared, err := connection.PrepareContext(t.Context(), text)
		require.NoError(t, err)
		_, err = connection.PrepareContext(t.Context(), text)
		require.ErrorContains(t, err, "Error 1038")
		require.NoError(t, prepared.Close())
		require.NoError(t, connection.PingContext(t.Context()))
		require.Zero(t, node.sessionMemory.totalBytes.Load())
	}
}

func TestOpenCursorsStayCharged(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	const declaration = "DECLARE c# CURSOR FOR SELECT CONCAT(id, REPEAT('a', 5000)) FROM t;"
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES " + joinTerms(100, "(#)", ","))
	node.root.execute("DELIMITER //\nCREATE PROCEDURE keep_open() BEGIN " + joinTerms(10, declaration, "") + joinTerms(10, "OPEN c#;", "") + " END//" +
		"CREATE PROCEDURE close_each() BEGIN " + joinTerms(10, declaration, "") + joinTerms(10, "OPEN c#; CLOSE c#;", "") + " END//" +
		"CREATE PROCEDURE leave_each() BEGIN " + joinTerms(10, "BEGIN "+declaration+" OPEN c#; END;", "") + " END//")
	node.memory.MaxStatementBytes = 2 << 20
	node.root.requireError("CALL keep_open()", 1038)
	node.root.execute("CALL close_each(); CALL leave_each()")
}

func TestUnexecutedLongDataIsBounded(t *testing.T) {
	var counter longDataCounter
	sendRequest := func(command, statementID byte, length int) error {
		counter.startRequest([]byte{command, statementID, 0, 0, 0})
		return counter.addPacket(length)
	}
	for _, command := range []byte{mysql.ComStmtExecute, mysql.ComStmtReset, mysql.ComStmtClose, mysql.ComResetConnection} {
		require.NoError(t, sendRequest(mysql.ComStmtSendLongData, 1, maxRequestBytes))
		require.NoError(t, sendRequest(command, 1, 10))
	}
	require.NoError(t, sendRequest(mysql.ComStmtSendLongData, 1, maxRequestBytes))
	require.NoError(t, sendRequest(mysql.ComStmtExecute, 2, 10))
	require.ErrorIs(t, sendRequest(mysql.ComStmtSendLongData, 3, 10), errPacketTooLarge)
}

func TestNamesAreLimitedInCharacters(t *testing.T) {
	t.Parallel()
	expandNames := strings.NewReplacer("#", strings.Repeat("é", 63)).Replace
	session, _ := newSessionPair(t, expandNames("CREATE TABLE `#t` (`#i` INT AUTO_INCREMENT, `#p` INT, PRIMARY KEY (`#i`), KEY `#k` (`#p`),"+
		"CONSTRAINT `#c` CHECK (`#p` > 0), CONSTRAINT `#f` FOREIGN KEY (`#p`) REFERENCES `#t` (`#i`))"))
	for _, statement := range []string{
		"ALTER TABLE `#t` ADD `#a` INT, ADD `#b` INT AFTER `#a`, ADD KEY `#l` (`#a`)", "ALTER TABLE `#t` MODIFY `#a` BIGINT",
		"ALTER TABLE `#t` MODIFY `#i` INT AUTO_INCREMENT COMMENT 'key'", "ALTER TABLE `#t` RENAME COLUMN `#b` TO `#d`",
		"ALTER TABLE `#t` CHANGE `#d` `#e` INT", "ALTER TABLE `#t` RENAME INDEX `#l` TO `#m`", "CREATE INDEX `#n` ON `#t` (`#e`)",
		"ALTER TABLE `#t` ADD CONSTRAINT `#g` CHECK (`#e` > 0)", "ALTER TABLE `#t` ADD CONSTRAINT `#h` FOREIGN KEY (`#e`) REFERENCES `#t` (`#i`)",
		"RENAME TABLE `#t` TO `#u`", "INSERT INTO `#u` (`#a`) VALUES (7)", "CREATE TABLE `#v` AS SELECT `#a` FROM `#u`", "CREATE TABLE `#w` LIKE `#u`",
	} {
		session.execute(expandNames(statement))
	}
	session.requireRows(expandNames("SELECT `#a` FROM `#v`"), "7")
	session.requireRows("SELECT CHAR_LENGTH(column_name), RIGHT(column_name, 1) FROM information_schema.columns WHERE table_name LIKE '%éu' ORDER BY ordinal_position",
		"64 i", "64 p", "64 a", "64 e")
	for _, statement := range []string{
		"CREATE TABLE `#xx` (id INT)", "CREATE TABLE x (`#a` INT, `#A` INT)", "CREATE TABLE `#x` (`#a` INT AUTO_INCREMENT)", "ALTER TABLE `#u` ADD `#a` INT",
	} {
		_, err := session.run(expandNames(statement))
		require.Error(t, err, statement)
	}
}

func TestQueriesNestBeyondTheLibraryLimit(t *testing.T) {
	t.Parallel()
	session, _ := newSessionPair(t, "SELECT 1")
	session.requireRows(strings.Repeat("SELECT * FROM (", 105)+"SELECT 1"+strings.Repeat(") AS nested", 105), "1")
}
