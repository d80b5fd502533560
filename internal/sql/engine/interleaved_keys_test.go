package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterleavedKeysExceedEveryReceivedKey(t *testing.T) {
	for _, keyType := range []string{"INT", "INT UNSIGNED", "BIGINT", "BIGINT UNSIGNED"} {
		node := newTestNode(t)
		node.root.execute("CREATE TABLE t (id " + keyType + " AUTO_INCREMENT PRIMARY KEY); SET auto_increment_increment = 10")
		peer := node.newPeer()
		node.root.assertInsertID("INSERT INTO t VALUES ()", 1)
		peer.root.execute("SET auto_increment_increment = 10, auto_increment_offset = 10; INSERT INTO t VALUES (), (), (); DELETE FROM t WHERE id = 30")
		node.syncWith(peer)
		node.root.assertInsertID("INSERT INTO t VALUES (NULL), (45), (NULL), (NULL), (100), (NULL)", 31)
		peer.root.assertInsertID("INSERT INTO t SELECT NULL FROM t", 40)
		node.syncWith(peer)
		peer.root.requireRows("SELECT GROUP_CONCAT(id) FROM t", "1,10,20,31,40,45,50,51,60,61,100,101")
		peer.root.requireRows("SELECT COUNT(*) FROM mesh_conflicts", "0")
	}
}

func TestInterleavedKeysOfBranchAndNodeDiffer(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY); SET auto_increment_increment = 5, auto_increment_offset = 2; CALL mesh_branch('w')")
	root.assertInsertID("INSERT INTO `main@w`.t VALUES ()", 2)
	root.assertInsertID("INSERT INTO t VALUES ()", 7)
	root.assertInsertID("INSERT INTO `main@w`.t VALUES ()", 12)
	_, err := root.run("INSERT INTO t VALUES (2147483647); INSERT INTO t VALUES ()")
	require.ErrorContains(t, err, "with auto_increment_increment = 5, the key 2147483652 exceeds")
}

func TestUnreplicatedTablesInterleaveKeys(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`SET auto_increment_increment = 5, auto_increment_offset = 2;
		CREATE TABLE sessions (id INT AUTO_INCREMENT PRIMARY KEY) COMMENT 'mesh:local'; CREATE TEMPORARY TABLE drafts (id INT AUTO_INCREMENT PRIMARY KEY)`)
	for _, table := range []string{"sessions", "drafts"} {
		root.requireRows("INSERT INTO "+table+" VALUES (), (); INSERT INTO "+table+" VALUES (); SELECT GROUP_CONCAT(id) FROM "+table, "2,7,12")
	}
}
