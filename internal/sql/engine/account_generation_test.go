package engine

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestNewAccountOwnsNoConflictOfItsDroppedNamesake(t *testing.T) {
	node, peer, _ := newAuthoredConflicts(t, "UPDATE patients SET phone = 'a' WHERE id = 1", "UPDATE patients SET phone = 'peer' WHERE id = 1")
	for index, account := range []string{"app", "app", "app@localhost"} {
		id := string(rune('2' + index))
		node.root.execute("DROP USER app; CREATE USER " + account + "; GRANT ALL ON main.* TO " + account + "; GRANT EXECUTE ON PROCEDURE main.mesh_resolve_own TO " + account)
		app := node.openSession("app", "main")
		app.requireError(formatOwnResolution("row_key->>'$[0]' = "+string(rune('1'+index)), "keep"), mysql.ERSpecifiedAccessDenied)
		app.execute("SET mesh_user = 'ann'; UPDATE patients SET phone = 'own' WHERE id = " + id + "; SET mesh_user = ''")
		peer.root.execute("UPDATE patients SET phone = 'peer' WHERE id = " + id)
		node.syncWith(peer)
		app.requireRows(selectKeysByAuthor("author = 'app' AND user = 'ann' AND row_key->>'$[0]' = "+id), "["+id+"]")
	}
	node.openSession("app", "main").execute("CALL mesh_resolve_own('keep')")
	node.root.requireRows("SELECT row_key FROM mesh_conflicts ORDER BY CAST(row_key AS CHAR)", "[1]", "[2]", "[3]")
}

func TestOwnResolutionSearchesNoDroppedTableByGrantOnView(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (id INT PRIMARY KEY, name TEXT, n INT); INSERT INTO t VALUES (1, 'Lund', 0); CREATE USER app;
		GRANT SELECT, UPDATE ON main.t TO app; GRANT EXECUTE ON PROCEDURE main.mesh_resolve_own TO app`)
	peer := node.newPeer()
	peer.openSession("app", "main").execute("UPDATE t SET n = 77")
	node.root.execute("DROP TABLE t; CREATE VIEW t AS SELECT 1 AS id")
	node.syncWith(peer)
	_, err := node.openSession("app", "main").run("CALL mesh_resolve_own('delete', '--search=77')")
	require.NoError(t, err)
	node.root.requireRows("SELECT COUNT(*) FROM mesh_conflicts", "1")
}
