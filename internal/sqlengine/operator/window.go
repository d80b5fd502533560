package operator

import (
	"errors"
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// windowSelection is the expressions of a Window node. In go-mysql-server a RANGE frame, which is the default,
// is wrong unless it has one ascending numeric key, and SUM over only NULLs is 0.
type windowSelection []sql.Expression

func (w windowSelection) computeRows(ctx *sql.Context, input sql.RowIter) ([]sql.Row, error) {
	var rows, results []sql.Row
	err := forEachRow(ctx, input, func(row sql.Row) error {
		rows, results = append(rows, row), append(results, make(sql.Row, len(w)))
		return nil
	})
	for column := 0; err == nil && column < len(w); column++ {
		err = computeColumn(ctx, w[column], rows, func(rowIndex int, value any) { results[rowIndex][column] = value })
	}
	return results, err
}

func computeColumn(ctx *sql.Context, selected sql.Expression, rows []sql.Row, setValue func(rowIndex int, value any)) error {
	if alias, ok := selected.(*expression.Alias); ok {
		selected = alias.Child
	}
	function, isWindowed := selected.(sql.WindowAdaptableExpression)
	if !isWindowed {
		for rowIndex, row := range rows {
			value, err := selected.Eval(ctx, row)
			if err != nil {
				return err
			}
			setValue(rowIndex, value)
		}
		return nil
	}
	definition := function.Window()
	if definition == nil {
		definition = new(sql.WindowDefinition)
	}
	partitions, err := sortPartitions(ctx, definition, rows)
	if err != nil {
		return err
	}
	for _, sorted := range partitions {
		values, err := sorted.computeValues(ctx, function)
		if err != nil {
			return err
		}
		for position, value := range values {
			setValue(sorted.entries[position].rowIndex, value)
		}
	}
	return nil
}

// windowEntry is a row with the values of its window's ORDER BY.
type windowEntry struct {
	rowIndex   int
	row, order sql.Row
}

// partition is the rows that share the values of a window's PARTITION BY, in the window's order.
type partition struct {
	definition *sql.WindowDefinition
	orderTypes []sql.Type
	entries    []windowEntry
	compareErr error
}

func sortPartitions(ctx *sql.Context, definition *sql.WindowDefinition, rows []sql.Row) (partitions []*partition, _ error) {
	encoder, partitionsByKey := newExpressionEncoder(ctx, definition.PartitionBy), map[string]*partition{}
	orderTypes := newExpressionEncoder(ctx, definition.OrderBy.ToExpressions()).types
	if definition.Frame != nil && len(orderTypes) == 1 && (types.IsInteger(orderTypes[0]) || types.IsDecimal(orderTypes[0])) {
		orderTypes[0] = types.InternalDecimalType // a bound of a RANGE frame need not fit the column
	}
	for rowIndex, row := range rows {
		key, err := encoder.encodeRow(ctx, row)
		order := make(sql.Row, len(orderTypes))
		for i := 0; err == nil && i < len(order); i++ {
			order[i], err = definition.OrderBy[i].Expr.Eval(ctx, row)
		}
		if err != nil {
			return nil, err
		}
		target := partitionsByKey[string(key)]
		if target == nil {
			target = &partition{definition: definition, orderTypes: orderTypes}
			partitions, partitionsByKey[string(key)] = append(partitions, target), target
		}
		target.entries = append(target.entries, windowEntry{rowIndex, row, order})
	}
	for _, sorted := range partitions {
		slices.SortStableFunc(sorted.entries, func(left, right windowEntry) int { return sorted.compareOrders(ctx, left.order, right.order) })
		if err := errors.Join(sorted.compareErr, ctx.Err()); err != nil {
			return nil, err
		}
	}
	return partitions, nil
}

// compareOrders compares values of the window's ORDER BY, with NULL as the smallest.
func (p *partition) compareOrders(ctx *sql.Context, left, right sql.Row) (order int) {
	for i := 0; order == 0 && i < len(left); i++ {
		var err error
		switch {
		case left[i] == nil && right[i] == nil:
		case left[i] == nil:
			order = -1
		case right[i] == nil:
			order = 1
		default:
			if order, err = p.orderTypes[i].Compare(ctx, left[i], right[i]); err != nil {
				p.compareErr = err
			}
		}
		if p.definition.OrderBy[i].Order == sql.Descending {
			order = -order
		}
	}
	return order
}

func (p *partition) computeValues(ctx *sql.Context, function sql.WindowAdaptableExpression) ([]any, error) {
	switch function.(type) {
	case sql.Aggregation:
		frames, err := p.listFrames(ctx)
		if err != nil {
			return nil, err
		}
		return p.aggregateFrames(ctx, function, frames)
	case *window.FirstValue, *window.LastValue:
		frames, err := p.listFrames(ctx)
		if err != nil {
			return nil, err
		}
		return p.runFunction(ctx, function, frames)
	default: // a ranking or offset function, which ignores the frame clause
		return p.runFunction(ctx, function, nil)
	}
}

// runFunction runs go-mysql-server's implementation on frames or, if that is nil, on the function's own.
func (p *partition) runFunction(ctx *sql.Context, function sql.WindowAdaptableExpression, frames []sql.WindowInterval) ([]any, error) {
	rows, whole := make(sql.WindowBuffer, len(p.entries)), sql.WindowInterval{End: len(p.entries)}
	for position, entry := range p.entries {
		rows[position] = entry.row
	}
	implementation, err := function.NewWindowFunction(ctx)
	if err != nil {
		return nil, err
	}
	defer implementation.Dispose(ctx)
	framer, err := implementation.DefaultFramer().NewFramer(whole)
	if err == nil {
		err = implementation.StartPartition(ctx, whole, rows)
	}
	values := make([]any, len(rows))
	for position := 0; err == nil && position < len(rows); position++ {
		var frame sql.WindowInterval
		if frames != nil {
			frame = frames[position]
		} else if frame, err = framer.Next(ctx, rows); err != nil {
			break
		}
		values[position], err = implementation.Compute(ctx, frame, rows)
	}
	return values, err
}

// aggregateFrames extends one buffer for as long as the frames keep their start.
func (p *partition) aggregateFrames(ctx *sql.Context, aggregate sql.Expression, frames []sql.WindowInterval) (values []any, err error) {
	var buffer sql.AggregationBuffer
	var covered sql.WindowInterval
	for position, frame := range frames {
		if position == 0 || frame.Start != covered.Start {
			if buffer, err = newBuffer(ctx, aggregate); err != nil {
				return nil, err
			}
			covered = sql.WindowInterval{Start: frame.Start, End: frame.Start}
		}
		for ; covered.End < frame.End; covered.End++ {
			if err := buffer.Update(ctx, p.entries[covered.End].row); err != nil {
				return nil, err
			}
		}
		value, err := buffer.Eval(ctx)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		if sum, isDecimal := value.(*apd.Decimal); isDecimal {
			value = new(apd.Decimal).Set(sum) // the buffer goes on adding to its own
		}
		values = append(values, value)
	}
	return values, nil
}
