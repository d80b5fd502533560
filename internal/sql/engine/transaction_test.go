package engine

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
)

const accountsTable = "CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL, u INT UNIQUE); INSERT INTO t VALUES (1, 10, 1), (2, 20, 2), (3, 30, 3)"

func newSessionPair(t *testing.T, setup string) (first, second testSession) {
	node := newTestNode(t)
	node.root.execute(setup)
	return node.root, node.openSession(RootAccount, "main")
}

func TestTransactionReadsOneSnapshot(t *testing.T) {
	reader, writer := newSessionPair(t, accountsTable)
	reader.execute("SET autocommit = 0; SELECT 1")
	writer.execute("UPDATE t SET n = 11 WHERE id = 1")
	reader.requireRows("SELECT n FROM t WHERE id = 1", "11") // the snapshot dates from the first read of a table
	commitCount := reader.execute("SELECT COUNT(*) FROM mesh_commits")
	writer.execute("DELETE FROM t; ALTER TABLE t DROP COLUMN n")
	reader.requireRows("SELECT SUM(n), COUNT(*) FROM t", "61 3")
	reader.requireRows("SELECT COUNT(*) FROM mesh_commits", commitCount...)
	reader.requireRows("COMMIT; SELECT COUNT(*) FROM t", "0")
}

func TestLoserOfRaceGetsSerializationError(t *testing.T) {
	for name, race := range map[string]struct{ loser, winner string }{
		"same row":       {"UPDATE t SET n = n + 1 WHERE id = 1", "UPDATE t SET u = 9 WHERE id = 1"},
		"locked row":     {"SELECT * FROM t WHERE id = 1 FOR UPDATE; UPDATE t SET n = 0 WHERE id = 2", "UPDATE t SET n = 0 WHERE id = 1"},
		"same key":       {"INSERT INTO t VALUES (4, 0, 4)", "INSERT INTO t VALUES (4, 1, 5)"},
		"unique value":   {"INSERT INTO t VALUES (4, 0, 4)", "INSERT INTO t VALUES (5, 1, 4)"},
		"deleted parent": {"INSERT INTO child VALUES (1, 3)", "DELETE FROM t WHERE id = 3"},
		"new child":      {"DELETE FROM t WHERE id = 3", "INSERT INTO child VALUES (1, 3)"},
		"dropped table":  {"INSERT INTO child VALUES (1, 3)", "DROP TABLE child"},
	} {
		t.Run(name, func(t *testing.T) {
			loser, winner := newSessionPair(t,
				accountsTable+"; CREATE TABLE child (id INT PRIMARY KEY, t_id INT, FOREIGN KEY (t_id) REFERENCES t (id))")
			winner.ignoreRowLocks()
			loser.execute("BEGIN;" + race.loser)
			expected := winner.execute(race.winner + "; SELECT * FROM t")
			require.Equal(t, "40001", loser.requireError("COMMIT", 1213).State)
			loser.requireRows("SELECT * FROM t", expected...)
			loser.requireRows("SELECT * FROM mesh_conflicts")
		})
	}
}

func TestAutocommitStatementIsRetried(t *testing.T) {
	const clientCount, incrementCount = 8, 25
	node := newTestNode(t)
	node.root.execute(accountsTable)
	pool := node.connect(node.listen(), RootAccount, testPassword, "")
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for range incrementCount {
				_, textErr := pool.Exec("UPDATE t SET n = n + 1 WHERE id = 1")
				_, preparedErr := pool.Exec("UPDATE t SET n = n + ?", 1)
				assert.NoError(t, textErr)
				assert.NoError(t, preparedErr)
			}
		})
	}
	clients.Wait()
	node.root.requireRows("SELECT n FROM t", "410", "220", "230")
}

func TestRetryRestoresUserVariables(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable + "; CREATE TRIGGER count_rows BEFORE UPDATE ON t FOR EACH ROW SET @count = @count + 1")
	var clients sync.WaitGroup
	for range 4 {
		session := node.openSession(RootAccount, "main")
		clients.Go(func() {
			session.execute("SET @count = 0")
			for range 20 {
				session.execute("UPDATE t SET n = n + 1 WHERE id = 1")
			}
			session.requireRows("SELECT @count", "20")
		})
	}
	clients.Wait()
}

func TestSavepoints(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.execute("BEGIN; SAVEPOINT zero; DELETE FROM t WHERE id = 1; SAVEPOINT one; DELETE FROM t WHERE id = 2; SAVEPOINT two")
	session.requireRows("ROLLBACK TO one; SELECT u FROM t WHERE u > 0", "2", "3")
	session.requireError("ROLLBACK TO two", 1305)
	session.requireRows("ROLLBACK TO zero; INSERT INTO t VALUES (4, 0, 4); RELEASE SAVEPOINT zero; COMMIT; SELECT id FROM t", "1", "2", "3", "4")
}

func TestRollbackToSavepointKeepsRowLocks(t *testing.T) {
	for _, first := range []string{"SELECT 1", "INSERT INTO t VALUES (4, 0, 4)", "SELECT n FROM t WHERE id = 1 FOR UPDATE"} {
		session, other := newSessionPair(t, accountsTable)
		other.ignoreRowLocks()
		script := "BEGIN; " + first + `; SAVEPOINT s; SELECT n FROM t WHERE id = 2 FOR UPDATE; DELETE FROM t WHERE id = 3;
			ROLLBACK TO s; ROLLBACK TO s; INSERT INTO t VALUES (5, 0, 5)`
		session.execute(script)
		other.execute("UPDATE t SET n = 0 WHERE id = 2")
		session.requireError("COMMIT", 1213)
		session.execute(script)
		other.execute("UPDATE t SET n = 0 WHERE id = 3")
		session.requireRows("COMMIT; SELECT id FROM t WHERE id IN (3, 5)", "3", "5")
	}
}

func TestFailedStatementLeavesTransactionOpen(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.execute("BEGIN; INSERT INTO t VALUES (4, 0, 4)")
	session.requireError("INSERT INTO t VALUES (5, 0, 5), (6, 0, 1)", 1062)
	session.requireRows("COMMIT; SELECT id FROM t WHERE id > 3", "4")
}

func TestReadingViewDoesNotCommit(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+"; CREATE VIEW v AS SELECT id FROM t")
	session.requireRows("BEGIN; DELETE FROM t WHERE id < 3; SELECT * FROM v", "3")
	session.requireRows("ROLLBACK; SELECT COUNT(*) FROM v", "3")
}

func TestKilledUpdateChangesNothing(t *testing.T) {
	session, killer := newSessionPair(t, accountsTable)
	session.execute("BEGIN; INSERT INTO t VALUES (4, 40, 4)")
	finished := make(chan error)
	go func() {
		// The lock shows that the statement has passed the first two rows.
		_, err := session.run("UPDATE t SET n = IF(id < 3, 0, GET_LOCK('third row', 0) + SLEEP(600))")
		finished <- err
	}()
	killer.waitForLock("third row")
	killer.execute(fmt.Sprintf("KILL QUERY %d", session.id))
	require.ErrorContains(t, <-finished, "errno 1317")
	session.requireRows("COMMIT; SELECT n FROM t", "10", "20", "30", "40")
}

func TestReadOnlyTransactionRefusesWrites(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.requireError("START TRANSACTION READ ONLY; DELETE FROM t", 1792)
}

func TestCommitRecordsAuthorAndMessage(t *testing.T) {
	session, other := newSessionPair(t, accountsTable)
	other.requireRows("SELECT mesh_last_commit()", "NULL")
	session.execute("SET mesh_message = 'Fix doses'; BEGIN; UPDATE t SET n = 0; DELETE FROM t WHERE id = 1; COMMIT")
	session.requireRows("SELECT node, author, kind, message, JSON_LENGTH(parents), row_count FROM mesh_commits WHERE id = mesh_last_commit()", "clinic root write Fix doses 1 3")
	session.requireError("SET mesh_message = REPEAT('x', 65536)", 1231)
	session.requireRows("SELECT @@mesh_message", "Fix doses")
	id := session.execute("SELECT mesh_last_commit()")[0]
	other.requireRows("SELECT message FROM mesh_commits WHERE id IN ('"+id+"', 'unknown')", "Fix doses")
}

func TestAcknowledgementWaitsForReplicas(t *testing.T) {
	node := newTestNode(t)
	var requests []string
	node.options.WaitForReplicas = func(ctx context.Context, commit causal.Dot, replicaCount int) error {
		if requests = append(requests, commit.String()+" "+strconv.Itoa(replicaCount)); replicaCount > 1 {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	node.root.execute(accountsTable + "; SET mesh_min_replicas = 1; DELETE FROM t WHERE id = 1")
	node.root.requireRows("SELECT mesh_last_commit(), 1", requests...)
	timeout := node.root.requireError("SET mesh_min_replicas = 2, mesh_replica_timeout = 0.01; DELETE FROM t WHERE id = 2", errorDuringCommit)
	require.Contains(t, timeout.Message, "is durable on this node")
	node.root.requireRows("SELECT id FROM t", "3")
}

func TestProcedureStatementsJoinOpenTransaction(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+"; CREATE PROCEDURE remove(removed INT) DELETE FROM t WHERE id = removed")
	session.requireRows("CALL remove(1); BEGIN; CALL remove(2); ROLLBACK; SELECT id FROM t", "2", "3")
}
