package typing

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

var shortYearPattern = regexp.MustCompile(`^\d\d?$`)

// alignLiteral converts literal, the right operand, to the kind of the left one, which keeps an index usable.
// aligned is nil if it has that kind already.
func alignLiteral(ctx *sql.Context, comparison expression.Comparer, literal *expression.Literal) (aligned sql.Expression, isHandled bool) {
	left := comparison.Left()
	leftType, literalType := left.Type(ctx), literal.Type(ctx)
	_, isEquality := comparison.(*expression.Equals)
	bytes, isBytes := literal.Value().([]byte)
	switch {
	case isBytes && types.IsBinaryType(leftType): // index selection panics on two constants that are slices
		return replaceOperands(ctx, comparison, left, expression.NewLiteral(string(bytes), literalType)), true
	case literal.Value() == nil, leftType.Equals(literalType):
		return nil, true
	case types.IsInteger(leftType), types.IsDecimal(leftType):
		return alignNumber(ctx, comparison, literal)
	case types.IsFloat(leftType) && types.IsNumber(literalType):
		number, _, err := types.Float64.Convert(ctx, literal.Value())
		return replaceOperands(ctx, comparison, left, expression.NewLiteral(number, types.Float64)), err == nil
	case leftType.Type() == sqltypes.Time && types.IsText(literalType):
		duration, err := types.Time.ConvertToTimespan(literal.Value())
		return replaceOperands(ctx, comparison, left, expression.NewLiteral(duration, leftType)), err == nil
	case types.IsYear(leftType) && shortYearPattern.MatchString(fmt.Sprint(literal.Value())):
		year, _, err := leftType.Convert(ctx, literal.Value())
		return replaceOperands(ctx, comparison, left, expression.NewLiteral(year, leftType)), err == nil
	case types.IsYear(leftType), types.IsEnum(leftType) && isEquality:
		if _, _, err := leftType.Convert(ctx, literal.Value()); err != nil { // an index range would fail
			return &OpaqueCondition{CollateComparison(ctx, replaceOperands(ctx, comparison, convertLabelsToText(ctx, left), literal))}, true
		}
		return nil, true
	default:
		return nil, false
	}
}

// alignNumber is alignLiteral for an integer or DECIMAL operand.
func alignNumber(ctx *sql.Context, comparison expression.Comparer, literal *expression.Literal) (aligned sql.Expression, isHandled bool) {
	left, literalType := comparison.Left(), literal.Type(ctx)
	leftType := left.Type(ctx)
	if types.IsSigned(leftType) && types.IsSigned(literalType) || types.IsUnsigned(leftType) && types.IsUnsigned(literalType) {
		return nil, true
	} else if !types.IsNumber(literalType) && !types.IsTextOnly(literalType) {
		return nil, false
	}
	number, _, err := apd.NewFromString(strings.TrimSpace(fmt.Sprint(literal.Value())))
	if err != nil || number.Form != apd.Finite ||
		number.NumDigits()+int64(max(number.Exponent, -number.Exponent)) > 2*types.DecimalTypeMaxPrecision {
		return &OpaqueCondition{comparison}, true
	}
	inDecimal := replaceOperands(ctx, comparison, &Conversion{left, types.InternalDecimalType},
		expression.NewLiteral(number, types.InternalDecimalType))
	if _, isColumn := left.(*expression.GetField); !isColumn && types.IsDecimal(leftType) {
		return inDecimal, true // a computed value can have more digits than its type declares
	}
	floor, isExact := roundDown(ctx, number, leftType)
	_, isEquality := comparison.(*expression.Equals)
	switch {
	case floor == nil, isEquality && !isExact:
		return inDecimal, true
	case isExact:
		return replaceOperands(ctx, comparison, left, floor), true
	}
	switch comparison.(type) {
	case *expression.LessThan, *expression.LessThanOrEqual:
		return expression.NewLessThanOrEqual(left, floor), true
	default:
		return expression.NewGreaterThan(left, floor), true
	}
}

// roundDown returns the greatest value with the scale and sign of numberType that is at most number, or nil if
// 64 bits cannot hold it.
func roundDown(ctx *sql.Context, number *apd.Decimal, numberType sql.Type) (floor *expression.Literal, isExact bool) {
	var scale int32
	decimalType, isDecimal := numberType.(sql.DecimalType)
	if isDecimal {
		scale = int32(decimalType.Scale())
	}
	rounding := apd.BaseContext.WithPrecision(4 * types.DecimalTypeMaxPrecision)
	rounding.Rounding = apd.RoundFloor
	rounded, shifted := new(apd.Decimal), new(apd.Decimal).Set(number)
	shifted.Exponent += scale
	if _, err := rounding.Floor(rounded, shifted); err != nil {
		return nil, false
	}
	rounded.Exponent -= scale
	isExact = rounded.Cmp(number) == 0
	if isDecimal {
		return expression.NewLiteral(rounded, types.InternalDecimalType), isExact
	}
	integerType := numberType.Promote()
	integer, inRange, err := integerType.Convert(ctx, rounded)
	if err != nil || inRange != sql.InRange {
		return nil, false
	}
	return expression.NewLiteral(integer, integerType), isExact
}
