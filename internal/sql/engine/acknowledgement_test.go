package engine

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/sql/backend"
)

// newTwoSessions returns two sessions of a node whose table t has the rows (1, 0) and (2, 0), and whose table u is empty.
func newTwoSessions(t *testing.T) (_ *testNode, first, second testSession) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE TABLE u LIKE t; INSERT INTO t VALUES (1, 0), (2, 0)")
	return node, node.root, node.openSession(RootAccount, "main")
}

func TestUpdateToSnapshotValueIsValidated(t *testing.T) {
	for _, statement := range []string{
		"UPDATE t SET n = 0", "UPDATE t SET n = IF(id = 2, 5, 0)", "UPDATE t a JOIN t b ON b.id = 2 SET a.n = 0 WHERE a.id = 1",
		"UPDATE IGNORE t SET n = '0' WHERE id IN (SELECT 1)", "INSERT INTO u VALUES (1, 0)",
	} {
		_, first, second := newTwoSessions(t)
		first.execute("CREATE TRIGGER reset AFTER INSERT ON u FOR EACH ROW UPDATE t SET n = NEW.n WHERE id = NEW.id; BEGIN; SELECT * FROM t")
		second.execute("UPDATE t SET n = 1 WHERE id = 1")
		first.requireError(statement+"; COMMIT", 1213)
		first.requireRows("SELECT n FROM t ORDER BY id", "1", "0")
	}
}

func TestNestedLockingReadLocksRows(t *testing.T) {
	const read = "SELECT n FROM t WHERE id = 1 FOR UPDATE"
	for _, statement := range []string{
		"INSERT INTO u SELECT * FROM t WHERE id = 1 LOCK IN SHARE MODE", "INSERT INTO u VALUES (1, (" + read + "))",
		"INSERT INTO u SELECT 1, n FROM (" + read + ") d", "REPLACE INTO u WITH c AS (" + read + ") SELECT 1, n FROM c",
		"UPDATE u SET n = (" + read + ")", "UPDATE u SET n = 1 WHERE n IN (" + read + ")", "UPDATE u JOIN (" + read + ") d SET u.n = d.n",
		"DELETE FROM u WHERE n = (" + read + ")", "SET @n = (" + read + ")", "SET @n = COALESCE((" + read + ") + 1, 0)",
		"SELECT SUM(n) FROM u GROUP BY id HAVING SUM(n) = (" + read + ")", "SELECT 0 = ALL (" + read + ")", "INSERT INTO triggering VALUES (1)", "CALL reader()",
	} {
		_, first, second := newTwoSessions(t)
		first.execute(`INSERT INTO u VALUES (9, 0); CREATE TABLE triggering (id INT PRIMARY KEY); CREATE PROCEDURE reader() SET @n = (` + read + `);
			CREATE TRIGGER reads_t BEFORE INSERT ON triggering FOR EACH ROW SET @n = (` + read + `); BEGIN;` + statement)
		second.requireError("SET innodb_lock_wait_timeout = 0; UPDATE t SET n = 1 WHERE id = 1", 1205)
		second.ignoreRowLocks().execute("UPDATE t SET n = 1 WHERE id = 1")
		_, err := first.run("COMMIT")
		assert.ErrorContains(t, err, "errno 1213", statement)
	}
}

func TestWriteWaitsForTableLockBeforeReading(t *testing.T) {
	node, holder, other := newTwoSessions(t)
	holder.execute(`CREATE TABLE triggering (id INT PRIMARY KEY);
		CREATE TRIGGER updates_t AFTER INSERT ON triggering FOR EACH ROW UPDATE t SET n = 1 WHERE id = 1; LOCK TABLES t WRITE; DELETE FROM t`)
	other.execute("SET lock_wait_timeout = 1")
	var clients sync.WaitGroup
	for _, statement := range []string{
		"UPDATE t SET n = 1 WHERE id = 1", "DELETE FROM t WHERE id = 1", "INSERT INTO u SELECT * FROM t", "CREATE TABLE copied AS SELECT * FROM t",
		"SET @n = (SELECT COUNT(*) FROM t)", "BEGIN; SELECT * FROM t FOR UPDATE", "BEGIN; UPDATE t SET n = 1", "INSERT INTO triggering VALUES (1)",
	} {
		session := node.openSession(RootAccount, "main")
		clients.Go(func() { session.requireError("SET lock_wait_timeout = 1;"+statement, 1205) })
	}
	clients.Wait()
	other.execute("BEGIN; SELECT * FROM u") // its snapshot lacks the rows
	holder.execute("INSERT INTO t VALUES (1, 0); UNLOCK TABLES")
	other.requireError("UPDATE t SET n = 1 WHERE id = 1; COMMIT", 1213)
	other.requireRows("UPDATE t SET n = 1 WHERE id = 1; SELECT n FROM t", "1")
}

func TestLockTimeoutLeavesTransactionOpen(t *testing.T) {
	for _, ending := range []string{"COMMIT", "BEGIN", "SET autocommit = 1", "LOCK TABLES u READ", "CREATE TABLE v LIKE t"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			_, holder, writer := newTwoSessions(t)
			writer.execute("SET lock_wait_timeout = 1, autocommit = 0; INSERT INTO t VALUES (3, 0); SAVEPOINT inserted; INSERT INTO t VALUES (4, 0)")
			holder.execute("LOCK TABLES t WRITE")
			writer.requireError(ending, 1205)
			holder.execute("UNLOCK TABLES")
			writer.execute("ROLLBACK TO inserted; COMMIT")
			holder.requireRows("SELECT id FROM t", "1", "2", "3")
		})
	}
}

func TestRepeatedCommitReportsLostTransaction(t *testing.T) {
	_, session, _ := newTwoSessions(t)
	session.execute("BEGIN; INSERT INTO t VALUES (3, 0)")
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, session.runCommand(cancelled, "", session.commitImplicitly))
	session.requireError("COMMIT", 1402)
	session.requireRows("BEGIN; INSERT INTO t VALUES (3, 0); COMMIT; COMMIT; SELECT COUNT(*) FROM t", "3")
}

func TestPanicUndoesOnlyItsStatement(t *testing.T) {
	_, session, other := newTwoSessions(t)
	session.execute("BEGIN; INSERT INTO t VALUES (3, 0)")
	require.ErrorContains(t, session.runCommand(t.Context(), "", func(ctx *sql.Context) error {
		statement, _, err := session.parseText(ctx, "INSERT INTO t VALUES (4, 0)", false)
		require.NoError(t, err)
		_, err = session.runWrite(ctx, backend.Statement{}, func() (resultSet, error) {
			_, err := session.collectResult(ctx, statement)
			require.NoError(t, err)
			panic("injected")
		})
		return err
	}), "injected")
	session.execute("INSERT INTO t VALUES (5, 0)")
	other.requireRows("SELECT COUNT(*) FROM t", "2")
	session.execute("COMMIT")
	other.requireRows("SELECT id FROM t", "1", "2", "3", "5")
}

func TestFailedSetAssignsNothing(t *testing.T) {
	_, session, other := newTwoSessions(t)
	session.execute("SET autocommit = 0, @n = 1; INSERT INTO t VALUES (3, 0)")
	_, err := session.run("SET autocommit = 1, @n = 2, time_zone = 'Europe/Olso'")
	require.Error(t, err)
	session.requireRows("COMMIT; SELECT @@autocommit, @n", "0 1")
	other.requireRows("SELECT COUNT(*) FROM t", "3")
	_, err = other.run("SET autocommit = 0, GLOBAL lock_wait_timeout = 77, SESSION time_zone = 'Europe/Olso'")
	require.Error(t, err)
	other.requireRows("SELECT @@autocommit, @@GLOBAL.lock_wait_timeout = 77", "1 0")
}

func TestWriteWithoutEffectWaitsForReplicas(t *testing.T) {
	node, session, _ := newTwoSessions(t)
	var awaited []causal.Dot
	node.options.WaitForReplicas = func(_ context.Context, commit causal.Dot, _ int) error {
		awaited = append(awaited, commit)
		return errors.New("no peer")
	}
	session.execute("CALL mesh_branch('trial'); SET mesh_min_replicas = 1")
	for _, statement := range []string{
		"UPDATE t SET n = 0", "UPDATE t SET n = 0 WHERE n <> 0", "INSERT IGNORE INTO t VALUES (1, 0)", "DELETE FROM t WHERE id = 3",
		"INSERT INTO t VALUES (1, 0) ON DUPLICATE KEY UPDATE n = 0", "BEGIN; DELETE FROM u WHERE id = 1; COMMIT",
		"CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)", "DROP TABLE IF EXISTS missing", "DROP USER IF EXISTS missing", "CALL mesh_merge('trial')",
	} {
		awaited = nil
		session.requireError(statement, 1180)
		require.Equal(t, []causal.Dot{session.GetLastCommit()}, awaited)
	}
	session.execute("BEGIN; SELECT * FROM t FOR UPDATE; COMMIT; UPDATE `main@trial`.t SET n = 0; DELETE FROM `main@trial`.u WHERE id = 1")
}

func TestSnapshotBeforeTableLocksCommits(t *testing.T) {
	_, holder, writer := newTwoSessions(t)
	writer.execute("BEGIN; SELECT * FROM t")
	holder.execute("LOCK TABLES t WRITE; UNLOCK TABLES; LOCK TABLES t WRITE; UNLOCK TABLES")
	writer.requireRows("INSERT INTO t VALUES (3, 0); COMMIT; SELECT COUNT(*) FROM t", "3")
}
