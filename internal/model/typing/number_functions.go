package typing

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

var numberFunctions = map[string]*definition{
	"round":    newRounding(apd.RoundHalfUp, math.RoundToEven),
	"truncate": newRounding(apd.RoundDown, math.Trunc),
	"floor":    newRounding(apd.RoundFloor, math.Floor),
	"ceil":     newRounding(apd.RoundCeiling, math.Ceil),
	"ceiling":  newRounding(apd.RoundCeiling, math.Ceil),
	"abs":      {parameters: "n", compute: computeAbsolute, getType: getNumberType},
	"sign":     {parameters: "f", compute: computeSign},
	"format":   {parameters: "nis", compute: computeFormat, nullableIndex: localePosition},
	"bit_count": {parameters: "b", compute: func(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
		return int32(bits.OnesCount64(arguments[0].(uint64))), nil
	}},
	"hex":      {parameters: "x", compute: computeHexadecimal},
	"bin":      {parameters: "-", compute: computeBinaryDigits},
	"conv":     {parameters: "-i", compute: computeBaseConversion},
	"exp":      newDoubleFunction(func(numbers []any) float64 { return math.Exp(numbers[0].(float64)) }),
	"power":    newDoubleFunction(func(numbers []any) float64 { return math.Pow(numbers[0].(float64), numbers[1].(float64)) }),
	"greatest": newExtremum(1),
	"least":    newExtremum(-1),
}

// getNumberType returns the widest type of the class that the first argument has as a number.
func getNumberType(ctx *sql.Context, arguments []sql.Expression) sql.Type {
	switch number := CoerceToNumber(ctx, arguments[0]); {
	case types.IsDecimal(number.Type(ctx)):
		return newDecimalType(getScale(number.Type(ctx)))
	case isUnsigned(ctx, number):
		return types.Uint64
	case types.IsInteger(number.Type(ctx)):
		return types.Int64
	default:
		return types.Float64
	}
}

// newRounding returns a function whose optional second argument is the scale. A DECIMAL gets that, if it is a constant.
func newRounding(rounding apd.Rounder, roundToInteger func(float64) float64) *definition {
	getType := func(ctx *sql.Context, arguments []sql.Expression) sql.Type {
		numberType := getNumberType(ctx, arguments)
		if !types.IsDecimal(numberType) {
			return numberType
		} else if len(arguments) == 1 {
			const maxIntegerDigitCount = 18
			if declared, ok := arguments[0].Type(ctx).(sql.DecimalType); ok && rounding != apd.RoundHalfUp && declared.Precision() <= maxIntegerDigitCount {
				return types.Int64
			}
			return newDecimalType(0)
		} else if scale, err := strconv.Atoi(arguments[1].String()); err == nil {
			return newDecimalType(scale)
		}
		return numberType
	}
	return &definition{parameters: "ni", getType: getType, compute: func(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
		scale := 0
		if len(arguments) > 1 {
			scale = getCount(arguments[1])
		}
		if call.resultType == types.Float64 {
			number, err := convertToDouble(arguments[0])
			return roundDouble(number, scale, roundToInteger), err
		}
		exact, err := convertToDecimal(arguments[0])
		if err != nil {
			return nil, err
		}
		return call.fitExactResult(ctx, RoundDecimal(exact, min(scale, getScale(call.resultType)), rounding))
	}}
}

// getCount returns a BIGINT argument, clamped so that sums of a few cannot overflow.
func getCount(argument any) int { return int(min(max(argument.(int64), math.MinInt32), math.MaxInt32)) }

func (c *correctedCall) fitExactResult(ctx *sql.Context, exact *apd.Decimal) (any, error) {
	result, err := convertToNumber(ctx, exact, types.InternalDecimalType, c.resultType)
	if fitted, _ := convertToDecimal(result); types.IsInteger(c.resultType) && fitted.Cmp(exact) != 0 {
		return nil, newRangeError(ctx, c)
	}
	return result, err
}

func roundDouble(number float64, scale int, roundToInteger func(float64) float64) float64 {
	switch unit := math.Pow10(max(scale, -scale)); {
	case scale >= 0 && (math.IsInf(unit, 0) || math.IsInf(number*unit, 0)):
		return number
	case scale >= 0:
		return roundToInteger(number*unit)/unit + 0 // the addition turns -0 into 0
	case math.IsInf(unit, 0):
		return 0
	default:
		return float64(roundToInteger(number/unit)*unit) + 0
	}
}

// localePosition is the index of the locale among the arguments of FORMAT.
const localePosition = 2

// computeFormat is FORMAT, which go-mysql-server computes in a DOUBLE. Its function still applies a locale.
func computeFormat(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	const groupLength, exactDoubleDigitCount = 3, 15
	number, scale := arguments[0], max(getCount(arguments[1]), 0)
	if types.IsFloat(call.arguments[0].Type(ctx)) {
		double, _ := convertToDouble(number) // cannot fail for a FLOAT
		number = roundDouble(double, scale, math.RoundToEven)
	}
	rounded, err := convertToDecimal(number)
	if err != nil {
		return nil, err
	}
	rounded = RoundDecimal(rounded, scale, apd.RoundHalfUp)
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

func computeAbsolute(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	if call.resultType == types.Float64 {
		number, err := convertToDouble(arguments[0])
		return math.Abs(number), err
	}
	exact, err := convertToDecimal(arguments[0])
	if err != nil {
		return nil, err
	}
	return call.fitExactResult(ctx, new(apd.Decimal).Abs(exact))
}

func computeSign(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	return int8(cmp.Compare(arguments[0].(float64), 0)), nil
}

func computeHexadecimal(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	return fmt.Sprintf("%X", arguments[0]), nil
}

// computeBaseConversion is CONV. A negative base stands for a signed number.
func computeBaseConversion(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	const digits = "0123456789abcdefghijklmnopqrstuvwxyz"
	source := call.arguments[0].Type(ctx)
	if types.IsBit(source) {
		source = types.Uint64
	}
	text, err := formatText(ctx, arguments[0], source)
	from, to := getCount(arguments[1]), getCount(arguments[2])
	fromBase, toBase := max(from, -from), max(to, -to)
	if min(fromBase, toBase) < 2 || max(fromBase, toBase) > len(digits) || text == "" {
		return nil, err
	}
	text, isNegative := strings.CutPrefix(strings.ToLower(strings.TrimLeft(text, " +")), "-")
	number, _ := strconv.ParseUint(text[:len(text)-len(strings.TrimLeft(text, digits[:fromBase]))], fromBase, 64) // clamps it
	if isNegative && from < 0 {
		number = min(number, -math.MinInt64)
	} else if from < 0 {
		number = min(number, math.MaxInt64)
	}
	if isNegative {
		number = -number
	}
	if to < 0 {
		return strings.ToUpper(strconv.FormatInt(int64(number), toBase)), nil
	}
	return strings.ToUpper(strconv.FormatUint(number, toBase)), nil
}

// computeBinaryDigits is BIN. go-mysql-server omits the leading zeros of each byte of a negative number.
func computeBinaryDigits(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	number := arguments[0]
	if isBinaryLiteral(call.arguments[0]) {
		number = fmt.Sprint(readHexadecimal(call.arguments[0]))
	} else if double, isDouble := number.(float64); isDouble {
		number = strconv.FormatFloat(math.Trunc(double), 'f', 0, 64)
	}
	return computeBaseConversion(ctx, call, []any{number, int64(10), int64(2)})
}

// newDoubleFunction returns a function that fails instead of returning an infinity or NaN.
func newDoubleFunction(compute func(numbers []any) float64) *definition {
	return &definition{parameters: "f", compute: func(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
		result := compute(arguments)
		if math.IsNaN(result) || math.IsInf(result, 0) {
			return nil, newRangeError(ctx, call)
		}
		return result, nil
	}}
}
