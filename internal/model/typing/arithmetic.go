package typing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// ErrResultOutOfRange reports a computed number that its type cannot hold.
var ErrResultOutOfRange = errors.New("value is out of range")

func newRangeError(ctx *sql.Context, computed sql.Expression) error {
	return fmt.Errorf("%s %w in '%s'", computed.Type(ctx), ErrResultOutOfRange, computed)
}

// QuotientExtraScale is the number of fractional digits that a division adds to its dividend's.
const QuotientExtraScale = 4

// arithmetic replaces the evaluation of a numeric or bit operator. go-mysql-server wraps around on an overflow, rounds
// some operands, and reads a date as seconds.
type arithmetic struct {
	sql.Expression
	operator    string
	left, right sql.Expression // as numbers
	// operandClass is the class in which the result is computed.
	operandClass class
	resultType   sql.Type
	// keepsDigits is true if a quotient is not rounded to the scale of resultType.
	keepsDigits bool
}

// KeepDigits returns operand in the form in which arithmetic and ROUND see it: a quotient has more digits than its type.
func KeepDigits(operand sql.Expression) sql.Expression {
	switch operand := operand.(type) {
	case *arithmetic:
		unrounded := *operand
		unrounded.keepsDigits = true
		return &unrounded
	case *choice:
		return operand.keepDigits()
	default:
		return operand
	}
}

// FoldDecimalOperands replaces each aligned DECIMAL arithmetic of literals, in which parent would see more digits than its type has,
// by a literal with those digits. go-mysql-server would fold 10 / 3 * 3 to 9.9999. It returns nil for no change.
func FoldDecimalOperands(ctx *sql.Context, parent sql.Expression) sql.Expression {
	switch parent := parent.(type) {
	case *expression.Arithmetic, *expression.Div, *expression.IntDiv, *expression.Mod, *expression.UnaryMinus:
	case *correctedCall:
		if getParameter(parent.parameters, 0) != 'n' {
			return nil
		}
	case *expression.InTuple:
		if list, isList := parent.Right().(expression.Tuple); isList && len(list) > 1 {
			if folded := foldDecimalChildren(ctx, list); folded != nil {
				return expression.NewInTuple(parent.Left(), folded)
			}
		}
		return nil
	case expression.Comparer:
		if !types.IsFloat(parent.Left().Type(ctx)) && !types.IsFloat(parent.Right().Type(ctx)) {
			return nil
		}
	default:
		return nil
	}
	return foldDecimalChildren(ctx, parent)
}

func foldDecimalChildren(ctx *sql.Context, parent sql.Expression) sql.Expression {
	return convertChildren(ctx, parent, func(_ int, operand sql.Expression) sql.Expression {
		computed, isArithmetic := operand.(*arithmetic)
		if !isArithmetic || !types.IsDecimal(computed.resultType) || slices.ContainsFunc(computed.Children(), func(child sql.Expression) bool { return !IsLiteral(child) }) {
			return operand
		}
		folded, err := KeepDigits(operand).Eval(ctx, nil)
		if err != nil { // the execution reports it
			return operand
		}
		return expression.NewLiteral(folded, computed.resultType)
	})
}

// isUnsigned follows MySQL. go-mysql-server gives a literal or parameter such as 200 an unsigned type; MySQL does only
// above the signed range.
func isUnsigned(ctx *sql.Context, operand sql.Expression) bool {
	return operand.Type(ctx) == types.Uint64 || !IsLiteral(operand) && types.IsUnsigned(operand.Type(ctx))
}

// newArithmetic takes a negation, or an expression.ArithmeticOp or BitOp without an INTERVAL.
func newArithmetic(ctx *sql.Context, original sql.Expression) sql.Expression {
	operands := original.Children()
	a := &arithmetic{Expression: original, operator: sqlparser.MinusStr, left: expression.NewLiteral(int64(0), types.Int64)}
	if a.right = CoerceToNumber(ctx, operands[len(operands)-1]); len(operands) == 2 {
		a.left = CoerceToNumber(ctx, operands[0])
	}
	switch original := original.(type) {
	case *expression.BitOp:
		a.operator, a.operandClass, a.resultType = original.Op, classInteger, types.Uint64
		if a.left, a.right = coerceToBits(ctx, operands[0]), coerceToBits(ctx, operands[1]); strings.ContainsAny(a.operator, "<>") {
			a.right = Coerce(ctx, operands[1], types.Uint64)
		}
		return a
	case expression.ArithmeticOp:
		a.operator = strings.ToLower(original.Operator())
	}
	leftType, rightType := a.left.Type(ctx), a.right.Type(ctx)
	if getClass(leftType) == classOther || getClass(rightType) == classOther {
		return original
	}
	a.operandClass = max(getClass(leftType), getClass(rightType))
	if literal, ok := a.right.(*expression.Literal); ok && len(operands) == 1 && (rightType == types.Uint64 || literal.Value() == int64(math.MinInt64)) {
		a.operandClass = classDecimal
	}
	switch {
	case a.operandClass == classInteger && a.operator != sqlparser.DivStr, a.operator == sqlparser.IntDivStr:
		if a.resultType = types.Int64; isUnsigned(ctx, a.left) || isUnsigned(ctx, a.right) && len(operands) == 2 && a.operator != sqlparser.ModStr {
			a.resultType = types.Uint64
		}
		if slices.ContainsFunc(operands, func(operand sql.Expression) bool {
			return getClass(operand.Type(ctx)) == classTime
		}) {
			a.resultType = types.Int64
		}
		a.operandClass = min(a.operandClass, classDecimal)
	case a.operandClass == classDouble:
		a.resultType, a.left, a.right = types.Float64, Coerce(ctx, a.left, types.Float64), Coerce(ctx, a.right, types.Float64)
	case a.operator == sqlparser.DivStr:
		a.operandClass, a.resultType = classDecimal, newDecimalType(getScale(leftType)+QuotientExtraScale)
	case a.operator == sqlparser.MultStr:
		a.resultType = newDecimalType(getScale(leftType) + getScale(rightType))
	default:
		a.resultType = newDecimalType(max(getScale(leftType), getScale(rightType)))
	}
	a.left, a.right = KeepDigits(a.left), KeepDigits(a.right)
	return a
}

func (a *arithmetic) Type(*sql.Context) sql.Type { return a.resultType }

func (a *arithmetic) IsNullable(ctx *sql.Context) bool {
	return a.isDivision() || a.Expression.IsNullable(ctx)
}

// IsAdditive reports whether operand is the sum or the difference of its two children.
func IsAdditive(operand sql.Expression) bool {
	computed, isArithmetic := operand.(*arithmetic)
	return isArithmetic && (computed.operator == "+" || computed.operator == "-")
}

func (a *arithmetic) isDivision() bool {
	return a.operator == sqlparser.DivStr || a.operator == sqlparser.IntDivStr || a.operator == sqlparser.ModStr
}

func (a *arithmetic) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return rebuildWrapper(ctx, a.Expression, children, newArithmetic)
}

// rebuildWrapper is WithChildren for an expression that wrap has made of original.
func rebuildWrapper(
	ctx *sql.Context, original sql.Expression, children []sql.Expression, wrap func(*sql.Context, sql.Expression) sql.Expression,
) (sql.Expression, error) {
	original, err := original.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return wrap(ctx, original), nil
}

func (a *arithmetic) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	left, err := a.left.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	right, err := a.right.Eval(ctx, row)
	switch {
	case err != nil || left == nil || right == nil:
		return nil, err
	case a.operandClass == classInteger:
		return computeAs(ctx, splitInteger, a.computeInteger, left, right)
	case a.operandClass == classDecimal:
		return computeAs(ctx, convertToDecimal, a.computeDecimal, left, right)
	default:
		return computeAs(ctx, convertToDouble, a.computeDouble, left, right)
	}
}

func computeAs[Number any](
	ctx *sql.Context, convert func(any) (Number, error), compute func(_ *sql.Context, left, right Number) (any, error), left, right any,
) (any, error) {
	leftNumber, leftErr := convert(left)
	rightNumber, rightErr := convert(right)
	if leftErr != nil || rightErr != nil {
		return nil, cmp.Or(leftErr, rightErr)
	}
	return compute(ctx, leftNumber, rightNumber)
}

func convertToDouble(number any) (float64, error) {
	if double, ok := number.(float64); ok {
		return double, nil
	}
	converted, _, err := types.Float64.Convert(context.Background(), number)
	double, _ := converted.(float64)
	return double, err
}

// reportDivisionByZero returns NULL with the warning that a strict write turns into an error.
func reportDivisionByZero(ctx *sql.Context) (any, error) {
	ctx.Warn(expression.ERDivisionByZero, "Division by 0")
	return nil, nil
}

func (a *arithmetic) computeDouble(ctx *sql.Context, left, right float64) (any, error) {
	if right == 0 && a.isDivision() {
		return reportDivisionByZero(ctx)
	}
	switch a.operator {
	case sqlparser.PlusStr:
		left += right
	case sqlparser.MinusStr:
		left -= right
	case sqlparser.MultStr:
		left *= right
	case sqlparser.DivStr:
		left /= right
	default:
		left = math.Mod(left, right)
	}
	if math.IsInf(left, 0) {
		return nil, newRangeError(ctx, a)
	}
	return left, nil
}

func (a *arithmetic) computeDecimal(ctx *sql.Context, left, right *apd.Decimal) (_ any, err error) {
	if right.IsZero() && a.isDivision() {
		return reportDivisionByZero(ctx)
	}
	result := new(apd.Decimal)
	switch a.operator {
	case sqlparser.PlusStr:
		_, err = apd.BaseContext.Add(result, left, right)
	case sqlparser.MinusStr:
		_, err = apd.BaseContext.Sub(result, left, right)
	case sqlparser.MultStr:
		_, err = apd.BaseContext.Mul(result, left, right)
	case sqlparser.DivStr:
		// MySQL computes in words of nine digits.
		roundUp := func(scale int32) int32 { return (max(scale, 0) + 8) / 9 * 9 }
		result = DivideDecimals(left, right,
			max(roundUp(-left.Exponent)+roundUp(-right.Exponent), roundUp(QuotientExtraScale-min(left.Exponent, 0)-min(right.Exponent, 0))))
	case sqlparser.IntDivStr:
		if result = DivideDecimals(left, right, 0); !result.Coeff.IsUint64() {
			return nil, newRangeError(ctx, a)
		}
		return a.fitInteger(ctx, signedMagnitude{result.Negative, result.Coeff.Uint64()})
	default:
		if _, err = apd.BaseContext.Mul(result, DivideDecimals(left, right, 0), right); err == nil {
			_, err = apd.BaseContext.Sub(result, left, result)
		}
	}
	if result.NumDigits()+int64(result.Exponent) > types.DecimalTypeMaxPrecision {
		return nil, newRangeError(ctx, a)
	} else if a.keepsDigits {
		return result, err
	}
	return RoundDecimal(result, getScale(a.resultType), apd.RoundHalfUp), err
}

// DivideDecimals truncates the quotient after scale fractional digits.
func DivideDecimals(dividend, divisor *apd.Decimal, scale int32) *apd.Decimal {
	quotient, shift := &apd.Decimal{Exponent: -scale}, int(dividend.Exponent-divisor.Exponent+scale)
	quotient.Coeff.Mul(&dividend.Coeff, getPowerOfTen(max(shift, 0)))
	quotient.Coeff.Quo(&quotient.Coeff, new(apd.BigInt).Mul(&divisor.Coeff, getPowerOfTen(max(-shift, 0))))
	quotient.Negative = dividend.Negative != divisor.Negative && !quotient.IsZero()
	return quotient
}
