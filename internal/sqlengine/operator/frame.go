package operator

import (
	"sort"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// listFrames returns the frame of each row.
func (p *partition) listFrames(ctx *sql.Context) ([]sql.WindowInterval, error) {
	clause := p.definition.Frame
	if clause == nil {
		clause = plan.NewRangeUnboundedPrecedingToCurrentRowFrame()
	}
	// This validates the clause, and its framer is correct for ROWS.
	framer, err := clause.NewFramer(p.definition)
	if err == nil {
		framer, err = framer.NewFramer(sql.WindowInterval{End: len(p.entries)})
	}
	frames, isRows := make([]sql.WindowInterval, len(p.entries)), strings.HasPrefix(clause.String(), "ROWS")
	for position := 0; err == nil && position < len(frames); position++ {
		if isRows {
			frames[position], err = framer.Next(ctx, nil)
		} else {
			frames[position], err = p.findRangeFrame(ctx, clause, p.entries[position])
		}
	}
	if err != nil {
		return nil, err
	}
	return frames, p.compareErr
}

func (p *partition) findRangeFrame(ctx *sql.Context, clause sql.WindowFrame, current windowEntry) (sql.WindowInterval, error) {
	frame := sql.WindowInterval{End: len(p.entries)}
	if !clause.UnboundedPreceding() {
		bound, err := p.shiftOrder(ctx, current, clause.StartNPreceding(), clause.StartNFollowing())
		if err != nil {
			return frame, err
		}
		frame.Start = sort.Search(len(p.entries), func(position int) bool { return p.compareOrders(ctx, p.entries[position].order, bound) >= 0 })
	}
	if !clause.UnboundedFollowing() {
		bound, err := p.shiftOrder(ctx, current, clause.EndNPreceding(), clause.EndNFollowing())
		if err != nil {
			return frame, err
		}
		frame.End = max(frame.Start, sort.Search(len(p.entries), func(position int) bool {
			return p.compareOrders(ctx, p.entries[position].order, bound) > 0
		}))
	}
	return frame, nil
}

// shiftOrder returns the ORDER BY values of current, moved by the offset preceding or following if there is one.
func (p *partition) shiftOrder(ctx *sql.Context, current windowEntry, preceding, following sql.Expression) (sql.Row, error) {
	if preceding == nil && following == nil {
		return current.order, nil
	}
	key, offset := p.definition.OrderBy[0], following
	if offset == nil {
		offset = preceding
	}
	origin := key.Expr
	if types.IsUnsigned(origin.Type(ctx)) { // would wrap around below zero
		origin = expression.NewConvertWithLengthAndScale(origin, expression.ConvertToDecimal, types.DecimalTypeMaxPrecision, 0)
	}
	shifted := expression.NewPlus(origin, offset)
	if (preceding != nil) == (key.Order != sql.Descending) {
		shifted = expression.NewMinus(origin, offset)
	}
	value, err := shifted.Eval(ctx, current.row)
	return sql.Row{value}, err
}
