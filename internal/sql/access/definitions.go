package access

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// This file checks the statements that read and write no rows themselves.

// checkDatabase requires the privilege of the statement's verb on the database that it names.
func (s scope) checkDatabase(definition *sqlparser.DBDDL) error {
	privilege, _ := sql.PrivilegeTypeFromString(strings.ToUpper(definition.Action))
	if name := cmp.Or(definition.DBName, s.databaseName); name != "" && !s.Account.HasPrivilege(privilege, name, "") {
		return s.newDatabaseDenial(name)
	}
	return nil
}

// checkDefinition checks views and triggers, and the other tables that the definition of a table names.
func (s scope) checkDefinition(definition *sqlparser.DDL) (err error) {
	switch {
	case definition.ViewSpec != nil:
		view, err := s.findTable(definition.ViewSpec.ViewName, sqlparser.TableIdent{})
		if definition.OrReplace && view.view != nil {
			err = s.requirePrivileges(view, sql.PrivilegeType_Drop)
		}
		return cmp.Or(err, s.requirePrivileges(view, sql.PrivilegeType_CreateView))
	case definition.TriggerSpec != nil:
		return s.checkTrigger(definition)
	case definition.IndexSpec != nil && definition.IndexSpec.Type == sqlparser.PrimaryStr: // the library accepts INDEX
		altered, err := s.findTable(definition.Table, sqlparser.TableIdent{})
		return cmp.Or(err, s.requirePrivileges(altered, sql.PrivilegeType_Alter))
	case definition.OptLike != nil:
		for _, name := range definition.OptLike.LikeTables {
			template, findErr := s.findTable(name, sqlparser.TableIdent{})
			err = cmp.Or(err, findErr, s.requirePrivileges(template, sql.PrivilegeType_Select))
		}
	}
	if definition.TableSpec == nil {
		return err
	}
	for _, column := range definition.TableSpec.Columns {
		err = cmp.Or(err, s.checkParent(definition.Table, column.Type.ForeignKeyDef))
	}
	for _, constraint := range definition.TableSpec.Constraints {
		key, _ := constraint.Details.(*sqlparser.ForeignKeyDefinition)
		err = cmp.Or(err, s.checkParent(definition.Table, key))
	}
	return err
}

// checkParent requires REFERENCES on the parent of key, which can be nil. ALTER is enough too, since it allows more.
func (s scope) checkParent(childName sqlparser.TableName, key *sqlparser.ForeignKeyDefinition) error {
	if key == nil || key.ReferencedTable.IsEmpty() {
		return nil
	}
	child, err := s.findTable(childName, sqlparser.TableIdent{})
	for _, databaseName := range []string{child.databaseName, s.databaseName} {
		s.databaseName, s.hidesTemporaryTables = databaseName, true
		parent, findErr := s.findTable(key.ReferencedTable, sqlparser.TableIdent{})
		isSelf := parent.databaseName == child.databaseName && child.hasAlias(key.ReferencedTable)
		if err = cmp.Or(err, findErr); !isSelf && (parent.definition != nil || databaseName == child.databaseName) &&
			s.requirePrivileges(parent, sql.PrivilegeType_Alter) != nil {
			err = cmp.Or(err, s.requirePrivileges(parent, sql.PrivilegeType_References))
		}
	}
	return err
}

// checkTrigger requires TRIGGER on the table of a trigger that is created or dropped.
func (s scope) checkTrigger(definition *sqlparser.DDL) error {
	name := definition.TriggerSpec.TrigName
	target := table{
		databaseName: cmp.Or(definition.Table.DbQualifier.String(), name.Qualifier.String(), s.databaseName), name: definition.Table.Name.String(),
	}
	if definition.Action == sqlparser.DropStr {
		database, err := backend.FindDatabaseDefinition(s.ctx, target.databaseName)
		if err != nil {
			return err
		}
		dropped := cmp.Or(database.GetObject(schema.ObjectTrigger, name.Name.String()), database.GetInactiveObject(schema.ObjectTrigger, name.Name.String()))
		if dropped == nil {
			return nil
		}
		target.name = dropped.GetTriggerTableName()
	}
	return s.requirePrivileges(target, sql.PrivilegeType_Trigger)
}

// checkShow requires some privilege on a table or view that is described, and SHOW VIEW and SELECT for the text of a view.
func (s scope) checkShow(show *sqlparser.Show) error {
	if show.ShowTablesOpt != nil {
		s.databaseName = cmp.Or(show.ShowTablesOpt.DbName, s.databaseName)
	}
	shown, err := s.findTable(show.Table, sqlparser.TableIdent{})
	if (shown.view != nil || shown.definition != nil) && !shown.isTemporary && !s.Account.HasAnyPrivilege(shown.databaseName, shown.name) {
		return s.newDenial("SHOW", shown)
	} else if kind := strings.ToLower(show.Type); shown.view != nil && (kind == "create view" || kind == "create table") {
		return s.requirePrivileges(shown, sql.PrivilegeType_ShowView, sql.PrivilegeType_Select)
	}
	return err
}

// CheckExplainedView requires SHOW VIEW of the account itself, because a plan has the constants of each view.
func (r Request) CheckExplainedView(databaseName, name string) error {
	const errorViewNoExplain = 1345
	if !r.Account.HasPrivilege(sql.PrivilegeType_ShowView, databaseName, name) {
		return mysql.NewSQLError(errorViewNoExplain, "HY000", "EXPLAIN needs SHOW VIEW on each view that the statement reads, also through other views")
	}
	return nil
}

// checkAnalysis requires SELECT on the tables of ANALYZE TABLE.
func (s scope) checkAnalysis(statement *sqlparser.Analyze) (err error) {
	for _, name := range statement.Tables {
		analyzed, findErr := s.findTable(name, sqlparser.TableIdent{})
		err = cmp.Or(err, findErr, s.requirePrivileges(analyzed, sql.PrivilegeType_Select))
	}
	return err
}

// checkShowGrants lets an account see its own grants.
func (s scope) checkShowGrants(show *sqlparser.ShowGrants) error {
	if show.For == nil || fmt.Sprintf("'%s'@'%s'", show.For.Name, cmp.Or(show.For.Host, "%")) == s.Account.GetName() {
		return nil
	}
	return s.requirePrivileges(table{databaseName: "mysql", name: "user"}, sql.PrivilegeType_Select)
}

func (s scope) checkCall(call *sqlparser.Call) error {
	procedure := table{databaseName: cmp.Or(call.ProcName.Qualifier.String(), s.databaseName), name: call.ProcName.Name.String()}
	if !s.Account.CanExecute(procedure.databaseName, procedure.name) {
		return s.newDenial("EXECUTE", procedure)
	}
	return nil
}

func (s scope) checkFunction(call *sqlparser.FuncExpr) error {
	const errorRoutineAccessDenied = 1370
	called := table{databaseName: cmp.Or(call.Qualifier.String(), s.databaseName), name: call.Name.String()}
	if syntax.CallsStoredFunction(call) && !s.isAllowed(Account.HasFunctionPrivilege, sql.PrivilegeType_Execute, called) {
		return mysql.NewSQLError(errorRoutineAccessDenied, "42000", "EXECUTE command denied to user %s for the function `%s`.`%s`, if it exists",
			s.Account.GetName(), called.databaseName, called.name)
	}
	return nil
}

func (s scope) checkVariable(assignment *sqlparser.SetVarExpr) error {
	if assignment.Scope == sqlparser.SetScope_Global && !s.Account.HasPrivilege(sql.PrivilegeType_Super, "", "") {
		return sql.ErrPrivilegeCheckFailed.New(s.Account.GetName())
	}
	return nil
}
