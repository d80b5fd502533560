package typing

import (
	"context"
	"math"
	"math/bits"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

func (a *arithmetic) computeInteger(ctx *sql.Context, left, right signedMagnitude) (any, error) {
	if right.magnitude == 0 && a.isDivision() {
		return reportDivisionByZero(ctx)
	}
	var result signedMagnitude
	var overflow uint64
	switch a.operator {
	case sqlparser.MultStr:
		result.isNegative = left.isNegative != right.isNegative
		overflow, result.magnitude = bits.Mul64(left.magnitude, right.magnitude)
	case sqlparser.IntDivStr:
		result = signedMagnitude{left.isNegative != right.isNegative, left.magnitude / right.magnitude}
	case sqlparser.ModStr:
		result = signedMagnitude{left.isNegative, left.magnitude % right.magnitude}
	case sqlparser.PlusStr, sqlparser.MinusStr:
		right.isNegative = right.isNegative != (a.operator == sqlparser.MinusStr)
		result, overflow = addIntegers(left, right)
	default:
		return combineBits(a.operator, left.getBits(), right.getBits()), nil
	}
	if overflow > 0 {
		return nil, newRangeError(ctx, a)
	}
	return a.fitInteger(ctx, result)
}

func (a *arithmetic) fitInteger(ctx *sql.Context, result signedMagnitude) (any, error) {
	switch isNegative, isUnsigned := result.isNegative && result.magnitude > 0, a.resultType == types.Uint64; {
	case isUnsigned && !isNegative:
		return result.magnitude, nil
	case !isUnsigned && (result.magnitude <= math.MaxInt64 || isNegative && result.magnitude == -math.MinInt64):
		return int64(result.getBits()), nil
	default:
		return nil, newRangeError(ctx, a)
	}
}

func splitInteger(number any) (_ signedMagnitude, err error) {
	signed, ok := GetInteger(number)
	if unsigned, isUnsigned := number.(uint64); isUnsigned {
		return signedMagnitude{magnitude: unsigned}, nil
	} else if !ok { // some of go-mysql-server's functions return another type than they declare
		number, _, err = types.Int64.Convert(context.Background(), number)
		signed, _ = number.(int64)
	}
	return signedMagnitude{signed < 0, uint64(max(signed, -signed))}, err
}

// signedMagnitude holds any BIGINT or BIGINT UNSIGNED.
type signedMagnitude struct {
	isNegative bool
	magnitude  uint64
}

// getBits returns the two's complement.
func (s signedMagnitude) getBits() uint64 {
	if s.isNegative {
		return -s.magnitude
	}
	return s.magnitude
}

func combineBits(operator string, left, right uint64) uint64 {
	switch operator {
	case sqlparser.BitAndStr:
		return left & right
	case sqlparser.BitOrStr:
		return left | right
	case sqlparser.BitXorStr:
		return left ^ right
	case sqlparser.ShiftLeftStr:
		return left << right
	default:
		return left >> right
	}
}

func addIntegers(left, right signedMagnitude) (sum signedMagnitude, carry uint64) {
	if left.magnitude < right.magnitude {
		left, right = right, left
	}
	if left.isNegative == right.isNegative {
		left.magnitude, carry = bits.Add64(left.magnitude, right.magnitude, 0)
	} else {
		left.magnitude -= right.magnitude
	}
	return left, carry
}

// coerceToBits rounds the operand of a bit operation as a DECIMAL.
func coerceToBits(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if getClass(operand.Type(ctx)) != classInteger {
		operand = Coerce(ctx, operand, types.InternalDecimalType)
	}
	return Coerce(ctx, operand, types.Uint64)
}
