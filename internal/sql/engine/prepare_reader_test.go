package engine

import (
	"encoding/binary"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestResettingOrClosingStatementKeepsCursorOfAnother(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
	client, countOfOne := connectPacketClient(t, node), binary.LittleEndian.AppendUint32(nil, 1)
	skipToEOF := func() {
		for packet := client.readPacket(); packet[0] != mysql.EOFPacket; {
			packet = client.readPacket()
		}
	}
	otherID := client.sendCommand(mysql.ComPrepare, []byte("SET @n = 1"))[1:5]
	cursorID := client.sendCommand(mysql.ComPrepare, []byte("SELECT id FROM t ORDER BY id"))[1:5]
	client.readPacket() // the column's definition
	client.sendCommand(mysql.ComStmtExecute, cursorID, []byte{mysql.ReadOnly}, countOfOne)
	skipToEOF()
	require.EqualValues(t, mysql.OKPacket, client.sendCommand(mysql.ComStmtReset, otherID)[0])
	client.writePacket(0, append([]byte{mysql.ComStmtClose}, otherID...))
	require.Equal(t, []byte{0, 0, 1, 0, 0, 0}, client.sendCommand(mysql.ComStmtFetch, cursorID, countOfOne))
	skipToEOF()
	client.writePacket(0, append([]byte{mysql.ComStmtClose}, cursorID...))
	require.EqualValues(t, mysql.OKPacket, client.sendCommand(mysql.ComQuery, []byte("SET @n = 2"))[0])
	require.EqualValues(t, mysql.ErrPacket, client.sendCommand(mysql.ComStmtExecute, otherID, []byte{mysql.NoCursor}, countOfOne)[0])
}

func TestRequestsForAReleasedStatementLeaveTheConnectionOpen(t *testing.T) {
	client := connectPacketClient(t, newTestNode(t))
	id := client.sendCommand(mysql.ComPrepare, []byte("SET @n = 1"))[1:5]
	client.sendCommand(mysql.ComResetConnection)
	client.writePacket(0, []byte{mysql.ComStmtSendLongData}, id, make([]byte, 100_000))
	for command, arguments := range map[byte][]byte{mysql.ComStmtReset: nil, mysql.ComStmtExecute: {0, 1, 0, 0, 0}, mysql.ComStmtFetch: {1, 0, 0, 0}} {
		require.Equal(t, binary.LittleEndian.AppendUint16([]byte{mysql.ErrPacket}, 1243), client.sendCommand(command, id, arguments)[:3], "command %d", command)
	}
	require.EqualValues(t, mysql.OKPacket, client.sendCommand(mysql.ComQuery, []byte("SET @n = 2"))[0])
}

func TestLongDataCanFollowReset(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (content BLOB)")
	client := connectPacketClient(t, node)
	id := client.sendCommand(mysql.ComPrepare, []byte("INSERT INTO t VALUES (?)"))[1:5]
	client.readPacket() // the parameter's definition
	client.writePacket(0, []byte{mysql.ComStmtSendLongData}, id, []byte("\x00\x00old"))
	require.EqualValues(t, mysql.OKPacket, client.sendCommand(mysql.ComStmtReset, id)[0])
	client.writePacket(0, []byte{mysql.ComStmtSendLongData}, id, []byte("\x00\x00new"))
	const typeBlob = 252
	require.EqualValues(t, mysql.OKPacket, client.sendCommand(mysql.ComStmtExecute, id, []byte{0, 1, 0, 0, 0, 0, 1, typeBlob, 0})[0])
	node.root.requireRows("SELECT content FROM t", "new")
}
