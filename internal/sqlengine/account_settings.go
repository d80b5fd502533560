package sqlengine

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"meshdb/internal/sqlengine/backend"
)

// This file defines the replicated settings of accounts. The last write of each key wins, so the keys are such that no
// write undoes a concurrent one of another kind that takes access away.

// accountKeyPrefix starts the key of each account's setting. The value is go-mysql-server's serialization
// of the account without its privileges and roles; see grantKeyPrefix.
const accountKeyPrefix = "account/"

// Each of these prefixes is followed by accountName.getKey.
const (
	// droppedKeyPrefix is that of a setting that exists from DROP USER until CREATE USER. A concurrent new password
	// rewrites the account's setting but not this one, so it does not undo the drop.
	droppedKeyPrefix = "dropped/"
	// generationKeyPrefix is that of a random suffix of the account's key, which is new when a dropped name is used again.
	generationKeyPrefix = "generation/"
	// grantVersionKeyPrefix is that of a random value, which is new with a generation and with REVOKE ALL PRIVILEGES, GRANT OPTION.
	grantVersionKeyPrefix = "grant-version/"
	// passwordVersionKeyPrefix is that of a random value, which is new with each ALTER USER.
	passwordVersionKeyPrefix = "password-version/"
)

// accountName identifies an account or a role exactly. host is not matched as a pattern.
type accountName struct{ user, host string }

func getClientAccount(client sql.Client) accountName { return accountName{client.User, client.Address} }

func (n accountName) getKey() string { return fmt.Sprintf("%s%q@%q", accountKeyPrefix, n.user, n.host) }

func (n accountName) String() string { return fmt.Sprintf("'%s'@'%s'", n.user, n.host) }

// accountSettings holds the registry's settings by key.
type accountSettings map[string][]byte

func (s accountSettings) getGeneration(name accountName) string {
	return string(s[generationKeyPrefix+name.getKey()])
}

// getCredentialsKey returns the key of the account's setting in its current generation.
func (s accountSettings) getCredentialsKey(name accountName) string {
	return name.getKey() + s.getGeneration(name)
}

func (s accountSettings) hasAccount(name accountName) bool {
	return s[s.getCredentialsKey(name)] != nil && s[droppedKeyPrefix+name.getKey()] == nil
}

// getGrantValue returns the value with which the setting of held counts.
func (s accountSettings) getGrantValue(held grant) []byte {
	return slices.Concat([]byte{1}, s[grantVersionKeyPrefix+held.getAccount().getKey()], []byte(s.getGeneration(held.getRole())))
}

func (s accountSettings) loadAccounts() (*mysql_db.MySQLDb, error) {
	loaded := mysql_db.CreateEmptyMySQLDb()
	for key, encoded := range s {
		nameKey := key[:strings.LastIndex(key, `"`)+1]
		if !strings.HasPrefix(key, accountKeyPrefix) || s[droppedKeyPrefix+nameKey] != nil || key != nameKey+string(s[generationKeyPrefix+nameKey]) {
			continue
		}
		if err := loaded.LoadData(nil, encoded); err != nil {
			return nil, fmt.Errorf("loading %s: %w", key, err)
		}
	}
	editor := loaded.Editor()
	defer editor.Close()
	for key := range s {
		if !strings.HasPrefix(key, grantKeyPrefix) {
			continue
		}
		if err := s.loadGrant(editor, key); err != nil {
			return nil, fmt.Errorf("loading %s: %w", key, err)
		}
	}
	return loaded, nil
}

// accountEdit is the settings with the writes of one statement.
type accountEdit struct {
	accountSettings
	writtenKeys map[string]bool
}

// writeSetting deletes key if value is nil. It records the write also if key has that value, so that it outranks an
// earlier one that this node has not received.
func (e *accountEdit) writeSetting(key string, value []byte) {
	e.accountSettings[key], e.writtenKeys[key] = value, true
}

func (e *accountEdit) writeRandomValue(key string) { e.writeSetting(key, []byte(rand.Text())) }

func checkChangeable(name accountName) error {
	switch name.user {
	case RootAccount:
		return backend.NewUnsupportedError("changing the account root", "its password is each node's token; create another account")
	case "":
		return backend.NewUnsupportedError("an anonymous account", "give the account a name")
	}
	return nil
}

// serializedGrants receives the output of MySQLDb.Persist.
type serializedGrants []byte

func (s *serializedGrants) Persist(_ *sql.Context, data []byte) error {
	*s = data
	return nil
}

// writeCredentials creates an account, or changes its password. user has no privileges.
func (e *accountEdit) writeCredentials(user *mysql_db.User) error {
	name := accountName{user.User, user.Host}
	key := name.getKey()
	switch {
	case e.hasAccount(name):
		e.writeRandomValue(passwordVersionKeyPrefix + key)
	case e.accountSettings[droppedKeyPrefix+key] != nil:
		e.writeRandomValue(generationKeyPrefix + key)
		e.writeRandomValue(grantVersionKeyPrefix + key)
		fallthrough
	default:
		e.writeSetting(droppedKeyPrefix+key, nil)
	}
	single, output := mysql_db.CreateEmptyMySQLDb(), new(serializedGrants)
	single.SetPersister(output)
	editor := single.Editor()
	defer editor.Close()
	editor.PutUser(user)
	err := single.Persist(nil, editor)
	e.writeSetting(e.getCredentialsKey(name), *output)
	return err
}

func (e *accountEdit) dropAccount(name accountName) {
	e.writeSetting(e.getCredentialsKey(name), nil)
	e.writeSetting(droppedKeyPrefix+name.getKey(), []byte{1})
	e.deleteGrants(func(held grant) bool { return held.getAccount() == name || held.getRole() == name })
}

func (e *accountEdit) revokeAllGrants(name accountName) {
	e.writeRandomValue(grantVersionKeyPrefix + name.getKey())
	e.deleteGrants(func(held grant) bool { return held.getAccount() == name })
}

func (e *accountEdit) deleteGrants(isDeleted func(grant) bool) {
	for key := range e.accountSettings {
		if held, err := parseGrantKey(key); err == nil && isDeleted(held) {
			e.writeSetting(key, nil)
		}
	}
}

// addGrant writes nothing for a grant that holds, so that repeating it undoes no REVOKE that this node has not received.
func (e *accountEdit) addGrant(added grant) {
	if value := e.getGrantValue(added); !slices.Equal(e.accountSettings[added.getKey()], value) {
		e.writeSetting(added.getKey(), value)
	}
}

// revokeGrant removes a grant with and without its grant or admin option.
func (e *accountEdit) revokeGrant(revoked grant) {
	revoked.IsGrantable = false
	e.writeSetting(revoked.getKey(), nil)
	if revoked.IsGrantable = true; revoked.Privilege == "" {
		e.writeSetting(revoked.getKey(), nil)
	}
}
