package engine

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/history"
	"meshdb/internal/history/branch"
	"meshdb/internal/sql/backend"
	"meshdb/internal/storage/store"
)

// ConfineToBranch makes the session refuse every statement that changes anything but the named branch: the
// node's tables, another branch, or accounts.
func (s *Session) ConfineToBranch(branchName string) {
	s.commandMutex.Lock()
	defer s.commandMutex.Unlock()
	s.transaction.WritableBranch = branchName
}

// accountSession is a session whose account has, on each branch that it created, its privileges on the node.
// They are derived and not granted, so they follow a REVOKE, and do not reach another node's branch of that name.
type accountSession struct {
	*sql.BaseSession
	engine *Engine
	// cachedGeneration is the sum of the generation of branches and the accounts' loadCount that the cached privileges reflect.
	cachedGeneration    uint64
	privilegesByAccount map[accountName]Privileges
	// grantedPrivileges lacks those that the account derives for its branches. It is nil without such a branch.
	grantedPrivileges sql.PrivilegeSet
	// isInLegacyProgram is true if triggerDefiner is that of a program of formats 1 to 4, in which CURRENT_USER() is the caller.
	isInLegacyProgram bool
	// triggerDefiner is the Definer of the running trigger, and newObjectDefiner that of the view or trigger that is being created.
	triggerDefiner, newObjectDefiner string
	isInTrigger                      bool
	// isWritingView is true while an authorized statement is bound to the tables of its view.
	isWritingView bool
	// hasSubstituteDatabase is true while selectDatabaseForViews has selected one.
	hasSubstituteDatabase bool
	// readsPastTables is true while a statement has the generated table names of package asof.
	readsPastTables bool
}

func (e *Engine) newAccountSession(client sql.Client, id uint32) *accountSession {
	return &accountSession{
		BaseSession: sql.NewBaseSessionWithClientServer("", client, id), engine: e, privilegesByAccount: map[accountName]Privileges{},
	}
}

// discardStalePrivileges empties the cache of privileges if a branch was created or deleted, or an account has changed.
func (s *accountSession) discardStalePrivileges() {
	if generation := s.engine.options.Branches.GetGeneration() + s.engine.accounts.loadCount.Load(); generation != s.cachedGeneration {
		s.cachedGeneration = generation
		s.BaseSession.SetPrivilegeSet(nil, 0)
		clear(s.privilegesByAccount)
	}
}

// SetPrivilegeSet extends privileges in place. It is the session's own copy, which go-mysql-server caches
// here before it uses it.
func (s *accountSession) SetPrivilegeSet(privileges sql.PrivilegeSet, counter uint64) {
	if extended, ok := privileges.(mysql_db.PrivilegeSet); ok {
		if s.isInTrigger {
			makeTablesVisible(extended)
			return
		}
		if indirect, exists := (*s.engine.accounts.indirectPrivileges.Load())[getClientAccount(s.Client())]; exists {
			extended.UnionWith(indirect)
		}
		restrictSuper(extended)
		branchNames := s.engine.options.Branches.ListCreatedBy(s.engine.accounts.getBranchCreator(s.Client()))
		if s.grantedPrivileges = nil; len(branchNames) > 0 {
			s.grantedPrivileges = extended.Copy()
		}
		for _, branchName := range branchNames {
			for _, database := range extended.GetDatabases() {
				if name, ownBranchName := backend.SplitDatabaseName(database.Name()); ownBranchName == "" {
					copyPrivileges(extended, database, name+"@"+branchName)
				}
			}
		}
	}
	s.BaseSession.SetPrivilegeSet(privileges, counter)
}

// getBranchCreator returns the name under which the branches of client are listed. That of a reused user name has its generation.
func (a *accounts) getBranchCreator(client sql.Client) string {
	return strings.TrimSuffix(client.User+branch.CreatorSeparator+a.loadedSettings.Load().getGeneration(getClientAccount(client)), branch.CreatorSeparator)
}

// GetBranchCreator returns the creator to give to branch.Manager.CreateAs.
func (p Privileges) GetBranchCreator() string { return p.accounts.getBranchCreator(p.ctx.Client()) }

// HasCreatedBranch takes a name in any case.
func (p Privileges) HasCreatedBranch(branchName string) bool {
	branches := p.ctx.Session.(*accountSession).engine.options.Branches
	return slices.Contains(branches.ListCreatedBy(p.GetBranchCreator()), strings.ToLower(branchName))
}

// CheckBranchMerge refuses the merge, or its preview, of another account's branch unless this one can read all of it.
func (p Privileges) CheckBranchMerge(branchName string) error {
	return p.checkBranchPrivilege(branchName, sql.PrivilegeType_Select, "merging")
}

// CheckBranchReplacement refuses the refresh or deletion of another account's branch unless this one can drop all of it.
// Both discard the branch's base and commits.
func (p Privileges) CheckBranchReplacement(branchName string) error {
	return p.checkBranchPrivilege(branchName, sql.PrivilegeType_Drop, "refreshing or deleting")
}

func (p Privileges) checkBranchPrivilege(branchName string, privilege sql.PrivilegeType, operation string) error {
	if p.HasPrivilege(privilege, "", "") || p.HasCreatedBranch(branchName) {
		return nil
	}
	options := p.ctx.Session.(*accountSession).engine.options
	source := options.Store // it stands in for a damaged branch, which can still be deleted
	if handle, err := options.Branches.Acquire(branchName); err == nil {
		defer handle.Release()
		source = handle.GetStore()
	} else if errors.Is(err, history.ErrNotFound) || privilege != sql.PrivilegeType_Drop {
		return err
	}
	if database := p.FindDatabaseWithout(privilege, source); database != "" {
		return mysql.NewSQLError(mysql.ERDBAccessDenied, "42000", "%s has not created branch %s, so %s it needs %s on `%s`.*",
			p.GetName(), branchName, operation, privilege, database)
	}
	return nil
}

// FindDatabaseWithout returns the SQL name of a database of source on which the account lacks privilege, or an empty string.
// It covers the default database, and each that has or had a table.
func (p Privileges) FindDatabaseWithout(privilege sql.PrivilegeType, source *store.Store) string {
	view := source.AcquireView()
	defer view.Release()
	databases := map[string]bool{history.DefaultDatabase: true}
	for _, table := range view.GetCatalog().Tables {
		databases[table.DatabaseName] = true
	}
	for _, database := range slices.Sorted(maps.Keys(databases)) {
		if name := strings.TrimSuffix(database+"@"+source.GetOptions().BranchName, "@"); !p.HasPrivilege(privilege, name, "") {
			return name
		}
	}
	return ""
}

func copyPrivileges(target mysql_db.PrivilegeSet, source sql.PrivilegeSetDatabase, databaseName string) {
	target.AddDatabase(databaseName, source.ToSlice()...)
	for _, table := range source.GetTables() {
		target.AddTable(databaseName, table.Name(), table.ToSlice()...)
	}
	for _, routine := range source.GetRoutines() {
		target.AddRoutine(databaseName, routine.RoutineName(), routine.RoutineType() == "PROCEDURE", routine.ToSlice()...)
	}
}
