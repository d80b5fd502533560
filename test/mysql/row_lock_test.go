package mysql_test

import (
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	lockSchema = `CREATE TABLE t (id INT PRIMARY KEY, n INT, u INT UNIQUE, k INT, KEY (k)); CREATE TABLE unrelated (id INT PRIMARY KEY);
		CREATE TABLE child (id INT PRIMARY KEY, t_id INT, FOREIGN KEY (t_id) REFERENCES t (id));
		CREATE TABLE part (id INT PRIMARY KEY, t_id INT, n INT, FOREIGN KEY (t_id) REFERENCES t (id) ON DELETE CASCADE ON UPDATE CASCADE);
		CREATE TABLE event (id INT PRIMARY KEY); CREATE TRIGGER count_event AFTER INSERT ON event FOR EACH ROW UPDATE t SET n = n + 1 WHERE id = 10;
		CREATE TABLE copy (id INT PRIMARY KEY, n INT); CREATE TABLE lookup (id INT PRIMARY KEY, n INT);
		CREATE TRIGGER look_up BEFORE INSERT ON lookup FOR EACH ROW SET NEW.n = (SELECT n FROM t WHERE id = 10)`
	lockRows = `DELETE FROM child; DELETE FROM event; DELETE FROM copy; DELETE FROM lookup; DELETE FROM t;
		INSERT INTO t VALUES (10, 0, 10, 1), (20, 0, 20, 2), (30, 0, 30, 3), (40, 0, 40, 4); INSERT INTO child VALUES (1, 30); INSERT INTO part VALUES (1, 20, 0)`
	lockState = `SELECT CONCAT_WS(' ', id, n, u, k) FROM t ORDER BY id; SELECT CONCAT_WS(' ', id, t_id) FROM child ORDER BY id;
		SELECT CONCAT_WS(' ', id, t_id, n) FROM part ORDER BY id; SELECT id FROM event ORDER BY id;
		SELECT CONCAT_WS(' ', id, n) FROM copy ORDER BY id; SELECT CONCAT_WS(' ', id, n) FROM lookup ORDER BY id`
	increment   = "UPDATE t SET n = n + 1 WHERE id = 10"
	copyRow     = "INSERT INTO copy SELECT 1, n FROM t WHERE id = 10"
	guardedCopy = "INSERT INTO copy SELECT 1, 1 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE k = 9)"
	upsert      = "INSERT INTO t VALUES (15, 1, 15, 9) ON DUPLICATE KEY UPDATE n = n + 1"
)

// lockPairs lists the statements of an open transaction, and those that another runs meanwhile.
var lockPairs = [][2]string{
	{increment, increment},
	{increment, "UPDATE t SET n = 5 WHERE id = 20"},
	{increment, "UPDATE t SET k = 7 WHERE id = 10 AND n = 1"},
	{increment, "UPDATE t SET k = 7 WHERE id = 10 AND n = 0"},
	{increment, "UPDATE t SET n = n + 1 WHERE k = 1"},
	{increment, "UPDATE t SET n = n + 1"},
	{increment, "UPDATE t SET k = 7 WHERE n = 1"},
	{increment, "UPDATE t SET n = 0 WHERE id = 10"},
	{increment, "UPDATE t JOIN part ON part.id = t.k SET t.n = t.n + 1"},
	{increment, "DELETE FROM t WHERE id = 10 AND n = 0"},
	{increment, "SELECT n FROM t WHERE id = 10 FOR UPDATE"},
	{increment, "SELECT n FROM t WHERE u = 10 LOCK IN SHARE MODE"},
	{increment, "SELECT id FROM t ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"},
	{increment, "SELECT id FROM t ORDER BY id LOCK IN SHARE MODE SKIP LOCKED"},
	{increment, "INSERT INTO t VALUES (10, 0, 11, 1) ON DUPLICATE KEY UPDATE n = n + 1"},
	{increment, "INSERT INTO t VALUES (11, 0, 10, 1) ON DUPLICATE KEY UPDATE n = n + 1"},
	{increment, "REPLACE INTO t VALUES (10, 7, 10, 1)"},
	{increment, "INSERT INTO child VALUES (2, 10)"},
	{increment, "INSERT INTO event VALUES (1), (2)"},
	{"INSERT INTO event VALUES (3)", "INSERT INTO event VALUES (1)"},
	{"SELECT n FROM t WHERE id = 20 FOR UPDATE; SAVEPOINT s;" + increment + "; ROLLBACK TO s", increment},
	{upsert, upsert},
	{upsert, "INSERT INTO t VALUES (15, 2, 16, 9)"},
	{upsert, "INSERT INTO t VALUES (16, 2, 15, 9)"},
	{upsert, "INSERT INTO t VALUES (16, 2, 16, 9)"},
	{upsert, "INSERT IGNORE INTO t VALUES (17, 2, 17, 9), (16, 2, 15, 9)"},
	{upsert, "REPLACE INTO t VALUES (16, 2, 15, 9)"},
	{upsert, "UPDATE t SET u = 15 WHERE id = 40"},
	{upsert, "UPDATE t SET id = 15 WHERE id = 40"},
	{upsert, "UPDATE t SET n = 7 WHERE id = 15"},
	{upsert, "DELETE FROM t WHERE k = 9"},
	{upsert, "SELECT n FROM t WHERE id = 15 FOR UPDATE"},
	{upsert, "SELECT COUNT(*) FROM t FOR UPDATE"},
	{upsert, "INSERT INTO child VALUES (2, 15)"},
	{"DELETE FROM t WHERE id = 10", increment},
	{"DELETE FROM t WHERE id = 10", "INSERT INTO t VALUES (10, 2, 11, 9)"},
	{"DELETE FROM t WHERE id = 10", "INSERT INTO t VALUES (11, 2, 10, 9)"},
	{"DELETE FROM t WHERE id = 10", "INSERT INTO child VALUES (2, 10)"},
	{"DELETE FROM t WHERE id = 20", "UPDATE part SET n = 1 WHERE id = 1"},
	{"DELETE FROM child WHERE id = 1", "DELETE FROM t WHERE id = 30"},
	{"UPDATE t SET id = 21 WHERE id = 20", "UPDATE t SET n = n + 1 WHERE u = 20"},
	{"UPDATE t SET id = 21 WHERE id = 20", "INSERT INTO part VALUES (2, 20, 0)"},
	{"UPDATE part SET n = 1 WHERE id = 1", "UPDATE t SET id = 21 WHERE id = 20"},
	{"UPDATE part SET t_id = 10 WHERE id = 1", "DELETE FROM t WHERE id = 20"},
	{"INSERT INTO child VALUES (2, 10)", "DELETE FROM t WHERE id = 10"},
	{"INSERT INTO child VALUES (2, 10)", "INSERT INTO child VALUES (3, 10)"},
	{"INSERT INTO part VALUES (2, 20, 0)", "DELETE FROM t WHERE id = 20"},
	{"INSERT INTO part VALUES (2, 20, 0)", "UPDATE t SET id = 21 WHERE id = 20"},
	{"SELECT n FROM t WHERE id = 10 LOCK IN SHARE MODE", "SELECT n FROM t WHERE id = 10 LOCK IN SHARE MODE"},
	{"SELECT n FROM t WHERE id = 10 LOCK IN SHARE MODE", increment},
	{"SELECT n FROM t WHERE k = 1 FOR UPDATE", increment},
	{"SELECT n FROM t WHERE id = 15 FOR UPDATE", upsert},
	{"SELECT n FROM t WHERE u = 15 FOR UPDATE", upsert},
	{"SELECT n FROM t WHERE k > 5 FOR UPDATE", upsert},
	{"SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE", "UPDATE t SET n = 1 WHERE id = 30"},
	{"SELECT MAX(id) FROM t FOR UPDATE; INSERT INTO t (id) VALUES (41)", "SELECT COUNT(*) FROM t WHERE id >= 40 FOR UPDATE"},
}

// inputPairs are lockPairs in which a write reads another table. Under READ COMMITTED, InnoDB's locks depend on the kind of statement, and meshdb takes none.
var inputPairs = [][2]string{
	{copyRow, increment},
	{copyRow, "DELETE FROM t WHERE id = 10"},
	{copyRow, "UPDATE t SET n = 5 WHERE id = 20"},
	{copyRow, "INSERT INTO copy SELECT 2, n FROM t WHERE id = 10"},
	{copyRow, "SELECT n FROM t WHERE id = 10 FOR UPDATE"},
	{increment, copyRow},
	{increment, "INSERT INTO copy SELECT id, n FROM t"},
	{increment, "INSERT INTO copy SELECT id, n FROM t WHERE k = 1"},
	{increment, "INSERT INTO lookup (id) VALUES (1)"},
	{increment, "UPDATE part SET n = (SELECT n FROM t WHERE id = 10) WHERE id = 1"},
	{"INSERT INTO lookup (id) VALUES (1)", increment},
	{"INSERT INTO lookup (id) VALUES (1)", "INSERT INTO lookup (id) VALUES (2)"},
	{"INSERT INTO copy SELECT id, n FROM t WHERE k = 1", increment},
	{"INSERT INTO copy SELECT 1, COUNT(*) FROM t", upsert},
	{guardedCopy, upsert},
	{upsert, guardedCopy},
	{"UPDATE part SET n = (SELECT n FROM t WHERE id = 10) WHERE id = 1", increment},
	{"UPDATE part JOIN t ON t.id = part.t_id SET part.n = t.n + 1 WHERE part.id = 1", "UPDATE t SET n = 5 WHERE id = 20"},
	{"UPDATE part JOIN t ON t.id = part.t_id SET part.n = t.n + 1 WHERE part.id = 1", "SELECT n FROM t WHERE id = 20 LOCK IN SHARE MODE"},
	{"DELETE FROM part WHERE id = 1 AND NOT EXISTS (SELECT 1 FROM t WHERE k = 9)", upsert},
	{upsert, "DELETE FROM part WHERE id = 1 AND NOT EXISTS (SELECT 1 FROM t WHERE k = 9)"},
}

// unrelatedStatements lists those that can wait in MariaDB for a neighbouring row, or for one that they do not change.
var unrelatedStatements = []string{"INSERT INTO t VALUES (16, 2, 16, 9)", "UPDATE t SET k = 7 WHERE n = 1"}

// runScript returns the first column of the rows of script's statements, and the number of each error.
func (s *session) runScript(script string) (results []string) {
	for statement := range strings.SplitSeq(script, ";") {
		rows, err := s.connection.QueryContext(s.ctx, statement)
		for err == nil && rows.Next() {
			var text sql.NullString
			names, _ := rows.Columns() // it fails only after Close
			assert.NoError(s.t, rows.Scan(append([]any{&text}, slices.Repeat([]any{new(any)}, len(names)-1)...)...))
			results = append(results, text.String)
		}
		if err == nil {
			err = errors.Join(rows.Err(), rows.Close())
		}
		if refusal, isRefusal := errors.AsType[*mysql.MySQLError](err); isRefusal {
			return append(results, fmt.Sprint("error ", refusal.Number))
		}
		assert.NoError(s.t, err, statement)
	}
	return results
}

type lockOutcome struct {
	Waits          bool
	Results, State []string
}

// runLockPair gives the waiter a snapshot from before the holder ends, so the outcome does not depend on when it starts to wait.
func runLockPair(holder, waiter *session, pair [2]string, end string) (outcome lockOutcome) {
	const begin = "BEGIN; SELECT id FROM unrelated"
	require.Empty(holder.t, holder.runScript(lockRows))
	holder.runScript("BEGIN;" + pair[0])
	timeout := "0"
	if strings.HasSuffix(pair[1], "SKIP LOCKED") { // MariaDB would take a skipped row for a timeout
		timeout = "600"
	}
	outcome.Results = waiter.runScript("SET innodb_lock_wait_timeout = " + timeout + ";" + begin + ";" + pair[1])
	if outcome.Waits = strings.HasSuffix(strings.Join(outcome.Results, ""), "error 1205"); outcome.Waits {
		waiter.runScript("ROLLBACK; SET innodb_lock_wait_timeout = 600;" + begin)
		results := make(chan []string)
		go func() { results <- waiter.runScript(pair[1]) }()
		require.Len(holder.t, holder.runScript("SELECT SLEEP(0.005);"+end), 1, pair)
		outcome.Results = <-results
	}
	outcome.State = append(holder.runScript(end), waiter.runScript("COMMIT;"+lockState)...)
	return outcome
}

func TestRowLocksMatchMariaDB(t *testing.T) {
	f := newFixture(t)
	var sessions [][2]*session
	for _, server := range []sqlServer{f.startMariaDB(), f.clinic} {
		holder := f.connect(server, "locks")
		require.Empty(t, holder.runScript(lockSchema))
		sessions = append(sessions, [2]*session{holder, f.connect(server, "locks")})
	}
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		for _, connected := range append(sessions[0][:], sessions[1][:]...) {
			connected.execute("SET SESSION TRANSACTION ISOLATION LEVEL " + level)
		}
		pairs := slices.Concat(lockPairs, inputPairs)
		if level == "READ COMMITTED" {
			pairs = slices.Concat(lockPairs, [][2]string{{copyRow, increment}, {guardedCopy, upsert}})
		}
		for _, pair := range pairs {
			for _, end := range []string{"COMMIT", "ROLLBACK"} {
				expected := runLockPair(sessions[0][0], sessions[0][1], pair, end)
				actual := runLockPair(sessions[1][0], sessions[1][1], pair, end)
				if !actual.Waits && slices.Contains(unrelatedStatements, pair[1]) {
					expected.Waits = false
				}
				assert.Equal(t, expected, actual, "%s: %q, %s", level, pair, end)
			}
		}
	}
}
