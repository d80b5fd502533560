package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
	"meshdb/internal/sql/planner"
)

// nodeInterceptor sees each plan node just before go-mysql-server executes it, including those in
// triggers, procedures and prepared statements.
type nodeInterceptor struct{}

// rowWrapper replaces the rows of one plan node.
type rowWrapper struct {
	node sql.Node
	wrap func(sql.RowIter) sql.RowIter
}

// wrapRowsOf has wrap applied when node is next built. The first wrapper of a node is the outermost.
func (s *Session) wrapRowsOf(node sql.Node, wrap func(sql.RowIter) sql.RowIter) {
	s.rowWrappers = append(s.rowWrappers, rowWrapper{node, wrap})
}

// Build returns a nil iterator and no error to leave node to go-mysql-server.
func (nodeInterceptor) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	if err := ctx.Err(); err != nil { // a join or recursion over rows in memory reaches no scan, which would check
		return nil, err
	}
	s := getSession(ctx)
	if s.planRoot == nil {
		s.planRoot = node
	}
	if index := slices.IndexFunc(s.rowWrappers, func(pending rowWrapper) bool { return pending.node == node }); index >= 0 {
		wrap := s.rowWrappers[index].wrap
		s.rowWrappers = slices.Delete(s.rowWrappers, index, index+1)
		rows, err := s.engine.executor.Analyzer.ExecBuilder.Build(ctx, node, row)
		return wrap(rows), err
	}
	if rows, err := backend.BuildWithDeferredValues(ctx, s.engine.executor.Analyzer.ExecBuilder, node, row); rows != nil || err != nil {
		return rows, err
	}
	if rows, err := operator.Build(ctx, s.engine.executor.Analyzer.ExecBuilder, node, row); rows != nil || err != nil {
		return rows, err
	}
	backend.TraceValues(ctx, node)
	switch node := node.(type) {
	case *plan.TableCountLookup:
		return nil, backend.RecordRowCount(ctx, node.Table())
	case *plan.ShowCreateTable:
		return buildShowCreateTable(ctx, node)
	case *plan.ShowDatabases:
		return buildShowDatabases(ctx, node)
	case *plan.ShowGrants:
		return buildShowGrants(ctx, node)
	case *plan.ShowColumns:
		return buildShowColumns(ctx, node)
	case *plan.CreateUser, *plan.AlterUser, *plan.RenameUser, *plan.DropUser, *plan.CreateRole, *plan.DropRole,
		*plan.Grant, *plan.GrantRole, *plan.Revoke, *plan.RevokeRole:
		if s.isInStatement || s.transaction.ProcedureDepth > 0 {
			return nil, errAccountStatementInProgram
		}
	case *plan.Into:
		return s.buildInto(ctx, node, row)
	case *plan.Call:
		return s.buildCall(ctx, node)
	case *plan.CreateView:
		if s.state.newObjectDefiner = ""; !strings.EqualFold(node.Security, "invoker") {
			if err := s.setDefiner(ctx, node.Definer); err != nil {
				return nil, err
			}
		}
	case *plan.CreateTrigger:
		return nil, cmp.Or(s.setDefiner(ctx, node.Definer), s.checkRoutine(ctx, node.CreateTriggerString))
	case *plan.CreateProcedure:
		return nil, s.checkRoutine(ctx, node.StoredProcDetails.CreateStatement)
	case *plan.Set:
		return buildSet(ctx, node, row)
	case *plan.InsertInto:
		err := cmp.Or(refuseGrantTables(node.Destination), s.enableInsertTriggers(ctx, node))
		// The projection generates AUTO_INCREMENT values, which must alternate with the inserts.
		if projection, ok := node.Source.(*plan.Project); ok {
			if !dependsOnEarlierRows(ctx, projection.Child) {
				s.bufferIfRereading(ctx, projection.Child)
			}
			if values, ok := projection.Child.(*plan.Values); ok {
				s.transaction.Statement.InsertIDs.RowCount = len(values.ExpressionTuples)
			} else {
				err = cmp.Or(err, backend.TraceCopies(ctx, node, planner.ListStoredColumns(ctx, projection.Child)))
			}
		}
		return nil, err
	case *plan.Values:
		if len(row) == 0 && dependsOnEarlierRows(ctx, node) {
			return &valueRows{node.ExpressionTuples}, nil
		}
	case *plan.DeleteFrom:
		s.bufferIfRereading(ctx, node.Child)
		return nil, cmp.Or(refuseGrantTables(node.GetDeleteTargets()...), checkSafeUpdate(ctx, node), s.enableDeleteTriggers(ctx, node))
	case *plan.Truncate:
		return nil, refuseGrantTables(node.Child)
	case *plan.Update:
		return s.runUpdate(ctx, node)
	}
	return backend.ExecuteDDL(ctx, node)
}

// singleRow fails at its second row.
type singleRow struct {
	sql.RowIter
	hasRow bool
}

func (r *singleRow) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := r.RowIter.Next(ctx)
	if err == nil && r.hasRow {
		return nil, sql.ErrMoreThanOneRow.New()
	}
	r.hasRow = true
	return row, err
}

func checkVariableScopes(ctx *sql.Context, set *plan.Set) error {
	for _, assignment := range set.Exprs {
		variable, ok := assignment.Children()[0].(*expression.SystemVar)
		if !ok || variable.Scope.IsSessionOnly() {
			continue
		}
		s := getSession(ctx)
		if !s.state.getActivePrivileges().HasPrivilege(sql.PrivilegeType_Super, "", "") {
			return sql.ErrPrivilegeCheckFailed.New(ctx.Client().User)
		} else if err := s.transaction.CheckWritable(""); err != nil {
			return err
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
