package sqlengine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/commit"
	"meshdb/internal/sqlengine/backend"
	"meshdb/internal/store"
)

// RootAccount is the account whose password is Options.RootPassword. It has every privilege.
const RootAccount = "root"

// accountKeyPrefix starts the key of each account's setting. The value is go-mysql-server's serialization
// of the account without its privileges and roles; see grantKeyPrefix.
const accountKeyPrefix = "account/"

// droppedKeyPrefix, followed by an account's key, is the key of a setting that exists from DROP USER until CREATE
// USER. A concurrent new password rewrites the account's setting but not this one, so it does not undo the drop.
const droppedKeyPrefix = "dropped/"

// AccountRegistry replicates the settings that hold accounts and grants, and decides which nodes can change them.
type AccountRegistry interface {
	// GetAccountGeneration returns a number that increases whenever ListAccountSettings may have changed.
	GetAccountGeneration() uint64
	ListAccountSettings() (map[string][]byte, error)
	// CommitAccountChange commits options.Settings.
	CommitAccountChange(ctx context.Context, options store.CommitOptions) (store.CommitResult, error)
}

// accounts keeps go-mysql-server's grant tables equal to the registry's settings plus this node's root.
type accounts struct {
	registry     AccountRegistry
	grants       *mysql_db.MySQLDb
	rootPassword string
	passwords    passwordVerifier

	// mutex is held while the grant tables are loaded or changed.
	mutex          sync.Mutex
	loadedSettings map[string][]byte
	// loadedGeneration is one more than the registry's generation that the tables reflect, or zero.
	loadedGeneration atomic.Uint64
	// loadCount changes after every change of the grant tables, even one that was undone.
	loadCount atomic.Uint64
}

func newAccounts(registry AccountRegistry, grants *mysql_db.MySQLDb, rootPassword string) *accounts {
	grants.SetPersister(&mysql_db.NoopPersister{})
	return &accounts{registry: registry, grants: grants, rootPassword: rootPassword}
}

// refresh reloads the grant tables if a commit may have changed an account.
func (a *accounts) refresh() error {
	if a.loadedGeneration.Load() == a.registry.GetAccountGeneration()+1 {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.loadLocked()
}

func (a *accounts) loadLocked() error {
	generation := a.registry.GetAccountGeneration()
	settings, err := a.registry.ListAccountSettings()
	if err != nil {
		return err
	}
	loaded, err := loadAccounts(settings)
	if err != nil {
		return err
	}
	reader := loaded.Reader()
	defer reader.Close()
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
	reader.VisitUsers(editor.PutUser)
	reader.VisitRoleEdges(editor.PutRoleEdge)
	a.grants.AddSuperUser(editor, RootAccount, "%", a.rootPassword)
	a.loadCount.Add(1)
	a.loadedSettings = settings
	a.loadedGeneration.Store(generation + 1)
	return nil
}

func loadAccounts(settings map[string][]byte) (*mysql_db.MySQLDb, error) {
	loaded := mysql_db.CreateEmptyMySQLDb()
	for key, encoded := range settings {
		if !strings.HasPrefix(key, accountKeyPrefix) || settings[droppedKeyPrefix+key] != nil {
			continue
		}
		if err := loaded.LoadData(nil, encoded); err != nil {
			return nil, fmt.Errorf("loading %s: %w", key, err)
		}
	}
	editor := loaded.Editor()
	defer editor.Close()
	for key := range settings {
		if !strings.HasPrefix(key, grantKeyPrefix) {
			continue
		}
		if err := loadGrant(editor, key); err != nil {
			return nil, fmt.Errorf("loading %s: %w", key, err)
		}
	}
	return loaded, nil
}

// serializedGrants receives the output of MySQLDb.Persist.
type serializedGrants []byte

func (s *serializedGrants) Persist(_ *sql.Context, data []byte) error {
	*s = data
	return nil
}

// accountSetting is the content of an account's or a grant's setting. It is zero if the setting is absent.
type accountSetting struct {
	user    *mysql_db.User // without privileges
	isGrant bool
}

// copyAccounts returns every account and grant in the grant tables by its setting's key.
func (a *accounts) copyAccounts() map[string]accountSetting {
	reader := a.grants.Reader()
	defer reader.Close()
	copies := map[string]accountSetting{}
	reader.VisitUsers(func(user *mysql_db.User) {
		credentials := *user
		credentials.PrivilegeSet = mysql_db.NewPrivilegeSet()
		copies[fmt.Sprintf("%s%q@%q", accountKeyPrefix, user.User, user.Host)] = accountSetting{user: &credentials}
		for _, held := range listGrants(reader, user) {
			copies[held.getKey()] = accountSetting{user: &mysql_db.User{User: user.User}, isGrant: true}
		}
	})
	return copies
}

// encode returns the setting's value.
func (s accountSetting) encode() ([]byte, error) {
	if s.user == nil {
		return nil, nil
	} else if s.isGrant {
		return []byte{1}, nil
	}
	single, output := mysql_db.CreateEmptyMySQLDb(), new(serializedGrants)
	single.SetPersister(output)
	editor := single.Editor()
	defer editor.Close()
	editor.PutUser(s.user)
	err := single.Persist(nil, editor)
	return *output, err
}

// change commits what edit does to the grant tables, and undoes it if either fails.
func (a *accounts) change(ctx *sql.Context, options store.CommitOptions, edit func() error) (result store.CommitResult, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.loadLocked(); err != nil {
		return result, err
	}
	a.loadedGeneration.Store(0) // other sessions now wait in refresh
	defer func() { err = cmp.Or(err, a.loadLocked()) }()
	before := a.copyAccounts()
	if err := edit(); err != nil {
		return result, err
	}
	after := a.copyAccounts()
	if options.Settings, err = diffAccounts(before, after); len(options.Settings) == 0 {
		return result, err
	}
	// A new account must not inherit what was granted concurrently with the drop of its namesake.
	for _, key := range slices.Sorted(maps.Keys(a.loadedSettings)) {
		if strings.HasPrefix(key, grantKeyPrefix) && before[key].user == nil && after[key].user == nil {
			options.Settings = append(options.Settings, commit.Setting{Key: key})
		}
	}
	return a.registry.CommitAccountChange(ctx, options)
}

func diffAccounts(before, after map[string]accountSetting) (settings []commit.Setting, _ error) {
	all := maps.Clone(before)
	maps.Copy(all, after)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if reflect.DeepEqual(before[key], after[key]) {
			continue
		}
		switch all[key].user.User {
		case RootAccount:
			return nil, backend.NewUnsupportedError("changing the account root", "its password is each node's token; create another account")
		case "":
			return nil, backend.NewUnsupportedError("an anonymous account", "give the account a name")
		}
		encoded, err := after[key].encode()
		if err != nil {
			return nil, err
		}
		settings = append(settings, commit.Setting{Key: key, Value: encoded})
		if isAccount := !all[key].isGrant; isAccount && after[key].user == nil {
			settings = append(settings, commit.Setting{Key: droppedKeyPrefix + key, Value: []byte{1}})
		} else if isAccount && before[key].user == nil {
			settings = append(settings, commit.Setting{Key: droppedKeyPrefix + key})
		}
	}
	return settings, nil
}

func (a *accounts) hasPrivilege(ctx *sql.Context, subject sql.PrivilegeCheckSubject, privilege sql.PrivilegeType) bool {
	return a.grants.UserHasPrivileges(ctx, sql.NewPrivilegedOperation(subject, privilege))
}

// errAccountStatementInProgram exists because any member can write a trigger or procedure, which an administrator
// node would then run and sign.
var errAccountStatementInProgram = backend.NewUnsupportedError(
	"an account statement inside a trigger or procedure", "run it as a statement of its own")

// runAccountStatement runs a statement that changes accounts or grants, as one commit.
func (s *Session) runAccountStatement(ctx *sql.Context, statement parsedStatement, tree sqlparser.Statement) (resultSet, error) {
	if creation, ok := tree.(*sqlparser.CreateUser); ok && creation.Locked {
		return resultSet{}, backend.NewUnsupportedError("ACCOUNT LOCK", "create the account without a password, with which it cannot log in")
	}
	if s.transaction.ProcedureDepth > 0 {
		return resultSet{}, errAccountStatementInProgram
	}
	if err := hashNewPasswords(tree); err != nil {
		return resultSet{}, err
	}
	if err := s.commitImplicitly(ctx); err != nil {
		return resultSet{}, err
	}
	s.transaction.Statement = backend.Statement{IsReadOnly: true, NeedsDeclarations: true}
	options := store.CommitOptions{Kind: commit.KindAccount, Author: ctx.Client().User, Message: getVariable[string](ctx, messageVariable)}
	committed, err := s.engine.accounts.change(ctx, options, func() error {
		_, err := s.collectResult(ctx, statement)
		return err
	})
	if err != nil {
		return resultSet{}, err
	}
	return newOkResult(), s.acknowledge(ctx, committed.Commit, "")
}
