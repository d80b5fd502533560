package operator

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
)

type aggregateFunction interface {
	sql.Aggregation
	sql.FunctionExpression
}

// total is SUM or AVG. It is a DECIMAL for exact operands, which go-mysql-server adds as DOUBLEs.
type total struct {
	aggregateFunction
	operand               sql.Expression // as a number
	isDistinct, isAverage bool
	resultType            sql.Type
}

func newTotal(ctx *sql.Context, original aggregateFunction, isDistinct bool) *total {
	t := &total{aggregateFunction: original, operand: typing.CoerceToNumber(ctx, original.Children()[0]), isDistinct: isDistinct}
	var scale uint8
	if _, t.isAverage = original.(*aggregation.Avg); t.isAverage {
		scale = typing.QuotientExtraScale
	}
	if operandType, ok := t.operand.Type(ctx).(sql.DecimalType); ok {
		scale += operandType.Scale()
	}
	if t.resultType = types.MustCreateColumnDecimalType(types.DecimalTypeMaxPrecision, min(scale, types.DecimalTypeMaxScale)); types.IsFloat(t.operand.Type(ctx)) {
		t.operand, t.resultType = &typing.Conversion{Expression: t.operand, Target: types.Float64}, types.Float64
	}
	return t
}

// keepDigits returns a total of quotients that rounds only its result. MariaDB does so without GROUP BY; with it or in
// a window, it rounds each quotient.
func (t total) keepDigits() *total {
	if !t.isDistinct {
		t.operand = typing.KeepDigits(t.operand)
	}
	return &t
}

func (t total) IsNullable(*sql.Context) bool { return true }
func (t total) Type(*sql.Context) sql.Type   { return t.resultType }

func (t total) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	replaced, err := t.aggregateFunction.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return newTotal(ctx, replaced.(aggregateFunction), t.isDistinct), nil
}

func (t total) WithId(id sql.ColumnId) sql.IdExpression {
	t.aggregateFunction = t.aggregateFunction.WithId(id).(aggregateFunction)
	return &t
}

func (t *total) NewBuffer(ctx *sql.Context) (sql.AggregationBuffer, error) {
	buffer := &totalBuffer{total: t}
	if t.isDistinct {
		value := expression.NewGetField(0, t.operand.Type(ctx), "", false)
		buffer.distinctValues = newDistinctCount(ctx, []sql.Expression{value})
	}
	return buffer, nil
}

type totalBuffer struct {
	*total
	distinctValues *distinctCount // nil without DISTINCT
	valueCount     int64
	doubleSum      float64
	// The exact sum is that of these two. Adding to an int64 is several times faster.
	decimalSum apd.Decimal
	integerSum int64
}

func (b *totalBuffer) Update(ctx *sql.Context, row sql.Row) error {
	value, err := b.operand.Eval(ctx, row)
	if err != nil || value == nil {
		return err
	}
	if b.distinctValues != nil {
		if err := b.distinctValues.Update(ctx, sql.Row{value}); err != nil || int64(len(b.distinctValues.seen)) == b.valueCount {
			return err
		}
	}
	b.valueCount++
	if integer, ok := typing.GetInteger(value); ok {
		if sum := b.integerSum + integer; sum > b.integerSum == (integer > 0) { // no overflow
			b.integerSum = sum
			return nil
		}
	} else if number, ok := value.(float64); ok && b.resultType == types.Float64 {
		b.doubleSum += number
		return nil
	}
	term, err := types.InternalDecimalType.ConvertToDecimal(value)
	if err == nil {
		_, err = apd.BaseContext.Add(&b.decimalSum, &b.decimalSum, term)
	}
	return err
}

func (b *totalBuffer) Eval(*sql.Context) (any, error) {
	resultType, isExact := b.resultType.(sql.DecimalType)
	switch {
	case b.valueCount == 0:
		return nil, nil
	case !isExact && b.isAverage:
		return b.doubleSum / float64(b.valueCount), nil
	case !isExact:
		return b.doubleSum, nil
	}
	sum := apd.New(b.integerSum, 0)
	_, err := apd.BaseContext.Add(sum, sum, &b.decimalSum)
	if b.isAverage {
		sum = typing.DivideDecimals(sum, apd.New(b.valueCount, 0), int32(resultType.Scale())+1)
	}
	return typing.RoundDecimal(sum, int(resultType.Scale()), apd.RoundHalfUp), err
}

func (b *totalBuffer) Dispose(ctx *sql.Context) {
	if b.distinctValues != nil {
		b.distinctValues.Dispose(ctx)
	}
}
