package sqlengine

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sqlengine/backend"
)

// lockTables runs LOCK TABLES. No lock could exclude the writers on other nodes, so it takes none. READ locks
// start a read-only transaction instead, whose snapshot gives mysqldump the consistency that it locks for.
// Under a WRITE lock, statements commit as usual.
func (s *Session) lockTables(ctx *sql.Context, statement parsedStatement, tree *sqlparser.LockTables) (resultSet, error) {
	if err := s.commitImplicitly(ctx); err != nil {
		return resultSet{}, err
	}
	s.transaction.Statement = backend.Statement{IsQuery: true, IsReadOnly: true}
	result, err := s.collectResult(ctx, statement) // checks the names and privileges, and takes the snapshot
	if err != nil {
		return result, err
	}
	ctx.ClearWarnings() // that the tables are not lockable
	s.hasWriteLock = slices.ContainsFunc(tree.Tables, func(table *sqlparser.TableAndLockType) bool {
		return table.Lock == sqlparser.LockWrite || table.Lock == sqlparser.LockLowPriorityWrite
	})
	if !s.hasWriteLock {
		s.explicit = explicitTransaction{isBegun: true, accessMode: sqlparser.TxReadOnly, isReadLock: true}
	}
	return result, nil
}

// unlockTables runs UNLOCK TABLES which, as in MySQL, ends the open transaction only after LOCK TABLES.
func (s *Session) unlockTables(ctx *sql.Context) error {
	if !s.hasWriteLock && !s.explicit.isReadLock {
		return nil
	}
	s.hasWriteLock = false
	return s.commitImplicitly(ctx)
}

// warnOfWriteLock is for a query. Loading a dump only writes, but a client that reads under the lock
// expects the rows to stay as they are.
func (s *Session) warnOfWriteLock(ctx *sql.Context) {
	if s.hasWriteLock {
		ctx.Warn(mysql.ERNotSupportedYet, "LOCK TABLES ... WRITE excludes no other writer: use a transaction with SELECT ... FOR UPDATE")
	}
}
