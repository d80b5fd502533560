// Package operator executes the plan nodes for which go-mysql-server's iterators return wrong rows: grouping,
// DISTINCT, set operations and windows.
//
// Invariants:
//   - Two rows are equal exactly if AppendKey gives them equal keys. go-mysql-server compares 64-bit hashes that
//     mostly ignore collations, and tell 1.0 from 1.00.
//   - Every operator runs on the session's goroutine, because a transaction is not safe for concurrent use.
package operator

import (
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/sqlengine/backend"
)

// Build returns the rows of node, or nil if go-mysql-server executes such a node correctly. builder executes
// its children, and outerRow is the row of the enclosing query.
func Build(ctx *sql.Context, builder sql.NodeExecBuilder, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
	switch node := node.(type) {
	case *plan.GroupBy:
		if len(node.GroupByExprs) == 0 && !slices.ContainsFunc(node.SelectDeps, isSummary) {
			return nil, nil // returns a row for each input row
		}
		input, err := builder.Build(ctx, node.Child, outerRow)
		return &blockingIterator{input: input, compute: newGrouping(ctx, node).computeRows}, err
	case *plan.Window:
		input, err := builder.Build(ctx, node.Child, outerRow)
		return &blockingIterator{input: input, compute: windowSelection(node.SelectExprs).computeRows}, err
	case *plan.Distinct:
		input, err := builder.Build(ctx, node.Child, outerRow)
		return newDistinctIterator(ctx, input, node.Schema(ctx), node.DistinctOn()), err
	case *plan.OrderedDistinct:
		input, err := builder.Build(ctx, node.Child, outerRow)
		return newDistinctIterator(ctx, input, node.Schema(ctx), nil), err
	case *plan.SetOp:
		return buildSetOperation(ctx, builder, node, outerRow)
	case *plan.Filter:
		input, err := builder.Build(ctx, node.Child, outerRow)
		if scan, isScan := input.(*backend.Scan); err != nil || isScan && scan.SetCondition(ctx, node.Expression) {
			return input, err
		}
		return plan.NewFilterIter(node.Expression, input), nil
	default:
		return backend.OpenScan(ctx, node, outerRow)
	}
}

// blockingIterator returns rows that are computed from the whole of its input.
type blockingIterator struct {
	input   sql.RowIter
	compute func(*sql.Context, sql.RowIter) ([]sql.Row, error) // nil once it has run
	rows    []sql.Row
}

func (b *blockingIterator) Next(ctx *sql.Context) (row sql.Row, err error) {
	if compute := b.compute; compute != nil {
		b.compute = nil
		if b.rows, err = compute(ctx, b.input); err != nil {
			return nil, err
		}
	}
	if len(b.rows) == 0 {
		return nil, io.EOF
	}
	row, b.rows = b.rows[0], b.rows[1:]
	return row, nil
}

func (b *blockingIterator) Close(ctx *sql.Context) error { return b.input.Close(ctx) }

// forEachRow calls visit for the remaining rows of input, which it leaves open.
func forEachRow(ctx *sql.Context, input sql.RowIter, visit func(sql.Row) error) error {
	for {
		row, err := input.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}
