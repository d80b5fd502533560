package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// currentUserFunction is CURRENT_USER(), the account whose privileges apply. Inside a view, syntax.ApplyViewDefiner has replaced it.
// USER() remains go-mysql-server's, the session's account, because stored rows are compared with that.
type currentUserFunction struct{ function.User }

func newCurrentUserFunction(name string) sql.Function {
	return sql.NewFunction0(name, func(*sql.Context) sql.Expression {
		return currentUserFunction{function.User{NoArgFunc: function.NoArgFunc{Name: name, SQLType: types.LongText}}}
	})
}

func (f currentUserFunction) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return f, nil
}

func (currentUserFunction) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	session, account := getSession(ctx), getClientAccount(ctx.Client())
	if session.state.triggerDefiner != "" && !session.state.isInLegacyProgram {
		account = parseDefiner(session.state.triggerDefiner)
	}
	return account.user + "@" + account.host, nil
}
