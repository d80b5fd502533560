package sqlengine

import (
	"crypto/sha1"
	"crypto/subtle"
	"errors"
	"fmt"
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
	// IsAdministrator is true if the account has every privilege on every database.
	IsAdministrator bool
}

// Authenticate verifies a password, as for a client on localhost. It fails with ErrAccessDenied.
func (e *Engine) Authenticate(account, password string) (Account, error) {
	user, err := e.accounts.findUser(account, "localhost")
	if err != nil {
		return Account{}, err
	}
	if !canLogIn(user) || user.SslType != "" && user.SslType != "ANY" || !matchesPassword(user, password) {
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
	if user := a.grants.GetUser(reader, name, host, false); user != nil {
		return *user, nil
	}
	return mysql_db.User{}, ErrAccessDenied
}

// canLogIn is false for a role and for an account without a password.
func canLogIn(user mysql_db.User) bool { return !user.Locked && user.AuthString != "" }

func matchesPassword(user mysql_db.User, password string) bool {
	digest := sha1.Sum([]byte(password))
	hashed := fmt.Appendf(nil, "*%X", sha1.Sum(digest[:]))
	if user.Plugin == string(mysql.CachingSha2Password) {
		_, iterations, salt, _, err := mysql.DeserializeCachingSha2PasswordAuthString([]byte(user.AuthString))
		if err != nil {
			return false
		}
		if hashed, err = mysql.SerializeCachingSha2PasswordAuthString(password, salt, iterations); err != nil {
			return false
		}
	}
	return subtle.ConstantTimeCompare(hashed, []byte(user.AuthString)) == 1
}

// authenticationServer adds meshdb's rules to go-mysql-server's authentication methods.
type authenticationServer struct{ engine *Engine }

func (s authenticationServer) DefaultAuthMethodDescription() mysql.AuthMethodDescription {
	return s.engine.accounts.grants.DefaultAuthMethodDescription()
}

func (s authenticationServer) AuthMethods() (methods []mysql.AuthMethod) {
	for _, method := range s.engine.accounts.grants.AuthMethods() {
		methods = append(methods, authenticationMethod{method, s.engine})
	}
	return methods
}

type authenticationMethod struct {
	mysql.AuthMethod
	engine *Engine
}

func (m authenticationMethod) HandleUser(connection *mysql.Conn, name string) bool {
	return m.engine.accounts.refresh() == nil && m.AuthMethod.HandleUser(connection, name)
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
	host, _, _ := net.SplitHostPort(address.String())
	if refusal := m.engine.RecordLogin(host, err == nil); refusal != nil {
		return nil, mysql.NewSQLError(errorHostIsBlocked, "", "%v", refusal)
	}
	return authenticated, err
}

func (m authenticationMethod) checkPassword(
	connection *mysql.Conn, name string, challenge, response []byte, address net.Addr,
) (mysql.Getter, error) {
	denial := mysql.NewSQLError(mysql.ERAccessDeniedError, mysql.SSAccessDeniedError, "Access denied for user '%s'", name)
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
