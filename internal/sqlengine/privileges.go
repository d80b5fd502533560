package sqlengine

import (
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
)

// Privileges answers what an account may do, for interfaces that reach the store without SQL.
type Privileges struct {
	accounts *accounts
	ctx      *sql.Context
}

// GetPrivileges returns the privileges that NewSession gives account. It fails with ErrAccessDenied.
func (e *Engine) GetPrivileges(account string) (Privileges, error) {
	user, err := e.accounts.findUser(account, "localhost")
	ctx := sql.NewEmptyContext()
	ctx.Session = e.newAccountSession(sql.Client{User: user.User, Address: user.Host}, 0)
	return Privileges{e.accounts, ctx}, err
}

// AllowsHost reports whether a MySQL client at host would get this account, rather than none or another of its name.
func (p Privileges) AllowsHost(host string) bool {
	user, err := p.accounts.findUser(p.ctx.Client().User, host)
	return err == nil && user.Host == p.ctx.Client().Address
}

// HasPrivilege reports whether the account has a privilege on a table or, if table is empty, on all of database.
func (p Privileges) HasPrivilege(privilege sql.PrivilegeType, database, table string) bool {
	return p.accounts.hasPrivilege(p.ctx, sql.PrivilegeCheckSubject{Database: database, Table: table}, privilege)
}

// CanCall reports whether the account can call a built-in procedure in database.
func (p Privileges) CanCall(database, procedure string) bool {
	subject := sql.PrivilegeCheckSubject{Database: database, Routine: procedure, IsProcedure: true}
	return p.accounts.grants.RoutineAdminCheck(p.ctx, sql.NewPrivilegedOperation(subject, sql.PrivilegeType_Execute))
}

// ListProcedures returns the sorted names of the built-in procedures that the account can call in database.
func (p Privileges) ListProcedures(database string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(procedures)), func(name string) bool { return !p.CanCall(database, name) })
}
