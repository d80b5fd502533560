package typing

import (
	"fmt"
	"regexp"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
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
	case types.IsYear(leftType) && (types.IsInteger(literalType) || types.IsTextOnly(literalType)), hasLabels(leftType) && isEquality:
		// A value that the type holds as it is written can be looked up.
		converted, _, err := leftType.Convert(ctx, literal.Value())
		text, _ := formatText(ctx, converted, leftType)
		written := fmt.Sprint(literal.Value())
		return replaceOperands(ctx, comparison, left, expression.NewLiteral(converted, leftType)),
			err == nil && (text == written && (types.IsYear(leftType) || types.IsTextOnly(literalType)) || types.IsYear(leftType) && shortYearPattern.MatchString(written))
	case types.IsSigned(leftType) && types.IsSigned(literalType), types.IsUnsigned(leftType) && types.IsUnsigned(literalType),
		getClass(leftType).isTemporal() && getClass(leftType) == getClass(literalType):
		return nil, true
	case !IsNumeric(leftType) && !getClass(leftType).isTemporal():
		return nil, false
	}
	_, coerced := CoerceCompared(ctx, left, literal)
	converted, err := coerced.Eval(ctx, nil)
	if date, isDate := converted.(time.Time); err != nil || isDate && (getClass(leftType) != classDate || date.Nanosecond()%1000 != 0) ||
		getClass(literalType) == classTime {
		return nil, false
	} else if getClass(leftType).isExact() {
		return alignNumber(ctx, comparison, converted), true
	}
	return replaceOperands(ctx, comparison, left, expression.NewLiteral(converted, coerced.Type(ctx))), true
}

// alignNumber is alignLiteral for an integer or DECIMAL operand.
func alignNumber(ctx *sql.Context, comparison expression.Comparer, constant any) sql.Expression {
	left, leftType := comparison.Left(), comparison.Left().Type(ctx)
	number, err := convertToDecimal(constant)
	if err != nil || number.Form != apd.Finite ||
		number.NumDigits()+int64(max(number.Exponent, -number.Exponent)) > 2*types.DecimalTypeMaxPrecision {
		return replaceOperands(ctx, comparison, &Conversion{left, types.Float64}, &Conversion{comparison.Right(), types.Float64})
	}
	inDecimal := replaceOperands(ctx, comparison, &Conversion{left, types.InternalDecimalType},
		expression.NewLiteral(number, types.InternalDecimalType))
	if _, isColumn := left.(*expression.GetField); !isColumn && types.IsDecimal(leftType) {
		return inDecimal // a computed value can have more digits than its type declares
	}
	floor, isExact := roundDown(ctx, number, leftType)
	_, isEquality := comparison.(*expression.Equals)
	switch {
	case floor == nil, isEquality && !isExact:
		return inDecimal
	case isExact:
		return replaceOperands(ctx, comparison, left, floor)
	}
	switch comparison.(type) {
	case *expression.LessThan, *expression.LessThanOrEqual:
		return expression.NewLessThanOrEqual(left, floor)
	default:
		return expression.NewGreaterThan(left, floor)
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
