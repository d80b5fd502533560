package engine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sql/backend"
)

var lockSeedCount = flag.Uint64("lock-seeds", 2, "the number of seeds of TestConcurrentTransactionsKeepInvariants")

// ignoreRowLocks lets the session's commits overtake row locks, as those of sync do.
func (s testSession) ignoreRowLocks() testSession {
	require.NoError(s.t, s.runCommand(s.t.Context(), "", func(ctx *sql.Context) (err error) { // a WRITE lock would also fail each transaction whose row locks it overtakes
		s.unlockWrittenTables, err = s.transaction.LockTables(ctx, []backend.TableIdentity{{}}, nil)
		return err
	}))
	return s
}

// startWaiting returns once script waits for a row lock. finish returns its rows, or its error as the only one.
func (s testSession) startWaiting(script string) (finish func() []string) {
	waiterCount, results := s.engine.provider.CountRowLockWaiters(), make(chan []string, 1)
	go func() {
		rows, err := s.run(script)
		if err != nil {
			rows = []string{err.Error()}
		}
		results <- rows
	}()
	require.Eventually(s.t, func() bool { return s.engine.provider.CountRowLockWaiters() > waiterCount }, time.Minute, time.Millisecond, script)
	return func() []string { return <-results }
}

const incrementFirst, incrementSecond = "UPDATE t SET n = n + 1 WHERE id = 1;", "UPDATE t SET n = n + 1 WHERE id = 2;"

func TestWaiterFailsOnlyIfAnEarlierReadHasChanged(t *testing.T) {
	for read, hasChanged := range map[string]bool{
		"SELECT n FROM t WHERE id = 1": true, "SELECT u FROM t WHERE id = 1": false, "SELECT n FROM t WHERE id = 2": false,
		"SELECT n FROM t WHERE id = 4": true, "SELECT n FROM t WHERE u = 1": true, "SELECT n FROM t WHERE u BETWEEN 2 AND 3": false,
		"SELECT COUNT(*) FROM t": true, "SELECT MAX(id) FROM t": true, "SELECT MIN(id) FROM t": false,
		"SELECT n FROM t WHERE id < 4 AND u + 0 = 2": false, "SELECT u FROM t WHERE id < 4 AND n = 11": true,
		"SELECT COUNT(*) FROM mesh_commits": true, "SET @n = (SELECT n FROM t WHERE id = 1)": true, "DELETE FROM t WHERE id = 3": false,
	} {
		t.Run(read, func(t *testing.T) {
			holder, waiter := newSessionPair(t, accountsTable)
			holder.execute("BEGIN;" + incrementFirst + "INSERT INTO t VALUES (4, 0, 4)")
			waiter.execute("BEGIN;" + read + "; INSERT INTO t VALUES (8, 0, 8)")
			finish := waiter.startWaiting("SELECT n FROM t WHERE id = 1 FOR UPDATE")
			if holder.execute("COMMIT"); hasChanged {
				require.Contains(t, finish()[0], "errno 1213")
				waiter.requireRows("COMMIT; SELECT id FROM t WHERE id = 8")
			} else {
				require.Equal(t, []string{"11"}, finish())
				waiter.requireRows("SELECT id FROM t WHERE id > 3", "4", "8")
				waiter.execute("COMMIT")
			}
		})
	}
}

func TestWriteSeesSyncedChangeAndUnrelatedSchemaChange(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable)
	peer := node.newPeer()
	node.root.execute("BEGIN;" + incrementSecond + "SAVEPOINT s")
	peer.root.execute(incrementFirst + "CREATE TABLE added (id INT PRIMARY KEY)")
	node.syncWith(peer)
	node.root.requireRows(incrementFirst+"ROLLBACK TO s;"+incrementFirst+"INSERT INTO added VALUES (1); COMMIT; SELECT n FROM t", "12", "21", "30")
}

func TestSyncOvertakesRowLock(t *testing.T) {
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		node := newTestNode(t)
		node.root.execute(accountsTable)
		peer := node.newPeer()
		node.root.execute("SET TRANSACTION ISOLATION LEVEL " + level + "; BEGIN;" + incrementFirst)
		peer.root.execute("UPDATE t SET n = n + 100")
		node.syncWith(peer)
		node.root.requireError(incrementSecond, 1213)
		node.root.requireRows("COMMIT; SELECT n FROM t", "110", "120", "130")
	}
}

func TestReadCommittedHasSnapshotForEachStatement(t *testing.T) {
	reader, writer := newSessionPair(t, accountsTable)
	for _, step := range []struct{ begin, expectedChange string }{
		{"SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN", "1"}, {"COMMIT AND CHAIN", "1"}, {"BEGIN", "0"},
		{"SET transaction_isolation = 'READ-COMMITTED'", "0"}, {"COMMIT; SET autocommit = 0", "1"}, {"LOCK TABLES t READ", "0"},
	} {
		reader.execute(step.begin + "; SET @before = (SELECT SUM(n) FROM t)")
		writer.execute(incrementFirst)
		require.Equal(t, []string{step.expectedChange}, reader.execute("SELECT SUM(n) - @before FROM t"), step.begin)
	}
}

func TestWaitClauseReplacesLockTimeout(t *testing.T) {
	holder, other := newSessionPair(t, accountsTable)
	holder.requireRows("BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE WAIT 5; SELECT n FROM t WHERE id = 2 LOCK IN SHARE MODE WAIT 5", "20")
	other.requireRows("SELECT n FROM t WHERE id = 2 FOR SHARE WAIT 0", "20")
	for _, query := range []string{"SELECT n FROM t WHERE id = 2 FOR UPDATE WAIT 0", "SELECT n FROM t WHERE id = 1 LOCK IN SHARE MODE WAIT 0"} {
		for _, script := range listEntryPoints(query) {
			require.Contains(t, other.requireError(script, 1205).Message, "WAIT = 0")
		}
	}
}

func TestLockOptions(t *testing.T) {
	holder, other := newSessionPair(t, accountsTable+"; CREATE TABLE u LIKE t; INSERT INTO u SELECT * FROM t")
	holder.execute("BEGIN;" + incrementFirst + "SELECT n FROM t WHERE id = 2 FOR SHARE")
	other.execute("SET innodb_lock_wait_timeout = 0; BEGIN; INSERT INTO u VALUES (4, 0, 4)")
	other.requireError("UPDATE t SET n = 0 ORDER BY id DESC", 1205)
	other.requireError("SELECT n FROM t WHERE id = 2 FOR UPDATE NOWAIT", 3572)
	for _, script := range listEntryPoints("select id from t for /* c */ share of t nowait") {
		other.requireError(script, 3572)
	}
	other.requireRows("SELECT n FROM t FOR SHARE SKIP LOCKED", "20", "30")
	other.requireRows("SELECT n FROM t FOR UPDATE SKIP LOCKED", "30")
	other.requireRows("SELECT t.n FROM t JOIN u AS a ON a.id = t.id ORDER BY 1 FOR UPDATE OF a SKIP LOCKED", "10", "20", "30")
	other.requireRows("COMMIT; SELECT COUNT(*) FROM u", "4")
	other.requireError("SELECT n FROM t FOR UPDATE", 1205)
	other.requireError("LOCK TABLES u READ; SELECT n FROM u FOR UPDATE", 1099)
}

func TestDeadlockRollsBackOneTransaction(t *testing.T) {
	first, second := newSessionPair(t, accountsTable)
	first.execute("BEGIN;" + incrementFirst)
	finish := second.startWaiting("BEGIN;" + incrementSecond + incrementFirst + "COMMIT; SELECT n FROM t")
	first.requireError(incrementSecond, 1213)
	require.Equal(t, []string{"11", "21", "30"}, finish())

	first.execute("BEGIN;" + incrementSecond)
	finish = second.startWaiting("UPDATE t SET n = n * 10; SELECT n FROM t") // the server retries it
	first.execute(incrementFirst + "COMMIT")
	require.Equal(t, []string{"120", "220", "300"}, finish())

	first.execute("BEGIN;" + incrementSecond)
	finish = second.startWaiting("BEGIN; UPDATE t SET n = -n; SELECT n FROM t") // and the first statement that locks
	first.execute(incrementFirst + "COMMIT")
	require.Equal(t, []string{"-121", "-221", "-300"}, finish())
}

func TestUpsertOfLockedRowDoesNotWaitForItsUniqueValue(t *testing.T) {
	first, second := newSessionPair(t, accountsTable)
	first.execute("BEGIN;" + incrementFirst)
	finish := second.startWaiting("BEGIN;" + incrementSecond + "SELECT n FROM t WHERE u = 1 FOR UPDATE")
	first.execute("INSERT INTO t VALUES (9, 0, 1) ON DUPLICATE KEY UPDATE n = n + 1; COMMIT")
	require.Equal(t, []string{"12"}, finish())
}

func TestKillAndCloseEndWaitsAndLocks(t *testing.T) {
	holder, waiter := newSessionPair(t, accountsTable)
	holder.execute("BEGIN;" + incrementFirst)
	finish := waiter.startWaiting("BEGIN;" + incrementSecond + incrementFirst)
	holder.execute(fmt.Sprint("KILL QUERY ", waiter.id))
	require.Contains(t, finish()[0], "errno 1317")
	finish = waiter.startWaiting(incrementFirst + "COMMIT; SELECT n FROM t")
	holder.Close()
	require.Equal(t, []string{"11", "21", "30"}, finish())
}

func TestBranchHasItsOwnRowLocks(t *testing.T) {
	holder, other := newSessionPair(t, accountsTable+"; CALL mesh_branch('b')")
	holder.execute("USE `main@b`; BEGIN;" + incrementFirst)
	other.execute(incrementFirst + incrementFirst + "USE `main@b`")
	finish := other.startWaiting(incrementFirst + "SELECT n FROM t WHERE id = 1")
	holder.execute("COMMIT")
	require.Equal(t, []string{"12"}, finish())
}

// lockWorkload runs transactions that take their locks in one order, so that none may fail.
type lockWorkload struct {
	testSession
	random *rand.Rand
	counts *[6]atomic.Int64 // of the commits of each kind
}

func (w lockWorkload) query(format string, arguments ...any) string {
	rows, err := w.run(fmt.Sprintf(format, arguments...))
	assert.NoError(w.t, err)
	return strings.Join(rows, ",")
}

func (w lockWorkload) runTransaction(isRepeatable bool) {
	kind, id := w.random.IntN(len(w.counts)), 1+w.random.IntN(3)
	w.query("BEGIN; SELECT u FROM t WHERE id = 1")
	switch kind {
	case 0:
		balances := strings.Split(w.query("SELECT n FROM t WHERE id IN (%d, %d) ORDER BY id FOR UPDATE", id, id%3+1), ",")
		w.query("UPDATE t SET n = %s - 1 WHERE id = %d; UPDATE t SET n = %s + 1 WHERE id = %d", balances[0], min(id, id%3+1), balances[len(balances)-1], max(id, id%3+1))
	case 1:
		w.query("INSERT INTO invoice VALUES (%s + 1)", w.query("SELECT MAX(id) FROM invoice FOR UPDATE"))
	case 2:
		w.query("INSERT INTO tally (name, n) VALUES (%d, 1) ON DUPLICATE KEY UPDATE n = n + 1", w.counts[kind].Load()/3)
	case 3:
		w.query("UPDATE job SET run_count = run_count + 1 WHERE id = %s", w.query("SELECT id FROM job WHERE run_count = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"))
	case 4:
		w.query("SAVEPOINT s; INSERT INTO part (parent_id) VALUES (%d); ROLLBACK TO s; INSERT INTO part (parent_id) VALUES (%[1]d)", id)
	case 5:
		if !isRepeatable { // which alone locks an absent key
			w.query("INSERT IGNORE INTO flag VALUES (%d)", id)
		} else if w.query("SELECT id FROM flag WHERE id = %d FOR UPDATE", id) == "" {
			w.query("INSERT INTO flag VALUES (%d)", id)
		} else {
			w.query("DELETE FROM flag WHERE id = %d", id)
		}
	}
	assert.Equal(w.t, "60", w.query("SELECT SUM(n) FROM t"))
	if w.random.IntN(8) == 0 {
		w.query("ROLLBACK; UPDATE t SET n = n + id - 2")
	} else {
		w.query("COMMIT")
		w.counts[kind].Add(1)
	}
}

func TestConcurrentTransactionsKeepInvariants(t *testing.T) {
	t.Parallel()
	const clientCount, transactionCount = 8, 120
	for seed := range *lockSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			node := newTestNode(t)
			node.root.execute(accountsTable + `; CREATE TABLE invoice (id INT PRIMARY KEY); INSERT INTO invoice VALUES (0); CREATE TABLE flag LIKE invoice;
				CREATE TABLE tally (id INT AUTO_INCREMENT PRIMARY KEY, name INT UNIQUE, n INT); CREATE TABLE job (id INT PRIMARY KEY, run_count INT);
				INSERT INTO job WITH RECURSIVE s (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM s WHERE id < 400) SELECT id, 0 FROM s;
				CREATE TABLE parent (id INT PRIMARY KEY, n INT); INSERT INTO parent SELECT id, 0 FROM t;
				CREATE TABLE part (id INT AUTO_INCREMENT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent (id));
				CREATE TRIGGER count_part AFTER INSERT ON part FOR EACH ROW UPDATE parent SET n = n + 1 WHERE id = NEW.parent_id`)
			var counts [6]atomic.Int64
			var clients sync.WaitGroup
			for client := range uint64(clientCount) {
				workload, isRepeatable := lockWorkload{node.openSession(RootAccount, "main"), rand.New(rand.NewPCG(seed, client)), &counts}, seed%2 == 0
				if !isRepeatable {
					workload.execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
				}
				clients.Go(func() {
					for count := 0; count < transactionCount && !t.Failed(); count++ {
						workload.runTransaction(isRepeatable)
					}
				})
			}
			clients.Wait()
			getCount := func(kind int) string { return strconv.FormatInt(counts[kind].Load(), 10) }
			node.root.requireRows("SELECT SUM(n) FROM t", "60")
			node.root.requireRows("SELECT MAX(id) FROM invoice", getCount(1))
			node.root.requireRows("SELECT SUM(n) FROM tally", getCount(2))
			node.root.requireRows("SELECT SUM(run_count), MAX(run_count) FROM job", getCount(3)+" 1")
			node.root.requireRows("SELECT SUM(n) FROM parent UNION ALL SELECT COUNT(*) FROM part", getCount(4), getCount(4))
			node.root.requireRows("SELECT id FROM mesh_conflicts")
		})
	}
}
