package engine

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const invoiceSchema = `CREATE TABLE invoices (id BIGINT AUTO_INCREMENT PRIMARY KEY, number INT, KEY (number)); CREATE TABLE unindexed (id BIGINT AUTO_INCREMENT PRIMARY KEY, number INT);
	CREATE TABLE numbered LIKE invoices; CREATE TRIGGER assign BEFORE INSERT ON numbered FOR EACH ROW SET NEW.number = (SELECT COALESCE(MAX(number), 0) + 1 FROM numbered);
	CREATE FUNCTION get_number() RETURNS INT RETURN (SELECT COALESCE(MAX(number), 0) + 1 FROM invoices); CREATE VIEW all_invoices AS SELECT * FROM invoices`

// guardedInserts maps statements that never repeat a number to their tables.
var guardedInserts = map[string]string{
	"INSERT INTO invoices (number) SELECT 7 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM invoices WHERE number = 7)":           "invoices",
	"INSERT INTO main.invoices (number) SELECT * FROM (SELECT 7 AS n) d WHERE n NOT IN (SELECT number FROM all_invoices)":   "invoices",
	"INSERT INTO invoices (number) SELECT n FROM (SELECT 7 AS n) d LEFT JOIN invoices i ON i.number = n WHERE i.id IS NULL": "invoices",
	"INSERT INTO all_invoices (number) SELECT COALESCE(MAX(number), 0) + 1 FROM invoices":                                   "invoices",
	"INSERT INTO invoices (number) SELECT COUNT(*) FROM invoices":                                                           "invoices",
	"INSERT INTO invoices (number) VALUES (get_number())":                                                                   "invoices",
	"INSERT INTO unindexed (number) SELECT COALESCE(MAX(number), 0) + 1 FROM unindexed":                                     "unindexed",
	"INSERT INTO numbered (number) VALUES (0)":                                                                              "numbered",
}

func TestInsertLocksWhatItReadsOfItsOwnTable(t *testing.T) {
	for insert, table := range guardedInserts {
		for _, begin := range []string{"", "BEGIN;"} {
			holder, waiter := newSessionPair(t, invoiceSchema)
			holder.execute("BEGIN;" + insert)
			finish := waiter.startWaiting(begin + insert + "; COMMIT; SELECT COUNT(*) - COUNT(DISTINCT number) FROM " + table)
			holder.execute("COMMIT")
			require.Equal(t, []string{"0"}, finish(), insert)
		}
	}
}

func TestConcurrentGuardedInsertsRepeatNoNumber(t *testing.T) {
	for insert, table := range guardedInserts {
		node := newTestNode(t)
		node.root.execute(invoiceSchema)
		var clients sync.WaitGroup
		errs := make([]error, 4)
		for index := range errs {
			session := node.openSession(RootAccount, "main")
			clients.Go(func() {
				for round := 0; round < 10 && errs[index] == nil; round++ {
					_, errs[index] = session.run(fmt.Sprint([]string{"", "BEGIN;"}[index%2], insert, "; COMMIT"))
				}
			})
		}
		clients.Wait()
		require.Equal(t, make([]error, 4), errs, insert)
		node.root.requireRows("SELECT COUNT(*) - COUNT(DISTINCT number) FROM "+table, "0")
	}
}

func TestCopiesOfOneRowDoNotWait(t *testing.T) {
	first, second := newSessionPair(t, invoiceSchema+"; INSERT INTO invoices VALUES (1, 1), (2, 2)")
	for _, condition := range []string{"id = 1", "id = 2", "number = 1"} {
		for _, session := range []testSession{first, second} {
			session.execute("SET innodb_lock_wait_timeout = 0, autocommit = 0; INSERT INTO invoices (number) SELECT 100 FROM invoices WHERE " + condition)
		}
	}
	first.execute("COMMIT")
	second.requireRows("COMMIT; SELECT COUNT(*) FROM invoices", "8")
}
