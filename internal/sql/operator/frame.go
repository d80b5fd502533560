package operator

import (
	"cmp"
	"sort"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// Frame is the ROWS or RANGE clause of a window.
type Frame struct {
	IsRows bool
	Bounds [2]FrameBound // the start and the end
}

// FrameBound is one end of a Frame. Offset is a constant, or nil if Type needs none.
type FrameBound struct {
	Type   sqlparser.BoundType
	Offset sql.Expression
}

var defaultFrame = &Frame{Bounds: [2]FrameBound{{Type: sqlparser.UnboundedPreceding}, {Type: sqlparser.CurrentRow}}}

// listFrames returns the frame of each row.
func (p *partition) listFrames(ctx *sql.Context) ([]sql.WindowInterval, error) {
	clause, frames := cmp.Or(p.call.Frame, defaultFrame), make([]sql.WindowInterval, len(p.entries))
	for side, bound := range clause.Bounds {
		locate, err := p.newBoundLocator(ctx, clause.IsRows, bound)
		for position := 0; err == nil && position < len(frames); position++ {
			var rows sql.WindowInterval
			if rows, err = locate(position); side == 0 {
				frames[position].Start = min(max(rows.Start, 0), len(frames))
			} else {
				frames[position].End = min(max(rows.End, frames[position].Start), len(frames))
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return frames, p.compareErr
}

// boundLocator returns the rows that are exactly at a bound of the frame of the row at position.
type boundLocator func(position int) (sql.WindowInterval, error)

func (p *partition) newBoundLocator(ctx *sql.Context, isRows bool, bound FrameBound) (_ boundLocator, err error) {
	switch {
	case bound.Type == sqlparser.UnboundedPreceding || bound.Type == sqlparser.UnboundedFollowing:
		return func(int) (sql.WindowInterval, error) { return sql.WindowInterval{End: len(p.entries)}, nil }, nil
	case !isRows && bound.Offset == nil:
		return func(position int) (sql.WindowInterval, error) { return p.entries[position].peers, nil }, nil
	case !isRows:
		return p.newRangeLocator(ctx, bound)
	}
	distance := 0
	if bound.Offset != nil {
		if distance, err = evaluateCount(ctx, "ROWS", bound.Offset, nil, 0); bound.Type == sqlparser.ExprPreceding {
			distance = -distance
		}
	}
	return func(position int) (sql.WindowInterval, error) {
		return sql.WindowInterval{Start: position + distance, End: position + distance + 1}, nil
	}, err
}

func (p *partition) newRangeLocator(ctx *sql.Context, bound FrameBound) (boundLocator, error) {
	if len(p.call.OrderBy) != 1 {
		return nil, aggregation.ErrRangeInvalidOrderBy.New(len(p.call.OrderBy))
	}
	key := p.call.OrderBy[0]
	if _, isInterval := bound.Offset.(*expression.Interval); isInterval && !types.IsTime(key.Expr.Type(ctx)) ||
		!isInterval && !types.IsNumber(key.Expr.Type(ctx)) {
		return nil, sql.ErrInvalidArgumentDetails.New("RANGE", "a numeric offset needs a numeric ORDER BY key, and an INTERVAL needs a date")
	}
	origin := key.Expr
	if types.IsInteger(origin.Type(ctx)) { // a bound can be outside the range of its type
		origin = &typing.Conversion{Expression: origin, Target: types.InternalDecimalType}
	}
	operation := expression.NewPlus(origin, bound.Offset)
	if (bound.Type == sqlparser.ExprPreceding) == (key.Order != sql.Descending) {
		operation = expression.NewMinus(origin, bound.Offset)
	}
	shifted, _, err := typing.Align(ctx, operation)
	return func(position int) (sql.WindowInterval, error) {
		value, err := shifted.Eval(ctx, p.entries[position].row)
		search := func(minOrder int) int {
			return sort.Search(len(p.entries), func(other int) bool { return p.compareOrders(ctx, p.entries[other].order, sql.Row{value}) >= minOrder })
		}
		return sql.WindowInterval{Start: search(0), End: search(1)}, err
	}, err
}

// evaluateCount returns the value of an integer argument of the function or clause called name.
func evaluateCount(ctx *sql.Context, name string, argument sql.Expression, row sql.Row, minCount int32) (int, error) {
	evaluated, err := argument.Eval(ctx, row)
	if err != nil {
		return 0, err
	}
	converted, _, _ := types.Int32.Convert(ctx, evaluated) // clamps the value
	if count, ok := converted.(int32); ok && count >= minCount {
		return int(count), nil
	}
	return 0, sql.ErrInvalidArgument.New(name)
}
