package operator

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
)

// windowRule defines a window function that is not an aggregate. It has either computeRank or findRow.
type windowRule struct {
	minArgumentCount, maxArgumentCount int
	// countIndex is the index of the optional integer argument, which is at least minCount and 1 by default.
	countIndex  int
	minCount    int32
	resultType  sql.Type
	computeRank func(current windowPosition) any
	// findRow returns the position of the row whose value is the result, if it lies within the returned range.
	findRow func(current windowPosition) (int, sql.WindowInterval)
}

// windowPosition is a row in its sorted partition.
type windowPosition struct {
	*windowEntry
	position, rowCount, count int
	frame                     sql.WindowInterval
}

var windowRules = map[string]*windowRule{
	"row_number": {resultType: types.Int64, computeRank: func(w windowPosition) any { return int64(w.position + 1) }},
	"rank":       {resultType: types.Int64, computeRank: func(w windowPosition) any { return int64(w.peers.Start + 1) }},
	"dense_rank": {resultType: types.Int64, computeRank: func(w windowPosition) any { return int64(w.peerGroup + 1) }},
	"percent_rank": {resultType: types.Float64, computeRank: func(w windowPosition) any {
		return float64(w.peers.Start) / float64(max(w.rowCount-1, 1))
	}},
	"cume_dist": {resultType: types.Float64, computeRank: func(w windowPosition) any { return float64(w.peers.End) / float64(w.rowCount) }},
	"ntile":     {minArgumentCount: 1, maxArgumentCount: 1, minCount: 1, resultType: types.Int64, computeRank: computeBucket},
	"lag": {minArgumentCount: 1, maxArgumentCount: 3, countIndex: 1, findRow: func(w windowPosition) (int, sql.WindowInterval) {
		return w.position - w.count, sql.WindowInterval{End: w.rowCount}
	}},
	"lead": {minArgumentCount: 1, maxArgumentCount: 3, countIndex: 1, findRow: func(w windowPosition) (int, sql.WindowInterval) {
		return w.position + w.count, sql.WindowInterval{End: w.rowCount}
	}},
	"first_value": {minArgumentCount: 1, maxArgumentCount: 1, countIndex: 1, findRow: findNthRow},
	"nth_value":   {minArgumentCount: 2, maxArgumentCount: 2, countIndex: 1, minCount: 1, findRow: findNthRow},
	"last_value": {minArgumentCount: 1, maxArgumentCount: 1, countIndex: 1, findRow: func(w windowPosition) (int, sql.WindowInterval) {
		return w.frame.End - 1, w.frame
	}},
}

func findNthRow(w windowPosition) (int, sql.WindowInterval) {
	return w.frame.Start + w.count - 1, w.frame
}

// computeBucket is NTILE. The first buckets have one row more than the others.
func computeBucket(w windowPosition) any {
	size, largeCount := w.rowCount/w.count, w.rowCount%w.count
	if w.position < largeCount*(size+1) {
		return int64(w.position/(size+1) + 1)
	}
	return int64((w.position-largeCount)/size + 1)
}

// windowFunction is the Function of a WindowCall that is not an aggregate.
type windowFunction struct {
	*windowRule
	name      string
	arguments []sql.Expression
}

// NewWindowFunction returns the Function of a WindowCall, for a lowercase name.
func NewWindowFunction(name string, arguments []sql.Expression) (sql.Expression, error) {
	rule := windowRules[name]
	if rule == nil {
		return nil, sql.ErrFunctionNotFound.New(name)
	} else if len(arguments) < rule.minArgumentCount || len(arguments) > rule.maxArgumentCount {
		return nil, sql.ErrInvalidArgumentNumber.New(name, rule.maxArgumentCount, len(arguments))
	}
	return &windowFunction{rule, name, arguments}, nil
}

func (f *windowFunction) Resolved() bool                        { return expression.ExpressionsResolved(f.arguments...) }
func (f *windowFunction) String() string                        { return f.name + expression.Tuple(f.arguments).String() }
func (f *windowFunction) Children() []sql.Expression            { return f.arguments }
func (*windowFunction) IsNullable(*sql.Context) bool            { return true }
func (*windowFunction) Eval(*sql.Context, sql.Row) (any, error) { return nil, errWindowOutsideNode }

func (f *windowFunction) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return NewWindowFunction(f.name, children)
}

func (f *windowFunction) Type(ctx *sql.Context) sql.Type {
	if f.resultType != nil {
		return f.resultType
	}
	return typing.MergeTypes(ctx, f.listResults()...)
}

// listResults returns the value of a row that findRow finds, and the default for none.
func (f *windowFunction) listResults() []sql.Expression {
	const defaultIndex = 2
	if len(f.arguments) > defaultIndex {
		return []sql.Expression{f.arguments[0], f.arguments[defaultIndex]}
	}
	return []sql.Expression{f.arguments[0], expression.NewLiteral(nil, types.Null)}
}

func (p *partition) runFunction(ctx *sql.Context) ([]any, error) {
	function, values := p.call.Function.(*windowFunction), make([]any, len(p.entries))
	var results []sql.Expression
	if function.findRow != nil {
		for _, result := range function.listResults() {
			results = append(results, typing.Coerce(ctx, result, function.Type(ctx)))
		}
	}
	frames, err := p.listFrames(ctx)
	for position := 0; err == nil && position < len(values); position++ {
		current := windowPosition{&p.entries[position], position, len(values), 1, frames[position]}
		if function.countIndex < len(function.arguments) {
			if current.count, err = evaluateCount(ctx, function.name, function.arguments[function.countIndex], current.row, function.minCount); err != nil {
				break
			}
		}
		if function.findRow == nil {
			values[position] = function.computeRank(current)
		} else if found, within := function.findRow(current); found >= within.Start && found < within.End {
			values[position], err = results[0].Eval(ctx, p.entries[found].row)
		} else {
			values[position], err = results[1].Eval(ctx, current.row)
		}
	}
	return values, err
}
