package engine

import (
	"cmp"
	"net"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// userFunction is USER(), the client's name and host, or CURRENT_USER(), the account whose privileges apply. Inside a view,
// syntax.ApplyViewDefiner has replaced the latter.
type userFunction struct{ function.User }

func newUserFunction(name string) sql.Function {
	return sql.NewFunction0(name, func(*sql.Context) sql.Expression {
		return userFunction{function.User{NoArgFunc: function.NoArgFunc{Name: name, SQLType: types.LongText}}}
	})
}

func (f userFunction) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return f, nil
}

func (f userFunction) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	session, account := getSession(ctx), getClientAccount(ctx.Client())
	if f.Name == "user" {
		account.host = cmp.Or(session.remoteHost, "localhost")
	} else if session.state.triggerDefiner != "" && !session.state.isInLegacyProgram {
		account = parseDefiner(session.state.triggerDefiner)
	}
	return account.user + "@" + account.host, nil
}

// getRemoteHost returns nothing for a client on this machine.
func getRemoteHost(address net.Addr) string {
	if host := getHost(address); !net.ParseIP(host).IsLoopback() {
		return host
	}
	return ""
}
