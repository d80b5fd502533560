package engine

import (
	"context"
	gosql "database/sql"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	_ "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/branch"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/store/storetest"
)

const testPassword, founderName = "root-token", "clinic"

// testNode is an engine on an in-memory store.
type testNode struct {
	*Engine
	t    testing.TB
	node *storetest.Node
	root testSession
}

// newTestNode returns a node with an empty database main, which is current in its root session.
func newTestNode(t testing.TB) *testNode {
	node := startEngine(t, storetest.NewNode(t, founderName))
	node.root.execute("CREATE DATABASE IF NOT EXISTS main; USE main")
	return node
}

const useBinaryCollation = "SET collation_server = utf8mb4_0900_bin, collation_connection = utf8mb4_0900_bin"

// newBinaryTestNode is newTestNode with utf8mb4_0900_bin for main and the root session.
func newBinaryTestNode(t testing.TB) *testNode {
	node := newTestNode(t)
	node.root.execute("ALTER DATABASE main COLLATE utf8mb4_0900_bin; " + useBinaryCollation)
	return node
}

func startEngine(t testing.TB, node *storetest.Node) *testNode {
	branches, err := branch.OpenManager(node.Store, "branches")
	require.NoError(t, err)
	name := node.GetOptions().Node
	keys, err := autoincrement.Open(node.Store, autoincrement.Options{NodeKey: []byte(name), IsFounder: name == founderName, IsFirstStart: true})
	require.NoError(t, err)
	engine, err := New(Options{Store: node.Store, Keys: keys, Accounts: storetest.UnsignedAccounts{Store: node.Store}, Branches: branches, RootPassword: testPassword})
	require.NoError(t, err)
	// Closing a store waits for every view, so each test also checks that none leaks.
	t.Cleanup(func() {
		require.NoError(t, engine.Close())
		require.NoError(t, branches.Close())
	})
	started := &testNode{Engine: engine, t: t, node: node}
	started.root = started.openSession(RootAccount, "")
	return started
}

// newPeer returns another node with the same commits.
func (n *testNode) newPeer() *testNode {
	peer := startEngine(n.t, storetest.NewNode(n.t, "laptop"))
	n.syncWith(peer)
	peer.root.execute("USE main")
	return peer
}

func (n *testNode) syncWith(other *testNode) { storetest.Sync(n.node, other.node) }

func (n *testNode) openSession(account, database string) testSession {
	session, err := n.NewSession(account, database)
	require.NoError(n.t, err)
	return testSession{session, n.t}
}

// listen serves the MySQL protocol on loopback, and returns the address.
func (n *testNode) listen() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	go func() { _ = n.Serve(listener, nil) }()
	return listener.Addr().String()
}

func (n *testNode) connect(address, account, password, parameters string) *gosql.DB {
	pool, err := gosql.Open("mysql", fmt.Sprintf("%s:%s@tcp(%s)/main?%s", account, password, address, parameters))
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = pool.Close() })
	return pool
}

type testSession struct {
	*Session
	t testing.TB
}

// run returns the rows of the script's last statement, each as its values joined by spaces.
func (s testSession) run(script string) (rows []string, _ error) {
	for statement, err := range SplitScript(strings.NewReader(script)) {
		require.NoError(s.t, err)
		rows = nil
		_, err = s.Execute(context.Background(), statement.Text, RowHandler{HandleRow: func(row []sqltypes.Value) error {
			texts := make([]string, len(row))
			for i, value := range row {
				if texts[i] = value.ToString(); value.IsNull() {
					texts[i] = "NULL"
				}
			}
			rows = append(rows, strings.Join(texts, " "))
			return nil
		}})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", statement.Text, err)
		}
	}
	return rows, nil
}

func (s testSession) execute(script string) []string {
	s.t.Helper()
	rows, err := s.run(script)
	require.NoError(s.t, err)
	return rows
}

func (s testSession) requireRows(script string, expected ...string) {
	s.t.Helper()
	require.Equal(s.t, expected, s.execute(script), script)
}

func (s testSession) requireError(script string, expectedNumber int) mysql.SQLError {
	s.t.Helper()
	_, err := s.run(script)
	var sqlErr *mysql.SQLError
	require.ErrorAs(s.t, err, &sqlErr, script)
	require.Equal(s.t, expectedNumber, sqlErr.Num, "%v", err)
	return *sqlErr
}

// waitForLock returns once another session has taken a lock with GET_LOCK.
func (s testSession) waitForLock(name string) {
	require.Eventually(s.t, func() bool { return s.execute("SELECT IS_FREE_LOCK('" + name + "')")[0] == "0" }, time.Minute, time.Millisecond)
}
