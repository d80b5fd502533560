package engine

import (
	"cmp"
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/syntax"
)

// startPlainRead precedes a statement that neither writes nor locks. As in InnoDB, the snapshot of a transaction's queries dates from
// the first of them, so that a query after a lock sees what the lock's previous holder has committed.
func (s *Session) startPlainRead(ctx *sql.Context, tree sqlparser.SQLNode) (needsCheck bool, _ error) {
	if s.transaction.IsSnapshotFixed() || s.transaction.HasSnapshot() && !canReadTable(tree) {
		return s.transaction.HasLeftSnapshot(), nil
	}
	needsCheck, err := s.transaction.StartPlainRead(ctx)
	return needsCheck || s.transaction.HasLeftSnapshot(), err
}

func canReadTable(tree sqlparser.SQLNode) (canRead bool) {
	typing.RewriteSyntax(tree, func(node any) any {
		switch node := node.(type) {
		case *sqlparser.AliasedTableExpr:
			canRead = true
		case *sqlparser.FuncExpr:
			canRead = canRead || syntax.CallsStoredFunction(node) || node.Name.EqualString(changeCursorFunctionName)
		}
		return node
	})
	return canRead
}

// checkRows returns the rows of a query for which needsCheck is true. It reads them first if sql_select_limit could keep the caller from their end.
func (s *Session) checkRows(ctx *sql.Context, tree sqlparser.Statement, rows sql.RowIter) (sql.RowIter, error) {
	limited, isLimited := applySelectLimit(ctx, tree, rows).(*iters.LimitIter)
	if !isLimited || s.transaction.ProcedureDepth > 0 {
		return &checkedRows{RowIter: rows, session: s}, nil
	}
	collected, err := resultSet{rows: &checkedRows{RowIter: limited, session: s}}.readRows(ctx)
	return sql.RowsToRowIter(collected...), err
}

// checkedRows ends with error 1213, instead of io.EOF, if its rows are not the latest.
type checkedRows struct {
	sql.RowIter
	session *Session
	err     error
}

func (r *checkedRows) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := r.RowIter.Next(ctx)
	if errors.Is(err, io.EOF) {
		r.err = r.session.transaction.CheckPlainRead(ctx)
	}
	return row, cmp.Or(r.err, err)
}

func (r *checkedRows) Close(ctx *sql.Context) error {
	err := r.RowIter.Close(ctx)
	return cmp.Or(r.session.rollbackIfLost(r.err), err)
}
