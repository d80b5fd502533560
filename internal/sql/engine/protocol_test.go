package engine

import (
	"bufio"
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestClientRunsPreparedStatementsAndTransactions(t *testing.T) {
	node := newTestNode(t)
	pool := node.connect(node.listen(), RootAccount, testPassword, "multiStatements=true")
	_, err := pool.Exec(`CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40) NOT NULL UNIQUE, age INT DEFAULT 7 CHECK (age >= 0));
		CREATE TABLE visits (patient_id INT, note TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE); CREATE INDEX by_age ON patients (age)`)
	require.NoError(t, err)

	transaction, err := pool.Begin()
	require.NoError(t, err)
	inserted, err := transaction.Exec("INSERT INTO patients (name) VALUES (?)", "Ada")
	require.NoError(t, err)
	id, err := inserted.LastInsertId()
	require.NoError(t, err)
	_, err = transaction.Exec("INSERT INTO visits VALUES (?, ?), (?, ?)", id, "a", id, nil)
	require.NoError(t, err)
	_, err = transaction.Exec("UPDATE visits SET note = ? WHERE note IS NULL", "b")
	require.NoError(t, err)
	node.root.requireRows("SELECT COUNT(*) FROM visits", "0")
	require.NoError(t, transaction.Commit())

	var name, notes string
	require.NoError(t,
		pool.QueryRow("SELECT name, GROUP_CONCAT(note) FROM patients p JOIN visits v ON v.patient_id = p.id WHERE p.id = ? GROUP BY name", id).Scan(&name, &notes))
	require.Equal(t, "Ada a,b", name+" "+notes)
	_, err = pool.Exec("DELETE FROM patients")
	require.NoError(t, err)
	node.root.requireRows("SELECT * FROM visits")
}

func TestErrorEndsMultipleStatements(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable)
	pool := node.connect(node.listen(), RootAccount, testPassword, "multiStatements=true")
	_, err := pool.Exec("DELETE FROM t WHERE id = 1; SELECT missing; DELETE FROM t")
	require.ErrorContains(t, err, "1054")
	_, err = pool.Exec("DELETE FROM t WHERE id = 2; -- a last comment")
	require.NoError(t, err)
	node.root.requireRows("SELECT id FROM t", "3")
}

func TestLargeResultIsStreamed(t *testing.T) {
	node := newTestNode(t)
	rows, err := node.connect(node.listen(), RootAccount, testPassword, "").Query(
		"WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?) SELECT i, REPEAT('x', 1000) FROM n", 900)
	require.NoError(t, err)
	rowCount := 0
	for ; rows.Next(); rowCount++ {
		var number, text string
		require.NoError(t, rows.Scan(&number, &text))
		require.Len(t, text, 1000)
	}
	require.NoError(t, rows.Err())
	require.Equal(t, 900, rowCount)
}

// remoteListener reports each loopback connection as coming from another machine.
type remoteListener struct{ net.Listener }

type remoteConnection struct{ net.Conn }

func (l remoteListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return remoteConnection{accepted}, err
}

func (remoteConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestRemoteClientNeedsTLS(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node := newTestNode(t)
	go func() {
		_ = node.Serve(remoteListener{listener}, &tls.Config{Certificates: certificateSource.TLS.Certificates})
	}()
	require.ErrorContains(t, node.connect(listener.Addr().String(), RootAccount, testPassword, "").Ping(), "must connect with TLS")
	require.NoError(t, node.connect(listener.Addr().String(), RootAccount, testPassword, "tls=skip-verify").Ping())
}

func TestLimitsAreRefusedClearly(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	address := node.listen()
	pool := node.connect(address, RootAccount, testPassword, "maxAllowedPacket=200000000")
	_, err := pool.Exec("SELECT '" + strings.Repeat("x", MaxPacketBytes) + "'")
	require.ErrorContains(t, err, "exceeds max_allowed_packet")

	for range MaxConnectionCount - 1 {
		connection, err := pool.Conn(context.Background())
		require.NoError(t, err)
		defer connection.Close()
	}
	require.NoError(t, pool.Ping())
	require.ErrorContains(t, node.connect(address, RootAccount, testPassword, "").Ping(), "Too many connections")
}

func TestCloseEndsRunningStatementsAndTransactions(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable + "; BEGIN; DELETE FROM t")
	pool := node.connect(node.listen(), RootAccount, testPassword, "")
	finished := make(chan error)
	go func() {
		_, err := pool.Exec("SELECT GET_LOCK('started', 0) + SLEEP(600) FROM t")
		finished <- err
	}()
	node.root.waitForLock("started")
	require.NoError(t, node.Close())
	require.Error(t, <-finished)
	node.root.requireError("COMMIT", 1053)
	require.Len(t, node.node.ListRows("t"), 3)
}

func TestDisconnectCancelsStatement(t *testing.T) {
	node := newTestNode(t)
	ctx, cancel := context.WithCancel(context.Background())
	pool := node.connect(node.listen(), RootAccount, testPassword, "")
	go func() { _, _ = pool.ExecContext(ctx, "SELECT GET_LOCK('started', 0) + SLEEP(600)") }()
	node.root.waitForLock("started")
	cancel()
	node.root.requireRows("SELECT GET_LOCK('started', 60)", "1")
}

func TestGreetingShowsGlobalAutocommit(t *testing.T) {
	node := newTestNode(t)
	address := node.listen()
	defer node.root.execute("SET GLOBAL autocommit = 1")
	for _, setting := range []string{"0", "1"} {
		node.root.execute("SET GLOBAL autocommit = " + setting)
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		reader := bufio.NewReader(socket)
		_, err = reader.Discard(5) // the packet's header and the protocol version
		require.NoError(t, err)
		_, err = reader.ReadString(0) // the server version
		require.NoError(t, err)
		fields, err := reader.Peek(18) // the connection ID, salt, capabilities, collation and status flags
		require.NoError(t, err)
		require.Equal(t, setting == "1", fields[16]&mysql.ServerStatusAutocommit != 0)
		require.NoError(t, socket.Close())
	}
}

func TestFloatWithoutScaleDeclaresNone(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, plain FLOAT, wide DOUBLE, scaled FLOAT(7, 2))")
	rows, err := node.connect(node.listen(), RootAccount, testPassword, "").Query("SELECT plain, wide, scaled FROM t WHERE id = ?", 1)
	require.NoError(t, err)
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	require.NoError(t, err)
	for index, expected := range []int64{math.MaxInt64, math.MaxInt64, 2} {
		_, scale, _ := columns[index].DecimalSize()
		require.Equal(t, expected, scale)
	}
}

func TestJoinedUpdateReportsFoundRows(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 1)")
	result, err := node.connect(node.listen(), RootAccount, testPassword, "clientFoundRows=true").Exec("UPDATE t a JOIN t b SET a.n = 1")
	require.NoError(t, err)
	rowCount, err := result.RowsAffected()
	require.NoError(t, err)
	require.EqualValues(t, 2, rowCount)
}
