package engine

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"meshdb/internal/sql/backend"
	"meshdb/internal/storage/store"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadLockReadsOneSnapshot(t *testing.T) {
	reader, writer := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY)")
	reader.requireError("LOCK TABLES missing READ", 1146)
	reader.requireRows("LOCK TABLES t READ LOCAL; SHOW WARNINGS")
	writer.execute("INSERT INTO t VALUES (1)")
	reader.requireRows("SELECT * FROM t")
	reader.requireError("INSERT INTO t VALUES (2)", 1792)
	reader.requireRows("UNLOCK TABLES; SELECT * FROM t", "1")
}

func TestReadLockOutlastsCommitAndRollback(t *testing.T) {
	for _, ending := range []string{"COMMIT", "ROLLBACK"} {
		for _, release := range []string{"UNLOCK TABLES", "BEGIN"} {
			reader, writer := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY)")
			reader.execute("LOCK TABLES t READ; " + ending)
			writer.execute("INSERT INTO t VALUES (1)")
			reader.requireRows("SELECT * FROM t")
			reader.requireRows(release+"; INSERT INTO t VALUES (2); SELECT * FROM t", "1", "2")
		}
	}
}

func TestClientsUnderWriteLockAllocateDistinctNumbers(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE invoices (number INT)")
	var clients sync.WaitGroup
	for autocommit := range 4 {
		session := node.openSession(RootAccount, "main")
		session.execute(fmt.Sprintf("SET autocommit = %d", autocommit%2))
		clients.Go(func() {
			for range 10 {
				number := session.execute("LOCK TABLES invoices WRITE; SELECT COALESCE(MAX(number), 0) + 1 FROM invoices")[0]
				session.execute("INSERT INTO invoices VALUES (" + number + "); UNLOCK TABLES")
			}
		})
	}
	clients.Wait()
	node.root.requireRows("SELECT COUNT(DISTINCT number), MAX(number) FROM invoices", "40 40")
}

func TestWriteLockExcludesOtherSessions(t *testing.T) {
	node := newTestNode(t)
	holder := node.openSession(RootAccount, "main")
	holder.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE source LIKE t; CREATE TABLE unrelated LIKE t; CREATE VIEW v AS SELECT * FROM t")
	holder.execute("CALL mesh_branch('work'); INSERT INTO `main@work`.t VALUES (9)")
	insertion := holder.execute("LOCK TABLES t WRITE, source READ; INSERT INTO t VALUES (1); SELECT mesh_last_commit()")[0]
	holder.requireError("CALL mesh_merge('work')", 1192)
	var clients sync.WaitGroup
	for _, statement := range []string{
		"INSERT INTO t VALUES (2)", "BEGIN; DELETE FROM t; COMMIT", "TRUNCATE t", "SELECT * FROM v", "LOCK TABLES t READ", "LOCK TABLES t WRITE",
		"INSERT INTO source VALUES (1)", "ALTER TABLE t ADD n INT", "DROP TABLE t", "RENAME TABLE t TO renamed", "DROP DATABASE main",
		"CALL mesh_revert('" + insertion + "')", "CALL mesh_merge('work')",
	} {
		session := node.openSession(RootAccount, "main")
		clients.Go(func() { session.requireError("SET lock_wait_timeout = 1;"+statement, 1205) })
	}
	node.root.requireRows("INSERT INTO unrelated VALUES (1); SELECT * FROM source")
	clients.Wait()
	clients.Go(func() { node.root.requireRows("SELECT * FROM t", "1", "3") })
	holder.execute("INSERT INTO t VALUES (3)")
	holder.Close()
	clients.Wait()
}

func TestSchemaChangeLocksItsStoreBeforeResolvingNames(t *testing.T) {
	node := newTestNode(t)
	require.NoError(t, node.root.runCommand(t.Context(), "", func(ctx *sql.Context) error {
		_, err := node.root.runAndCommit(ctx, backend.Statement{Lock: backend.LockSerial, LockedBranch: new("")}, func() (resultSet, error) {
			waiting, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
			defer cancel()
			err := node.options.Store.Ingest(waiting, store.SourceFunc(func(*store.Ingestion) error { return store.ErrNoChange }))
			assert.ErrorIs(t, err, context.DeadlineExceeded)
			return newOkResult(), nil
		})
		return err
	}))
}

func TestContendedStatementLocksOnlyItsTable(t *testing.T) {
	node := newTestNode(t)
	node.longStatementDuration = time.Hour // every attempt is short, on any machine
	node.root.execute(accountsTable + "; CREATE TABLE unrelated (id INT PRIMARY KEY); SET lock_wait_timeout = 1")
	loser, attemptCount := node.openSession(RootAccount, "main"), 0
	require.NoError(t, loser.runCommand(t.Context(), "", func(ctx *sql.Context) error {
		update, _, err := loser.parseText(ctx, "UPDATE t SET n = n + 100", false)
		require.NoError(t, err)
		_, err = loser.runAndCommit(ctx, backend.Statement{}, func() (resultSet, error) {
			result, err := loser.collectResult(ctx, update)
			if attemptCount++; attemptCount <= tableLockLossCount {
				node.root.execute("UPDATE t SET n = n + 1 WHERE id = 1")
			} else {
				node.root.requireError("UPDATE t SET n = 0 WHERE id = 1", 1205)
				node.root.requireRows("INSERT INTO unrelated VALUES (1); SELECT n FROM t WHERE id = 1", "13")
				peer := node.newPeer()
				peer.root.execute("INSERT INTO unrelated VALUES (2)")
				node.syncWith(peer)
			}
			return result, err
		})
		return err
	}))
	node.root.requireRows("SELECT n, (SELECT COUNT(*) FROM unrelated) FROM t WHERE id = 1", "113 2")
}

func TestLongStatementRunsTwiceAndMergesWithSync(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable)
	peer, loser, attemptCount := node.newPeer(), node.openSession(RootAccount, "main"), 0
	require.NoError(t, loser.runCommand(t.Context(), "", func(ctx *sql.Context) error {
		update, _, err := loser.parseText(ctx, "UPDATE t SET n = n + 100", false)
		require.NoError(t, err)
		_, err = loser.runAndCommit(ctx, backend.Statement{}, func() (resultSet, error) {
			result, err := loser.collectResult(ctx, update)
			attemptCount++
			require.LessOrEqual(t, attemptCount, 2)
			time.Sleep(defaultLongStatementDuration)
			peer.root.execute("UPDATE t SET n = n + 1 WHERE id = 1")
			node.syncWith(peer)
			return result, err
		})
		return err
	}))
	node.syncWith(peer)
	for _, session := range []testSession{node.root, peer.root} {
		session.requireRows("SELECT kind, row_key, detail->>'$.versions[0].value', detail->>'$.versions[1].value' FROM mesh_conflicts", "update [1] 111 12")
	}
}

func TestRevertWaitsForTableLockWithoutBlockingSync(t *testing.T) {
	node := newTestNode(t)
	insertion := node.root.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); SELECT mesh_last_commit()")[0]
	peer, reverter := node.newPeer(), node.openSession(RootAccount, "main")
	node.root.execute("LOCK TABLES t WRITE")
	var revert sync.WaitGroup
	revert.Go(func() { reverter.execute("SELECT GET_LOCK('started', 0); CALL mesh_revert('" + insertion + "')") })
	node.root.waitForLock("started")
	peer.root.execute("INSERT INTO t VALUES (2)")
	node.syncWith(peer)
	node.root.requireRows("SELECT * FROM t", "1", "2")
	node.root.execute("UNLOCK TABLES")
	revert.Wait()
	node.root.requireRows("SELECT * FROM t", "2")
}

func TestQueryOfNewTableDoesNotBlockSync(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable + "; SELECT GET_LOCK('resume', 0)")
	peer, creator := node.newPeer(), node.openSession(RootAccount, "main")
	var creation sync.WaitGroup
	creation.Go(func() {
		creator.execute("CREATE TABLE report AS SELECT id, GET_LOCK('started', id) + GET_LOCK('resume', 600 + id) AS result FROM t")
	})
	node.root.waitForLock("started")
	peer.root.execute("INSERT INTO t VALUES (4, 0, 4)")
	node.syncWith(peer)
	node.root.execute("SELECT RELEASE_LOCK('resume')")
	creation.Wait()
	node.root.requireRows("SELECT COUNT(*), (SELECT COUNT(*) FROM t) FROM report", "3 4")
}

func TestUnlockCommitsOnlyAfterLock(t *testing.T) {
	holder, other := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY)")
	holder.execute("BEGIN; INSERT INTO t VALUES (1); UNLOCK TABLES; ROLLBACK")
	holder.execute("SET autocommit = 0; LOCK TABLES t WRITE; INSERT INTO t VALUES (2); UNLOCK TABLES; ROLLBACK")
	other.requireRows("SELECT * FROM t", "2")
}

// One of the two orders has the waiter take the lock of the trigger's table first.
func TestHolderWritesThroughTriggerWhileAnotherSessionWaits(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.root.execute("CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b LIKE a")
	for id, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		holder, waiter := node.openSession(RootAccount, "main"), node.openSession(RootAccount, "main")
		holder.execute(fmt.Sprintf("CREATE TRIGGER copy_row AFTER INSERT ON %s FOR EACH ROW INSERT INTO %s VALUES (NEW.id); LOCK TABLES %[1]s WRITE", names[0], names[1]))
		var waiting sync.WaitGroup
		waiting.Go(func() { waiter.execute("LOCK TABLES a WRITE, b WRITE; UNLOCK TABLES") })
		require.Eventually(t, func() bool { return waiter.activity.getProcess().Query != "" }, time.Minute, time.Millisecond)
		holder.execute(fmt.Sprintf("INSERT INTO %s VALUES (%d); UNLOCK TABLES", names[0], id))
		waiting.Wait()
		holder.execute("DROP TRIGGER copy_row")
	}
	node.root.requireRows("SELECT COUNT(*) FROM a JOIN b USING (id)", "2")
}

func TestLongStatementExcludesSyncThatKeepsBreakingItsConstraints(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.longStatementDuration = 0
	node.root.execute(`CREATE TABLE patients (id INT PRIMARY KEY); INSERT INTO patients VALUES (1);
		CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE)`)
	peer, loser, attemptCount := node.newPeer(), node.openSession(RootAccount, "main"), 0
	require.NoError(t, loser.runCommand(t.Context(), "", func(ctx *sql.Context) error {
		deletion, _, err := loser.parseText(ctx, "DELETE FROM patients WHERE id > 0", false)
		require.NoError(t, err)
		_, err = loser.runAndCommit(ctx, backend.Statement{}, func() (resultSet, error) {
			result, err := loser.collectResult(ctx, deletion)
			if attemptCount++; loser.transaction.Statement.Lock == backend.LockNone {
				peer.root.execute(fmt.Sprintf("INSERT INTO visits VALUES (%d, 1)", attemptCount))
				node.syncWith(peer)
			}
			return result, err
		})
		return err
	}))
	node.root.requireRows("SELECT (SELECT COUNT(*) FROM patients), (SELECT COUNT(*) FROM visits), COUNT(*) FROM mesh_conflicts", "0 0 0")
}

func TestWriteUnderTableLockFailsTransactionThatLockedItsRange(t *testing.T) {
	for name, testCase := range map[string]struct{ read, holderScript string }{
		"delete":     {"DELETE FROM doses WHERE patient_id = 7", "LOCK TABLES doses WRITE; INSERT INTO doses VALUES (2, 7)"},
		"update":     {"UPDATE doses SET id = id + 10 WHERE patient_id = 7", "LOCK TABLES doses WRITE; INSERT INTO doses VALUES (2, 7)"},
		"absent key": {"DELETE FROM doses WHERE id = 2", "LOCK TABLES doses WRITE; INSERT INTO doses VALUES (2, 7)"},
		"trigger":    {"SELECT * FROM doses WHERE patient_id = 7 FOR UPDATE", "LOCK TABLES orders WRITE; INSERT INTO orders VALUES (7)"},
	} {
		t.Run(name, func(t *testing.T) {
			writer, holder := newSessionPair(t, "CREATE TABLE doses (id INT PRIMARY KEY, patient_id INT, KEY (patient_id)); CREATE TABLE orders (patient_id INT); "+
				"CREATE TRIGGER g AFTER INSERT ON orders FOR EACH ROW INSERT INTO doses VALUES (2, NEW.patient_id)")
			writer.execute("BEGIN; " + testCase.read + "; INSERT INTO doses VALUES (1, 7)")
			holder.execute(testCase.holderScript + "; UNLOCK TABLES")
			writer.requireError("COMMIT", 1213)
			writer.requireRows("BEGIN; "+testCase.read+"; INSERT INTO doses VALUES (1, 8); COMMIT; SELECT patient_id FROM doses WHERE id = 1", "8")
		})
	}
}

func TestWriteUnderTableLockFailsUpdateByKeyOnlyForItsRow(t *testing.T) {
	writer, holder := newSessionPair(t, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT); INSERT INTO stock VALUES (1, 0), (2, 0)")
	const update = "UPDATE stock SET quantity = quantity + 1 WHERE id = "
	writer.execute("BEGIN; " + update + "2")
	holder.execute("LOCK TABLES stock WRITE; " + update + "1; UNLOCK TABLES")
	writer.execute("COMMIT; BEGIN; " + update + "2")
	holder.execute("LOCK TABLES stock WRITE; " + update + "2; UNLOCK TABLES")
	writer.requireError("COMMIT", 1213)
	writer.requireRows("SELECT * FROM stock", "1 1", "2 2")
}

func TestAutocommitStatementOutlastsTableLocksOnItsSource(t *testing.T) {
	node := newTestNode(t)
	node.longStatementDuration = time.Hour
	node.root.execute("CREATE TABLE stock (id INT PRIMARY KEY); CREATE TABLE totals (id INT); INSERT INTO stock VALUES (1); SET lock_wait_timeout = 1")
	loser, attemptCount := node.openSession(RootAccount, "main"), 0
	require.NoError(t, loser.runCommand(t.Context(), "", func(ctx *sql.Context) error {
		insert, _, err := loser.parseText(ctx, "INSERT INTO totals SELECT id FROM stock FOR SHARE", false)
		require.NoError(t, err)
		_, err = loser.runAndCommit(ctx, withRowLocks(backend.Statement{IsWrite: true}, insert.tree), func() (resultSet, error) {
			if attemptCount++; attemptCount > tableLockLossCount {
				node.root.requireError("LOCK TABLES stock WRITE", 1205)
			} else {
				defer node.root.execute("LOCK TABLES stock WRITE; UNLOCK TABLES")
			}
			return loser.collectResult(ctx, insert)
		})
		return err
	}))
	require.Equal(t, tableLockLossCount+1, attemptCount)
	node.root.requireRows("SELECT * FROM totals", "1")
}
