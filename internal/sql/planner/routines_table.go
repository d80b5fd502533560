package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
)

// routinesSource is go-mysql-server's information_schema.routines or parameters.
type routinesSource interface {
	analyzer.RoutineTable
	sql.CatalogTable
	sql.Databaseable
}

// routinesTable lists each procedure that SHOW CREATE PROCEDURE shows, so that a dump has them all. Its source omits one
// that the session could not create, with its own privileges, current database and sql_mode.
type routinesTable struct {
	routinesSource
	// parameters is a copy of the library's table of that name.
	parameters routinesSource
	catalog    sql.Catalog
	procedures map[string][]*plan.Procedure // by database
}

func (t *routinesTable) AssignCatalog(catalog sql.Catalog) sql.Table {
	t.catalog = catalog
	t.routinesSource.AssignCatalog(uncheckedCatalog{catalog})
	t.parameters.AssignCatalog(catalog)
	return t
}

func (t *routinesTable) AssignProcedures(procedures map[string][]*plan.Procedure) sql.Table {
	t.procedures = procedures
	return t
}

func (t *routinesTable) PartitionRows(ctx *sql.Context, partition sql.Partition) (sql.RowIter, error) {
	defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
	privileges, version := ctx.GetPrivilegeSet()
	defer ctx.SetPrivilegeSet(privileges, version)
	listing := mysql_db.NewPrivilegeSet()
	listing.AddGlobalStatic(sql.PrivilegeType_Execute) // procedures has only the databases that the account can see
	ctx.SetPrivilegeSet(listing, version)
	var rows []sql.Row
	for _, databaseName := range slices.Sorted(maps.Keys(t.procedures)) {
		ctx.SetCurrentDatabase(databaseName)
		functions, err := t.readFunctions(ctx, databaseName)
		if rows = append(rows, functions...); err != nil {
			return nil, err
		}
		for _, procedure := range t.procedures[databaseName] {
			listed, err := t.readProcedure(ctx, partition, databaseName, procedure)
			if rows = append(rows, listed...); err != nil {
				return nil, err
			}
		}
	}
	return sql.RowsToRowIter(rows...), nil
}

func (t *routinesTable) readProcedure(ctx *sql.Context, partition sql.Partition, databaseName string, procedure *plan.Procedure) (_ []sql.Row, err error) {
	database, err := t.catalog.Database(ctx, databaseName)
	if err != nil {
		return nil, err
	}
	stored, _, err := database.(sql.StoredProcedureDatabase).GetStoredProcedure(ctx, procedure.Name)
	if err != nil {
		return nil, err
	}
	sessionMode, err := ctx.GetSessionVariable(ctx, sql.SqlModeSessionVar)
	if err = cmp.Or(err, ctx.SetSessionVariable(ctx, sql.SqlModeSessionVar, stored.SqlMode)); err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, ctx.SetSessionVariable(ctx, sql.SqlModeSessionVar, sessionMode)) }()
	rows, err := t.routinesSource.AssignProcedures(map[string][]*plan.Procedure{databaseName: {procedure}}).PartitionRows(ctx, partition)
	if err != nil {
		return nil, err
	}
	listed, err := sql.RowIterToRows(ctx, rows)
	object := backend.FindObject(ctx, databaseName, schema.ObjectProcedure, procedure.Name)
	if position := t.Schema(ctx).IndexOfColName("collation_connection"); position >= 0 && len(listed) > 0 && object != nil {
		listed[0][position] = object.Collation
	}
	if position := t.Schema(ctx).IndexOfColName("routine_definition"); position >= 0 && len(listed) > 0 && !ctx.Session.(FunctionSession).CanReadRoutines(databaseName) {
		listed[0][position] = nil
	}
	return listed, err
}

// uncheckedCatalog binds statements that will not run.
type uncheckedCatalog struct{ sql.Catalog }

func (uncheckedCatalog) AuthorizationHandler() sql.AuthorizationHandler {
	return sql.NoopAuthorizationHandler{}
}
