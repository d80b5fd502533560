package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	errorkinds "gopkg.in/src-d/go-errors.v1"

	"meshdb/internal/model/commit"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

// This file turns account statements into settings. go-mysql-server binds them. Its own execution matches
// an account's host as a login does, and a REVOKE there removes more or less than it names.

// errAccountStatementInProgram exists because any member can write a trigger or procedure, which an administrator
// node would then run and sign.
var errAccountStatementInProgram = backend.NewUnsupportedError(
	"an account statement inside a trigger or procedure", "run it as a statement of its own")

// runAccountStatement runs a statement that changes accounts or grants, as one commit.
func (s *Session) runAccountStatement(ctx *sql.Context, statement parsedStatement, tree sqlparser.Statement) (resultSet, error) {
	if creation, ok := tree.(*sqlparser.CreateUser); ok && creation.Locked {
		return resultSet{}, backend.NewUnsupportedError("ACCOUNT LOCK", "create the account without a password, with which it cannot log in")
	}
	// The parser gives an empty password for a missing IDENTIFIED clause.
	if alteration, ok := tree.(*sqlparser.DDL); ok && *alteration.Authentication == (sqlparser.Authentication{}) && alteration.SubStatementStr == "" {
		return resultSet{}, backend.NewUnsupportedError("ALTER USER without a new password", "give one with IDENTIFIED BY, or use DROP USER")
	}
	if s.transaction.ProcedureDepth > 0 {
		return resultSet{}, errAccountStatementInProgram
	}
	if err := s.commitImplicitly(ctx); err != nil {
		return resultSet{}, err
	}
	ctx.ClearWarnings()
	s.transaction.Statement = backend.Statement{IsReadOnly: true, NeedsDeclarations: true}
	options := store.CommitOptions{Kind: commit.KindAccount, Author: getAuthor(ctx), Message: getVariable[string](ctx, messageVariable)}
	committed, err := s.commitAccountStatement(ctx, statement.text, resolveCurrentAccount(ctx, tree), options)
	if err != nil {
		return resultSet{}, err
	}
	view := s.engine.options.Store.AcquireView()
	seenCommits := slices.Clone(view.GetHeads())
	view.Release()
	return newOkResult(), s.acknowledgeResult(ctx, backend.CommitResult{Commit: committed.Commit, SeenCommits: seenCommits})
}

func (s *Session) commitAccountStatement(ctx *sql.Context, text string, tree sqlparser.Statement, options store.CommitOptions) (store.CommitResult, error) {
	alteration, isAlter := tree.(*sqlparser.DDL)
	if isAlter {
		if currentPassword, hasClause := syntax.GetReplacedPassword(alteration); hasClause {
			return s.engine.replacePassword(ctx, alteration, currentPassword, options)
		}
	}
	if privileges := s.state.getActivePrivileges(); isAlter && getAlteredAccount(alteration) == getClientAccount(ctx.Client()) && !privileges.canResetPasswords() {
		return store.CommitResult{}, mysql.NewSQLError(mysql.ERSpecifiedAccessDenied, "42000",
			"a reset of a password needs CREATE USER. To change your own password, add REPLACE 'current password'")
	}
	tree, states, err := hashNewPasswords(tree)
	if err != nil {
		return store.CommitResult{}, err
	}
	begin := func() (*store.Transaction, error) { return beginAccountChange(ctx, s.engine.options.Store, tree) }
	committed, err := s.engine.accounts.change(ctx, begin, options, func(edit *accountEdit) error {
		bound, _, err := planbuilder.New(ctx, s.engine.executor.Analyzer.Catalog, nil).BindOnly(tree, text, nil)
		if err != nil {
			return err
		}
		edit.passwordStates = states
		return edit.applyStatement(ctx, tree, bound)
	})
	if isAlter && errors.Is(err, membership.ErrNotAdministrator) {
		err = fmt.Errorf("%w. To change your own password here, add REPLACE 'current password'", err)
	}
	return committed, err
}

// beginAccountChange starts a serial transaction for a statement that writes credentials, which is a change of the catalog.
func beginAccountChange(ctx *sql.Context, target *store.Store, tree sqlparser.Statement) (*store.Transaction, error) {
	switch tree.(type) {
	case *sqlparser.CreateUser, *sqlparser.CreateRole, *sqlparser.DDL:
		return target.BeginSerial(ctx)
	}
	return target.Begin(), nil
}

func (e *accountEdit) applyStatement(ctx *sql.Context, tree sqlparser.Statement, bound sql.Node) error {
	switch node := bound.(type) {
	case *plan.CreateUser:
		var names []plan.UserName
		for _, user := range node.Users {
			if err := checkHost(user.Host); err != nil {
				return err
			}
			names = append(names, user.UserName)
		}
		return e.createAccounts(ctx, node, names)
	case *plan.CreateRole:
		return e.createAccounts(ctx, node, node.Roles)
	case *plan.AlterUser:
		return e.changePassword(ctx, node)
	case *plan.DropUser:
		return e.visitAccounts(node.Users, node.IfExists, sql.ErrUserDeletionFailure.New, e.dropAccount)
	case *plan.DropRole:
		return cmp.Or(e.checkRoles(node.Roles), e.visitAccounts(node.Roles, node.IfExists, sql.ErrRoleDeletionFailure.New, e.dropAccount))
	case *plan.Grant:
		statement, hasWildcard := *node, false
		if statement.PrivilegeLevel, hasWildcard = unescapeDatabaseName(node.PrivilegeLevel); hasWildcard {
			return backend.NewUnsupportedError("a pattern with % as the database of a GRANT", "grant on each database")
		}
		grants, err := expandPrivileges(ctx, statement)
		return cmp.Or(err, e.addGrants(node.Users, grants))
	case *plan.Revoke:
		written := tree.(*sqlparser.RevokePrivilege)
		if written.Auth.AuthType == sqlparser.AuthType_REVOKE_ALL {
			return e.visitAccounts(node.Users, node.IgnoreUnknownUser, errUnknownGrantee.New, e.revokeAllGrants)
		}
		return e.revokePrivileges(ctx, node, written.IfExists)
	case *plan.GrantRole:
		grants, err := e.expandRoles(node.Roles, false, node.WithAdminOption)
		return cmp.Or(err, e.addGrants(node.TargetUsers, grants))
	case *plan.RevokeRole:
		grants, err := e.expandRoles(node.Roles, node.IfExists, false)
		if err != nil {
			return err
		}
		return e.applyRevocation(ctx, revocation{accounts: node.TargetUsers, grants: grants, allowsUnknownAccount: node.IgnoreUnknownUser, onlyWarns: node.IfExists})
	default:
		return backend.NewUnsupportedError("RENAME USER", "create the new account, and drop the old one")
	}
}

func convertUserName(name plan.UserName) accountName {
	return accountName{name.Name, cmp.Or(name.Host, "%")}
}

// executeOnAccounts runs node on grant tables that hold only users, and returns their accounts afterwards.
func executeOnAccounts(ctx *sql.Context, node sql.Node, users ...*mysql_db.User) ([]*mysql_db.User, error) {
	tables := mysql_db.CreateEmptyMySQLDb()
	tables.SetPersister(&mysql_db.NoopPersister{})
	editor := tables.Editor()
	for _, user := range users {
		editor.PutUser(user)
	}
	editor.Close()
	node, err := node.(sql.Databaser).WithDatabase(tables)
	if err == nil {
		_, err = new(rowexec.BaseBuilder).Build(ctx, node, nil)
	}
	return listUsers(tables), err
}

func newEmptyUser(name accountName) *mysql_db.User {
	return &mysql_db.User{User: name.user, Host: name.host, PrivilegeSet: mysql_db.NewPrivilegeSet()}
}

// createAccounts runs a CREATE USER or CREATE ROLE of names.
func (e *accountEdit) createAccounts(ctx *sql.Context, node sql.Node, names []plan.UserName) error {
	var existing []*mysql_db.User
	for _, given := range names {
		name := convertUserName(given)
		if e.hasAccount(name) || name == rootAccountName {
			existing = append(existing, newEmptyUser(name))
		}
	}
	users, err := executeOnAccounts(ctx, node, existing...)
	for _, user := range users {
		if err == nil && !slices.Contains(existing, user) {
			err = cmp.Or(checkChangeable(accountName{user.User, user.Host}), e.writeCredentials(user))
		}
	}
	return err
}

func (e *accountEdit) changePassword(ctx *sql.Context, node *plan.AlterUser) error {
	name := convertUserName(node.User.UserName)
	if err := checkChangeable(name); err != nil {
		return err
	}
	current, err := e.loadCredentials(name)
	if err != nil {
		return err
	}
	changed, err := executeOnAccounts(ctx, node, current...)
	if err != nil || len(changed) == 0 {
		return err
	}
	return e.writeCredentials(changed[0])
}

// visitAccounts fails with the result of newError for an account that does not exist, unless allowsUnknown is set. It then
// visits that one too, because another administrator can have created it.
func (e *accountEdit) visitAccounts(names []plan.UserName, allowsUnknown bool, newError func(...any) *errorkinds.Error, visit func(accountName)) error {
	for _, given := range names {
		name := convertUserName(given)
		if err := checkChangeable(name); err != nil {
			return err
		} else if !e.hasAccount(name) && !allowsUnknown {
			return newError(name.String())
		}
		visit(name)
	}
	return nil
}

// addGrants gives each of grants to each account of names.
func (e *accountEdit) addGrants(names []plan.UserName, grants []grant) error {
	return e.visitAccounts(names, false, errUnknownGrantee.New, func(name accountName) {
		for _, added := range grants {
			added.User, added.Host = name.user, name.host
			e.addGrant(added)
		}
	})
}

// checkRoles fails if one of names is an account that is not a role. Only a role is locked.
func (e *accountEdit) checkRoles(names []plan.UserName) error {
	for _, given := range names {
		if users, err := e.loadCredentials(convertUserName(given)); err != nil {
			return err
		} else if len(users) > 0 && !users[0].Locked {
			const errorAccountOperationFailed = 1396
			return mysql.NewSQLError(errorAccountOperationFailed, "", "%s is not a role; use DROP USER", convertUserName(given))
		}
	}
	return nil
}

// checkHost refuses the forms of MySQL that go-mysql-server matches with no client.
func checkHost(host string) error {
	if strings.ContainsAny(host, "_/") || host != strings.ToLower(host) {
		return backend.NewUnsupportedError("a host with _, a netmask or uppercase letters", "use localhost, an address, or a pattern such as '10.1.%'")
	}
	return nil
}

// unescapeDatabaseName takes the name of a level of a whole database, which is a LIKE pattern in MySQL, for that of one database.
func unescapeDatabaseName(level plan.PrivilegeLevel) (_ plan.PrivilegeLevel, hasWildcard bool) {
	if level.TableRoutine == "*" {
		hasWildcard = strings.Contains(strings.NewReplacer(`\\`, "", `\%`, "").Replace(level.Database), "%")
		level.Database = strings.NewReplacer(`\\`, `\`, `\%`, "%", `\_`, "_").Replace(level.Database)
	}
	return level, hasWildcard
}

var errUnknownGrantee = sql.ErrGrantRevokeRoleDoesNotExist

func (e *accountEdit) expandRoles(roles []plan.UserName, allowsUnknown, isGrantable bool) (grants []grant, _ error) {
	err := e.visitAccounts(roles, allowsUnknown, errUnknownGrantee.New, func(role accountName) {
		grants = append(grants, grant{RoleUser: role.user, RoleHost: role.host, IsGrantable: isGrantable})
	})
	return grants, err
}

// listImpliedPrivileges returns what a REVOKE ALL removes at its level beyond what GRANT ALL gives.
func listImpliedPrivileges(revoke *plan.Revoke) (implied []plan.Privilege) {
	if revoke.Privileges[0].Type != plan.PrivilegeType_All {
		return nil
	}
	if revoke.PrivilegeLevel.Database == "*" {
		for _, name := range []string{plan.DynamicPrivilege_ReplicationSlaveAdmin, plan.DynamicPrivilege_CloneAdmin} {
			implied = append(implied, plan.Privilege{Type: plan.PrivilegeType_Dynamic, Dynamic: name})
		}
	}
	return append(implied, plan.Privilege{Type: plan.PrivilegeType_GrantOption})
}

// expandPrivileges returns the grants, without their account, that statement gives, and those of added at its level. It
// fails unless the session's account may grant the former.
func expandPrivileges(ctx *sql.Context, statement plan.Grant, added ...plan.Privilege) ([]grant, error) {
	isFunction := statement.ObjectType == plan.ObjectType_Function
	listGiven := func(user *mysql_db.User) []grant {
		grants := listGrants(user)
		for index := range grants {
			grants[index].IsProcedure = grants[index].IsProcedure && !isFunction
		}
		return grants
	}
	switch statement.ObjectType {
	case plan.ObjectType_Table:
		statement.ObjectType = plan.ObjectType_Any
	case plan.ObjectType_Function: // the library refuses it
		statement.ObjectType = plan.ObjectType_Procedure
		fallthrough
	case plan.ObjectType_Procedure: // the library knows neither ALL nor WITH GRANT OPTION for one
		if statement.Privileges[0].Type == plan.PrivilegeType_All {
			statement.Privileges = []plan.Privilege{{Type: plan.PrivilegeType_Execute}, {Type: plan.PrivilegeType_AlterRoutine}}
		}
		if statement.WithGrantOption {
			added = append(added, plan.Privilege{Type: plan.PrivilegeType_GrantOption})
		}
	}
	user := newEmptyUser(accountName{"grantee", "%"})
	statement.Users = []plan.UserName{{Name: user.User, Host: user.Host}}
	_, err := executeOnAccounts(ctx, &statement, user)
	if given := listGiven(user); err == nil && len(given) == 0 { // USAGE needs GRANT OPTION too
		statement.Privileges = []plan.Privilege{{Type: plan.PrivilegeType_GrantOption}}
		_, err = expandPrivileges(ctx, statement)
	} else if err == nil {
		err = getSession(ctx).state.getActivePrivileges().checkGrantor(given)
	}
	if statement.Privileges = added; err == nil {
		_, err = executeOnAccounts(ctx, &statement, user)
	}
	return listGiven(user), err
}
