package operator

import (
	"cmp"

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
	return row, r.memory.addBytes(ctx, EstimateRowBytes(row))
}

func (r *retainedRows) Close(ctx *sql.Context) error {
	r.memory.releaseBytes(ctx)
	return r.RowIter.Close(ctx)
}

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

// retainingBuffer is the buffer of an aggregate of go-mysql-server that retains every value of its arguments.
type retainingBuffer struct {
	sql.AggregationBuffer
	memory reservation
}

func newRetainingBuffer(ctx *sql.Context, aggregate sql.Expression) (_ sql.AggregationBuffer, err error) {
	created := new(retainingBuffer)
	var arguments []sql.Expression
	for _, argument := range aggregate.Children() {
		arguments = append(arguments, retainedArgument{argument, &created.memory})
	}
	if aggregate, err = aggregate.WithChildren(ctx, arguments...); err == nil {
		created.AggregationBuffer, err = aggregate.(sql.Aggregation).NewBuffer(ctx)
	}
	return created, err
}

func (b *retainingBuffer) Dispose(ctx *sql.Context) { b.memory.releaseBytes(ctx) }

type retainedArgument struct {
	sql.Expression
	memory *reservation
}

// NewBuffer clones its arguments, which the methods of the embedded expression would unwrap.
func (retainedArgument) Children() []sql.Expression { return nil }

func (a retainedArgument) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return a, nil
}

func (a retainedArgument) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := a.Expression.Eval(ctx, row)
	return value, cmp.Or(err, a.memory.addBytes(ctx, estimateValueBytes(value)))
}
