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

	"meshdb/internal/model/value"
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
		} else if name == "round" || name == "truncate" {
			return getRoundedScale(ctx, sources, getColumnScale)
		} else if !slices.Contains(scaleKeepingFunctions, name) {
			return value.UnfixedScale
		}
	default:
		return getColumnScale(operand)
	}
	return min(findMaxScale(ctx, sources, getColumnScale)+addedScale, value.UnfixedScale)
}

// getRoundedScale is GetFloatScale for ROUND or TRUNCATE of arguments.
func getRoundedScale(ctx *sql.Context, arguments []sql.Expression, getColumnScale FloatScaleFunc) int {
	scale := GetFloatScale(ctx, arguments[0], getColumnScale)
	if scale == value.UnfixedScale || len(arguments) > 1 && !IsLiteral(arguments[1]) {
		return scale
	} else if len(arguments) == 1 {
		return 0
	}
	evaluated, _ := (&Conversion{arguments[1], types.Int64}).Eval(ctx, nil) // the call reports an error
	digitCount, _ := evaluated.(int64)
	return int(min(max(digitCount, 0), value.UnfixedScale))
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

// FloatColumns describes the columns that an expression reads.
type FloatColumns struct {
	GetScale FloatScaleFunc
	// IsStored reports whether field is a table's column, whose values are rounded to its scale already.
	IsStored func(field *expression.GetField) bool
}

// ApplyFloatScales precedes Align. It converts each operand of parent with a fixed scale that parent reads as text, and
// allows for the rounding errors of those that parent compares. It returns nil if there is none.
func ApplyFloatScales(ctx *sql.Context, parent sql.Expression, columns FloatColumns) sql.Expression {
	switch parent := parent.(type) {
	case *expression.InTuple:
		if list, isList := parent.Right().(expression.Tuple); isList && len(list) == 1 {
			return roundComparedFloats(ctx, expression.NewEquals(parent.Left(), list[0]), columns)
		}
	case *function.NullIf:
		if equality := roundComparedFloats(ctx, expression.NewEquals(parent.LeftChild, parent.RightChild), columns); equality != nil {
			condition := getAligned(ctx, equality.(expression.Comparer))
			return function.NewIf(ctx, condition, expression.NewLiteral(nil, types.Null), parent.LeftChild)
		}
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan,
		*expression.GreaterThanOrEqual:
		return roundComparedFloats(ctx, parent, columns)
	case *expression.Like, *cast, *function.StrCmp, *function.Quote, *aggregation.GroupConcat,
		*expression.Case, sql.FunctionExpression:
		return convertChildren(ctx, parent, func(index int, operand sql.Expression) sql.Expression {
			if scale := GetFloatScale(ctx, operand, columns.GetScale); scale != value.UnfixedScale && readsAsText(ctx, parent, index) {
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
