package engine

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
)

// lockTables runs LOCK TABLES, which excludes the other sessions of this node. With only READ locks it starts a read-only
// transaction instead, whose snapshot gives mysqldump the consistency that it locks for, and stops no writer.
func (s *Session) lockTables(ctx *sql.Context, statement parsedStatement, tree *sqlparser.LockTables) (err error) {
	err = s.commitImplicitly(ctx)
	if s.releaseTableLocks(); err != nil {
		return err
	}
	s.transaction.Statement = backend.Statement{IsQuery: true, IsReadOnly: true}
	var names, writtenNames []backend.TableIdentity
	hasWriteLock := false
	for index := 0; err == nil && index < len(tree.Tables); index++ {
		found := backend.ListStoredTables(ctx, func() { // also checks the name and the privileges
			single := &sqlparser.LockTables{Tables: tree.Tables[index : index+1]}
			_, _, err = planbuilder.New(ctx, s.engine.executor.Analyzer.Catalog, nil).BindOnly(single, statement.text, nil)
		})
		if mode := tree.Tables[index].Lock; mode == sqlparser.LockWrite || mode == sqlparser.LockLowPriorityWrite {
			writtenNames, hasWriteLock = append(writtenNames, found...), true
		}
		names = append(names, found...)
	}
	s.transaction.Rollback()
	ctx.ClearWarnings()
	if err != nil {
		return err
	} else if hasWriteLock {
		s.unlockWrittenTables, err = s.transaction.LockTables(ctx, names, writtenNames)
	} else if err = s.transaction.WaitForTables(ctx, names); err == nil {
		s.explicit = explicitTransaction{isBegun: true, isReadLock: true}
		s.transaction.FixSnapshot()
	}
	return err
}

// unlockTables runs UNLOCK TABLES which, as in MySQL, ends the open transaction only after LOCK TABLES.
func (s *Session) unlockTables(ctx *sql.Context) error {
	if s.unlockWrittenTables == nil && !s.explicit.isReadLock {
		return nil
	}
	defer s.releaseTableLocks()
	return s.commitImplicitly(ctx)
}

func (s *Session) releaseTableLocks() {
	if unlock := s.unlockWrittenTables; unlock != nil {
		s.unlockWrittenTables = nil
		unlock()
	}
}

// runAfterTableLocks runs a statement, whose properties are set. If that takes the transaction's snapshot, it waits for the
// WRITE locks on its tables, and runs again. So does a statement whose snapshot is stale under its row locks.
func (s *Session) runAfterTableLocks(ctx *sql.Context, execute func() (resultSet, error)) (resultSet, error) {
	properties := s.transaction.Statement
	properties.CanRestart = !s.transaction.HasSnapshot()
	defer func() { s.transaction.Statement.CanRestart = false }()
	var names []backend.TableIdentity
	savepoint := s.transaction.CreateSavepoint()
	for restoreSession := s.state.saveStatementEffects(ctx); ; restoreSession() {
		s.transaction.Statement = properties
		result, err := execute()
		locked, isLocked := errors.AsType[*backend.TableLockedError](sql.UnwrapError(err))
		if !isLocked && s.transaction.IsStale(ctx, err) {
			if err = s.transaction.RestartStatement(ctx, savepoint); err == nil {
				continue
			}
		}
		if !isLocked {
			return result, s.rollbackIfLost(err)
		}
		names = append(names, locked.Name)
		if err := s.transaction.WaitForTables(ctx, names); err != nil {
			return resultSet{}, err
		}
	}
}
