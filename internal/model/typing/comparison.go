package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func getAligned(ctx *sql.Context, comparison expression.Comparer) sql.Expression {
	if aligned := alignComparison(ctx, comparison); aligned != nil {
		return aligned
	}
	return comparison
}

// expandNullSafeEquals replaces <=>, which ignores collations and as a join condition misses NULLs.
func expandNullSafeEquals(ctx *sql.Context, left, right sql.Expression) sql.Expression {
	leftRow, isLeftRow := left.(expression.Tuple)
	if rightRow, isRightRow := right.(expression.Tuple); isLeftRow && isRightRow && len(leftRow) == len(rightRow) {
		equalities := make([]sql.Expression, len(leftRow))
		for i := range equalities {
			if equalities[i] = expandNullSafeEquals(ctx, leftRow[i], rightRow[i]); equalities[i] == nil {
				return nil
			}
		}
		return expression.JoinAnd(equalities...)
	} else if types.IsTuple(left.Type(ctx)) || types.IsTuple(right.Type(ctx)) {
		return nil
	}
	if IsLiteral(left) {
		left, right = right, left
	}
	equality := getAligned(ctx, expression.NewEquals(left, right))
	if literal, ok := right.(*expression.Literal); !ok {
		return expression.NewOr(expression.NewIsTrue(equality), expression.NewAnd(expression.NewIsNull(left), expression.NewIsNull(right)))
	} else if literal.Value() == nil {
		return expression.NewIsNull(left)
	}
	return expression.NewAnd(equality, expression.NewNot(expression.NewIsNull(left)))
}

// alignRange expands BETWEEN, whose three operands are compared in one type.
func alignRange(ctx *sql.Context, test *expression.Between) sql.Expression {
	getOwnClass := func(operand sql.Expression) class { return getClass(operand.Type(ctx)) }
	if operands := test.Children(); isInStatement(ctx) && slices.ContainsFunc(operands, func(operand sql.Expression) bool { return getOwnClass(operand) == classJSON }) {
		if target := getScalarType(ctx, operands...); target != nil {
			test = expression.NewBetween(Coerce(ctx, test.Val, target), Coerce(ctx, test.Lower, target), Coerce(ctx, test.Upper, target))
		}
	}
	operand := exposeDigits(test.Val)
	if types.IsJSON(operand.Type(ctx)) && getOwnClass(test.Lower) == classText && getOwnClass(test.Upper) == classText {
		operand = CoerceToText(ctx, operand) // MySQL's BETWEEN does not compare JSON values
	}
	lower := getComparisonType(getOwnClass(operand), getOwnClass(test.Lower))
	upper := getComparisonType(getOwnClass(operand), getOwnClass(test.Upper))
	if !lower.Equals(upper) && (!IsNumeric(lower) || !IsNumeric(upper)) {
		operand = coerceComparedOperand(ctx, operand, getComparisonType(getClass(lower), getClass(upper)))
	}
	group := newComparisonGroup(ctx, test.Children()...)
	return expression.NewAnd(group.alignMember(ctx, expression.NewGreaterThanOrEqual(operand, exposeDigits(test.Lower))),
		group.alignMember(ctx, expression.NewLessThanOrEqual(operand, exposeDigits(test.Upper))))
}

// expandRowComparison compares two rows column by column, so that each pair is aligned and can use an index.
func expandRowComparison(ctx *sql.Context, comparison expression.Comparer, left, right expression.Tuple) sql.Expression {
	first := replaceOperands(ctx, comparison, left[0], right[0])
	if len(left) == 1 {
		return getAligned(ctx, first)
	}
	rest := expression.NewAnd(getAligned(ctx, expression.NewEquals(left[0], right[0])), expandRowComparison(ctx, comparison, left[1:], right[1:]))
	switch comparison.(type) {
	case *expression.Equals:
		return rest
	case *expression.LessThan, *expression.LessThanOrEqual:
		return expression.NewOr(getAligned(ctx, expression.NewLessThan(left[0], right[0])), rest)
	default:
		return expression.NewOr(getAligned(ctx, expression.NewGreaterThan(left[0], right[0])), rest)
	}
}

// maxExpandedRowCount bounds a list of rows that becomes equalities, which an index can serve. Without an index
// they cost more than the hash table of a longer list.
const maxExpandedRowCount = 256

// alignList keeps IN if each element can take the type of the left operand, and otherwise expands it.
func alignList(ctx *sql.Context, test *expression.InTuple) sql.Expression {
	list, ok := test.Right().(expression.Tuple)
	row, isRow := test.Left().(expression.Tuple)
	isHashed := len(list) > maxExpandedRowCount && // the hash of a row ignores collations
		!slices.ContainsFunc(row, func(operand sql.Expression) bool { return IsCollated(GetCollatedType(ctx, operand)) })
	if !ok || len(list) == 0 || types.IsTuple(test.Left().Type(ctx)) && (!isRow || isHashed) {
		return nil
	}
	elements, equalities := slices.Clone(list), make([]sql.Expression, len(list))
	isChanged, isExpanded, group := false, isRow, newComparisonGroup(ctx, append([]sql.Expression{test.Left()}, list...)...)
	for i, element := range list {
		original := expression.NewEquals(test.Left(), element)
		if len(list) > 1 {
			original = expression.NewEquals(exposeDigits(test.Left()), exposeDigits(element))
		}
		equalities[i] = group.alignMember(ctx, original)
		if equality, ok := equalities[i].(*expression.Equals); ok && IsIdentical(equality.Left(), test.Left()) &&
			!IsCollated(equality.Left().Type(ctx)) && len(element.Children()) == len(equality.Right().Children()) { // IN compares text by bytes
			elements[i], isChanged = equality.Right(), isChanged || equality != original
		} else {
			isExpanded = true
		}
	}
	// IN converts each element to the type in which it compares the first.
	getCompareType := func(element sql.Expression) sql.Type {
		return types.GetCompareType(test.Left().Type(ctx).Promote(), element.Type(ctx).Promote())
	}
	hasMixedTypes := func(compared expression.Tuple) bool {
		return slices.ContainsFunc(compared, func(element sql.Expression) bool { return !getCompareType(element).Equals(getCompareType(compared[0])) })
	}
	isNull := func(element sql.Expression) bool {
		return IsLiteral(element) && getClass(element.Type(ctx)) == classNull
	}
	switch typed := slices.DeleteFunc(slices.Clone(elements), isNull); {
	case !isExpanded && len(typed) > 1 && len(typed) < len(elements) && !hasMixedTypes(typed): // the other elements can still be hashed
		return expression.NewOr(expression.NewInTuple(test.Left(), typed), equalities[slices.IndexFunc(elements, isNull)])
	case isExpanded, hasMixedTypes(elements):
		return addMembershipTest(ctx, equalities)
	case isChanged:
		return expression.NewInTuple(test.Left(), elements)
	default:
		return nil
	}
}

// joinDisjuncts returns a balanced tree.
func joinDisjuncts(conditions []sql.Expression) sql.Expression {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return expression.NewOr(joinDisjuncts(conditions[:len(conditions)/2]), joinDisjuncts(conditions[len(conditions)/2:]))
}

// IsLiteral reports whether operand is a constant that needs no evaluation.
func IsLiteral(operand sql.Expression) bool {
	_, ok := operand.(*expression.Literal)
	return ok
}

// alignComparison returns nil if comparison needs no change.
func alignComparison(ctx *sql.Context, comparison expression.Comparer) sql.Expression {
	left, right := comparison.Left(), comparison.Right()
	if IsLiteral(left) && !IsLiteral(right) {
		return alignComparison(ctx, swapOperands(comparison))
	}
	leftRow, isLeftRow := left.(expression.Tuple)
	if rightRow, isRightRow := right.(expression.Tuple); isLeftRow && isRightRow && len(leftRow) == len(rightRow) && len(leftRow) > 1 {
		return expandRowComparison(ctx, comparison, leftRow, rightRow)
	}
	leftType, rightType := left.Type(ctx), right.Type(ctx)
	if ComparesAsJSON(leftType, rightType) {
		return replaceOperands(ctx, comparison, &jsonSortKey{left}, &jsonSortKey{right})
	}
	if needsCollating(ctx, left, right) {
		return CollateComparison(ctx, comparison)
	}
	if literal, ok := right.(*expression.Literal); ok && !IsLiteral(left) {
		if aligned, isHandled := alignLiteral(ctx, comparison, literal); isHandled {
			return aligned
		}
	}
	_, isEquality := comparison.(*expression.Equals)
	if ComparesExactly(leftType, rightType) && (isEquality || !hasLabels(leftType)) {
		return nil
	}
	left, right = CoerceCompared(ctx, left, right)
	return replaceOperands(ctx, comparison, left, right)
}

// ComparesExactly reports whether go-mysql-server's equality of two types is right, apart from collations.
func ComparesExactly(left, right sql.Type) bool {
	leftClass, rightClass := getClass(left), getClass(right)
	switch {
	case leftClass <= classNull || rightClass <= classNull:
		return true
	case IsNumeric(left) && IsNumeric(right):
		isWide := func(integer sql.Type) bool { return integer == types.Int64 || integer == types.Uint64 }
		return left.Equals(right) || (!isWide(left) || !isWide(right)) && (!isFractional(left) || !isFractional(right))
	case leftClass == classLabels, leftClass == classInteger:
		return left.Equals(right)
	default:
		return leftClass == rightClass && leftClass != classJSON
	}
}

// CoerceCompared gives two operands the type in which MySQL compares them.
func CoerceCompared(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression) {
	leftType, rightType := left.Type(ctx), right.Type(ctx)
	common := getComparisonType(getClass(leftType), getClass(rightType))
	switch {
	case ComparesAsJSON(leftType, rightType):
		return &jsonSortKey{left}, &jsonSortKey{right}
	case getClass(leftType) == classOther || getClass(rightType) == classOther:
		return left, right
	case getClass(leftType) == classInteger && getClass(rightType) == classInteger:
		common = mergeTypePair(leftType, rightType)
	case getClass(common).isString():
		group := newComparisonGroup(ctx, left, right)
		return group.convertOperand(ctx, left), group.convertOperand(ctx, right)
	}
	return coerceComparedOperand(ctx, left, common), coerceComparedOperand(ctx, right, common)
}

func coerceComparedOperand(ctx *sql.Context, operand sql.Expression, common sql.Type) sql.Expression {
	if getClass(common).isTemporal() && !getClass(operand.Type(ctx)).isTemporal() {
		if types.IsJSON(operand.Type(ctx)) { // with its quotes: in MySQL, a JSON string is less than every date
			operand = CoerceToText(ctx, operand)
		}
		return &comparedTime{Conversion{operand, common}}
	}
	return Coerce(ctx, operand, common)
}

func replaceOperands(ctx *sql.Context, comparison sql.Expression, left, right sql.Expression) expression.Comparer {
	replaced, _ := comparison.WithChildren(ctx, left, right) // fails only on a wrong number of children
	return replaced.(expression.Comparer)
}

func swapOperands(comparison expression.Comparer) expression.Comparer {
	left, right := comparison.Right(), comparison.Left()
	switch comparison.(type) {
	case *expression.LessThan:
		return expression.NewGreaterThan(left, right)
	case *expression.LessThanOrEqual:
		return expression.NewGreaterThanOrEqual(left, right)
	case *expression.GreaterThan:
		return expression.NewLessThan(left, right)
	case *expression.GreaterThanOrEqual:
		return expression.NewLessThanOrEqual(left, right)
	default:
		return expression.NewEquals(left, right)
	}
}
