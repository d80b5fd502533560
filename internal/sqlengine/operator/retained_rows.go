package operator

import (
	"github.com/dolthub/go-mysql-server/sql"
)

// RetainRows charges each row of input to the statement's MemoryBudget, until the result is closed.
func RetainRows(input sql.RowIter) sql.RowIter { return &retainedRows{RowIter: input} }

type retainedRows struct {
	sql.RowIter
	memory reservation
}

func (r *retainedRows) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := r.RowIter.Next(ctx)
	if err != nil {
		return row, err
	}
	return row, r.memory.addBytes(ctx, estimateRowBytes(row))
}

func (r *retainedRows) Close(ctx *sql.Context) error {
	r.memory.releaseBytes(ctx)
	return r.RowIter.Close(ctx)
}

// retainedInput is the child of a node whose iterator, one of go-mysql-server's, can retain all of its input.
type retainedInput struct{ sql.Node }

// buildRetainingNode has go-mysql-server build a node whose iterator retains the rows that it returns.
func buildRetainingNode(ctx *sql.Context, builder sql.NodeExecBuilder, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
	budget := getBudget(ctx)
	if budget.delegatedNode == node {
		budget.delegatedNode = nil
		return nil, nil
	}
	budget.delegatedNode = node
	rows, err := builder.Build(ctx, node, outerRow)
	return RetainRows(rows), err
}

// SubqueryBuilder runs the query of a plan.Subquery, which collects all of its rows.
type SubqueryBuilder struct{ sql.NodeExecBuilder }

// Build implements sql.NodeExecBuilder.
func (b SubqueryBuilder) Build(ctx *sql.Context, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
	rows, err := b.NodeExecBuilder.Build(ctx, node, outerRow)
	return RetainRows(rows), err
}
