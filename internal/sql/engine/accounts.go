package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"golang.org/x/sync/semaphore"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/password"
	"meshdb/internal/storage/store"
)

// RootAccount is the account whose password is Options.RootPassword. It has every privilege.
const RootAccount = "root"

var rootAccountName = accountName{RootAccount, "%"}

// AccountRegistry replicates the settings that hold accounts and grants, and decides which nodes can change them.
type AccountRegistry interface {
	// GetAccountGeneration returns a number that increases whenever ListAccountSettings may have changed.
	GetAccountGeneration() uint64
	ListAccountSettings() (map[string][]byte, error)
	// CommitAccountChange commits transaction with options.Settings.
	CommitAccountChange(ctx context.Context, transaction *store.Transaction, options store.CommitOptions) (store.CommitResult, error)
	// CommitPasswordChange commits a change by an account's owner, on any node.
	CommitPasswordChange(ctx context.Context, change password.Change, options store.CommitOptions) (store.CommitResult, error)
}

// accounts keeps go-mysql-server's grant tables equal to the registry's settings plus this node's root.
type accounts struct {
	registry     AccountRegistry
	store        *store.Store
	grants       *mysql_db.MySQLDb
	rootPassword string
	passwords    passwordVerifier
	nodeName     string
	isScoped     bool
	// afterLoad is called, with mutex held, after each change of the grant tables.
	afterLoad func()

	// changeLock is held throughout an account statement. The lock order is changeLock, the store's locks, mutex.
	changeLock *semaphore.Weighted
	// mutex is held while the grant tables are loaded or a statement's settings are computed.
	mutex          sync.Mutex
	parsedGrants   grantCache
	loadedSettings atomic.Pointer[accountSettings]
	// indirectPrivileges holds what each account gets from the roles of its roles, which go-mysql-server does not follow.
	indirectPrivileges atomic.Pointer[map[accountName]mysql_db.PrivilegeSet]
	voidGrants         atomic.Pointer[voidGrants]
	// loadedGeneration is one more than the registry's generation that the tables reflect, or zero.
	loadedGeneration atomic.Uint64
	// loadCount changes after every change of the grant tables.
	loadCount atomic.Uint64
}

func newAccounts(options Options, grants *mysql_db.MySQLDb, afterLoad func()) *accounts {
	grants.SetPersister(&mysql_db.NoopPersister{})
	return &accounts{
		registry: options.Accounts, store: options.Store, grants: grants, rootPassword: options.RootPassword, nodeName: options.Store.GetOptions().Node,
		isScoped:  options.Store.GetOptions().IsScoped,
		afterLoad: afterLoad, parsedGrants: grantCache{}, changeLock: semaphore.NewWeighted(1),
	}
}

// refresh reloads the grant tables if a commit may have changed an account.
func (a *accounts) refresh() error {
	if a.loadedGeneration.Load() == a.registry.GetAccountGeneration()+1 && a.hasCurrentVoidGrants() {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.loadLocked()
}

func (a *accounts) loadLocked() error {
	generation := a.registry.GetAccountGeneration()
	if a.loadedGeneration.Load() == generation+1 && a.hasCurrentVoidGrants() { // each statement that has waited for the mutex gets here
		return nil
	}
	settings, err := a.registry.ListAccountSettings()
	if err != nil {
		return err
	}
	void := accountSettings(settings).collectRoutineGrants(a.parsedGrants).findVoidGrants(getLatestCatalog(a.store))
	completed := void.removeFrom(settings)
	if a.isScoped {
		if completed, err = completed.addWithheldAccounts(a.parsedGrants); err != nil {
			return err
		}
	}
	loaded, err := completed.loadAccounts(a.parsedGrants)
	if err != nil {
		return err
	}
	users := listUsers(loaded)
	reader := loaded.Reader()
	defer reader.Close()
	defer a.afterLoad() // after the editor has closed
	editor := a.grants.Editor()
	defer editor.Close()
	var stale []mysql_db.UserPrimaryKey
	editor.VisitUsers(func(user *mysql_db.User) {
		stale = append(stale, mysql_db.UserPrimaryKey{Host: user.Host, User: user.User})
	})
	for _, key := range stale {
		editor.RemoveUser(key)
		editor.RemoveRoleEdgesToKey(mysql_db.RoleEdgesToKey{ToHost: key.Host, ToUser: key.User})
	}
	slices.SortFunc(users, compareHostSpecificity) // go-mysql-server gives a client the first account that matches
	for _, user := range users {
		editor.PutUser(user)
	}
	reader.VisitRoleEdges(editor.PutRoleEdge)
	a.grants.AddSuperUser(editor, RootAccount, "%", a.rootPassword)
	a.loadedSettings.Store(new(accountSettings(settings)))
	a.indirectPrivileges.Store(new(collectIndirectPrivileges(reader, users)))
	a.loadCount.Add(1)
	a.voidGrants.Store(void)
	a.loadedGeneration.Store(generation + 1)
	return nil
}

func listUsers(tables *mysql_db.MySQLDb) (users []*mysql_db.User) {
	reader := tables.Reader()
	defer reader.Close()
	reader.VisitUsers(func(user *mysql_db.User) { users = append(users, user) })
	return users
}

// compareHostSpecificity orders hosts as MySQL does: literal ones, then patterns by the length before their first wildcard.
func compareHostSpecificity(left, right *mysql_db.User) int {
	getRank := func(host string) []int {
		if index := strings.Index(host, "%"); index >= 0 {
			return []int{1, -index, strings.Count(host, "%") - len(host)}
		}
		return []int{0}
	}
	return cmp.Or(slices.Compare(getRank(left.Host), getRank(right.Host)), cmp.Compare(left.Host, right.Host))
}

// formatAuthor records the generation only of an account whose name was used before.
func (a *accounts) formatAuthor(client sql.Client, user string) string {
	generation := a.loadedSettings.Load().getGeneration(getClientAccount(client))
	if !strings.HasPrefix(generation, password.ReusedNamePrefix) {
		generation = ""
	}
	return commit.JoinAuthorWithGeneration(client.User, user, generation)
}

// isResolvable reports whether go-mysql-server gives a session of name that account, rather than none or another that matches its host.
func (a *accounts) isResolvable(name accountName) bool {
	reader := a.grants.Reader()
	defer reader.Close()
	user := a.grants.GetUser(reader, name.user, name.host, false)
	return user != nil && user.Host == name.host
}

// change commits the transaction that begin starts with the settings that edit writes, unless it fails.
func (a *accounts) change(
	ctx *sql.Context, begin func() (*store.Transaction, error), options store.CommitOptions, edit func(*accountEdit) error,
) (result store.CommitResult, err error) {
	if err := a.changeLock.Acquire(ctx, 1); err != nil {
		return result, err
	}
	defer a.changeLock.Release(1)
	transaction, err := begin()
	if err != nil {
		return result, err
	}
	defer transaction.Rollback()
	if options.Settings, err = a.computeSettings(transaction, edit); err != nil || len(options.Settings) == 0 {
		return result, err
	}
	result, err = a.registry.CommitAccountChange(ctx, transaction, options)
	return result, cmp.Or(err, a.refresh())
}

// computeSettings returns the settings that edit writes.
func (a *accounts) computeSettings(transaction *store.Transaction, edit func(*accountEdit) error) (written []commit.Setting, _ error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.loadLocked(); err != nil {
		return nil, err
	}
	settings := maps.Clone(*a.loadedSettings.Load())
	edited := &accountEdit{
		accountSettings: settings, writtenKeys: map[string]bool{}, parsedGrants: a.parsedGrants, initialVersions: settings.collectGrantVersions(), nodeName: a.nodeName,
		transaction: transaction,
	}
	err := edit(edited)
	for _, key := range slices.Sorted(maps.Keys(edited.writtenKeys)) {
		written = append(written, commit.Setting{Key: key, Value: edited.accountSettings[key]})
	}
	return written, err
}

func (*accounts) hasPrivilege(ctx *sql.Context, subject sql.PrivilegeCheckSubject, privilege sql.PrivilegeType) bool {
	return getSession(ctx).state.getActivePrivileges().HasPrivilege(privilege, subject.Database, subject.Table)
}
