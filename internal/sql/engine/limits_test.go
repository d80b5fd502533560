package engine

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

// joinTerms joins termCount copies of pattern, in which # is the term's number from 1 and $ the one before.
func joinTerms(termCount int, pattern, separator string) string {
	terms := make([]string, termCount)
	for index := range terms {
		terms[index] = strings.NewReplacer("#", strconv.Itoa(index+1), "$", strconv.Itoa(index)).Replace(pattern)
	}
	return strings.Join(terms, separator)
}

func TestOversizedStatementsAreRefused(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.root.execute(accountsTable)
	for statement, number := range map[string]int{
		"SELECT 1 FROM t ORDER BY " + joinTerms(1001, "n", "+"):                                                       1436,
		"SELECT " + strings.Repeat("~", 10_000_000) + "1":                                                             1436,
		"SELECT 1 FROM " + joinTerms(62, "t t#", ","):                                                                 1116,
		"SELECT 1 FROM t t0 " + joinTerms(61, "JOIN t t# ON t#.id = t$.id", " "):                                      1116,
		"WITH c0 AS (SELECT 1 a), " + joinTerms(40, "c# AS (SELECT x.a FROM c$ x, c$ y)", ",") + " SELECT * FROM c40": 1116,
	} {
		require.Contains(t, node.root.requireError(statement, number).Message, "limit of")
	}
	node.root.requireRows("SELECT "+joinTerms(900, "1", "+"), "900")
	_, err := node.connect(node.listen(), RootAccount, testPassword, "").Exec("SELECT "+strings.Repeat("~", maxPreparedTextBytes)+"?", 1)
	require.ErrorContains(t, err, "Error 1153")
}

func TestViewCycleOfMergeIsAnError(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE VIEW a AS SELECT id FROM t; CREATE VIEW b AS SELECT id FROM t")
	peer := node.newPeer()
	node.root.execute("CREATE OR REPLACE VIEW a AS SELECT id FROM b")
	peer.root.execute("CREATE OR REPLACE VIEW b AS SELECT (SELECT MAX(id) FROM a) id")
	node.syncWith(peer)
	node.root.requireError("SELECT * FROM a", 1462)
	node.root.requireRows("SHOW TABLES", "a", "b", "t")
	node.root.requireRows("SELECT column_name FROM information_schema.columns WHERE table_name = 't'", "id")
	node.root.requireRows("CREATE OR REPLACE VIEW b AS WITH a AS (SELECT 7 id) SELECT id FROM a; SELECT * FROM a", "7")
	node.root.requireError("CREATE OR REPLACE VIEW b AS SELECT id FROM a", 1462)
	node.root.requireRows("SELECT * FROM a", "7")
	peer.root.execute("DROP VIEW a, b")
}

func TestNestedViewsHaveLimits(t *testing.T) {
	t.Parallel()
	session, _ := newSessionPair(t, "CREATE VIEW v0 AS SELECT 1 a; CREATE VIEW w0 AS SELECT 1 a")
	session.requireRows(joinTerms(32, "CREATE VIEW v# AS SELECT a FROM v$;", "")+"SELECT * FROM v31", "1")
	session.requireError("SELECT * FROM v32", 1462)
	session.requireError(joinTerms(30, "CREATE VIEW w# AS SELECT x.a FROM w$ x, w$ y", ";"), 1116)
}

func TestLongConditionsAndUnions(t *testing.T) {
	t.Parallel()
	session, _ := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, KEY (a, b)); INSERT INTO t VALUES (0, NULL, NULL),"+
		joinTerms(400, "(#, #, # % 2 * #)", ","))
	for condition, expected := range map[string]string{
		"a NOT IN (" + joinTerms(300, "#", ",") + ")":                       "100",
		joinTerms(1200, "a <> # + 7", " AND "):                              "7",
		joinTerms(1200, "(a = # AND b = #)", " OR "):                        "200",
		"(a, b) IN (" + joinTerms(300, "(#, #)", ",") + ")":                 "150",
		fmt.Sprintf("a IN (%s) AND b IN (%[1]s)", joinTerms(300, "#", ",")): "150",
	} {
		session.requireRows("SELECT COUNT(*) FROM t WHERE "+condition, expected)
		session.requireRows("SELECT COUNT(*) FROM (SELECT id other FROM t) u JOIN t ON id = other WHERE "+condition, expected)
		session.requireRows("BEGIN; DELETE FROM t WHERE "+condition+"; SELECT 401 - COUNT(*) FROM t", expected)
		session.execute("ROLLBACK")
	}
	session.requireRows(joinTerms(1100, "SELECT # a", " UNION ALL "), strings.Fields(joinTerms(1100, "#", " "))...)
	session.requireRows(joinTerms(70, "SELECT # % 2", " UNION ")+" UNION ALL SELECT 1", "1", "0", "1")
	session.requireRows("WITH c AS (SELECT 1 a) "+joinTerms(70, "SELECT a + # b FROM c", " UNION ALL ")+" ORDER BY b DESC LIMIT 2", "71", "70")
}

func TestLargeJoinStartsWithItsSelectiveTable(t *testing.T) {
	session, _ := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, successor INT UNIQUE, n INT); INSERT INTO t VALUES "+joinTerms(500, "($, #, 0)", ","))
	for _, joinCount := range []int{8, 14, 20} {
		joins := "t t0 " + joinTerms(joinCount, "JOIN t t# ON t#.id = t$.successor", " ")
		query := fmt.Sprintf("SELECT t0.id, t%d.id FROM %s WHERE t5.id = 105", joinCount, joins)
		session.requireRows(query, fmt.Sprintf("100 %d", 100+joinCount))
		session.requireRows(strings.Replace(query, "t t3", "(SELECT * FROM t) t3", 1), fmt.Sprintf("100 %d", 100+joinCount))
		planText := strings.Join(session.execute("EXPLAIN PLAN "+query), "\n")
		require.Equal(t, joinCount, strings.Count(planText, "LookupJoin"), planText)
		require.Contains(t, planText, "[105, 105]")
		session.requireRows(fmt.Sprintf("SELECT COUNT(*), COUNT(t%d.id) FROM %s", joinCount, strings.ReplaceAll(joins, "JOIN", "LEFT JOIN")),
			fmt.Sprintf("500 %d", 500-joinCount))
		session.requireRows("SELECT (SELECT t7.id FROM "+joins+" WHERE t2.id = t.id) FROM t WHERE id IN (1, 2)", "NULL", "7")
		session.execute("UPDATE " + joins + " SET t0.n = t0.n + t8.id WHERE t5.id = 105")
	}
	session.requireRows("SELECT id, n FROM t WHERE n > 0", "100 324")
}

func TestStatementsHaveMemoryBudget(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES " + joinTerms(100, "(#)", ",") +
		"; CREATE VIEW wide AS SELECT x.id, CONCAT(x.id, REPEAT('a', 2000), y.id) k FROM t x, t y")
	node.memory.MaxStatementBytes = 2 << 20
	for _, query := range []string{
		"SELECT k FROM wide ORDER BY k", "SELECT SQL_CALC_FOUND_ROWS k FROM wide ORDER BY k LIMIT 9000", "SELECT DISTINCT k FROM wide",
		"SELECT RANK() OVER (ORDER BY k) FROM wide", "SELECT 'a' EXCEPT SELECT k FROM wide",
		"SELECT COUNT(*) FROM wide x JOIN wide y USING (k)", "SELECT 'a' IN (SELECT k FROM wide)",
		"SELECT COUNT(DISTINCT k) FROM wide", "SELECT GROUP_CONCAT(k) FROM wide",
		"SELECT JSON_LENGTH(JSON_ARRAYAGG(REPEAT(x.id, 1000))) FROM t x, t y",
		"SELECT JSON_OBJECTAGG(k, 1) FROM wide", "SELECT JSON_ARRAYAGG(REPEAT('a', 2000)) OVER (ORDER BY id) FROM t",
		"SELECT (SELECT 'a' IN (SELECT k FROM wide) FROM t WHERE id = x.id) FROM t x",
		"WITH RECURSIVE r (a) AS (SELECT 1 UNION ALL SELECT a FROM r, t) SELECT COUNT(*) FROM r",
	} {
		node.root.requireError(query, 1038)
	}
	node.root.requireRows("SELECT COUNT(*) FROM (SELECT COUNT(*) FROM wide GROUP BY k) d", "10000")
	node.memory.MaxStatementBytes, node.memory.MaxTotalBytes = maxStatementMemoryBytes, 2<<20
	require.Contains(t, node.root.requireError("SELECT k FROM wide ORDER BY k", 1038).Message, "together")
	node.root.requireRows("SELECT id FROM wide ORDER BY k LIMIT 1", "100")
	node.root.requireRows("SELECT COUNT((SELECT DISTINCT REPEAT('a', 100000 + x.id) FROM t WHERE id = x.id)) FROM t x", "100")
	node.root.requireRows("SELECT COUNT(*) FROM (SELECT DISTINCT k FROM wide WHERE id <= 8) u", "800") // failed statements hold nothing
}

func TestNestedComparisonsAreBounded(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	for _, template := range []string{
		"NULLIF(#, 0)", "(# IN (n, 'a', 2.5))", "(# <=> n)", "(# BETWEEN 1 AND n)", "CASE # WHEN 1 THEN 2 WHEN 2 THEN 1 END", "STRCMP('a', #)", "((#, 1) < (n, 2))",
	} {
		opening, closing, _ := strings.Cut(template, "#")
		session.requireError("SELECT "+strings.Repeat(opening, 40)+"id"+strings.Repeat(closing, 40)+" FROM t", 1436)
	}
}

func TestKillEndsFunctionsOverRowsInMemory(t *testing.T) {
	session, killer := newSessionPair(t, "SELECT 1")
	var query sync.WaitGroup
	query.Go(func() {
		session.requireError(`SELECT MAX(MD5(REPEAT(n + GET_LOCK('started', 0), 20000000)))
			FROM JSON_TABLE(CONCAT('[', REPEAT('1,', 20000), '1]'), '$[*]' COLUMNS (n INT PATH '$')) j`, 1317)
	})
	killer.waitForLock("started")
	killer.execute(fmt.Sprintf("KILL QUERY %d", session.id))
	query.Wait()
}

func TestKillEndsOneLongEvaluation(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]string{
		"LIKE":                 "REPEAT('a', 3000000) LIKE CONCAT('%', REPEAT('a', 100000), GET_LOCK('started', 0))",
		"REGEXP":               "REPEAT('a', 30000000) REGEXP CONCAT('(a{1,30}){1,30}', GET_LOCK('started', 0))",
		"JSON_CONTAINS":        "JSON_CONTAINS(CONCAT('[', REPEAT('0,', 100000), '1]'), CONCAT('[', REPEAT('1,', 100000), GET_LOCK('started', 0), ']'))",
		"nested JSON_CONTAINS": "JSON_CONTAINS(CONCAT('{\"a\": [', REPEAT('0,', 200000), '1]}'), CONCAT('{\"a\": [', REPEAT('1,', 200000), GET_LOCK('started', 0), ']}'))",
		"REGEXP_REPLACE":       "REGEXP_REPLACE(REPEAT('a', 300000), 'a*b|a', GET_LOCK('started', 0))",
		"REGEXP_INSTR":         "REGEXP_INSTR(REPEAT('a', 300000), 'a*b|a', GET_LOCK('started', 0), 300000)",
		"JSON_OVERLAPS":        "JSON_OVERLAPS(CONCAT('[', REPEAT('0,', 100000), '0]'), CONCAT('[', REPEAT('1,', 100000), GET_LOCK('started', 0), ']'))",
	} {
		t.Run(name, func(t *testing.T) {
			session, killer := newSessionPair(t, "SELECT 1")
			var query sync.WaitGroup
			query.Go(func() { session.requireError("SELECT "+call, 1317) })
			killer.waitForLock("started")
			killer.execute(fmt.Sprintf("SELECT SLEEP(0.05); KILL QUERY %d", session.id)) // CONCAT would report an earlier cancellation
			query.Wait()
		})
	}
}

func TestKillEndsEvaluationOfStoredExpression(t *testing.T) {
	t.Parallel()
	const slowText = "CONCAT('[', REPEAT('1,', 400000), GET_LOCK('started', 0), ']')"
	for _, declaration := range []string{
		"CHECK (note NOT LIKE CONCAT('%', LEFT(RIGHT(note, 400001), 400000), 'x'))",
		"CHECK (NOT JSON_OVERLAPS(note, REPLACE(note, '1', '2')))",
		"replaced MEDIUMTEXT AS (REGEXP_REPLACE(note, '[1,]*x|1', ''))",
	} {
		for _, write := range []string{"UPDATE t SET note = ", "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE note = ", "INSERT INTO t SET id = 2, note = "} {
			session, killer := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, note MEDIUMTEXT, "+declaration+"); INSERT INTO t (id) VALUES (1)")
			var query sync.WaitGroup
			query.Go(func() { session.requireError(write+slowText, 1317) })
			killer.waitForLock("started")
			killer.execute(fmt.Sprintf("SELECT SLEEP(0.05); KILL QUERY %d", session.id)) // CONCAT would report an earlier cancellation
			query.Wait()
			session.requireRows("SELECT id, note FROM t", "1 NULL")
		}
	}
}

func TestLikeWithManyWildcardsEnds(t *testing.T) {
	newTestNode(t).root.requireRows("SELECT 1 WHERE REPEAT('a', 200) NOT LIKE CONCAT(REPEAT('%a', 30), 'b')", "1")
}

func TestKillEndsProcedureLoop(t *testing.T) {
	for _, body := range []string{
		"BEGIN SET @a = GET_LOCK('started', 0); again: LOOP ITERATE again; END LOOP; END",
		"BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; SET @a = GET_LOCK('started', 0); WHILE 1 DO SET @a = 1; END WHILE; END",
	} {
		session, killer := newSessionPair(t, "SELECT 1")
		_, err := session.Execute(t.Context(), "CREATE PROCEDURE spin() "+body, RowHandler{})
		require.NoError(t, err)
		var call sync.WaitGroup
		call.Go(func() { session.requireError("CALL spin()", 1317) })
		killer.waitForLock("started")
		killer.execute(fmt.Sprintf("KILL QUERY %d", session.id))
		call.Wait()
	}
}

func TestDisconnectAfterFirstRowsCancelsQuery(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable)
	ctx, cancel := context.WithCancel(t.Context())
	rows, err := node.connect(node.listen(), RootAccount, testPassword, "").QueryContext(ctx,
		"SELECT REPEAT('a', 300000), IF(id = 3, GET_LOCK('started', 0) + SLEEP(600), 0) FROM t")
	require.NoError(t, err)
	defer rows.Close()
	require.NoError(t, rows.Err())
	node.root.waitForLock("started")
	cancel()
	node.root.requireRows("SELECT GET_LOCK('started', 60)", "1")
}

func TestBuiltDocumentsAreBounded(t *testing.T) {
	session, _ := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY)")
	for _, call := range []string{
		"JSON_ARRAY(s, s)", "JSON_OBJECT('a', s, 'b', s)", "JSON_SET('{}', '$.a', s, '$.b', s)", "JSON_INSERT('{}', '$.a', s, '$.b', s)",
		"JSON_REPLACE('[1, 2]', '$[0]', s, '$[1]', s)", "JSON_ARRAY_APPEND(JSON_ARRAY(s), '$', s)", "JSON_ARRAY_INSERT(JSON_ARRAY(s), '$[0]', s)",
		"JSON_MERGE_PRESERVE(JSON_ARRAY(s), JSON_ARRAY(s))", "JSON_MERGE_PATCH(JSON_OBJECT('a', s), JSON_OBJECT('b', s))",
	} {
		session.requireError("SELECT JSON_LENGTH("+call+") FROM (SELECT REPEAT('x', 34000000) AS s) half", 1301)
	}
}

func TestMalformedGeometriesAreRefused(t *testing.T) {
	session, _ := newSessionPair(t, "CREATE TABLE t (g GEOMETRY DEFAULT (ST_GeomFromText('POINT(1 2)'))); INSERT INTO t VALUES ()")
	session.execute("CREATE PROCEDURE p(a GEOMETRY, INOUT b GEOMETRY) SELECT 1")
	const emptyCollection, miscountedCollection = "x'010700000000000000'", "x'0107000000e8030000'"
	for _, data := range []string{miscountedCollection, "CONCAT(REPEAT(x'010700000001000000', 64), " + emptyCollection + ")"} {
		for _, statement := range []string{
			"SELECT ST_GeomFromWKB(%s)", "INSERT INTO t VALUES (CONCAT(x'00000000', %s))", "INSERT INTO t SELECT CONCAT(x'00000000', %s)",
			"UPDATE t SET g = CONCAT(x'00000000', %s)", "CALL p(CONCAT(x'00000000', %s), @unset)",
			"SET @g = CONCAT(x'00000000', %s); CALL p(NULL, @g)", "SELECT IFNULL(CONCAT(x'00000000', %s), g) FROM t",
			"SELECT g FROM t UNION ALL SELECT CONCAT(x'00000000', %s)",
		} {
			require.Contains(t, session.requireError(fmt.Sprintf(statement, data), 1105).Message, "invalid GIS data")
		}
	}
	require.Contains(t, session.requireError("INSERT INTO t VALUES (x'000000000107000000e8030000')", 1105).Message, "function geometry")
	session.requireError("SELECT ST_GeomFromText(CONCAT(REPEAT('GEOMETRYCOLLECTION(', 64), 'POINT(1 1)', REPEAT(')', 64)))", 1105)
	session.execute("INSERT INTO t VALUES (x'00000000010700000000000000')")
	session.requireRows("SELECT ST_AsText(ST_GeomFromWKB(ST_AsWKB(g))) FROM t ORDER BY 1", "GEOMETRYCOLLECTION EMPTY", "POINT(1 2)")
}

func TestCancelledWriteSkipsItsBufferedRows(t *testing.T) {
	cancellable, cancel := context.WithCancel(t.Context())
	ctx, rows := sql.NewContext(cancellable), bufferedRows{RowIter: sql.RowsToRowIter(sql.Row{1}, sql.Row{2})}
	_, err := rows.Next(ctx)
	require.NoError(t, err)
	cancel()
	_, err = rows.Next(ctx)
	require.ErrorIs(t, err, context.Canceled)
}
