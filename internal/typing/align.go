// Package typing applies MySQL's rules for comparing and converting values to go-mysql-server's expressions,
// where that library rounds an operand, ignores a collation or has no such type.
//
// Invariant: Align depends on nothing but its expression, so a condition has the same result in a query, a
// CHECK and a generated column.
package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Align rewrites one node of an expression, whose children are aligned already.
func Align(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	original, identity := convertOperands(ctx, original)
	var aligned sql.Expression
	switch original := original.(type) {
	case *function.Repeat, *function.Space:
		aligned = &lengthCheck{original}
	case *function.Greatest:
		aligned = alignExtremum(ctx, original, 1)
	case *function.Least:
		aligned = alignExtremum(ctx, original, -1)
	case *function.NullIf:
		if equality := alignComparison(ctx, expression.NewEquals(original.LeftChild, original.RightChild)); equality != nil &&
			(types.IsDecimal(original.LeftChild.Type(ctx)) || types.IsJSON(original.LeftChild.Type(ctx)) ||
				needsCollating(ctx, original.Children()...)) {
			aligned = expression.NewCase(nil, []expression.CaseBranch{{Cond: equality, Value: expression.NewLiteral(nil, types.Null)}},
				original.LeftChild)
		}
	case *expression.Like:
		aligned = alignPatternMatch(ctx, original)
	case *function.StrCmp:
		if needsCollating(ctx, original.Children()...) {
			aligned = expandStringComparison(ctx, original.LeftChild, original.RightChild)
		}
	case *function.Field:
		aligned = expandField(ctx, original.Children())
	case *aggregation.GroupConcat:
		aligned = alignConcatenationOrder(ctx, original)
	case *expression.Case:
		if aligned = alignCase(ctx, original); aligned != nil {
			realigned, _, err := Align(ctx, aligned)
			return realigned, transform.NewTree, err
		}
		aligned = alignChoice(ctx, original)
	case *function.Coalesce, *function.IfNull, *function.If:
		aligned = alignChoice(ctx, original)
	case *expression.Mod:
		aligned = alignRemainder(ctx, original)
	case *expression.IntDiv:
		aligned = alignIntegerDivision(ctx, original)
	case *function.Extract:
		aligned = alignWeekExtraction(ctx, original)
	case *sql.ColumnDefaultValue:
		aligned = alignDefault(ctx, original)
	case *protectedLiteral:
		aligned = original.Expression
	case *expression.Arithmetic:
		if aligned = alignIntervalArithmetic(ctx, original); aligned == nil {
			aligned = alignArithmetic(ctx, original)
		}
	case *function.DateAdd:
		aligned = alignDateFunction(ctx, original, original.Date, original.Interval)
	case *function.DateSub:
		aligned = alignDateFunction(ctx, original, original.Date, original.Interval)
	case *expression.ConvertUsing:
		aligned = alignCharacterSetConversion(ctx, original)
	case *expression.Convert:
		aligned = alignCast(ctx, original)
	case *expression.UnaryMinus, *expression.BitOp:
		aligned = alignArithmetic(ctx, original)
	case *expression.SetField:
		aligned = alignAssignment(ctx, original)
	case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual:
		aligned = alignComparison(ctx, original.(expression.Comparer))
	case *expression.NullSafeEquals:
		aligned = expandNullSafeEquals(ctx, original.Left(), original.Right())
	case *expression.Between:
		lower, upper := expression.NewGreaterThanOrEqual(original.Val, original.Lower), expression.NewLessThanOrEqual(original.Val, original.Upper)
		if alignComparison(ctx, lower) != nil || alignComparison(ctx, upper) != nil {
			aligned = expression.NewAnd(getAligned(ctx, lower), getAligned(ctx, upper))
		}
	case *expression.InTuple:
		aligned = alignList(ctx, original)
	case *json.JsonValue:
		if !types.IsJSON(original.Typ) {
			aligned = &jsonScalar{&json.JsonValue{JSON: original.JSON, Path: original.Path, Typ: types.JSON}, original.Typ}
		}
	case sql.WindowAdaptableExpression:
		aligned = alignWindowOrder(ctx, original)
	case sql.FunctionExpression:
		converted, convertedIdentity, err := convertJSONArguments(ctx, original)
		return converted, identity && convertedIdentity, err
	}
	if aligned == nil {
		return original, identity, nil
	}
	return aligned, transform.NewTree, nil
}

// AlignSortKey returns an expression whose type sorts the values of key as MySQL does, or nil if key's own does.
func AlignSortKey(ctx *sql.Context, key sql.Expression) sql.Expression {
	if types.IsJSON(key.Type(ctx)) {
		return &jsonSortKey{key}
	}
	if needsCollating(ctx, key) {
		collation, _ := deriveCollation(ctx, key)
		return collateOperand(ctx, key, collation)
	}
	return nil
}

// alignWindowOrder returns nil if the order of the window of call needs no change.
func alignWindowOrder(ctx *sql.Context, call sql.WindowAdaptableExpression) (aligned sql.Expression) {
	if call.Window() == nil {
		return nil
	}
	window := *call.Window()
	window.OrderBy = slices.Clone(window.OrderBy)
	for i, key := range window.OrderBy {
		if alignedKey := AlignSortKey(ctx, key.Expr); alignedKey != nil {
			window.OrderBy[i].Expr = alignedKey
			aligned = call.WithWindow(ctx, &window)
		}
	}
	return aligned
}

// alignConcatenationOrder returns nil if the ORDER BY of call needs no change.
func alignConcatenationOrder(ctx *sql.Context, call *aggregation.GroupConcat) (aligned sql.Expression) {
	children := slices.Clone(call.Children())
	for i := range len(children) - len(call.OutputExpressions()) { // the sort keys come first
		if alignedKey := AlignSortKey(ctx, children[i]); alignedKey != nil {
			children[i] = alignedKey
			aligned, _ = call.WithChildren(ctx, children...) // fails only on a wrong number of children
		}
	}
	return aligned
}

// IsStateless reports whether candidate is one of this package's expressions that depend only on their children.
func IsStateless(candidate sql.Expression) bool {
	switch candidate.(type) {
	case *Conversion, *OpaqueCondition, *TextForm, *numberForm, *decimalOperand, *integerOperand, *UnroundedQuotient, *protectedLiteral,
		*integerArithmetic, *exactRemainder, *correctedCall:
		return true
	default:
		return false
	}
}
