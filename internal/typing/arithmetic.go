package typing

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// ErrResultOutOfRange reports a computed integer that its type cannot hold.
var ErrResultOutOfRange = errors.New("value is out of range")

func newRangeError(ctx *sql.Context, computed sql.Expression) error {
	return fmt.Errorf("%s %w in '%s'", computed.Type(ctx), ErrResultOutOfRange, computed)
}

// integerArithmetic is +, -, *, DIV or a bit operation on integers, or the negation of one. go-mysql-server wraps around
// on an overflow, clamps an unsigned operand beside a signed one, and rounds those of a bit operation to 53 bits.
type integerArithmetic struct {
	sql.Expression
	operator    string
	left, right sql.Expression
	isUnsigned  bool
}

// isUnsigned follows MySQL. go-mysql-server gives a literal or parameter such as 200 an unsigned type; MySQL does only
// above the signed range.
func isUnsigned(ctx *sql.Context, operand sql.Expression) bool {
	_, isColumn := operand.(*expression.GetField)
	return operand.Type(ctx) == types.Uint64 || isColumn && types.IsUnsigned(operand.Type(ctx))
}

// alignIntegerDivision returns nil if DIV needs no change.
func alignIntegerDivision(ctx *sql.Context, division *expression.IntDiv) sql.Expression {
	if aligned := alignArithmetic(ctx, division); aligned != nil {
		return aligned
	} else if types.IsUnsigned(division.Type(ctx)) && !isUnsigned(ctx, division.LeftChild) && !isUnsigned(ctx, division.RightChild) {
		return &Conversion{division, types.Int64}
	}
	return nil
}

// alignArithmetic returns nil unless the operands of operation are integers.
func alignArithmetic(ctx *sql.Context, operation sql.Expression) sql.Expression {
	aligned := &integerArithmetic{Expression: operation}
	switch operation := operation.(type) {
	case *expression.Arithmetic:
		aligned.operator, aligned.left, aligned.right = operation.Op, operation.LeftChild, operation.RightChild
		aligned.isUnsigned = isUnsigned(ctx, aligned.left) || isUnsigned(ctx, aligned.right)
	case *expression.IntDiv:
		aligned.operator, aligned.left, aligned.right = sqlparser.IntDivStr, operation.LeftChild, operation.RightChild
		aligned.isUnsigned = isUnsigned(ctx, aligned.left) || isUnsigned(ctx, aligned.right)
	case *expression.BitOp:
		aligned.operator, aligned.left, aligned.right, aligned.isUnsigned = operation.Op, operation.LeftChild, operation.RightChild, true
	case *expression.UnaryMinus:
		if IsLiteral(operation.Child) && operation.Child.Type(ctx) == types.Int64 { // it can become a DECIMAL
			return nil
		}
		aligned.operator, aligned.left, aligned.right = sqlparser.MinusStr, expression.NewLiteral(int64(0), types.Int64), operation.Child
	}
	if !types.IsInteger(aligned.left.Type(ctx)) || !types.IsInteger(aligned.right.Type(ctx)) {
		return nil
	}
	return aligned
}

func (a *integerArithmetic) Type(*sql.Context) sql.Type {
	if a.isUnsigned {
		return types.Uint64
	}
	return types.Int64
}

func (a *integerArithmetic) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	operation, err := a.Expression.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	replaced := *a
	if replaced.Expression, replaced.right = operation, children[len(children)-1]; len(children) == 2 {
		replaced.left = children[0]
	}
	return &replaced, nil
}

func (a *integerArithmetic) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	left, isLeftNull, err := evaluateInteger(ctx, a.left, row)
	if err != nil {
		return nil, err
	}
	right, isRightNull, err := evaluateInteger(ctx, a.right, row)
	if err != nil || isLeftNull || isRightNull {
		return nil, err
	}
	var result signedMagnitude
	var overflow uint64
	switch a.operator {
	case sqlparser.MultStr:
		result.isNegative = left.isNegative != right.isNegative
		overflow, result.magnitude = bits.Mul64(left.magnitude, right.magnitude)
	case sqlparser.IntDivStr:
		if right.magnitude == 0 {
			return reportDivisionByZero(ctx)
		}
		result = signedMagnitude{left.isNegative != right.isNegative, left.magnitude / right.magnitude}
	case sqlparser.PlusStr, sqlparser.MinusStr:
		right.isNegative = right.isNegative != (a.operator == sqlparser.MinusStr)
		result, overflow = addIntegers(left, right)
	default:
		return combineBits(a.operator, left.getBits(), right.getBits()), nil
	}
	switch isNegative := result.isNegative && result.magnitude > 0; {
	case overflow > 0:
	case a.isUnsigned && !isNegative:
		return result.magnitude, nil
	case !a.isUnsigned && isNegative && result.magnitude <= -math.MinInt64:
		return int64(result.getBits()), nil
	case !a.isUnsigned && !isNegative && result.magnitude <= math.MaxInt64:
		return int64(result.magnitude), nil
	}
	return nil, newRangeError(ctx, a)
}

// reportDivisionByZero returns NULL with the warning that a strict write turns into an error.
func reportDivisionByZero(ctx *sql.Context) (any, error) {
	ctx.Warn(expression.ERDivisionByZero, "Division by 0")
	return nil, nil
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

func evaluateInteger(ctx *sql.Context, operand sql.Expression, row sql.Row) (_ signedMagnitude, isNull bool, _ error) {
	evaluated, err := operand.Eval(ctx, row)
	if err != nil || evaluated == nil {
		return signedMagnitude{}, true, err
	}
	var signed int64
	switch number := evaluated.(type) {
	case uint64:
		return signedMagnitude{magnitude: number}, false, nil
	case int64:
		signed = number
	case int32:
		signed = int64(number)
	case int8:
		signed = int64(number)
	default:
		if signed, err = convertToInteger(ctx, evaluated); err != nil {
			return signedMagnitude{}, true, err
		}
	}
	return signedMagnitude{signed < 0, uint64(max(signed, -signed))}, false, nil
}

// convertToInteger rounds a number, clamps it to 64 bits, and reads text up to its first other character.
func convertToInteger(ctx *sql.Context, number any) (int64, error) {
	converted, _, err := types.Int64.Convert(ctx, number)
	if integer, ok := converted.(int64); ok && (err == nil || sql.ErrTruncatedIncorrect.Is(err)) {
		return integer, nil
	}
	return 0, err
}
