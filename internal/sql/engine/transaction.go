package engine

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/causal"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/valuestore"
)

// explicitTransaction is the state that BEGIN and SAVEPOINT create.
type explicitTransaction struct {
	isBegun    bool
	isReadLock bool // begun by LOCK TABLES
	// accessMode is sqlparser.TxReadOnly, TxReadWrite, or empty for the session's. SET TRANSACTION sets it early.
	accessMode string
	// isolation is backend.Autocommit for the session's level. It is set like accessMode.
	isolation  backend.Isolation
	savepoints []namedSavepoint // oldest first
}

type namedSavepoint struct {
	name  string
	state backend.Savepoint
}

func isAutocommit(ctx *sql.Context) bool {
	return getVariable[int8](ctx, sql.AutoCommitSessionVar) != 0
}

const readOnlyVariable = "transaction_read_only"

// isReadOnly reports whether the open transaction, or else the next one, refuses writes.
func (s *Session) isReadOnly(ctx *sql.Context) bool {
	if s.explicit.isReadLock {
		return true
	} else if s.explicit.accessMode != "" {
		return s.explicit.accessMode == sqlparser.TxReadOnly
	}
	return getVariable[int8](ctx, readOnlyVariable) != 0
}

// getIsolation returns the isolation of the next statement.
func (s *Session) getIsolation(ctx *sql.Context) backend.Isolation {
	if !s.isInTransaction(ctx) {
		return backend.Autocommit
	}
	return s.getIsolationLevel(ctx)
}

// locksInputs returns backend.Statement.LocksInputs for the next write of a stored table. As in InnoDB, the level also applies with autocommit.
func (s *Session) locksInputs(ctx *sql.Context) bool {
	return s.getIsolationLevel(ctx) == backend.RepeatableRead
}

// getIsolationLevel returns the level that the client has set for the open transaction, or else the next one.
func (s *Session) getIsolationLevel(ctx *sql.Context) backend.Isolation {
	switch {
	case s.explicit.isReadLock:
		return backend.RepeatableRead
	case s.explicit.isolation != backend.Autocommit:
		return s.explicit.isolation
	}
	return parseIsolation(getVariable[string](ctx, "transaction_isolation"))
}

// parseIsolation gives READ UNCOMMITTED the next stronger level.
func parseIsolation(level string) backend.Isolation {
	if strings.HasSuffix(strings.ToUpper(level), "COMMITTED") {
		return backend.ReadCommitted
	}
	return backend.RepeatableRead
}

// rollbackIfLost returns err, the error of a statement. As in MySQL, error 1213 ends the open transaction.
func (s *Session) rollbackIfLost(err error) error {
	if err != nil && errors.Is(sql.UnwrapError(err), store.ErrSerialization) {
		s.rollback()
	}
	return err
}

// isInTransaction reports whether the next statement's changes will wait for COMMIT.
func (s *Session) isInTransaction(ctx *sql.Context) bool {
	return s.explicit.isBegun || !isAutocommit(ctx)
}

// HasUncommittedChanges reports whether Close would roll back a write.
func (s *Session) HasUncommittedChanges() bool {
	s.commandMutex.Lock()
	defer s.commandMutex.Unlock()
	return s.transaction.HasWrites()
}

// releaseUnusedSnapshots runs after each statement. As in MySQL, a transaction's snapshot dates from its
// first use of a table.
func (s *Session) releaseUnusedSnapshots() {
	if s.transaction.HasSnapshot() && s.isInTransaction(&sql.Context{Context: context.Background(), Session: s.state}) {
		s.transaction.CloseCursors()
	} else {
		s.transaction.Rollback()
	}
}

// releaseUnreadSnapshot follows a failed statement. As in MySQL, one that fails during planning opens no transaction.
func (s *Session) releaseUnreadSnapshot(hadSnapshot bool) {
	if !hadSnapshot && s.planRoot == nil {
		s.transaction.Rollback()
	}
}

// controlTransaction runs tree and returns true if it is a transaction control statement, or empty.
func (s *Session) controlTransaction(ctx *sql.Context, tree sqlparser.Statement, chains bool) (bool, error) {
	var err error
	switch tree := tree.(type) {
	case nil:
	case *sqlparser.Begin:
		err = s.begin(ctx, tree)
	case *sqlparser.Commit, *sqlparser.Rollback:
		err = s.endTransaction(ctx, tree, chains)
	case *sqlparser.Set:
		if slices.ContainsFunc(tree.Exprs, requestsSerializable) { // before any other characteristic applies
			return true, errSerializable
		} else if first := tree.Exprs[0]; first.Scope != sqlparser.SetScope_None || !first.Name.EqualString(sqlparser.TransactionStr) {
			s.keepAccessMode(ctx)
			return false, nil
		}
		err = s.setNextTransaction(tree)
	case *sqlparser.UnlockTables:
		err = s.unlockTables(ctx)
	case *sqlparser.Savepoint:
		s.explicit.savepoints = slices.DeleteFunc(s.explicit.savepoints, func(other namedSavepoint) bool {
			return strings.EqualFold(other.name, tree.Identifier)
		})
		if s.isInTransaction(ctx) {
			s.explicit.savepoints = append(s.explicit.savepoints, namedSavepoint{tree.Identifier, s.transaction.CreateSavepoint()})
		}
	case *sqlparser.RollbackSavepoint:
		err = s.returnToSavepoint(tree.Identifier, true)
	case *sqlparser.ReleaseSavepoint:
		err = s.returnToSavepoint(tree.Identifier, false)
	default:
		return false, nil
	}
	ctx.GetLastQueryInfo().RowCount.Store(0) // for the next statement of a procedure
	ctx.ClearWarnings()
	return true, err
}

func (s *Session) begin(ctx *sql.Context, begin *sqlparser.Begin) error {
	accessMode, takesSnapshot := strings.CutPrefix(begin.TransactionCharacteristic, syntax.ConsistentSnapshot)
	isImplicitReadOnly := !s.explicit.isBegun && s.explicit.accessMode == sqlparser.TxReadOnly
	if accessMode == "" && (!s.hasOpenTransaction() || isImplicitReadOnly) {
		accessMode = s.explicit.accessMode
	}
	isolation := s.explicit.isolation
	if s.hasOpenTransaction() {
		isolation = backend.Autocommit
	}
	if err := s.commitImplicitly(ctx); err != nil {
		return err
	}
	s.releaseTableLocks()
	s.explicit = explicitTransaction{isBegun: true, accessMode: accessMode, isolation: isolation}
	if takesSnapshot {
		s.transaction.FixSnapshot()
		_, branchName := backend.SplitDatabaseName(ctx.GetCurrentDatabase())
		_, err := s.transaction.TakeSnapshot(ctx, "")
		if err == nil {
			_, err = s.transaction.TakeSnapshot(ctx, branchName)
		}
		return err
	}
	return nil
}

// endTransaction runs COMMIT or ROLLBACK. Neither releases table locks, so the snapshot of READ locks remains.
func (s *Session) endTransaction(ctx *sql.Context, tree sqlparser.Statement, chains bool) error {
	if s.explicit.isReadLock && !chains {
		s.explicit.savepoints, s.explicit.accessMode = nil, ""
		return nil
	}
	accessMode, isolation := s.explicit.accessMode, s.explicit.isolation
	if _, isRollback := tree.(*sqlparser.Rollback); isRollback {
		s.rollback()
	} else if s.hasLostTransaction {
		s.hasLostTransaction = false
		return errLostTransaction
	} else if err := s.commitImplicitly(ctx); err != nil {
		return err
	}
	if chains {
		s.explicit = explicitTransaction{isBegun: true, accessMode: accessMode, isolation: isolation}
	}
	return nil
}

func formatCharacteristic(characteristic *sqlparser.SetVarExpr) string {
	return strings.Trim(sqlparser.String(characteristic.Expr), "'")
}

// requestsSerializable finds the only isolation level that snapshot isolation does not satisfy.
func requestsSerializable(assignment *sqlparser.SetVarExpr) bool {
	return assignment.Name.EqualString(sqlparser.TransactionStr) && formatCharacteristic(assignment) == sqlparser.IsolationLevelSerializable
}

// setNextTransaction runs SET TRANSACTION without a scope, which go-mysql-server would apply to the whole session.
func (s *Session) setNextTransaction(set *sqlparser.Set) error {
	if s.hasOpenTransaction() {
		const errorTransactionInProgress = 1568
		return mysql.NewSQLError(errorTransactionInProgress, "25001", "Transaction characteristics can't be changed while a transaction is in progress")
	}
	for _, characteristic := range set.Exprs {
		if mode := formatCharacteristic(characteristic); mode == sqlparser.TxReadOnly || mode == sqlparser.TxReadWrite {
			s.explicit.accessMode = mode
		} else {
			s.explicit.isolation = parseIsolation(mode)
		}
	}
	return nil
}

// consumeAccessMode follows a read. With autocommit, one that uses a table is the next transaction, whose mode ends with it.
func (s *Session) consumeAccessMode(ctx *sql.Context) {
	if (s.explicit.accessMode != "" || s.explicit.isolation != backend.Autocommit) && s.transaction.HasSnapshot() && !s.isInTransaction(ctx) {
		s.explicit.accessMode, s.explicit.isolation = "", backend.Autocommit
	}
}

// setsSessionAccessMode reports whether assignment replaces the mode that SET TRANSACTION gave the next transaction.
func setsSessionAccessMode(assignment *sqlparser.SetVarExpr) bool {
	if assignment.Scope != sqlparser.SetScope_Session && assignment.Scope != sqlparser.SetScope_None {
		return false
	}
	return assignment.Name.EqualString(readOnlyVariable) || assignment.Name.EqualString(sqlparser.TransactionStr) &&
		slices.Contains([]string{sqlparser.TxReadOnly, sqlparser.TxReadWrite}, formatCharacteristic(assignment))
}

// hasOpenTransaction is false without autocommit until a statement has used a table, and under READ locks.
func (s *Session) hasOpenTransaction() bool {
	return !s.explicit.isReadLock && (s.explicit.isBegun || s.transaction.HasSnapshot())
}

// keepAccessMode precedes a SET, whose new transaction_read_only and transaction_isolation apply only to later transactions.
func (s *Session) keepAccessMode(ctx *sql.Context) {
	if s.hasOpenTransaction() {
		s.explicit.isolation = s.getIsolation(ctx)
	}
	if s.hasOpenTransaction() && s.isReadOnly(ctx) {
		s.explicit.accessMode = sqlparser.TxReadOnly
	} else if s.hasOpenTransaction() && s.isInTransaction(ctx) {
		s.explicit.accessMode = sqlparser.TxReadWrite
	}
}

// returnToSavepoint removes the later savepoints, and then rolls back to the named one or releases it.
func (s *Session) returnToSavepoint(name string, rollsBack bool) error {
	index := slices.IndexFunc(s.explicit.savepoints, func(savepoint namedSavepoint) bool { return strings.EqualFold(savepoint.name, name) })
	if index < 0 {
		return sql.ErrSavepointDoesNotExist.New(name)
	}
	if rollsBack {
		s.explicit.savepoints = s.explicit.savepoints[:index+1]
		return s.transaction.RollbackWritesTo(&s.explicit.savepoints[index].state)
	}
	s.explicit.savepoints = s.explicit.savepoints[:index]
	return nil
}

func (s *Session) rollback() {
	s.explicit = explicitTransaction{}
	s.transaction.Rollback()
}

var errLostTransaction = mysql.NewSQLError(errorRolledBack, "XA100",
	"the transaction was rolled back when its commit failed; run its statements again")

const errorRolledBack = 1402

// commitImplicitly ends the open transaction, if there is one, unless the wait for a table lock fails.
func (s *Session) commitImplicitly(ctx *sql.Context) error {
	explicit := s.explicit
	s.explicit, s.hasLostTransaction = explicitTransaction{}, s.transaction.HasChanges() // it stays set after a panic
	result, err := s.commitLocally(ctx)
	if s.transaction.HasChanges() {
		s.explicit = explicit
	}
	s.hasLostTransaction = s.hasLostTransaction && err != nil && !s.transaction.HasChanges() && !errors.Is(err, store.ErrSerialization)
	if err != nil {
		return err
	}
	return s.acknowledgeResult(ctx, result)
}

func (s *Session) commitLocally(ctx *sql.Context) (backend.CommitResult, error) {
	// A procedure or a long statement can outlast the check at the start of its command.
	if checkReady := s.engine.options.CheckReady; checkReady != nil && s.transaction.HasChanges() {
		if err := checkReady(); err != nil {
			return backend.CommitResult{}, err
		}
	}
	result, err := s.transaction.Commit(ctx, getAuthor(ctx), getVariable[string](ctx, messageVariable))
	if err == nil {
		s.transaction.RecordOwnCommit(result.BranchName, result.Commit)
	}
	return result, err
}

func (s *Session) commit(ctx *sql.Context) (backend.CommitResult, error) {
	result, err := s.commitLocally(ctx)
	if err != nil {
		return result, err
	}
	return result, s.acknowledgeResult(ctx, result)
}

// acknowledgeResult records a durable commit, and waits for the replicas that the session asks for. It also waits
// for a write that changed nothing, because it relies on the commits that it saw.
func (s *Session) acknowledgeResult(ctx *sql.Context, result backend.CommitResult) error {
	if result.Commit.IsZero() {
		if result.RowCount > 0 {
			recordLocalChange(ctx)
		}
		return s.waitForReplicas(ctx, result.AssignedValues, result.SeenCommits...)
	}
	s.lastCommit = result.Commit
	s.transaction.ConflictListings.RecordCommit(result.Commit)
	if result.BranchName != "" {
		return nil
	}
	return s.waitForReplicas(ctx, result.AssignedValues, result.Commit)
}

// waitForReplicas also waits for the lazy values of assigned, which a commit omits if its rows had them already.
func (s *Session) waitForReplicas(ctx *sql.Context, assigned []valuestore.Key, commits ...causal.Dot) error {
	if len(commits) == 0 || s.replicaTimeout.err != nil {
		return nil
	}
	replicaCount := int(getVariable[int64](ctx, minReplicasVariable))
	if replicaCount == 0 {
		return nil
	}
	timeout := time.Duration(getVariable[float64](ctx, replicaTimeoutVariable) * float64(time.Second))
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for index, commit := range commits {
		err := errors.New("this process has no peers")
		if wait := s.engine.options.WaitForReplicas; wait != nil {
			err = wait(waitContext, commit, replicaCount)
		}
		if wait := s.engine.options.WaitForValueHolders; wait != nil && err == nil && index == len(commits)-1 {
			err = wait(waitContext, assigned, replicaCount)
		}
		if err != nil {
			return s.replicaTimeout.deferError(mysql.NewSQLError(errorDuringCommit, "", "commit %s is durable on this node and will replicate, so do not repeat it; "+
				"but it is not confirmed by %s = %d other nodes: %v", commit, minReplicasVariable, replicaCount, err))
		}
	}
	return nil
}
