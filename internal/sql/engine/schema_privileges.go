package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
)

// This file checks the verbs of the statements that name databases or tables and write no rows. go-mysql-server would
// cut the name of a database at its first slash, and so check another database.

// privilegesByVerb has a key for each sqlparser.AuthInformation.AuthType that checkTargets handles.
var privilegesByVerb = map[string][]sql.PrivilegeType{
	sqlparser.AuthType_ALTER:          {sql.PrivilegeType_Alter},
	sqlparser.AuthType_ALTER_ROUTINE:  {sql.PrivilegeType_AlterRoutine},
	sqlparser.AuthType_CREATE:         {sql.PrivilegeType_Create},
	sqlparser.AuthType_CREATE_ROUTINE: {sql.PrivilegeType_CreateRoutine},
	sqlparser.AuthType_CREATE_TEMP:    {sql.PrivilegeType_CreateTempTable},
	sqlparser.AuthType_DROP:           {sql.PrivilegeType_Drop},
	sqlparser.AuthType_FOREIGN_KEY:    {sql.PrivilegeType_Alter}, // of the child
	sqlparser.AuthType_INDEX:          {sql.PrivilegeType_Index},
	sqlparser.AuthType_LOCK:           {sql.PrivilegeType_Select, sql.PrivilegeType_LockTables},
	sqlparser.AuthType_RENAME:         nil,
	sqlparser.AuthType_VISIBLE:        nil,
}

// checkTargets leaves CREATE and DROP DATABASE, whose request has no names, to package access.
func (p Privileges) checkTargets(ctx *sql.Context, request sqlparser.AuthInformation) (err error) {
	checkTarget := func(databaseName, tableName string, privileges ...sql.PrivilegeType) error {
		databaseName = cmp.Or(databaseName, ctx.GetCurrentDatabase())
		switch {
		case strings.EqualFold(databaseName, sql.InformationSchemaDatabaseName):
			return nil
		case request.AuthType != sqlparser.AuthType_RENAME && backend.FindTemporaryDefinition(ctx, backend.TableName{Database: databaseName, Name: tableName}) != nil:
			return nil
		case !p.HasAnyPrivilege(databaseName, ""):
			return sql.ErrDatabaseAccessDeniedForUser.New(p.GetName(), databaseName)
		case slices.ContainsFunc(privileges, func(privilege sql.PrivilegeType) bool { return !p.HasPrivilege(privilege, databaseName, tableName) }):
			return sql.ErrPrivilegeCheckFailed.New(p.GetName())
		default:
			return nil
		}
	}
	names, privileges := request.TargetNames, privilegesByVerb[request.AuthType]
	switch {
	case request.AuthType == sqlparser.AuthType_RENAME:
		for pair := range slices.Chunk(names, 4) {
			err = cmp.Or(err, checkTarget(pair[0], pair[1], sql.PrivilegeType_Alter, sql.PrivilegeType_Drop),
				checkTarget(pair[2], pair[3], sql.PrivilegeType_Create, sql.PrivilegeType_Insert))
		}
	case request.AuthType == sqlparser.AuthType_INDEX && checkTarget(names[0], names[1], sql.PrivilegeType_Alter) == nil:
		// CREATE INDEX and ALTER TABLE ... ADD INDEX have the same tree.
	case request.TargetType == sqlparser.AuthTargetType_DatabaseIdentifiers:
		for _, name := range names {
			err = cmp.Or(err, checkTarget(name, "", privileges...))
		}
	default:
		for index := 0; index+1 < len(names); index += 2 { // a last name without a partner is that of a column
			err = cmp.Or(err, checkTarget(names[index], names[index+1], privileges...))
		}
	}
	return err
}

// CheckTable fails if the table is invisible with the session's privileges, which are wider while a view is bound.
func (authorizationHandler) CheckTable(ctx *sql.Context, _ sql.AuthorizationQueryState, databaseName, _, tableName string) error {
	held := getSession(ctx).engine.accounts.grants.UserActivePrivilegeSet(ctx)
	inDatabase := held.Database(databaseName)
	if held.Count() > 0 || inDatabase.Count() > 0 || inDatabase.Table(tableName).HasPrivileges() ||
		strings.EqualFold(databaseName, sql.InformationSchemaDatabaseName) {
		return nil
	}
	return sql.ErrTableAccessDeniedForUser.New(getClientAccount(ctx.Client()).String(), tableName)
}
