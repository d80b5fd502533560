package engine

import (
	"maps"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
)

// A scope can withhold the credentials of an account from its nodes. They still get its grants, which its views, triggers and functions need.

// addWithheldAccounts returns a copy of s with a locked account, without a password, for each grantee that has no credentials and was not dropped.
func (s accountSettings) addWithheldAccounts(parsed grantCache) (accountSettings, error) {
	completed := maps.Clone(s)
	for key := range s {
		if !strings.HasPrefix(key, grantKeyPrefix) {
			continue
		}
		held, _, err := parsed.parseKey(key)
		if err != nil {
			return nil, err
		}
		if name := held.getAccount(); completed[s.getCredentialsKey(name)] == nil {
			withheld := &mysql_db.User{User: name.user, Host: name.host, Locked: true, PrivilegeSet: mysql_db.NewPrivilegeSet()}
			if completed[s.getCredentialsKey(name)], err = encodeAccount(withheld); err != nil {
				return nil, err
			}
		}
	}
	return completed, nil
}

// isWithheld takes an account of the grant tables, and reports whether only addWithheldAccounts has put it there. It can have no session.
func (a *accounts) isWithheld(name accountName) bool {
	return a.isScoped && name != rootAccountName && !a.loadedSettings.Load().hasAccount(name)
}
