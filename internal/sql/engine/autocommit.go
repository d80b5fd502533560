package engine

import (
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/sql/backend"
	"meshdb/internal/storage/store"
)

// The numbers of lost races after which a short autocommit statement excludes the other writers of its tables; also sync; and
// every writer, so that it cannot lose.
const tableLockLossCount, serialLossCount, exclusiveLossCount = 3, 4, 7

// defaultLongStatementDuration is the execution time from which a statement is too long to repeat often, or to exclude sync.
// After one lost race it locks its tables, and merges with the commits that sync brings meanwhile as if they had waited for it.
// If those keep breaking its constraints or changing the schema, it excludes sync after all.
const defaultLongStatementDuration = 100 * time.Millisecond

// runAndCommit runs a statement as one commit, again if it loses a race.
func (s *Session) runAndCommit(ctx *sql.Context, properties backend.Statement, execute func() (resultSet, error)) (_ resultSet, err error) {
	defer func(accessMode string) {
		if s.transaction.Statement = (backend.Statement{}); err != nil && properties.IsReadOnly { // a refused write starts no transaction
			s.explicit.accessMode = accessMode
		}
	}(s.explicit.accessMode)
	properties.IsReadOnly = s.isReadOnly(ctx)
	s.explicit.accessMode, s.explicit.isolation = "", backend.Autocommit
	restoreSession := s.state.saveStatementEffects(ctx)
	var contendedTables []backend.TableIdentity
	initial, attemptCount := properties, 0
	for lossCount := 0; ; restoreSession() {
		s.transaction.StartAutocommitAttempt(attemptCount)
		attemptCount++
		isLong := false
		result, committed, err := s.commitAttempt(ctx, properties, contendedTables, func() (resultSet, error) {
			// go-mysql-server resolves a name under a mutex of its own, which DROP DATABASE takes under the store's lock.
			if properties.LockedBranch != nil {
				if _, err := s.transaction.TakeSnapshot(ctx, *properties.LockedBranch); err != nil {
					return resultSet{}, err
				}
			}
			start := time.Now()
			defer func() {
				isLong = properties.Lock == backend.LockNone && time.Since(start) >= s.engine.longStatementDuration
			}()
			return execute()
		})
		if err == nil {
			return result, s.acknowledgeResult(ctx, committed)
		} else if lockRequired, ok := errors.AsType[*backend.LockRequiredError](sql.UnwrapError(err)); ok {
			if properties.LockedBranch != nil {
				return result, backend.NewUnsupportedError("a statement that changes a branch and the node or another branch",
					"use one statement for each")
			}
			properties.LockedBranch = &lockRequired.BranchName
			continue
		} else if errors.Is(sql.UnwrapError(err), backend.ErrRowLocked) {
			properties, contendedTables = initial, nil
			continue
		} else if !errors.Is(err, store.ErrSerialization) || properties.Lock == backend.LockExclusive {
			return result, err
		}
		if lossCount++; isLong || lossCount >= tableLockLossCount {
			contendedTables = append(contendedTables, committed.ContendedTables...)
		}
		if (isLong || lossCount >= tableLockLossCount) && properties.WaitPolicy == backend.WaitForRowLocks && s.unlockWrittenTables == nil {
			properties.WaitPolicy = backend.ReturnOnRowLock
		}
		switch {
		case isLong && lossCount < serialLossCount:
			properties.MergesSyncedWrites = true
		case lossCount >= exclusiveLossCount:
			properties.Lock, properties.LockedBranch = backend.LockExclusive, &committed.BranchName
		case lossCount >= serialLossCount:
			properties.Lock, properties.LockedBranch = backend.LockSerial, &committed.BranchName
		}
	}
}

func (s *Session) commitAttempt(
	ctx *sql.Context, properties backend.Statement, lockedTables []backend.TableIdentity, execute func() (resultSet, error),
) (result resultSet, committed backend.CommitResult, err error) {
	defer s.memory.ReleaseCaches(s.memory.CountCaches())
	s.transaction.Rollback()
	unlock, err := s.transaction.LockTables(ctx, lockedTables, nil)
	if err != nil {
		return result, committed, err
	}
	defer unlock()
	defer s.transaction.Rollback()
	if result, err = s.runAttempt(ctx, properties, execute); err == nil {
		committed, err = s.commitLocally(ctx)
	}
	return result, committed, err
}
