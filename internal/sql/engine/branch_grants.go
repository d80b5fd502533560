package engine

import (
	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/history"
	"meshdb/internal/sql/backend"
)

// hasTablePrivilege reports whether a grant on one table or view gives privilege. One that an own branch derives from the node names the
// node's present object, so it does not cover another that the branch has kept under that name.
func (p Privileges) hasTablePrivilege(privilege sql.PrivilegeType, database, table string) bool {
	isGranted, session := p.getPrivilegeSet().Database(database).Table(table).Has(privilege), p.ctx.Session.(*accountSession)
	databaseName, branchName := backend.SplitDatabaseName(database)
	if !isGranted || branchName == "" || session.grantedPrivileges == nil || session.grantedPrivileges.Database(database).Table(table).Has(privilege) {
		return isGranted
	}
	handle, err := session.engine.options.Branches.Acquire(branchName)
	if err != nil {
		return false
	}
	defer handle.Release()
	branchView, nodeView := handle.GetStore().AcquireView(), session.engine.options.Store.AcquireView()
	defer branchView.Release()
	defer nodeView.Release()
	return history.GrantCoverage{Present: nodeView.GetCatalog(), Other: branchView.GetCatalog(), HasPrivilege: func(grantedDatabase, grantedTable string) bool {
		return p.HasPrivilege(privilege, grantedDatabase, grantedTable)
	}}.CoversTable(databaseName, table)
}
