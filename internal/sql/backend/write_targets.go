package backend

import (
	"slices"

	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/schema"
)

// NewTableIdentity returns the identity of a stored table of databaseName, which can be that of a branch.
func NewTableIdentity(databaseName string, definition *schema.Table) TableIdentity {
	_, branchName := SplitDatabaseName(databaseName)
	return TableIdentity{branchName, definition.ID}
}

// checkWriteTarget refuses a table that the planner has resolved a name to, and the privilege check has not.
func (s *Statement) checkWriteTarget(target *table) error {
	const errorTableAccessDenied = 1142
	if s.AuthorizedTargets == nil || target.IsTemporary() || slices.Contains(s.AuthorizedTargets, TableIdentity{target.branchName, target.definition.ID}) {
		return nil
	}
	return mysql.NewSQLError(errorTableAccessDenied, "42000", "the statement is not authorized to write `%s`.`%s`; give each of its tables a distinct alias",
		target.getDatabaseName(), target.Name())
}
