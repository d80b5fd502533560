package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// Function returns the functions that meshdb adds or replaces.
func (extendedProvider) Function(ctx *sql.Context, databaseName, name string) (sql.Function, bool) {
	if syntax.CallsStoredFunction(&sqlparser.FuncExpr{Qualifier: sqlparser.NewTableIdent(databaseName), Name: sqlparser.NewColIdent(name)}) {
		return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
			return bindStoredFunction(ctx, databaseName, name, arguments)
		}}, true
	}
	switch name = strings.ToLower(name); name {
	case lastCommitFunctionName, previewTokenFunctionName, changeCursorFunctionName:
		return sql.NewFunction0(name, func(*sql.Context) sql.Expression { return sessionFunction{name} }), true
	case "database", "schema":
		return sql.NewFunction0(name, func(*sql.Context) sql.Expression { return expression.NewLiteral(nil, types.LongText) }),
			ctx.GetCurrentDatabase() == sql.InformationSchemaDatabaseName && getSession(ctx).state.hasSubstituteDatabase
	case "current_user":
		return newCurrentUserFunction(name), true
	case "last_insert_id":
		return sql.FunctionN{Name: name, Fn: newLastInsertID}, true
	case "rand":
		return sql.FunctionN{Name: name, Fn: typing.NewRandom}, true
	case "load_file":
		return sql.FunctionN{Name: name, Fn: func(*sql.Context, ...sql.Expression) (sql.Expression, error) {
			return nil, backend.NewUnsupportedError("LOAD_FILE", "send the content as a parameter")
		}}, true
	default:
		return nil, false
	}
}

const (
	lastCommitFunctionName   = "mesh_last_commit"
	changeCursorFunctionName = "mesh_change_cursor"
	previewTokenFunctionName = "mesh_preview_token"
)

// sessionFunction returns the session's change cursor, the ID of its last commit or the token of its last dry run, or NULL if there is none.
type sessionFunction struct{ name string }

func (f sessionFunction) String() string             { return f.name + "()" }
func (sessionFunction) Resolved() bool               { return true }
func (sessionFunction) Type(*sql.Context) sql.Type   { return types.TinyText }
func (sessionFunction) IsNullable(*sql.Context) bool { return true }
func (sessionFunction) Children() []sql.Expression   { return nil }

func (f sessionFunction) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return f, nil
}

func (f sessionFunction) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	switch session := getSession(ctx); {
	case f.name == changeCursorFunctionName:
		return session.readChangeCursor(ctx)
	case f.name == lastCommitFunctionName && !session.lastCommit.IsZero():
		return session.lastCommit.String(), nil
	case f.name == previewTokenFunctionName && session.transaction.PreviewToken != "":
		return session.transaction.PreviewToken, nil
	}
	return nil, nil
}

func newLastInsertID(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
	if len(arguments) == 1 {
		arguments = []sql.Expression{&assignedInsertID{arguments[0]}}
	}
	return function.NewLastInsertId(ctx, arguments...)
}

// assignedInsertID is the argument of LAST_INSERT_ID. It sets Session.hasAssignedInsertID unless it is NULL.
type assignedInsertID struct{ sql.Expression }

func (a *assignedInsertID) Children() []sql.Expression { return []sql.Expression{a.Expression} }

func (*assignedInsertID) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedInsertID{children[0]}, nil
}

func (a *assignedInsertID) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	id, err := a.Expression.Eval(ctx, row)
	if id != nil {
		getSession(ctx).hasAssignedInsertID = true
	}
	return id, err
}
