package engine

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/planner"
)

// dependsOnEarlierRows reports whether source is a list of rows that can read what the insertion of an earlier one has changed: a table,
// through a stored function, or a user variable, which a trigger or function can set.
func dependsOnEarlierRows(ctx *sql.Context, source sql.Node) bool {
	values, isValues := source.(*plan.Values)
	if !isValues || len(values.ExpressionTuples) < 2 {
		return false
	}
	hasCall, hasVariable := false, false
	planner.VisitPlan(ctx, values, func(sql.Node) {}, func(_ sql.Node, held sql.Expression) {
		switch held.(type) {
		case typing.StoredFunctionCall:
			hasCall = true
		case *expression.UserVar:
			hasVariable = true
		}
	})
	return hasCall || hasVariable && !hasSubquery(ctx, values)
}

// valueRows evaluates each tuple when its row is read. go-mysql-server evaluates all of them before the first is inserted.
type valueRows struct{ tuples [][]sql.Expression }

func (v *valueRows) Next(ctx *sql.Context) (sql.Row, error) {
	if len(v.tuples) == 0 {
		return nil, io.EOF
	}
	tuple := v.tuples[0]
	v.tuples = v.tuples[1:]
	return rowexec.ProjectRow(ctx, tuple, make(sql.Row, len(tuple)))
}

func (*valueRows) Close(*sql.Context) error { return nil }
