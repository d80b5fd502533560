package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
)

// This file runs a REVOKE of privileges or roles, and reports the access that it leaves.

const errorNoSuchGrant = 1141

// revocation is a REVOKE of grants, which name no account, from each of accounts.
type revocation struct {
	accounts []plan.UserName
	grants   []grant
	// isAll is true for ALL, which needs only one of grants to be held.
	isAll, allowsUnknownAccount, onlyWarns bool
}

func (e *accountEdit) revokePrivileges(ctx *sql.Context, node *plan.Revoke, ifExists bool) error {
	level, _ := unescapeDatabaseName(node.PrivilegeLevel)
	grants, err := expandPrivileges(ctx, plan.Grant{Privileges: node.Privileges, ObjectType: node.ObjectType, PrivilegeLevel: level}, listImpliedPrivileges(node)...)
	if err != nil {
		return err
	}
	if level != node.PrivilegeLevel { // formats 1 and 2 stored the name with its escapes
		for _, escaped := range grants {
			escaped.Database = strings.ToLower(node.PrivilegeLevel.Database)
			grants = append(grants, escaped)
		}
	}
	isAll := node.Privileges[0].Type == plan.PrivilegeType_All
	// MySQL's tools run REVOKE ALL ON *.* on any account, before they revoke its other levels.
	return e.applyRevocation(ctx, revocation{node.Users, grants, isAll, node.IgnoreUnknownUser, ifExists || isAll && level.Database == "*"})
}

// applyRevocation writes also the revocations that remove nothing here, since another administrator can have made the grant.
func (e *accountEdit) applyRevocation(ctx *sql.Context, request revocation) error {
	removed := map[accountName][]grant{}
	err := e.visitAccounts(request.accounts, request.allowsUnknownAccount, errUnknownGrantee.New, func(name accountName) {
		for _, revoked := range request.grants {
			if revoked.User, revoked.Host = name.user, name.host; e.revokeGrant(revoked) {
				removed[name] = append(removed[name], revoked)
			}
		}
	})
	held, listErr := e.listHeldGrants(e.parsedGrants)
	if err = cmp.Or(err, listErr); err != nil {
		return err
	}
	grantsByAccount := map[accountName][]grant{}
	for _, listed := range held {
		grantsByAccount[listed.getAccount()] = append(grantsByAccount[listed.getAccount()], *listed)
	}
	for _, given := range request.accounts {
		name := convertUserName(given)
		warning, isIneffective := request.describeResult(name, removed[name], listEffectiveGrants(grantsByAccount, name))
		if isIneffective && !request.onlyWarns {
			return mysql.NewSQLError(errorNoSuchGrant, "42000", "%s", warning)
		} else if warning != "" {
			ctx.Warn(errorNoSuchGrant, "%s", warning)
		}
	}
	return nil
}

// describeResult takes the grants that the account has lost, and those that it has left. isIneffective is true if it keeps
// access that the statement names, and has not lost a grant of that.
func (r revocation) describeResult(name accountName, removed, remaining []grant) (warning string, isIneffective bool) {
	if len(removed) == 0 {
		warning = fmt.Sprintf("%s has no such grant on this node", name)
	}
	for _, kept := range remaining {
		if !slices.ContainsFunc(r.grants, kept.overlapsGrant) {
			continue
		}
		if len(removed) == 0 || !r.isAll && !slices.ContainsFunc(removed, kept.overlapsGrant) {
			return fmt.Sprintf("%s has no such grant, and keeps access by %s; revoke that", name, kept.formatStatement()), true
		}
		warning = fmt.Sprintf("%s keeps access by %s", name, kept.formatStatement())
	}
	return warning, false
}

// listEffectiveGrants returns the grants of an account and of all the roles that it reaches, sorted by key.
func listEffectiveGrants(grantsByAccount map[accountName][]grant, name accountName) (grants []grant) {
	for reached, index := []accountName{name}, 0; index < len(reached); index++ {
		for _, held := range grantsByAccount[reached[index]] {
			if grants = append(grants, held); held.RoleUser != "" && !slices.Contains(reached, held.getRole()) {
				reached = append(reached, held.getRole())
			}
		}
	}
	slices.SortFunc(grants, func(left, right grant) int { return cmp.Compare(left.getKey(), right.getKey()) })
	return grants
}

// overlapsGrant reports whether g and other give the same role, or the same privilege on some object.
func (g grant) overlapsGrant(other grant) bool {
	return g.Privilege == other.Privilege && g.DynamicPrivilege == other.DynamicPrivilege && g.getRole() == other.getRole() &&
		(g.coversLevel(other) || other.coversLevel(g))
}

// coversLevel reports whether the level of g equals or contains that of inner.
func (g grant) coversLevel(inner grant) bool {
	if g.Table == "" && g.Routine == "" {
		return (g.Database == "" || g.Database == inner.Database) && !inner.isOnBuiltInProcedure()
	}
	return g.Database == inner.Database && g.Table == inner.Table && g.Routine == inner.Routine
}

func (g grant) formatStatement() string {
	if g.RoleUser != "" {
		return fmt.Sprintf("GRANT %s TO %s", g.getRole(), g.getAccount())
	}
	return fmt.Sprintf("GRANT %s ON %s.%s TO %s", cmp.Or(g.Privilege, g.DynamicPrivilege), cmp.Or(g.Database, "*"), cmp.Or(g.Table, g.Routine, "*"), g.getAccount())
}
