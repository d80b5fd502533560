package engine

import (
	"cmp"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/planner"
	"meshdb/internal/sql/routine"
	"meshdb/internal/sql/syntax"
)

// This file creates, drops and describes stored functions, which go-mysql-server lacks.

const errorRoutineExists, errorUnknownRoutine = 1304, 1305

func newUnknownFunctionError(name string) error {
	return mysql.NewSQLError(errorUnknownRoutine, "42000", "FUNCTION %s does not exist", name)
}

// changeFunction runs CREATE or DROP FUNCTION.
func (s *Session) changeFunction(ctx *sql.Context, text string, definition *sqlparser.DDL) error {
	ctx.ClearWarnings()
	databaseName, name := cmp.Or(definition.ProcedureSpec.ProcName.Qualifier.String(), ctx.GetCurrentDatabase()), definition.ProcedureSpec.ProcName.Name.String()
	database, err := backend.FindDatabaseDefinition(ctx, databaseName)
	if err != nil {
		return err
	}
	privileges, exists, isCreation := s.state.getActivePrivileges(), database.GetObject(schema.ObjectFunction, name) != nil, definition.Action == sqlparser.CreateStr
	var origin schema.ID // as in MariaDB, CREATE OR REPLACE keeps the grants
	if exists {
		origin = database.GetObject(schema.ObjectFunction, name).Origin
	}
	isDrop := !isCreation || exists && definition.OrReplace
	switch {
	case databaseName == "":
		return sql.ErrNoDatabaseSelected.New()
	case isCreation && !privileges.HasPrivilege(sql.PrivilegeType_CreateRoutine, databaseName, ""),
		isDrop && !privileges.HasFunctionPrivilege(sql.PrivilegeType_AlterRoutine, databaseName, name):
		return sql.ErrPrivilegeCheckFailed.New(privileges.GetName())
	case exists && definition.IfNotExists, !exists && definition.IfExists:
		return nil
	case isDrop:
		if err := backend.DropObject(ctx, databaseName, schema.ObjectFunction, name, newUnknownFunctionError(name)); err != nil || !isCreation {
			return err
		}
	}
	return s.createFunction(ctx, databaseName, name, text, origin)
}

func (s *Session) createFunction(ctx *sql.Context, databaseName, name, text string, origin schema.ID) error {
	mode := sql.LoadSqlMode(ctx)
	program, err := routine.Compile(ctx, databaseName, text, mode)
	if err != nil {
		return err
	}
	if s.state.newObjectDefiner = ""; !program.HasCharacteristic(sqlparser.CharacteristicValue_SqlSecurityInvoker) {
		own := getClientAccount(ctx.Client())
		if err := s.setDefiner(ctx, cmp.Or(program.Definition.ProcedureSpec.Definer, sqlparser.AccountName{Name: own.user, Host: own.host}.String())); err != nil {
			return err
		}
	}
	object := schema.StoredObject{
		Kind: schema.ObjectFunction, Name: name, Statement: syntax.ReadDefinition(text, mode.ParserOptions()).ReplaceAttributes("").String(), SQLMode: mode.String(),
		Origin: origin,
	}
	return backend.CreateObject(ctx, databaseName, object, mysql.NewSQLError(errorRoutineExists, "42000", "FUNCTION %s already exists", name))
}

// CanReadRoutines implements planner.FunctionSession.
func (s *sessionState) CanReadRoutines(databaseName string) bool {
	return s.getActivePrivileges().canReadRoutines(databaseName)
}

func (s *Session) showFunction(ctx *sql.Context, name sqlparser.TableName) (resultSet, error) {
	databaseName := cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase())
	object, definition := backend.FindDefinition(ctx, databaseName, schema.ObjectFunction, name.Name.String())
	if !s.state.getActivePrivileges().canListRoutines(databaseName) {
		return resultSet{}, sql.ErrPrivilegeCheckFailed.New(s.state.getActivePrivileges().GetName())
	} else if object == nil {
		return resultSet{}, newUnknownFunctionError(name.Name.String())
	}
	row := sql.Row{
		object.Name, formatDumpedMode(object), definition.ReplaceAttributes(formatDumpedSecurity(object)).String(),
		sql.CharacterSet_utf8mb4.Name(), object.Collation, backend.GetDatabaseCollation(ctx, databaseName).Name(),
	}
	if !s.state.CanReadRoutines(databaseName) {
		row[2] = nil
	}
	return resultSet{
		newTextColumns("Function", "sql_mode", "Create Function", "character_set_client", "collation_connection", "Database Collation"), sql.RowsToRowIter(row),
	}, nil
}

// ListFunctions implements planner.FunctionSession. It omits a function that does not compile, so that the others are listed.
func (s *sessionState) ListFunctions(ctx *sql.Context, databaseName string) (functions []planner.FunctionDescription, _ error) {
	database, err := backend.FindDatabaseDefinition(ctx, databaseName)
	if err != nil {
		return nil, err
	}
	for _, object := range database.Objects {
		isReadable := s.CanReadRoutines(databaseName)
		if object.Kind != schema.ObjectFunction || !isReadable && !s.getActivePrivileges().HasFunctionPrivilege(sql.PrivilegeType_Execute, databaseName, object.Name) {
			continue
		} else if found, _ := s.owner.findStoredFunction(ctx, databaseName, object.Name); found != nil {
			functions = append(functions, found.describeFunction(ctx, isReadable))
		}
	}
	return functions, nil
}

func (f *storedFunction) describeFunction(ctx *sql.Context, showsBody bool) planner.FunctionDescription {
	created, definer := time.UnixMicro(f.object.CreatedUnixMicros).UTC(), parseDefiner(f.object.Definer)
	description := planner.FunctionDescription{Name: f.object.Name, Parameters: []plan.ProcedureParam{{Type: f.resultType}}, Attributes: map[string]any{
		"ROUTINE_BODY": "SQL", "EXTERNAL_LANGUAGE": "SQL", "PARAMETER_STYLE": "SQL", "IS_DETERMINISTIC": "NO", "SQL_DATA_ACCESS": "CONTAINS SQL",
		"SECURITY_TYPE": "DEFINER", "CREATED": created, "LAST_ALTERED": created, "SQL_MODE": f.object.SQLMode, "ROUTINE_COMMENT": "",
		"DEFINER": strings.TrimPrefix(definer.user+"@"+definer.host, "@"), "CHARACTER_SET_CLIENT": sql.CharacterSet_utf8mb4.Name(),
		"COLLATION_CONNECTION": f.object.Collation, "DATABASE_COLLATION": backend.GetDatabaseCollation(ctx, f.databaseName).Name(),
	}}
	parameterTypes, _ := f.program.GetSignature()
	for index, parameterType := range parameterTypes {
		description.Parameters = append(description.Parameters, plan.ProcedureParam{Name: f.program.Definition.ProcedureSpec.Params[index].Name, Type: parameterType})
	}
	for _, declared := range f.program.Definition.ProcedureSpec.Characteristics {
		switch declared.Type {
		case sqlparser.CharacteristicValue_Comment:
			description.Attributes["ROUTINE_COMMENT"] = declared.Comment
		case sqlparser.CharacteristicValue_Deterministic:
			description.Attributes["IS_DETERMINISTIC"] = "YES"
		case sqlparser.CharacteristicValue_SqlSecurityInvoker:
			description.Attributes["SECURITY_TYPE"] = "INVOKER"
		case sqlparser.CharacteristicValue_NoSql, sqlparser.CharacteristicValue_ReadsSqlData, sqlparser.CharacteristicValue_ModifiesSqlData:
			description.Attributes["SQL_DATA_ACCESS"] = strings.ToUpper(string(declared.Type))
		}
	}
	if _, definition := backend.FindDefinition(ctx, f.databaseName, schema.ObjectFunction, f.object.Name); showsBody {
		description.Attributes["ROUTINE_DEFINITION"] = definition.GetFunctionBody()
	}
	return description
}
