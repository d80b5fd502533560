package sqlengine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sqlengine/backend"
	"meshdb/internal/typing"
)

// runCall runs a procedure, whose statements come back through nestedRunner.
func (s *Session) runCall(ctx *sql.Context, statement parsedStatement, call *sqlparser.Call) (resultSet, error) {
	s.calledDatabase = call.ProcName.Qualifier.String()
	s.transaction.Statement = backend.Statement{}
	return s.collectResult(ctx, statement)
}

// validateGeometryArguments precedes go-mysql-server's conversion of the arguments of call to their parameters' types.
func validateGeometryArguments(ctx *sql.Context, call *plan.Call, row sql.Row) error {
	for index, parameter := range call.Procedure.Params {
		if !types.IsGeometry(parameter.Type) {
			continue
		}
		validated := typing.ValidateGeometry(call.Params[index], parameter.Type)
		if parameter.Direction != plan.ProcedureParamDirection_In { // the argument is a variable, and must stay one
			if _, err := validated.Eval(ctx, row); sql.ErrInvalidGISData.Is(err) {
				return err
			}
		} else if !types.IsGeometry(call.Params[index].Type(ctx)) {
			call.Params[index] = validated
		}
	}
	return nil
}

// maxCallDepth is the greatest max_sp_recursion_depth of MySQL.
const maxCallDepth = 255

const errorRecursionLimit = 1456

// cancelledCall is the panic that ends a cancelled procedure, whose handlers could swallow any error.
type cancelledCall struct{}

// recoverFromCancelledCall is deferred by a function that can run a procedure.
func recoverFromCancelledCall(ctx *sql.Context, err *error) {
	if cause := recover(); cause == (cancelledCall{}) {
		*err = ctx.Err()
	} else if cause != nil {
		panic(cause)
	}
}

// nestedRunner runs the statements of stored procedures.
type nestedRunner struct{}

func (nestedRunner) QueryWithBindings(
	ctx *sql.Context, text string, tree sqlparser.Statement, bindings map[string]sqlparser.Expr, _ *sql.QueryFlags,
) (sql.Schema, sql.RowIter, *sql.QueryFlags, error) {
	s, statement := getSession(ctx), parsedStatement{text: text, tree: tree, bindings: bindings}
	if ctx.Err() != nil {
		panic(cancelledCall{})
	} else if s.transaction.ProcedureDepth >= maxCallDepth {
		return nil, nil, nil, mysql.NewSQLError(errorRecursionLimit, "", "the call exceeds the limit of %d nested procedures", maxCallDepth)
	}
	s.transaction.ProcedureDepth++
	defer func() { s.transaction.ProcedureDepth-- }()
	if s.isInStatement {
		result, err := s.runInTrigger(ctx, statement)
		return result.columns, result.rows, nil, err
	}
	defer s.releaseUnusedSnapshots()
	result, err := s.runStatement(ctx, statement)
	if err == nil {
		result, err = result.materialize(ctx) // a cursor outlives its statement's snapshot
	}
	return result.columns, result.rows, nil, err
}

// runInTrigger runs a statement of a procedure that a trigger called, as part of the triggering statement.
func (s *Session) runInTrigger(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
	switch statement.tree.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Set, *sqlparser.Call:
		savepoint := s.transaction.CreateSavepoint()
		result, err := s.collectResult(ctx, statement)
		if err != nil {
			s.transaction.RollbackTo(savepoint)
		}
		return result, err
	default:
		keyword, _, _ := strings.Cut(sqlparser.String(statement.tree), " ")
		return resultSet{}, backend.NewUnsupportedError(strings.ToUpper(keyword)+" inside a trigger", "run it as a statement of its own")
	}
}
