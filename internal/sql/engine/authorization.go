package engine

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/access"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// This file says whose privileges a statement needs, and divides the checks between package access and go-mysql-server.

// authorizeStatement must precede each binding of a statement, apart from those of a trigger's own body; see checkTrigger.
func (s *Session) authorizeStatement(ctx *sql.Context, tree sqlparser.Statement) error {
	_, err := s.authorizeTargets(ctx, tree)
	return err
}

// authorizeTargets is authorizeStatement, and also returns the statement's backend.Statement.AuthorizedTargets.
func (s *Session) authorizeTargets(ctx *sql.Context, tree sqlparser.Statement) ([]backend.TableIdentity, error) {
	privileges := s.state.getActivePrivileges()
	if privileges.hasAllPrivileges() {
		return nil, nil
	}
	return access.CheckStatement(ctx, s.newAccessRequest(ctx, privileges), tree)
}

func (s *Session) newAccessRequest(ctx *sql.Context, privileges Privileges) access.Request {
	return access.Request{Account: privileges, DatabaseName: ctx.GetCurrentDatabase(), FindDefiner: func(definer string) access.Account {
		if found, exists := s.state.findDefiner(definer); exists {
			return found
		}
		return nil
	}}
}

// getActivePrivileges returns those of the running trigger's definer, if it has one, or else those of the session's account.
func (s *accountSession) getActivePrivileges() Privileges {
	if definer, exists := s.findDefiner(s.triggerDefiner); exists {
		return definer
	} else if s.triggerDefiner != "" {
		missing := s.findPrivileges(parseDefiner(s.triggerDefiner))
		missing.isMissing = true
		return missing
	}
	return s.findPrivileges(getClientAccount(s.Client()))
}

// findDefiner takes the Definer of a stored object, which can be empty or name an account that was dropped.
func (s *accountSession) findDefiner(definer string) (_ Privileges, exists bool) {
	name := parseDefiner(definer)
	if definer == "" || !s.engine.accounts.isResolvable(name) {
		return Privileges{}, false
	}
	return s.findPrivileges(name), true
}

// findPrivileges returns privileges in a session of their own, because go-mysql-server replaces those of a statement's
// session while it binds a view.
func (s *accountSession) findPrivileges(name accountName) Privileges {
	found, isCached := s.privilegesByAccount[name]
	if !isCached {
		found = s.engine.newPrivileges(name)
		s.privilegesByAccount[name] = found
	}
	return found
}

// refreshPrivileges precedes each command, and each statement of a procedure. It applies the account changes that sync has brought.
func (s *Session) refreshPrivileges() error {
	err := cmp.Or(s.engine.accounts.refresh(), s.checkAccount())
	s.state.discardStalePrivileges()
	return err
}

// checkAccount fails once the session's account was dropped, so that the session gets no other account of its user name. It
// then ends the session's transaction and locks, since no statement can.
func (s *Session) checkAccount() error {
	accounts, name := s.engine.accounts, getClientAccount(s.state.Client())
	if loadCount := accounts.loadCount.Load(); loadCount != s.login.checkedLoadCount {
		if s.login.isEnded || !accounts.isCurrent(s.account.Load()) {
			s.login.isEnded = true
			s.releaseResources()
			return newAccessDeniedError(name.user)
		}
		s.login.checkedLoadCount = loadCount
	}
	return nil
}

// releaseDroppedAccountLocks ends the transaction and locks of each idle session of a dropped account. A busy one runs
// checkAccount when its command ends.
func (e *Engine) releaseDroppedAccountLocks() {
	for _, session := range e.listSessions() {
		if account := session.account.Load(); account != nil && !e.accounts.isCurrent(account) && session.commandMutex.TryLock() {
			if !session.isClosed {
				session.login.isEnded = true
				session.releaseLocks()
			}
			session.commandMutex.Unlock()
		}
	}
}

// sessionAccount is a session's account, with its generation at the login.
type sessionAccount struct {
	name       accountName
	generation string
}

func (a *accounts) isCurrent(account *sessionAccount) bool {
	return a.isResolvable(account.name) && !a.isWithheld(account.name) && a.loadedSettings.Load().getGeneration(account.name) == account.generation
}

// sessionLogin has the last grant tables in which a session's account was current.
type sessionLogin struct {
	checkedLoadCount uint64
	isEnded          bool
}

// parseDefiner takes the result of sqlparser.AccountName.String. MySQL's dumps name root at localhost, which is this node's root.
func parseDefiner(definer string) accountName {
	user, host := syntax.SplitDefiner(definer)
	if user == RootAccount {
		return rootAccountName
	}
	return accountName{user, host}
}

// setDefiner records the account of a new view or trigger. Only SUPER allows a DEFINER clause to name another. Without it, the
// session's account replaces root, which has no fewer privileges, or an account of its own user name.
func (s *Session) setDefiner(ctx *sql.Context, declared string) error {
	const errorNoSuchDefiner = 1449
	definer, own := parseDefiner(declared), getClientAccount(ctx.Client())
	switch {
	case definer == own:
	case s.state.getActivePrivileges().HasPrivilege(sql.PrivilegeType_Super, "", ""):
		if !s.engine.accounts.isResolvable(definer) {
			ctx.Warn(errorNoSuchDefiner, "the definer %s does not exist, and lends no privileges until it is created", definer)
		}
	case definer == rootAccountName || definer.user == own.user:
		ctx.Warn(mysql.ERSpecifiedAccessDenied, "DEFINER %s needs SUPER, so the definer is %s", definer, own)
		definer = own
	default:
		return mysql.NewSQLError(mysql.ERSpecifiedAccessDenied, "42000", "DEFINER %s needs SUPER; omit the clause to be the definer", definer)
	}
	s.state.newObjectDefiner = sqlparser.AccountName{Name: definer.user, Host: definer.host}.String()
	return nil
}

// GetNewObjectDefiner implements backend.ObjectSession.
func (s *accountSession) GetNewObjectDefiner() string { return s.newObjectDefiner }

// CanSeeTriggers implements backend.ObjectSession. A statement that writes must find the triggers of each table that it can name.
func (s *sessionState) CanSeeTriggers(databaseName, tableName string) bool {
	if s.owner.transaction.Statement.IsQuery {
		return s.getActivePrivileges().HasPrivilege(sql.PrivilegeType_Trigger, databaseName, tableName)
	}
	return s.CanSeeTable(databaseName, tableName)
}

// CanSeeTable implements backend.ObjectSession.
func (s *sessionState) CanSeeTable(databaseName, tableName string) bool {
	return s.isInTrigger && len(s.owner.triggers.activeFunctions) == 0 || s.getActivePrivileges().HasAnyPrivilege(databaseName, tableName)
}

// CanSeeDatabase implements backend.ObjectSession. go-mysql-server's own filter passes every database while tables are made visible.
func (s *sessionState) CanSeeDatabase(databaseName string) bool {
	return s.getActivePrivileges().HasAnyPrivilege(databaseName, "")
}

var _ backend.ObjectSession = (*sessionState)(nil)

// canReadRoutines reports whether the account may see the text of the procedures and functions of a database.
func (p Privileges) canReadRoutines(databaseName string) bool {
	return slices.ContainsFunc([]sql.PrivilegeType{sql.PrivilegeType_Select, sql.PrivilegeType_CreateRoutine, sql.PrivilegeType_AlterRoutine},
		func(privilege sql.PrivilegeType) bool { return p.HasPrivilege(privilege, databaseName, "") })
}

// canListRoutines reports whether SHOW CREATE accepts them. As in MySQL, their text is NULL with only EXECUTE.
func (p Privileges) canListRoutines(databaseName string) bool {
	return p.canReadRoutines(databaseName) || p.HasPrivilege(sql.PrivilegeType_Execute, databaseName, "")
}

// authorizationHandler leaves to go-mysql-server's handler, which it embeds, only the
// verbs of account and administrative statements.
type authorizationHandler struct{ sql.AuthorizationHandler }

func (h authorizationHandler) HandleAuth(ctx *sql.Context, state sql.AuthorizationQueryState, request sqlparser.AuthInformation) error {
	privileges := getSession(ctx).state.getActivePrivileges()
	if _, isHandled := privilegesByVerb[request.AuthType]; isHandled {
		return privileges.checkTargets(ctx, request)
	}
	switch request.AuthType {
	case sqlparser.AuthType_SELECT, sqlparser.AuthType_INSERT, sqlparser.AuthType_REPLACE, sqlparser.AuthType_UPDATE, sqlparser.AuthType_DELETE:
		if request.AuthType == sqlparser.AuthType_SELECT || request.TargetType == sqlparser.AuthTargetType_SingleTableIdentifier {
			return nil
		}
	case sqlparser.AuthType_CALL, sqlparser.AuthType_TRIGGER, sqlparser.AuthType_CREATE_VIEW:
		return nil
	case sqlparser.AuthType_PROCESS: // see processList.Processes
		return nil
	case sqlparser.AuthType_SHOW_CREATE_PROCEDURE:
		if privileges.canListRoutines(cmp.Or(request.TargetNames[0], ctx.GetCurrentDatabase())) {
			return nil
		}
		return sql.ErrPrivilegeCheckFailed.New(privileges.GetName())
	case sqlparser.AuthType_GRANT_PRIVILEGE, sqlparser.AuthType_REVOKE_PRIVILEGE: // see checkGrantor
		return nil
	case sqlparser.AuthType_SUPER:
		if privileges.HasPrivilege(sql.PrivilegeType_Super, "", "") {
			return nil
		}
	case sqlparser.AuthType_REVOKE_ALL:
		if privileges.HasPrivilege(sql.PrivilegeType_CreateUser, "", "") {
			return nil
		}
	case sqlparser.AuthType_ALTER_USER: // the library lets an account alter each one with its user name
		if host := request.TargetNames[1]; host != ctx.Client().Address && (host != "" || ctx.Client().Address != "%") {
			request.TargetNames = []string{"", host}
		}
	}
	if request.TargetType == sqlparser.AuthTargetType_Global || request.TargetType == sqlparser.AuthTargetType_Ignore {
		ctx = privileges.ctx // it has no current database, whose privileges the library would take for global ones
	}
	return h.AuthorizationHandler.HandleAuth(ctx, state, request)
}

// GetPrivilegeSet makes every table visible to go-mysql-server while a trigger or function runs, a view is written, or a statement has AS OF.
func (s *accountSession) GetPrivilegeSet() (sql.PrivilegeSet, uint64) {
	if !s.isInTrigger && !s.isWritingView && !s.readsPastTables {
		return s.BaseSession.GetPrivilegeSet()
	}
	active := s.getActivePrivileges()
	privileges := active.getPrivilegeSet()
	if privileges.Count() == 0 {
		privileges = privileges.Copy()
		makeTablesVisible(privileges)
	}
	_, counter := active.ctx.GetPrivilegeSet()
	return privileges, counter
}

// SetPrivilegeSet keeps all tables visible if go-mysql-server loads the privileges again, after a change of an account,
// while it binds a view with a global privilege of its own.
func (s *sessionState) SetPrivilegeSet(privileges sql.PrivilegeSet, counter uint64) {
	previous, previousCounter := s.BaseSession.GetPrivilegeSet()
	if loaded, ok := privileges.(mysql_db.PrivilegeSet); ok && counter > previousCounter && previous != nil && previous.Count() > 0 && loaded.Count() == 0 {
		makeTablesVisible(loaded)
	}
	s.accountSession.SetPrivilegeSet(privileges, counter)
}

// makeTablesVisible adds a global privilege that no supported statement needs.
func makeTablesVisible(privileges mysql_db.PrivilegeSet) {
	privileges.AddGlobalStatic(sql.PrivilegeType_Shutdown)
}
