package mysql_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var interleavingSeedCount = flag.Uint64("interleaving-seeds", 30, "the number of seeds of TestInterleavedTransactionsMatchMariaDB")
var firstInterleavingSeed = flag.Uint64("first-interleaving-seed", 0, "the first seed of TestInterleavedTransactionsMatchMariaDB")

const (
	interleavingSchema = `CREATE TABLE setting (id INT PRIMARY KEY); CREATE TABLE ward (id INT PRIMARY KEY, n INT); CREATE TABLE job (id INT PRIMARY KEY, ward_id INT);
		CREATE TABLE bed (id INT PRIMARY KEY, ward_id INT, room INT, n INT, KEY (ward_id), KEY (room)); CREATE TABLE log (id INT PRIMARY KEY, n INT);
		CREATE VIEW open_bed AS SELECT * FROM bed WHERE n < 50; CREATE TABLE request (id INT PRIMARY KEY, ward_id INT);
		CREATE TRIGGER count_beds AFTER INSERT ON request FOR EACH ROW UPDATE ward SET n = (SELECT COUNT(*) FROM bed WHERE ward_id = NEW.ward_id) WHERE id = NEW.ward_id`
	interleavingRows = `DELETE FROM ward; DELETE FROM bed; DELETE FROM job; DELETE FROM log; DELETE FROM request; INSERT INTO ward VALUES (1, 0), (2, 0), (3, 0);
		INSERT INTO bed VALUES (1, 1, 1, 0), (2, 2, 2, 0), (3, 3, 3, 0); INSERT INTO job VALUES (1, 1)`
	interleavingState = `SELECT CONCAT_WS(' ', id, n) FROM ward ORDER BY id; SELECT CONCAT_WS(' ', id, ward_id, room, n) FROM bed ORDER BY id;
		SELECT CONCAT_WS(' ', id, n) FROM log ORDER BY id; SELECT id FROM job ORDER BY id`
)

// In these statements, $id is a new key, and $a and $b are from 1 to 3.
var (
	plainReads = []string{"SELECT id FROM setting", "SELECT COUNT(*) FROM bed WHERE ward_id = $a", "SELECT SUM(n) FROM ward"}
	// Each of currentStatements must use the latest rows.
	currentStatements = []string{
		"INSERT INTO bed VALUES ($id, $a, $b, 0)", "INSERT INTO bed VALUES ($id, $b, $a, 1)", "INSERT INTO job VALUES ($id, $a)", "INSERT INTO log VALUES ($id, 0)",
		"INSERT INTO request VALUES ($id, $a)", "DELETE FROM bed WHERE room = $a", "UPDATE ward SET n = n + 1 WHERE id = $a",
		"SELECT n FROM ward WHERE id = $a FOR UPDATE", "SELECT id FROM bed WHERE ward_id = $a OR room = $b ORDER BY id FOR UPDATE",
		"SELECT id FROM open_bed WHERE ward_id = $a ORDER BY id LOCK IN SHARE MODE",
		"UPDATE bed SET n = n + 1 WHERE ward_id = $a OR room = $b", "UPDATE bed SET n = n + 2 WHERE ward_id IN (SELECT id FROM ward WHERE id > $a)",
		"UPDATE bed JOIN ward ON ward.id = bed.ward_id SET bed.n = bed.n + ward.n + 1 WHERE ward.id = $a",
		"DELETE bed FROM bed JOIN ward ON ward.id = bed.ward_id WHERE ward.id = $a AND bed.room = $b",
		"UPDATE ward SET n = (SELECT COUNT(*) FROM bed WHERE ward_id = $a) WHERE id = $a", "UPDATE open_bed SET n = n + 4 WHERE room + 0 = $a",
		"INSERT INTO log SELECT $id, COUNT(*) FROM bed", "INSERT INTO log SELECT $id, 1 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM bed WHERE ward_id = $a AND room = $b)",
		"INSERT INTO log VALUES ($id, (SELECT MAX(id) FROM bed))", "SELECT id FROM job ORDER BY id FOR UPDATE SKIP LOCKED",
	}
)

// claimWithSubquery is a plain read of bed.
const claimWithSubquery = "SELECT id FROM job WHERE EXISTS (SELECT 1 FROM bed WHERE bed.ward_id = job.ward_id) ORDER BY id FOR UPDATE SKIP LOCKED"

// mirroredConnection runs one transaction at a time on meshdb and on MariaDB.
type mirroredConnection struct {
	actual, expected     *session
	isOpen, isRepeatable bool
	// hasMovedSnapshot is true once a statement after a plain read can have moved meshdb's snapshot, which InnoDB keeps.
	hasPlainRead, hasMovedSnapshot bool
}

func (c *mirroredConnection) endTransaction(statement string) {
	require.Equal(c.actual.t, c.expected.runScript(statement), c.actual.runScript(statement), statement)
	*c = mirroredConnection{actual: c.actual, expected: c.expected}
}

// runStatement rolls both transactions back, and returns false, if either server would wait or meshdb has lost a race.
func (c *mirroredConnection) runStatement(statement string, trace []string) (isCompared bool) {
	isAborted := func(results []string) bool {
		return slices.Contains(results, "error 1205") || slices.Contains(results, "error 1213")
	}
	actual := c.actual.runScript(statement)
	if strings.HasSuffix(statement, "SKIP LOCKED") { // MariaDB would take a skipped row for a timeout
		statement = "SET STATEMENT innodb_lock_wait_timeout = 600 FOR " + statement
		require.NotContains(c.actual.t, actual, "error 1205", statement)
	}
	if !isAborted(actual) {
		if expected := c.expected.runScript(statement); !isAborted(expected) {
			require.Equal(c.actual.t, expected, actual, strings.Join(trace, "\n"))
			return true
		}
	}
	c.endTransaction("ROLLBACK")
	return false
}

func (c *mirroredConnection) chooseStatement(random *rand.Rand) string {
	isRead := random.IntN(4) == 0
	switch {
	case !c.isOpen:
		c.isOpen, c.isRepeatable = true, random.IntN(4) > 0
		return "SET TRANSACTION ISOLATION LEVEL " + map[bool]string{false: "READ COMMITTED", true: "REPEATABLE READ"}[c.isRepeatable] + "; BEGIN"
	case isRead && !c.hasPlainRead && random.IntN(4) == 0:
		c.hasPlainRead, c.hasMovedSnapshot = c.isRepeatable, c.isRepeatable
		return claimWithSubquery
	case isRead && !c.hasMovedSnapshot:
		c.hasPlainRead = c.isRepeatable
		return plainReads[random.IntN(len(plainReads))]
	}
	c.hasMovedSnapshot = c.hasPlainRead
	return currentStatements[random.IntN(len(currentStatements))]
}

// One goroutine drives both connections, and no statement waits, so a seed fixes the whole run.
func TestInterleavedTransactionsMatchMariaDB(t *testing.T) {
	f := newFixture(t)
	reference := f.startMariaDB()
	// InnoDB purges rows and updates statistics in the background, which would change the rows that it locks. An open snapshot stops the purge.
	f.connect(reference, "locks").execute("SET GLOBAL innodb_stats_auto_recalc = 0", "START TRANSACTION WITH CONSISTENT SNAPSHOT")
	var connections [2]mirroredConnection
	for index := range connections {
		connections[index] = mirroredConnection{actual: f.connect(f.clinic, "locks"), expected: f.connect(reference, "locks")}
		connections[index].endTransaction("SET innodb_lock_wait_timeout = 0")
	}
	connections[0].endTransaction(interleavingSchema)
	statementCount, comparedCount := 0, 0
	for seed := *firstInterleavingSeed; seed < *firstInterleavingSeed+*interleavingSeedCount; seed++ {
		random, trace := rand.New(rand.NewPCG(seed, 0)), []string{fmt.Sprint("seed ", seed)}
		connections[0].endTransaction(interleavingRows)
		for step := range 120 {
			index := min(1, random.IntN(4)) // the second connection commits while the first stays open
			connection := &connections[index]
			if connection.isOpen && random.IntN(6-4*index) == 0 {
				trace = append(trace, fmt.Sprint(index, ": COMMIT"))
				connection.endTransaction("COMMIT")
				continue
			}
			statement := strings.NewReplacer("$id", fmt.Sprint(10+step), "$a", fmt.Sprint(1+random.IntN(3)), "$b", fmt.Sprint(1+random.IntN(3))).
				Replace(connection.chooseStatement(random))
			trace = append(trace, fmt.Sprint(index, ": ", statement))
			if statementCount++; connection.runStatement(statement, trace) {
				comparedCount++
			} else {
				trace = append(trace, fmt.Sprint(index, ": ROLLBACK"))
			}
		}
		connections[1].endTransaction("COMMIT")
		connections[0].endTransaction("COMMIT")
		require.Equal(t, connections[0].expected.runScript(interleavingState), connections[0].actual.runScript(interleavingState), strings.Join(trace, "\n"))
	}
	t.Logf("%d of %d statements were compared", comparedCount, statementCount)
	require.Greater(t, comparedCount, statementCount*3/4, "too many statements ended in a rollback")
}
