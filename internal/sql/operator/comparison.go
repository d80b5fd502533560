package operator

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
)

// comparator orders two values that are not NULL. It returns false for values of an unexpected Go type, which the
// caller must leave to go-mysql-server.
type comparator func(left, right any) (order int, ok bool)

// findComparator returns nil unless values of the two types compare without a conversion that can fail or round.
func findComparator(left, right sql.Type) comparator {
	isBytewise := func(text sql.Type) bool {
		return types.IsTextOnly(text) && text.(sql.StringType).Collation() == sql.Collation_Default
	}
	isDouble := func(number sql.Type) bool { return number.Equals(types.Float64) }
	switch {
	case types.IsInteger(left) && types.IsInteger(right):
		return newComparator(typing.GetInteger, cmp.Compare)
	case isDouble(left) && (isDouble(right) || types.IsInteger(right)):
		return newComparator(getDouble, cmp.Compare)
	case isBytewise(left) && isBytewise(right):
		return newComparator(getValue[string], strings.Compare)
	case types.IsDateType(left) && types.IsDateType(right):
		return newComparator(getDate, time.Time.Compare)
	case types.IsTime(left) && types.IsTime(right):
		return newComparator(getTime, time.Time.Compare)
	case types.IsDecimal(left) && types.IsDecimal(right):
		return newComparator(getValue[*apd.Decimal], (*apd.Decimal).Cmp)
	default:
		return nil
	}
}

func newComparator[T any](get func(any) (T, bool), compare func(T, T) int) comparator {
	return func(left, right any) (int, bool) {
		leftValue, isLeftValid := get(left)
		rightValue, isRightValid := get(right)
		if !isLeftValid || !isRightValid {
			return 0, false
		}
		return compare(leftValue, rightValue), true
	}
}

func getValue[T any](value any) (T, bool) {
	typed, ok := value.(T)
	return typed, ok
}

func getDouble(value any) (float64, bool) {
	if number, ok := value.(float64); ok {
		return number, true
	}
	integer, ok := typing.GetInteger(value)
	return float64(integer), ok
}

// getTime accepts the text that DATE() returns.
func getTime(value any) (time.Time, bool) {
	if text, isText := value.(string); isText {
		date, err := time.Parse(time.DateOnly, text)
		return date, err == nil && date.Year() > 0
	}
	return getValue[time.Time](value)
}

// getDate refuses a time of day, which some functions leave in a DATE.
func getDate(value any) (time.Time, bool) {
	date, ok := getTime(value)
	return date, ok && date.Unix()%(24*60*60) == 0 && date.Nanosecond() == 0
}

// directComparison compares any operand with a column or constant. go-mysql-server's comparison chooses a conversion for
// each row, parses a date for each row, and records a stack trace for each NULL.
type directComparison struct {
	expression.Comparer
	left, right sql.Expression
	compare     comparator
	results     [3]bool // for the orders -1, 0 and 1
}

// newDirectComparison returns nil if the operands of original need go-mysql-server's conversions.
func newDirectComparison(ctx *sql.Context, original expression.Comparer, results [3]bool) sql.Expression {
	left, right := original.Left(), original.Right()
	switch right.(type) {
	case *expression.GetField, *backend.Parameter, *expression.Literal, *OuterValue:
	default:
		return nil
	}
	if compare := findComparator(left.Type(ctx), right.Type(ctx)); compare != nil {
		return &directComparison{original, left, right, compare, results}
	}
	return nil
}

func (c *directComparison) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	left, right, err := c.evaluateOperands(ctx, row)
	if err != nil || left == nil || right == nil {
		return nil, err
	}
	if order, ok := c.compare(left, right); ok {
		return c.results[order+1], nil
	}
	// Evaluating the left operand again would repeat its side effects.
	evaluated, err := c.Comparer.WithChildren(ctx, expression.NewLiteral(left, c.left.Type(ctx)), c.Right())
	if err != nil {
		return nil, err
	}
	return evaluated.Eval(ctx, row)
}

// WithChildren is called by an aggregate that copies its operand for each group.
func (c *directComparison) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	original, err := c.Comparer.WithChildren(ctx, children...)
	return compileExpression(ctx, original), err
}

// Compare is called by a merge join.
func (c *directComparison) Compare(ctx *sql.Context, row sql.Row) (int, error) {
	if left, right, err := c.evaluateOperands(ctx, row); err == nil {
		if order, ok := c.compare(left, right); ok {
			return order, nil
		}
	}
	return c.Comparer.Compare(ctx, row)
}

func (c *directComparison) evaluateOperands(ctx *sql.Context, row sql.Row) (left, right any, err error) {
	if left, err = c.left.Eval(ctx, row); err == nil {
		right, err = c.right.Eval(ctx, row)
	}
	return left, right, err
}

// maxComparedElementCount is the length of a list up to which comparing each element is faster than hashing.
const maxComparedElementCount = 8

// compileExpression returns an equivalent of original that is cheaper to evaluate for many rows, for one execution of
// its plan node. It returns original if that is compiled already.
func compileExpression(ctx *sql.Context, original sql.Expression) sql.Expression {
	if compiled := tryCompile(ctx, original); compiled != nil {
		return compiled
	}
	return original
}

// tryCompile returns nil if original needs no change.
func tryCompile(ctx *sql.Context, original sql.Expression) sql.Expression {
	switch original := original.(type) {
	case *expression.Equals:
		return newDirectComparison(ctx, original, [3]bool{false, true, false})
	case *expression.LessThan:
		return newDirectComparison(ctx, original, [3]bool{true, false, false})
	case *expression.LessThanOrEqual:
		return newDirectComparison(ctx, original, [3]bool{true, true, false})
	case *expression.GreaterThan:
		return newDirectComparison(ctx, original, [3]bool{false, false, true})
	case *expression.GreaterThanOrEqual:
		return newDirectComparison(ctx, original, [3]bool{false, true, true})
	case *expression.HashInTuple:
		return compileList(ctx, original, maxComparedElementCount)
	case *expression.InTuple: // of parameters, which the analyzer cannot hash
		return compileList(ctx, original, backend.MaxParameterListLength)
	case *expression.And, *expression.Or, *expression.Not, *expression.IsTrue, *total, *aggregation.Count:
		return compileChildren(ctx, original)
	default:
		if typing.IsChoice(original) {
			return compileChildren(ctx, original)
		}
		return nil
	}
}

func compileChildren(ctx *sql.Context, parent sql.Expression) sql.Expression {
	children, isChanged := parent.Children(), false
	for i, child := range children {
		if compiled := tryCompile(ctx, child); compiled != nil {
			if !isChanged {
				children, isChanged = slices.Clone(children), true
			}
			children[i] = compiled
		}
	}
	if !isChanged {
		return nil
	}
	compiled, _ := parent.WithChildren(ctx, children...) // fails only on a wrong number of children
	return compiled
}

func compileList(ctx *sql.Context, test expression.Comparer, maxElementCount int) (compiled sql.Expression) {
	elements, _ := test.Right().(expression.Tuple)
	if len(elements) > maxElementCount || !isColumn(test.Left()) {
		return nil
	}
	for _, element := range elements {
		equality := tryCompile(ctx, expression.NewEquals(test.Left(), element))
		if equality == nil {
			return nil
		}
		compiled = expression.JoinOr(compiled, equality)
	}
	return compiled
}
