package typing

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/value"
)

// This file applies the D of FLOAT(M,D) and DOUBLE(M,D), which go-mysql-server's types cannot carry.

// FloatScaleFunc returns the scale of a column or subquery of a floating-point type, and value.UnfixedScale for any other operand.
type FloatScaleFunc func(operand sql.Expression) int

// scaleKeepingFunctions have the greatest scale of their arguments.
var scaleKeepingFunctions = strings.Fields("abs coalesce greatest ifnull least max min sum")

// GetFloatScale returns the number of fractional digits in MySQL's text of operand if that is a FLOAT or DOUBLE with a
// fixed number of them, and otherwise value.UnfixedScale.
func GetFloatScale(ctx *sql.Context, operand sql.Expression, getColumnScale FloatScaleFunc) int {
	if !operand.Resolved() || !types.IsFloat(operand.Type(ctx)) {
		return value.UnfixedScale
	}
	sources, addedScale := operand.Children(), 0
	switch operand := operand.(type) {
	case *Variable:
		if operand.ColumnType == nil {
			return value.UnfixedScale
		}
		return operand.ColumnType.GetFloatScale()
	case *choice:
		sources = operand.originalResults
	case *arithmetic:
		if operand.operator == sqlparser.DivStr {
			addedScale = QuotientExtraScale
		}
	case *expression.Alias, *Conversion:
	case sql.FunctionExpression:
		if name := strings.ToLower(operand.FunctionName()); name == "avg" {
			addedScale = QuotientExtraScale
		} else if !slices.Contains(scaleKeepingFunctions, name) {
			return value.UnfixedScale
		}
	default:
		return getColumnScale(operand)
	}
	return min(findMaxScale(ctx, sources, getColumnScale)+addedScale, value.UnfixedScale)
}

// findMaxScale returns value.UnfixedScale unless each of sources is exact, NULL or has a fixed scale.
func findMaxScale(ctx *sql.Context, sources []sql.Expression, getColumnScale FloatScaleFunc) (scale int) {
	for _, source := range sources {
		if sourceClass := getClass(source.Type(ctx)); sourceClass.isExact() || sourceClass == classNull {
			scale = max(scale, getScale(source.Type(ctx)))
		} else {
			scale = max(scale, GetFloatScale(ctx, source, getColumnScale))
		}
	}
	return scale
}

// ApplyFloatScales precedes Align. It converts each operand of parent with a fixed scale that parent reads as text, and
// removes the rounding errors of those that parent compares. It returns nil if there is none.
func ApplyFloatScales(ctx *sql.Context, parent sql.Expression, getColumnScale FloatScaleFunc) sql.Expression {
	switch parent := parent.(type) {
	case *expression.InTuple:
		if list, isList := parent.Right().(expression.Tuple); isList && len(list) == 1 {
			return roundComparedFloats(ctx, expression.NewEquals(parent.Left(), list[0]), getColumnScale)
		}
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan,
		*expression.GreaterThanOrEqual:
		return roundComparedFloats(ctx, parent, getColumnScale)
	case *expression.Like, *cast, *function.StrCmp, *function.Quote, *aggregation.GroupConcat,
		*expression.Case, sql.FunctionExpression:
		return convertChildren(ctx, parent, func(index int, operand sql.Expression) sql.Expression {
			if scale := GetFloatScale(ctx, operand, getColumnScale); scale != value.UnfixedScale && readsAsText(ctx, parent, index) {
				return &scaledText{operand, scale}
			}
			return operand
		})
	}
	return nil
}

func readsAsText(ctx *sql.Context, parent sql.Expression, index int) bool {
	switch parent := parent.(type) {
	case *cast:
		return types.IsText(parent.target)
	case *aggregation.GroupConcat: // its sort keys come first
		return index >= len(parent.Children())-len(parent.OutputExpressions())
	case *expression.Case, *function.Coalesce, *function.IfNull, *function.If:
		aligned := newChoice(ctx, parent).(*choice)
		return types.IsText(aligned.resultType) &&
			slices.ContainsFunc(aligned.originalResults, func(result sql.Expression) bool { return IsIdentical(result, parent.Children()[index]) })
	case *expression.Like, *function.StrCmp, *function.Quote:
		return true
	default:
		defined := definitions[strings.ToLower(parent.(sql.FunctionExpression).FunctionName())]
		return defined != nil && strings.IndexByte("es", getParameter(defined.parameters, index)) >= 0
	}
}

// scaledText is the text of a FLOAT or DOUBLE with scale fractional digits.
type scaledText struct {
	sql.Expression
	scale int
}

func (s *scaledText) Type(*sql.Context) sql.Type { return types.LongText }
func (s *scaledText) Children() []sql.Expression { return []sql.Expression{s.Expression} }

func (s *scaledText) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &scaledText{children[0], s.scale}, nil
}

func (s *scaledText) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	number, err := (&Conversion{s.Expression, types.Float64}).Eval(ctx, row)
	if number == nil || err != nil {
		return nil, err
	}
	return strconv.FormatFloat(number.(float64)+0, 'f', s.scale, 64), nil // the addition turns -0 into 0
}

// roundComparedFloats makes comparison exact to the greater scale of its operands, if both have a fixed one, so that
// weight = 1.1 finds 1.10. It leaves a column that an index can serve unchanged, and returns nil for no change.
func roundComparedFloats(ctx *sql.Context, comparison sql.Expression, getColumnScale FloatScaleFunc) sql.Expression {
	operands := comparison.Children()
	leftRow, isLeftRow := operands[0].(expression.Tuple)
	if rightRow, isRightRow := operands[1].(expression.Tuple); isLeftRow && isRightRow && len(leftRow) == len(rightRow) {
		var rounded sql.Expression
		leftRow, rightRow = slices.Clone(leftRow), slices.Clone(rightRow)
		for index := range leftRow {
			if pair := roundComparedFloats(ctx, expression.NewEquals(leftRow[index], rightRow[index]), getColumnScale); pair != nil {
				leftRow[index], rightRow[index] = pair.Children()[0], pair.Children()[1]
				rounded = replaceOperands(ctx, comparison, leftRow, rightRow)
			}
		}
		return rounded
	}
	hasType := func(index int, expected sql.Type) bool { return operands[index].Type(ctx) == expected }
	if !types.IsFloat(operands[0].Type(ctx)) && !types.IsFloat(operands[1].Type(ctx)) || hasType(0, types.Float32) && hasType(1, types.Float32) {
		return nil
	}
	scale := findMaxScale(ctx, operands, getColumnScale)
	if scale == value.UnfixedScale {
		return nil
	}
	return convertChildren(ctx, comparison, func(index int, operand sql.Expression) sql.Expression {
		field, isField := operand.(*expression.GetField)
		switch other := operands[1-index]; {
		case IsLiteral(operand) && hasType(1-index, types.Float32):
			return narrowLiteral(ctx, operand, GetFloatScale(ctx, other, getColumnScale))
		case !types.IsFloat(operand.Type(ctx)), hasType(index, types.Float32) && IsLiteral(other),
			hasType(index, types.Float64) && isField && field.Database() != "": // a stored DOUBLE(M,D) is rounded already
			return operand
		}
		return &Conversion{&scaledText{operand, GetFloatScale(ctx, operand, getColumnScale)}, types.Float64}
	})
}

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
