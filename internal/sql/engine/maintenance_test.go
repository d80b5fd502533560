package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMaintenanceStatementsReturnRows(t *testing.T) {
	node := newTestNode(t)
	root := node.root
	root.execute("CREATE TABLE t (a TEXT, b INT); INSERT INTO t VALUES ('', 1), (NULL, 2); CREATE USER ada IDENTIFIED BY 'a'; GRANT INSERT ON t TO ada")
	root.requireRows("OPTIMIZE NO_WRITE_TO_BINLOG TABLES t", "main.t optimize note meshdb compacts tables in the background", "main.t optimize status OK")
	require.Contains(t, root.execute("REPAIR TABLE t EXTENDED")[0], "meshdb repair")
	checksum := root.execute("CHECKSUM TABLE t")
	node.newPeer().root.requireRows("CHECKSUM TABLE main.t", checksum...)
	require.NotEqual(t, checksum, root.execute("UPDATE t SET a = ''; CHECKSUM TABLE t"))
	node.openSession("ada", "main").requireError("CHECKSUM TABLE t", 1142)
}

func TestDeleteAcceptsAlias(t *testing.T) {
	newTestNode(t).root.requireRows("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2); DELETE FROM main.t AS x WHERE x.id = 1; SELECT * FROM t", "2")
}
