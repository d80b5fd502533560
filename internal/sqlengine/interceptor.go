package sqlengine

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/sqlengine/backend"
	"meshdb/internal/sqlengine/operator"
)

// nodeInterceptor sees each plan node just before go-mysql-server executes it, including those in
// triggers, procedures and prepared statements.
type nodeInterceptor struct{}

// Build returns a nil iterator and no error to leave node to go-mysql-server.
func (nodeInterceptor) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	if err := ctx.Err(); err != nil { // a join or recursion over rows in memory reaches no scan, which would check
		return nil, err
	}
	s := getSession(ctx)
	if node == s.bufferedInput {
		s.bufferedInput = nil
		rows, err := s.engine.executor.Analyzer.ExecBuilder.Build(ctx, node, row)
		return &bufferedRows{RowIter: operator.RetainRows(rows)}, err
	}
	if rows, err := operator.Build(ctx, s.engine.executor.Analyzer.ExecBuilder, node, row); rows != nil || err != nil {
		return rows, err
	}
	backend.TraceValues(ctx, node)
	switch node := node.(type) {
	case *plan.Into:
		if node.Outfile != "" || node.Dumpfile != "" {
			return nil, backend.NewUnsupportedError("SELECT ... INTO a file", "use meshdb export")
		}
	case *plan.ShowColumns:
		return buildShowColumns(ctx, node)
	case *plan.LoadData:
		return nil, errLoadData
	case *plan.CreateUser, *plan.AlterUser, *plan.RenameUser, *plan.DropUser, *plan.CreateRole, *plan.DropRole,
		*plan.Grant, *plan.GrantRole, *plan.Revoke, *plan.RevokeRole:
		if s.isInStatement || s.transaction.ProcedureDepth > 0 {
			return nil, errAccountStatementInProgram
		}
	case *plan.Call:
		return nil, validateGeometryArguments(ctx, node, row)
	case *plan.Set:
		return nil, checkVariableScopes(ctx, node)
	case *plan.InsertInto:
		// The projection generates AUTO_INCREMENT values, which must alternate with the inserts.
		if projection, ok := skipTriggers(node.Source).(*plan.Project); ok {
			s.bufferIfRereading(ctx, projection.Child)
		}
		return nil, refuseGrantTables(node.Destination)
	case *plan.DeleteFrom:
		s.bufferIfRereading(ctx, skipTriggers(node.Child))
		return nil, cmp.Or(refuseGrantTables(node.GetDeleteTargets()...), checkSafeUpdate(ctx, node))
	case *plan.Truncate:
		return nil, refuseGrantTables(node.Child)
	case *plan.Update:
		return s.buildUpdate(ctx, node, row)
	}
	return backend.ExecuteDDL(ctx, node)
}

var errLoadData = backend.NewUnsupportedError("LOAD DATA", "use meshdb import")

func checkVariableScopes(ctx *sql.Context, set *plan.Set) error {
	for _, assignment := range set.Exprs {
		variable, ok := assignment.Children()[0].(*expression.SystemVar)
		if ok && !variable.Scope.IsSessionOnly() &&
			!getSession(ctx).engine.accounts.hasPrivilege(ctx, sql.PrivilegeCheckSubject{}, sql.PrivilegeType_Super) {
			return sql.ErrPrivilegeCheckFailed.New(ctx.Client().User)
		}
	}
	return nil
}

// refuseGrantTables refuses a direct write to the database mysql, which would neither persist nor replicate.
func refuseGrantTables(targets ...sql.Node) error {
	for _, target := range targets {
		if database := plan.GetDatabase(target); database != nil && strings.EqualFold(database.Name(), "mysql") {
			return backend.NewUnsupportedError("writing to the database mysql", "use CREATE USER, ALTER USER, GRANT and REVOKE")
		}
	}
	return nil
}

func (s *Session) buildUpdate(ctx *sql.Context, update *plan.Update, row sql.Row) (sql.RowIter, error) {
	source, targets := skipTriggers(update.Child), []sql.Node{update.Child}
	if join, ok := source.(*plan.UpdateJoin); ok {
		source, targets = skipTriggers(join.Child), slices.Collect(maps.Values(join.UpdateTargets))
	}
	if err := cmp.Or(refuseGrantTables(targets...), checkSafeUpdate(ctx, update)); err != nil {
		return nil, err
	}
	exact, isChanged, err := backend.CompareUpdatedColumnsExactly(ctx, update)
	if err != nil || !isChanged {
		s.bufferIfRereading(ctx, source)
		return nil, err
	}
	return s.engine.executor.Analyzer.ExecBuilder.Build(ctx, exact, row)
}
