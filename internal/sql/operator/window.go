package operator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"meshdb/internal/model/typing"
)

// WindowCall is an aggregate or a WindowFunction with its OVER clause. Only a Window node can evaluate it.
type WindowCall struct {
	Function    sql.Expression
	PartitionBy []sql.Expression
	OrderBy     sql.SortConditions
	Frame       *Frame // nil for the default
}

var errWindowOutsideNode = errors.New("a window function was evaluated without its window")

func (w *WindowCall) Resolved() bool                        { return expression.ExpressionsResolved(w.Children()...) }
func (w *WindowCall) Type(ctx *sql.Context) sql.Type        { return typing.GetCollatedType(ctx, w.Function) }
func (*WindowCall) IsNullable(*sql.Context) bool            { return true }
func (*WindowCall) Eval(*sql.Context, sql.Row) (any, error) { return nil, errWindowOutsideNode }

// GetPartitionKeys returns PartitionBy, for package backend.
func (w *WindowCall) GetPartitionKeys() []sql.Expression { return w.PartitionBy }

func (w *WindowCall) String() string {
	return fmt.Sprintf("%s OVER (PARTITION BY %v ORDER BY %v)", w.Function, w.PartitionBy, w.OrderBy)
}

func (w *WindowCall) Children() []sql.Expression {
	return slices.Concat([]sql.Expression{w.Function}, w.PartitionBy, w.OrderBy.ToExpressions())
}

func (w *WindowCall) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	firstKey := 1 + len(w.PartitionBy)
	return &WindowCall{children[0], children[1:firstKey], w.OrderBy.FromExpressions(ctx, children[firstKey:]...), w.Frame}, nil
}

// windowSelection is the expressions of a Window node.
type windowSelection []sql.Expression

// computeRows returns the rows in the order of the last window that sorts them, as MySQL does. Drizzle ORM relies on that for a LIMIT.
func (w windowSelection) computeRows(ctx *sql.Context, input sql.RowIter) ([]sql.Row, error) {
	var rows, results []sql.Row
	err := forEachRow(ctx, input, func(row sql.Row) error {
		rows, results = append(rows, row), append(results, make(sql.Row, len(w)))
		return nil
	})
	ordered := results
	for column := 0; err == nil && column < len(w); column++ {
		call, isWindowed := RemoveAlias(w[column]).(*WindowCall)
		isSorting := isWindowed && len(call.OrderBy) > 0
		if isSorting {
			ordered = make([]sql.Row, 0, len(results))
		}
		err = computeColumn(ctx, w[column], rows, func(rowIndex int, value any) {
			if results[rowIndex][column] = value; isSorting {
				ordered = append(ordered, results[rowIndex])
			}
		})
	}
	return ordered, err
}

// computeColumn calls setValue for each row. For a WindowCall it does so in the window's order, partition by partition.
func computeColumn(ctx *sql.Context, selected sql.Expression, rows []sql.Row, setValue func(rowIndex int, value any)) error {
	call, isWindowed := RemoveAlias(selected).(*WindowCall)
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
	partitions, err := sortPartitions(ctx, call, rows)
	if err != nil {
		return err
	}
	for _, sorted := range partitions {
		compute := sorted.aggregateFrames
		if _, isAggregate := call.Function.(sql.Aggregation); !isAggregate {
			compute = sorted.runFunction
		}
		values, err := compute(ctx)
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
	// peers is the range of the partition's rows with an equal order, and peerGroup the number of such ranges before it.
	peers     sql.WindowInterval
	peerGroup int
}

// partition is the rows that share the values of a window's PARTITION BY, in the window's order.
type partition struct {
	call       *WindowCall
	orderTypes []sql.Type
	entries    []windowEntry
	compareErr error
}

func sortPartitions(ctx *sql.Context, call *WindowCall, rows []sql.Row) (partitions []*partition, _ error) {
	encoder, partitionsByKey := newExpressionEncoder(ctx, call.PartitionBy), map[string]*partition{}
	keys, orderTypes := call.OrderBy.ToExpressions(), make([]sql.Type, len(call.OrderBy))
	for i, key := range keys {
		if aligned := typing.AlignSortKey(ctx, key); aligned != nil {
			keys[i] = aligned
		}
		if orderTypes[i] = keys[i].Type(ctx); call.Frame != nil && !call.Frame.IsRows { // a bound need not fit the key's type
			orderTypes[i] = cmp.Or(typing.GetCommonType(orderTypes[i], orderTypes[i]), orderTypes[i])
		}
	}
	for rowIndex, row := range rows {
		key, err := encoder.encodeRow(ctx, row)
		order := make(sql.Row, len(keys))
		for i := 0; err == nil && i < len(order); i++ {
			order[i], err = keys[i].Eval(ctx, row)
		}
		if err != nil {
			return nil, err
		}
		target := partitionsByKey[string(key)]
		if target == nil {
			target = &partition{call: call, orderTypes: orderTypes}
			partitions, partitionsByKey[string(key)] = append(partitions, target), target
		}
		target.entries = append(target.entries, windowEntry{rowIndex: rowIndex, row: row, order: order})
	}
	for _, sorted := range partitions {
		slices.SortStableFunc(sorted.entries, func(left, right windowEntry) int { return sorted.compareOrders(ctx, left.order, right.order) })
		sorted.findPeers(ctx)
		if err := errors.Join(sorted.compareErr, ctx.Err()); err != nil {
			return nil, err
		}
	}
	return partitions, nil
}

func (p *partition) findPeers(ctx *sql.Context) {
	for start, end, group := 0, 1, 0; start < len(p.entries); end++ {
		if end == len(p.entries) || p.compareOrders(ctx, p.entries[start].order, p.entries[end].order) != 0 {
			for position := start; position < end; position++ {
				p.entries[position].peers, p.entries[position].peerGroup = sql.WindowInterval{Start: start, End: end}, group
			}
			start, group = end, group+1
		}
	}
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
		if p.call.OrderBy[i].Order == sql.Descending {
			order = -order
		}
	}
	return order
}

// aggregateFrames extends one buffer for as long as the frames keep their start.
func (p *partition) aggregateFrames(ctx *sql.Context) (values []any, _ error) {
	frames, err := p.listFrames(ctx)
	if err != nil {
		return nil, err
	}
	var buffer sql.AggregationBuffer
	var covered sql.WindowInterval
	var memory reservation // of values, each of which can hold its whole frame
	defer memory.releaseBytes(ctx)
	for position, frame := range frames {
		if position == 0 || frame.Start != covered.Start {
			if buffer, err = newBuffer(ctx, p.call.Function); err != nil {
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
		if err := cmp.Or(err, ctx.Err(), memory.addBytes(ctx, estimateValueBytes(value))); err != nil {
			return nil, err
		}
		if position+1 == len(frames) || frames[position+1].Start != covered.Start {
			buffer.Dispose(ctx)
		}
		if sum, isDecimal := value.(*apd.Decimal); isDecimal {
			value = new(apd.Decimal).Set(sum) // the buffer goes on adding to its own
		}
		values = append(values, value)
	}
	return values, nil
}
