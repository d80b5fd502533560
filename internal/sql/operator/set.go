package operator

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// filteredIterator returns the rows of its input that isKept accepts.
type filteredIterator struct {
	sql.RowIter
	isKept func(*sql.Context, sql.Row) (bool, error)
	memory *reservation // of the keys that isKept retains
}

func (f *filteredIterator) Close(ctx *sql.Context) error {
	f.memory.releaseBytes(ctx)
	return f.RowIter.Close(ctx)
}

func (f *filteredIterator) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		row, err := f.RowIter.Next(ctx)
		if err != nil {
			return nil, err
		}
		if isKept, err := f.isKept(ctx, row); isKept || err != nil {
			return row, err
		}
	}
}

// newDistinctIterator returns the first row for each value of expressions or, without any, of columns.
func newDistinctIterator(ctx *sql.Context, input sql.RowIter, columns sql.Schema, expressions []sql.Expression) sql.RowIter {
	encoder, seen, memory := newRowEncoder(columns), map[string]bool{}, new(reservation)
	if len(expressions) > 0 {
		encoder = newExpressionEncoder(ctx, expressions)
	}
	return &filteredIterator{input, func(ctx *sql.Context, row sql.Row) (bool, error) {
		key, err := encoder.encodeRow(ctx, row)
		if err != nil || seen[string(key)] {
			return false, err
		}
		seen[string(key)] = true
		return true, memory.addBytes(ctx, entryOverheadBytes+len(key))
	}, memory}
}

func buildSetOperation(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.SetOp, outerRow sql.Row) (sql.RowIter, error) {
	var offset, limit int64
	var err error
	if node.Offset != nil {
		if offset, err = iters.GetInt64Value(ctx, node.Offset); err != nil {
			return nil, err
		}
	}
	if node.Limit != nil {
		if limit, err = iters.GetInt64Value(ctx, node.Limit); err != nil {
			return nil, err
		}
	}
	rows, err := combineSides(ctx, builder, node, outerRow)
	if err != nil {
		return nil, err
	}
	if len(node.SortConditions) > 0 {
		rows = iters.NewSortIter(node.SortConditions, RetainRows(rows))
	}
	rows = &filteredIterator{rows, func(*sql.Context, sql.Row) (bool, error) { offset--; return offset < 0, nil }, new(reservation)}
	if node.Limit != nil {
		rows = &iters.LimitIter{Limit: limit, ChildIter: rows}
	}
	return rows, nil
}

func combineSides(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.SetOp, outerRow sql.Row) (sql.RowIter, error) {
	columns := node.Left().Schema(ctx) // the plan converts both sides to one type
	buildRight := func(ctx *sql.Context) (sql.RowIter, error) { return builder.Build(ctx, node.Right(), outerRow) }
	rows, err := builder.Build(ctx, node.Left(), outerRow)
	if err != nil {
		return nil, err
	}
	if node.SetOpType == plan.UnionType {
		rows = &iters.UnionIter{Cur: rows, NextIter: buildRight}
	}
	if node.Distinct {
		rows = newDistinctIterator(ctx, rows, columns, nil)
	}
	if node.SetOpType == plan.UnionType {
		return rows, nil
	}
	encoder, memory := newRowEncoder(columns), new(reservation)
	var unmatchedCounts map[string]int // of the right side's rows
	return &filteredIterator{rows, func(ctx *sql.Context, row sql.Row) (_ bool, err error) {
		if unmatchedCounts == nil {
			if unmatchedCounts, err = countKeys(ctx, encoder, memory, buildRight); err != nil {
				return false, err
			}
		}
		key, err := encoder.encodeRow(ctx, row)
		isMatched := unmatchedCounts[string(key)] > 0
		if isMatched {
			unmatchedCounts[string(key)]--
		}
		return isMatched == (node.SetOpType == plan.IntersectType), err
	}, memory}, nil
}

func countKeys(ctx *sql.Context, encoder *keyEncoder, memory *reservation, build func(*sql.Context) (sql.RowIter, error)) (map[string]int, error) {
	rows, err := build(ctx)
	if err != nil {
		return nil, err
	}
	defer rows.Close(ctx)
	counts := map[string]int{}
	return counts, forEachRow(ctx, rows, func(row sql.Row) error {
		key, err := encoder.encodeRow(ctx, row)
		if counts[string(key)]++; err == nil && counts[string(key)] == 1 {
			err = memory.addBytes(ctx, entryOverheadBytes+len(key))
		}
		return err
	})
}

// ResultColumn is a column of the result of a set operation or of its operand. It is found by its distance from the
// end of the row, because its name need not be unique, and in a subquery the row starts with the enclosing query's.
type ResultColumn struct {
	column             *sql.Column
	Index, columnCount int
}

// NewResultColumn returns a reference to columns[index].
func NewResultColumn(columns sql.Schema, index int) sql.Expression {
	return &ResultColumn{columns[index], index, len(columns)}
}

func (c *ResultColumn) String() string               { return c.column.Name }
func (c *ResultColumn) Resolved() bool               { return true }
func (c *ResultColumn) Type(*sql.Context) sql.Type   { return c.column.Type }
func (c *ResultColumn) IsNullable(*sql.Context) bool { return c.column.Nullable }
func (c *ResultColumn) Children() []sql.Expression   { return nil }

func (c *ResultColumn) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return c, nil
}

func (c *ResultColumn) Eval(_ *sql.Context, row sql.Row) (any, error) {
	return row[len(row)-c.columnCount+c.Index], nil
}
