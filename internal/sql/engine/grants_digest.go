package engine

import (
	"github.com/cespare/xxhash/v2"
	"github.com/dolthub/go-mysql-server/sql"
)

// DigestSelectGrants returns a hash of the databases and tables on which the account has SELECT. It is never zero.
func (p Privileges) DigestSelectGrants() (digest uint64) {
	addGrant := func(isHeld bool, database, table string) {
		if isHeld {
			digest += xxhash.Sum64String(database + "\x00" + table)
		}
	}
	held := p.getPrivilegeSet()
	addGrant(held.Has(sql.PrivilegeType_Select), "", "")
	for _, database := range held.GetDatabases() {
		addGrant(database.Has(sql.PrivilegeType_Select), database.Name(), "")
		for _, table := range database.GetTables() {
			addGrant(table.Has(sql.PrivilegeType_Select), database.Name(), table.Name())
		}
	}
	return digest | 1
}
