package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollbackToSavepointEndsValidationOfUnchangedRow(t *testing.T) {
	const update, read = "UPDATE t SET n = n WHERE id = 2;", "SELECT n FROM t WHERE id = 2 FOR UPDATE;"
	for script, keepsLock := range map[string]bool{
		"SAVEPOINT s;" + update: false, update + "SAVEPOINT s;": true, "SAVEPOINT s;" + update + read: true, "SAVEPOINT s;" + read + update: true,
		"SAVEPOINT s;" + update + "SAVEPOINT s2;" + read + "ROLLBACK TO s2;": true,
	} {
		session, other := newSessionPair(t, accountsTable)
		other.ignoreRowLocks()
		session.execute("BEGIN;" + script + "ROLLBACK TO s; INSERT INTO t VALUES (5, 0, 5)")
		if other.execute("UPDATE t SET n = n + 1 WHERE id = 2"); keepsLock {
			session.requireError("COMMIT", 1213)
		} else {
			session.execute("COMMIT")
		}
	}
}

// Reading a lock from the write set allocates, so the allocation count bounds the number of locks read.
func TestRollbackToSavepointReadsOnlyNewLocks(t *testing.T) {
	const lockCount, iterationCount = 8000, 20
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (0)")
	for rowCount := 1; rowCount < lockCount; rowCount *= 2 {
		session.execute(fmt.Sprintf("INSERT INTO t SELECT id + %d FROM t", rowCount))
	}
	for _, prefix := range []string{"SAVEPOINT s;", ""} {
		countAllocations := func(heldCount int) float64 {
			session.execute(fmt.Sprintf("ROLLBACK; BEGIN; SAVEPOINT s; SELECT SUM(id) FROM t WHERE id < %d FOR UPDATE", heldCount))
			rowID := lockCount
			return testing.AllocsPerRun(iterationCount, func() {
				rowID++
				session.execute(fmt.Sprintf("%s SELECT id FROM t WHERE id = %d FOR UPDATE; ROLLBACK TO s", prefix, rowID))
			})
		}
		require.Less(t, countAllocations(lockCount), countAllocations(0)+lockCount/2, prefix)
	}
}
