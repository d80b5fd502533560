package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// IsLeakproof reports whether an aligned expression has no effect but its result: no warning, error, assignment or call of a stored
// function. isInput must accept the columns and parameters that it may read.
func IsLeakproof(ctx *sql.Context, candidate sql.Expression, isInput func(sql.Expression) bool) bool {
	operands := candidate.Children()
	switch candidate := candidate.(type) {
	case *expression.Literal, *Variable:
		return true
	case *expression.And, *expression.Or, *expression.Not, *expression.IsNull, *expression.IsTrue, *CoercibleText, *listMembership:
	case *Conversion:
		if !convertsSilently(candidate.Expression.Type(ctx), candidate.Target) {
			return false
		}
	case *expression.Like:
		if !hasValidPattern(ctx, candidate) {
			return false
		}
	case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual, *expression.InTuple:
		if list, isList := operands[1].(expression.Tuple); isList {
			operands = slices.Concat(operands[:1], list)
		}
		if slices.ContainsFunc(operands, func(operand sql.Expression) bool { return !convertsSilently(operand.Type(ctx), operands[0].Type(ctx)) }) {
			return false
		}
	default:
		return isInput(candidate)
	}
	return !slices.ContainsFunc(operands, func(operand sql.Expression) bool { return !IsLeakproof(ctx, operand, isInput) })
}

// convertsSilently reports whether every value of source can be compared as target without a warning or an error.
func convertsSilently(source, target sql.Type) bool {
	sourceClass, targetClass := getClass(source), getClass(target)
	switch sourceClass {
	case classNull:
		return true
	case classOther, classJSON:
		return false
	case classText:
		return targetClass == classText || targetClass == classBinary
	case classBinary, classDate, classTime:
		return targetClass == sourceClass
	default:
		return IsNumeric(source) && IsNumeric(target) || source.Equals(target)
	}
}

// hasValidPattern reports whether match compares text with a literal pattern that compiles.
func hasValidPattern(ctx *sql.Context, match *expression.Like) bool {
	textType := match.LeftChild.Type(ctx)
	if getClass(textType) != classText || !IsLiteral(match.RightChild) || match.Escape != nil && !IsLiteral(match.Escape) {
		return false
	}
	_, err := expression.NewLike(expression.NewGetField(0, textType, "", false), match.RightChild, match.Escape).Eval(ctx, sql.Row{""})
	return err == nil
}
