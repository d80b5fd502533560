package engine

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParametersKeepTheirTypes(t *testing.T) {
	const datetimeType, blobType = 12, 252
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, last_day DATE, data BLOB); INSERT INTO t (id, last_day) VALUES (1, '2024-01-04'), (2, '2024-01-05')")
	connectPacketClient(t, node).executeWithParameter("DELETE FROM t WHERE COALESCE(last_day, '9999-12-31') < ?", datetimeType, []byte{2024 & 255, 2024 >> 8, 1, 5, 0, 0, 0})
	connectPacketClient(t, node).executeWithParameter("UPDATE t SET data = SUBSTRING(?, 2)", blobType, []byte{0xc3, 0xa5, 0xff})
	node.root.requireRows("SELECT id, HEX(data) FROM t", "2 A5FF")
}

func TestDateParameterIsComparedAsDateWithAnyColumn(t *testing.T) {
	const dateType = 10
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, number INT, label VARCHAR(20), day DATE, KEY (number), KEY (label))")
	client := connectPacketClient(t, node)
	for _, condition := range []string{"number = ?", "label = ?", "day = ?", "label IN (?)", "number BETWEEN 20240101 AND ?", "id IN (SELECT * FROM (SELECT id FROM t WHERE label <= ?) d)"} {
		for range 3 {
			node.root.execute("REPLACE INTO t VALUES (1, 20240102, '2024-1-2', '2024-01-02'), (2, 20240103, '2024-01-03', '2024-01-03')")
			client.executeWithParameter("DELETE FROM t WHERE "+condition, dateType, []byte{2024 & 255, 2024 >> 8, 1, 2})
			require.Equal(t, []string{"2"}, node.root.execute("SELECT id FROM t"), condition)
		}
	}
}

func TestParameterHasOneTypeInEveryExecution(t *testing.T) {
	const datetimeType = 12
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, start_time TIME)")
	client := connectPacketClient(t, node)
	for range 8 {
		node.root.execute("REPLACE INTO t VALUES (1, '08:00:00'), (2, '12:00:00')")
		client.executeWithParameter("DELETE FROM t WHERE start_time >= ?", datetimeType, []byte{1970 & 255, 1970 >> 8, 1, 1, 10, 0, 0})
		node.root.requireRows("SELECT id FROM t", "1")
	}
}

func TestPreparedWriteReportsWarningsAndChangedRows(t *testing.T) {
	const stringType = 253
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, code CHAR(1)); INSERT INTO t VALUES (1, 'a')")
	packet := connectPacketClient(t, node).executeWithParameter("UPDATE IGNORE t SET code = ?", stringType, []byte("bc"))
	require.EqualValues(t, 1, binary.LittleEndian.Uint16(packet[5:]))
	require.Contains(t, string(packet), "Changed: 1")
}

func TestResetReportsAutocommit(t *testing.T) {
	packet := connectPacketClient(t, newTestNode(t)).sendCommand(mysql.ComResetConnection)
	require.EqualValues(t, mysql.ServerStatusAutocommit, binary.LittleEndian.Uint16(packet[3:]))
}

func TestEarlyAndZeroDatesReachTheDriver(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, day DATE, instant DATETIME); INSERT INTO t VALUES (1, '0024-05-06', '0000-00-00')")
	node.root.requireRows("SELECT day, CONCAT(day), CAST(CAST(day AS DATETIME) AS CHAR) FROM t", "0024-05-06 0024-05-06 0024-05-06 00:00:00")
	var day, instant time.Time
	pool := node.connect(node.listen(), RootAccount, testPassword, "parseTime=true")
	require.NoError(t, pool.QueryRow("SELECT day, instant FROM t WHERE id = ?", 1).Scan(&day, &instant))
	require.Equal(t, time.Date(24, 5, 6, 0, 0, 0, 0, time.UTC), day)
	require.True(t, instant.IsZero())
}

func TestColumnsDeclareTheCharacterSetOfTheirBytes(t *testing.T) {
	const latin1, binaryCharacterSet = 8, 63
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (name VARCHAR(9) CHARSET latin1, flags BIT(8))")
	for column, expected := range map[string]int{"name": latin1, "flags": binaryCharacterSet} {
		client := connectPacketClient(t, node)
		client.sendCommand(mysql.ComQuery, []byte("SET character_set_results = NULL"))
		client.sendCommand(mysql.ComQuery, []byte("SELECT "+column+" FROM t"))
		definition := client.readPacket()
		require.EqualValues(t, expected, binary.LittleEndian.Uint16(definition[len(definition)-12:]), column)
	}
}

func TestBinaryAndTimeValuesConvertLikeText(t *testing.T) {
	const timeType, blobType = 11, 252
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (id INT PRIMARY KEY, name TEXT COLLATE utf8mb4_general_ci, raw VARBINARY(9), n INT, x DOUBLE, note TEXT);
		INSERT INTO t (id, name, raw) VALUES (1, 'Ås', '12')`)
	node.root.requireRows("UPDATE t SET n = raw, x = raw; SELECT n, x FROM t", "12 12")
	client := connectPacketClient(t, node)
	client.executeWithParameter("UPDATE t SET n = COALESCE(?, n)", blobType, []byte("34"))
	client.executeWithParameter("UPDATE t SET x = 0 WHERE name = ?", blobType, []byte("ås"))
	client.executeWithParameter("UPDATE t SET note = CONCAT(?)", timeType, []byte{0, 0, 0, 0, 0, 10, 30, 0})
	node.root.requireRows("SELECT n, x, note FROM t", "34 0 10:30:00")
}

func TestRowsOfStoredProcedureAreFollowedByOK(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE PROCEDURE list_rows() SELECT REPEAT('x', 20000); CREATE PROCEDURE do_nothing() SET @a = 1; " +
		"CREATE TABLE t (n INT); CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW CALL list_rows()")
	address := node.listen()
	host, port, _ := net.SplitHostPort(address)
	portNumber, _ := strconv.Atoi(port)
	connection, err := mysql.Connect(t.Context(), &mysql.ConnParams{Host: host, Port: portNumber, Uname: RootAccount, Pass: testPassword, DbName: "main"})
	require.NoError(t, err)
	defer connection.Close()
	for request, expectedRowCounts := range map[string][]int{
		"CALL list_rows()": {1, 0}, "CALL do_nothing()": {0}, "SELECT 1": {1}, "CALL list_rows(); SELECT 1; CALL list_rows()": {1, 0, 1, 1, 0},
		"PREPARE s FROM 'CALL list_rows()'; EXECUTE s": {0, 1, 0}, "CALL mesh_branch('trial')": {1}, "INSERT INTO t VALUES (1); SELECT 1": {0, 1},
	} {
		var rowCounts []int
		for result, status, err := connection.ExecuteFetchMulti(t.Context(), request, 1, true); ; result, status, _, err = connection.ReadQueryResult(t.Context(), 1, true) {
			require.NoError(t, err, request)
			if rowCounts = append(rowCounts, len(result.Rows)); status&mysql.ServerMoreResultsExists == 0 {
				break
			}
		}
		require.Equal(t, expectedRowCounts, rowCounts, request)
	}
	client := driverClient{t: t}.connectToNode(node)
	client.execute("CREATE PROCEDURE echo(n INT) SELECT n")
	client.assertRows("7", "CALL echo(?)", 7)
	client.assertRows("8", "SELECT ?", 8)
}

func TestColumnDefinitionsNameTheirOrigin(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE patients (id INT PRIMARY KEY, is_active BOOLEAN NOT NULL, age TINYINT)")
	session := node.root.Session
	for query, expected := range map[string]string{
		"SELECT id FROM patients":                                                                  "patients patients.id 11 false",
		"SELECT p.id AS number FROM patients p":                                                    "p patients.id 11 false",
		"SELECT id AS n FROM patients ORDER BY n":                                                  "patients patients.id 11 false",
		"SELECT is_active FROM patients":                                                           "patients patients.is_active 1 false",
		"SELECT is_active AS a FROM patients":                                                      "patients patients.is_active 1 false",
		"SELECT a FROM (SELECT is_active AS a FROM patients LIMIT 1) d":                            "d d.a 1 false",
		"SELECT a FROM (SELECT is_active AS a FROM patients UNION ALL SELECT age FROM patients) d": "d d.a 4 true",
		"SELECT age FROM patients":                                                                 "patients patients.age 4 true",
		"SELECT d.n AS m FROM (SELECT id AS n FROM patients LIMIT 1) d":                            "d d.n 11 false",
		"SELECT p.id FROM patients p LEFT JOIN patients q ON q.id = p.id + 1":                      "p patients.id 11 false",
		"SELECT q.id FROM patients p LEFT JOIN patients q ON q.id = p.id + 1":                      "q patients.id 11 true",
		"SELECT p.id FROM patients p RIGHT JOIN patients q ON q.id = p.id + 1":                     "p patients.id 11 true",
		"SELECT q.id + 1 AS n FROM patients p LEFT JOIN patients q ON q.age = p.id":                " .n 20 true",
	} {
		require.NoError(t, session.runCommand(t.Context(), query, func(ctx *sql.Context) error {
			statement, _, err := session.parseText(ctx, query, false)
			require.NoError(t, err)
			return session.sendResult(ctx, statement, func(batch *sqltypes.Result) error {
				field := batch.Fields[0]
				isNullable := field.Flags&uint32(querypb.MySqlFlag_NOT_NULL_FLAG) == 0
				assert.Equal(t, expected, fmt.Sprintf("%s %s.%s %d %t", field.Table, field.OrgTable, field.OrgName, field.ColumnLength, isNullable), query)
				return nil
			})
		}))
	}
}

func TestExecutionTakesTheGreatestParameterCounts(t *testing.T) {
	t.Parallel()
	client := driverClient{t: t, parameters: "maxAllowedPacket=1000000000"}.connectToNode(newTestNode(t))
	for count, textLength := range map[int]int{65_528: 1, 65_529: 1, 65_535: 300} { // the last needs two packets
		arguments := slices.Repeat([]any{strings.Repeat("x", textLength)}, count)
		arguments[0], arguments[count-3], arguments[count-2], arguments[count-1] = nil, uint64(math.MaxUint64), nil, -2.5
		client.assertRows("NULL 1 18446744073709551615 NULL -2.5", "SELECT ?, 'x' IN ('x'"+strings.Repeat(", ?", count-4)+"), ?, ?, ?", arguments...)
	}
}

func TestOutputParameterNeedsAVariable(t *testing.T) {
	client := driverClient{t: t}.connectToNode(newTestNode(t))
	client.execute("CREATE PROCEDURE double_value(IN x INT, OUT y INT) SET y = 2 * x")
	client.assertError(mysql.ERNotSupportedYet, "CALL double_value(?, ?)", 4, nil)
	client.execute("CALL double_value(?, @y)", 4)
	client.assertRows("8", "SELECT @y")
}
