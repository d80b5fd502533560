package engine

import (
	"cmp"
	"errors"
	"math/bits"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/access"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/plancache"
	"meshdb/internal/sql/planner"
	"meshdb/internal/sql/routine"
	"meshdb/internal/sql/viewwrite"
	"meshdb/internal/storage/store"
)

// This file runs the statements of triggers and stored procedures.

// checkRoutine refuses the body of a CREATE TRIGGER or CREATE PROCEDURE, which go-mysql-server does not see.
func (s *Session) checkRoutine(ctx *sql.Context, text string) error {
	program, err := routine.Compile(ctx, ctx.GetCurrentDatabase(), text, sql.LoadSqlMode(ctx))
	if err != nil || program.Definition.TriggerSpec == nil {
		return err
	}
	return s.checkTrigger(ctx, program)
}

// runCall runs a procedure, whose statements come back through routineRunner.
func (s *Session) runCall(ctx *sql.Context, statement parsedStatement, call *sqlparser.Call) (resultSet, error) {
	statement, err := s.evaluateQueryArguments(ctx, statement, call)
	if err != nil {
		return resultSet{}, err
	}
	s.calledDatabase = call.ProcName.Qualifier.String()
	s.transaction.Statement = backend.Statement{}
	return s.collectResult(ctx, statement)
}

// buildCall runs a stored procedure, and returns nil for a built-in one.
func (s *Session) buildCall(ctx *sql.Context, call *plan.Call) (sql.RowIter, error) {
	if call.Procedure.ExternalProc != nil {
		return nil, nil
	}
	stored, _, err := call.Database().(sql.StoredProcedureDatabase).GetStoredProcedure(ctx, call.Name)
	if err != nil {
		return nil, err
	}
	program, err := routine.Compile(ctx, call.Database().Name(), stored.CreateStatement, sql.NewSqlModeFromString(stored.SqlMode))
	if err != nil {
		return nil, err
	}
	defer s.restrictToBranch(call.Database().Name())()
	var returned backend.SuspendedListings
	result, err := program.CallProcedure(ctx, call.Database().Name(), call.Params, routineRunner{session: s, program: program, returnedListings: &returned})
	if err != nil {
		return nil, err
	}
	s.transaction.ResumeListings(returned)
	call.SetSchema(result.Columns)
	s.hasProcedureRows = !s.isInStatement && !types.IsOkResultSchema(result.Columns)
	return sql.RowsToRowIter(result.Rows...), nil
}

// restrictToBranch lets a routine of a branch write only that, until restore. It can name another branch, or change an account or a database.
func (s *Session) restrictToBranch(databaseName string) (restore func()) {
	_, branchName := backend.SplitDatabaseName(databaseName)
	enclosing := s.transaction.WritableBranch
	s.transaction.WritableBranch = cmp.Or(enclosing, branchName)
	return func() { s.transaction.WritableBranch = enclosing }
}

// maxCallDepth is the greatest max_sp_recursion_depth of MySQL.
const maxCallDepth = 255

const errorRecursionLimit = 1456

// routineRunner is the routine.Runner of program.
type routineRunner struct {
	session *Session
	program *routine.Program
	// plans is nil for a procedure, whose statements are authorized and planned for each execution.
	plans map[sqlparser.Statement]triggerPlan
	// isTrigger is true for the body of a trigger, which was authorized when it was created.
	isTrigger bool
	// returnedListings is set for a procedure, and receives the listings of its result set. They count once the CALL returns their rows.
	returnedListings *backend.SuspendedListings
}

// GetCondition hides from handlers the errors for which the triggering statement runs again.
func (r routineRunner) GetCondition(err error) *mysql.SQLError {
	cause := sql.UnwrapError(err)
	_, needsLock := errors.AsType[*backend.LockRequiredError](cause)
	if _, isLocked := errors.AsType[*backend.TableLockedError](cause); r.session.isInStatement && (needsLock || isLocked || errors.Is(cause, store.ErrSerialization)) {
		return nil
	}
	condition, _ := errors.AsType[*mysql.SQLError](convertError(err))
	return condition
}

func (r routineRunner) RunStatement(ctx *sql.Context, tree sqlparser.Statement, returnsRows bool) (_ routine.Result, err error) {
	s := r.session
	if s.transaction.ProcedureDepth >= maxCallDepth {
		return routine.Result{}, mysql.NewSQLError(errorRecursionLimit, "", "the call exceeds the limit of %d nested procedures", maxCallDepth)
	}
	defer s.memory.ReleaseCaches(s.memory.CountCaches())
	s.transaction.ProcedureDepth++
	defer func(enclosing backend.VariableInputs) {
		s.transaction.ProcedureDepth, s.transaction.VariableInputs = s.transaction.ProcedureDepth-1, enclosing
	}(s.transaction.VariableInputs)
	s.transaction.VariableInputs = r.program.VariableInputs[tree]
	var result resultSet
	if s.isInStatement {
		result, err = r.runInTrigger(ctx, tree)
	} else {
		defer s.releaseUnusedSnapshots()
		if err := s.refreshPrivileges(); err != nil {
			return routine.Result{}, err
		}
		ctx = s.newContext(ctx.Context, "") // NOW() advances between the statements of a procedure
		result, err = s.runStatement(ctx, parsedStatement{tree: tree})
	}
	if err != nil {
		return routine.Result{}, err
	}
	rows, err := result.readRows(ctx)
	if err == nil && returnsRows && r.returnedListings != nil && !s.isInStatement && len(result.columns) > 0 && !types.IsOkResultSchema(result.columns) {
		*r.returnedListings = append(*r.returnedListings, s.transaction.SuspendListings()...)
		return routine.Result{Columns: result.columns, Rows: rows}, nil
	}
	for _, row := range rows {
		s.transaction.NoteOutput(row...)
	}
	if err == nil && !s.isInStatement { // otherwise the enclosing statement still adds to its listing
		err = s.transaction.RecordListings(ctx)
	}
	return routine.Result{Columns: result.columns, Rows: rows}, err
}

// runInTrigger runs a statement of a trigger, or of a procedure that it called, as part of the triggering statement.
func (r routineRunner) runInTrigger(ctx *sql.Context, tree sqlparser.Statement) (result resultSet, err error) {
	s, enclosing := r.session, r.session.transaction.Statement
	nested := backend.Statement{
		MergesSyncedWrites: enclosing.MergesSyncedWrites, IsReadOnly: enclosing.IsReadOnly, Lock: enclosing.Lock, LockedBranch: enclosing.LockedBranch,
		IsWrite: enclosing.IsWrite, CanRestart: enclosing.CanRestart, FailsWithAnyRow: enclosing.FailsWithAnyRow && !hasIgnoreKeyword(tree), WaitPolicy: enclosing.WaitPolicy,
		LocksInputs: enclosing.LocksInputs,
	}
	nested = withRowLocks(nested, tree)
	nested.IsNested, nested.HasHandlers = true, enclosing.HasHandlers || r.program.HasHandlers
	execute := s.collectResult
	switch tree := tree.(type) {
	case sqlparser.SelectStatement, *sqlparser.Set:
		nested.IsQuery = true
	case *sqlparser.Insert:
		nested.InsertedTable, execute = tree.Table.Name.String(), s.executeInsert
		nested.ActsOnDuplicates = actsOnDuplicates(tree)
	case *sqlparser.Update:
		nested.IsUpdate = true
		execute = func(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
			return s.executeUpdate(ctx, statement, tree)
		}
	case *sqlparser.Delete:
		execute = func(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
			return s.executeDelete(ctx, statement, tree)
		}
	case *sqlparser.Call:
	default:
		keyword, _, _ := strings.Cut(sqlparser.String(tree), " ")
		return result, backend.NewUnsupportedError(strings.ToUpper(keyword)+" inside a trigger or function", "run it as a statement of its own")
	}
	s.transaction.Statement = nested
	defer func() { s.transaction.Statement = enclosing }()
	statement := parsedStatement{tree: tree, isAuthorized: r.plans != nil}
	// Each statement reports its own strict warning, so that a handler or IGNORE covers it.
	runStrictly := func(run func() (resultSet, error)) (resultSet, error) {
		return s.checkStrictWarnings(ctx, !nested.FailsWithAnyRow, run)
	}
	if err := r.authorizeViews(ctx, tree); err != nil {
		return result, err
	} else if r.plans != nil && !viewwrite.CanWriteView(ctx, tree) {
		if statement.plan, err = r.findTriggerPlan(ctx, tree); err != nil {
			return result, err
		} else if selection := statement.plan.GetTablelessQuery(); selection != nil {
			return runStrictly(func() (resultSet, error) {
				row, err := rowexec.ProjectRow(ctx, selection.Projections, nil)
				return resultSet{selection.Schema(ctx), sql.RowsToRowIter(row)}, cmp.Or(err, ctx.Err())
			})
		} else if assignments := statement.plan.GetTablelessSet(); assignments != nil {
			return runStrictly(func() (_ resultSet, err error) {
				result.rows, err = s.engine.executor.Analyzer.ExecBuilder.Build(ctx, assignments, nil)
				return result, err
			})
		}
	}
	run := func() (resultSet, error) { return execute(ctx, statement) }
	// Without a handler, the triggering statement fails as a whole. A CALL keeps its statements before the one that failed.
	if _, isCall := tree.(*sqlparser.Call); !nested.HasHandlers || isCall {
		return runStrictly(run)
	}
	savepoint := s.transaction.CreateSavepoint()
	if result, err = runStrictly(run); err != nil {
		s.transaction.RollbackTo(savepoint)
	}
	return result, err
}

// triggerPlan is what the triggering statement keeps for one statement of a trigger.
type triggerPlan struct {
	executionCount uint
	// hasAuthorizedViews is true after authorizeViews.
	hasAuthorizedViews bool
	// shared is nil until the second execution, and if the statement must be planned for each row.
	shared        *plancache.Executable
	userVariables planner.UserVariables
}

// authorizeViews checks the definitions of the views that a statement of a trigger uses, once for each triggering statement.
func (r routineRunner) authorizeViews(ctx *sql.Context, tree sqlparser.Statement) error {
	kept := r.plans[tree]
	if !r.isTrigger || kept.hasAuthorizedViews {
		return nil
	}
	if privileges := r.session.state.getActivePrivileges(); !privileges.hasAllPrivileges() {
		if err := access.CheckViews(ctx, r.session.newAccessRequest(ctx, privileges), tree); err != nil {
			return err
		}
	}
	kept.hasAuthorizedViews = true
	r.plans[tree] = kept
	return nil
}

// findTriggerPlan plans tree for the current values of the variables. From the second row of the triggering statement,
// it returns one plan for all values if there is one. It tries again at each power of two, because a user variable's
// type can change during the first rows.
func (r routineRunner) findTriggerPlan(ctx *sql.Context, tree sqlparser.Statement) (*plancache.Executable, error) {
	kept := r.plans[tree]
	if kept.executionCount++; kept.shared != nil && !kept.userVariables.AreCurrent(ctx) {
		kept.shared = nil
	}
	if kept.shared == nil && kept.executionCount > 1 && bits.OnesCount(kept.executionCount) == 1 {
		r.program.BindsReferences = true
		root, err := r.planTriggerStatement(ctx, tree, &kept.userVariables)
		if r.program.BindsReferences = false; err == nil && root != nil {
			kept.shared = plancache.NewExecutable(ctx, root)
		}
	}
	if r.plans[tree] = kept; kept.shared != nil {
		return kept.shared, nil
	}
	root, err := r.planTriggerStatement(ctx, tree, nil)
	if err != nil {
		return nil, err
	}
	return plancache.NewExecutable(ctx, root), nil
}

// planTriggerStatement, unless userVariables is nil, sets that and returns a plan for all values of the variables, or nil.
func (r routineRunner) planTriggerStatement(ctx *sql.Context, tree sqlparser.Statement, userVariables *planner.UserVariables) (sql.Node, error) {
	analyzer := r.session.engine.executor.Analyzer
	tree, err := r.session.expandJoinedStars(ctx, tree)
	if err != nil {
		return nil, err
	}
	root, flags, err := planbuilder.New(ctx, analyzer.Catalog, nil).BindOnly(tree, "", nil) // checkTrigger has authorized it
	if err != nil {
		return nil, err
	}
	if userVariables == nil {
		return analyzer.Analyze(ctx, root, nil, flags)
	}
	if root, err = planner.CompleteBinding(ctx, root); err != nil {
		return nil, err
	}
	*userVariables = planner.RecordUserVariables(ctx, root)
	return planner.AnalyzeRepeatable(ctx, analyzer, root, flags)
}
