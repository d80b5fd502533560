package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevertProcedure(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.execute("DELETE FROM t WHERE id = 1; SET @first = mesh_last_commit(); UPDATE t SET n = 0; SET @second = mesh_last_commit()")
	session.requireRows("CALL mesh_revert(@first, @second, '--dry-run')", "NULL 3 0 0 []")
	session.requireError("BEGIN; DELETE FROM t; CALL mesh_revert(@first)", 1179)
	session.requireError("ROLLBACK; CALL mesh_revert(@first, '--force')", 1210)
	session.requireError("CALL mesh_revert(NULL)", 1105)
	session.requireRows("CREATE DATABASE other; USE other; CALL mesh_revert(@first, @second); SELECT n FROM main.t", "10", "20", "30")
	session.requireRows("SELECT kind FROM mesh_commits WHERE id = mesh_last_commit()", "revert")
}

func TestResolveProcedures(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable)
	peer := node.newPeer()
	peer.root.execute("UPDATE t SET n = 1")
	node.root.execute("UPDATE t SET n = 2")
	node.syncWith(peer)
	node.root.execute(`SELECT c.id, v.id INTO @conflict, @version
		FROM mesh_conflicts c, JSON_TABLE(c.detail, '$.versions[*]' COLUMNS (id TEXT PATH '$.id', value INT PATH '$.value')) v
		WHERE JSON_EXTRACT(c.row_key, '$[0]') = 1 AND v.value = 1`)
	node.root.requireRows("SELECT kind, column_name FROM mesh_conflicts WHERE id = @conflict", "update n")
	node.root.requireRows("CALL mesh_resolve(@conflict, 'choose', @version); SELECT n FROM t WHERE id = 1", "1")
	require.True(t, strings.HasSuffix(node.root.execute("CALL mesh_resolve_all('keep', '--table=t')")[0], " 2"))
	node.root.requireRows("SELECT * FROM mesh_conflicts")
}

func TestBranchIsDatabase(t *testing.T) {
	session, other := newSessionPair(t, accountsTable)
	session.execute("CALL mesh_branch('trial'); USE `main@trial`; UPDATE t SET n = n + 1 WHERE id = 1; CREATE TABLE results AS SELECT SUM(n) total FROM t")
	other.requireRows("SELECT a.id, a.n, b.n FROM t a JOIN `main@trial`.t b ON b.id = a.id WHERE a.n <> b.n", "1 10 11")
	session.requireRows("SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE() ORDER BY 1", "results", "t")

	other.requireError("BEGIN; DELETE FROM t; DELETE FROM `main@trial`.t", 1235)
	other.execute("ROLLBACK; INSERT INTO t VALUES (4, 40, 4); RENAME TABLE `main@trial`.results TO `main@trial`.totals")
	require.Contains(t, session.requireError("CALL mesh_branch_delete('trial')", 1105).Message, "merge")
	session.requireRows("CALL mesh_merge('trial', '--dry-run')", "NULL 2 0")
	session.requireRows("CALL mesh_merge('trial'); CALL mesh_branch_refresh('trial'); SELECT COUNT(*) FROM t", "4")
	other.requireRows("SELECT total, n FROM totals, t WHERE id = 1", "61 11")
	session.requireError("DELETE FROM t; CALL mesh_branch_delete('trial', '--force'); SELECT * FROM t", 1049)
	session.requireRows("USE main; SELECT COUNT(*) FROM t", "4")
}

func TestEraseDroppedDeletesTheRowsOfADroppedTable(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2); DROP TABLE t; CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (3)")
	session.requireError("CALL mesh_erase_dropped('other.t')", 1105)
	session.requireRows("CALL mesh_erase_dropped('t'); SELECT row_count FROM mesh_commits WHERE id = mesh_last_commit()", "2")
	session.requireRows("SELECT id FROM t", "3")
}
