package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestTemporaryTableBelongsToItsSession(t *testing.T) {
	node := newNodeWithCache(t, func(options *store.Options) { options.StepBytes = 4 << 10 })
	hasTemporaryFile := func(opened *storetest.Node) bool {
		return strings.Contains(strings.Join(damagetest.ListFiles(t, opened.Disk, ""), " "), "blocks")
	}
	before, session := node.node.GetDigest(), node.openSession(RootAccount, "main")
	for _, endSession := range []func(){func() { session.resetState(session.state.Client()) }, session.Close} {
		session.execute("USE main; CREATE TEMPORARY TABLE scratch SELECT REPEAT('x', 2000) AS body FROM t a, t b")
		node.root.requireError("SELECT * FROM scratch", 1146)
		session.requireRows("SHOW TABLES", "cache", "t")
		require.True(t, hasTemporaryFile(node.node))
		require.False(t, hasTemporaryFile(storetest.OpenNode(t, "crashed", node.node.CopyDisk())))
		endSession()
		require.False(t, hasTemporaryFile(node.node))
	}
	require.Equal(t, before, node.node.GetDigest())
}

func TestTemporaryTableGivesNoAccessToPermanentOnes(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable + `; CREATE TABLE allowed (id INT PRIMARY KEY); INSERT INTO allowed VALUES (1); CREATE TABLE audit LIKE allowed;
		CREATE TABLE notes LIKE allowed; CREATE TRIGGER record AFTER INSERT ON notes FOR EACH ROW INSERT INTO audit VALUES (NEW.id);
		CREATE VIEW v AS SELECT n FROM t WHERE id IN (SELECT id FROM allowed);
		CREATE USER clerk; GRANT SELECT, UPDATE ON main.v TO clerk; GRANT INSERT, TRIGGER ON main.notes TO clerk`)
	clerk := node.openSession("clerk", "main")
	_, err := clerk.run("CREATE TEMPORARY TABLE allowed (id INT)")
	require.ErrorContains(t, err, "denied")
	node.root.execute("GRANT CREATE TEMPORARY TABLES ON main.* TO clerk")
	clerk.execute(`CREATE TEMPORARY TABLE allowed (id INT); CREATE TEMPORARY TABLE audit SELECT * FROM allowed; TRUNCATE audit;
		ALTER TABLE allowed ADD KEY (id); INSERT INTO allowed VALUES (2), (3); INSERT INTO notes VALUES (7)`)
	clerk.requireRows("SELECT n FROM v", "10")
	clerk.requireError("UPDATE v SET n = 0", 1235)
	for _, statement := range []string{
		"CREATE TEMPORARY TABLE t LIKE t", "CREATE TEMPORARY TABLE t SELECT * FROM t", "DROP TABLE audit, t", "CREATE TABLE audit (id INT)",
		"CREATE TRIGGER leak AFTER INSERT ON notes FOR EACH ROW DELETE FROM allowed", "RENAME TABLE audit TO a, audit TO b",
	} {
		_, err = clerk.run(statement)
		require.ErrorContains(t, err, "denied", statement)
	}
	clerk.requireError("DROP TABLE audit; SELECT * FROM audit", 1142)
	node.root.requireRows("SELECT id FROM audit", "7")
}

func TestTemporaryTableIsCompactedAndSpansBranches(t *testing.T) {
	session := newNodeWithCache(t).root
	session.execute("CALL mesh_branch('b'); USE `main@b`; CREATE TEMPORARY TABLE scratch (id INT AUTO_INCREMENT PRIMARY KEY, n INT, KEY (n)); INSERT INTO scratch (n) VALUES (1);" +
		strings.Repeat("INSERT INTO scratch (n) SELECT n FROM scratch;", 13))
	session.requireRows("BEGIN; DELETE FROM scratch WHERE id > 2; DELETE FROM main.t WHERE id IN (SELECT id FROM scratch); COMMIT; SELECT id FROM main.t", "3")
	session.requireRows("SELECT id FROM scratch WHERE n = 1", "1", "2")
}

func TestTemporaryTableGivesFunctionNoAccessToItsNamesake(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE USER ada; GRANT CREATE TEMPORARY TABLES, CREATE ROUTINE, EXECUTE ON main.* TO ada")
	ada := node.openSession("ada", "main")
	ada.execute("CREATE TEMPORARY TABLE t (id INT); CREATE FUNCTION read_id() RETURNS INT RETURN (SELECT id FROM t)")
	ada.requireError("SELECT read_id()", 1142)
	ada.requireError("INSERT INTO t VALUES (read_id())", 1142)
}
