package typing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/value"
)

// This file compares FLOAT(M,D) and DOUBLE(M,D) as MariaDB does: two numbers of fixed scales are equal if they differ by less
// than half a unit of the greater scale, so that weight = 1.1 finds 1.10.

// roundComparedFloats returns nil for no change. It leaves a column that an index can serve unchanged.
func roundComparedFloats(ctx *sql.Context, comparison sql.Expression, columns FloatColumns) sql.Expression {
	operands := comparison.Children()
	leftRow, isLeftRow := operands[0].(expression.Tuple)
	if rightRow, isRightRow := operands[1].(expression.Tuple); isLeftRow && isRightRow && len(leftRow) == len(rightRow) {
		var rounded sql.Expression
		leftRow, rightRow = slices.Clone(leftRow), slices.Clone(rightRow)
		for index := range leftRow {
			if pair := roundComparedFloats(ctx, replaceOperands(ctx, comparison, leftRow[index], rightRow[index]), columns); pair != nil {
				leftRow[index], rightRow[index] = pair.Children()[0], pair.Children()[1]
				rounded = replaceOperands(ctx, comparison, leftRow, rightRow)
			}
		}
		return rounded
	}
	scale := FindComparedScale(ctx, operands[0], operands[1], columns.GetScale)
	if scale == value.UnfixedScale {
		return nil
	}
	hasType := func(index int, expected sql.Type) bool { return operands[index].Type(ctx) == expected }
	isComputedDouble := func(index int) bool {
		field, isField := operands[index].(*expression.GetField)
		return hasType(index, types.Float64) && (!isField || !columns.IsStored(field))
	}
	fitsScale := func(index int) bool {
		_, isField := operands[index].(*expression.GetField)
		return !hasFractionalProduct(ctx, operands[index]) && (!isField || !isComputedDouble(index))
	}
	// Rounding lets a join use a hash table or an index, but can separate two close numbers that have more digits than scale.
	isRoundedJoin := (fitsScale(0) || fitsScale(1)) && readsDifferentTables(ctx, operands[0], operands[1])
	for index, operand := range operands {
		if !isRoundedJoin && hasProduct(ctx, operand) && hasField(ctx, operand) || isComputedDouble(index) && IsLiteral(operands[1-index]) {
			_, isNullSafe := comparison.(*expression.NullSafeEquals)
			return replaceOperands(ctx, comparison, &scaledOrder{operands[0], operands[1], scale, isNullSafe}, expression.NewLiteral(int64(0), types.Int64))
		}
	}
	return convertChildren(ctx, comparison, func(index int, operand sql.Expression) sql.Expression {
		if literal, isLiteral := operand.(*expression.Literal); isLiteral { // FoldDecimalOperands leaves it more digits than scale
			if exact, isDecimal := literal.Value().(*apd.Decimal); isDecimal && int(-exact.Exponent) > scale {
				operand = expression.NewLiteral(RoundDecimal(exact, scale, apd.RoundHalfUp), literal.Type(ctx))
			}
		}
		switch other := operands[1-index]; {
		case IsLiteral(operand) && hasType(1-index, types.Float32):
			return narrowLiteral(ctx, operand, GetFloatScale(ctx, other, columns.GetScale))
		case hasType(index, types.Float32) && !IsLiteral(other):
			return RoundToScale(operand, GetFloatScale(ctx, operand, columns.GetScale))
		case isComputedDouble(index), hasProduct(ctx, operand):
			return RoundToScale(operand, scale)
		}
		return operand
	})
}

// FindComparedScale returns the scale to which left and right are compared, or value.UnfixedScale if they are compared as they are.
func FindComparedScale(ctx *sql.Context, left, right sql.Expression, getColumnScale FloatScaleFunc) int {
	leftType, rightType := left.Type(ctx), right.Type(ctx)
	if !types.IsFloat(leftType) && !types.IsFloat(rightType) || leftType == types.Float32 && rightType == types.Float32 {
		return value.UnfixedScale
	}
	return findMaxScale(ctx, []sql.Expression{left, right}, getColumnScale)
}

// RoundToScale returns the DOUBLE that is nearest to the text of operand with scale fractional digits.
func RoundToScale(operand sql.Expression, scale int) sql.Expression {
	return &Conversion{&scaledText{operand, scale}, types.Float64}
}

// hasProduct reports whether operand multiplies or divides, which can give it more digits than its scale.
func hasProduct(ctx *sql.Context, operand sql.Expression) bool {
	return transform.InspectExpr(ctx, operand, func(_ *sql.Context, part sql.Expression) bool {
		computed, isArithmetic := part.(*arithmetic)
		return isArithmetic && (computed.operator == sqlparser.MultStr || computed.operator == sqlparser.DivStr)
	})
}

// hasFractionalProduct is hasProduct without the multiplications by an integer, which add no fractional digit.
func hasFractionalProduct(ctx *sql.Context, operand sql.Expression) bool {
	return transform.InspectExpr(ctx, operand, func(_ *sql.Context, part sql.Expression) bool {
		computed, isArithmetic := part.(*arithmetic)
		return isArithmetic && (computed.operator == sqlparser.DivStr || computed.operator == sqlparser.MultStr &&
			!slices.ContainsFunc(computed.Children(), func(factor sql.Expression) bool { return types.IsInteger(factor.Type(ctx)) }))
	})
}

// readsDifferentTables reports whether left reads a column of one table, and right a column of another.
func readsDifferentTables(ctx *sql.Context, left, right sql.Expression) bool {
	return transform.InspectExpr(ctx, left, func(_ *sql.Context, leftPart sql.Expression) bool {
		leftField, isField := leftPart.(*expression.GetField)
		return isField && transform.InspectExpr(ctx, right, func(_ *sql.Context, rightPart sql.Expression) bool {
			rightField, isField := rightPart.(*expression.GetField)
			return isField && !strings.EqualFold(leftField.Table(), rightField.Table())
		})
	})
}

func hasField(ctx *sql.Context, operand sql.Expression) bool {
	return transform.InspectExpr(ctx, operand, func(_ *sql.Context, part sql.Expression) bool {
		_, isField := part.(*expression.GetField)
		return isField
	})
}

// scaledOrder is 0 if left and right differ by less than half a unit of scale, and otherwise the sign of left - right.
type scaledOrder struct {
	left, right sql.Expression
	scale       int
	// isNullSafe makes it 0 for two NULL operands.
	isNullSafe bool
}

func (o *scaledOrder) Type(*sql.Context) sql.Type   { return types.Int64 }
func (o *scaledOrder) IsNullable(*sql.Context) bool { return true }
func (o *scaledOrder) Children() []sql.Expression   { return []sql.Expression{o.left, o.right} }
func (o *scaledOrder) Resolved() bool               { return o.left.Resolved() && o.right.Resolved() }
func (o *scaledOrder) String() string               { return fmt.Sprintf("sign(%s - %s)", o.left, o.right) }

func (o *scaledOrder) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &scaledOrder{children[0], children[1], o.scale, o.isNullSafe}, nil
}

func (o *scaledOrder) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	left, leftErr := (&Conversion{o.left, types.Float64}).Eval(ctx, row)
	right, rightErr := (&Conversion{o.right, types.Float64}).Eval(ctx, row)
	switch err := cmp.Or(leftErr, rightErr); {
	case err == nil && left == nil && right == nil && o.isNullSafe:
		return int64(0), nil
	case err != nil || left == nil || right == nil:
		return nil, err
	case math.Abs(left.(float64)-right.(float64)) < o.getTolerance():
		return int64(0), nil
	}
	return int64(cmp.Compare(left.(float64), right.(float64))), nil
}

// SplitTolerantEquality returns the operands, as DOUBLEs, of a condition that is true only if they differ by less than tolerance.
// It returns nil for any other condition.
func SplitTolerantEquality(condition sql.Expression) (left, right sql.Expression, tolerance float64) {
	if equality, isEquality := condition.(*expression.Equals); isEquality {
		if order, isScaled := equality.Left().(*scaledOrder); isScaled && !order.isNullSafe {
			return &Conversion{order.left, types.Float64}, &Conversion{order.right, types.Float64}, order.getTolerance()
		}
	}
	return nil, nil, 0
}

func (o *scaledOrder) getTolerance() float64 { return 5 / math.Pow10(o.scale+1) }

// narrowLiteral returns the number that a FLOAT with scale stores for literal, or literal if that shows as another.
func narrowLiteral(ctx *sql.Context, literal sql.Expression, scale int) sql.Expression {
	exact, _ := Coerce(ctx, literal, types.Float64).Eval(ctx, nil) // every exact number has a nearest DOUBLE
	number, isNumber := exact.(float64)
	stored := float64(float32(number))
	if shown, _ := strconv.ParseFloat(strconv.FormatFloat(stored, 'f', scale, 64), 64); !isNumber || shown != number || stored == number {
		return literal
	}
	return expression.NewLiteral(stored, types.Float64)
}
