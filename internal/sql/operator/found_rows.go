package operator

import (
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// buildCountingLimit returns nil unless node is the LIMIT of a query with SQL_CALC_FOUND_ROWS and an OFFSET, whose
// skipped rows go-mysql-server does not count.
func buildCountingLimit(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.Limit, outerRow sql.Row) (sql.RowIter, error) {
	offset, hasOffset := node.Child.(*plan.Offset)
	if !node.CalcFoundRows || !hasOffset {
		return nil, nil
	}
	var counting countingLimit
	var err error
	if counting.offset, err = iters.GetInt64Value(ctx, offset.Offset); err != nil {
		return nil, err
	}
	if counting.limit, err = iters.GetInt64Value(ctx, node.Limit); err != nil {
		return nil, err
	}
	counting.RowIter, err = builder.Build(ctx, offset.Child, outerRow)
	return &counting, err
}

type countingLimit struct {
	sql.RowIter
	offset, limit, rowCount int64
}

func (c *countingLimit) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		row, err := c.RowIter.Next(ctx)
		if errors.Is(err, io.EOF) {
			ctx.GetLastQueryInfo().FoundRows.Store(c.rowCount)
		}
		if err != nil {
			return nil, err
		}
		if c.rowCount++; c.rowCount > c.offset && c.rowCount-c.offset <= c.limit {
			return row, nil
		}
	}
}
