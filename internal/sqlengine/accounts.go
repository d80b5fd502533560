package sqlengine

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"meshdb/internal/sqlengine/backend"
	"meshdb/internal/store"
)

// RootAccount is the account whose password is Options.RootPassword. It has every privilege.
const RootAccount = "root"

// ErrAccessDenied reports a wrong account name or password.
var ErrAccessDenied = errors.New("access denied")

// Account describes an authenticated account.
type Account struct {
	Name string
	// IsAdministrator is true if the account has every privilege on every database.
	IsAdministrator bool
}

type accounts struct {
	grants *mysql_db.MySQLDb
}

func newAccounts(_ *store.Store, grants *mysql_db.MySQLDb, rootPassword string) *accounts {
	editor := grants.Editor()
	defer editor.Close()
	grants.AddEphemeralSuperUser(editor, RootAccount, "%", rootPassword)
	return &accounts{grants}
}

func (a *accounts) refresh() error { return nil }

func (a *accounts) hasPrivilege(ctx *sql.Context, subject sql.PrivilegeCheckSubject, privilege sql.PrivilegeType) bool {
	return a.grants.UserHasPrivileges(ctx, sql.NewPrivilegedOperation(subject, privilege))
}

func (a *accounts) findUser(name string) (*mysql_db.User, error) {
	reader := a.grants.Reader()
	defer reader.Close()
	if user := a.grants.GetUser(reader, name, "localhost", false); user != nil {
		return user, nil
	}
	return nil, ErrAccessDenied
}

// Authenticate verifies a password. It fails with ErrAccessDenied.
func (e *Engine) Authenticate(account, password string) (Account, error) { panic("unimplemented") }

func (s *Session) runAccountStatement(*sql.Context, parsedStatement) (resultSet, error) {
	return resultSet{}, backend.NewUnsupportedError("an account statement", "use root")
}
