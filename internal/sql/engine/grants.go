package engine

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
)

// grantKeyPrefix, followed by a grant as JSON, starts the key of its setting; see grantee.listKeys. With
// a setting for each grant, a concurrent change of the same account undoes no REVOKE, DROP USER or new password.
const grantKeyPrefix = "grant/"

// grant is one privilege or role of an account. A privilege without a Database is global.
type grant struct {
	User string `json:"user"`
	Host string `json:"host"`
	// One of Privilege, DynamicPrivilege and RoleUser is set.
	Privilege        string `json:"privilege,omitempty"`
	DynamicPrivilege string `json:"dynamic_privilege,omitempty"`
	RoleUser         string `json:"role_user,omitempty"`
	RoleHost         string `json:"role_host,omitempty"`
	// IsGrantable is the grant option of a dynamic privilege, or the admin option of a role.
	IsGrantable bool   `json:"grantable,omitempty"`
	Database    string `json:"database,omitempty"`
	Table       string `json:"table,omitempty"`
	Column      string `json:"column,omitempty"`
	Routine     string `json:"routine,omitempty"`
	IsProcedure bool   `json:"procedure,omitempty"`
}

func (g grant) getKey() string {
	encoded, _ := json.Marshal(g) // cannot fail
	return grantKeyPrefix + string(encoded)
}

func (g grant) getAccount() accountName { return accountName{g.User, g.Host} }

func (g grant) getRole() accountName { return accountName{g.RoleUser, g.RoleHost} }

// isOnBuiltInProcedure reports whether g is one that no privilege of a wider level covers.
func (g grant) isOnBuiltInProcedure() bool {
	_, isBuiltIn := procedures[g.Routine]
	return isBuiltIn
}

// grantCache holds parsed grants by grant.getKey, because every statement waits while all grants are loaded again.
type grantCache map[string]*grant

// parseKey takes the key of a grant's setting.
func (c grantCache) parseKey(key string) (_ *grant, unversionedKey string, _ error) {
	unversionedKey = key[:strings.LastIndexByte(key, '}')+1]
	parsed := c[unversionedKey]
	if parsed == nil {
		parsed = new(grant)
		if err := json.Unmarshal([]byte(strings.TrimPrefix(unversionedKey, grantKeyPrefix)), parsed); err != nil {
			return nil, "", err
		}
		c[unversionedKey] = parsed
	}
	return parsed, unversionedKey, nil
}

// listGrants returns the privileges of user.
func listGrants(user *mysql_db.User) (grants []grant) {
	add := func(added grant) {
		added.User, added.Host = user.User, user.Host
		grants = append(grants, added)
	}
	addPrivileges := func(scope grant, privileges []sql.PrivilegeType) {
		for _, privilege := range privileges {
			scope.Privilege = privilege.String()
			add(scope)
		}
	}
	addPrivileges(grant{}, user.PrivilegeSet.ToSlice())
	for _, isGrantable := range []bool{false, true} {
		for _, privilege := range user.PrivilegeSet.ToSliceDynamic(isGrantable) {
			add(grant{DynamicPrivilege: privilege, IsGrantable: isGrantable})
		}
	}
	// Names are compared without case, so each grant needs one spelling.
	for _, database := range user.PrivilegeSet.GetDatabases() {
		databaseName := strings.ToLower(database.Name())
		addPrivileges(grant{Database: databaseName}, database.ToSlice())
		for _, routine := range database.GetRoutines() {
			addPrivileges(grant{Database: databaseName, Routine: strings.ToLower(routine.RoutineName()), IsProcedure: routine.RoutineType() == "PROCEDURE"}, routine.ToSlice())
		}
		for _, table := range database.GetTables() {
			tableName := strings.ToLower(table.Name())
			addPrivileges(grant{Database: databaseName, Table: tableName}, table.ToSlice())
			for _, column := range table.GetColumns() {
				addPrivileges(grant{Database: databaseName, Table: tableName, Column: strings.ToLower(column.Name())}, column.ToSlice())
			}
		}
	}
	return grants
}

func loadGrant(editor *mysql_db.Editor, g grant) error {
	user, found := editor.GetUser(mysql_db.UserPrimaryKey{Host: g.Host, User: g.User})
	switch privilege, isKnown := sql.PrivilegeTypeFromString(g.Privilege); {
	case !found:
	case g.RoleUser != "":
		editor.PutRoleEdge(&mysql_db.RoleEdge{
			FromHost: g.RoleHost, FromUser: g.RoleUser, ToHost: g.Host, ToUser: g.User, WithAdminOption: g.IsGrantable,
		})
	case g.DynamicPrivilege != "":
		user.PrivilegeSet.AddGlobalDynamic(g.IsGrantable, g.DynamicPrivilege)
	case !isKnown:
		return fmt.Errorf("unknown privilege %q", g.Privilege)
	case g.Routine != "":
		user.PrivilegeSet.AddRoutine(g.Database, g.Routine, g.IsProcedure, privilege)
	case g.Column != "":
		user.PrivilegeSet.AddColumn(g.Database, g.Table, g.Column, privilege)
	case g.Table != "":
		user.PrivilegeSet.AddTable(g.Database, g.Table, privilege)
	case g.Database != "":
		user.PrivilegeSet.AddDatabase(g.Database, privilege)
	default:
		user.PrivilegeSet.AddGlobalStatic(privilege)
	}
	return nil
}

// collectIndirectPrivileges returns, for each of users whose roles have roles, the privileges of all the roles that it reaches.
func collectIndirectPrivileges(reader *mysql_db.Reader, users []*mysql_db.User) map[accountName]mysql_db.PrivilegeSet {
	collected := map[accountName]mysql_db.PrivilegeSet{}
	for _, user := range users {
		reached, privileges, isIndirect := []*mysql_db.User{user}, mysql_db.NewPrivilegeSet(), false
		for index := 0; index < len(reached); index++ {
			for _, edge := range reader.GetToUserRoleEdges(mysql_db.RoleEdgesToKey{ToHost: reached[index].Host, ToUser: reached[index].User}) {
				if role, exists := reader.GetUser(mysql_db.UserPrimaryKey{Host: edge.FromHost, User: edge.FromUser}); exists && !slices.Contains(reached, role) {
					reached, isIndirect = append(reached, role), isIndirect || index > 0
					privileges.UnionWith(role.PrivilegeSet)
				}
			}
		}
		if isIndirect {
			collected[accountName{user.User, user.Host}] = privileges
		}
	}
	return collected
}
