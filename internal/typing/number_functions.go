package typing

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func isFractional(number sql.Type) bool { return types.IsDecimal(number) || types.IsFloat(number) }

func getSignedType(*sql.Context, sql.Expression) sql.Type { return types.Int64 }

// getRoundedType gives ROUND or TRUNCATE of a DECIMAL the scale that it asks for, if that is a constant.
func getRoundedType(ctx *sql.Context, call sql.Expression) sql.Type {
	arguments := call.Children()
	if !types.IsDecimal(arguments[0].Type(ctx)) {
		return types.Float64
	}
	var scale int64
	if len(arguments) > 1 {
		literal, isLiteral := arguments[1].(*expression.Literal)
		if !isLiteral {
			return arguments[0].Type(ctx)
		}
		scale, _ = convertToInteger(ctx, literal.Value()) // the evaluation reports the error
	}
	return types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, uint8(min(max(scale, 0), types.DecimalTypeMaxScale)))
}

// getRequestedScale returns the optional second argument of ROUND or TRUNCATE.
func getRequestedScale(ctx *sql.Context, arguments []any) (scale int64, err error) {
	if len(arguments) > 1 {
		scale, err = convertToInteger(ctx, arguments[1])
	}
	return scale, err
}

// roundDecimal returns a new DECIMAL with scale fractional digits, or none if scale is negative.
func roundDecimal(number any, scale int64, rounding apd.Rounder) (*apd.Decimal, error) {
	exact, err := types.InternalDecimalType.ConvertToDecimal(number)
	if err != nil && (exact == nil || !sql.ErrTruncatedIncorrect.Is(err)) {
		return nil, err
	}
	scale = min(max(scale, -types.DecimalTypeMaxPrecision), types.DecimalTypeMaxScale)
	// Quantize would take a number below the last digit for zero, whatever the rounding.
	shifted, whole, fraction := new(apd.Decimal).Set(exact), new(apd.Decimal), new(apd.Decimal)
	shifted.Exponent += int32(scale)
	shifted.Modf(whole, fraction)
	if half := fraction.Abs(fraction).Cmp(apd.New(5, -1)); !fraction.IsZero() && rounding.ShouldAddOne(&whole.Coeff, exact.Negative, half) {
		whole.Coeff.Add(&whole.Coeff, apd.NewBigInt(1))
	}
	whole.Exponent, whole.Negative = whole.Exponent-int32(scale), whole.Negative && !whole.IsZero()
	return sql.DecimalRound(whole, int32(max(scale, 0))) // only appends zeros
}

func computeRound(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	scale, err := getRequestedScale(ctx, arguments)
	if err != nil {
		return nil, err
	}
	if !types.IsFloat(call.arguments[0].Type(ctx)) {
		return roundDecimal(arguments[0], scale, apd.RoundHalfUp)
	}
	converted, _, err := types.Float64.Convert(ctx, arguments[0])
	number, _ := converted.(float64)
	switch unit := math.Pow10(int(min(max(scale, -scale), math.MaxInt16))); {
	case scale >= 0 && (math.IsInf(unit, 0) || math.IsInf(number*unit, 0)):
		return number, err
	case scale >= 0:
		return math.RoundToEven(number*unit)/unit + 0, err // the addition turns -0 into 0
	case math.IsInf(unit, 0):
		return 0.0, err
	default:
		return float64(math.RoundToEven(number/unit)*unit) + 0, err
	}
}

func computeTruncate(ctx *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	scale, err := getRequestedScale(ctx, arguments)
	if err != nil {
		return nil, err
	}
	return roundDecimal(arguments[0], scale, apd.RoundDown)
}

// localePosition is the index of the locale among the arguments of FORMAT.
const localePosition = 2

// computeFormat is FORMAT, which go-mysql-server computes in a DOUBLE. Its function still applies a locale.
func computeFormat(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	const groupLength, exactDoubleDigitCount = 3, 15
	scale, err := getRequestedScale(ctx, arguments)
	if err != nil {
		return nil, err
	}
	number, scale := arguments[0], max(scale, 0)
	if types.IsFloat(call.arguments[0].Type(ctx)) {
		if number, err = computeRound(ctx, call, []any{number, scale}); err != nil {
			return nil, err
		}
	}
	rounded, err := roundDecimal(number, scale, apd.RoundHalfUp)
	if err != nil {
		return nil, err
	}
	if len(arguments) > localePosition && arguments[localePosition] != nil && arguments[localePosition] != "en_US" {
		if reduced, _ := new(apd.Decimal).Reduce(rounded); reduced.NumDigits()+int64(max(reduced.Exponent, 0)) > exactDoubleDigitCount {
			return nil, fmt.Errorf("%w: with a locale, FORMAT takes %d digits; omit the locale", newRangeError(ctx, call), exactDoubleDigitCount)
		}
		return call.evaluateOriginal(ctx, []any{rounded, scale, arguments[localePosition]})
	}
	text := rounded.Text('f')
	whole, _, _ := strings.Cut(text, ".")
	for end := len(whole) - groupLength; end > 0 && text[end-1] != '-'; end -= groupLength {
		text = text[:end] + "," + text[end:]
	}
	return text, nil
}

func computeFloor(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	return roundToInteger(ctx, call, arguments[0], apd.RoundFloor)
}

func computeCeiling(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	return roundToInteger(ctx, call, arguments[0], apd.RoundCeiling)
}

func roundToInteger(ctx *sql.Context, call *correctedCall, number any, rounding apd.Rounder) (any, error) {
	rounded, err := roundDecimal(number, 0, rounding)
	if err != nil {
		return nil, err
	}
	integer, err := rounded.Int64()
	if err != nil {
		return nil, newRangeError(ctx, call)
	}
	return integer, nil
}

// computeAbsolute is ABS of an integer, which go-mysql-server computes in the argument's own width.
func computeAbsolute(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	number, err := convertToInteger(ctx, arguments[0])
	if number == math.MinInt64 {
		return nil, newRangeError(ctx, call)
	}
	return max(number, -number), err
}

func computeSign(ctx *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	converted, _, err := types.Float64.Convert(ctx, arguments[0])
	number, _ := converted.(float64)
	return int8(cmp.Compare(number, 0)), err
}
