package engine

import (
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/operator"
)

// bufferIfRereading has the input of a write read completely before the first row is written, if it can
// start a scan later than that. Such a scan would see the statement's own writes: a join would update a
// row once for each match.
func (s *Session) bufferIfRereading(ctx *sql.Context, input sql.Node) {
	if s.isRereading(ctx, input) {
		s.wrapRowsOf(input, newBufferedRows)
	}
}

func (s *Session) isRereading(ctx *sql.Context, input sql.Node) bool {
	isRereading := s.transaction.Statement.FireTriggers != nil && s.transaction.Statement.InsertedTable != "" // a trigger can write the source
	transform.InspectWithOpaque(ctx, input, func(ctx *sql.Context, node sql.Node) bool {
		isRereading = isRereading || len(node.Children()) > 1 || hasSubquery(ctx, node)
		return !isRereading
	})
	return isRereading
}

func hasSubquery(ctx *sql.Context, node sql.Node) bool {
	holder, ok := node.(sql.Expressioner)
	return ok && slices.ContainsFunc(holder.Expressions(), func(root sql.Expression) bool {
		return transform.InspectExpr(ctx, root, func(_ *sql.Context, inspected sql.Expression) bool {
			_, isSubquery := inspected.(*plan.Subquery)
			return isSubquery
		})
	})
}

// bufferedRows reads ahead to the end of its input, or to an error, which an IGNORE statement can skip.
type bufferedRows struct {
	sql.RowIter
	rows []sql.Row
	err  error
}

func newBufferedRows(rows sql.RowIter) sql.RowIter {
	return &bufferedRows{RowIter: operator.RetainRows(rows)}
}

func (b *bufferedRows) Next(ctx *sql.Context) (row sql.Row, err error) {
	for b.err == nil {
		if row, b.err = b.RowIter.Next(ctx); b.err == nil {
			b.rows = append(b.rows, row)
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if len(b.rows) > 0 {
		row, b.rows[0], b.rows = b.rows[0], nil, b.rows[1:]
		return row, nil
	}
	if err = b.err; !errors.Is(err, io.EOF) {
		b.err = nil
	}
	return nil, err
}
