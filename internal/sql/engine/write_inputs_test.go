package engine

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const inputSchema = wardSchema + `; INSERT INTO log VALUES (1, 0); CREATE TABLE request (id INT PRIMARY KEY, n INT);
	CREATE TRIGGER look_up BEFORE INSERT ON request FOR EACH ROW SET NEW.n = count_beds();
	CREATE TRIGGER store_count AFTER INSERT ON setting FOR EACH ROW UPDATE log SET n = (SELECT COUNT(*) FROM bed) - 51 WHERE id = 1;
	DELIMITER //
	CREATE FUNCTION store_count() RETURNS INT BEGIN DECLARE total INT; SELECT COUNT(*) INTO total FROM bed; UPDATE log SET n = total - 51 WHERE id = 1; RETURN 1; END//`

// inputWrites lists writes that store the number of beds of ward 1, which storedTotal returns.
var inputWrites = []string{
	"REPLACE INTO log SELECT 1, COUNT(*) FROM bed WHERE ward_id = 1", "INSERT INTO log VALUES (2, count_beds())", "INSERT INTO request (id) VALUES (1)",
	"INSERT INTO setting VALUES (1)", "UPDATE log SET n = (" + countBeds + ")", "UPDATE log JOIN bed ON bed.ward_id = log.id SET log.n = 1", "DO store_count()",
	"UPDATE log SET n = 1 WHERE id IN (SELECT ward_id FROM bed WHERE ward_id = 1 OR room = 1)", "INSERT INTO log SELECT 2, 1 FROM bed WHERE room + 0 = 1",
	"INSERT INTO log VALUES (1, 0) ON DUPLICATE KEY UPDATE n = (" + countBeds + ")",
}

const storedTotal = "SELECT SUM(n) FROM (SELECT n FROM log UNION ALL SELECT n FROM request) d"

func TestWriteLocksItsInputsUntilTheCommit(t *testing.T) {
	for _, write := range inputWrites {
		holder, other := newSessionPair(t, inputSchema)
		holder.execute("BEGIN;" + write)
		other.execute("SET innodb_lock_wait_timeout = 0;" + countBeds + " FOR SHARE")
		_, err := other.run(addBed)
		require.ErrorContains(t, err, "errno 1205", write)
		holder.execute("ROLLBACK; SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN;" + write)
		other.execute(addBed)
	}
}

func TestWriteWaitsForTheWriterOfItsInput(t *testing.T) {
	for _, write := range inputWrites {
		for _, begin := range []string{"", "BEGIN;", "BEGIN; UPDATE ward SET n = 1; SELECT id FROM setting;"} {
			holder, waiter := newSessionPair(t, inputSchema)
			holder.execute("BEGIN;" + addBed)
			finish := waiter.startWaiting(begin + write + "; COMMIT;" + storedTotal)
			holder.execute("COMMIT")
			require.Equal(t, []string{"1"}, finish(), begin+write)
		}
	}
}

func TestReadCommittedAppliesToAutocommitWrites(t *testing.T) {
	for _, setting := range []string{"SET TRANSACTION", "SET SESSION TRANSACTION"} {
		holder, other := newSessionPair(t, inputSchema)
		holder.execute("BEGIN;" + addBed)
		other.requireRows("SET innodb_lock_wait_timeout = 0;"+setting+" ISOLATION LEVEL READ COMMITTED;"+inputWrites[0]+";"+storedTotal, "0")
	}
}

func TestStatementCanBeRepeatedAfterATimeout(t *testing.T) {
	for _, statement := range append([]string{countBeds + " FOR UPDATE;" + inputWrites[0]}, inputWrites...) {
		holder, waiter := newSessionPair(t, inputSchema)
		holder.execute("BEGIN;" + addBed)
		waiter.execute("SET innodb_lock_wait_timeout = 0; BEGIN; UPDATE ward SET n = 1")
		waiter.requireError(statement, 1205)
		holder.execute("COMMIT")
		waiter.requireRows(statement+";"+storedTotal, "1")
	}
}

func TestWriteLocksNoInputOfAnotherStore(t *testing.T) {
	for _, write := range []string{
		"INSERT INTO `main@b`.log SELECT id, n FROM bed", "USE `main@b`; INSERT INTO log SELECT id, n FROM main.bed", "UPDATE `main@b`.log SET n = count_beds()",
		"CREATE TEMPORARY TABLE copied (id INT); INSERT INTO copied SELECT id FROM bed",
	} {
		holder, other := newSessionPair(t, inputSchema)
		holder.execute("CALL mesh_branch('b'); BEGIN;" + write)
		other.execute("SET innodb_lock_wait_timeout = 0;" + addBed)
	}
	holder, other := newSessionPair(t, inputSchema)
	holder.execute("CALL mesh_branch('b'); USE `main@b`; BEGIN;" + inputWrites[0])
	other.requireError("SET innodb_lock_wait_timeout = 0; USE `main@b`;"+addBed, 1205)
}

func TestInputLocksCoverOnlyTheKeysThatWereRead(t *testing.T) {
	holder, other := newSessionPair(t, wardSchema)
	holder.execute(`BEGIN; INSERT INTO log SELECT id, n FROM bed WHERE room = 100; UPDATE ward JOIN bed ON bed.id = ward.id + 100 SET ward.n = 1 WHERE ward.id = 1;
		INSERT INTO log SELECT 1, 1 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM bed WHERE ward_id = 2)`)
	other.execute("SET innodb_lock_wait_timeout = 0; UPDATE bed SET n = 1 WHERE id = 102; UPDATE ward SET n = 2 WHERE id = 2;" + addBed)
	other.requireError("UPDATE bed SET n = 1 WHERE id = 100", 1205)
	other.requireError("UPDATE bed SET n = 1 WHERE id = 101", 1205)
}

// Each transaction first takes a lock of its own, which it cannot release to end a deadlock.
func TestConcurrentWritesWithInputsGetNoDeadlockError(t *testing.T) {
	for _, write := range []string{
		"UPDATE ward JOIN bed ON bed.id = ward.id + 100 SET ward.n = ward.n + 1 WHERE ward.id = 1", "UPDATE ward SET n = n + 1 WHERE id IN (SELECT id - 99 FROM bed WHERE room = 100)",
		"INSERT INTO request VALUES (1)", "INSERT INTO visit VALUES (1)",
	} {
		node := newTestNode(t)
		node.root.execute(wardSchema + `; CREATE TABLE request (n INT); CREATE TABLE visit (ward_id INT, KEY (ward_id));
			CREATE TRIGGER look_up BEFORE INSERT ON request FOR EACH ROW SET NEW.n = (SELECT n FROM ward WHERE id = 1);
			CREATE TRIGGER increment AFTER INSERT ON request FOR EACH ROW UPDATE ward SET n = NEW.n + 1 WHERE id = 1;
			CREATE TRIGGER recount AFTER INSERT ON visit FOR EACH ROW UPDATE ward SET n = (SELECT COUNT(*) FROM visit WHERE ward_id = 1) WHERE id = 1`)
		var clients sync.WaitGroup
		errs := make([]error, 4)
		for index := range errs {
			session := node.openSession(RootAccount, "main")
			clients.Go(func() {
				for round := 0; round < 20 && errs[index] == nil; round++ {
					_, errs[index] = session.run(strings.Join([]string{"BEGIN", fmt.Sprintf("INSERT INTO log VALUES (%d, 0)", index*100+round), write, "COMMIT"}, ";"))
				}
			})
		}
		clients.Wait()
		require.Equal(t, make([]error, 4), errs, write)
		node.root.requireRows("SELECT SUM(n) FROM ward", "80")
	}
}

func TestTableLockCannotChangeTheInputsOfAnOpenTransaction(t *testing.T) {
	for _, write := range append([]string{countBeds + " FOR UPDATE; UPDATE log SET n = 5"}, inputWrites...) {
		for lockedTable, isInput := range map[string]bool{"bed": true, "ward": false} {
			holder, other := newSessionPair(t, inputSchema)
			holder.execute("UPDATE log SET n = 9; INSERT INTO bed (id, ward_id, room) VALUES (900, 1, 1); BEGIN;" + write)
			if other.execute("LOCK TABLES " + lockedTable + " WRITE"); isInput {
				other.execute(addBed)
			}
			other.execute("UNLOCK TABLES")
			if _, err := holder.run("COMMIT"); isInput {
				require.ErrorContains(t, err, "errno 1213", write)
			} else {
				require.NoError(t, err, write)
			}
		}
	}
}
