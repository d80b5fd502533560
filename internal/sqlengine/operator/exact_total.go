package operator

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/typing"
)

// averageExtraScale is the number of fractional digits that AVG adds to those of its operand.
const averageExtraScale = 4

// NewSum returns SUM(operand), which is a DECIMAL if operand is an integer or a DECIMAL.
func NewSum(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if isExact(operand.Type(ctx)) {
		return &exactTotal{aggregation.NewSum(operand), 0}
	}
	return aggregation.NewSum(castText(ctx, operand))
}

// NewAverage returns AVG(operand), which is a DECIMAL if the sum is.
func NewAverage(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if isExact(operand.Type(ctx)) {
		return &exactTotal{aggregation.NewAvg(operand), averageExtraScale}
	}
	return aggregation.NewAvg(castText(ctx, operand))
}

// castText makes text count as the number that it starts with. go-mysql-server's totals take '1abc' for zero.
func castText(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if !types.IsTextOnly(operand.Type(ctx)) {
		return operand
	} else if distinct, isDistinct := operand.(*expression.DistinctExpression); isDistinct {
		return expression.NewDistinctExpression(castText(ctx, distinct.Child))
	}
	return expression.NewConvert(operand, expression.ConvertToDouble)
}

func isExact(number sql.Type) bool {
	return types.IsInteger(number) || types.IsDecimal(number) || types.IsYear(number) || types.IsBit(number)
}

type aggregateFunction interface {
	sql.Aggregation
	sql.FunctionExpression
}

// exactTotal gives SUM or AVG the type DECIMAL. go-mysql-server's is DOUBLE, to which each expression that uses
// the result would round it.
type exactTotal struct {
	aggregateFunction
	extraScale uint8
}

func (t *exactTotal) IsNullable(*sql.Context) bool { return true }

func (t *exactTotal) Type(ctx *sql.Context) sql.Type {
	scale := t.extraScale
	if operandType, ok := t.Children()[0].Type(ctx).(sql.DecimalType); ok {
		scale += operandType.Scale()
	}
	return types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, min(scale, types.DecimalTypeMaxScale))
}

func (t *exactTotal) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	replaced, err := t.aggregateFunction.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return &exactTotal{replaced.(aggregateFunction), t.extraScale}, nil
}

func (t *exactTotal) WithId(id sql.ColumnId) sql.IdExpression {
	return &exactTotal{t.aggregateFunction.WithId(id).(aggregateFunction), t.extraScale}
}

func (t *exactTotal) WithWindow(ctx *sql.Context, window *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return &exactTotal{t.aggregateFunction.WithWindow(ctx, window).(aggregateFunction), t.extraScale}
}

func (t *exactTotal) NewBuffer(ctx *sql.Context) (sql.AggregationBuffer, error) {
	operand, err := transform.Clone(ctx, t.Children()[0]) // DISTINCT keeps its state in the operand
	scale := int32(t.Type(ctx).(sql.DecimalType).Scale())
	if _, isAverage := t.aggregateFunction.(*aggregation.Avg); isAverage {
		return &decimalAverage{decimalSum{operand: operand}, scale}, err
	} else if _, isUnrounded := operand.(*typing.UnroundedQuotient); isUnrounded {
		return &roundedSum{decimalSum{operand: operand}, scale}, err
	}
	return &decimalSum{operand: operand}, err
}

// roundedSum rounds its total to scale.
type roundedSum struct {
	decimalSum
	scale int32
}

func (s *roundedSum) Eval(ctx *sql.Context) (any, error) {
	total, err := s.decimalSum.Eval(ctx)
	if err != nil || total == nil {
		return nil, err
	}
	return sql.DecimalRound(total.(*apd.Decimal), s.scale)
}

// decimalAverage rounds half away from zero, to scale.
type decimalAverage struct {
	decimalSum
	scale int32
}

func (a *decimalAverage) Eval(ctx *sql.Context) (any, error) {
	total, err := a.decimalSum.Eval(ctx)
	if err != nil || total == nil {
		return nil, err
	}
	const isTruncated = true // so that the result is rounded once
	return sql.DecimalRound(types.DecimalDiv(total.(*apd.Decimal), apd.New(a.valueCount, 0), a.scale+1, isTruncated), a.scale)
}

// decimalSum adds without rounding.
type decimalSum struct {
	operand    sql.Expression
	total      apd.Decimal
	valueCount int64
	// integerTotal holds the integers that total does not, since machine addition is much cheaper.
	integerTotal int64
}

func (s *decimalSum) Update(ctx *sql.Context, row sql.Row) error {
	value, err := s.operand.Eval(ctx, row)
	if err != nil || value == nil {
		return err
	}
	s.valueCount++
	if integer, ok := getInteger(value); ok {
		if sum := s.integerTotal + integer; sum > s.integerTotal == (integer > 0) { // no overflow
			s.integerTotal = sum
			return nil
		}
	}
	term, err := types.InternalDecimalType.ConvertToDecimal(value)
	if err == nil {
		_, err = apd.BaseContext.Add(&s.total, &s.total, term)
	}
	return err
}

func (s *decimalSum) Eval(*sql.Context) (any, error) {
	if s.valueCount == 0 {
		return nil, nil
	}
	total := apd.New(s.integerTotal, 0)
	_, err := apd.BaseContext.Add(total, total, &s.total)
	return total, err
}

func (s *decimalSum) Dispose(ctx *sql.Context) { expression.Dispose(ctx, s.operand) }
