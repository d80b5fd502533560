package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newClusterNode returns a node with doseSetup whose drops need a cutoff.
func newClusterNode(t *testing.T) *testNode {
	node := newTestNode(t)
	node.provider.RequireDropCutoffs(func() (bool, error) { return true, nil })
	node.root.execute(doseSetup)
	return node
}

func requireRefusal(t *testing.T, session testSession, script string, messageParts ...string) {
	t.Helper()
	_, err := session.run(script)
	for _, part := range append(messageParts, "1290") {
		require.ErrorContains(t, err, part, script)
	}
}

func TestDropOfRowsNeedsACutoffInACluster(t *testing.T) {
	node := newClusterNode(t)
	node.root.execute(`CREATE TABLE unused (id INT PRIMARY KEY, n INT); ALTER TABLE unused DROP n; DROP TABLE unused;
		CREATE TABLE cache (id INT PRIMARY KEY) COMMENT 'mesh:local'; INSERT INTO cache VALUES (1); DROP TABLE cache;
		ALTER TABLE rx ADD doubled INT AS (dose * 2); ALTER TABLE rx DROP doubled;
		CREATE TABLE emptied (id INT PRIMARY KEY); INSERT INTO emptied VALUES (1); DELETE FROM emptied; CREATE TABLE rx2 LIKE rx`)
	creation := node.root.execute("SELECT mesh_last_commit()")[0]
	node.root.execute("INSERT INTO rx2 SELECT * FROM rx")
	node.openSession("root", "main").execute(editDose)
	for _, drop := range []string{dropDoseTable, dropDoseColumn, "DROP TABLE emptied", "DROP DATABASE main"} {
		requireRefusal(t, node.root, drop, "mesh_drop_cutoff", creation+" at 20", "CREATE TABLE")
	}
	for _, scope := range []string{"SESSION", "GLOBAL"} {
		requireRefusal(t, node.root, "SET "+scope+" mesh_drop_cutoff = 'NOW'", "for an hour", creation)
	}
	node.root.requireRows("SET mesh_drop_cutoff = '"+creation+"';"+dropDoseTable+";"+listSchemaConflict, "[1]")
}

func TestOnlyARefreshedBranchNeedsACutoff(t *testing.T) {
	node := newClusterNode(t)
	node.root.execute("CALL mesh_branch('b'); USE `main@b`;" + dropDoseColumn + "; USE main; UPDATE rx SET drug = 'x'; CALL mesh_branch_refresh('b'); USE `main@b`")
	requireRefusal(t, node.root, dropDoseTable, "mesh_drop_cutoff")
}

func TestGlobalCutoffAppliesToConnectionsWithoutTheirOwn(t *testing.T) {
	node := newClusterNode(t)
	tool := node.openSession("root", "main")
	node.root.execute("SET GLOBAL mesh_drop_cutoff = 'now'; UPDATE rx SET dose = 1, drug = 'x' WHERE id = 1")
	_, err := node.root.run("SET GLOBAL mesh_drop_cutoff = 'now', SESSION mesh_min_replicas = -1")
	require.Error(t, err, "a failed SET keeps the cutoff")
	tool.requireRows(setCutoff + "ALTER TABLE rx DROP drug;" + listConflicts)
	tool.requireRows("SET mesh_drop_cutoff = NULL;"+dropDoseColumn+";"+listSchemaConflict, "[1]")
	node.root.execute("SET GLOBAL mesh_drop_cutoff = NULL")
	requireRefusal(t, tool, dropDoseTable)
	for _, point := range []string{"yesterday", "0123456789abcdef-7"} {
		_, err = tool.run("SET mesh_drop_cutoff = '" + point + "'")
		require.ErrorContains(t, err, point)
	}
}
