package typing

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
)

// choice replaces the evaluation of CASE, IF, IFNULL, COALESCE and NULLIF. go-mysql-server converts their results
// without regard to the types that those have.
type choice struct {
	sql.Expression
	// conditions has one fewer than results. Without any, the first result that is not NULL is chosen.
	conditions, results []sql.Expression
	// originalResults lack the conversion to resultType.
	originalResults []sql.Expression
	resultType      sql.Type
}

func newChoice(ctx *sql.Context, original sql.Expression) sql.Expression {
	c, operands, null := &choice{Expression: original}, original.Children(), sql.Expression(expression.NewLiteral(nil, types.Null))
	switch original := original.(type) {
	case *expression.Case:
		for _, branch := range expandBranches(ctx, original) {
			c.conditions, c.originalResults = append(c.conditions, AlignCondition(ctx, branch.Cond)), append(c.originalResults, branch.Value)
		}
		c.originalResults = append(c.originalResults, cmp.Or(original.Else, null))
	case *function.If:
		c.conditions, c.originalResults = []sql.Expression{AlignCondition(ctx, operands[0])}, operands[1:]
	case *function.NullIf:
		c.conditions = []sql.Expression{getAligned(ctx, expression.NewEquals(operands[0], operands[1]))}
		c.originalResults = []sql.Expression{null, operands[0]}
	default:
		c.originalResults = operands
	}
	if c.resultType = MergeTypes(ctx, c.originalResults...); hasLabels(c.resultType) {
		c.resultType = value.GetCollation(c.resultType).GetTextType()
	}
	for _, result := range c.originalResults {
		c.results = append(c.results, Coerce(ctx, result, c.resultType))
	}
	return c
}

// expandBranches returns the branches of original, each with a whole condition.
func expandBranches(ctx *sql.Context, original *expression.Case) (branches []expression.CaseBranch) {
	if original.Expr == nil {
		return original.Branches
	}
	operands := []sql.Expression{original.Expr}
	for _, branch := range original.Branches {
		operands = append(operands, branch.Cond)
	}
	group := newComparisonGroup(ctx, operands...)
	for _, branch := range original.Branches {
		left, right := exposeDigits(original.Expr), exposeDigits(branch.Cond)
		if isInStatement(ctx) && ComparesAsJSON(left.Type(ctx), right.Type(ctx)) {
			target := getScalarType(ctx, left, right)
			branch.Cond = expression.NewEquals(Coerce(ctx, left, target), Coerce(ctx, right, target))
		} else {
			branch.Cond = group.alignMember(ctx, expression.NewEquals(left, right))
		}
		branches = append(branches, branch)
	}
	return branches
}

// getScalarType returns the type in which a simple CASE or BETWEEN compares operands, of which some are JSON: as numbers with a number, and
// otherwise as text. It returns nil if one is a date or TIME. A CHECK or generated column compares JSON values instead, because its results
// are replicated and must not change.
func getScalarType(ctx *sql.Context, operands ...sql.Expression) sql.Type {
	target := sql.Type(types.LongBlob)
	for _, operand := range operands {
		if operandClass := getClass(operand.Type(ctx)); operandClass.isTemporal() {
			return nil
		} else if operandClass.isNumber() {
			target = getComparisonType(getClass(target), operandClass)
		}
	}
	return target
}

// ComparesJSONWithText reports whether candidate is a simple CASE with both a JSON value and a string among its compared operands.
func ComparesJSONWithText(ctx *sql.Context, candidate sql.Expression) bool {
	original, isCase := candidate.(*expression.Case)
	return isCase && original.Expr != nil && slices.ContainsFunc(original.Branches, func(branch expression.CaseBranch) bool {
		left, right := original.Expr.Type(ctx), branch.Cond.Type(ctx)
		return ComparesAsJSON(left, right) && (types.IsText(left) || types.IsText(right))
	})
}

// IsChoice reports whether candidate is an aligned CASE, IF or similar function.
func IsChoice(candidate sql.Expression) bool {
	_, ok := candidate.(*choice)
	return ok
}

// ListAlternatives returns the operands of which an aligned choice, GREATEST or LEAST returns one, or nil for any other expression.
func ListAlternatives(candidate sql.Expression) []sql.Expression {
	if chosen, isChoice := candidate.(*choice); isChoice {
		return chosen.originalResults
	} else if call, isCall := candidate.(sql.FunctionExpression); isCall && slices.Contains([]string{"greatest", "least"}, strings.ToLower(call.FunctionName())) {
		return call.Children()
	}
	return nil
}

func (c *choice) keepDigits() sql.Expression {
	if !types.IsDecimal(c.resultType) {
		return c
	}
	unrounded := *c
	unrounded.results = nil
	for _, result := range c.originalResults {
		unrounded.results = append(unrounded.results, &Conversion{KeepDigits(result), types.InternalDecimalType})
	}
	return &unrounded
}

// readJSONAsNumber returns nil unless c is a CASE or IF whose text can be that of a JSON value. As a number, such a result has no quotes.
func (c *choice) readJSONAsNumber(ctx *sql.Context) sql.Expression {
	if c.conditions == nil || getClass(c.resultType) != classText || !isInStatement(ctx) ||
		!slices.ContainsFunc(c.originalResults, func(result sql.Expression) bool { return types.IsJSON(result.Type(ctx)) }) {
		return nil
	}
	numeric := *c
	numeric.results, numeric.resultType = nil, types.Float64
	for _, result := range c.originalResults {
		numeric.results = append(numeric.results, Coerce(ctx, result, types.Float64))
	}
	return &numeric
}

func (c *choice) Type(*sql.Context) sql.Type { return c.resultType }

func (c *choice) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return rebuildWrapper(ctx, c.Expression, children, newChoice)
}

func (c *choice) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	last := len(c.results) - 1
	for i, result := range c.results[:last] {
		if c.conditions == nil {
			if evaluated, err := result.Eval(ctx, row); evaluated != nil || err != nil {
				return evaluated, err
			}
		} else if isChosen, err := sql.EvaluateCondition(ctx, c.conditions[i], row); err != nil {
			return nil, err
		} else if sql.IsTrue(isChosen) {
			return result.Eval(ctx, row)
		}
	}
	return c.results[last].Eval(ctx, row)
}

// AlignCondition returns condition as an integer, which alone go-mysql-server tests for truth correctly.
func AlignCondition(ctx *sql.Context, condition sql.Expression) sql.Expression {
	if getClass(condition.Type(ctx)) <= classInteger {
		return condition
	}
	return &OpaqueCondition{expression.NewNot(expression.NewEquals(Coerce(ctx, condition, types.Float64), expression.NewLiteral(0.0, types.Float64)))}
}

// getExtremumType returns the type of GREATEST or LEAST, in which it also compares its arguments.
func getExtremumType(ctx *sql.Context, arguments []sql.Expression) sql.Type {
	var temporals []sql.Expression
	hasNumber, precision := false, 0
	for _, argument := range arguments {
		argumentClass := getClass(argument.Type(ctx))
		if hasNumber, precision = hasNumber || argumentClass.isNumber(), max(precision, getTimePrecision(ctx, argument)); argumentClass.isTemporal() {
			temporals = append(temporals, argument)
		}
	}
	switch merged, temporal := MergeTypes(ctx, arguments...), MergeTypes(ctx, temporals...); {
	case types.IsDateType(temporal):
		return temporal
	case getClass(temporal) == classDate:
		return newDatetimeType(precision)
	case getClass(temporal) == classTime:
		return newTimeType(precision)
	case hasNumber && !getClass(merged).isNumber():
		return types.Float64
	case types.IsBit(merged):
		return types.Uint64
	case hasLabels(merged):
		return value.GetCollation(merged).GetTextType()
	default:
		return merged
	}
}

// newExtremum returns GREATEST for the sign 1, and LEAST for -1.
func newExtremum(sign int) *definition {
	return &definition{parameters: "cc", isAdded: true, isVariadic: true, optionalCount: 1, getType: getExtremumType, compute: func(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
		result, comparisonType := arguments[0], call.resultType
		if getClass(comparisonType) == classText {
			comparisonType = value.GetCollation(comparisonType).GetComparisonType()
		}
		for _, argument := range arguments[1:] {
			if order, err := comparisonType.Compare(ctx, argument, result); err != nil {
				return nil, err
			} else if order == sign {
				result = argument
			}
		}
		return result, nil
	}}
}

// expandBinaryElement returns ELT(arguments...) of binary strings as a choice. go-mysql-server's result must be UTF-8.
func expandBinaryElement(ctx *sql.Context, arguments []sql.Expression) sql.Expression {
	branches := make([]expression.CaseBranch, len(arguments)-1)
	for i, element := range arguments[1:] {
		branches[i] = expression.CaseBranch{Cond: expression.NewLiteral(int64(i+1), types.Int64), Value: Coerce(ctx, encodeText(ctx, element), types.LongBlob)}
	}
	aligned, _, _ := Align(ctx, expression.NewCase(Coerce(ctx, arguments[0], types.Int64), branches, nil)) // a CASE has no error
	return aligned
}
