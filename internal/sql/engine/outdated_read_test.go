package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In these tests the second session ignores the locks on the inputs of the first, as sync does.

func TestWriteThatFindsNoRowFailsInAnOutdatedRead(t *testing.T) {
	const setup = `CREATE TABLE pending (id INT PRIMARY KEY, state INT, KEY (state)); CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, source INT);
		CREATE TABLE one (id INT PRIMARY KEY); INSERT INTO one VALUES (1); INSERT INTO pending VALUES (1, 0), (2, 1), (3, 1), (4, 1)`
	for _, condition := range []string{"id = 1", "state = 0", "state + id = 1"} {
		for _, change := range []string{"DELETE FROM pending WHERE id = 1", "UPDATE pending SET id = 9, state = 2 WHERE id = 1"} {
			for _, statement := range []string{
				"DELETE FROM pending WHERE " + condition, "UPDATE pending SET state = 1 WHERE " + condition, "SELECT id FROM pending WHERE " + condition + " FOR UPDATE",
				"DELETE FROM pending WHERE id + 0 IN (SELECT id FROM one)", "DELETE pending FROM pending JOIN one USING (id)", "REPLACE INTO pending VALUES (1, 1)",
			} {
				first, second := newSessionPair(t, setup)
				second.ignoreRowLocks()
				first.execute("BEGIN; INSERT INTO ledger (source) SELECT id FROM pending WHERE " + condition)
				second.execute(change)
				_, err := first.run(statement + "; COMMIT")
				require.ErrorContains(t, err, "errno 1213", "%s; %s; %s", condition, change, statement)
				second.requireRows("SELECT COUNT(*) FROM ledger", "0")
			}
		}
	}
}

func TestInsertsRepeatAnOutdatedLookup(t *testing.T) {
	const lookup = "(SELECT n FROM ward WHERE id = 1)"
	for _, body := range []string{
		"SET NEW.n = " + lookup, "BEGIN IF " + lookup + " > 0 THEN SET NEW.n = 1; END IF; END", "SET NEW.n = look_up()", "INSERT INTO setting SELECT NEW.id FROM ward WHERE id = 1",
		"BEGIN DECLARE found INT; SELECT n INTO found FROM ward WHERE id = 1; SET NEW.n = found; END", "UPDATE bed SET n = " + lookup + " WHERE id = 100",
	} {
		first, second := newSessionPair(t, wardSchema+"; CREATE FUNCTION look_up() RETURNS INT RETURN "+lookup)
		first.execute("DELIMITER //\nCREATE TRIGGER fill BEFORE INSERT ON log FOR EACH ROW " + body + "//")
		second.ignoreRowLocks()
		first.execute("BEGIN")
		for _, id := range []string{"1", "2", "3"} {
			_, err := first.run("INSERT INTO log VALUES (" + id + ", 0)")
			require.NoError(t, err, body)
			second.execute("UPDATE ward SET n = n + 1 WHERE id = 1")
		}
		first.requireRows("COMMIT; SELECT COUNT(*) FROM log", "3")
	}
}

// Two transactions pay one item in each combination of statements. The second runs and commits between the statements of the first.
func TestConcurrentTransactionsPayOnce(t *testing.T) {
	const setup = `CREATE TABLE orders (id INT PRIMARY KEY); CREATE TABLE paid (id INT PRIMARY KEY); CREATE TABLE counter (id INT PRIMARY KEY, n INT);
		CREATE TABLE pending (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE);
		CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, item INT, KEY (item)); INSERT INTO counter VALUES (1, 0)`
	const unpaid = " FROM pending WHERE NOT EXISTS (SELECT 1 FROM paid WHERE paid.id = pending.id)"
	first, second := newSessionPair(t, setup)
	second.ignoreRowLocks()
	for _, session := range []testSession{first, second} {
		session.execute("CREATE TEMPORARY TABLE items (id INT)")
	}
	for _, payment := range []string{
		"INSERT INTO ledger (item) SELECT id" + unpaid, "DELETE FROM items; INSERT INTO items SELECT id" + unpaid + "; INSERT INTO ledger (item) SELECT id FROM items",
		"SET @item = (SELECT id" + unpaid + "); INSERT INTO ledger (item) SELECT @item FROM DUAL WHERE @item > 0",
	} {
		for _, between := range []string{"", "UPDATE counter SET n = n + 1;", "SELECT n FROM counter;", "SELECT id FROM ledger;", "SELECT id FROM orders FOR UPDATE;"} {
			for _, record := range []string{
				"DELETE FROM orders", "DELETE FROM orders WHERE id IN (SELECT id FROM pending)", "INSERT IGNORE INTO paid VALUES (1)", "INSERT INTO paid SELECT id" + unpaid,
				"INSERT INTO paid SELECT * FROM (SELECT id AS item" + unpaid + ") d ON DUPLICATE KEY UPDATE id = item",
			} {
				first.execute("DELETE FROM ledger; DELETE FROM paid; DELETE FROM orders; INSERT INTO orders VALUES (1); INSERT INTO pending VALUES (1); BEGIN;" + payment)
				second.execute("SET autocommit = 0;" + payment + ";" + between + record + "; SET autocommit = 1")
				_, err := first.run(between + record + "; COMMIT")
				require.ErrorContains(t, err, "errno 1213", payment+";"+between+record)
				second.requireRows("SELECT COUNT(*) FROM ledger", "1")
			}
		}
	}
	second.execute("UNLOCK TABLES")
	const guardedPayment = "INSERT INTO ledger (item) SELECT 7 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM ledger WHERE item = 7);"
	for _, later := range []string{"UPDATE counter SET n = n + 1", "UPDATE counter SET n = (SELECT COUNT(*) FROM ledger)"} {
		first.execute("DELETE FROM ledger; BEGIN;" + guardedPayment)
		finish := second.startWaiting("BEGIN;" + guardedPayment + "UPDATE counter SET n = n + 1; COMMIT; SELECT COUNT(*) FROM ledger")
		first.execute(later + "; COMMIT")
		require.Equal(t, []string{"1"}, finish())
	}
}

func TestLockEndsTheRepetitionOfAnOutdatedRead(t *testing.T) {
	for _, statement := range []string{countBeds, "INSERT INTO log VALUES (2, (" + countBeds + "))", "UPDATE ward SET n = count_beds() WHERE id = 2"} {
		first, second := newSessionPair(t, wardSchema)
		first.execute("BEGIN; INSERT INTO log SELECT 1, COUNT(*) FROM bed")
		second.ignoreRowLocks().execute("SET autocommit = 0;" + lockWard + addBed + "COMMIT")
		first.requireError(lockWard+statement, 1213)
	}
}

func TestGuardNeverMissesAnEarlierCommit(t *testing.T) {
	const setup = `CREATE TABLE ledger (item INT); CREATE TABLE paid (id INT AUTO_INCREMENT PRIMARY KEY, item INT, KEY (item)); CREATE TABLE audit (n INT)`
	const payment = "INSERT INTO ledger SELECT 1 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM paid WHERE item = 1);"
	for _, test := range []struct{ audited, statements string }{
		{"item = 2", payment}, {"TRUE", "DO GET_LOCK('item', 0);" + payment}, {"TRUE", payment + "INSERT INTO paid (item) VALUES (1)"},
		{"item < 5", "INSERT INTO paid (item) VALUES (7);" + payment},
	} {
		first, second := newSessionPair(t, setup)
		first.execute("BEGIN; INSERT INTO audit SELECT COUNT(*) FROM paid WHERE " + test.audited)
		second.ignoreRowLocks().execute(payment + "INSERT INTO paid (item) VALUES (1), (2)")
		first.requireError(test.statements, 1213)
		first.requireRows("COMMIT; SELECT COUNT(*) FROM ledger", "1")
	}
}

func TestFirstQueryAfterJoinedUpdateMissesNoCommit(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(wardSchema)
	peer := node.newPeer()
	node.root.execute("BEGIN; UPDATE ward JOIN bed ON bed.ward_id + 0 = ward.id + 100 SET ward.n = 1")
	peer.root.execute(addBed)
	node.syncWith(peer)
	node.root.requireError(countBeds, 1213)
}
