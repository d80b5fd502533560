package sqlengine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/sqlengine/backend"
)

// Function returns the functions that meshdb adds or replaces.
func (extendedProvider) Function(_ *sql.Context, _, name string) (sql.Function, bool) {
	switch name = strings.ToLower(name); name {
	case lastCommitFunctionName:
		return sql.NewFunction0(name, func(*sql.Context) sql.Expression { return lastCommitFunction{} }), true
	case "load_file":
		return sql.FunctionN{Name: name, Fn: func(*sql.Context, ...sql.Expression) (sql.Expression, error) {
			return nil, backend.NewUnsupportedError("LOAD_FILE", "send the content as a parameter")
		}}, true
	default:
		return nil, false
	}
}

const lastCommitFunctionName = "mesh_last_commit"

// lastCommitFunction returns the ID of the session's last commit, or NULL.
type lastCommitFunction struct{}

func (lastCommitFunction) String() string               { return lastCommitFunctionName + "()" }
func (lastCommitFunction) Resolved() bool               { return true }
func (lastCommitFunction) Type(*sql.Context) sql.Type   { return types.TinyText }
func (lastCommitFunction) IsNullable(*sql.Context) bool { return true }
func (lastCommitFunction) Children() []sql.Expression   { return nil }

func (f lastCommitFunction) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return f, nil
}

func (lastCommitFunction) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	if commit := getSession(ctx).lastCommit; !commit.IsZero() {
		return commit.String(), nil
	}
	return nil, nil
}
