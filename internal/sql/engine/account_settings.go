package engine

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"meshdb/internal/model/password"
	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
	"meshdb/internal/storage/store"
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
	// generationKeyPrefix is that of a random suffix of the account's key, which is new with each CREATE USER or CREATE ROLE.
	generationKeyPrefix = "generation/"
	// grantVersionKeyPrefix is that of a random value for each node, which is new with its REVOKE ALL PRIVILEGES, GRANT OPTION.
	// Followed by grant.getKey instead, it is that of one that is new with each REVOKE of that grant. See writeGrantVersion.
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

func (s accountSettings) getCredentialVersion(name accountName) string {
	key := s.getCredentialsKey(name)
	return key + string(s[passwordVersionKeyPrefix+name.getKey()]) + string(s[password.KeyPrefix+key])
}

// applyChangedPasswords gives each of users the hash that its owner has set, if any.
func (s accountSettings) applyChangedPasswords(users []*mysql_db.User) []*mysql_db.User {
	for _, user := range users {
		state, _ := password.FindState(s, s.getCredentialsKey(accountName{user.User, user.Host}))
		user.AuthString = cmp.Or(state.Hash, user.AuthString)
	}
	return users
}

func (s accountSettings) hasAccount(name accountName) bool {
	return s[s.getCredentialsKey(name)] != nil && s[droppedKeyPrefix+name.getKey()] == nil
}

// grantVersions holds the last revocation of each node, by the accountName.getKey or grant.getKey that it names.
type grantVersions map[string][]string

func (s accountSettings) collectGrantVersions() grantVersions {
	versions := grantVersions{}
	for key, version := range s {
		if suffix, isVersion := strings.CutPrefix(key, grantVersionKeyPrefix); isVersion && version != nil {
			revokedKey := suffix[:strings.LastIndexAny(suffix, `"}`)+1]
			versions[revokedKey] = append(versions[revokedKey], string(version))
		}
	}
	return versions
}

// grantee is what an account's grants of one role share. The role is empty for privileges.
type grantee struct {
	generations string
	versions    []string
	exists      bool
}

func (s accountSettings) getGrantee(versions grantVersions, held *grant) grantee {
	account, role := held.getAccount(), held.getRole()
	return grantee{s.getGeneration(account) + s.getGeneration(role), versions[account.getKey()], s.hasAccount(account) && (held.RoleUser == "" || s.hasAccount(role))}
}

// listKeys returns the keys of the settings that all exist while the grant of unversionedKey holds. A GRANT writes one for each
// revocation that it has seen, so a revocation that no GRANT has seen voids the grant.
func (g grantee) listKeys(versions grantVersions, unversionedKey string) (keys []string) {
	for _, version := range slices.Concat(g.versions, versions[unversionedKey]) {
		keys = append(keys, unversionedKey+g.generations+version)
	}
	if keys == nil {
		return []string{unversionedKey + g.generations}
	}
	return keys
}

func (s accountSettings) hasKeys(keys []string) bool {
	return !slices.ContainsFunc(keys, func(key string) bool { return s[key] == nil })
}

// listHeldGrants omits the grants that a concurrent statement has revoked, or whose account or role it has dropped.
func (s accountSettings) listHeldGrants(parsed grantCache) (grants []*grant, _ error) {
	grantees, versions := map[[2]accountName]grantee{}, s.collectGrantVersions()
	for key, value := range s {
		if !strings.HasPrefix(key, grantKeyPrefix) || value == nil {
			continue
		}
		held, unversionedKey, err := parsed.parseKey(key)
		if err != nil {
			return nil, fmt.Errorf("loading %s: %w", key, err)
		}
		names := [2]accountName{held.getAccount(), held.getRole()}
		found, isKnown := grantees[names]
		if !isKnown {
			found = s.getGrantee(versions, held)
			grantees[names] = found
		}
		if keys := found.listKeys(versions, unversionedKey); found.exists && key == keys[0] && s.hasKeys(keys[1:]) {
			grants = append(grants, held)
		}
	}
	return grants, nil
}

func (s accountSettings) loadAccounts(parsed grantCache) (*mysql_db.MySQLDb, error) {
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
	s.applyChangedPasswords(listUsers(loaded))
	editor := loaded.Editor()
	defer editor.Close()
	grants, err := s.listHeldGrants(parsed)
	for _, held := range grants {
		err = cmp.Or(err, loadGrant(editor, *held))
	}
	return loaded, err
}

// accountEdit is the settings with the writes of one statement.
type accountEdit struct {
	accountSettings
	writtenKeys  map[string]bool
	parsedGrants grantCache
	// initialVersions precede the statement.
	initialVersions grantVersions
	nodeName        string
	transaction     *store.Transaction
	// passwordStates has the public key of each password of the statement, by its login hash.
	passwordStates map[string]password.State
}

// writeSetting deletes key if value is nil. It records the write also if key has that value, so that it outranks an
// earlier one that this node has not received.
func (e *accountEdit) writeSetting(key string, value []byte) {
	e.accountSettings[key], e.writtenKeys[key] = value, true
}

func (e *accountEdit) writeRandomValue(key string) { e.writeSetting(key, []byte(rand.Text())) }

// writeGrantVersion records a revocation. Its key ends with the node's name, so that it replaces none of another node.
func (e *accountEdit) writeGrantVersion(revokedKey string) {
	e.writeRandomValue(fmt.Sprintf("%s%s/%x", grantVersionKeyPrefix, revokedKey, e.nodeName))
}

func (e *accountEdit) listGrantKeys(held grant) []string {
	return e.getGrantee(e.initialVersions, &held).listKeys(e.initialVersions, held.getKey())
}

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

// encodeAccount returns the value of the setting of user, which has no privileges.
func encodeAccount(user *mysql_db.User) ([]byte, error) {
	single, output := mysql_db.CreateEmptyMySQLDb(), new(serializedGrants)
	single.SetPersister(output)
	editor := single.Editor()
	defer editor.Close()
	editor.PutUser(user)
	err := single.Persist(nil, editor)
	return *output, err
}

// loadCredentials returns the account of name without its privileges, or nothing if it does not exist.
func (s accountSettings) loadCredentials(name accountName) (_ []*mysql_db.User, err error) {
	loaded := mysql_db.CreateEmptyMySQLDb()
	if s.hasAccount(name) {
		err = loaded.LoadData(nil, s[s.getCredentialsKey(name)])
	}
	return s.applyChangedPasswords(listUsers(loaded)), err
}

func (e *accountEdit) newGeneration(name accountName) string {
	userKey := fmt.Sprintf("%s%q@", accountKeyPrefix, name.user)
	for key, value := range e.accountSettings {
		if strings.HasPrefix(key, droppedKeyPrefix+userKey) && value != nil || strings.HasPrefix(key, generationKeyPrefix+userKey) && strings.HasPrefix(string(value), password.ReusedNamePrefix) {
			return password.ReusedNamePrefix + rand.Text()
		}
	}
	return rand.Text()
}

// writeCredentials creates an account, or changes its password. user has no privileges.
func (e *accountEdit) writeCredentials(user *mysql_db.User) error {
	name := accountName{user.User, user.Host}
	key := name.getKey()
	if e.hasAccount(name) {
		e.writeRandomValue(passwordVersionKeyPrefix + key)
	} else {
		e.writeSetting(generationKeyPrefix+key, []byte(e.newGeneration(name))) // another administrator can have used the name
		e.writeSetting(droppedKeyPrefix+key, nil)
	}
	output, err := encodeAccount(user)
	e.writeSetting(e.getCredentialsKey(name), output)
	var encodedState []byte
	if state, hasKey := e.passwordStates[user.AuthString]; hasKey {
		state.CredentialsDigest = password.ComputeDigest(output)
		encodedState = state.Encode()
	}
	e.writeSetting(password.KeyPrefix+e.getCredentialsKey(name), encodedState)
	return cmp.Or(err, e.transaction.ChangeSchema(schema.SetCredentials(name.String())))
}

func (e *accountEdit) dropAccount(name accountName) {
	e.writeSetting(e.getCredentialsKey(name), nil)
	e.writeSetting(droppedKeyPrefix+name.getKey(), []byte{1})
	e.deleteGrants(func(held grant) bool { return held.getAccount() == name || held.getRole() == name })
}

func (e *accountEdit) revokeAllGrants(name accountName) {
	e.writeGrantVersion(name.getKey())
	e.deleteGrants(func(held grant) bool { return held.getAccount() == name })
}

func (e *accountEdit) deleteGrants(isDeleted func(grant) bool) {
	for key := range e.accountSettings {
		if !strings.HasPrefix(key, grantKeyPrefix) {
			continue
		}
		if held, _, err := e.parsedGrants.parseKey(key); err == nil && isDeleted(*held) {
			e.writeSetting(key, nil)
		}
	}
}

// addGrant also writes a grant that is held, so that it outlasts the revocation of the administrator that wrote it first.
func (e *accountEdit) addGrant(added grant) {
	for _, key := range e.listGrantKeys(added) {
		e.writeSetting(key, added.encodeValue(e.transaction.GetCatalog(), e.accountSettings[key]))
		if added.isOnStoredRoutine() {
			copyKey := fmt.Sprintf("%s%s%x", key, nodeCopySeparator, e.nodeName)
			e.writeSetting(copyKey, added.encodeValue(e.transaction.GetCatalog(), e.accountSettings[copyKey]))
		}
	}
}

// revokeGrant removes a grant with and without its grant or admin option.
func (e *accountEdit) revokeGrant(revoked grant) (wasHeld bool) {
	for _, revoked.IsGrantable = range []bool{false, revoked.Privilege == ""} {
		if keys := e.listGrantKeys(revoked); e.hasKeys(keys) {
			wasHeld = true
			for _, key := range keys {
				e.writeSetting(key, nil)
			}
		}
		e.writeGrantVersion(revoked.getKey())
	}
	return wasHeld
}
