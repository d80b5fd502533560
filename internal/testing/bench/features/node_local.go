package features

import (
	"context"
	"database/sql"
	"fmt"

	"meshdb/internal/base/concurrent"
)

// lockingConnectionCount connections together run one locking transaction for each rowsPerLockingTransaction rows of a bulk commit.
const lockingConnectionCount, rowsPerLockingTransaction = 4, 50

func (s *suite) runTransaction(run func(*sql.Tx) error) error {
	ctx, rollback := context.WithCancel(s.ctx)
	defer rollback()
	transaction, err := s.server.database.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	return runSteps(func() error { return run(transaction) }, transaction.Commit)
}

func (s *suite) measureRowLocks() error {
	transactionCount := s.bulkRowCount / rowsPerLockingTransaction
	allocateNumber := func(transaction *sql.Tx) (err error) {
		var number int
		if err = transaction.QueryRowContext(s.ctx, "SELECT number FROM invoice_counter WHERE id = 1 FOR UPDATE").Scan(&number); err == nil {
			_, err = transaction.ExecContext(s.ctx, fmt.Sprintf("UPDATE invoice_counter SET number = %d WHERE id = 1", number+1))
		}
		return err
	}
	return runSteps(s.execute(s.server, "CREATE TABLE invoice_counter (id INT PRIMARY KEY, number INT)", "INSERT INTO invoice_counter VALUES (1, 0)"), func() error {
		return s.measureRequest(&Result{Name: "row_locks", Count: int64(transactionCount)}, func() error {
			return concurrent.RunOnWorkers(s.ctx, lockingConnectionCount, transactionCount, func(int) error { return s.runTransaction(allocateNumber) })
		}, s.checkPairs("SELECT id, number FROM invoice_counter", map[string]string{"1": fmt.Sprint(transactionCount)}))
	})
}

// measureLocalTables fills a temporary table, and copies it to a node-local one.
func (s *suite) measureLocalTables() error {
	fillTables := func(transaction *sql.Tx) error {
		for _, statement := range []string{
			"CREATE TEMPORARY TABLE numbers SELECT id FROM (WITH RECURSIVE d (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM d WHERE n < 399) " +
				fmt.Sprint("SELECT a.n * 400 + b.n AS id FROM d a, d b WHERE a.n * 400 + b.n < ", s.bulkRowCount, ") AS pairs"),
			"INSERT INTO page_cache SELECT id, MD5(id) FROM numbers", "DROP TEMPORARY TABLE numbers",
		} {
			if _, err := transaction.ExecContext(s.ctx, statement); err != nil {
				return err
			}
		}
		return nil
	}
	checkRowCount := func(source member, expectedCount int) func() error {
		return func() error {
			pages, err := s.readPairs(source, "SELECT id, body FROM page_cache")
			if err != nil {
				return err
			}
			return checkEqual("the rows of page_cache on "+source.Name, len(pages), expectedCount)
		}
	}
	const creation = "CREATE TABLE page_cache (id INT PRIMARY KEY, body TEXT) COMMENT 'mesh:local'"
	return runSteps(s.execute(s.server, creation), func() error {
		return s.measureRequest(&Result{Name: "local_tables", Count: int64(s.bulkRowCount)}, func() error { return s.runTransaction(fillTables) },
			s.syncLaptop, checkRowCount(s.server, s.bulkRowCount), checkRowCount(s.laptop, 0))
	})
}
