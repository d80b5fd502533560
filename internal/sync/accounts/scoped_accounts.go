package accounts

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/password"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

// A scope can name its accounts. Its nodes then get only the records without a password hash of another, and verify them as usual.
// So no record holds the hashes of two users.

// getCredentialsUser returns the user whose password hash or public key the write holds. Either lets its holder test guesses.
func (w accountWrite) getCredentialsUser() (user string, hasCredentials bool) {
	suffix, isAccount := strings.CutPrefix(strings.TrimPrefix(w.Key, password.KeyPrefix), "account/")
	if !isAccount || len(w.Value) == 0 {
		return "", false
	}
	quoted, _ := strconv.QuotedPrefix(suffix)
	if user, err := strconv.Unquote(quoted); err == nil {
		return user, true
	}
	return suffix, true
}

// isAdmitted reports whether the nodes of a scope with list may hold the credentials of user under key, the key of an account or of its password.
func isAdmitted(list scope.Accounts, user, key string) bool {
	key = strings.TrimPrefix(key, password.KeyPrefix)
	switch {
	case list.Names == nil:
		return true
	case !slices.Contains(list.Names, user):
		return false
	case list.Keys == nil: // the list is of format 4, and so older than each generation with that prefix
		return !strings.HasPrefix(key[len(trimGeneration(key)):], password.ReusedNamePrefix)
	}
	return slices.Contains(list.Keys, key)
}

func trimGeneration(key string) string { return key[:strings.LastIndex(key, `"`)+1] }

// mapUsersByKey returns the user name of each account in settings, by the key of its present generation. It omits roles.
func mapUsersByKey(settings map[string][]byte) map[string]string {
	users := map[string]string{}
	for key, setting := range settings {
		nameKey := trimGeneration(key)
		if user, isAccount := (accountWrite{Key: key, Value: setting}).getCredentialsUser(); isAccount && !strings.HasPrefix(key, password.KeyPrefix) &&
			len(settings["dropped/"+nameKey]) == 0 && key == nameKey+string(settings["generation/"+nameKey]) && !isRole(setting) {
			users[key] = user
		}
	}
	return users
}

// ListAccountKeys returns the scope.Accounts.Keys for users. It is not nil.
func (r *Registry) ListAccountKeys(users []string) ([]string, error) {
	settings, err := r.ListAccountSettings()
	keys := []string{}
	for key, user := range mapUsersByKey(settings) {
		if slices.Contains(users, user) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys, err
}

// ListLaterNamesakes returns, for each of lists, the names that an account has which the list does not admit.
func (r *Registry) ListLaterNamesakes(members *membership.Roster, lists map[string]scope.Accounts) map[string][]string {
	if len(lists) == 0 {
		return nil
	}
	changes, settings, namesByScope := r.listChanges(members), map[string][]byte{}, map[string][]string{}
	for index, change := range changes {
		changes[index] = change.addImpliedWrites()
	}
	for key, write := range foldAccountChanges(changes) {
		settings[key] = write.Value
	}
	for key, user := range mapUsersByKey(settings) {
		for name, list := range lists {
			if slices.Contains(list.Names, user) && !isAdmitted(list, user, key) {
				namesByScope[name] = append(namesByScope[name], user)
			}
		}
	}
	return namesByScope
}

// HasUser reports whether an account, and no role, has that user name. root exists without a setting.
func (r *Registry) HasUser(name string) (bool, error) {
	keys, err := r.ListAccountKeys([]string{name})
	return len(keys) > 0 || name == "root", err
}

// splitByUser returns changes with the same effect, each of which has the credentials of one user or no credentials.
func (c *accountChange) splitByUser() (parts []*accountChange) {
	type owner struct {
		user           string
		hasCredentials bool
	}
	byOwner := map[owner]*accountChange{}
	for _, write := range c.Writes {
		var key owner
		if key.user, key.hasCredentials = write.getCredentialsUser(); byOwner[key] == nil {
			byOwner[key] = &accountChange{Order: c.Order, KeepsRemovals: c.KeepsRemovals}
			parts = append(parts, byOwner[key])
		}
		byOwner[key].Writes = append(byOwner[key].Writes, write)
	}
	if len(parts) == 0 {
		return []*accountChange{c}
	}
	return parts
}

// ListRecordKeys returns the setting keys of the records that a node with only the accounts of list may hold.
func (r *Registry) ListRecordKeys(members *membership.Roster, list scope.Accounts) (keys []string) {
	for _, record := range members.ListRecords(membership.CategoryAccount) {
		change := r.decodeChange(record)
		if change != nil && (list.Names == nil || !slices.ContainsFunc(change.Writes, func(write accountWrite) bool {
			user, hasCredentials := write.getCredentialsUser()
			return hasCredentials && !isAdmitted(list, user, write.Key) && (strings.HasPrefix(write.Key, password.KeyPrefix) || !isRole(write.Value))
		})) {
			keys = append(keys, record.Key)
		}
	}
	for _, change := range r.listPasswordRecords(members) {
		user, _ := accountWrite{Key: change.CredentialsKey, Value: []byte(change.Next.Hash)}.getCredentialsUser()
		if isAdmitted(list, user, change.CredentialsKey) {
			keys = append(keys, change.record.Key)
		}
	}
	return keys
}

// isRole reports whether an account's setting is locked and has no password hash. The listed users can need its privileges.
func isRole(encoded []byte) bool {
	loaded, roleCount, otherCount := mysql_db.CreateEmptyMySQLDb(), 0, 0
	if loaded.LoadData(nil, encoded) != nil {
		return false
	}
	reader := loaded.Reader()
	defer reader.Close()
	reader.VisitUsers(func(user *mysql_db.User) {
		if user.Locked && user.AuthString == "" {
			roleCount++
		} else {
			otherCount++
		}
	})
	return roleCount > 0 && otherCount == 0
}

// SplitRecords signs the parts of each record in which an earlier release put credentials beside other writes. It fails with
// membership.ErrNotAdministrator.
func (r *Registry) SplitRecords(ctx context.Context) error {
	members, err := r.members.GetRosterAsAdministrator()
	if err != nil || r.splitRoster.Load() == members {
		return err
	}
	changes, isSigned := r.listChanges(members), map[string]bool{}
	for _, change := range changes {
		content, _ := json.Marshal(change) // cannot fail
		isSigned[string(content)] = true
	}
	var settings []commit.Setting
	for _, change := range changes {
		for _, part := range change.splitByUser() {
			if content, _ := json.Marshal(part); !isSigned[string(content)] {
				isSigned[string(content)], settings = true, append(settings, membership.SignRecord(r.members.GetIdentity(), membership.CategoryAccount, part))
			}
		}
	}
	if len(settings) > 0 {
		options := store.CommitOptions{Kind: commit.KindAccount, Author: r.members.GetIdentity().GetName(), Message: "Sign each account separately", Settings: settings}
		_, err = r.store.Begin().Commit(ctx, options)
	} else {
		r.splitRoster.Store(members)
	}
	return err
}
