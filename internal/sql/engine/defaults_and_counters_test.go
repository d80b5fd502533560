package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDefaultReadsStoredValues(t *testing.T) {
	session := newTestNode(t).root
	for index, testCase := range []struct{ source, written, target, expected string }{
		{"ENUM('low', 'high')", "HIGH", "VARCHAR(9) DEFAULT (a)", "high"},
		{"ENUM('low', 'high')", "2", "VARCHAR(9) DEFAULT (a)", "high"},
		{"ENUM('low', 'high')", "high", "INT DEFAULT (a + 0)", "2"},
		{"ENUM('low', 'high')", "high", "INT DEFAULT (a = 'HIGH')", "1"},
		{"ENUM('low', 'high')", "high", "ENUM('high', 'low') DEFAULT (a)", "high"},
		{"SET('x', 'y')", "Y", "VARCHAR(9) DEFAULT (CONCAT(a, '!'))", "y!"},
		{"CHAR(5)", "ab  ", "VARCHAR(9) DEFAULT (CONCAT(a, '-1'))", "ab-1"},
		{"VARCHAR(5)", "ab", "INT DEFAULT (a = 'AB')", "1"},
		{"VARCHAR(5) COLLATE utf8mb4_bin", "ab", "INT DEFAULT (a = 'AB')", "0"},
		{"BINARY(3)", "a", "VARCHAR(9) DEFAULT (HEX(a))", "610000"},
		{"TIMESTAMP(3)", "2024-01-02 03:04:05.7", "VARCHAR(30) DEFAULT (a)", "2024-01-02 03:04:05.700"},
		{"DATE", "2024-1-2", "VARCHAR(30) DEFAULT (a)", "2024-01-02"},
		{"TIME", "1:02:03.6", "VARCHAR(30) DEFAULT (a)", "01:02:04"},
		{"YEAR", "24", "INT DEFAULT (a + 1)", "2025"},
		{"DECIMAL(5, 2)", "1.005", "VARCHAR(9) DEFAULT (a)", "1.01"},
		{"FLOAT(5, 1)", "1.26", "DECIMAL(5, 2) DEFAULT (a * 2)", "2.60"},
		{"JSON", `{"k":  7}`, "VARCHAR(19) DEFAULT (a)", `{"k": 7}`},
		{"VARCHAR(9)", `{"k":  7}`, "JSON DEFAULT (a)", `{"k": 7}`},
		{"INT, g INT AS (a * 3) STORED", "10", "INT DEFAULT (g)", "30"},
		{"INT, d INT DEFAULT (a + 1), g INT AS (d * 3)", "10", "INT DEFAULT (g + 1)", "34"},
	} {
		name := fmt.Sprint("t", index)
		session.execute("CREATE TABLE " + name + " (id INT PRIMARY KEY, a " + testCase.source + ", b " + testCase.target + ")")
		require.NoError(t, session.load(name, "id,a", "1,"+testCase.written), testCase)
		session.execute(fmt.Sprintf("INSERT INTO %s (id, a) VALUES (2, '%s'); INSERT INTO %[1]s (id, a) SELECT 3, '%[2]s'; INSERT IGNORE INTO %[1]s (id, a) VALUES (4, '%[2]s')", name, testCase.written))
		assert.Equal(t, slices.Repeat([]string{testCase.expected}, 4), session.execute("SELECT b FROM "+name+" ORDER BY id"), testCase)
	}
}

func TestLoadFailsOnDivisionByZeroInDefault(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, share INT DEFAULT (10 / n))")
	require.ErrorContains(t, session.load("t", "id,n", "1,2", "2,0"), "line 3, column share: Division by 0")
	session.requireRows("SELECT * FROM t")
}

func TestLoadObeysReadOnlyTransactions(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); SET SESSION transaction_read_only = 1")
	require.ErrorContains(t, session.load("t", "id", "1"), "READ ONLY")
	session.requireRows("SELECT * FROM t")
}

func TestShownTableKeepsItsCounter(t *testing.T) {
	for _, keyType := range []string{"INT", "BIGINT"} {
		node := newTestNode(t)
		node.root.execute("CREATE TABLE t (id " + keyType + " AUTO_INCREMENT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (7), (1000000000); DELETE FROM t WHERE id = 7; " +
			"CREATE TABLE reserved (id " + keyType + " AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 500")
		const counters = "SELECT auto_increment FROM information_schema.tables WHERE table_schema = 'main' ORDER BY table_name"
		peer := node.newPeer().root
		node.root.requireRows(counters, "500", "8")
		peer.requireRows(counters, "NULL", "NULL")
		copyTable := func(source testSession, name string) testSession {
			target := newTestNode(t).root
			target.execute(strings.TrimPrefix(source.execute("SHOW CREATE TABLE " + name)[0], name+" "))
			return target
		}
		copyTable(peer, "t").assertInsertID("INSERT INTO t VALUES ()", 8)
		copyTable(copyTable(node.root, "t"), "t").assertInsertID("INSERT INTO t VALUES ()", 8)
		copyTable(node.root, "reserved").assertInsertID("INSERT INTO reserved VALUES ()", 500)
		node.root.execute("CREATE TABLE twin LIKE t; CREATE TEMPORARY TABLE scratch LIKE t; INSERT INTO scratch VALUES (4)")
		node.root.assertInsertID("INSERT INTO twin VALUES ()", 1)
		require.Contains(t, node.root.execute("SHOW CREATE TABLE scratch")[0], " AUTO_INCREMENT=5 ")
	}
}

func TestPeerShowsDeclaredCounter(t *testing.T) {
	node := newTestNode(t)
	peer := node.newPeer()
	for _, step := range []struct{ statement, expectedCounter string }{
		{"CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 500", "500"},
		{"ALTER TABLE t AUTO_INCREMENT = 900", "900"},
		{"ALTER TABLE t AUTO_INCREMENT = 600", "900"},
		{"RENAME TABLE t TO u; ALTER TABLE u ADD n INT, AUTO_INCREMENT = 950; RENAME TABLE u TO t", "950"},
		{"INSERT INTO t VALUES ()", "951"},
		{"DROP TABLE t; CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 7", "7"},
	} {
		node.root.execute(step.statement)
		peer.syncWith(node)
		for _, session := range []testSession{node.root, peer.root} {
			require.Contains(t, session.execute("SHOW CREATE TABLE t")[0], " AUTO_INCREMENT="+step.expectedCounter+" ", step.statement)
		}
	}
}
