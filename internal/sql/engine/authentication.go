package engine

import (
	"crypto/sha1"
	"errors"
	"net"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
)

// ErrAccessDenied reports a wrong account name or password.
var ErrAccessDenied = errors.New("access denied")

const errorHostIsBlocked, errorSecureTransportRequired = 1129, 3159

// Account describes an authenticated account.
type Account struct {
	Name string
	// IsAdministrator is true if the account has SUPER.
	IsAdministrator bool
}

// Authenticate verifies a password, as for a client on localhost. It fails with ErrAccessDenied.
func (e *Engine) Authenticate(account, password string) (Account, error) {
	user, err := e.accounts.findUser(account, "localhost")
	if err != nil {
		return Account{}, err
	}
	if !canLogIn(user) || user.SslType != "" && user.SslType != "ANY" || !e.accounts.passwords.matchesPassword(user, password) {
		return Account{}, ErrAccessDenied
	}
	privileges, err := e.GetPrivileges(account)
	return Account{user.User, err == nil && privileges.HasPrivilege(sql.PrivilegeType_Super, "", "")}, err
}

// findUser returns a copy of the account that a client at host would get.
func (a *accounts) findUser(name, host string) (mysql_db.User, error) {
	if err := a.refresh(); err != nil {
		return mysql_db.User{}, err
	}
	reader := a.grants.Reader()
	defer reader.Close()
	if user := a.grants.GetUser(reader, name, host, false); user != nil && !a.isWithheld(accountName{user.User, user.Host}) {
		return *user, nil
	}
	return mysql_db.User{}, ErrAccessDenied
}

// canLogIn is false for a role and for an account without a password.
func canLogIn(user mysql_db.User) bool { return !user.Locked && user.AuthString != "" }

// authenticationServer adds meshdb's rules to go-mysql-server's authentication methods.
type authenticationServer struct{ engine *Engine }

func (s authenticationServer) DefaultAuthMethodDescription() mysql.AuthMethodDescription {
	return s.engine.accounts.grants.DefaultAuthMethodDescription()
}

func (s authenticationServer) AuthMethods() (methods []mysql.AuthMethod) {
	for _, method := range s.engine.accounts.grants.AuthMethods() {
		if method.Name() == mysql.CachingSha2Password {
			method = cachingSHA2Method{method, s.engine.accounts}
		}
		methods = append(methods, authenticationMethod{method, s.engine})
	}
	return methods
}

type authenticationMethod struct {
	mysql.AuthMethod
	engine *Engine
}

func (m authenticationMethod) HandleUser(connection *mysql.Conn, name string) bool {
	user, err := m.engine.accounts.findUser(name, getHost(connection.RemoteAddr()))
	if m.Name() == mysql.CachingSha2Password && (err != nil || name == RootAccount) { // MySQL 9's client library lacks root's plugin
		return true
	}
	return err == nil && string(m.Name()) == user.Plugin
}

func getHost(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String())
	return host
}

func newAccessDeniedError(name string) error {
	return mysql.NewSQLError(mysql.ERAccessDeniedError, mysql.SSAccessDeniedError, "Access denied for user '%s'", name)
}

func (m authenticationMethod) HandleAuthPluginData(
	connection *mysql.Conn, name string, challenge, response []byte, address net.Addr,
) (mysql.Getter, error) {
	if remote, ok := address.(*net.TCPAddr); ok && !remote.IP.IsLoopback() && !connection.TLSEnabled() {
		return nil, mysql.NewSQLError(errorSecureTransportRequired, "", "a client that is not on loopback must connect with TLS")
	}
	authenticated, err := m.checkPassword(connection, name, challenge, response, address)
	if name == RootAccount { // its token cannot be guessed, and must work beside a client with a stale password
		return authenticated, err
	}
	if refusal := m.engine.RecordLogin(getHost(address), name, err == nil); refusal != nil {
		return nil, mysql.NewSQLError(errorHostIsBlocked, "", "%v", refusal)
	}
	return authenticated, err
}

func (m authenticationMethod) checkPassword(
	connection *mysql.Conn, name string, challenge, response []byte, address net.Addr,
) (mysql.Getter, error) {
	denial := newAccessDeniedError(name)
	// go-mysql-server indexes a native response without checking its length.
	if m.Name() == mysql.MysqlNativePassword && len(response) != sha1.Size {
		return nil, denial
	}
	authenticated, err := m.AuthMethod.HandleAuthPluginData(connection, name, challenge, response, address)
	if err != nil {
		return nil, err
	}
	client, ok := authenticated.(sql.MysqlConnectionUser)
	if user, err := m.engine.accounts.findUser(client.User, client.Host); !ok || err != nil || !canLogIn(user) {
		return nil, denial
	}
	return authenticated, nil
}
