package engine

import (
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
)

// Privileges answers what an account may do, for interfaces that reach the store without SQL.
type Privileges struct {
	accounts *accounts
	ctx      *sql.Context
	// isMissing is true for a definer that does not exist. The library could give it the privileges of another host's account.
	isMissing bool
}

// GetPrivileges returns the privileges that NewSession gives account. It fails with ErrAccessDenied.
func (e *Engine) GetPrivileges(account string) (Privileges, error) {
	user, err := e.accounts.findUser(account, "localhost")
	return e.newPrivileges(accountName{user.User, user.Host}), err
}

func (e *Engine) newPrivileges(name accountName) Privileges {
	ctx := sql.NewEmptyContext()
	ctx.Session = e.newAccountSession(sql.Client{User: name.user, Address: name.host}, 0)
	return Privileges{accounts: e.accounts, ctx: ctx}
}

// GetName returns the account's user name and host.
func (p Privileges) GetName() string { return getClientAccount(p.ctx.Client()).String() }

// FormatAuthor returns the commit.Header.Author of the account and an application user, which can be empty.
func (p Privileges) FormatAuthor(user string) string {
	return p.accounts.formatAuthor(p.ctx.Client(), user)
}

// GetCredentialVersion returns a text that changes with each new password of the account, also one that it had before.
func (p Privileges) GetCredentialVersion() string {
	return p.accounts.loadedSettings.Load().getCredentialVersion(getClientAccount(p.ctx.Client()))
}

func (p Privileges) getPrivilegeSet() mysql_db.PrivilegeSet {
	if p.isMissing {
		return mysql_db.NewPrivilegeSet()
	}
	return p.accounts.grants.UserActivePrivilegeSet(p.ctx)
}

// hasAllPrivileges relies on restrictSuper.
func (p Privileges) hasAllPrivileges() bool { return p.getPrivilegeSet().Has(sql.PrivilegeType_Super) }

// restrictedSuper is the dynamic privilege that stands for SUPER without all other global privileges.
const restrictedSuper = "restricted super"

// grantablePrivileges is what GRANT ALL ON *.* gives.
var grantablePrivileges = slices.DeleteFunc(mysql_db.NewPrivilegeSetWithAllPrivileges().ToSlice(), func(privilege sql.PrivilegeType) bool {
	return privilege == sql.PrivilegeType_GrantOption
})

// restrictSuper hides SUPER from go-mysql-server, which takes it for every privilege, unless privileges has them all.
func restrictSuper(privileges mysql_db.PrivilegeSet) {
	if privileges.Has(sql.PrivilegeType_Super) && !privileges.Has(grantablePrivileges...) {
		privileges.RemoveGlobalStatic(sql.PrivilegeType_Super)
		privileges.AddGlobalDynamic(false, restrictedSuper)
	}
}

// AllowsHost reports whether a MySQL client at host would get this account, rather than none or another of its name.
func (p Privileges) AllowsHost(host string) bool {
	user, err := p.accounts.findUser(p.ctx.Client().User, host)
	return err == nil && user.Host == p.ctx.Client().Address
}

// HasPrivilege reports whether the account has a privilege on a table or, if table is empty, on all of database.
func (p Privileges) HasPrivilege(privilege sql.PrivilegeType, database, table string) bool {
	held := p.getPrivilegeSet()
	return held.Has(privilege) || held.Database(database).Has(privilege) || table != "" && p.hasTablePrivilege(privilege, database, table) ||
		privilege == sql.PrivilegeType_Super && held.HasDynamic(restrictedSuper)
}

// HasAnyPrivilege reports whether the account has any privilege on a table or, if table is empty, in database.
func (p Privileges) HasAnyPrivilege(database, table string) bool {
	held := p.getPrivilegeSet()
	if table == "" {
		return held.Count() > 0 || held.Database(database).HasPrivileges()
	}
	return slices.ContainsFunc(tablePrivileges, func(privilege sql.PrivilegeType) bool { return p.HasPrivilege(privilege, database, table) })
}

// tablePrivileges lists the privileges that apply to a table or view.
var tablePrivileges = []sql.PrivilegeType{
	sql.PrivilegeType_Select, sql.PrivilegeType_Insert, sql.PrivilegeType_Update, sql.PrivilegeType_Delete, sql.PrivilegeType_Create,
	sql.PrivilegeType_Drop, sql.PrivilegeType_References, sql.PrivilegeType_Index, sql.PrivilegeType_Alter,
	sql.PrivilegeType_CreateView, sql.PrivilegeType_ShowView, sql.PrivilegeType_Trigger, sql.PrivilegeType_GrantOption,
}

// holdsGrant reports whether the account has the privilege of checked, at its level or a wider one.
func (p Privileges) holdsGrant(checked grant) bool {
	privilege, _ := sql.PrivilegeTypeFromString(checked.Privilege)
	held := p.getPrivilegeSet()
	if checked.DynamicPrivilege != "" {
		return held.HasDynamic(checked.DynamicPrivilege)
	}
	return checked.Routine != "" && held.Database(checked.Database).Routine(checked.Routine, checked.IsProcedure).Has(privilege) ||
		!checked.isOnBuiltInProcedure() && p.HasPrivilege(privilege, checked.Database, checked.Table)
}

// checkGrantor fails unless the account may grant and revoke grants: it needs each, and GRANT OPTION at its level. As in
// MySQL, UPDATE on the database mysql is enough.
func (p Privileges) checkGrantor(grants []grant) error {
	for _, checked := range grants {
		option := checked
		option.Privilege, option.DynamicPrivilege = sql.PrivilegeType_GrantOption.String(), ""
		if !p.HasPrivilege(sql.PrivilegeType_Update, "mysql", "") && (!p.holdsGrant(checked) || !p.holdsGrant(option)) {
			return sql.ErrPrivilegeCheckFailed.New(p.GetName())
		}
	}
	return nil
}

// canResetPasswords follows the library's rule for ALTER USER of another account.
func (p Privileges) canResetPasswords() bool {
	return p.HasPrivilege(sql.PrivilegeType_CreateUser, "", "") || p.HasPrivilege(sql.PrivilegeType_Update, "mysql", "")
}

// CanExecute is CanCall for a built-in or a stored procedure.
func (p Privileges) CanExecute(database, procedure string) bool {
	_, isBuiltIn := procedures[strings.ToLower(procedure)]
	return p.CanCall(database, procedure) || !isBuiltIn && p.HasPrivilege(sql.PrivilegeType_Execute, database, "")
}

// HasFunctionPrivilege reports whether the account has a privilege on a stored function.
func (p Privileges) HasFunctionPrivilege(privilege sql.PrivilegeType, database, name string) bool {
	return p.HasPrivilege(privilege, database, "") || p.getPrivilegeSet().Database(database).Routine(name, false).Has(privilege)
}

// CanCall reports whether the account can call a built-in procedure in database.
func (p Privileges) CanCall(database, procedure string) bool {
	subject := sql.PrivilegeCheckSubject{Database: database, Routine: procedure, IsProcedure: true}
	return !p.isMissing && p.accounts.grants.RoutineAdminCheck(p.ctx, sql.NewPrivilegedOperation(subject, sql.PrivilegeType_Execute))
}

// ListProcedures returns the sorted names of the built-in procedures that the account can call in database.
func (p Privileges) ListProcedures(database string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(procedures)), func(name string) bool { return !p.CanCall(database, name) })
}
