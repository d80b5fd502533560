package engine

import (
	"context"
	"crypto/sha1"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

// packetClient sends the packets that go-sql-driver never does: it has no typed dates or decimals, and hides flags.
type packetClient struct {
	t      *testing.T
	socket net.Conn
}

func connectPacketClient(t *testing.T, node *testNode) packetClient {
	socket, err := net.Dial("tcp", node.listen())
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	client := packetClient{t, socket}
	greeting := client.readPacket()
	fields := greeting[slices.Index(greeting, 0)+1:]
	salt := slices.Concat(fields[4:12], fields[31:43])
	const capabilities = mysql.CapabilityClientProtocol41 | mysql.CapabilityClientSecureConnection |
		mysql.CapabilityClientConnectWithDB | mysql.CapabilityClientDeprecateEOF
	client.writePacket(1, binary.LittleEndian.AppendUint32(nil, capabilities), make([]byte, 28), []byte(RootAccount), []byte{0, sha1.Size},
		mysql.ScrambleMysqlNativePassword(salt, []byte(testPassword)), []byte("main\x00"))
	client.readPacket()
	return client
}

func (c packetClient) writePacket(sequence byte, parts ...[]byte) {
	payload := slices.Concat(parts...)
	_, err := c.socket.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))|uint32(sequence)<<24), payload...))
	require.NoError(c.t, err)
}

func (c packetClient) readPacket() []byte {
	var header uint32
	require.NoError(c.t, binary.Read(c.socket, binary.LittleEndian, &header))
	payload := make([]byte, header&(1<<24-1))
	_, err := io.ReadFull(c.socket, payload)
	require.NoError(c.t, err)
	return payload
}

// sendCommand returns the first packet of the response.
func (c packetClient) sendCommand(command byte, arguments ...[]byte) []byte {
	c.writePacket(0, []byte{command}, slices.Concat(arguments...))
	return c.readPacket()
}

// executeWithParameter runs a statement that has one parameter, of a length-prefixed type, and no result set.
func (c packetClient) executeWithParameter(statement string, parameterType byte, encoded []byte) (okPacket []byte) {
	statementID := c.sendCommand(mysql.ComPrepare, []byte(statement))[1:5]
	c.readPacket() // the parameter's definition
	response := c.sendCommand(mysql.ComStmtExecute, statementID, []byte{0, 1, 0, 0, 0, 0, 1, parameterType, 0, byte(len(encoded))}, encoded)
	require.EqualValues(c.t, mysql.OKPacket, response[0], "%s", response)
	return response
}

func TestTypedParametersKeepTheirValues(t *testing.T) {
	const dateType, timeType, datetimeType, decimalType = 10, 11, 12, 246
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, d DATETIME(6), m TIME(6), s TEXT, x DECIMAL(40, 10)); INSERT INTO t (id) VALUES (1)")
	client, date := connectPacketClient(t, node), []byte{0xea, 0x07, 1, 2}
	fiveMilliseconds := binary.LittleEndian.AppendUint32(nil, 5000)
	for _, test := range []struct {
		assignment    string
		parameterType byte
		encoded       []byte
		expected      string
	}{
		{"d = ?", datetimeType, slices.Concat(date, []byte{3, 4, 5}, fiveMilliseconds), "2026-01-02 03:04:05.005000"},
		{"d = ?", datetimeType, nil, "0000-00-00 00:00:00.000000"},
		{"m = ?", timeType, slices.Concat([]byte{1, 1, 0, 0, 0, 3, 4, 5}, fiveMilliseconds), "-27:04:05.005000"},
		{"s = ?", dateType, date, "2026-01-02"},
		{"s = ?", datetimeType, date, "2026-01-02 00:00:00"},
		{"s = ?", timeType, nil, "00:00:00"},
		{"x = ? + 1", decimalType, []byte("-12345678901234567.0000000001"), "-12345678901234566.0000000001"},
		{"x = ? + 1", decimalType, []byte("123456789012345678901234"), "123456789012345678901235.0000000000"},
	} {
		client.executeWithParameter("UPDATE t SET "+test.assignment, test.parameterType, test.encoded)
		node.root.requireRows("SELECT "+test.assignment[:1]+" FROM t", test.expected)
	}
}

func TestStatusFlagsFollowAFailedCommitAndAReset(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable)
	client := connectPacketClient(t, node)
	getFlags := func() uint16 { return binary.LittleEndian.Uint16(client.sendCommand(mysql.ComPing)[3:]) }
	client.sendCommand(mysql.ComQuery, []byte("SET autocommit = 0"))
	client.sendCommand(mysql.ComQuery, []byte("UPDATE t SET n = 0"))
	require.EqualValues(t, mysql.ServerInTransaction, getFlags())
	node.root.ignoreRowLocks().execute("UPDATE t SET n = 1")
	require.EqualValues(t, mysql.ErrPacket, client.sendCommand(mysql.ComQuery, []byte("COMMIT"))[0])
	require.Zero(t, getFlags())
	client.sendCommand(mysql.ComResetConnection)
	require.EqualValues(t, mysql.ServerStatusAutocommit, getFlags())
}

func TestEveryPlaceholderIsAParameter(t *testing.T) {
	client := driverClient{t: t}.connectToNode(newTestNode(t))
	client.assertRows(":value ? 1", "SELECT ':value', '?', ? /* ? */", 1)
	client.assertRows("1", "SELECT ? UNION SELECT ? LIMIT ?", 1, 2, 1)
	client.assertRows("2 3", "SELECT 1--1, ?", 3)
	client.assertError(1390, "SELECT 1 IN (?"+strings.Repeat(", ?", 1<<16)+")", 1)
}

func TestPreparedStatementRunsInTheDatabaseOfItsPreparation(t *testing.T) {
	client := driverClient{t: t}.connectToNode(newTestNode(t))
	client.node.root.execute(accountsTable + "; CALL mesh_branch('trial')")
	client.execute("USE `main@trial`")
	deletion, err := client.PrepareContext(context.Background(), "DELETE FROM t WHERE id > ?")
	require.NoError(t, err)
	defer deletion.Close()
	client.execute("USE main")
	_, err = deletion.Exec(1)
	require.NoError(t, err)
	client.assertRows("3 1", "SELECT COUNT(*), (SELECT COUNT(*) FROM `main@trial`.t) FROM t")
}

func TestPreparedStatementsAreLimited(t *testing.T) {
	t.Parallel()
	client := connectPacketClient(t, newTestNode(t))
	for range MaxPreparedStatementCount {
		require.EqualValues(t, mysql.OKPacket, client.sendCommand(mysql.ComPrepare, []byte("COMMIT"))[0])
	}
	require.Contains(t, string(client.sendCommand(mysql.ComPrepare, []byte("COMMIT"))), fmt.Sprint(MaxPreparedStatementCount))
}

func TestSettingsWithoutEffectAreRefused(t *testing.T) {
	node := newTestNode(t)
	for _, statement := range []string{
		"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE",
		"SET GLOBAL TRANSACTION ISOLATION LEVEL SERIALIZABLE", "set transaction read write, isolation level Serializable",
		"SET SESSION TRANSACTION READ ONLY, ISOLATION LEVEL SERIALIZABLE", "/*!40101 SET LOCAL tx_isolation = SERIALIZABLE */",
		"SET @@transaction_isolation = 3", "SET @@GLOBAL.tx_isolation = 'SERIALIZABLE'",
		"SET @level = 'SERIALIZABLE'; SET @@SESSION.transaction_isolation = @level",
		"PREPARE s FROM 'SET TRANSACTION ISOLATION LEVEL SERIALIZABLE'; EXECUTE s",
		"SET transaction_isolation = 'serializable'", "SET sql_mode = 'ANSI_QUOTES,no_backslash_escapes'",
	} {
		node.root.requireError(statement, 1235)
	}
	node.root.requireRows("SELECT @@transaction_isolation, @@tx_isolation, @@GLOBAL.transaction_isolation", "REPEATABLE-READ REPEATABLE-READ REPEATABLE-READ")
	node.root.execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; SET sql_mode = 'ANSI_QUOTES'")
}
