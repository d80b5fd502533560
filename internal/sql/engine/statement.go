package engine

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/asof"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
	"meshdb/internal/sql/plancache"
	"meshdb/internal/sql/syntax"
	"meshdb/internal/sql/viewwrite"
)

// parsedStatement is a statement with the values of its parameters. tree is nil for empty text.
type parsedStatement struct {
	text     string
	tree     sqlparser.Statement
	bindings map[string]sqlparser.Expr
	// reusable finds a cached plan. If isParameterized, tree is its template, and only text has the literals.
	reusable        plancache.Statement
	isParameterized bool
	// plan is set for a statement of a trigger.
	plan *plancache.Executable
	// isAuthorized is true if the privileges were checked before, as those of a statement with a plan always are.
	isAuthorized bool
}

// getExecutedTree returns the statement's tree or, for EXECUTE, that of the prepared statement.
func (s parsedStatement) getExecutedTree(ctx *sql.Context) sqlparser.Statement {
	if execute, ok := s.tree.(*sqlparser.Execute); ok {
		if prepared, found := ctx.GetPreparedQuery(execute.Name); found {
			return prepared
		}
	}
	return s.tree
}

// rewrittenStatementName is that of the prepared statement through which the library binds the variables of an EXECUTE.
const rewrittenStatementName = "mesh rewritten statement"

// withExecutedTree returns a statement that runs tree instead of the result of getExecutedTree.
func (s parsedStatement) withExecutedTree(ctx *sql.Context, tree sqlparser.Statement) parsedStatement {
	if execute, isPrepared := s.tree.(*sqlparser.Execute); isPrepared {
		ctx.PrepareQuery(rewrittenStatementName, tree)
		tree = &sqlparser.Execute{Name: rewrittenStatementName, VarList: execute.VarList}
	}
	s.tree = tree
	return s
}

func (s *Session) expandJoinedStars(ctx *sql.Context, tree sqlparser.Statement) (sqlparser.Statement, error) {
	return syntax.ExpandJoinedStars(ctx, s.engine.executor.Analyzer.Catalog, tree)
}

// resultSet is the result of a statement. One without rows has types.OkResultSchema or no columns.
type resultSet struct {
	columns sql.Schema
	rows    sql.RowIter
}

func newOkResult() resultSet { return resultSet{types.OkResultSchema, backend.NewOkIterator()} }

// dispatchStatement is runStatement without the deferred error of a wait for replicas.
func (s *Session) dispatchStatement(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
	s.state.hasRunStatement = true
	statement, restoreDatabase, err := s.resolveExecute(ctx, statement)
	defer restoreDatabase()
	if err != nil {
		return resultSet{}, err
	}
	tree, chains := syntax.CutChain(statement.getExecutedTree(ctx))
	s.transaction.StartScopeReads(tree)
	if _, isCommit := tree.(*sqlparser.Commit); !isCommit {
		s.hasLostTransaction = false
	}
	if isHandled, err := s.controlTransaction(ctx, tree, chains); isHandled {
		return newOkResult(), err
	}
	if err := s.transaction.StartStatement(ctx, s.getIsolation(ctx)); err != nil {
		return resultSet{}, s.rollbackIfLost(err)
	}
	statement, releasePastTables, err := s.resolveAsOf(ctx, statement, false)
	defer releasePastTables()
	if err != nil {
		return resultSet{}, err
	}
	tree, _ = syntax.CutChain(statement.getExecutedTree(ctx))
	changeAccounts := func() (resultSet, error) {
		if err := s.transaction.CheckWritable(""); err != nil {
			return resultSet{}, err
		}
		return s.runAccountStatement(ctx, statement, tree)
	}
	runChange := func(properties backend.Statement, execute func() (resultSet, error)) (resultSet, error) {
		isTemporary := writesOnlyTemporaryTables(ctx, tree)
		properties.LocksInputs = !isTemporary && s.locksInputs(ctx)
		if properties = withRowLocks(properties, tree); !properties.LocksRows && isTemporary {
			if err := s.transaction.StartTemporaryWrite(ctx); err != nil {
				return resultSet{}, err
			}
		}
		properties.IsWrite, properties.FailsWithAnyRow = true, !hasIgnoreKeyword(tree)
		if execute, isPrepared := statement.tree.(*sqlparser.Execute); isPrepared {
			properties.BindsVariables = len(execute.VarList) > 0
		}
		return s.runWrite(ctx, properties, func() (resultSet, error) { return s.checkStrictWarnings(ctx, hasIgnoreKeyword(tree), execute) })
	}
	switch tree := tree.(type) {
	case *sqlparser.Insert:
		return runChange(getInsertProperties(ctx, tree), func() (resultSet, error) { return s.executeInsert(ctx, statement) })
	case *sqlparser.Delete:
		return runChange(backend.Statement{}, func() (resultSet, error) { return s.executeDelete(ctx, statement, tree) })
	case *sqlparser.Update:
		return runChange(backend.Statement{IsUpdate: true}, func() (resultSet, error) { return s.executeUpdate(ctx, statement, tree) })
	case *sqlparser.DDL, *sqlparser.AlterTable, *sqlparser.DBDDL:
		if definition, ok := tree.(*sqlparser.DDL); ok && !definition.User.IsEmpty() {
			return changeAccounts()
		} else if ok && definition.Action == sqlparser.DropStr && len(definition.FromTables) > 0 {
			return s.dropTables(ctx, statement, definition)
		}
		return s.runDDL(ctx, statement, tree)
	case *sqlparser.CreateUser, *sqlparser.RenameUser, *sqlparser.DropUser, *sqlparser.CreateRole, *sqlparser.DropRole,
		*sqlparser.GrantPrivilege, *sqlparser.GrantRole, *sqlparser.RevokePrivilege, *sqlparser.RevokeRole:
		return changeAccounts()
	case *sqlparser.Load:
		return s.runLoadData(ctx, statement, tree)
	case *sqlparser.LockTables:
		return newOkResult(), s.lockTables(ctx, statement, tree)
	case *sqlparser.Prepare:
		return s.runPrepare(ctx, statement, tree)
	case *sqlparser.Deallocate:
		delete(s.state.preparedSources, tree.Name)
		return s.runQuery(ctx, statement, tree)
	case *sqlparser.Flush, *sqlparser.Analyze:
		if err := s.commitImplicitly(ctx); err != nil {
			return resultSet{}, err
		} else if maintenance, isAnalyze := tree.(*sqlparser.Analyze); isAnalyze && syntax.IsMaintenance(maintenance) {
			return s.runMaintenance(ctx, maintenance)
		}
		return s.runQuery(ctx, statement, tree)
	case *sqlparser.Call:
		return s.runCall(ctx, statement, tree)
	case *sqlparser.Set:
		return s.runSet(ctx, statement, tree)
	case *sqlparser.Show:
		return s.runShow(ctx, statement, tree)
	case *sqlparser.Explain:
		return s.runExplain(ctx, statement, tree)
	default:
		return s.runQuery(ctx, statement, tree)
	}
}

func actsOnDuplicates(tree *sqlparser.Insert) bool {
	return tree.Action != sqlparser.InsertStr || tree.Ignore != "" || len(tree.OnDup) > 0
}

func getInsertProperties(ctx *sql.Context, tree *sqlparser.Insert) backend.Statement {
	allowsDuplicates := !actsOnDuplicates(tree) && getVariable[int8](ctx, "unique_checks") == 0
	return backend.Statement{
		InsertedTable: tree.Table.Name.String(), InsertedColumns: tree.Columns, ActsOnDuplicates: actsOnDuplicates(tree),
		AllowsDuplicates: allowsDuplicates, AllowsInvalidRows: allowsDuplicates && backend.IsLoadingDump(ctx),
	}
}

// startExecution hands a statement to go-mysql-server.
func (s *Session) startExecution(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
	s.planRoot = nil
	s.rowWrappers = nil // a statement that failed can leave some
	if statement.plan == nil && !statement.isAuthorized {
		targets, err := s.authorizeTargets(ctx, statement.getExecutedTree(ctx))
		if err != nil {
			return resultSet{}, err
		} else if _, isDefinition := statement.getExecutedTree(ctx).(*sqlparser.DDL); !isDefinition { // TRUNCATE can delete row by row
			s.transaction.Statement.AuthorizedTargets = targets
		}
	}
	if statement.plan == nil && viewwrite.CanWriteView(ctx, statement.getExecutedTree(ctx)) {
		defer func(wasWritingView bool) { s.state.isWritingView = wasWritingView }(s.state.isWritingView)
		s.state.isWritingView = true
		var err error
		if statement, err = s.redirectViewWrite(ctx, statement); err != nil {
			return resultSet{}, err
		}
	}
	if statement.plan == nil {
		statement.plan = s.state.plans.FindPlan(ctx, statement.reusable, s.engine.accounts.loadCount.Load())
	}
	if statement.plan != nil {
		columns, rows, err := statement.plan.StartExecution(ctx, s.engine.executor.Analyzer.ExecBuilder)
		return resultSet{columns, rows}, err
	}
	statement, err := s.restoreLiterals(ctx, statement)
	if err != nil {
		return resultSet{}, err
	}
	defer selectDatabaseForViews(ctx, statement.getExecutedTree(ctx))()
	if expanded, err := s.expandJoinedStars(ctx, statement.getExecutedTree(ctx)); err != nil {
		return resultSet{}, err
	} else if !typing.IsIdentical(expanded, statement.getExecutedTree(ctx)) {
		statement = statement.withExecutedTree(ctx, expanded)
	}
	named, isNameTaken := ctx.GetPreparedQuery(statement.text) // by PREPARE; go-mysql-server would run that tree instead
	if isNameTaken {
		defer ctx.PrepareQuery(statement.text, named)
	}
	if len(statement.bindings) > 0 || isNameTaken {
		// go-mysql-server binds parameters only to a tree that it finds under the statement's text.
		ctx.PrepareQuery(statement.text, statement.tree)
		defer ctx.UnprepareQuery(statement.text)
		statement.bindings = typing.ProtectBindings(statement.bindings)
	}
	columns, rows, _, err := s.engine.executor.QueryWithBindings(ctx.WithQuery(statement.text), statement.text, s.convertArithmeticVariables(ctx, statement),
		statement.bindings, nil)
	return resultSet{columns, rows}, err
}

// collectResult runs a statement to its end.
func (s *Session) collectResult(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
	result, err := s.startExecution(ctx, statement)
	if err != nil {
		return result, err
	}
	rows, err := result.readRows(ctx)
	return resultSet{result.columns, sql.RowsToRowIter(rows...)}, err
}

func (r resultSet) readRows(ctx *sql.Context) ([]sql.Row, error) {
	return sql.RowIterToRows(ctx, operator.RetainRows(r.rows))
}

func (s *Session) runQuery(ctx *sql.Context, statement parsedStatement, tree sqlparser.Statement) (resultSet, error) {
	properties, err := s.getQueryProperties(ctx, tree)
	if err != nil {
		return resultSet{}, err
	} else if properties.LocksRows {
		return s.runWrite(ctx, properties, func() (resultSet, error) { return s.collectResult(ctx, statement) })
	}
	needsCheck, err := s.startPlainRead(ctx, tree)
	if err != nil {
		return resultSet{}, err
	}
	s.transaction.Statement = properties
	hadSnapshot := s.transaction.HasSnapshot()
	result, err := s.runAfterTableLocks(ctx, func() (resultSet, error) { return s.startExecution(ctx, statement) })
	if _, isQuery := tree.(sqlparser.SelectStatement); isQuery && s.transaction.Statement.CallsWritingFunction {
		s.transaction.CloseCursors()
		s.releaseUnreadSnapshot(hadSnapshot)
		return s.runWritingQuery(ctx, statement, tree)
	} else if err != nil {
		s.releaseUnreadSnapshot(hadSnapshot)
	} else if _, isQuery := tree.(sqlparser.SelectStatement); isQuery {
		s.consumeAccessMode(ctx)
	}
	if needsCheck && err == nil {
		result.rows, err = s.checkRows(ctx, tree, result.rows)
	}
	return resultSet{result.columns, cancellableRows{result.rows}}, err
}

// cancellableRows fails a cancelled query: some of go-mysql-server's iterators take a cancellation for the
// end of their rows.
type cancellableRows struct{ sql.RowIter }

func (r cancellableRows) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := r.RowIter.Next(ctx)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(ctx.Err(), err)
	}
	return row, err
}

// runWrite runs a statement atomically: inside the open transaction, or else as its own commit.
func (s *Session) runWrite(ctx *sql.Context, properties backend.Statement, execute func() (resultSet, error)) (resultSet, error) {
	if !s.isInTransaction(ctx) {
		return s.runAndCommit(ctx, properties, execute)
	}
	properties.IsReadOnly = s.isReadOnly(ctx)
	savepoint, hadSnapshot, hasSucceeded := s.transaction.CreateSavepoint(), s.transaction.HasSnapshot(), false
	defer func() { // also after a panic
		if !hasSucceeded {
			s.transaction.RollbackTo(savepoint)
			s.releaseUnreadSnapshot(hadSnapshot)
		}
	}()
	result, err := s.runAttempt(ctx, properties, execute)
	hasSucceeded = err == nil
	return result, err
}

func (s *Session) runAttempt(ctx *sql.Context, properties backend.Statement, execute func() (resultSet, error)) (resultSet, error) {
	s.transaction.Statement, s.isInStatement = properties, true
	defer func() { s.isInStatement = false }()
	result, err := s.runAfterTableLocks(ctx, func() (resultSet, error) {
		defer clear(s.triggers.plans)
		return execute()
	})
	return result, cmp.Or(err, s.transaction.CheckScopeReads(), ctx.Err()) // see cancellableRows
}

// runSet assigns all of its variables or none.
func (s *Session) runSet(ctx *sql.Context, statement parsedStatement, tree *sqlparser.Set) (result resultSet, err error) {
	properties, err := s.getQueryProperties(ctx, tree)
	if err != nil {
		return resultSet{}, err
	}
	needsCheck := false
	if !properties.LocksRows {
		if needsCheck, err = s.startPlainRead(ctx, tree); err != nil {
			return resultSet{}, err
		}
	}
	wasAutocommit, hasSucceeded := isAutocommit(ctx), false
	restoreSession, restoreGlobals := s.state.saveStatementEffects(ctx), saveGlobalVariables(ctx, tree)
	restoreCutoffs := s.transaction.SaveDropCutoffs(slices.ContainsFunc(tree.Exprs, func(assignment *sqlparser.SetVarExpr) bool {
		return assignment.Scope == sqlparser.SetScope_Global && assignment.Name.Name.EqualString(backend.DropCutoffVariable)
	}))
	defer func() {
		if !hasSucceeded {
			restoreSession()
			restoreGlobals()
			restoreCutoffs()
		}
	}()
	s.transaction.Statement = properties
	result, err = s.runAfterTableLocks(ctx, func() (resultSet, error) { return s.collectResult(ctx, statement) })
	if s.transaction.Statement.CallsWritingFunction {
		restoreSession()
		result, err = s.runWritingQuery(ctx, statement, tree)
	} else if needsCheck && err == nil {
		err = s.rollbackIfLost(s.transaction.CheckPlainRead(ctx))
	}
	if err == nil && !s.hasOpenTransaction() && slices.ContainsFunc(tree.Exprs, setsSessionAccessMode) {
		s.explicit.accessMode = ""
	} else if err == nil {
		s.consumeAccessMode(ctx)
	}
	if err == nil && !wasAutocommit && isAutocommit(ctx) {
		err = s.commitImplicitly(ctx)
	}
	hasSucceeded = err == nil
	return result, err
}

// describeResult returns the columns that a prepared statement will return.
func (s *Session) describeResult(ctx *sql.Context, statement parsedStatement) (sql.Schema, error) {
	switch statement.tree.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Show, *sqlparser.Explain:
	default:
		return nil, nil
	}
	if !s.transaction.HasSnapshot() {
		defer s.transaction.Rollback()
	}
	_, isUpdate := statement.tree.(*sqlparser.Update)
	s.transaction.Statement = backend.Statement{IsQuery: true, IsReadOnly: true, IsUpdate: isUpdate}
	if asof.MayOccurIn(statement.text) {
		return s.describePastResult(ctx, statement)
	}
	return s.bindResult(ctx, statement)
}

func (s *Session) bindResult(ctx *sql.Context, statement parsedStatement) (sql.Schema, error) {
	if err := s.authorizeStatement(ctx, statement.tree); err != nil {
		return nil, err
	}
	defer selectDatabaseForViews(ctx, statement.tree)()
	node, err := s.state.plans.FindBoundPlan(ctx, statement.reusable.Template, s.engine.accounts.loadCount.Load(), func() (sql.Node, error) {
		return s.bindStatement(ctx, statement.tree, statement.text)
	})
	if err != nil {
		return nil, err
	}
	s.boundRoot = node
	switch tree := statement.tree.(type) {
	case *sqlparser.Insert:
		if len(tree.Returning) == 0 {
			return nil, nil
		}
	case *sqlparser.Update, *sqlparser.Delete:
		return nil, nil
	}
	s.planRoot = node
	return node.Schema(ctx), nil
}
