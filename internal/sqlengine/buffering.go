package sqlengine

import (
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

func skipTriggers(node sql.Node) sql.Node {
	for {
		trigger, ok := node.(*plan.TriggerExecutor)
		if !ok {
			return node
		}
		node = trigger.Left()
	}
}

// bufferIfRereading has the input of a write read completely before the first row is written, if it can
// start a scan later than that. Such a scan would see the statement's own writes: a join would update a
// row once for each match.
func (s *Session) bufferIfRereading(ctx *sql.Context, input sql.Node) {
	transform.InspectWithOpaque(ctx, input, func(ctx *sql.Context, node sql.Node) bool {
		if len(node.Children()) > 1 || hasSubquery(ctx, node) {
			s.bufferedInput = input
		}
		return true
	})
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
