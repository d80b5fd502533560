// Package operator executes the plan nodes for which go-mysql-server's iterators return wrong rows (grouping,
// DISTINCT, set operations and windows) or cost too much per row (filters, joins and sorts).
//
// Invariants:
//   - Two rows are equal exactly if AppendKey gives them equal keys. go-mysql-server compares 64-bit hashes that
//     mostly ignore collations, and tell 1.0 from 1.00.
//   - An operator keeps its state in its iterator, never in the plan node.
//   - Every operator runs on the session's goroutine, because a transaction is not safe for concurrent use.
package operator

import (
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/sql/backend"
)

// Build returns the rows of node, or nil to leave it to go-mysql-server. builder executes
// its children, and outerRow is the row of the enclosing query.
func Build(ctx *sql.Context, builder sql.NodeExecBuilder, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
	switch node := node.(type) {
	case *plan.GroupBy:
		input, err := builder.Build(ctx, node.Child, outerRow)
		if HasRollup(node) {
			return newRollup(ctx, node, input), err
		}
		return newGrouping(ctx, node, input), err
	case *plan.Window:
		input, err := builder.Build(ctx, node.Child, outerRow)
		return &blockingIterator{input: RetainRows(input), compute: windowSelection(node.SelectExprs).computeRows}, err
	case *plan.Distinct:
		input, err := builder.Build(ctx, node.Child, outerRow)
		return newDistinctIterator(ctx, input, node.Schema(ctx), node.DistinctOn()), err
	case *plan.OrderedDistinct:
		input, err := builder.Build(ctx, node.Child, outerRow)
		return newDistinctIterator(ctx, input, node.Schema(ctx), nil), err
	case *IsolatedQuery:
		return buildIsolatedQuery(ctx, builder, node, outerRow)
	case *MaterializedQuery:
		return buildMaterializedQuery(ctx, builder, node, outerRow)
	case *plan.SetOp:
		return buildSetOperation(ctx, builder, node, outerRow)
	case *plan.Filter:
		return buildFilter(ctx, builder, node, outerRow)
	case *plan.JoinNode:
		return buildJoin(ctx, builder, node, outerRow)
	case *plan.Sort:
		input, err := builder.Build(ctx, node.Child, outerRow)
		return newSorting(ctx, node.SortConditions, maxSortLimit).newIterator(input), err
	case *plan.Limit:
		return buildCountingLimit(ctx, builder, node, outerRow)
	case *plan.TopN:
		return buildTopN(ctx, builder, node, outerRow)
	case *plan.HashLookup:
		if node.Lookup != nil {
			return nil, nil
		}
		return buildRetainingNode(ctx, builder, node, outerRow)
	case *plan.RecursiveCte:
		return buildRecursion(ctx, builder, node, outerRow)
	case *plan.JSONTable:
		return buildJSONTable(ctx, node, outerRow)
	case *plan.ValueDerivedTable:
		return buildValuesTable(ctx, node, outerRow)
	case *plan.CachedResults:
		if node.IsFinalized() {
			return nil, nil
		}
		return buildRetainingNode(ctx, builder, node, outerRow)
	default:
		return backend.OpenScan(ctx, node, outerRow)
	}
}

func buildFilter(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.Filter, outerRow sql.Row) (sql.RowIter, error) {
	input, err := builder.Build(ctx, node.Child, outerRow)
	if err != nil {
		return nil, err
	}
	condition := compileExpression(ctx, node.Expression)
	switch input := input.(type) {
	case *backend.Scan:
		input.AddCondition(ctx, condition)
		return input, nil
	case *backend.ConflictScan:
		input.AddCondition(condition)
		return input, nil
	case *joinIterator:
		input.rejectMatchesFor(ctx, condition)
	}
	return plan.NewFilterIter(condition, input), nil
}

// buildValuesTable relies on the planner, which gives the expressions of a column one type.
func buildValuesTable(ctx *sql.Context, node *plan.ValueDerivedTable, outerRow sql.Row) (_ sql.RowIter, err error) {
	rows := make([]sql.Row, len(node.ExpressionTuples))
	for index, tuple := range node.ExpressionTuples {
		rows[index] = make(sql.Row, len(tuple))
		for position, cell := range tuple {
			if rows[index][position], err = cell.Eval(ctx, outerRow); err != nil {
				return nil, err
			}
		}
	}
	return sql.RowsToRowIter(rows...), nil
}

func isColumn(operand sql.Expression) bool {
	_, ok := operand.(*expression.GetField)
	return ok
}

// blockingIterator returns rows that are computed from the whole of its input.
type blockingIterator struct {
	input   sql.RowIter
	compute func(*sql.Context, sql.RowIter) ([]sql.Row, error) // nil once it has run
	rows    []sql.Row
	memory  reservation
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
	return row, ctx.Err()
}

func (b *blockingIterator) Close(ctx *sql.Context) error {
	b.memory.releaseBytes(ctx)
	return b.input.Close(ctx)
}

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

// RemoveAlias returns the expression that selected computes.
func RemoveAlias(selected sql.Expression) sql.Expression {
	if alias, ok := selected.(*expression.Alias); ok {
		return alias.Child
	}
	return selected
}
