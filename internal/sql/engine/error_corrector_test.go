package engine

import (
	"encoding/binary"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func requireErrorPacket(t *testing.T, packet []byte, expectedNumber uint16, expectedText string) {
	t.Helper()
	require.EqualValues(t, mysql.ErrPacket, packet[0], "%q", packet)
	require.Equal(t, expectedNumber, binary.LittleEndian.Uint16(packet[1:]), "%q", packet)
	require.Contains(t, string(packet[3:]), expectedText)
}

func TestSyntaxErrorOfPreparedStatementHasItsNumber(t *testing.T) {
	t.Parallel()
	client := connectPacketClient(t, newTestNode(t))
	requireErrorPacket(t, client.sendCommand(mysql.ComPrepare, []byte("SELEC ?")), 1064, "#42000syntax error at position 6")
	requireErrorPacket(t, client.sendCommand(mysql.ComPrepare, []byte("SELECT * FROM missing")), 1146, "missing")
	require.EqualValues(t, mysql.OKPacket, client.sendCommand(mysql.ComPrepare, []byte("SET @n = 1"))[0])
}

func TestErrorUnderCursorHasItsNumber(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
	client := connectPacketClient(t, node)
	statementID := client.sendCommand(mysql.ComPrepare, []byte("INSERT INTO t VALUES (1)"))[1:5]
	iterationCount := binary.LittleEndian.AppendUint32(nil, 1)
	for _, cursorType := range []byte{mysql.ReadOnly, mysql.NoCursor} {
		requireErrorPacket(t, client.sendCommand(mysql.ComStmtExecute, statementID, []byte{cursorType}, iterationCount), 1062, "#23000")
	}
	node.root.execute("DELETE FROM t")
	require.EqualValues(t, mysql.OKPacket, client.sendCommand(mysql.ComStmtExecute, statementID, []byte{mysql.ReadOnly}, iterationCount)[0])
}
