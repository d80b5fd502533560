package typing

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// The groups of these patterns are the part of a text that is read as a number.
var (
	numberPattern  = regexp.MustCompile(`^\s*([-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)?\s*`)
	integerPattern = regexp.MustCompile(`^\s*([-+]?\d+)?\s*`)
)

// maxExactTextLength bounds the text of a number that is read exactly, which takes quadratic time. A longer one is a DOUBLE.
const maxExactTextLength = 1000

var separatorRemover = strings.NewReplacer("-", "", ":", "", " ", "")

// convertToNumber returns a float64, an *apd.Decimal, a uint64 for an unsigned target, or else an int64.
func convertToNumber(ctx *sql.Context, original any, source, target sql.Type) (any, error) {
	targetClass := getClass(target)
	if _, isText := original.(string); isText || !getClass(source).isNumber() && !hasLabels(source) {
		digits, err := readDigits(ctx, original, source, targetClass)
		if original, _ = strconv.ParseFloat(digits, 64); err != nil { // an overflow gives an infinity
			return nil, err
		}
		original = min(max(original.(float64), -math.MaxFloat64), math.MaxFloat64)
		if len(digits) > maxExactTextLength {
			digits = strconv.FormatFloat(original.(float64), 'f', -1, 64)
		}
		if exact, _, err := apd.NewFromString(digits); err == nil && targetClass != classDouble &&
			max(exact.Exponent, -exact.Exponent) <= types.DecimalTypeMaxPrecision {
			original = exact
		}
	}
	if number, isFloat := original.(float32); isFloat {
		original = float64(number)
	}
	if number, isDouble := original.(float64); isDouble && targetClass == classDouble {
		return number, nil
	} else if isDouble && targetClass == classInteger {
		original, _, _ = apd.NewFromString(strconv.FormatFloat(math.RoundToEven(number), 'f', 0, 64))
	} else if integer, isInteger := GetInteger(original); isInteger && targetClass == classDouble {
		return float64(integer), nil
	} else if isInteger && target == types.Int64 {
		return integer, nil
	}
	exact, err := convertToDecimal(original)
	switch {
	case err != nil:
		return nil, err
	case targetClass == classDouble:
		return exact.Float64()
	case targetClass == classInteger:
		return clampInteger(RoundDecimal(exact, 0, apd.RoundHalfUp), hasUnsignedRange(target)), nil
	case getScale(target) == types.DecimalTypeMaxScale: // stands for an unknown scale
		return exact, nil
	default:
		return RoundDecimal(exact, getScale(target), apd.RoundHalfUp), nil
	}
}

// readDigits returns the number at the start of a value's text. That of a date is like 20240229.
func readDigits(ctx *sql.Context, original any, source sql.Type, target class) (string, error) {
	text, err := formatText(ctx, original, source)
	if types.IsJSON(source) {
		text = strings.Replace(strings.Trim(strings.TrimSuffix(text, ".0"), `"`), "true", "1", 1)
	}
	pattern, isTemporal := numberPattern, getClass(source).isTemporal()
	if isTemporal && text != "" {
		text = text[:1] + separatorRemover.Replace(text[1:]) // keeps a sign
	}
	if target == classInteger {
		pattern = integerPattern
	}
	match := pattern.FindStringSubmatch(text)
	if match[0] != text && !isTemporal {
		name := map[class]string{classInteger: "INTEGER", classDecimal: "DECIMAL", classDouble: "DOUBLE"}[target]
		ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect %s value: '%s'", name, text)
	}
	return cmp.Or(match[1], "0"), err
}

// GetInteger returns false unless number is an integer that an int64 holds.
func GetInteger(number any) (int64, bool) {
	switch number := number.(type) {
	case int64:
		return number, true
	case int32:
		return int64(number), true
	case int16:
		return int64(number), true
	case int8:
		return int64(number), true
	case int:
		return int64(number), true
	case uint64:
		return int64(number), int64(number) >= 0
	case uint32:
		return int64(number), true
	case uint16:
		return int64(number), true
	case uint8:
		return int64(number), true
	case bool:
		if number {
			return 1, true
		}
		return 0, true
	default:
		return 0, false
	}
}

func convertToDecimal(number any) (*apd.Decimal, error) {
	if exact, ok := number.(*apd.Decimal); ok {
		return exact, nil
	} else if integer, ok := GetInteger(number); ok {
		return apd.New(integer, 0), nil
	}
	return types.InternalDecimalType.ConvertToDecimal(number)
}

// clampInteger returns the int64 or uint64 that is nearest to integer. As a uint64, a negative one keeps its bits.
func clampInteger(integer *apd.Decimal, isUnsigned bool) any {
	magnitude := uint64(math.MaxUint64)
	if integer.Coeff.IsUint64() {
		magnitude = integer.Coeff.Uint64()
	}
	if integer.Negative {
		magnitude = -min(magnitude, -math.MinInt64)
	} else if !isUnsigned {
		magnitude = min(magnitude, math.MaxInt64)
	}
	if isUnsigned {
		return magnitude
	}
	return int64(magnitude)
}

// RoundDecimal returns a DECIMAL with scale fractional digits, or none if scale is negative.
func RoundDecimal(exact *apd.Decimal, scale int, rounding apd.Rounder) *apd.Decimal {
	if scale = min(max(scale, -2*types.DecimalTypeMaxPrecision), types.DecimalTypeMaxScale); scale >= 0 && int(exact.Exponent) == -scale && !exact.IsZero() {
		return exact
	}
	// Quantize would take a number below the last digit for zero, whatever the rounding.
	shifted, whole, fraction := new(apd.Decimal).Set(exact), new(apd.Decimal), new(apd.Decimal)
	shifted.Exponent += int32(scale)
	shifted.Modf(whole, fraction)
	if half := fraction.Abs(fraction).Cmp(apd.New(5, -1)); !fraction.IsZero() && rounding.ShouldAddOne(&whole.Coeff, exact.Negative, half) {
		whole.Coeff.Add(&whole.Coeff, apd.NewBigInt(1))
	}
	whole.Coeff.Mul(&whole.Coeff, getPowerOfTen(int(whole.Exponent)-min(scale, 0)))
	whole.Exponent, whole.Negative = -int32(max(scale, 0)), whole.Negative && !whole.IsZero()
	return whole
}

func getPowerOfTen(exponent int) *apd.BigInt {
	const maxIntegerExponent = 18
	if exponent <= maxIntegerExponent {
		return apd.NewBigInt(int64(math.Pow10(exponent)))
	}
	return new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(int64(exponent)), nil)
}
