package sqlengine

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/dolthub/vitess/go/mysql"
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
